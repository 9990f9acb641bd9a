#include "controller/snapshots/snapshot_recovery.h"

#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/volumes/segment_rules.h"

namespace bulkhead {
namespace {

void add_reported_snapshot(pb::VolumeRecord& record, const pb::HeldSnapshot& held,
                           pb::SnapshotLabel label, absl::FunctionRef<std::string()> draw_secret) {
  if (label.name().empty()) label.set_is_provisional(true);
  if (label.secret().empty()) label.set_secret(draw_secret());
  if (label.volume_size_bytes() == 0) label.set_volume_size_bytes(record.size_bytes());
  add_snapshot_entry(record, held.snapshot_id(), held.cut_id(), std::move(label));
}

// Any cut of one pair is consistent, so it is listed also without its label.
bool recover_pair_snapshots(pb::VolumeRecord& record, const SnapshotTable& table,
                            absl::FunctionRef<std::string()> draw_secret) {
  bool is_changed = false;
  for (const auto& [node_id, report] : table.get_reports(VolumeId(record.volume_id()))) {
    for (const pb::HeldSnapshot& held : report.snapshots()) {
      const auto& entries = record.snapshots().entries();
      const auto entry =
          std::ranges::find(entries, held.snapshot_id(), &pb::SnapshotPlan::Entry::snapshot_id);
      if (entry != entries.end() && entry->label().is_provisional() &&
          !held.label().name().empty() && !held.label().is_provisional()) {
        record.mutable_snapshots()->mutable_entries()->erase(entry);
      } else if (is_snapshot_id_known(record.snapshots(), held.snapshot_id()) ||
                 is_snapshot_live(record, held.snapshot_id())) {
        continue;
      }
      add_reported_snapshot(record, held, held.label(), draw_secret);
      is_changed = true;
    }
  }
  return update_unreported_snapshots(record, table) || is_changed;
}

// A label proves that the snapshot was committed, and so is consistent. A
// create succeeds only once all members have it, so a member with an unlabeled cut proves a
// failure.
bool recover_segmented_snapshots(pb::VolumeRecord& volume, const VolumeTable& volumes,
                                 const SnapshotTable& table) {
  std::map<std::uint64_t, const pb::SnapshotLabel*> labels;
  std::set<std::uint64_t> failed_ids;
  bool is_catalog_outdated = false;  // plan_snapshots() then cannot delete a former member's cut.
  for (const pb::VolumeRecord* segment : list_pairs(volumes, volume)) {
    const bool have_members_reported = std::ranges::all_of(
        get_member_reports(table, *segment),
        [&](const auto* report) { return report->member_epoch() == segment->epoch(); });
    for (const auto& [node_id, report] : table.get_reports(VolumeId(segment->volume_id()))) {
      for (const pb::HeldSnapshot& held : report.snapshots()) {
        const std::uint64_t id = held.snapshot_id();
        // An id above the version shows that this record is outdated.
        if (id > volume.version() || is_snapshot_id_known(volume.snapshots(), id) ||
            is_snapshot_live(volume, id))
          continue;
        is_catalog_outdated |= id > volume.snapshots().volume_version();
        if (held.has_label()) {
          labels.emplace(id, &held.label());
        } else if (!held.is_partial() && have_members_reported && is_member(*segment, node_id)) {
          failed_ids.insert(id);
        }
      }
    }
  }
  for (const auto& [id, label] : labels)
    add_snapshot_entry(volume, id, find_reported_cut_id(volume, table, id), *label);
  for (const std::uint64_t id : failed_ids) {
    if (!labels.contains(id)) volume.mutable_snapshots()->add_deleted_ids(id);
  }
  return update_unreported_snapshots(volume, table) || is_catalog_outdated || !labels.empty() ||
         !failed_ids.empty();
}

}  // namespace

bool recover_snapshots(pb::VolumeRecord& volume, const VolumeTable& volumes,
                       const SnapshotTable& table, absl::FunctionRef<std::string()> draw_secret) {
  const bool is_changed = volume.has_layout() ? recover_segmented_snapshots(volume, volumes, table)
                                              : recover_pair_snapshots(volume, table, draw_secret);
  if (is_changed) mark_catalog_changed(volume);
  return is_changed;
}

// A node stores a label only with the committed cut, and another cut of
// that id is neither in a member's history nor in both members.
std::uint64_t find_reported_cut_id(const pb::VolumeRecord& segment, const SnapshotTable& table,
                                   std::uint64_t snapshot_id) {
  for (const auto& [node_id, report] : table.get_reports(VolumeId(segment.volume_id()))) {
    const pb::HeldSnapshot& held = get_held_snapshot(report, snapshot_id);
    if (held.has_label()) return held.cut_id();
    if (report.member_epoch() == segment.epoch() &&
        report.progress().last_snapshot_id() == snapshot_id)
      return report.progress().last_cut_id();
  }
  const auto [primary, mirror] = get_member_reports(table, segment);
  const std::uint64_t cut_id = get_held_snapshot(*primary, snapshot_id).cut_id();
  return cut_id == get_held_snapshot(*mirror, snapshot_id).cut_id() ? cut_id : 0;
}

}  // namespace bulkhead
