#include "replication/snapshot_index.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/volume_id.h"

namespace bulkhead {

void SnapshotIndex::load_pair(PairId id, std::uint64_t origin_cut_id) {
  for (const StoredSnapshot& stored : store_.list_snapshots(id)) {
    if (stored.id == kPreservedHeadId) continue;
    pb::HeldSnapshot snapshot;
    BULKHEAD_CHECK(snapshot.ParseFromString(stored.metadata) && snapshot.snapshot_id() == stored.id,
                   "pair {:016x}: the metadata of snapshot {} is malformed", id, stored.id);
    index_snapshot(id, snapshot);
  }
  if (const ImageId origin(id, kOriginSnapshotId); store_.find_snapshot(origin) != nullptr) {
    origin_cut_ids_[id] = origin_cut_id;
    whole_cuts_.insert({origin_cut_id, origin});
  }
  on_change_(id);
}

void SnapshotIndex::forget_pair(PairId id) {
  for (const auto& [snapshot_id, snapshot] : get_snapshots(id)) {
    whole_cuts_.erase({snapshot.cut_id(), {id, snapshot_id}});
    shared_damages_.erase({id, snapshot_id});
  }
  whole_cuts_.erase({get_origin_cut_id(id), {id, kOriginSnapshotId}});
  snapshots_.erase(id);
  origin_cut_ids_.erase(id);
}

const SnapshotIndex::Snapshots& SnapshotIndex::get_snapshots(PairId id) const {
  static const Snapshots kNoSnapshots;
  const auto found = snapshots_.find(id);
  return found != snapshots_.end() ? found->second : kNoSnapshots;
}

const pb::HeldSnapshot* SnapshotIndex::find_snapshot(ImageId id) const {
  const Snapshots& snapshots = get_snapshots(id.pair_id);
  const auto found = snapshots.find(id.snapshot_id);
  return found != snapshots.end() ? &found->second : nullptr;
}

std::optional<ImageId> SnapshotIndex::find_cut(std::uint64_t cut_id) const {
  std::optional<ImageId> image;
  for (auto entry = whole_cuts_.lower_bound({cut_id, ImageId(PairId())});
       entry != whole_cuts_.end() && entry->first == cut_id; ++entry) {
    image = entry->second;
    const pb::HeldSnapshot* snapshot = find_snapshot(*image);
    if (snapshot == nullptr || !snapshot->is_damaged()) break;
  }
  return image;
}

std::uint64_t SnapshotIndex::get_origin_cut_id(PairId id) const {
  const auto found = origin_cut_ids_.find(id);
  return found != origin_cut_ids_.end() ? found->second : 0;
}

std::vector<std::uint64_t> SnapshotIndex::list_cut_ids(PairId id, bool includes_damaged) const {
  std::vector<std::uint64_t> cut_ids;
  for (const auto& [snapshot_id, snapshot] : get_snapshots(id)) {
    if (!snapshot.is_partial() && (includes_damaged || !snapshot.is_damaged()))
      cut_ids.push_back(snapshot.cut_id());
  }
  std::ranges::sort(cut_ids);
  return cut_ids;
}

std::vector<std::uint64_t> SnapshotIndex::list_covered_cut_ids(PairId id, Epoch epoch,
                                                               NodeId former_id) const {
  std::vector<std::uint64_t> cut_ids = list_cut_ids(id, /*includes_damaged=*/false);
  for (const auto& [snapshot_id, snapshot] : get_snapshots(id)) {
    if (is_damage_shared({id, snapshot_id}, epoch, former_id)) cut_ids.push_back(snapshot.cut_id());
  }
  std::ranges::sort(cut_ids);
  return cut_ids;
}

bool SnapshotIndex::is_damage_shared(ImageId id, Epoch epoch, NodeId former_id) const {
  const auto damage = shared_damages_.find(id);
  return damage != shared_damages_.end() && damage->second.epoch == epoch &&
         damage->second.former_offsets.contains(former_id);
}

Status SnapshotIndex::create_snapshot(PairId id, const pb::HeldSnapshot& snapshot) {
  BULKHEAD_RETURN_IF_ERROR(store_.create_snapshot({id, SnapshotId(snapshot.snapshot_id())},
                                                  snapshot.SerializeAsString()));
  index_snapshot(id, snapshot);
  on_change_(id);
  return {};
}

Status SnapshotIndex::add_snapshot(ImageId base, const pb::HeldSnapshot& snapshot,
                                   Sequence sequence, std::uint64_t size) {
  BULKHEAD_RETURN_IF_ERROR(store_.add_snapshot(base, {.id = SnapshotId(snapshot.snapshot_id()),
                                                      .sequence = sequence,
                                                      .size = size,
                                                      .metadata = snapshot.SerializeAsString()}));
  index_snapshot(base.pair_id, snapshot);
  on_change_(base.pair_id);
  return {};
}

void SnapshotIndex::update_snapshot(PairId id, const pb::HeldSnapshot& snapshot) {
  store_.set_snapshot_metadata({id, SnapshotId(snapshot.snapshot_id())},
                               snapshot.SerializeAsString());
  index_snapshot(id, snapshot);
  on_change_(id);
}

void SnapshotIndex::delete_snapshot(ImageId id) {
  const pb::HeldSnapshot* snapshot = find_snapshot(id);
  if (snapshot == nullptr) return;
  store_.delete_snapshot(id);
  whole_cuts_.erase({snapshot->cut_id(), id});
  shared_damages_.erase(id);
  snapshots_.at(id.pair_id).erase(id.snapshot_id);
  on_change_(id.pair_id);
}

bool SnapshotIndex::delete_partial_snapshots(PairId id) {
  std::vector<SnapshotId> partial_ids;
  for (const auto& [snapshot_id, snapshot] : get_snapshots(id)) {
    if (snapshot.is_partial()) partial_ids.push_back(snapshot_id);
  }
  for (const SnapshotId snapshot_id : partial_ids) delete_snapshot({id, snapshot_id});
  return !partial_ids.empty();
}

void SnapshotIndex::mark_damaged(ImageId id, const std::vector<std::uint64_t>& offsets) {
  if (const auto damage = shared_damages_.find(id); damage != shared_damages_.end()) {
    std::erase_if(damage->second.former_offsets, [&](const auto& entry) {
      return !std::ranges::all_of(offsets,
                                  [&](auto offset) { return entry.second.contains(offset); });
    });
  }
  const pb::HeldSnapshot* held = find_snapshot(id);
  if (held == nullptr || held->is_damaged()) return;
  spdlog::warn("volume {}: snapshot {} has a bad block", format_volume_id(id.pair_id),
               id.snapshot_id);
  pb::HeldSnapshot snapshot = *held;
  snapshot.set_is_damaged(true);
  update_snapshot(id.pair_id, snapshot);
}

void SnapshotIndex::record_shared_damage(ImageId id, Epoch epoch, NodeId former_id,
                                         BlockOffsets offsets) {
  mark_damaged(id, {offsets.begin(), offsets.end()});
  SharedDamage& damage = shared_damages_[id];
  // A node may have been a member in between, and have repaired its copy.
  if (std::exchange(damage.epoch, epoch) != epoch) damage.former_offsets.clear();
  damage.former_offsets[former_id] = std::move(offsets);
}

void SnapshotIndex::index_snapshot(PairId id, const pb::HeldSnapshot& snapshot) {
  const SnapshotId snapshot_id(snapshot.snapshot_id());
  if (!snapshot.is_damaged()) shared_damages_.erase({id, snapshot_id});
  snapshots_[id][snapshot_id] = snapshot;
  if (!snapshot.is_partial()) whole_cuts_.insert({snapshot.cut_id(), {id, snapshot_id}});
}

}  // namespace bulkhead
