#include "placement/copy_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "placement/saturating.h"

namespace bulkhead::placement {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint32_t kMaxCopiesPerNode = 64;
// A busy node reports about this often, so the rate of a shorter copy would be held unused.
constexpr std::uint64_t kMaxCopiesPerSecond = 32;
// A node with less than this part of its cap left starts no further copy.
constexpr std::uint64_t kSaturationDivisor = 32;
// At lower rates the allowance for one block per copy wastes more than 2% of the budget.
constexpr std::uint64_t kEfficientRate = 256 * kKiB;
// A copy that has sent everything keeps this part of its rate, for its last control messages.
constexpr std::uint64_t kFinishingRateDivisor = 128;

// A copy that will probably fail gets this part of the cap until it progresses. At full rate,
// volumes with both members cut off would hold most of the budget while their connections time out.
constexpr std::uint64_t kProbeRateDivisor = 512;
// All such copies together get this part of the budget.
constexpr std::uint64_t kProbeBudgetDivisor = 50;
// Each may fail and start again every second, which costs the leader processor time.
constexpr std::size_t kMaxProbeCount = 4096;

// Until the source has compared the chunk lists, this part of a candidate is taken to be outdated.
// Rates follow the remaining bytes, and the list itself is paced (journal/write-stall.md).
constexpr std::uint64_t kAssumedDeltaDivisor = 64;

// Rebalancing and standbys get this part of the budget, and of each node's cap.
constexpr std::uint64_t kBackgroundDivisor = 2;

// After this many searches that found only busy targets, a pass skips volumes that are no smaller.
constexpr std::size_t kMaxBusySelectionCount = 32;
// After this many consecutive tasks with a busy source or target, a pass skips to the next class.
constexpr std::size_t kMaxBusyTaskCount = 32768;
constexpr std::size_t kSelectionCost = 20;
constexpr double kInboundLoadWeight = 2;
// How much better connected the other member must be to take over a copy that has not progressed.
constexpr double kSourceSwitchMargin = 0.5;

// A copy holds its rate for a few round trips without using it. Under a long backlog, copies run
// side by side for up to a second each, which makes that loss small and delays none by much.
double get_minimum_copy_seconds(std::uint64_t backlog_bytes, std::uint64_t zone_rate) {
  const double backlog_seconds =
      static_cast<double>(backlog_bytes) / static_cast<double>(std::max(zone_rate, 1UL));
  return std::exp2(std::floor(std::log2(std::clamp(backlog_seconds / 8, 0.125, 1.0))));
}

pb::CopyGrant::Purpose get_purpose(const Task& task) {
  if (task.is_standby()) return pb::CopyGrant::STANDBY;
  const bool is_move = task.move && task.move->priority != Priority::kStandby &&
                       task.move->source == task.assignment->source;
  return is_move ? pb::CopyGrant::MOVE : pb::CopyGrant::REMIRROR;
}

}  // namespace

std::vector<Grant> CopyPlanner::plan_copies(const BandwidthLimits& limits, Time now) {
  ++pass_number_;
  limits_ = &limits;
  spare_peak_rate_ = limits.zone_peak_rate;
  minimum_copy_seconds_ = get_minimum_copy_seconds(queue_.get_backlog_bytes(), spare_peak_rate_);
  priority_ = Priority::kCuttingOver;
  outbound_loads_.assign(limits.node_caps.size(), {});
  inbound_loads_.assign(limits.node_caps.size(), {});
  pass_cost_ = limits.node_caps.size() / 16;
  probe_peak_rate_ = 0;
  probe_count_ = 0;
  busy_selection_count_ = 0;
  smallest_busy_size_ = kUnlimited;

  std::vector<Task*> deferred_tasks;
  std::size_t busy_task_count = 0;  // Since the last one that was planned or deferred.
  queue_.visit_ready_tasks([&](Task& task) {
    if (task.priority != priority_) {
      start_class(task.priority);
      busy_task_count = 0;
    }
    if (get_rate_within(spare_peak_rate_) < kMinimumRate) return false;
    ++pass_cost_;
    task.visited_pass_number = pass_number_;
    task.wait_reason = plan_task(task, now).value_or(WaitReason::kBudget);
    if (task.wait_reason > WaitReason::kTargetBusy) deferred_tasks.push_back(&task);
    const bool is_busy =
        task.wait_reason == WaitReason::kSourceBusy || task.wait_reason == WaitReason::kTargetBusy;
    busy_task_count = is_busy ? busy_task_count + 1 : 0;
    return busy_task_count < kMaxBusyTaskCount;
  });
  finish_class();
  for (Task* task : deferred_tasks) tracker_.defer_task(*task, task->wait_reason, now);
  return std::exchange(plan_, {});
}

std::optional<WaitReason> CopyPlanner::plan_task(Task& task, Time now) {
  if (task.assignment && !is_assignment_valid(task, now)) tracker_.clear_assignment(task, now);
  if (!task.assignment) {
    if (const auto reason = assign_task(task, now)) return reason;
  }
  Assignment& assignment = *task.assignment;
  assignment.purpose = get_purpose(task);
  Load& outbound = outbound_loads_[assignment.source];
  Load& inbound = inbound_loads_[assignment.target];
  if (!assignment.is_cutting_over) {
    if (is_saturated(assignment.source, outbound)) return WaitReason::kSourceBusy;
    if (is_saturated(assignment.target, inbound)) return WaitReason::kTargetBusy;
  }
  Grant grant{task.pair_id, assignment.source, assignment.target, assignment.replaced,
              assignment.purpose};
  const bool is_probe = is_likely_to_fail(assignment);
  if (is_probe && is_probe_budget_spent()) return WaitReason::kTargetBusy;
  raise_grant(grant, is_probe ? get_probe_rate(grant.source) : get_requested_rate(task));
  if (grant.rate == 0) return WaitReason::kSourceBusy;
  grant.base_rate = grant.rate;
  if (is_probe) {
    probe_peak_rate_ += get_peak_rate(grant.rate);
    ++probe_count_;
  }

  const bool is_finishing = assignment.is_cutting_over && assignment.remaining_bytes == 0;
  if (!is_finishing && !task.is_standby()) {
    ++outbound.copy_count;
    ++inbound.copy_count;
    // A move must also outrun the volume's writers.
    const std::uint64_t useful_rate =
        task.is_degraded() ? std::min(assignment.initial_bytes, kTiB) * kMaxCopiesPerSecond
                           : kUnlimited;
    if (!is_probe) expandable_grants_.emplace_back(plan_.size(), useful_rate);
  }
  plan_.push_back(grant);
  pass_cost_ += 2;
  return std::nullopt;
}

void CopyPlanner::start_class(Priority priority) {
  finish_class();
  // Background copies leave part of the budget unused, so that the first copies after a failure
  // need not wait for a revocation.
  if (is_background(priority) && !is_background(priority_)) {
    spare_peak_rate_ = std::min(spare_peak_rate_, limits_->zone_peak_rate / kBackgroundDivisor);
  }
  priority_ = priority;
}

// What a class leaves goes to its own copies, in order, before the next class is offered any.
void CopyPlanner::finish_class() {
  for (const auto& [index, useful_rate] : expandable_grants_)
    raise_grant(plan_[index], useful_rate);
  expandable_grants_.clear();
}

void CopyPlanner::raise_grant(Grant& grant, std::uint64_t requested_rate) {
  Load& outbound = outbound_loads_[grant.source];
  Load& inbound = inbound_loads_[grant.target];
  const std::uint64_t available_peak_rate = spare_peak_rate_ + get_peak_rate(grant.rate);
  const std::uint64_t rate = std::min({requested_rate, get_rate_within(available_peak_rate),
                                       grant.rate + get_spare_rate(grant.source, outbound),
                                       grant.rate + get_spare_rate(grant.target, inbound)});
  if (rate < grant.rate + kMinimumRate) return;
  outbound.rate += rate - grant.rate;
  inbound.rate += rate - grant.rate;
  spare_peak_rate_ = available_peak_rate - get_peak_rate(rate);
  grant.rate = rate;
}

bool CopyPlanner::is_likely_to_fail(const Assignment& assignment) const {
  return assignment.remaining_bytes >= assignment.initial_bytes && !assignment.is_cutting_over &&
         !assignment.has_target_answered &&
         (zone_.get_node(assignment.source).needs_probe ||
          zone_.get_node(assignment.target).needs_probe);
}

bool CopyPlanner::is_probe_budget_spent() const {
  return probe_count_ >= kMaxProbeCount ||
         probe_peak_rate_ > limits_->zone_peak_rate / kProbeBudgetDivisor;
}

std::uint64_t CopyPlanner::get_probe_rate(NodeIndex source) const {
  return std::max(kMinimumRate, std::min(limits_->node_caps[source], limits_->zone_peak_rate) /
                                    kProbeRateDivisor);
}

std::uint64_t CopyPlanner::get_requested_rate(const Task& task) const {
  const Assignment& assignment = *task.assignment;
  // Enough to catch up by the next report and to follow the writes with half as much to spare, in
  // steps so that it seldom changes.
  if (task.is_standby()) {
    const std::uint64_t rate =
        2 * assignment.remaining_bytes + 3 * assignment.written_bytes_per_second / 2;
    return std::bit_ceil(std::clamp(rate, kEfficientRate, kTiB));
  }
  const auto bytes = static_cast<double>(std::min(assignment.initial_bytes, kMaxVolumeSize));
  const std::uint64_t rate =
      std::max(kEfficientRate, static_cast<std::uint64_t>(bytes / minimum_copy_seconds_));
  if (!assignment.is_cutting_over || assignment.remaining_bytes > 0) return rate;
  return std::max(kMinimumRate,
                  std::min(rate, limits_->node_caps[assignment.source]) / kFinishingRateDivisor);
}

std::uint64_t CopyPlanner::get_spare_rate(NodeIndex node, const Load& load) const {
  const std::uint64_t cap =
      limits_->node_caps[node] / (is_background(priority_) ? kBackgroundDivisor : 1);
  return subtract_saturating(cap, load.rate);
}

bool CopyPlanner::is_saturated(NodeIndex node, const Load& load) const {
  return load.copy_count >= kMaxCopiesPerNode ||
         get_spare_rate(node, load) <
             std::max(kMinimumRate, limits_->node_caps[node] / kSaturationDivisor);
}

bool CopyPlanner::is_assignment_valid(const Task& task, Time now) const {
  const Assignment& assignment = *task.assignment;
  const Node& target = zone_.get_node(assignment.target);
  if (!zone_.get_node(assignment.source).is_reporting || !target.is_reporting) return false;
  if (assignment.is_cutting_over) return true;
  if (!target.is_in_service() || target.shares_rack(zone_.get_node(assignment.source)))
    return false;
  if (!task.is_degraded()) return true;

  const auto survivor = std::ranges::find(task.survivors, assignment.source, &Survivor::node);
  if (survivor == task.survivors.end()) {
    // When a move seals, the other member's report can arrive before the source's.
    return get_purpose(task) == pb::CopyGrant::MOVE &&
           now - task.degraded_at < std::chrono::milliseconds(100);
  }
  if (survivor->peer != assignment.replaced) return false;
  // The first report may have come from the member on the wrong side of the fault.
  return assignment.remaining_bytes < assignment.initial_bytes ||
         std::ranges::none_of(task.survivors, [&](const Survivor& other) {
           return score_source(other) + kSourceSwitchMargin < score_source(*survivor);
         });
}

// Lower is better. The source stays a member, so it should be the one on the good side of a fault.
double CopyPlanner::score_source(const Survivor& survivor) const {
  const Node& node = zone_.get_node(survivor.node);
  const auto peer_count = static_cast<double>(std::max<std::size_t>(node.peers.size(), 2));
  return node.connectivity_penalty +
         std::min(1.0, static_cast<double>(node.unreachable_nodes.size()) / peer_count) +
         (node.is_in_service() && !node.is_slow ? 0 : 1) + survivor.failure_count +
         (survivor.is_primary ? 0 : 0.01);
}

std::optional<WaitReason> CopyPlanner::assign_task(Task& task, Time now) {
  if (!task.is_degraded()) {
    if (!zone_.get_node(task.move->source).is_reporting) return WaitReason::kRetryDelay;
    return assign_target(task, {task.move->source, task.move->replaced}, now);
  }
  const Survivor* best = &task.survivors.front();
  const Survivor* other = &task.survivors.back();
  if (best != other && score_source(*other) < score_source(*best)) std::swap(best, other);
  const std::optional<WaitReason> reason = assign_target(task, {best->node, best->peer}, now);
  // The other member is in another rack, and so has other targets.
  if (best == other || (reason != WaitReason::kNoSpace && reason != WaitReason::kNoTarget) ||
      score_source(*other) > score_source(*best) + kSourceSwitchMargin) {
    return reason;
  }
  return assign_target(task, {other->node, other->peer}, now);
}

std::optional<WaitReason> CopyPlanner::assign_target(Task& task, const Source& source, Time now) {
  if (is_saturated(source.node, outbound_loads_[source.node])) return WaitReason::kSourceBusy;
  const Node* target = find_prepared_target(task, source, now);
  if (target == nullptr) return select_target(task, source, now);
  const Candidate* candidate = target->find_candidate(task.pair_id);
  const std::uint64_t remaining_bytes = std::max(
      subtract_saturating(task.stored_bytes, candidate == nullptr ? 0 : candidate->stored_bytes),
      task.stored_bytes / kAssumedDeltaDivisor);
  tracker_.assign_copy(
      task, {source.node, target->index, source.replaced, remaining_bytes, remaining_bytes}, now);
  return std::nullopt;
}

// A node that holds the most of a candidate, or that has been cleared for the volume.
const Node* CopyPlanner::find_prepared_target(const Task& task, const Source& source,
                                              Time now) const {
  const Node& source_node = zone_.get_node(source.node);
  const auto is_usable = [&](const Node& node) {
    return node.is_in_service() && !node.is_impaired && !node.is_slow &&
           node.rack != source_node.rack && node.index != source.replaced &&
           source_node.can_reach(node) && !task.is_excluded(source.node, node.index, now);
  };
  const Node* best = nullptr;
  std::uint64_t best_bytes = 0;
  for (const NodeIndex index : zone_.find_candidate_holders(task.pair_id)) {
    const Node& node = zone_.get_node(index);
    const Candidate& candidate = *node.find_candidate(task.pair_id);
    if (candidate.is_complete || !is_usable(node) || candidate.stored_bytes < best_bytes) continue;
    best = &node;
    best_bytes = candidate.stored_bytes;
  }
  if (best != nullptr || !task.cleared_target) return best;
  const Node& cleared = zone_.get_node(*task.cleared_target);
  return is_usable(cleared) && cleared.space.get_free_bytes() >= task.size_bytes ? &cleared
                                                                                 : nullptr;
}

std::optional<WaitReason> CopyPlanner::select_target(Task& task, const Source& source, Time now) {
  if (busy_selection_count_ >= kMaxBusySelectionCount && task.size_bytes >= smallest_busy_size_) {
    return WaitReason::kTargetBusy;
  }
  const Node& source_node = zone_.get_node(source.node);
  // When all links are down, one pass would otherwise choose a target for every writer.
  if (source_node.needs_probe && is_probe_budget_spent()) return WaitReason::kTargetBusy;
  const bool is_urgent = priority_ < Priority::kIdle || task.get_writer_waiting_since();
  if (!is_urgent && zone_.has_room(task.size_bytes, 0) &&
      !zone_.has_room(task.size_bytes + zone_.get_slow_free_bytes(), policy_.writer_reserve)) {
    return WaitReason::kSpaceReserved;
  }

  const bool is_standby = task.is_standby();
  const Node& replaced = zone_.get_node(source.replaced);
  bool has_excluded_node = false;
  const auto penalize_node = [&](const Node& node) -> std::optional<double> {
    ++pass_cost_;
    if (node.index == source.replaced) return std::nullopt;
    if (task.is_excluded(source.node, node.index, now)) {
      has_excluded_node = true;
      return std::nullopt;
    }
    if (!task.is_degraded() && !node.is_healthy()) return std::nullopt;
    // A standby serves whichever member survives, and never evicts another.
    if (is_standby &&
        (node.rack == replaced.rack ||
         node.space.get_free_bytes() < task.size_bytes + node.space.get_standby_bytes())) {
      return std::nullopt;
    }
    if (priority_ == Priority::kRebalance &&
        node.space.get_utilization() > replaced.space.get_utilization() - policy_.rebalance_gap) {
      return std::nullopt;
    }
    const Load& load = inbound_loads_[node.index];
    if (is_saturated(node.index, load)) return NodeSelector::kBusyPenalty;
    const std::uint64_t rate = std::max(load.rate, ledger_.get_inbound_rate(node.index));
    return kInboundLoadWeight * static_cast<double>(rate) /
           static_cast<double>(limits_->node_caps[node.index]);
  };
  const auto choice = selector_.select_node(task.size_bytes, &source_node, penalize_node);
  if (!choice) {
    if (has_excluded_node) return WaitReason::kRetryDelay;
    return selector_.has_other_rack(source_node, source.replaced) ? WaitReason::kNoSpace
                                                                  : WaitReason::kNoTarget;
  }
  pass_cost_ += kSelectionCost;
  if (is_saturated(choice->node, inbound_loads_[choice->node])) {
    ++busy_selection_count_;
    smallest_busy_size_ = std::min(smallest_busy_size_, task.size_bytes);
    return WaitReason::kTargetBusy;
  }
  tracker_.assign_copy(
      task, {source.node, choice->node, source.replaced, task.stored_bytes, task.stored_bytes},
      now);
  return std::nullopt;
}

}  // namespace bulkhead::placement
