#pragma once

// Opens, formats and relabels a server's disk. Only format_disk() creates anything, so a missing or
// damaged disk is never taken for a new one. These functions block.

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "storage/device/disk_label.h"
#include "storage/store.h"

namespace bulkhead {

// What a server's configuration says about one disk.
struct DiskSpec {
  std::filesystem::path path;
  ZoneIdentity zone;
  std::string zone_name;
  std::uint32_t shard_count = 1;
  bool allows_memory = false;
  bool preallocate = true;
  bool discards = true;  // Never in a preallocated file.
  // Used only when formatting.
  std::uint64_t shard_capacity = 0;
  std::uint64_t log_size_limit = kMaxLogSize;
};

struct ServerDisk {
  std::shared_ptr<const DiskFile> file;
  DiskLabel label;
  std::uint64_t shard_capacity = 0;
  // The disk has a version 1 label, which names no zone. The caller writes `label` once the zone
  // has accepted the disk; doing it sooner would tie a misplaced disk to the wrong zone.
  bool needs_new_label = false;
  // The shards share their data area, and must be opened with one SpacePool.
  bool has_pool = false;
  std::vector<std::vector<ByteRange>> shard_ranges = {};  // For create_shard_disk().
};

// Checks that the disk belongs to the zone and that each shard holds the node that the label names.
// Repairs a damaged copy of the label.
Result<ServerDisk> open_server_disk(const DiskSpec& spec);
// Succeeds for a missing file too.
Status check_disk_is_blank(const DiskSpec& spec);
// Creates the file if it is missing. Refuses a disk that holds anything. May be repeated after an
// interruption.
Result<DiskLabel> format_disk(const DiskSpec& spec);
// Writes a new label for the disk's intact shards, and leaves their data unchanged. Unless
// `is_forced`, refuses a disk whose label names another zone.
Result<DiskLabel> relabel_disk(const DiskSpec& spec, bool is_forced);

}  // namespace bulkhead
