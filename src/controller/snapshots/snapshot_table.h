#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "common/types.h"
#include "controller/snapshots/degraded_snapshot_table.h"
#include "protocol/membership.pb.h"

namespace bulkhead {

// The nodes' latest SnapshotReports in this term.
class SnapshotTable {
 public:
  using Reports = std::map<NodeId, pb::SnapshotReport>;

  void set_observer(std::function<void(NodeId, VolumeId)> observer) {
    observer_ = std::move(observer);
  }
  void apply_heartbeat(NodeId node_id, const pb::Heartbeat& heartbeat, bool is_first);

  [[nodiscard]] const Reports& get_reports(VolumeId id) const;
  // Empty if the node has none.
  [[nodiscard]] const pb::SnapshotReport& get_report(VolumeId id, NodeId node_id) const;
  // For each node, the number of its member replicas that it has created as clones of the cut.
  [[nodiscard]] const std::map<NodeId, std::size_t>& get_origin_holders(std::uint64_t cut_id) const;

  // Call at the start of a term. The degraded pairs then follow the reports, and update_pair().
  void load_pairs(const VolumeTable& volumes) {
    volumes_ = &volumes;
    degraded_pairs_.load_pairs(volumes);
  }
  // Call when the pair's record has changed.
  void update_pair(VolumeId id) {
    if (volumes_ != nullptr) degraded_pairs_.update_pair(*volumes_, *this, id);
  }
  [[nodiscard]] const auto& get_degraded_pairs() const { return degraded_pairs_.get_pairs(); }

 private:
  void count_origin(NodeId node_id, const pb::SnapshotReport& report, int sign);
  void erase_report(VolumeId id, NodeId node_id);

  std::map<VolumeId, Reports> reports_;
  std::map<NodeId, absl::btree_set<VolumeId>> ids_by_node_;
  std::map<std::uint64_t, std::map<NodeId, std::size_t>> origin_holders_;
  std::function<void(NodeId, VolumeId)> observer_;
  const VolumeTable* volumes_ = nullptr;
  DegradedSnapshotTable degraded_pairs_;
};

}  // namespace bulkhead
