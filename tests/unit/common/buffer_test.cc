#include "common/buffer.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <list>
#include <vector>

#include "common/types.h"

namespace bulkhead {
namespace {

TEST(BufferTest, HeapReusesFreedBuffersBetweenSmallAllocations) {
  std::vector<Buffer> buffers(128);
  for (Buffer& buffer : buffers) buffer = Buffer::allocate(64 * kKiB);
  const std::list<int> small_allocations(50'000);
  for (Buffer& buffer : buffers) buffer = {};
  Buffer::trim_pool();
  ASSERT_EQ(Buffer::trim_pool(), 0);

  const std::size_t heap_size = ::mallinfo2().arena;
  for (Buffer& buffer : buffers) buffer = Buffer::allocate(64 * kKiB);
  EXPECT_LE(::mallinfo2().arena, heap_size + kMiB);
}

}  // namespace
}  // namespace bulkhead
