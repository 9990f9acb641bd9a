#pragma once

#include <algorithm>

#include "client/block_client.h"
#include "protocol/data.pb.h"

namespace bulkhead {

inline ByteRange expand_to_blocks(ByteRange range) {
  const std::uint64_t offset = round_down(range.offset, kBlockSize);
  return {offset, round_up(range.get_end(), kBlockSize) - offset};
}

inline ByteRange intersect_ranges(ByteRange left, ByteRange right) {
  const std::uint64_t offset = std::max(left.offset, right.offset);
  const std::uint64_t end = std::min(left.get_end(), right.get_end());
  return {offset, end > offset ? end - offset : 0};
}

inline BlockStatus clip_block_status(const pb::IoReply& reply, ByteRange requested,
                                     ByteRange aligned) {
  const ByteRange described = intersect_ranges(
      requested, {aligned.offset, std::min(aligned.length, reply.described_length())});
  BlockStatus status{.described_length = described.length};
  const auto clip_ranges = [&](const auto& listed_ranges, std::vector<ByteRange>& ranges) {
    for (const pb::DataRange& listed : listed_ranges) {
      const ByteRange range = intersect_ranges(described, {listed.offset(), listed.length()});
      if (range.length > 0) ranges.push_back(range);
    }
  };
  clip_ranges(reply.data_ranges(), status.data_ranges);
  clip_ranges(reply.zero_ranges(), status.zero_ranges);
  return status;
}

}  // namespace bulkhead
