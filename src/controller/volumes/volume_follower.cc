#include "controller/volumes/volume_follower.h"

#include <spdlog/spdlog.h>

#include "controller/state/etcd_keys.h"

namespace bulkhead {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(2);
constexpr Duration kUrgentRetryDelay = std::chrono::milliseconds(200);
constexpr std::size_t kConcurrentPartitionCount = 8;
// If the first partition has fewer volumes, all of them are read as one range.
constexpr std::size_t kSmallPartitionSize = 16;

Status make_broken_link_error() {
  return absl::AbortedError("etcd's history does not continue from the last known transaction");
}

}  // namespace

VolumeFollower::VolumeFollower(Runtime& runtime, Etcd& etcd) : etcd_(etcd), timer_(runtime) {
  timer_.start(Duration::zero(), [this] { poll_slots(); });
}

void VolumeFollower::resume_from(VolumeTable table, const std::vector<Etcd::Entry>& slots,
                                 std::int64_t format_revision) {
  table_ = std::move(table);
  table_.release_withheld_records();
  slots_.emplace();
  for (const Etcd::Entry& slot : slots) (*slots_)[slot.key] = slot;
  format_revision_ = format_revision;
}

void VolumeFollower::take_table(TableCallback callback) {
  on_table_ = std::move(callback);
  if (timer_.is_pending()) timer_.start(Duration::zero(), [this] { poll_slots(); });
}

void VolumeFollower::poll_slots() {
  is_last_round_ = on_table_ != nullptr;
  etcd_.read_range({kControllerPrefix, get_prefix_end(kControllerPrefix)}, kReadTimeout,
                   scope_.wrap([this](const Result<Etcd::RangeReply>& reply) {
                     reply.ok() ? handle_slots(*reply) : abandon_round(reply.status(), true);
                   }));
}

void VolumeFollower::handle_slots(const Etcd::RangeReply& reply) {
  std::int64_t format_revision = 0;
  next_slots_.clear();
  for (const Etcd::Entry& entry : reply.entries) {
    if (entry.key.starts_with(kWriteSlotPrefix)) next_slots_[entry.key] = entry;
    if (entry.key != kFormatKey) continue;
    if (Status status = parse_format(entry.value).status(); !status.ok())
      return abandon_round(status, false);
    format_revision = entry.mod_revision;
  }
  // A restore writes records without a slot, and then the format key.
  if (std::exchange(format_revision_, format_revision) != format_revision || !slots_) {
    return start_load();
  }
  for (const auto& [key, slot] : *slots_) {
    if (!next_slots_.contains(key)) return abandon_round(make_broken_link_error(), false);
  }
  for (const auto& [key, slot] : next_slots_) {
    const auto known = slots_->find(key);
    if (known == slots_->end() || known->second.value != slot.value) {
      read_changes(key, slot.mod_revision);
    }
  }
  if (pending_read_count_ == 0) finish_round();
}

void VolumeFollower::start_load() {
  slots_.reset();
  table_ = {};
  unread_partitions_ = list_volume_partitions();
  read_volumes(unread_partitions_.back(), [this] {
    unread_partitions_.pop_back();
    if (table_.get_record_count() < kSmallPartitionSize) {
      unread_partitions_ = {kVolumePrefix};
    }
    for (std::size_t index = 0; index < kConcurrentPartitionCount; ++index) read_next_partition();
  });
}

void VolumeFollower::read_volumes(const std::string& prefix, Callback on_read) {
  readers_.push_back(std::make_unique<PrefixReader>(
      etcd_, prefix,
      [this](const Etcd::Entry& entry) { return apply_entry(entry.key, entry.value); },
      [this, on_read = std::move(on_read)](const Status& status) mutable {
        status.ok() ? on_read() : abandon_round(status, false);
      }));
}

void VolumeFollower::read_next_partition() {
  if (unread_partitions_.empty()) return;
  ++pending_read_count_;
  read_volumes(unread_partitions_.back(), [this] {
    read_next_partition();
    if (--pending_read_count_ == 0) finish_round();
  });
  unread_partitions_.pop_back();
}

void VolumeFollower::read_changes(const std::string& slot_key, std::int64_t revision) {
  ++pending_read_count_;
  auto handle_batch = [this, slot_key, revision](const Result<Etcd::RangeReply>& reply) {
    if (!reply.ok()) return abandon_round(reply.status(), !absl::IsOutOfRange(reply.status()));
    pb::ChangeBatch& batch = batches_by_revision_[revision];
    if (reply->entries.empty() || reply->entries[0].mod_revision != revision ||
        !batch.ParseFromString(reply->entries[0].value)) {
      return abandon_round(make_broken_link_error(), false);
    }
    const auto found = slots_->find(slot_key);
    const Etcd::Entry known = found != slots_->end() ? found->second : Etcd::Entry();
    if (batch.previous_transaction_id() != known.value) {
      if (batch.previous_revision() <= known.mod_revision) {
        return abandon_round(make_broken_link_error(), false);
      }
      read_changes(slot_key, batch.previous_revision());
    }
    if (--pending_read_count_ == 0) apply_changes();
  };
  etcd_.read_range({.start_key = get_changes_key(slot_key), .revision = revision}, kReadTimeout,
                   scope_.wrap(std::move(handle_batch)));
}

void VolumeFollower::apply_changes() {
  for (const auto& [revision, batch] : std::exchange(batches_by_revision_, {})) {
    for (const pb::EtcdEntry& change : batch.changes()) {
      if (Status status = apply_entry(change.key(), change.value()); !status.ok()) {
        return abandon_round(status, false);
      }
    }
  }
  finish_round();
}

// An empty `value` is a deletion.
Status VolumeFollower::apply_entry(const std::string& key, const std::string& value) {
  if (key.starts_with(kDeferredPrefix)) return apply_deferred_batch(key, value);
  const std::optional<VolumeId> id = parse_volume_key(key);
  pb::VolumeRecord record;
  if (!id || !record.ParseFromString(value) || (!value.empty() && record.volume_id() != *id)) {
    return make_malformed_key_error(key);
  }
  if (value.empty()) {
    table_.erase(*id);
  } else {
    table_.publish(std::move(record));
  }
  return {};
}

Status VolumeFollower::apply_deferred_batch(const std::string& key, const std::string& value) {
  BULKHEAD_ASSIGN_OR_RETURN(records, parse_deferred_batch(key, value));
  for (pb::VolumeRecord& record : records) table_.publish_if_later(std::move(record));
  return {};
}

void VolumeFollower::finish_round() {
  readers_.clear();
  slots_ = std::exchange(next_slots_, {});
  if (is_last_round_) return on_table_(std::move(table_));
  timer_.start(on_table_ ? Duration::zero() : kPollInterval, [this] { poll_slots(); });
}

void VolumeFollower::abandon_round(const Status& failure, bool is_table_valid) {
  scope_.cancel();
  readers_.clear();
  batches_by_revision_.clear();
  pending_read_count_ = 0;
  if (!is_table_valid) {
    spdlog::warn("loading the volume records again: {}", get_message(failure));
    slots_.reset();
  }
  timer_.start(on_table_ ? kUrgentRetryDelay : kPollInterval, [this] { poll_slots(); });
}

}  // namespace bulkhead
