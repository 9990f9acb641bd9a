#include "backup/catalog.h"

#include <algorithm>

#include "backup/transfer.h"

namespace bulkhead::backup {
namespace {

Backup load_backup(const Series& series, const std::string& suffix, Stage stage) {
  if (stage != Stage::kDeleted) return {series, suffix, stage, series.read_manifest(suffix, stage)};
  return {series, suffix, stage,
          make_error(StatusCode::kNotFound, "backup {} was deleted", series.format_id(suffix))};
}

void sort_by_age(std::vector<Backup>& backups) {
  std::ranges::stable_sort(backups, {}, [](const Backup& backup) {
    return backup.manifest.ok() ? backup.manifest->created_unix_microseconds() : 0;
  });
}

}  // namespace

Result<std::vector<Backup>> list_backups(const Series& series, std::size_t thread_count) {
  BULKHEAD_ASSIGN_OR_RETURN(states, series.list_states());
  std::vector<Backup> backups;
  for (const auto& [suffix, state] : states) {
    if (state.has_manifest) backups.push_back({series, suffix, state.stage, pb::BackupManifest()});
  }
  BULKHEAD_RETURN_IF_ERROR(run_tasks(backups.size(), thread_count, [&](std::size_t index) {
    backups[index] = load_backup(series, backups[index].suffix, backups[index].stage);
    const Status& status = backups[index].manifest.status();
    return absl::IsNotFound(status) || absl::IsDataLoss(status) || absl::IsUnimplemented(status)
               ? Status()
               : status;
  }));
  std::erase_if(backups, [](const Backup& backup) {  // Deleted since the listing.
    return backup.stage != Stage::kDeleted && absl::IsNotFound(backup.manifest.status());
  });
  sort_by_age(backups);
  return backups;
}

Result<std::vector<Backup>> list_backups(ObjectStore& store, const std::string& tenant,
                                         std::size_t thread_count, const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(all_series, list_series(store, tenant, volume_id));
  std::vector<Backup> backups;
  std::mutex mutex;
  const auto add_series = [&](std::size_t index) -> Status {
    const std::size_t share = std::max<std::size_t>(thread_count / all_series.size(), 1);
    BULKHEAD_ASSIGN_OR_RETURN(found, list_backups(all_series[index], share));
    const std::lock_guard lock(mutex);
    for (Backup& backup : found) {
      // The series of two volumes may have one name.
      if (volume_id.empty() || !backup.manifest.ok() ||
          backup.manifest->source().volume_id() == volume_id)
        backups.push_back(std::move(backup));
    }
    return {};
  };
  BULKHEAD_RETURN_IF_ERROR(run_tasks(all_series.size(), thread_count, add_series));
  sort_by_age(backups);
  return backups;
}

Result<Backup> find_backup(ObjectStore& store, const std::string& tenant, const BackupId& id) {
  BULKHEAD_ASSIGN_OR_RETURN(tenants, list_tenants(store, tenant));
  for (const std::string& owner : tenants) {
    const Series series(store, owner, id.series);
    BULKHEAD_ASSIGN_OR_RETURN(states, series.list_states());
    if (const auto found = states.find(id.suffix); found != states.end()) {
      return load_backup(series, id.suffix, found->second.stage);
    }
  }
  return make_error(StatusCode::kNotFound,
                    "backup {} was not found in this store\n`bulkhead backup list` shows its "
                    "backups.",
                    format_backup_id(id));
}

Result<Backup> find_complete_backup(ObjectStore& store, const std::string& tenant,
                                    const BackupId& id) {
  BULKHEAD_ASSIGN_OR_RETURN(backup, find_backup(store, tenant, id));
  BULKHEAD_RETURN_IF_ERROR(backup.manifest.status());
  if (backup.stage == Stage::kComplete) return std::move(backup);
  return make_error(StatusCode::kFailedPrecondition,
                    "backup {} is incomplete\nRepeat its `bulkhead backup create`, or delete it.",
                    backup.format_id());
}

Result<std::vector<Backup>> list_group_backups(ObjectStore& store, const Backup& member,
                                               std::size_t thread_count) {
  BULKHEAD_RETURN_IF_ERROR(member.manifest.status());
  const std::string& group_id = member.manifest->source().group_id();
  if (group_id.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "backup {} is not of a group snapshot",
                      member.format_id());
  }
  BULKHEAD_ASSIGN_OR_RETURN(backups, list_backups(store, member.series.get_tenant(), thread_count));
  std::erase_if(backups, [&](const Backup& backup) {
    return !backup.manifest.ok() || backup.manifest->source().group_id() != group_id;
  });
  return std::move(backups);
}

Result<std::vector<Backup>> find_complete_group(ObjectStore& store, const Backup& member,
                                                std::size_t thread_count) {
  BULKHEAD_ASSIGN_OR_RETURN(backups, list_group_backups(store, member, thread_count));
  backups.push_back(member);
  std::map<std::string, const Backup*> latest_backups;  // By volume id.
  for (const Backup& backup : backups) {
    if (backup.stage == Stage::kComplete)
      latest_backups[backup.manifest->source().volume_id()] = &backup;
  }
  const pb::BackupSource& source = member.manifest->source();
  if (latest_backups.size() < source.group_volume_count()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the store has complete backups of only {} of the {} volumes of group "
                      "snapshot {}\nBack up the group again, or use another group's backups.",
                      latest_backups.size(), source.group_volume_count(), source.group_id());
  }
  std::vector<Backup> result;
  result.reserve(latest_backups.size());
  for (const auto& [volume_id, backup] : latest_backups) result.push_back(*backup);
  return result;
}

}  // namespace bulkhead::backup
