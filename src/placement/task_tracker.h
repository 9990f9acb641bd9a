#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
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

  // The changes of `report`, if it has any, must be to the lists that were applied last.
  void apply_report(Node& node, const pb::NodeReport& report, Time now);
  // Takes the node's degraded replicas out of their tasks, until its next report.
  void withdraw_reports(const Node& node, Time now);

  // Whether the node may omit its degraded replicas from a report while they do not change.
  [[nodiscard]] bool has_degraded_list(NodeIndex node) const {
    return node < reports_.size() && reports_[node].has_degraded_list;
  }
  [[nodiscard]] std::size_t count_copies(NodeIndex node) const {
    return node < reports_.size() ? reports_[node].copies.size() : 0;
  }
  // What the node has reported for the pair, or null.
  [[nodiscard]] const pb::ReplicaReport* find_degraded_replica(NodeIndex node,
                                                               PairId pair_id) const;
  [[nodiscard]] const pb::CopyReport* find_copy(NodeIndex node, PairId pair_id) const;
  // Updates the tasks that depend on nodes whose state has changed.
  void follow_nodes(Time now);
  [[nodiscard]] bool has_outdated_tasks() const { return !outdated_nodes_.empty(); }

  // Replaces a less urgent move of the same volume. Returns false if the volume cannot move now.
  bool add_move(const ReportedReplica& replica, const Move& move, Time now);
  void cancel_move(Task& task, Time now);

  void assign_copy(Task& task, const Assignment& assignment, Time now);
  // Call when the task's copy begins to replace a member, also if it was a standby's until then.
  void count_lost_member(const Task& task);
  void clear_assignment(Task& task, Time now);
  // Removes the task, blocks it or makes it ready, according to its current state.
  void update_task(Task& task, Time now);
  // Blocks a ready task that cannot start for `reason`, and tries it again later. `poll_cost` is
  // the number of items that an attempt examines.
  void defer_task(Task& task, WaitReason reason, std::size_t poll_cost, Time now);
  void wake_tasks(Time now);

  // Whether anything that the plan depends on has changed since the previous call.
  bool take_change() { return std::exchange(has_changed_, false); }

 private:
  struct DegradedReplica {
    pb::ReplicaReport report;
    Time received_at;
  };
  struct Copy {
    PairId pair_id;
    std::unique_ptr<pb::CopyReport> report;
    bool is_cutting_over = false;
    // It is a standby that needs no decision, and its task has `report`.
    bool is_settled = false;
  };
  struct NodeReports {
    bool has_degraded_list = false;
    absl::node_hash_map<PairId, DegradedReplica> degraded_replicas;
    // Those that are in no task, because another node's report contradicted them, or because this
    // node was silent. They are tried again at each of its reports.
    absl::btree_set<PairId> rejected_ids;
    std::vector<Copy> copies;              // By pair id.
    std::vector<PairId> changed_copy_ids;  // Or whose tasks have a new assignment.
    std::uint64_t followed_number = 0;     // Of the Grants that the node had applied last.
    Time review_at;                        // Of the copies that are neither changed nor settled.
    // The version of the node's grants for which all its copies are settled.
    std::optional<std::uint64_t> settled_version;
  };

  void prefetch_tasks(std::span<const PairId> pair_ids) const;
  NodeReports& get_reports(NodeIndex node);
  [[nodiscard]] bool is_removed_member(const Task& task, const Survivor& survivor) const;
  void follow_candidates(const Node& node, Time now);
  void remove_lost_member(NodeIndex node, Time now);
  void reject_survivor(Task& task, NodeIndex node, Time now);
  void apply_degraded_replicas(Node& node, const pb::NodeReport& report, Time now);
  void remove_degraded_replica(const Node& node, PairId pair_id, Time now);
  void apply_degraded_replica(const Node& node, const DegradedReplica& degraded, Time now);
  void remove_survivor(Task& task, NodeIndex node, Time now);
  void apply_copies(Node& node, const pb::NodeReport& report, Time now);
  void follow_copies(Node& node, bool is_review_due, Time now);
  void unsettle_copy(NodeIndex source, PairId pair_id);
  void apply_progress(Task& task, const pb::CopyReport& copy, Time now);
  void adopt_cutover(Node& node, const pb::CopyReport& copy, Time now);
  void handle_copy_failure(Task& task, pb::CopyReport::State state, Time now);
  void handle_copy_end(Task& task, Time now);

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  const GrantLedger& ledger_;
  AdmissionPolicy admission_;
  std::deque<NodeReports> reports_;            // By NodeIndex.
  absl::btree_set<NodeIndex> outdated_nodes_;  // Whose missed pairs await an update.
  bool has_changed_ = false;
};

}  // namespace bulkhead::placement
