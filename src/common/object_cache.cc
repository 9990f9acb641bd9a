#include "common/object_cache.h"

#include <array>
#include <cstdlib>
#include <utility>

namespace bulkhead {
namespace {

// The classes have the usable sizes of glibc's chunks, so rounding up wastes nothing.
constexpr std::size_t get_object_class(std::size_t size) { return (size + 7) / 16; }
constexpr std::size_t get_class_size(std::size_t index) { return 16 * index + 8; }

struct ObjectList {
  void* first = nullptr;  // Each object starts with the address of the next.
  std::size_t free_slot_count = 0;

  void* pop_object() { return std::exchange(first, *static_cast<void**>(first)); }
};

constinit thread_local std::array<ObjectList, get_object_class(kMaxCachedObjectSize) + 1>
    object_lists;

}  // namespace

void* allocate_object(std::size_t size) {
  if (size > kMaxCachedObjectSize) return std::malloc(size);
  const std::size_t index = get_object_class(size);
  ObjectList& list = object_lists[index];
  if (list.first == nullptr) return std::malloc(get_class_size(index));
  ++list.free_slot_count;
  return list.pop_object();
}

void free_object(void* memory, std::size_t size) {
  if (size > kMaxCachedObjectSize || memory == nullptr) return std::free(memory);
  ObjectList& list = object_lists[get_object_class(size)];
  if (list.free_slot_count == 0) return std::free(memory);
  --list.free_slot_count;
  *static_cast<void**>(memory) = std::exchange(list.first, memory);
}

std::size_t reset_object_cache(bool is_enabled) {
  std::size_t count = 0;
  for (ObjectList& list : object_lists) {
    for (; list.first != nullptr; ++count) std::free(list.pop_object());
    list.free_slot_count = is_enabled ? kMaxCachedObjectCount : 0;
  }
  return count;
}

}  // namespace bulkhead
