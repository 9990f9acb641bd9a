#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

struct ExportSummary {
  std::uint64_t size = 0;
  std::uint64_t stored_bytes = 0;
  // Of two exports of one volume, the one with the higher epoch, then sequence, is newer.
  Epoch epoch;
  Sequence last_sequence;
  // The replica is stale or suspect, so it may lack acknowledged writes.
  bool may_be_outdated = false;
  // The offsets of the blocks that could not be read. They are zeros in the image.
  std::vector<std::uint64_t> bad_blocks;
};

// Writes a replica on a stopped server's disk to a new sparse raw image, without changing the
// disk. Refuses an existing `output_path` and an incomplete copy. Blocks.
Result<ExportSummary> export_replica(const std::filesystem::path& disk_path, PairId pair_id,
                                     const std::filesystem::path& output_path);

}  // namespace bulkhead
