#pragma once

#include <optional>
#include <vector>

#include "placement/grant_ledger.h"
#include "placement/node_selector.h"
#include "placement/task_tracker.h"

namespace bulkhead::placement {

// Divides the budget among the ready tasks, choosing a source and a target for each one that
// starts. Every pass starts from nothing and offers bandwidth in queue order, so preemption and
// the lending of idle nodes' shares need no further mechanism. A pass ends when the budget is
// spent.
class CopyPlanner {
 public:
  CopyPlanner(ZoneMap& zone, RecoveryQueue& queue, TaskTracker& tracker, NodeSelector& selector,
              const GrantLedger& ledger, const Policy& policy)
      : zone_(zone),
        queue_(queue),
        tracker_(tracker),
        selector_(selector),
        ledger_(ledger),
        policy_(policy) {}

  std::vector<Grant> plan_copies(const BandwidthLimits& limits, Time now);

  // The work of the last pass, in units of about 100 ns.
  [[nodiscard]] std::size_t get_pass_cost() const { return pass_cost_; }
  // Why a task that has no bandwidth waits.
  [[nodiscard]] WaitReason get_wait_reason(const Task& task) const {
    const bool is_known = task.blocked_until || task.visited_pass_number == pass_number_;
    return is_known ? task.wait_reason : WaitReason::kBudget;
  }

 private:
  // One direction of one node, in the current pass.
  struct Load {
    std::uint64_t rate = 0;
    std::uint32_t copy_count = 0;
  };
  struct Source {
    NodeIndex node = 0;
    NodeIndex replaced = 0;
  };

  // Each returns why it failed, or nothing.
  std::optional<WaitReason> plan_task(Task& task, Time now);
  std::optional<WaitReason> assign_task(Task& task, Time now);
  std::optional<WaitReason> assign_target(Task& task, const Source& source, Time now);
  std::optional<WaitReason> select_target(Task& task, const Source& source, Time now);

  [[nodiscard]] bool is_assignment_valid(const Task& task, Time now) const;
  [[nodiscard]] double score_source(const Survivor& survivor) const;
  [[nodiscard]] const Node* find_prepared_target(const Task& task, const Source& source,
                                                 Time now) const;
  [[nodiscard]] bool is_likely_to_fail(const Assignment& assignment) const;
  [[nodiscard]] bool is_probe_budget_spent() const;
  [[nodiscard]] std::uint64_t get_probe_rate(NodeIndex source) const;
  [[nodiscard]] std::uint64_t get_requested_rate(const Task& task) const;
  [[nodiscard]] std::uint64_t get_spare_rate(NodeIndex node, const Load& load) const;
  [[nodiscard]] bool is_saturated(NodeIndex node, const Load& load) const;
  void raise_grant(Grant& grant, std::uint64_t requested_rate);
  void start_class(Priority priority);
  void finish_class();

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  TaskTracker& tracker_;
  NodeSelector& selector_;
  const GrantLedger& ledger_;
  const Policy& policy_;

  // The state of the current pass.
  std::uint64_t pass_number_ = 0;
  std::size_t pass_cost_ = 0;
  const BandwidthLimits* limits_ = nullptr;
  std::uint64_t spare_peak_rate_ = 0;
  std::uint64_t probe_peak_rate_ = 0;
  std::size_t probe_count_ = 0;
  double minimum_copy_seconds_ = 0;
  Priority priority_ = Priority::kCuttingOver;
  std::vector<Load> outbound_loads_;
  std::vector<Load> inbound_loads_;
  std::vector<Grant> plan_;
  // Of the current class: an index into plan_, and the highest rate that the copy can use.
  std::vector<std::pair<std::size_t, std::uint64_t>> expandable_grants_;
  std::size_t busy_selection_count_ = 0;
  std::uint64_t smallest_busy_size_ = 0;
};

}  // namespace bulkhead::placement
