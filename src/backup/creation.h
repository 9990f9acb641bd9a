#pragma once

#include <functional>
#include <map>
#include <string>

#include "backup/block_device.h"
#include "backup/catalog.h"
#include "backup/transfer.h"

namespace bulkhead::backup {

// The content id of each snapshot that a volume has, by snapshot id.
using SnapshotContents = std::map<std::uint64_t, std::string>;

struct CreateOptions {
  std::string tenant;
  pb::BackupSource source;
  // The backups of these snapshots can be the base. If it is null, the backup is full.
  std::function<Result<SnapshotContents>()> list_snapshots;
  std::uint64_t region_size = kMaxRegionSize;
  std::uint64_t pack_size = kMaxPackSize;
  // Creates of one snapshot with the same id, in any process, share one backup. It may be empty.
  std::string request_id;
};

struct CreateResult {
  Backup backup;
  std::uint64_t uploaded_bytes = 0;  // By this call, after compression.
  bool is_resumed = false;
};

// Resumes an interrupted backup of the same snapshot if there is one.
Result<CreateResult> create_backup(ObjectStore& store, BlockDevice& snapshot,
                                   const CreateOptions& options, const TransferOptions& transfer);

}  // namespace bulkhead::backup
