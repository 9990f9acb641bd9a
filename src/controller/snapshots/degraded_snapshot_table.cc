#include "controller/snapshots/degraded_snapshot_table.h"

#include "controller/snapshots/snapshot_rules.h"

namespace bulkhead {

CutQuality get_cut_quality(const pb::SnapshotReport& report, const pb::SnapshotPlan::Entry& entry) {
  const pb::HeldSnapshot& held = get_held_snapshot(report, entry.snapshot_id());
  if (held.cut_id() == 0 || held.cut_id() != entry.cut_id() || held.is_partial())
    return CutQuality::kMissing;
  return held.is_damaged() ? CutQuality::kDamaged : CutQuality::kIntact;
}

void DegradedSnapshotTable::load_pairs(const VolumeTable& volumes) {
  for (const VolumeId id : volumes.get_snapshotted_ids())
    pairs_.emplace_hint(pairs_.end(), id, Pair{.has_snapshot_without_holder = true});
}

void DegradedSnapshotTable::update_pair(const VolumeTable& volumes, const SnapshotTable& snapshots,
                                        VolumeId id) {
  pairs_.erase(id);
  if (!volumes.get_snapshotted_ids().contains(id)) return;
  const pb::VolumeRecord& record = *volumes.find(id);
  const auto [primary, mirror] = get_member_reports(snapshots, record);
  for (const pb::SnapshotPlan::Entry& entry : record.snapshots().entries()) {
    const auto [worse, better] =
        std::minmax({get_cut_quality(*primary, entry), get_cut_quality(*mirror, entry)});
    if (worse == CutQuality::kIntact) continue;
    Pair& pair = pairs_[id];
    pair.has_snapshot_without_holder |= better != CutQuality::kIntact;
    for (const auto& [node_id, report] : snapshots.get_reports(id)) {
      if (get_cut_quality(report, entry) <= worse) continue;
      (is_member(record, node_id) ? pair.sole_holder_ids : pair.supplier_ids).insert(node_id);
    }
  }
}

}  // namespace bulkhead
