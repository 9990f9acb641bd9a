#include <cstdlib>
#include <new>

#include "cli/command_line.h"
#include "common/object_cache.h"

// The libraries leave the allocator to their user's program. The cache would hide a use after free
// from the sanitizer.
#ifndef __SANITIZE_ADDRESS__
void* operator new(std::size_t size) {
  void* memory = bulkhead::allocate_object(size);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t size) noexcept {
  bulkhead::free_object(memory, size);
}
#endif

int main(int argument_count, char** arguments) {
  return bulkhead::run_command_line(argument_count, arguments);
}
