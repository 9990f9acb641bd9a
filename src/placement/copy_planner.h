#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "placement/grant_ledger.h"
#include "placement/node_selector.h"
#include "placement/task_tracker.h"

namespace bulkhead::placement {

// Divides the budget among the ready tasks, and chooses a target for each one that starts. Every
// pass offers all bandwidth anew in queue order, so preemption needs no further mechanism. Its work
// follows the number of sources and running copies, which Policy::copies_per_class bounds, and not
// the length of the queue.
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

  // Plans the background class only with a `slice`, and only the standbys of that. See
  // LinkShare for `link_share`.
  std::vector<Grant> plan_copies(const BandwidthLimits& limits, double link_share,
                                 std::optional<StandbySlice> slice, Time now);

  // The number of tasks and nodes that the last pass examined.
  [[nodiscard]] std::size_t get_pass_cost() const { return pass_cost_; }
  [[nodiscard]] std::size_t get_foreground_cost() const { return foreground_cost_; }
  // The budget for copies, if the last pass granted all of it to the classes above the background.
  [[nodiscard]] std::optional<std::uint64_t> get_exhausted_rate() const { return exhausted_rate_; }
  // Why a task that has no bandwidth waits.
  [[nodiscard]] WaitReason get_wait_reason(const Task& task) const;

 private:
  // One direction of one server, in the current pass.
  struct Load {
    std::uint64_t rate = 0;
    std::uint64_t writer_rate = 0;      // The part of `rate` that writers wait for.
    std::uint64_t foreground_rate = 0;  // The part of `rate` that is not in the background.
    std::uint32_t copy_count = 0;
    bool has_probe = false;
  };
  // The limits of one grant, which may also take bandwidth that is left over.
  struct Allocation {
    std::size_t plan_index = 0;
    Priority priority = Priority::kPinned;
    std::uint64_t withheld_rate = 0;  // The part of the budget that it leaves to the streams.
    std::uint64_t useful_rate = 0;
    // What the copy cannot use stays in the budget. It still holds `link_rate` of both links: a
    // further copy there would only slow it down.
    std::uint64_t usable_rate = std::numeric_limits<std::uint64_t>::max();
    std::uint64_t link_rate = 0;
    // As charge_factor_ and move_share_ were for its task.
    std::uint64_t charge_factor = 1;
    double move_share = 0;
  };

  Load& get_outbound_load(NodeIndex node) { return outbound_loads_[limits_->get_link(node)]; }
  Load& get_inbound_load(NodeIndex node) { return inbound_loads_[limits_->get_link(node)]; }
  void add_inbound_standbys();
  void plan_class(Priority priority, Time now);
  // Each returns why it failed, or nothing.
  std::optional<WaitReason> plan_task(Task& task, Time now);
  std::optional<WaitReason> assign_task(Task& task, Time now);
  std::optional<WaitReason> assign_target(Task& task, const Route& route, Time now);
  std::optional<WaitReason> select_target(Task& task, const Route& route, const Affinity& affinity,
                                          bool is_thin, Time now);
  // Whether some disk has physical room for the task's data. Scans the nodes once in a pass.
  bool has_thin_target(const Task& task);
  // Takes the `reason` why select_target() has failed.
  std::optional<WaitReason> select_holder(Task& task, const Route& route, const Affinity& affinity,
                                          WaitReason reason, bool is_thin, Time now);

  [[nodiscard]] bool is_assignment_valid(const Task& task, Time now) const;
  [[nodiscard]] bool has_better_target(const Task& task, Time now) const;
  [[nodiscard]] const Node* find_prepared_target(const Task& task, const Route& route,
                                                 const Affinity& affinity, Time now,
                                                 NodeHealth health = NodeHealth::kHealthy,
                                                 bool may_share_domain = false) const;
  [[nodiscard]] const Node* find_equal_holder(const Task& task, const Route& route,
                                              const Affinity& affinity, const Node* other,
                                              Time now) const;
  std::optional<WaitReason> assign_prepared_target(Task& task, const Route& route,
                                                   const Node& target, Time now);
  [[nodiscard]] Affinity build_affinity(const Task& task) const {
    return {zone_, queue_, policy_, task.pair_id, task.rules};
  }
  [[nodiscard]] bool is_target_allowed(const Task& task, const Route& route,
                                       const Affinity& affinity, const Node& node) const;
  [[nodiscard]] bool is_space_reserved(const Task& task) const;
  [[nodiscard]] bool is_probe(const Assignment& assignment) const;
  [[nodiscard]] std::uint64_t get_requested_rate(const Task& task) const;
  [[nodiscard]] std::uint64_t get_withheld_rate(const Task& task) const;
  [[nodiscard]] std::uint64_t get_spare_peak_rate(Priority priority,
                                                  std::uint64_t withheld_rate = 0) const;
  [[nodiscard]] std::uint64_t get_spare_rate(NodeIndex node, const Load& load,
                                             Priority priority) const;
  [[nodiscard]] bool is_saturated(NodeIndex node, const Load& load, Priority priority) const;
  bool take_spare_stream_rate(const Task& task);
  void raise_grant(Grant& grant, Allocation& allocation, std::uint64_t requested_rate);
  // Offers what is left to the copies of one class, or of all that have been planned.
  void expand_grants(std::optional<Priority> priority);
  void finish_foreground();

  ZoneMap& zone_;
  RecoveryQueue& queue_;
  TaskTracker& tracker_;
  NodeSelector& selector_;
  const GrantLedger& ledger_;
  const Policy& policy_;

  // The state of the current pass.
  std::uint64_t pass_number_ = 0;
  std::size_t foreground_cost_ = 0;
  std::size_t pass_cost_ = 0;
  std::size_t cutover_count_ = 0;
  std::vector<Priority> full_classes_;  // Those with Policy::copies_per_class copies.
  const BandwidthLimits* limits_ = nullptr;
  StandbySlice slice_;
  // What the task being planned is charged for each byte of the budget. A standby also pays for
  // those of the other slices, so that each slice gets an equal part.
  std::uint64_t charge_factor_ = 1;
  std::optional<std::uint64_t> max_thin_room_bytes_;
  std::uint64_t planned_peak_rate_ = 0;
  std::uint64_t background_peak_rate_ = 0;
  // The fraction of the budget and of each cap that writers leave to exposed volumes.
  double withheld_share_ = 0;
  // The fraction of the background class's limits that the task being planned leaves to moves.
  double move_share_ = 0;
  // The fraction of each cap that the task being planned may use beside the classes above it.
  double stream_share_ = 0;
  // The fraction of each cap and of each requested rate that the class being planned is offered.
  double link_share_ = 1;
  std::optional<std::uint64_t> exhausted_rate_;
  double minimum_copy_seconds_ = 0;
  std::vector<Load> outbound_loads_;
  std::vector<Load> inbound_loads_;
  std::vector<std::uint64_t> spare_stream_rates_;  // By source.
  // By source: why its unstarted tasks were skipped.
  std::vector<std::optional<WaitReason>> skip_reasons_;
  std::vector<Grant> plan_;
  std::vector<Allocation> expansions_;
};

}  // namespace bulkhead::placement
