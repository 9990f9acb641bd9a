#include "replication/set_aside_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/volume_id.h"
#include "replication/replica_record.h"

namespace bulkhead {
namespace {

// Exists only between two calls of the store, unless a crash separates them.
constexpr SnapshotId kClonedHeadId(std::uint64_t{kOriginSnapshotId} - 1);

auto get_age_key(const pb::ReplicaRecord& record, Sequence last_sequence) {
  return std::tuple(record.history().history_id(), record.cutover_epoch(), last_sequence);
}

}  // namespace

bool SetAsideCopies::load_replica(PairId store_id, const pb::ReplicaRecord& record) {
  if (store_.find_snapshot({store_id, kClonedHeadId}) != nullptr)
    store_.delete_snapshot({store_id, kClonedHeadId});
  if (!record.is_set_aside()) return false;
  const Sequence last_sequence(record.kept_blocks().last_sequence());
  copies_.emplace(PairId(record.config().volume_id()),
                  Copy{store_id, record, last_sequence, record.config()});
  return true;
}

std::uint64_t SetAsideCopies::compute_needed_bytes(const Replica& replica) const {
  return round_up(replica.get_stored().size, kChunkSize) +
         store_.get_stored_bytes(replica.get_id());
}

bool SetAsideCopies::has_copy(const Replica& replica) const {
  const auto key =
      std::tuple(replica.get_history().get_list().history_id(),
                 replica.get_record().cutover_epoch(), replica.get_stored().last_sequence);
  const auto [first, last] = copies_.equal_range(replica.get_id());
  return std::any_of(first, last, [&](const auto& entry) {
    return get_age_key(entry.second.record, entry.second.last_sequence) == key;
  });
}

Status SetAsideCopies::add_copy(const Replica& replica, SnapshotId snapshot_id) {
  const PairId id = replica.get_id();
  const StoredReplica& stored = replica.get_stored();
  pb::ReplicaRecord record;
  *record.mutable_config() = replica.get_config();
  *record.mutable_history() = replica.get_history().get_list();
  record.set_cutover_epoch(replica.get_record().cutover_epoch());
  record.set_member_epoch(get_member_epoch(replica.get_record(), replica.is_member()));
  record.mutable_kept_blocks()->set_last_sequence(stored.last_sequence);
  record.set_is_stale(true);
  record.set_is_set_aside(true);
  PairId store_id;
  while (store_id == 0 || store_.find_replica(store_id) != nullptr)
    store_id = PairId(runtime_.get_random());
  BULKHEAD_RETURN_IF_ERROR(store_.add_snapshot(
      {id, snapshot_id},
      {.id = kClonedHeadId, .sequence = stored.last_sequence, .size = stored.size}));
  Status status =
      store_.clone_replica({id, kClonedHeadId}, store_id, stored.size, encode_record(record));
  store_.delete_snapshot({id, kClonedHeadId});
  if (!status.ok()) return status;
  spdlog::warn("volume {}: setting aside the kept copy with last_sequence={} for a re-mirror",
               format_volume_id(id), stored.last_sequence);
  load_replica(store_id, record);
  return {};
}

bool SetAsideCopies::update_config(const pb::VolumeConfig& config) {
  bool is_changed = false;
  const auto [first, last] = copies_.equal_range(PairId(config.volume_id()));
  for (auto entry = first; entry != last; ++entry) {
    pb::VolumeConfig& latest = entry->second.latest_config;
    // The controller repeats a version when a member's address has changed.
    if (config.version() < latest.version()) continue;
    is_changed |= config.version() > latest.version();
    if (config.epoch() != latest.epoch()) entry->second.releasing_ids.clear();
    latest = config;
  }
  return is_changed;
}

void SetAsideCopies::record_release(PairId id, NodeId member_id, bool is_released) {
  for (auto [entry, last] = copies_.equal_range(id); entry != last; ++entry) {
    if (is_released) {
      entry->second.releasing_ids.insert(member_id);
    } else {
      entry->second.releasing_ids.erase(member_id);
    }
  }
}

bool SetAsideCopies::have_both_members_released(PairId id) const {
  const auto [first, last] = copies_.equal_range(id);
  return std::all_of(first, last, [](const auto& entry) {
    const Copy& copy = entry.second;
    return copy.releasing_ids.contains(NodeId(copy.latest_config.primary().node_id())) &&
           copy.releasing_ids.contains(NodeId(copy.latest_config.mirror().node_id()));
  });
}

bool SetAsideCopies::delete_block_copies(PairId id) {
  const std::size_t old_count = copies_.size();
  for (auto [entry, last] = copies_.equal_range(id); entry != last;) {
    if (entry->second.has_own_writes()) {
      ++entry;
      continue;
    }
    store_.delete_replica(entry->second.store_id);
    entry = copies_.erase(entry);
  }
  return copies_.size() < old_count;
}

void SetAsideCopies::delete_copy(PairId id) {
  const Copy* copy = find_copy(id);
  BULKHEAD_CHECK(copy != nullptr, "pair {:016x}", id);
  store_.delete_replica(copy->store_id);
  std::erase_if(copies_, [&](const auto& entry) { return &entry.second == copy; });
}

const SetAsideCopies::Copy* SetAsideCopies::find_copy(PairId id) const {
  const auto [first, last] = copies_.equal_range(id);
  const auto newest = std::ranges::max_element(first, last, {}, [](const auto& entry) {
    return get_age_key(entry.second.record, entry.second.last_sequence);
  });
  return newest != last ? &newest->second : nullptr;
}

}  // namespace bulkhead
