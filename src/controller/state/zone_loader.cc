#include "controller/state/zone_loader.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "controller/state/completion_counter.h"
#include "controller/state/etcd_keys.h"
#include "coordination/feature_level_monitor.h"
#include "protocol/timing.h"

namespace bulkhead {

ZoneLoader::ZoneLoader(Etcd& etcd, std::unique_ptr<VolumeFollower> follower, ZoneState& zone,
                       absl::AnyInvocable<void(Status)> on_done)
    : etcd_(etcd), follower_(std::move(follower)), zone_(zone), on_done_(std::move(on_done)) {
  // The format comes first.
  read_prefix(kControllerPrefix, &ZoneLoader::load_controller_entry, [this] {
    CompletionCounter counter(
        [this] { restored_raft_index_ ? mark_restore() : store_missing_keys(); });
    check_raft_log(counter.add_callback());
    read_prefix(kRevocationPrefix, &ZoneLoader::load_revocation, counter.add_callback());
    read_prefix(kNodePrefix, &ZoneLoader::load_node, counter.add_callback());
    follower_->take_table([this, on_read = counter.add_callback()](VolumeTable table) mutable {
      zone_.volumes = std::move(table);
      read_prefix(kDeferredPrefix, &ZoneLoader::load_deferred_batch, std::move(on_read));
    });
    counter.finish();
  });
}

void ZoneLoader::read_prefix(const std::string& prefix, EntryLoader load_entry, Callback on_read) {
  readers_.push_back(std::make_unique<PrefixReader>(
      etcd_, prefix,
      [this, load_entry](const Etcd::Entry& entry) { return (this->*load_entry)(entry); },
      [this, on_read = std::move(on_read)](Status status) mutable {
        status.ok() ? on_read() : finish(std::move(status));
      }));
}

// Each revision takes a Raft entry. `etcdctl snapshot restore` keeps the revision and starts a new
// log, which then has too few entries.
void ZoneLoader::check_raft_log(Callback on_checked) {
  constexpr Duration kStatusTimeout = std::chrono::seconds(5);
  auto on_reply = [this, on_checked = std::move(on_checked)](
                      const Result<Etcd::LogPosition>& position) mutable {
    if (!position.ok()) return finish(position.status());
    if (position->raft_index - log_start_.raft_index < position->revision - log_start_.revision)
      restored_raft_index_ = position->raft_index;
    on_checked();
  };
  etcd_.read_log_position(kStatusTimeout, scope_.wrap(std::move(on_reply)));
}

// The index comes last, because it ends the detection.
void ZoneLoader::mark_restore() {
  spdlog::error("etcd was restored from a snapshot: its Raft log has only {} entries",
                *restored_raft_index_);
  load_rebuild_scope("");
  zone_.rebuild_request.reset();
  zone_.writer.write(RecordWriter::Priority::kReconfiguration, {kRebuildKey, ""}, [this] {
    zone_.writer.write(RecordWriter::Priority::kReconfiguration,
                       {kRestoredIndexKey, std::to_string(*restored_raft_index_)},
                       [this] { store_missing_keys(); });
  });
}

void ZoneLoader::store_missing_keys() {
  CompletionCounter counter([this] { finish(Status()); });
  const auto store_key = [&](const char* key, std::string value) {
    zone_.writer.write(RecordWriter::Priority::kReconfiguration, {key, std::move(value)},
                       counter.add_callback());
  };
  if (zone_.format_revision == 0) store_key(kFormatKey, format_feature_level(zone_.feature_level));
  if (!has_identity_) store_key(kZoneIdentityKey, zone_.identity.SerializeAsString());
  counter.finish();
}

void ZoneLoader::finish(Status status) {
  scope_.cancel();
  readers_.clear();
  follower_.reset();
  on_done_(std::move(status));
}

Status ZoneLoader::load_controller_entry(const Etcd::Entry& entry) {
  if (entry.key == kFormatKey) {
    zone_.format_revision = entry.mod_revision;
    BULKHEAD_ASSIGN_OR_RETURN(level, parse_format(entry.value));
    BULKHEAD_RETURN_IF_ERROR(check_zone_level(level));
    zone_.feature_level = zone_.required_feature_level = level;
  }
  if (entry.key == kRebuildKey) load_rebuild_scope(entry.value);
  if (entry.key == kUnacceptedKey) zone_.is_rebuild_unaccepted = true;
  if (entry.key == kRestoredIndexKey) {
    log_start_.revision = entry.mod_revision;
    if (!absl::SimpleAtoi(entry.value, &log_start_.raft_index))
      return make_malformed_key_error(entry.key);
  }
  if (entry.key == kZoneIdentityKey) return check_identity(entry);
  if (entry.key == kDefaultLayoutKey && !zone_.default_layout.ParseFromString(entry.value)) {
    return make_malformed_key_error(entry.key);
  }
  if (entry.key == kEncryptionKey && !zone_.encryption.ParseFromString(entry.value)) {
    return make_malformed_key_error(entry.key);
  }
  if (entry.key == kWitnessTimeoutKey) {
    std::uint64_t timeout_ms = 0;
    if (!absl::SimpleAtoi(entry.value, &timeout_ms)) return make_malformed_key_error(entry.key);
    zone_.witness_timeout = to_duration(timeout_ms);
  }
  if (entry.key.starts_with(kWriteSlotPrefix)) zone_.writer.load_slot(entry);
  return {};
}

void ZoneLoader::load_rebuild_scope(const std::string& value) {
  zone_.needs_rebuild = true;
  zone_.is_rebuild_resumed = value == kResumedRebuild;
  if (pb::ControlRebuild request;
      value.starts_with(kRequestedRebuild) &&
      request.ParseFromString(value.substr(std::string_view(kRequestedRebuild).size()))) {
    zone_.is_rebuild_resumed = request.action() != pb::ControlRebuild::START;
    zone_.rebuild_request = std::move(request);
  }
}

Status ZoneLoader::check_identity(const Etcd::Entry& entry) {
  pb::ZoneIdentity identity;
  if (!identity.ParseFromString(entry.value)) return make_malformed_key_error(entry.key);
  has_identity_ = true;
  return check_zone_identity("etcd's content", identity, zone_.identity);
}

Status ZoneLoader::load_revocation(const Etcd::Entry& entry) {
  pb::Revocation revocation;
  if (!revocation.ParseFromString(entry.value)) return make_malformed_key_error(entry.key);
  zone_.revocations.load_revocation(revocation);
  return {};
}

Status ZoneLoader::load_deferred_batch(const Etcd::Entry& entry) {
  BULKHEAD_ASSIGN_OR_RETURN(records, parse_deferred_batch(entry.key, entry.value));
  zone_.deferred_batches.push_back({.key = entry.key});
  for (pb::VolumeRecord& record : records) {
    zone_.deferred_batches.back().volume_ids.push_back(VolumeId(record.volume_id()));
    zone_.volumes.publish_if_later(std::move(record));
  }
  return {};
}

Status ZoneLoader::load_node(const Etcd::Entry& entry) {
  pb::NodeRecord record;
  if (!record.ParseFromString(entry.value)) return make_malformed_key_error(entry.key);
  zone_.nodes.load_record(std::move(record));
  return {};
}

}  // namespace bulkhead
