#pragma once

#include <cstddef>

namespace bulkhead {

// A lookup in a zone's tables is a chain of cache misses. A loop that only finds a batch's objects
// and prefetches them overlaps those misses (journal/cutover-rate.md). A batch of this many stays
// in the cache until it is handled.
inline constexpr std::size_t kPrefetchBatchSize = 128;

// Starts to load all cache lines of `object`, which may be null.
template <typename Object>
void prefetch_object(const Object* object) {
  constexpr std::size_t kCacheLineSize = 64;
  if (object == nullptr) return;
  const auto* bytes = reinterpret_cast<const char*>(object);
  const auto prefetch_line = [](const char* address) {
    __builtin_prefetch(address);
    // GCC otherwise infers that a function which only prefetches has no effect, and drops its
    // calls.
    asm volatile("");
  };
  for (std::size_t offset = 0; offset < sizeof(Object); offset += kCacheLineSize)
    prefetch_line(bytes + offset);
  prefetch_line(bytes + sizeof(Object) - 1);
}

}  // namespace bulkhead
