#pragma once

#include <absl/container/flat_hash_map.h>

#include "placement/task.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// Decides a task's class and source, and how long it leaves its pair to reconnect before it asks
// for bandwidth.
class AdmissionPolicy {
 public:
  struct Delay {
    WaitReason reason;
    Time until;  // Not after `now` if the task may start.
  };

  AdmissionPolicy(const ZoneMap& zone, const Policy& policy, const Settings& settings)
      : zone_(zone), policy_(policy), settings_(settings) {}

  [[nodiscard]] Priority get_priority(const Task& task) const;
  [[nodiscard]] Delay get_delay(const Task& task, Priority priority, Time now) const;
  [[nodiscard]] Route choose_route(const Task& task) const;
  // Whether the other member is healthier than `source`, and is to copy a degraded volume instead.
  [[nodiscard]] bool has_better_source(const Task& task, NodeIndex source) const;

  // Records that the pair is being copied to replace `node`, which may be down.
  void add_lost_member(PairId pair_id, NodeIndex node);
  // Call when `node` reports or has been replaced.
  // Returns the pairs that this frees from suspicion.
  std::vector<PairId> remove_lost_member(NodeIndex node);

 private:
  [[nodiscard]] Time get_hold_down_end(const Task& task, const Survivor& survivor, Time now) const;

  const ZoneMap& zone_;
  const Policy& policy_;
  const Settings& settings_;
  absl::flat_hash_map<NodeIndex, absl::btree_set<PairId>> pair_ids_by_lost_member_;
  absl::flat_hash_map<PairId, std::size_t> lost_member_counts_;
};

}  // namespace bulkhead::placement
