#pragma once

#include <cstddef>

namespace bulkhead {

// Each thread's cache of small allocations from malloc, for a program's operator new and delete. An
// event loop allocates and frees a whole batch of requests at a time, and glibc's own cache holds
// only seven of each size (journal/batching.md). A thread starts with its cache disabled.

inline constexpr std::size_t kMaxCachedObjectSize = 520;
inline constexpr std::size_t kMaxCachedObjectCount = 256;  // Of each size class.

// Returns null if malloc does. The result may also be passed to free().
void* allocate_object(std::size_t size);
// `size` is that of the allocation, which any thread may have made.
void free_object(void* memory, std::size_t size);
// Frees what the calling thread has cached, and returns the count. A thread must disable its cache
// before it exits.
std::size_t reset_object_cache(bool is_enabled);

}  // namespace bulkhead
