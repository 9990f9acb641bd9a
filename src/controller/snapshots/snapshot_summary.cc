#include "controller/snapshots/snapshot_summary.h"

#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

// Returns whether it has removed any of `unreported_ids`.
bool remove_listed_ids(pb::SnapshotCatalog& catalog) {
  auto& ids = *catalog.mutable_unreported_ids();
  const int old_count = ids.size();
  const auto is_listed = [&](std::uint64_t id) {
    return std::ranges::count(catalog.entries(), id, &pb::SnapshotPlan::Entry::snapshot_id) > 0;
  };
  ids.erase(std::remove_if(ids.begin(), ids.end(), is_listed), ids.end());
  return ids.size() < old_count;
}

}  // namespace

pb::SnapshotSummary summarize_snapshots(const pb::VolumeRecord& volume) {
  const pb::SnapshotCatalog& catalog = volume.snapshots();
  pb::SnapshotSummary summary;
  summary.set_version(volume.version());
  *summary.mutable_known_id_bounds() = catalog.known_id_bounds();
  if (catalog.first_known_id() != 0) {
    summary.add_known_id_bounds(catalog.first_known_id());
    summary.add_known_id_bounds(volume.version());
  }
  *summary.mutable_deleted_ids() = catalog.deleted_ids();
  for (const std::uint64_t id : catalog.unreported_ids()) {
    if (!is_snapshot_id_known(catalog, id) && !is_snapshot_live(volume, id))
      summary.add_live_ids(id);
  }
  for (const pb::SnapshotPlan::Entry& entry : catalog.entries())
    summary.add_live_ids(entry.snapshot_id());
  if (const std::uint64_t id = get_pending_snapshot_id(volume); id != 0) summary.add_live_ids(id);
  return summary;
}

void fill_stored_config(const ZoneState& zone, const pb::VolumeRecord& record,
                        pb::VolumeConfig& config) {
  zone.nodes.fill_config(record, config);
  config.set_is_unfinished_clone(record.clone_state() == pb::VolumeRecord::CLONE_UNFINISHED &&
                                 get_segment_index(record) == 0);
  // A later segment does not list the snapshots that precede it.
  if (!record.has_snapshots() || record.is_deleted() || get_segment_index(record) != 0) return;
  *config.mutable_snapshot_summary() = summarize_snapshots(record);
}

void mark_snapshot_deleted(pb::SnapshotSummary& summary, std::uint64_t id) {
  auto& ids = *summary.mutable_live_ids();
  ids.erase(std::remove(ids.begin(), ids.end(), id), ids.end());
  summary.add_deleted_ids(id);
}

void apply_snapshot_summary(const pb::SnapshotSummary& summary, pb::SnapshotCatalog& catalog) {
  catalog.clear_first_known_id();
  *catalog.mutable_known_id_bounds() = summary.known_id_bounds();
  *catalog.mutable_deleted_ids() = summary.deleted_ids();
  *catalog.mutable_unreported_ids() = summary.live_ids();
  auto& entries = *catalog.mutable_entries();
  const auto is_deleted = [&](const pb::SnapshotPlan::Entry& entry) {
    return is_snapshot_id_known(catalog, entry.snapshot_id());
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_deleted), entries.end());
  remove_listed_ids(catalog);
  catalog.set_is_awaiting_reports(!catalog.unreported_ids().empty());
}

bool is_snapshot_id_summarized(const pb::SnapshotCatalog& catalog, std::uint64_t id) {
  if (std::ranges::count(catalog.unreported_ids(), id) > 0) return false;
  const auto& bounds = catalog.known_id_bounds();
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    if (bounds[index] <= id && id <= bounds[index + 1]) return true;
  }
  return false;
}

bool update_unreported_snapshots(pb::VolumeRecord& volume, const SnapshotTable& table) {
  if (volume.snapshots().unreported_ids().empty()) return false;
  pb::SnapshotCatalog& catalog = *volume.mutable_snapshots();
  const bool has_listed_any = remove_listed_ids(catalog);
  const bool have_members_reported = std::ranges::all_of(
      get_member_reports(table, volume),
      [&](const auto* report) { return report->member_epoch() == volume.epoch(); });
  if (!catalog.is_awaiting_reports() ||
      (!catalog.unreported_ids().empty() && !have_members_reported)) {
    return has_listed_any;
  }
  catalog.clear_is_awaiting_reports();
  return true;
}

Status check_snapshot_catalog(const ZoneState& zone, const pb::VolumeRecord& volume) {
  if (volume.is_unconfirmed()) return make_unconfirmed_error(zone, volume);
  if (!volume.snapshots().is_awaiting_reports()) return {};
  return make_error(StatusCode::kUnavailable,
                    "{} and {} have not reported the snapshots of volume {} since the zone's "
                    "records were rebuilt: start them, or wait for the volume's recovery",
                    zone.nodes.get_server_name(NodeId(volume.primary_node_id())),
                    zone.nodes.get_server_name(NodeId(volume.mirror_node_id())), volume.name());
}

}  // namespace bulkhead
