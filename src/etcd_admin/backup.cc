#include "etcd_admin/backup.h"

#include <algorithm>
#include <fstream>
#include <iterator>

#include "common/files.h"
#include "controller/state/etcd_keys.h"
#include "controller/state/fingerprint.h"
#include "coordination/feature_level_monitor.h"
#include "etcd_admin/migration.h"

namespace bulkhead {
namespace {

constexpr std::string_view kMagic = "bulkhead-backup ";

std::string make_header(FeatureLevel level, std::string_view body) {
  return fmt::format("{}{} {:016x}\n", kMagic, to_number(level), compute_fingerprint(body));
}

// Nodes come after volumes, so that the backup has the members of all its volumes.
std::vector<std::string> list_backup_prefixes() {
  std::vector<std::string> prefixes = list_volume_partitions();
  prefixes.insert(prefixes.end(),
                  {kNodePrefix, kRevocationPrefix, kSchedulePrefix, kPlacementPrefix,
                   kZoneIdentityKey, kDefaultLayoutKey, kEncryptionKey});
  return prefixes;
}

// Ends an unfinished restore, which may be of another backup, and deletes what it has written.
Result<std::int64_t> replace_restore(BlockingEtcd& etcd, std::int64_t marker_revision,
                                     const std::string& marker) {
  BULKHEAD_ASSIGN_OR_RETURN(revision, etcd.commit({.conditions = {{kFormatKey, marker_revision}},
                                                   .operations = {{kFormatKey, marker}}}));
  std::vector<Etcd::Operation> deletions;
  for (const std::string& prefix : list_backup_prefixes()) {
    BULKHEAD_RETURN_IF_ERROR(etcd.read_prefix(prefix, [&](const Etcd::Entry& entry) {
      deletions.push_back({.key = entry.key, .is_delete = true});
      return Status();
    }));
  }
  BULKHEAD_RETURN_IF_ERROR(etcd.commit_in_batches({{kFormatKey, revision}}, std::move(deletions)));
  // A deletion that was sent twice must not follow the write of its key.
  return etcd.commit(
      {.conditions = {{kFormatKey, revision}}, .operations = {{kFormatKey, marker}}});
}

// Sets the format key to `marker`, which keeps controllers out. Returns the key's revision.
Result<std::int64_t> claim_etcd(BlockingEtcd& etcd, const std::string& marker) {
  BULKHEAD_ASSIGN_OR_RETURN(format, etcd.read_range({.start_key = kFormatKey}));
  if (!format.entries.empty() && format.entries[0].value.starts_with(kRestoringFormat)) {
    return replace_restore(etcd, format.entries[0].mod_revision, marker);
  }
  BULKHEAD_ASSIGN_OR_RETURN(any,
                            etcd.read_range({.start_key = "\x01", .end_key = "\xff", .limit = 1}));
  if (!any.entries.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the etcd of zone {} is not empty\nStop the zone's controllers and placement "
                      "services, and start etcd with empty data directories.",
                      etcd.get_zone());
  }
  return etcd.commit({.conditions = {{kFormatKey, 0}}, .operations = {{kFormatKey, marker}}});
}

// A backup by a program of feature level 1 has no identity.
Status check_backup_identity(const pb::ZoneBackup& backup, const ZoneIdentity& expected) {
  const auto entry = std::ranges::find(backup.entries(), kZoneIdentityKey, &pb::EtcdEntry::key);
  if (entry == backup.entries().end()) return {};
  pb::ZoneIdentity identity;
  if (!identity.ParseFromString(entry->value())) return make_malformed_key_error(entry->key());
  return check_zone_identity("the backup", identity, to_wire_identity(expected));
}

}  // namespace

Result<pb::ZoneBackup> read_backup(BlockingEtcd& etcd) {
  BULKHEAD_ASSIGN_OR_RETURN(state,
                            etcd.read_range({kFormatKey, kRebuildKey + std::string(1, '\0')}));
  if (state.entries.size() != 1 || state.entries[0].key != kFormatKey) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the etcd of zone {} holds no complete records\nWait until the zone's "
                      "controller serves.",
                      etcd.get_zone());
  }
  BULKHEAD_ASSIGN_OR_RETURN(level, parse_format(state.entries[0].value));
  pb::ZoneBackup backup;
  backup.set_zone(etcd.get_zone());
  backup.set_feature_level(to_number(level));
  for (const std::string& prefix : list_backup_prefixes()) {
    BULKHEAD_RETURN_IF_ERROR(etcd.read_prefix(prefix, [&](const Etcd::Entry& entry) {
      pb::EtcdEntry& copy = *backup.add_entries();
      copy.set_key(entry.key);
      copy.set_value(entry.value);
      return Status();
    }));
  }
  if (backup.ByteSizeLong() + make_header(level, "").size() > kMaxBackupSize) {
    return make_error(StatusCode::kResourceExhausted,
                      "the records have {} bytes, and a backup holds at most {}\nUse etcd's own "
                      "snapshots, and `bulkhead etcd mark-restored` after restoring one.",
                      backup.ByteSizeLong(), kMaxBackupSize);
  }
  return backup;
}

Status restore_backup(BlockingEtcd& etcd, const ZoneIdentity& identity,
                      const pb::ZoneBackup& backup) {
  if (backup.zone() != etcd.get_zone()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the backup is of zone {} and the configuration of zone {}\nUse a backup of "
                      "the same zone.",
                      backup.zone(), etcd.get_zone());
  }
  BULKHEAD_RETURN_IF_ERROR(check_backup_identity(backup, identity));
  BULKHEAD_ASSIGN_OR_RETURN(revision, claim_etcd(etcd, kRestoringFormat));
  // No delayed transaction can commit after the last one.
  const std::vector<Etcd::Condition> conditions{{kFormatKey, revision}};
  std::vector<Etcd::Operation> operations;
  for (const pb::EtcdEntry& entry : backup.entries()) {
    operations.push_back({entry.key(), entry.value()});
  }
  BULKHEAD_RETURN_IF_ERROR(etcd.commit_in_batches(conditions, std::move(operations)));
  // The servers may still run 0.4.0. The rebuild raises the level to the one that they have stored.
  const FeatureLevel level =
      std::max(to_feature_level(backup.feature_level()), kOldestFeatureLevel);
  BULKHEAD_ASSIGN_OR_RETURN(last_operations, plan_migration(etcd, identity, level));
  std::ranges::move(list_restore_mark_operations(), std::back_inserter(last_operations));
  return etcd.commit({conditions, std::move(last_operations)}).status();
}

Status mark_etcd_restored(BlockingEtcd& etcd) {
  BULKHEAD_ASSIGN_OR_RETURN(format, etcd.read_range({kFormatKey}));
  if (format.entries.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the etcd of zone {} has no records\nRestore its snapshot first, or run "
                      "`bulkhead etcd restore`.",
                      etcd.get_zone());
  }
  BULKHEAD_RETURN_IF_ERROR(parse_format(format.entries[0].value).status());
  // A leader reads the mark only at the start of its term, so the same transaction ends the term.
  Etcd::Transaction transaction{.operations = list_restore_mark_operations()};
  BULKHEAD_RETURN_IF_ERROR(
      etcd.read_prefix(kControllerElectionPrefix, [&](const Etcd::Entry& entry) {
        transaction.operations.push_back({.key = entry.key, .is_delete = true});
        return Status();
      }));
  return etcd.commit(std::move(transaction)).status();
}

Result<pb::ZoneEncryption> read_zone_encryption(BlockingEtcd& etcd) {
  BULKHEAD_ASSIGN_OR_RETURN(reply, etcd.read_range({kEncryptionKey}));
  pb::ZoneEncryption encryption;
  if (!reply.entries.empty() && !encryption.ParseFromString(reply.entries[0].value))
    return make_malformed_key_error(kEncryptionKey);
  return encryption;
}

Status save_backup(const std::filesystem::path& path, const pb::ZoneBackup& backup) {
  std::error_code error;
  if (std::filesystem::exists(path, error)) {
    const bool is_regular = std::filesystem::is_regular_file(path, error);
    std::string head(kMagic.size(), '\0');
    if (is_regular) std::ifstream(path).read(head.data(), std::ssize(head));
    if (!is_regular || (head != kMagic && !std::filesystem::is_empty(path, error))) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} exists and is not a backup\nChoose another file.", path.string());
    }
  }
  return write_file_atomically(path, encode_backup(backup));
}

std::string encode_backup(const pb::ZoneBackup& backup) {
  const std::string body = backup.SerializeAsString();
  return make_header(to_feature_level(backup.feature_level()), body) + body;
}

Result<pb::ZoneBackup> decode_backup(std::string_view content) {
  if (!content.starts_with(kMagic)) {
    return absl::InvalidArgumentError(
        "the file is not a backup\nUse a file that 'bulkhead etcd backup' wrote.");
  }
  const std::string_view fields = content.substr(kMagic.size());
  const FeatureLevel level =
      parse_feature_level(fields.substr(0, fields.find(' '))).value_or(FeatureLevel::kLevel1);
  if (level > kNewestFeatureLevel) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the backup has feature level {} and this program supports level {}\nUse "
                      "the release that wrote it.",
                      to_number(level), to_number(kNewestFeatureLevel));
  }
  const std::string_view body = content.substr(content.find('\n') + 1);
  pb::ZoneBackup backup;
  if (!content.starts_with(make_header(level, body)) ||
      !backup.ParseFromArray(body.data(), static_cast<int>(body.size())) ||
      to_feature_level(backup.feature_level()) != level) {
    return absl::DataLossError("the backup is truncated or damaged\nUse another backup.");
  }
  return backup;
}

}  // namespace bulkhead
