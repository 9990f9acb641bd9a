#pragma once

#include <string>
#include <vector>

#include "backup/series.h"

// `tenant` confines each function to that tenant's backups. If it is empty, all are visible.
namespace bulkhead::backup {

struct Backup {
  Series series;
  std::string suffix;
  Stage stage = Stage::kStarted;
  // Of `stage`. An error if it cannot be read, or for kDeleted.
  Result<pb::BackupManifest> manifest;

  [[nodiscard]] std::string format_id() const { return series.format_id(suffix); }
};

// Oldest first. It includes incomplete backups, and deleted ones whose deletion has not finished.
// The error of a manifest is DATA_LOSS or UNIMPLEMENTED; any other fails the call.
Result<std::vector<Backup>> list_backups(const Series& series, std::size_t thread_count);
// Of every volume, unless `volume_id` names one.
Result<std::vector<Backup>> list_backups(ObjectStore& store, const std::string& tenant,
                                         std::size_t thread_count,
                                         const std::string& volume_id = {});

// Also finds a deleted backup.
Result<Backup> find_backup(ObjectStore& store, const std::string& tenant, const BackupId& id);
// The result has a valid manifest.
Result<Backup> find_complete_backup(ObjectStore& store, const std::string& tenant,
                                    const BackupId& id);

// Every backup of the group snapshot that `member` is of, oldest first. Each has a valid manifest.
Result<std::vector<Backup>> list_group_backups(ObjectStore& store, const Backup& member,
                                               std::size_t thread_count);
// One complete backup of each volume of that group: `member`, and the latest of the others.
Result<std::vector<Backup>> find_complete_group(ObjectStore& store, const Backup& member,
                                                std::size_t thread_count);

}  // namespace bulkhead::backup
