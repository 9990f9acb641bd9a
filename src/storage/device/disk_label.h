#pragma once

// The label in the first MiB of a server's file or device; see docs/operating/disks.md. These
// functions block.

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "io/file_disk.h"
#include "security/zone_identity.h"

namespace bulkhead {

inline constexpr std::uint64_t kDiskLabelSize = kMiB;
// The copies are written in this order, each durably, so a power loss damages at most one.
inline constexpr std::array<std::uint64_t, 2> kLabelCopyOffsets{kBlockSize,
                                                                kDiskLabelSize - kBlockSize};

struct DiskLabel {
  enum class State {
    kBlank,        // The label area is all zeros. The rest of the disk may not be.
    kUnfinished,   // Formatting or erasing has begun, so the disk holds nothing of value.
    kWithoutIds,   // Version 1: only `region_size` and the size of `node_ids` are known.
    kInitialized,  // All fields are valid.
  };

  State state = State::kBlank;
  std::uint64_t disk_id = 0;
  ZoneIdentity zone;
  std::string zone_name;
  std::uint64_t region_size = 0;
  // The node in each shard's region. An id never depends on the shard's index or on other disks.
  std::vector<NodeId> node_ids;
  // An operator has forced `zone`, so it replaces the one, if any, that the shards have stored.
  bool is_zone_forced = false;

  [[nodiscard]] std::vector<ByteRange> list_regions() const;
  bool operator==(const DiskLabel&) const = default;
};

// Fails with kDataLoss if both copies are damaged, and with kFailedPrecondition for foreign data
// or an unknown version.
Result<DiskLabel> read_disk_label(const DiskFile& file);
// Writes those copies that differ from `label`, which is unfinished or initialized.
Status write_disk_label(const DiskFile& file, const DiskLabel& label);
// Replaces the version 1 label, so that a program that reads only that one refuses the disk.
Status write_label_header(const DiskFile& file);

// Fails unless the disk is formatted.
Result<std::vector<ByteRange>> read_shard_regions(const DiskFile& file);

}  // namespace bulkhead
