#pragma once

#include <algorithm>
#include <ranges>

#include "common/types.h"

namespace bulkhead {

// Whether `offsets` are increasing offsets of blocks in `range`.
bool are_blocks_in_range(const std::ranges::forward_range auto& offsets, ByteRange range) {
  return std::adjacent_find(offsets.begin(), offsets.end(), std::greater_equal<>()) ==
             offsets.end() &&
         std::all_of(offsets.begin(), offsets.end(), [range](std::uint64_t offset) {
           return offset % kBlockSize == 0 && offset >= range.offset && offset < range.get_end();
         });
}

}  // namespace bulkhead
