#pragma once

#include <vector>

#include "placement/admission_policy.h"
#include "placement/grant_ledger.h"
#include "placement/recovery_queue.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// Derives the queue from reports: creates and removes tasks, follows their copies, and keeps each
// task blocked or ready as the AdmissionPolicy says.
class TaskTracker {
 public:
  TaskTracker(ZoneMap& zone, RecoveryQueue& queue, const GrantLedger& ledger, const Policy& policy,
              const Settings& settings)
      : zone_(zone), queue_(queue), ledger_(ledger), admission_(zone, policy, settings) {}

  void apply_report(Node& node, const pb::NodeReport& report, Time now);
  // Forgets what the node has reported.
  void remove_reports(Node& node, Time now);

  // Whether the node may omit its degraded replicas from a report while they do not change.
  [[nodiscard]] bool has_degraded_list(NodeIndex node) const {
    return node < degraded_lists_.size() && degraded_lists_[node].is_complete;
  }
  // Updates the tasks that depend on nodes whose state has changed.
  void follow_nodes(Time now);
  [[nodiscard]] bool has_outdated_tasks() const { return !outdated_nodes_.empty(); }

  // Replaces a less urgent move of the same volume. Returns false if the volume cannot move now.
  bool add_move(const ReportedReplica& replica, const Move& move, Time now);
  void cancel_move(Task& task, Time now);

  void assign_copy(Task& task, const Assignment& assignment, Time now);
  void clear_assignment(Task& task, Time now);
  // Removes the task, blocks it or makes it ready, according to its current state.
  void update_task(Task& task, Time now);
  // Blocks a ready task that cannot start for `reason`, and tries it again later.
  void defer_task(Task& task, WaitReason reason, Time now);
  void wake_tasks(Time now);

  // Whether anything that the plan depends on has changed since the previous call.
  bool take_change() { return std::exchange(has_changed_, false); }

 private:
  // The fields of a degraded replica's report that the queue depends on.
  struct DegradedEntry {
    PairId pair_id;
    Epoch epoch;
    bool has_waiting_writer = false;
    bool is_peer_unusable = false;
    bool is_relay_possible = false;
    std::uint64_t size_bytes = 0;
    auto operator<=>(const DegradedEntry&) const = default;  // NOLINT(modernize-use-nullptr)
  };
  struct DegradedList {
    std::vector<DegradedEntry> replicas;  // Sorted.
    // False if an entry is in no task, because another node's report contradicted it.
    bool is_complete = false;
  };

  DegradedList& get_degraded_list(NodeIndex node);
  [[nodiscard]] bool is_removed_member(const Task& task, const Survivor& survivor) const;
  void remove_lost_member(NodeIndex node, Time now);
  void reject_survivor(Task& task, NodeIndex node, Time now);
  void apply_degraded_replicas(Node& node, const pb::NodeReport& report, Time now);
  void apply_degraded_replica(Node& node, const pb::ReplicaReport& replica, Time now);
  void remove_survivor(Task& task, NodeIndex node, Time now);
  void apply_copies(Node& node, const pb::NodeReport& report, Time now);
  void apply_progress(Task& task, const pb::CopyReport& copy, Time now);
  void adopt_cutover(Node& node, const pb::CopyReport& copy, Time now);
  void handle_copy_failure(Task& task, pb::CopyReport::State state, Time now);
  void handle_copy_end(Task& task, Time now);

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  const GrantLedger& ledger_;
  AdmissionPolicy admission_;
  std::vector<DegradedList> degraded_lists_;   // By NodeIndex.
  absl::btree_set<NodeIndex> outdated_nodes_;  // Whose missed pairs await an update.
  bool has_changed_ = false;
};

}  // namespace bulkhead::placement
