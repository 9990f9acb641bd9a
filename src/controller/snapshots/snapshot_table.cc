#include "controller/snapshots/snapshot_table.h"

namespace bulkhead {

void SnapshotTable::apply_heartbeat(NodeId node_id, const pb::Heartbeat& heartbeat, bool is_first) {
  if (is_first) {
    for (const VolumeId id : std::exchange(ids_by_node_[node_id], {})) erase_report(id, node_id);
  }
  for (const pb::SnapshotReport& report : heartbeat.snapshot_reports()) {
    const VolumeId id(report.volume_id());
    if (report.snapshots().empty() && !report.has_progress() && report.origin_cut_id() == 0) {
      if (ids_by_node_[node_id].erase(id) != 0) erase_report(id, node_id);
      continue;
    }
    ids_by_node_[node_id].insert(id);
    count_origin(node_id, std::exchange(reports_[id][node_id], report), -1);
    count_origin(node_id, report, 1);
    update_pair(id);
    if (observer_) observer_(node_id, id);
  }
}

const SnapshotTable::Reports& SnapshotTable::get_reports(VolumeId id) const {
  static const Reports kNoReports;
  const auto found = reports_.find(id);
  return found != reports_.end() ? found->second : kNoReports;
}

const pb::SnapshotReport& SnapshotTable::get_report(VolumeId id, NodeId node_id) const {
  const Reports& reports = get_reports(id);
  const auto found = reports.find(node_id);
  return found != reports.end() ? found->second : pb::SnapshotReport::default_instance();
}

const std::map<NodeId, std::size_t>& SnapshotTable::get_origin_holders(std::uint64_t cut_id) const {
  static const std::map<NodeId, std::size_t> kNoHolders;
  const auto found = origin_holders_.find(cut_id);
  return found != origin_holders_.end() ? found->second : kNoHolders;
}

void SnapshotTable::count_origin(NodeId node_id, const pb::SnapshotReport& report, int sign) {
  if (report.origin_cut_id() == 0 || report.member_epoch() == 0) return;
  auto& counts = origin_holders_[report.origin_cut_id()];
  if ((counts[node_id] += sign) == 0) counts.erase(node_id);
  if (counts.empty()) origin_holders_.erase(report.origin_cut_id());
}

void SnapshotTable::erase_report(VolumeId id, NodeId node_id) {
  Reports& reports = reports_.at(id);
  count_origin(node_id, reports.at(node_id), -1);
  reports.erase(node_id);
  if (reports.empty()) reports_.erase(id);
  update_pair(id);
}

}  // namespace bulkhead
