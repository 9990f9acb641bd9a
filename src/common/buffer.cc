#include "common/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <vector>

#include "common/check.h"
#include "common/types.h"

namespace bulkhead {
namespace {

// malloc is fast for small unaligned sizes. For aligned or large ones it splits chunks or returns
// pages to the kernel, so those are pooled, in four size classes per power of two.
constexpr std::size_t kMaxPooledSize = 32 * kMiB;
#ifdef __SANITIZE_ADDRESS__
constexpr std::size_t kMaxPoolBytes = 0;  // Reuse would hide a use after free.
#else
constexpr std::size_t kMaxPoolBytes = 128 * kMiB;
#endif

constexpr std::size_t get_class_shift(std::size_t block_count) {
  return std::max<std::size_t>(std::bit_width(block_count - 1), 3) - 3;
}

constexpr std::size_t round_to_class(std::size_t size) {
  return round_up(size, kBlockSize << get_class_shift((size + kBlockSize - 1) / kBlockSize));
}

constexpr std::size_t get_class_index(std::size_t capacity) {
  const std::size_t block_count = capacity / kBlockSize;
  const std::size_t shift = get_class_shift(block_count);
  return 4 * shift + (block_count >> shift) - 1;
}

// Direct I/O and the kernel's copies are faster on huge pages (journal/io-performance.md). Only
// capacities that tile them exactly are mapped, so each buffer can be unmapped by itself.
constexpr std::size_t kHugePageSize = 2 * kMiB;
constexpr bool is_mapped(std::size_t capacity) {
  return kMaxPoolBytes > 0 && (capacity == kHugePageSize / 2 || capacity % kHugePageSize == 0);
}

#ifdef __SANITIZE_ADDRESS__
// Padding would hide an overflow.
void* allocate_aligned(std::size_t capacity) { return std::aligned_alloc(kBlockSize, capacity); }
void free_aligned(void* memory) { std::free(memory); }
#else
// In glibc 2.36, aligned_alloc needs a larger free chunk than it later frees, so the heap keeps
// growing (journal/soak.md). This keeps the padding, and stores malloc's pointer at its end.
void* allocate_aligned(std::size_t capacity) {
  auto* chunk = static_cast<std::uint8_t*>(std::malloc(capacity + kBlockSize));
  if (chunk == nullptr) return nullptr;
  void* memory = chunk + kBlockSize - reinterpret_cast<std::uintptr_t>(chunk) % kBlockSize;
  static_cast<void**>(memory)[-1] = chunk;
  return memory;
}
void free_aligned(void* memory) { std::free(static_cast<void**>(memory)[-1]); }
#endif

void* allocate_memory(std::size_t capacity) {
  if (!is_mapped(capacity)) return allocate_aligned(capacity);
  void* memory =
      ::mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  ::madvise(memory, capacity, MADV_HUGEPAGE);  // Only a hint.
  return memory;
}

void free_memory(void* memory, std::size_t capacity) {
  if (!is_mapped(capacity)) return free_aligned(memory);
  ::munmap(memory, capacity);
}

// A buffer may be freed after its thread's pool, by a later destructor.
thread_local bool is_pool_destroyed = false;

class Pool {
 public:
  ~Pool() {
    is_pool_destroyed = true;
    for (FreeList& list : lists_) {
      for (void* memory : list.allocations) free_memory(memory, list.capacity);
    }
  }

  void* take_allocation(std::size_t capacity) {
    FreeList& list = lists_[get_class_index(capacity)];
    if (list.allocations.empty()) {
      if (!is_mapped(capacity) || capacity >= kHugePageSize) return allocate_memory(capacity);
      auto* page = static_cast<std::uint8_t*>(allocate_memory(kHugePageSize));
      if (page != nullptr) return_allocation(page + capacity, capacity);
      return page;
    }
    void* memory = list.allocations.back();
    list.allocations.pop_back();
    list.unused_count = std::min(list.unused_count, list.allocations.size());
    byte_count_ -= capacity;
    return memory;
  }

  void return_allocation(void* memory, std::size_t capacity) {
    if (byte_count_ + capacity > kMaxPoolBytes) return free_memory(memory, capacity);
    FreeList& list = lists_[get_class_index(capacity)];
    list.capacity = capacity;
    list.allocations.push_back(memory);
    byte_count_ += capacity;
  }

  std::size_t free_unused() {
    for (FreeList& list : lists_) {
      const auto end = list.allocations.begin() + static_cast<std::ptrdiff_t>(list.unused_count);
      std::for_each(list.allocations.begin(), end,
                    [&](void* memory) { free_memory(memory, list.capacity); });
      list.allocations.erase(list.allocations.begin(), end);
      byte_count_ -= list.unused_count * list.capacity;
      list.unused_count = list.allocations.size();
    }
    return byte_count_;
  }

 private:
  struct FreeList {
    std::vector<void*> allocations;
    std::size_t capacity = 0;
    std::size_t unused_count = 0;  // The fewest allocations since the last free_unused().
  };

  std::array<FreeList, get_class_index(kMaxPooledSize) + 1> lists_;
  std::size_t byte_count_ = 0;
};

thread_local Pool pool;

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  if (size == 0) return {};
  if (size < kBlockSize) {
    // NOLINTNEXTLINE(modernize-avoid-c-arrays): one allocation holds the count and the bytes.
    auto bytes = std::make_shared_for_overwrite<std::uint8_t[]>(size);
    std::uint8_t* data = bytes.get();
    return {std::shared_ptr<std::uint8_t>(std::move(bytes), data), size};
  }
  const bool is_pooled = size <= kMaxPooledSize && !is_pool_destroyed;
  const std::size_t capacity = is_pooled ? round_to_class(size) : round_up(size, kBlockSize);
  void* memory = is_pooled ? pool.take_allocation(capacity) : allocate_memory(capacity);
  BULKHEAD_CHECK(memory != nullptr, "cannot allocate {} bytes", size);
  const auto release = [is_pooled, capacity](void* allocation) {
    if (!is_pooled || is_pool_destroyed) return free_memory(allocation, capacity);
    pool.return_allocation(allocation, capacity);
  };
  return {std::shared_ptr<std::uint8_t>(static_cast<std::uint8_t*>(memory), release), size};
}

Buffer Buffer::allocate_zeroed(std::size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::uint8_t> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

Buffer Buffer::copy_from(std::string_view text) {
  return copy_from({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

Buffer Buffer::slice(std::size_t offset, std::size_t size) const {
  BULKHEAD_CHECK(offset <= this->size() && size <= this->size() - offset,
                 "offset={} size={} buffer size={}", offset, size, this->size());
  return {std::shared_ptr<std::uint8_t>(data_, data() + offset), size};
}

void Buffer::remove_prefix(std::size_t size) {
  BULKHEAD_CHECK(size <= this->size(), "size={} buffer size={}", size, this->size());
  if (size == this->size()) return data_.reset();
  std::uint8_t* rest = data() + size;
  data_ = std::shared_ptr<std::uint8_t>(std::move(data_), rest);
  size_ -= size;
}

std::size_t Buffer::trim_pool() { return pool.free_unused(); }

}  // namespace bulkhead
