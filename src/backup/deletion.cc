#include "backup/deletion.h"

#include <absl/container/flat_hash_set.h>

#include <set>

#include "backup/transfer.h"

namespace bulkhead::backup {
namespace {

// A scan is repeated only after another process has started or deleted a backup.
constexpr int kMaxScanCount = 100;

// Finds the objects of deleted backups that other backups use.
class ReferenceScan {
 public:
  ReferenceScan(const Series& series, std::size_t thread_count)
      : series_(series), thread_count_(thread_count) {}

  // Returns whether the result is final, which it is if no backup has started meanwhile. A backup
  // that starts later takes references only from one that has no tombstone yet.
  Result<bool> scan_series() {
    BULKHEAD_ASSIGN_OR_RETURN(states, series_.list_states());
    states_ = std::move(states);
    std::set<std::string> broken_suffixes;
    Status missing_object;
    for (const auto& [suffix, state] : states_) {
      if (state.stage == Stage::kDeleted) continue;
      const Status status = add_references(suffix, state.stage);
      if (!absl::IsNotFound(status)) BULKHEAD_RETURN_IF_ERROR(describe_error(suffix, status));
      if (status.ok()) continue;
      broken_suffixes.insert(suffix);
      // A started backup whose base is gone never advances, so it needs no references.
      if (state.stage != Stage::kStarted) missing_object.Update(describe_error(suffix, status));
    }
    BULKHEAD_ASSIGN_OR_RETURN(later_states, series_.list_states());
    for (const auto& [suffix, state] : later_states) {
      if (!states_.contains(suffix)) return false;
      if (broken_suffixes.contains(suffix) && state != states_[suffix]) return false;
    }
    BULKHEAD_RETURN_IF_ERROR(missing_object);
    return true;
  }

  // The manifests go last, so that an interrupted deletion stays visible.
  Status remove_unused_objects() {
    BULKHEAD_ASSIGN_OR_RETURN(owners, series_.list_owners());
    for (const std::string& owner : owners) {
      if (!is_deleted(owner)) continue;
      BULKHEAD_ASSIGN_OR_RETURN(keys, series_.list_keys(series_.get_data_directory(owner)));
      std::erase_if(keys, [&](const std::string& key) { return used_keys_.contains(key); });
      BULKHEAD_RETURN_IF_ERROR(run_tasks(keys.size(), thread_count_, [&](std::size_t index) {
        return series_.remove_object(keys[index]);
      }));
    }
    BULKHEAD_RETURN_IF_ERROR(
        series_.remove_requests([&](const std::string& suffix) { return is_deleted(suffix); }));
    for (const auto& [suffix, state] : states_) {
      if (state.stage != Stage::kDeleted || !state.has_manifest) continue;
      for (const Stage stage : {Stage::kComplete, Stage::kPlanned, Stage::kStarted}) {
        BULKHEAD_RETURN_IF_ERROR(series_.remove_object(series_.get_record_key(suffix, stage)));
      }
    }
    return {};
  }

 private:
  [[nodiscard]] bool is_deleted(const std::string& suffix) const {
    const auto found = states_.find(suffix);
    return found != states_.end() && found->second.stage == Stage::kDeleted;
  }

  Status add_references(const std::string& suffix, Stage stage) {
    BULKHEAD_ASSIGN_OR_RETURN(manifest, series_.read_manifest(suffix, stage));
    std::mutex mutex;
    return run_tasks(manifest.regions_size(), thread_count_, [&](std::size_t position) -> Status {
      const pb::BackupManifest::Region& region = manifest.regions(static_cast<int>(position));
      const std::string index_key = series_.get_index_key(region);
      if (const std::lock_guard lock(mutex); used_keys_.contains(index_key)) return {};
      // The index of a started backup is that of its base, whose volume may have been larger.
      const std::uint64_t size = manifest.region_size_bytes();
      BULKHEAD_ASSIGN_OR_RETURN(index, series_.read_index(region, {region.number() * size, size}));
      const std::lock_guard lock(mutex);
      used_keys_.insert(index_key);
      for (const Pack& pack : index) {
        if (is_deleted(pack.owner)) used_keys_.insert(series_.get_pack_key(region.number(), pack));
      }
      return {};
    });
  }

  [[nodiscard]] Status describe_error(const std::string& suffix, const Status& status) const {
    if (status.ok()) return status;
    return make_error(status.code(),
                      "no space was freed, because the data that backup {} uses is unknown: {}\n"
                      "Repeat the command. If that backup is damaged, repair or delete it first.",
                      series_.format_id(suffix), get_message(status));
  }

  const Series& series_;
  const std::size_t thread_count_;
  std::map<std::string, BackupState> states_;
  absl::flat_hash_set<std::string> used_keys_;
};

// A full store has no room for the tombstone until something is removed. Before the tombstone, that
// can only be the manifests that a later stage has replaced.
Status mark_as_deleted(const Series& series, const std::string& suffix) {
  Status status = series.write_tombstone(suffix);
  if (!absl::IsResourceExhausted(status)) return status;
  BULKHEAD_ASSIGN_OR_RETURN(states, series.list_states());
  const Stage last_stage = states[suffix].stage;
  if (last_stage == Stage::kDeleted) return {};
  for (const Stage stage : {Stage::kStarted, Stage::kPlanned}) {
    if (stage < last_stage)
      BULKHEAD_RETURN_IF_ERROR(series.remove_object(series.get_record_key(suffix, stage)));
  }
  status = series.write_tombstone(suffix);
  if (!absl::IsResourceExhausted(status)) return status;
  return make_error(
      StatusCode::kFailedPrecondition,
      "backup {} is intact and not deleted, because the store refuses even an empty "
      "object: {}\nRaise the store's quota or free some space, and repeat the command.",
      series.format_id(suffix), get_message(status));
}

}  // namespace

Status delete_backup(const Series& series, const std::string& suffix, std::size_t thread_count) {
  BULKHEAD_RETURN_IF_ERROR(mark_as_deleted(series, suffix));
  for (int scan_count = 0; scan_count < kMaxScanCount; ++scan_count) {
    ReferenceScan scan(series, thread_count);
    BULKHEAD_ASSIGN_OR_RETURN(is_final, scan.scan_series());
    if (is_final) return scan.remove_unused_objects();
  }
  return make_error(StatusCode::kAborted,
                    "no space was freed, because the volume's backups changed during each of {} "
                    "scans\nRepeat the command.",
                    kMaxScanCount);
}

}  // namespace bulkhead::backup
