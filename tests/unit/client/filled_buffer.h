#pragma once

#include <algorithm>

#include "common/buffer.h"

namespace bulkhead {

inline Buffer make_data(std::size_t size, std::uint8_t value) {
  Buffer data = Buffer::allocate(size);
  std::ranges::fill(data.as_span(), value);
  return data;
}

}  // namespace bulkhead
