#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "controller/state/volume_table.h"

namespace bulkhead {

class SnapshotTable;

// The pairs of which a member has not reported an intact copy of every listed snapshot. It spares
// the zone's status from reading records, and does not depend on which nodes are up.
class DegradedSnapshotTable {
 public:
  struct Pair {
    bool has_snapshot_without_holder = false;  // No member holds it intact.
    absl::btree_set<NodeId> sole_holder_ids;   // The members that hold one which their peer lacks.
    absl::btree_set<NodeId> supplier_ids;      // The other nodes with a better copy than a member.
  };

  // Call at the start of a term, before any node has reported.
  void load_pairs(const VolumeTable& volumes);
  // Call when the pair's record or one of its reports has changed.
  void update_pair(const VolumeTable& volumes, const SnapshotTable& snapshots, VolumeId id);

  [[nodiscard]] const absl::btree_map<VolumeId, Pair>& get_pairs() const { return pairs_; }

 private:
  absl::btree_map<VolumeId, Pair> pairs_;
};

enum class CutQuality { kMissing, kDamaged, kIntact };

CutQuality get_cut_quality(const pb::SnapshotReport& report, const pb::SnapshotPlan::Entry& entry);

}  // namespace bulkhead
