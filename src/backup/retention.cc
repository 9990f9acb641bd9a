#include "backup/retention.h"

#include "backup/deletion.h"
#include "common/retention.h"

namespace bulkhead::backup {

Status delete_expired_backups(std::span<const CreateResult> newest, std::size_t keep_count,
                              std::size_t thread_count) {
  std::vector<std::vector<Backup>> backups_by_volume;
  std::vector<std::vector<RetainedItem>> items_by_volume;
  for (const CreateResult& created : newest) {
    const pb::BackupSource& newest_source = created.backup.manifest->source();
    BULKHEAD_ASSIGN_OR_RETURN(backups, list_backups(created.backup.series, thread_count));
    std::vector<RetainedItem>& items = items_by_volume.emplace_back();
    std::vector<Backup>& owned_backups = backups_by_volume.emplace_back();
    for (Backup& backup : backups) {
      // Its deletion was interrupted, and no manifest says any more who had begun it.
      if (backup.stage == Stage::kDeleted)
        BULKHEAD_RETURN_IF_ERROR(delete_backup(backup.series, backup.suffix, thread_count));
      if (!backup.manifest.ok()) continue;
      const pb::BackupSource& source = backup.manifest->source();
      // Two volumes can share a series, whose name is a short hash.
      if (source.schedule_id().empty() || source.schedule_id() != newest_source.schedule_id() ||
          source.volume_id() != newest_source.volume_id()) {
        continue;
      }
      items.push_back(
          {source.snapshot_name(), source.snapshot_id(), backup.stage == Stage::kComplete});
      owned_backups.push_back(std::move(backup));
    }
  }
  const std::vector<std::uint64_t> floors = compute_retention_floors(items_by_volume, keep_count);
  for (std::size_t index = 0; index < floors.size(); ++index) {
    for (const Backup& backup : backups_by_volume[index]) {
      if (backup.manifest->source().snapshot_id() < floors[index])
        BULKHEAD_RETURN_IF_ERROR(delete_backup(backup.series, backup.suffix, thread_count));
    }
  }
  return {};
}

}  // namespace bulkhead::backup
