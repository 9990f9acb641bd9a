#pragma once

// Inspects and erases the disk of a stopped server. These functions block.

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "storage/device/disk_label.h"

namespace bulkhead {

struct DiskContent {
  DiskLabel label;
  // The id and the metadata of every replica that could be read, complete or not.
  std::vector<std::pair<PairId, std::string>> replicas;
  Status first_error;  // If a shard could not be read, and so may hold any replica.
};

// Selects replicas by their metadata. An empty one selects none.
using ReplicaFilter = std::function<bool(const std::string& metadata)>;

// Does not change the disk.
Result<DiskContent> inspect_disk(const std::filesystem::path& path);

// Empties a file, or fills a device with zeros. Unless `is_forced`, refuses a disk that holds a
// replica, other than those that `is_disposable` selects, or that cannot be read completely: only
// its running server can prove that the zone has other copies, and it then deletes its own. May be
// repeated after an interruption.
Status erase_disk(const std::filesystem::path& path, bool is_forced,
                  const ReplicaFilter& is_disposable = {});

}  // namespace bulkhead
