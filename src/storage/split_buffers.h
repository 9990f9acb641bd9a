#pragma once

#include <cstdint>
#include <vector>

#include "common/buffer.h"

namespace bulkhead {

// Leaves the first `size` bytes in `buffers`, and returns the rest.
inline std::vector<Buffer> split_buffers(std::vector<Buffer>& buffers, std::uint64_t size) {
  auto buffer = buffers.begin();
  for (; buffer != buffers.end() && buffer->size() <= size; ++buffer) size -= buffer->size();
  std::vector<Buffer> rest(buffer, buffers.end());
  if (rest.empty()) return rest;
  buffers.erase(buffer, buffers.end());
  if (size > 0) buffers.push_back(rest.front().slice(0, size));
  rest.front().remove_prefix(size);
  return rest;
}

}  // namespace bulkhead
