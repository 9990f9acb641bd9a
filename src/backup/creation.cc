#include "backup/creation.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>

#include <atomic>
#include <optional>

#include "backup/deletion.h"
#include "client/block_ranges.h"
#include "common/names.h"
#include "security/crypto.h"

namespace bulkhead::backup {
namespace {

// An attempt fails if its base is deleted or not served. The attempt after these uses no base.
constexpr int kMaxIncrementalAttemptCount = 4;
// A repetition's backup that has made this many attempts fail counts as abandoned.
constexpr int kMaxConflictCount = 8;

// A key that is reused for a later snapshot of the same name must not return the earlier backup.
std::string derive_request_name(const CreateOptions& options) {
  if (options.request_id.empty()) return "";
  return absl::BytesToHexString(
      compute_sha256(fmt::format("{}:{}:{}", options.request_id, options.source.snapshot_id(),
                                 options.source.content_id()))
          .substr(0, 16));
}

class BackupWriter {
 public:
  BackupWriter(ObjectStore& store, BlockDevice& snapshot, const CreateOptions& options,
               const TransferOptions& transfer)
      : series_(store, options.tenant, generate_backup_id(options.source.volume_id()).series),
        snapshot_(snapshot),
        options_(options),
        transfer_(transfer),
        request_name_(derive_request_name(options)) {}

  Result<CreateResult> write_backup() {
    for (int attempt_count = 0;;) {
      BULKHEAD_ASSIGN_OR_RETURN(repeated_suffixes, list_repeated_suffixes());
      BULKHEAD_ASSIGN_OR_RETURN(backups, list_backups(series_, transfer_.thread_count));
      for (const Backup& backup : backups) {
        if (!repeated_suffixes.contains(backup.suffix)) continue;
        if (is_of_same_volume(backup, Stage::kComplete)) return CreateResult{backup};
        if (is_of_same_volume(backup, Stage::kPlanned))
          return finish_backup(backup, /*is_resumed=*/true);
      }
      if (const Backup* interrupted = find_interrupted_backup(backups); interrupted != nullptr) {
        BULKHEAD_RETURN_IF_ERROR(record_request(interrupted->suffix));
        return finish_backup(*interrupted, /*is_resumed=*/true);
      }
      const Backup* base = nullptr;
      if (options_.list_snapshots && attempt_count < kMaxIncrementalAttemptCount) {
        BULKHEAD_ASSIGN_OR_RETURN(snapshots, options_.list_snapshots());
        base = choose_base(backups, snapshots);
      }
      const Result<Backup> planned = plan_backup(base);
      if (planned.ok()) return finish_backup(*planned, /*is_resumed=*/false);
      if (absl::IsAlreadyExists(planned.status())) continue;
      ++attempt_count;
      if (base == nullptr || !absl::IsAborted(planned.status())) return planned.status();
    }
  }

 private:
  [[nodiscard]] Result<std::set<std::string>> list_repeated_suffixes() const {
    if (request_name_.empty()) return std::set<std::string>();
    return series_.list_request_suffixes(request_name_);
  }

  [[nodiscard]] Status record_request(const std::string& suffix) const {
    return request_name_.empty() ? Status() : series_.write_request(request_name_, suffix);
  }

  // Fails with ALREADY_EXISTS if a repetition has another backup. Each process records its backup
  // before it looks for others, so at most one of two concurrent ones continues.
  Status claim_request(const std::string& suffix) {
    BULKHEAD_RETURN_IF_ERROR(record_request(suffix));
    BULKHEAD_ASSIGN_OR_RETURN(other_suffixes, list_repeated_suffixes());
    other_suffixes.erase(suffix);
    if (other_suffixes.empty()) return {};
    BULKHEAD_ASSIGN_OR_RETURN(states, series_.list_states());
    for (const auto& [other_suffix, state] : states) {
      if (other_suffixes.contains(other_suffix) && state.stage != Stage::kDeleted &&
          conflict_counts_[other_suffix]++ < kMaxConflictCount)
        return absl::AlreadyExistsError("a repetition of the call has made a backup");
    }
    return {};
  }

  [[nodiscard]] bool is_of_same_volume(const Backup& backup, Stage stage) const {
    return backup.stage == stage && backup.manifest.ok() &&
           backup.manifest->source().volume_id() == options_.source.volume_id();
  }

  [[nodiscard]] const Backup* find_interrupted_backup(const std::vector<Backup>& backups) const {
    const auto found = std::ranges::find_if(backups, [&](const Backup& backup) {
      return is_of_same_volume(backup, Stage::kPlanned) &&
             backup.manifest->source().snapshot_id() == options_.source.snapshot_id() &&
             backup.manifest->source().content_id() == options_.source.content_id() &&
             backup.manifest->source().schedule_id() == options_.source.schedule_id() &&
             (options_.list_snapshots || backup.manifest->base().empty());
    });
    return found != backups.end() ? &*found : nullptr;
  }

  // Prefers the latest snapshot that is not newer than the source, and then its latest backup.
  [[nodiscard]] const Backup* choose_base(const std::vector<Backup>& backups,
                                          const SnapshotContents& snapshots) const {
    const auto get_distance = [&](const Backup& backup) {
      const std::uint64_t id = backup.manifest->source().snapshot_id();
      const std::uint64_t source_id = options_.source.snapshot_id();
      return std::pair(id > source_id, std::max(id, source_id) - std::min(id, source_id));
    };
    const Backup* base = nullptr;
    for (const Backup& backup : backups) {
      if (!is_of_same_volume(backup, Stage::kComplete) ||
          backup.manifest->region_size_bytes() != options_.region_size)
        continue;
      const auto snapshot = snapshots.find(backup.manifest->source().snapshot_id());
      if (snapshot == snapshots.end() || snapshot->second != backup.manifest->source().content_id())
        continue;
      if (base == nullptr || get_distance(backup) <= get_distance(*base)) base = &backup;
    }
    return base;
  }

  // Fails with ABORTED if `base` cannot be used, or like claim_request().
  Result<Backup> plan_backup(const Backup* base) {
    const std::string suffix = generate_backup_id(options_.source.volume_id()).suffix;
    pb::BackupManifest manifest;
    *manifest.mutable_source() = options_.source;
    manifest.set_created_unix_microseconds(std::chrono::system_clock::now().time_since_epoch() /
                                           std::chrono::microseconds(1));
    manifest.set_region_size_bytes(options_.region_size);
    if (base != nullptr) {
      manifest.set_base(base->suffix);
      for (const pb::BackupManifest::Region& region : base->manifest->regions()) {
        if (region.number() < count_regions(manifest)) *manifest.add_regions() = region;
      }
    }
    BULKHEAD_RETURN_IF_ERROR(write_manifest(suffix, Stage::kStarted, manifest));
    Status status = plan_regions(suffix, base, manifest);
    if (status.ok()) status = claim_request(suffix);
    if (!status.ok()) {
      // No other process can continue it. After a second error it is listed as incomplete.
      delete_backup(series_, suffix, transfer_.thread_count).IgnoreError();
      return status;
    }
    BULKHEAD_RETURN_IF_ERROR(write_manifest(suffix, Stage::kPlanned, manifest));
    return Backup{series_, suffix, Stage::kPlanned, std::move(manifest)};
  }

  Status plan_regions(const std::string& suffix, const Backup* base, pb::BackupManifest& manifest) {
    if (base != nullptr) {
      // A deletion of the base that has no tombstone yet will see the started manifest.
      BULKHEAD_ASSIGN_OR_RETURN(is_base_deleted, series_.has_tombstone(base->suffix));
      if (is_base_deleted) return absl::AbortedError("the base backup was deleted");
    }
    std::vector<pb::BackupManifest::Region> regions(count_regions(manifest));
    BULKHEAD_RETURN_IF_ERROR(
        run_tasks(regions.size(), transfer_.thread_count, [&](std::size_t number) -> Status {
          BULKHEAD_ASSIGN_OR_RETURN(
              region, plan_region(suffix, base, number, get_region_range(manifest, number)));
          regions[number] = std::move(region);
          return {};
        }));
    std::erase_if(regions, [](const auto& region) { return region.data_bytes() == 0; });
    manifest.mutable_regions()->Assign(regions.begin(), regions.end());
    return {};
  }

  // The result has no `data_bytes` if the region reads as zeros.
  Result<pb::BackupManifest::Region> plan_region(const std::string& suffix, const Backup* base,
                                                 std::uint32_t number, ByteRange range) {
    BULKHEAD_ASSIGN_OR_RETURN(changes, list_region_changes(base, range));
    const bool is_unchanged = changes.data_ranges.empty() && changes.zero_ranges.empty();
    RegionIndex base_index;
    if (const auto* inherited = base != nullptr ? find_region(*base->manifest, number) : nullptr) {
      const ByteRange base_range = get_region_range(*base->manifest, number);
      if (is_unchanged && base_range.length <= range.length) return *inherited;
      Result<RegionIndex> stored = series_.read_index(*inherited, base_range);
      if (absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status())) {
        return make_error(StatusCode::kDataLoss,
                          "the base backup {} is damaged: {}\nMake a backup with --full.",
                          base->format_id(), get_message(stored.status()));
      }
      BULKHEAD_RETURN_IF_ERROR(stored.status());
      base_index = *std::move(stored);
    } else if (is_unchanged) {
      return pb::BackupManifest::Region();
    }
    const RegionIndex index = plan_index(base_index, changes, range, suffix, options_.pack_size);
    pb::BackupManifest::Region region;
    region.set_number(number);
    region.set_owner(suffix);
    for (const Pack& pack : index) {
      region.set_data_bytes(region.data_bytes() + pack.count_used_bytes());
      if (pack.owner == suffix) region.set_owned_bytes(region.owned_bytes() + pack.size);
    }
    if (index.empty()) return region;
    BULKHEAD_RETURN_IF_ERROR(
        upload_object(series_.get_index_key(region), encode_index(index, range)));
    return region;
  }

  // The base counts as zeros beyond its size.
  Result<RangeChanges> list_region_changes(const Backup* base, ByteRange range) {
    const pb::BackupSource& base_source =
        base != nullptr ? base->manifest->source() : pb::BackupSource::default_instance();
    const ByteRange shared = intersect_ranges(range, {0, base_source.size_bytes()});
    Result<RangeChanges> changes = snapshot_.list_changes(base_source.snapshot_id(), shared);
    if (absl::IsUnavailable(changes.status()))
      return absl::AbortedError(changes.status().message());
    BULKHEAD_RETURN_IF_ERROR(changes.status());
    BULKHEAD_ASSIGN_OR_RETURN(added, snapshot_.list_changes(0, {range.offset + shared.length,
                                                                range.length - shared.length}));
    std::ranges::copy(added.data_ranges, std::back_inserter(changes->data_ranges));
    return changes;
  }

  Result<CreateResult> finish_backup(Backup backup, bool is_resumed) {
    Status status = upload_packs(backup);
    if (status.ok()) status = write_manifest(backup.suffix, Stage::kComplete, *backup.manifest);
    // After an outage of the store, the check would only repeat the wait.
    if (absl::IsUnavailable(status)) return describe_interruption(backup, status);
    const Result<bool> is_deleted = series_.has_tombstone(backup.suffix);
    if (is_deleted.value_or(false)) {
      delete_backup(series_, backup.suffix, transfer_.thread_count).IgnoreError();
      return make_error(StatusCode::kAborted, "backup {} was deleted before it was complete",
                        backup.format_id());
    }
    status.Update(is_deleted.status());
    if (!status.ok()) return describe_interruption(backup, status);
    backup.stage = Stage::kComplete;
    return CreateResult{std::move(backup), uploaded_bytes_, is_resumed};
  }

  static Status describe_interruption(const Backup& backup, const Status& cause) {
    return make_error(cause.code(), "{}\nRepeat the command to resume backup {}, or delete it.",
                      get_message(cause), backup.format_id());
  }

  Status upload_packs(const Backup& backup) {
    BULKHEAD_ASSIGN_OR_RETURN(keys, series_.list_keys(series_.get_data_directory(backup.suffix)));
    const absl::flat_hash_set<std::string> stored_keys(keys.begin(), keys.end());
    TransferPhase phase(transfer_, "uploading", count_owned_bytes(*backup.manifest, backup.suffix));
    return phase.visit_packs(series_, *backup.manifest, backup.suffix,
                             [&](const std::string& key, const Pack& pack) -> Status {
                               if (stored_keys.contains(key)) return {};
                               phase.wait_for_rate_limit(pack.size);
                               BULKHEAD_ASSIGN_OR_RETURN(content,
                                                         snapshot_.read_ranges(pack.list_ranges()));
                               return count_upload(series_.write_pack(key, content));
                             });
  }

  Status write_manifest(const std::string& suffix, Stage stage,
                        const pb::BackupManifest& manifest) {
    return count_upload(series_.write_manifest(suffix, stage, manifest));
  }

  Status upload_object(const std::string& key, std::string_view content) {
    return count_upload(series_.write_object(key, content));
  }

  Status count_upload(const Result<std::uint64_t>& size) {
    uploaded_bytes_ += size.value_or(0);
    return size.status();
  }

  const Series series_;
  BlockDevice& snapshot_;
  const CreateOptions& options_;
  const TransferOptions& transfer_;
  const std::string request_name_;
  std::map<std::string, int> conflict_counts_;  // By suffix.
  std::atomic<std::uint64_t> uploaded_bytes_ = 0;
};

}  // namespace

Result<CreateResult> create_backup(ObjectStore& store, BlockDevice& snapshot,
                                   const CreateOptions& options, const TransferOptions& transfer) {
  BULKHEAD_RETURN_IF_ERROR(check_name("tenant", options.tenant));
  return BackupWriter(store, snapshot, options, transfer).write_backup();
}

}  // namespace bulkhead::backup
