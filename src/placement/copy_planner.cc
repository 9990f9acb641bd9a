#include "placement/copy_planner.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/saturating.h"
#include "placement/domain_spreader.h"
#include "placement/rates.h"
#include "placement/rebalancer.h"

namespace bulkhead::placement {
namespace {

constexpr std::uint32_t kMaxCopiesPerNode = 64;
// A search for a target examines this many nodes in the time of an attempt that needs no search.
constexpr std::size_t kNodesPerAttempt = 4;
constexpr std::uint32_t kMaxTargetChangeCount = 3;
// At lower rates the allowance for one block per copy wastes more than 2% of the budget.
constexpr std::uint64_t kEfficientRate = 256 * kKiB;
// The grants of standbys with fewer writes are too small for their spare rate to matter.
constexpr std::uint64_t kBusyStandbyRate = kMiB;
// A copy's window follows its rate, so a lower limit would be confirmed by itself.
constexpr std::uint64_t kMinUsableRate = 64 * kKiB;
// A rate divided by this is negligible: it is the rate of a copy that only exchanges control
// messages, and a remainder that is not worth another copy.
constexpr std::uint64_t kNegligibleDivisor = 32;
// A busy node reports about this often, so the rate of a shorter copy would be held unused.
constexpr std::uint64_t kMaxCopiesPerSecond = 32;
// A standby that seems to lack nothing still gets the chunks of its last writes again.
constexpr std::uint64_t kMinUsefulBytes = kMiB;
// The part of the budget, and of each node's cap, that writers leave to exposed volumes.
constexpr double kExposedShare = 0.1;
// The part of a link for copies that no writer waits for. Background copies get this part of that,
// and of the budget, so that the first copies after a failure need not wait for a revocation.
// Beside a background move, standbys get this part again.
constexpr double kUnhurriedShare = 0.5;
// About 0.3 s of a server's link.
constexpr std::uint64_t kLongCopyBytes = 384 * kMiB;
// The part of the budget that current streams may hold unused, so that a burst need not wait.
constexpr std::uint64_t kIdleStreamDivisor = 8;
// A stream that starves must later send the whole chunk of each write. Moves therefore leave the
// streams up to this part of the budget, and this part of a link unless a writer needs it.
constexpr double kStreamBudgetShare = 0.25;
constexpr double kStreamLinkShare = 0.1;
// An evicted standby's pair may need a whole copy next, so such a target ranks as full and busy.
constexpr double kEvictionPenalty = 2;
// A standby or a cached copy is current if it lacks at most this part of the data.
constexpr std::uint64_t kCurrentCopyDivisor = 8;

// A copy holds its rate for a few round trips without using it. Under a long backlog, copies run
// side by side for up to a second each, which makes that loss small and delays none by much.
double get_minimum_copy_seconds(std::uint64_t backlog_bytes, std::uint64_t zone_rate) {
  const double backlog_seconds =
      static_cast<double>(backlog_bytes) / static_cast<double>(std::max(zone_rate, 1UL));
  return std::exp2(std::floor(std::log2(std::clamp(backlog_seconds / 8, 0.125, 1.0))));
}

// Enough to catch up by the next report, and to follow the writes with half as much to spare.
std::uint64_t compute_standby_need(const Assignment& assignment) {
  return 2 * assignment.remaining_bytes + 3 * assignment.written_bytes_per_second / 2;
}

// What keeps a busy standby from falling behind: an eighth more than its writes, for the headers on
// the wire. In steps of at most an eighth, so that it seldom changes.
std::uint64_t compute_standby_base_rate(const Assignment& assignment) {
  const std::uint64_t rate =
      2 * assignment.remaining_bytes + 9 * assignment.written_bytes_per_second / 8;
  return round_up(rate, std::bit_floor(rate) / 8);
}

pb::CopyGrant::Purpose get_purpose(const Task& task) {
  if (task.is_standby()) return pb::CopyGrant::STANDBY;
  const bool is_move = task.move && task.move->reason != MoveReason::kStandby &&
                       task.move->source == task.assignment->source;
  // A running move seals its pair, which then looks degraded. A copy that begins for a degraded
  // pair is a re-mirror, because a former member refuses a move until both members answer.
  const bool may_be_move = !task.is_degraded() || task.assignment->purpose == pb::CopyGrant::MOVE;
  return is_move && may_be_move ? pb::CopyGrant::MOVE : pb::CopyGrant::REMIRROR;
}

// A spread group yields to a writer and to an operator, and a standby is no member yet.
bool may_share_server(const Task& task) {
  return task.priority <= Priority::kWriter || task.is_standby();
}

// A delta into the source's domain is worth a later move only if the copy is urgent or temporary,
// or if it is a re-mirror that has begun there or has its standby there.
bool prefers_spread_to_delta(const Task& task, const Node& node) {
  if (task.priority <= Priority::kWriter) return false;
  return task.is_degraded() ? node.find_candidate(task.pair_id) == nullptr
                            : task.move->reason != MoveReason::kReboot;
}

// A standby becomes a cached copy when its stream ends, and is then worth as much as before.
bool has_current_copy(const Task& task, const Node& node) {
  return node.find_copy(task.pair_id) != nullptr &&
         task.estimate_missing_bytes(node) <= task.stored_bytes / kCurrentCopyDivisor;
}

// A certain stall, or a long time with one copy, is worse than a disk that may fill up later.
bool may_overcommit(const Task& task, const Node& node) {
  if (!node.space.can_overcommit()) return false;
  // See Evacuator::unload_beyond_limits().
  if (!task.is_degraded())
    return task.move && task.move->reason == MoveReason::kOvercommit &&
           task.move->target == node.index;
  return task.get_writer_waiting_since() || has_current_copy(task, node);
}

// With thin provisioning, a target may have room for the size and none for the data.
bool can_store(const Task& task, const Node& node) {
  const Candidate* candidate = node.find_candidate(task.pair_id);
  return (candidate != nullptr && !candidate->is_standby) ||
         node.space.can_store(task.get_occupied_bytes(),
                              task.stored_bytes + task.get_snapshot_bytes(),
                              /*can_wait=*/!task.is_degraded());
}

std::uint64_t get_thin_bytes(const Task& task) {
  return placement::get_thin_bytes(task.size_bytes, task.stored_bytes);
}

bool evicts_standby(const Task& task, const Node& node) {
  return node.space.can_overcommit() && node.space.get_standby_bytes() > 0 &&
         node.space.get_unreserved_thin_room_bytes() <
             node.space.get_standby_bytes() + task.stored_bytes;
}

bool has_room(const Task& task, const Node& node) {
  // StandbyPlanner has found the room for its data.
  if (task.is_standby() && !task.rules.has_reserved_standby() && node.space.can_overcommit())
    return true;
  return (node.get_room_for(task.pair_id) >= task.get_occupied_bytes() && can_store(task, node)) ||
         (may_overcommit(task, node) && node.space.get_thin_room_bytes() >= task.stored_bytes);
}

// Only select_holder() may choose such a node. A move waits until the blocks are released.
bool keeps_needed_copy(const Task& task, const Node& node) {
  const KeptCopy* copy = node.find_kept_copy(task.pair_id);
  return copy != nullptr && copy->content != pb::KeptCopyReport::RELEASABLE &&
         (task.is_degraded() || copy->content != pb::KeptCopyReport::BLOCKS);
}

// Whether a waiting revert fits on the node's disk, as after a purge, but not beside the move.
bool takes_revert_space(const ZoneMap& zone, const Task& task, const Node& node) {
  if (task.is_standby() && !task.rules.has_reserved_standby()) return false;
  std::uint64_t revert_bytes = 0;
  for (const NodeIndex index : zone.get_server_nodes(node.server)) {
    const Node& other = zone.get_node(index);
    if (other.awaited_revert_bytes > 0 && other.is_reporting &&
        (index == node.index ||
         std::ranges::count(node.description.pool_node_ids(), std::uint64_t{other.id}) > 0)) {
      revert_bytes += other.awaited_revert_bytes;
    }
  }
  return revert_bytes > 0 && revert_bytes <= node.space.get_free_bytes() &&
         node.get_room_for(task.pair_id) < task.get_occupied_bytes() + revert_bytes;
}

// The image of a kept copy with later writes shares no chunk with the new replica.
bool has_thin_room_beside_image(const Task& task, const Node& node) {
  const KeptCopy* copy = node.find_kept_copy(task.pair_id);
  return copy != nullptr && copy->content == pb::KeptCopyReport::WRITES &&
         node.space.get_unreserved_thin_room_bytes() >=
             std::max(get_thin_bytes(task), copy->stored_bytes);
}

}  // namespace

std::vector<Grant> CopyPlanner::plan_copies(const BandwidthLimits& limits, double link_share,
                                            std::optional<StandbySlice> slice, Time now) {
  ++pass_number_;
  limits_ = &limits;
  slice_ = slice.value_or(StandbySlice());
  planned_peak_rate_ = background_peak_rate_ = 0;
  minimum_copy_seconds_ =
      get_minimum_copy_seconds(queue_.get_demand().backlog_bytes, limits.zone_peak_rate);
  outbound_loads_.assign(limits.node_caps.size(), {});
  inbound_loads_.assign(limits.node_caps.size(), {});
  skip_reasons_.assign(limits.node_caps.size(), std::nullopt);
  full_classes_.clear();
  spare_stream_rates_.assign(limits.node_caps.size(), 0);
  expansions_.clear();
  max_thin_room_bytes_.reset();
  pass_cost_ = cutover_count_ = 0;
  for (const Priority priority : {Priority::kPinned, Priority::kWriter, Priority::kExposed,
                                  Priority::kMove, Priority::kBackground}) {
    if (priority == Priority::kBackground) {
      finish_foreground();
      if (!slice) break;
      if (slice->count > 1) add_inbound_standbys();
    }
    if (!queue_.has_ready_task(priority)) continue;
    // Only the first class that queues is spread, since it then fills the links for the others.
    const bool is_spread = priority != Priority::kPinned && priority != Priority::kBackground;
    link_share_ = is_spread ? std::exchange(link_share, 1) : 1;
    plan_class(priority, now);
  }
  return std::exchange(plan_, {});
}

// A usable rate is an estimate, so it limits a copy only in favor of other copies.
void CopyPlanner::finish_foreground() {
  foreground_cost_ = pass_cost_;
  withheld_share_ = 0;
  for (Allocation& allocation : expansions_) {
    if (std::exchange(allocation.usable_rate, allocation.useful_rate) < allocation.useful_rate)
      raise_grant(plan_[allocation.plan_index], allocation, allocation.useful_rate);
  }
  const std::uint64_t limit = limits_->zone_peak_rate;
  const bool is_exhausted = planned_peak_rate_ > limit - limit / kNegligibleDivisor;
  exhausted_rate_ = is_exhausted ? std::optional(get_rate_within(limit)) : std::nullopt;
}

void CopyPlanner::expand_grants(std::optional<Priority> priority) {
  for (Allocation& allocation : expansions_) {
    if (allocation.priority != priority.value_or(allocation.priority)) continue;
    charge_factor_ = allocation.charge_factor;
    move_share_ = allocation.move_share;
    raise_grant(plan_[allocation.plan_index], allocation, allocation.useful_rate);
  }
  charge_factor_ = 1;
  move_share_ = 0;
}

// The standbys of the other slices use the same targets. They count for at most half of a target's
// limit, so that no slice that fills a large standby starves another's that only follow writes.
void CopyPlanner::add_inbound_standbys() {
  std::vector<std::uint64_t> own_rates(inbound_loads_.size());
  for (NodeIndex source = 0; source < own_rates.size(); ++source) {
    if (!slice_.contains(limits_->get_link(source))) continue;
    for (const GrantLedger::Entry& entry : ledger_.get_entries(source)) {
      if (entry.grant.is_standby()) own_rates[entry.target_link] += entry.grant.rate;
    }
  }
  for (NodeIndex link = 0; link < own_rates.size(); ++link) {
    const std::uint64_t other_rate =
        std::min(subtract_saturating(ledger_.get_inbound_rate(link), own_rates[link]),
                 get_spare_rate(link, {}, Priority::kBackground) / 2);
    inbound_loads_[link].rate = std::max(inbound_loads_[link].rate, other_rate);
  }
}

void CopyPlanner::plan_class(Priority priority, Time now) {
  using enum RecoveryQueue::Visit;
  withheld_share_ = priority == Priority::kWriter && queue_.has_ready_task(Priority::kExposed)
                        ? kExposedShare
                        : 0;
  std::vector<Task*> changed_tasks;
  const auto is_in_slice = [&](NodeIndex source) {
    return slice_.contains(limits_->get_link(source));
  };
  std::size_t copy_count = 0;
  std::size_t attempt_count = 0;  // To start a copy.
  const std::size_t first_cost = pass_cost_;
  const auto is_search_limited = [&] {
    return attempt_count + (pass_cost_ - first_cost) / kNodesPerAttempt >= policy_.copies_per_class;
  };
  const std::size_t examined_count =
      queue_.visit_ready_tasks(priority, is_in_slice, [&](Task& task) {
        if (get_rate_within(get_spare_peak_rate(priority)) < kMinimumRate) return kStop;
        // A degraded pair further down may use what a move must leave.
        if (get_rate_within(get_spare_peak_rate(priority, get_withheld_rate(task))) < kMinimumRate)
          return priority == Priority::kMove ? kStop : kContinue;
        // A sealed pair is never preempted, and slices bound the standbys.
        if (!task.is_cutting_over() && !task.is_standby()) {
          if (copy_count >= policy_.copies_per_class) {
            full_classes_.push_back(priority);
            return kStop;
          }
          // With that many cutovers the controller is the limit, and more would only wait there.
          if (!task.assignment &&
              (is_search_limited() || cutover_count_ >= policy_.copies_per_class)) {
            skip_reasons_[task.route.source] = WaitReason::kCopyCount;
            return kSkipSource;
          }
          attempt_count += task.assignment ? 0 : 1;
        }
        task.visited_pass_number = pass_number_;
        // A standby that has caught up ranks first and never finishes, so the queue's order alone
        // would starve the class's moves.
        const bool yields_to_moves =
            task.is_standby() && queue_.get_demand().background_move_count > 0;
        move_share_ = yields_to_moves ? 1 - kUnhurriedShare : 0;
        charge_factor_ = task.is_standby() && priority == Priority::kBackground ? slice_.count : 1;
        stream_share_ = task.is_streaming() ? kStreamLinkShare : 0;
        // They determine the rank, and change if the task gets another target.
        const std::uint64_t remaining_bytes = task.get_remaining_bytes();
        task.wait_reason = get_rate_within(get_spare_peak_rate(priority)) < kMinimumRate
                               ? WaitReason::kBudget
                               : plan_task(task, now).value_or(WaitReason::kBudget);
        move_share_ = stream_share_ = 0;
        charge_factor_ = 1;
        if (is_blocking(task.wait_reason) || task.get_remaining_bytes() != remaining_bytes ||
            task.links.source.has_value() == task.assignment.has_value()) {
          changed_tasks.push_back(&task);
        }
        if (task.assignment && !task.is_standby())
          ++(task.is_cutting_over() ? cutover_count_ : copy_count);
        if (task.assignment || is_blocking(task.wait_reason)) return kContinue;
        skip_reasons_[task.route.source] = task.wait_reason;
        return kSkipSource;
      });
  // Polls that fill whole passes would keep the tasks behind them from ever being tried.
  const std::size_t poll_cost =
      is_search_limited() ? 1 + (pass_cost_ - first_cost) / std::max(attempt_count, 1UL) : 1;
  pass_cost_ += examined_count;
  for (Task* task : changed_tasks) {
    if (is_blocking(task->wait_reason)) {
      tracker_.defer_task(*task, task->wait_reason, poll_cost, now);
    } else {
      queue_.make_ready(*task, priority);
    }
  }
  // What a class leaves goes to its own copies, in order, before the next class is offered any.
  // What exposed volumes then leave of their share returns to the writers.
  expand_grants(priority);
  while (link_share_ < 1) {
    link_share_ = std::min(1.0, link_share_ * std::numbers::sqrt2);
    expand_grants(priority);
  }
  if (priority == Priority::kExposed) expand_grants(std::nullopt);
}

WaitReason CopyPlanner::get_wait_reason(const Task& task) const {
  if (task.blocked_until || task.visited_pass_number == pass_number_) return task.wait_reason;
  const WaitReason stop_reason = std::ranges::count(full_classes_, task.priority) != 0
                                     ? WaitReason::kCopyCount
                                     : WaitReason::kBudget;
  return !task.assignment && task.route.source < skip_reasons_.size()
             ? skip_reasons_[task.route.source].value_or(stop_reason)
             : stop_reason;
}

std::optional<WaitReason> CopyPlanner::plan_task(Task& task, Time now) {
  if (task.assignment && !is_assignment_valid(task, now)) tracker_.clear_assignment(task, now);
  if (task.assignment && has_better_target(task, now)) {
    ++task.target_change_count;
    tracker_.clear_assignment(task, now);
  }
  if (!task.assignment) {
    if (const auto reason = assign_task(task, now)) return reason;
  }
  Assignment& assignment = *task.assignment;
  const pb::CopyGrant::Purpose previous_purpose =
      std::exchange(assignment.purpose, get_purpose(task));
  // At the rate of a full copy, a source's promotions would each hold its whole link in turn.
  if (previous_purpose == pb::CopyGrant::STANDBY && assignment.purpose != previous_purpose) {
    tracker_.count_lost_member(task);
    assignment.initial_bytes = std::max(
        assignment.remaining_bytes, task.estimate_missing_bytes(zone_.get_node(assignment.target)));
  }
  if (task.is_standby()) {
    assignment.standby_rate =
        choose_standby_rate(compute_standby_need(assignment),
                            assignment.is_stream_current() ? assignment.standby_rate : 0);
  }
  if (take_spare_stream_rate(task)) return std::nullopt;
  Load& outbound = get_outbound_load(assignment.source);
  Load& inbound = get_inbound_load(assignment.target);
  if (!assignment.is_cutting_over) {
    if (is_saturated(assignment.source, outbound, task.priority)) return WaitReason::kSourceBusy;
    if (is_saturated(assignment.target, inbound, task.priority)) return WaitReason::kTargetBusy;
  }
  const bool is_probing = is_probe(assignment);
  if (is_probing && std::exchange(outbound.has_probe, true)) return WaitReason::kUnreachable;

  Grant grant{task.pair_id, assignment.source, assignment.target, assignment.replaced,
              assignment.purpose};
  grant.is_background = task.priority == Priority::kBackground;
  const Node& target = zone_.get_node(assignment.target);
  grant.may_overcommit =
      may_overcommit(task, target) || (target.space.is_thin_provisioned() &&
                                       (!task.is_standby() || task.rules.has_reserved_standby()));
  Allocation allocation{plan_.size(), task.priority, get_withheld_rate(task)};
  if (assignment.usable_rate != 0 && !task.is_standby())
    allocation.usable_rate = std::max(assignment.usable_rate, kMinUsableRate);
  const std::uint64_t requested_rate = get_requested_rate(task);
  // Its spare rate waits until every standby has its base rate, or the last would get nothing.
  const bool is_busy_standby = task.is_standby() && task.priority == Priority::kBackground &&
                               assignment.written_bytes_per_second >= kBusyStandbyRate;
  raise_grant(grant, allocation,
              is_busy_standby ? std::min(requested_rate, compute_standby_base_rate(assignment))
                              : requested_rate);
  if (grant.rate == 0) return WaitReason::kSourceBusy;
  if (is_busy_standby) {
    allocation.useful_rate = requested_rate;
    allocation.charge_factor = charge_factor_;
    allocation.move_share = move_share_;
    expansions_.push_back(allocation);
  }
  grant.base_rate = grant.rate;
  if (task.is_standby() && assignment.is_stream_current()) {
    spare_stream_rates_[assignment.source] +=
        subtract_saturating(grant.rate, compute_standby_need(assignment));
  }
  const bool is_finishing = assignment.is_cutting_over && assignment.remaining_bytes == 0;
  if (!is_finishing && !is_probing && !task.is_standby()) {
    ++outbound.copy_count;
    ++inbound.copy_count;
    // A move must also outrun the volume's writers.
    allocation.useful_rate =
        task.is_degraded()
            ? std::clamp(assignment.initial_bytes, kMinUsefulBytes, kTiB) * kMaxCopiesPerSecond
            : limits_->zone_peak_rate;
    expansions_.push_back(allocation);
  }
  plan_.push_back(grant);
  return std::nullopt;
}

// The streams of a node share their grants. Its current ones therefore need none of their own once
// the others have enough to spare, and a zone with a small budget can have any number of them.
bool CopyPlanner::take_spare_stream_rate(const Task& task) {
  const Assignment& assignment = *task.assignment;
  if (!task.is_standby() || !assignment.is_stream_current()) return false;
  std::uint64_t& spare_rate = spare_stream_rates_[assignment.source];
  const std::uint64_t need = compute_standby_need(assignment);
  if (spare_rate <= need + limits_->zone_peak_rate / kIdleStreamDivisor / limits_->node_caps.size())
    return false;
  spare_rate -= need;
  return true;
}

void CopyPlanner::raise_grant(Grant& grant, Allocation& allocation, std::uint64_t requested_rate) {
  const Priority priority = allocation.priority;
  Load& outbound = get_outbound_load(grant.source);
  Load& inbound = get_inbound_load(grant.target);
  const std::uint64_t old_peak_rate = get_peak_rate(grant.rate);
  const std::uint64_t offered_rate = std::min(
      {requested_rate,
       get_rate_within(get_spare_peak_rate(priority, allocation.withheld_rate) + old_peak_rate),
       allocation.link_rate + get_spare_rate(grant.source, outbound, priority),
       allocation.link_rate + get_spare_rate(grant.target, inbound, priority)});
  if (offered_rate < grant.rate + kMinimumRate) return;
  const std::uint64_t added_link_rate = subtract_saturating(offered_rate, allocation.link_rate);
  allocation.link_rate += added_link_rate;
  for (Load* load : {&outbound, &inbound}) {
    load->rate += added_link_rate;
    if (priority <= Priority::kWriter) load->writer_rate += added_link_rate;
    if (priority != Priority::kBackground) load->foreground_rate += added_link_rate;
  }
  const std::uint64_t rate = std::min(offered_rate, allocation.usable_rate);
  const std::uint64_t added_peak_rate = charge_factor_ * (get_peak_rate(rate) - old_peak_rate);
  planned_peak_rate_ += added_peak_rate;
  if (priority == Priority::kBackground) background_peak_rate_ += added_peak_rate;
  grant.rate = rate;
}

// Background moves share their class with the standbys already.
std::uint64_t CopyPlanner::get_withheld_rate(const Task& task) const {
  if (task.is_degraded() || task.priority == Priority::kPinned ||
      task.priority == Priority::kBackground || task.move->reason == MoveReason::kMakeRoom) {
    return 0;
  }
  return std::min(queue_.get_demand().stream_rate,
                  scale_rate(limits_->zone_peak_rate, kStreamBudgetShare));
}

std::uint64_t CopyPlanner::get_spare_peak_rate(Priority priority,
                                               std::uint64_t withheld_rate) const {
  const std::uint64_t limit = limits_->zone_peak_rate;
  const std::uint64_t spare = subtract_saturating(limit - scale_rate(limit, withheld_share_),
                                                  planned_peak_rate_ + withheld_rate);
  if (priority != Priority::kBackground) return spare;
  return std::min(spare, subtract_saturating(scale_rate(limit, kUnhurriedShare * (1 - move_share_)),
                                             background_peak_rate_)) /
         charge_factor_;
}

std::uint64_t CopyPlanner::get_spare_rate(NodeIndex node, const Load& load,
                                          Priority priority) const {
  const std::uint64_t cap = limits_->node_caps[node];
  std::uint64_t limit = cap - scale_rate(cap, withheld_share_);
  if (priority > Priority::kWriter) {
    limit = std::min(cap, scale_rate(zone_.get_node(node).server_bandwidth, kUnhurriedShare));
  }
  if (priority == Priority::kExposed) {
    limit = std::clamp(load.writer_rate + scale_rate(cap, kExposedShare), limit, cap);
  }
  if (priority == Priority::kBackground) {
    limit = std::max(scale_rate(limit, kUnhurriedShare * (1 - move_share_)),
                     std::min(cap, load.foreground_rate + scale_rate(cap, stream_share_)));
  }
  return subtract_saturating(scale_rate(limit, link_share_), load.rate);
}

bool CopyPlanner::is_saturated(NodeIndex node, const Load& load, Priority priority) const {
  return (load.copy_count >= kMaxCopiesPerNode && priority != Priority::kExposed) ||
         load.copy_count >= 2 * kMaxCopiesPerNode ||
         get_spare_rate(node, load, priority) <
             std::max(kMinimumRate, limits_->node_caps[node] / kNegligibleDivisor);
}

// At their full rates, copies that cannot connect would hold most of the budget until they time
// out.
bool CopyPlanner::is_probe(const Assignment& assignment) const {
  return !assignment.has_target_answered && !assignment.is_cutting_over &&
         (zone_.get_node(assignment.source).is_impaired ||
          zone_.get_node(assignment.target).is_impaired);
}

std::uint64_t CopyPlanner::get_requested_rate(const Task& task) const {
  const Assignment& assignment = *task.assignment;
  // A source has one probe at a time, so all of them together are negligible too.
  if (is_probe(assignment)) {
    return std::max(kMinimumRate,
                    limits_->zone_peak_rate / limits_->node_caps.size() / kNegligibleDivisor);
  }
  if (task.is_standby()) return assignment.standby_rate;
  const auto bytes = static_cast<double>(
      std::clamp(assignment.initial_bytes, task.get_short_copy_bytes() / 4, kMaxVolumeSize));
  std::uint64_t rate = std::max(
      kEfficientRate, static_cast<std::uint64_t>(link_share_ * bytes / minimum_copy_seconds_));
  // Most promotions send nothing, and only wait for round trips. They therefore run side by side.
  if (assignment.initial_bytes <= task.get_short_copy_bytes()) {
    const std::uint64_t fair_rate =
        limits_->zone_peak_rate / std::max(queue_.get_demand().waiting_writer_count, 1UL);
    rate = std::min(rate, std::max(kMinStandbyRate, std::bit_floor(fair_rate)));
  }
  if (!assignment.is_cutting_over || assignment.remaining_bytes > 0) return rate;
  return std::max(kMinimumRate,
                  std::min(rate, limits_->node_caps[assignment.source]) / kNegligibleDivisor);
}

bool CopyPlanner::is_assignment_valid(const Task& task, Time now) const {
  const Assignment& assignment = *task.assignment;
  const Node& source = zone_.get_node(assignment.source);
  const Node& target = zone_.get_node(assignment.target);
  if (!source.is_reporting || !target.is_reporting) return false;
  if (assignment.is_cutting_over) return true;
  if (!target.is_in_service() || target.shares_rack(source)) return false;
  // A target that has become slow is chosen again only if there is no healthier one.
  if (target.reported_health > assignment.target_health) return false;
  if (!task.is_degraded()) return assignment.target != assignment.replaced;
  if (assignment.purpose == pb::CopyGrant::STANDBY && !may_share_server(task) &&
      build_affinity(task).shares_server(target)) {
    return false;
  }
  const auto survivor = std::ranges::find(task.survivors, assignment.source, &Survivor::node);
  if (survivor == task.survivors.end()) {
    // When a move seals, the other member's report can arrive before the source's.
    return get_purpose(task) == pb::CopyGrant::MOVE && now - task.degraded_at < kCheckInterval;
  }
  if (survivor->peer != assignment.replaced) return false;
  // The stream's source stays a member, and a takeover may just have shown that no client reaches
  // it.
  if (assignment.purpose == pb::CopyGrant::STANDBY && task.route.source != assignment.source &&
      find_prepared_target(task, task.route, build_affinity(task), now) == &target) {
    return false;
  }
  if (assignment.target == assignment.replaced && !survivor->is_peer_unusable) return false;
  // The first report may have come from the member on the wrong side of the fault.
  return assignment.has_target_answered || !source.is_impaired ||
         zone_.get_node(task.route.source).is_impaired;
}

// A target that returns with most of the volume beats its successor. The missing bytes are an
// estimate, so a task changes its target for this reason only a few times.
bool CopyPlanner::has_better_target(const Task& task, Time now) const {
  const Assignment& assignment = *task.assignment;
  if (!task.is_degraded() || task.target_change_count >= kMaxTargetChangeCount ||
      assignment.is_cutting_over)
    return false;
  if (assignment.remaining_bytes <= task.get_short_copy_bytes()) return false;
  const auto is_better = [&](NodeIndex index) {
    const Node& node = zone_.get_node(index);
    return index != assignment.target && node.is_reporting &&
           task.estimate_missing_bytes(node) < assignment.remaining_bytes / 2;
  };
  if (std::ranges::none_of(zone_.find_copy_holders(task.pair_id), is_better)) return false;
  const Node* best = find_prepared_target(task, task.route, build_affinity(task), now);
  return best != nullptr && is_better(best->index);
}

std::optional<WaitReason> CopyPlanner::assign_task(Task& task, Time now) {
  if (!zone_.get_node(task.route.source).is_reporting) return WaitReason::kRetryDelay;
  const std::optional<WaitReason> reason = assign_target(task, task.route, now);
  // The other member is in another rack, and so has other targets.
  if ((reason == WaitReason::kNoSpace || reason == WaitReason::kNoTarget ||
       reason == WaitReason::kKeptCopy || reason == WaitReason::kSpreadGroup) &&
      task.survivors.size() > 1 &&
      zone_.get_node(task.route.replaced).get_health() <= NodeHealth::kSlow &&
      !assign_target(task, {task.route.replaced, task.route.source}, now)) {
    task.assignment->is_fallback_route = true;
    return std::nullopt;
  }
  return reason;
}

std::optional<WaitReason> CopyPlanner::assign_target(Task& task, const Route& route, Time now) {
  const Load& outbound = get_outbound_load(route.source);
  if (is_saturated(route.source, outbound, task.priority)) return WaitReason::kSourceBusy;
  if (outbound.has_probe && zone_.get_node(route.source).is_impaired) {
    return WaitReason::kUnreachable;
  }
  std::erase_if(task.exclusions, [&](const Exclusion& item) {
    return item.is_link_down && zone_.get_node(item.source).can_reach(zone_.get_node(item.target));
  });
  const Affinity affinity = build_affinity(task);
  pass_cost_ += affinity.get_cost();
  const Node* target = find_prepared_target(task, route, affinity, now);
  if (target == nullptr) {
    if (!task.is_degraded() && task.move->target) return WaitReason::kNoTarget;
    std::optional<WaitReason> reason = select_target(task, route, affinity, /*is_thin=*/false, now);
    if (reason && is_blocking(*reason))
      reason = select_holder(task, route, affinity, *reason, /*is_thin=*/false, now);
    if ((reason != WaitReason::kNoSpace && reason != WaitReason::kKeptCopy) ||
        !has_thin_target(task))
      return reason;
    if (reason == WaitReason::kNoSpace) {
      const std::optional<WaitReason> thin_reason =
          select_target(task, route, affinity, /*is_thin=*/true, now);
      if (!thin_reason || !is_blocking(*thin_reason)) return thin_reason;
    }
    return select_holder(task, route, affinity, *reason, /*is_thin=*/true, now);
  }
  return assign_prepared_target(task, route, *target, now);
}

std::optional<WaitReason> CopyPlanner::assign_prepared_target(Task& task, const Route& route,
                                                              const Node& target, Time now) {
  const std::uint64_t bytes = task.estimate_missing_bytes(target);
  tracker_.assign_copy(task, {route.source, target.index, route.replaced, bytes, bytes}, now);
  return std::nullopt;
}

// The node that the move names, whose copy of the volume lacks the least, or that has been cleared.
const Node* CopyPlanner::find_prepared_target(const Task& task, const Route& route,
                                              const Affinity& affinity, Time now, NodeHealth health,
                                              bool may_share_domain) const {
  const Node& source = zone_.get_node(route.source);
  const auto is_usable = [&](const Node& node) {
    const bool has_health = node.get_io_health() == health ||
                            (task.is_standby() && node.get_io_health() == NodeHealth::kSlow);
    return node.is_in_service() && has_health && node.rack != source.rack &&
           source.can_reach(node) && !task.is_excluded(route.source, node.index, now) &&
           has_room(task, node) && is_target_allowed(task, route, affinity, node) &&
           (may_share_server(task) || !affinity.shares_server(node));
  };
  if (!task.is_degraded() && task.move->target) {
    const Node& node = zone_.get_node(*task.move->target);
    return is_usable(node) ? &node : nullptr;
  }
  const Node* best = nullptr;
  for (const NodeIndex index : zone_.find_delta_targets(task.pair_id)) {
    const Node& node = zone_.get_node(index);
    const Candidate* candidate = node.find_candidate(task.pair_id);
    if (!is_usable(node) || (candidate != nullptr && candidate->is_complete)) continue;
    const bool is_prepared =
        candidate != nullptr || (task.is_degraded() && has_current_copy(task, node));
    if (!is_prepared && (is_space_reserved(task) || affinity.exceeds_server_limit(node))) continue;
    // Only a writer that is spared a long copy is worth a shared server.
    if (affinity.shares_server(node) && task.stored_bytes < kLongCopyBytes) continue;
    if (!may_share_domain && prefers_spread_to_delta(task, node) &&
        node.get_distance(source) != Distance::kSeparate &&
        zone_.get_domains().count_unavoidable_sharing({&source}, task.size_bytes) == 0) {
      continue;
    }
    if (best == nullptr || task.estimate_missing_bytes(node) < task.estimate_missing_bytes(*best)) {
      best = &node;
    }
  }
  if (best != nullptr || !task.cleared_target) return best;
  const Node& cleared = zone_.get_node(*task.cleared_target);
  return is_usable(cleared) ? &cleared : nullptr;
}

// A holder that was passed over for its health or its domain, if the target `other` is no better.
const Node* CopyPlanner::find_equal_holder(const Task& task, const Route& route,
                                           const Affinity& affinity, const Node* other,
                                           Time now) const {
  const bool may_share_domain =
      task.is_degraded() &&
      (other == nullptr ||
       other->get_distance(zone_.get_node(route.source)) != Distance::kSeparate);
  for (const NodeHealth health : {NodeHealth::kHealthy, NodeHealth::kSlow, NodeHealth::kImpaired}) {
    if (other != nullptr && health > other->get_health()) break;
    if (health == NodeHealth::kHealthy && !may_share_domain) continue;
    if (const Node* holder =
            find_prepared_target(task, route, affinity, now, health, may_share_domain))
      return holder;
  }
  return nullptr;
}

// The conditions of the task's kind.
bool CopyPlanner::is_target_allowed(const Task& task, const Route& route, const Affinity& affinity,
                                    const Node& node) const {
  if (node.index == route.replaced) return false;
  if (task.is_degraded()) return true;
  // A slow server is better than a stalled volume, but no other move is worth one. A standby
  // delays no write, and StandbyPlanner decides how long it stays.
  const bool ends_stall = task.move->reason == MoveReason::kMakeRoom;
  const bool may_be_slow = ends_stall || task.is_standby();
  if (node.get_health() > (may_be_slow ? NodeHealth::kSlow : NodeHealth::kHealthy)) return false;
  if (task.priority == Priority::kBackground && !task.is_standby() &&
      affinity.exceeds_server_limit(node)) {
    return false;
  }
  if (task.priority > Priority::kWriter && !ends_stall && takes_revert_space(zone_, task, node))
    return false;
  const Node& replaced = zone_.get_node(route.replaced);
  const Node& source = zone_.get_node(route.source);
  if (task.priority == Priority::kBackground && !task.is_standby() &&
      node.get_distance(source) < replaced.get_distance(source)) {
    return false;
  }
  switch (task.move->reason) {
    case MoveReason::kSharedDomain: {
      const ReportedReplica* replica = replaced.find_replica(task.pair_id);
      return replica != nullptr && is_spread_target(zone_, *replica, node);
    }
    case MoveReason::kStandby:
      return node.rack != replaced.rack;  // It serves whichever member survives.
    case MoveReason::kGatherSpare: {
      const ReportedReplica* replica = replaced.find_replica(task.pair_id);
      return node.kept_free_bytes == 0 && replica != nullptr &&
             node.get_room_for(task.pair_id) >=
                 replica->get_occupied_bytes() + zone_.get_gathering_margin(node);
    }
    case MoveReason::kRebalance: {
      const ReportedReplica* replica = replaced.find_replica(task.pair_id);
      return replica != nullptr && has_room_to_rebalance(node, *replica);
    }
    case MoveReason::kSnapshotSpace: {
      const ReportedReplica* replica = replaced.find_replica(task.pair_id);
      return replica != nullptr && node.is_snapshot_space_target(replaced, *replica, source);
    }
    case MoveReason::kOvercommit:
      return is_unloading_target(replaced, source, node);
    case MoveReason::kRequested:
      return node.server != replaced.server;
    default:
      return true;
  }
}

// The last free space, and what queued writers need, goes to no copy that can wait.
bool CopyPlanner::is_space_reserved(const Task& task) const {
  const bool is_urgent = task.priority <= Priority::kWriter || task.get_writer_waiting_since() ||
                         (task.move && task.move->reason == MoveReason::kMakeRoom);
  return !is_urgent && zone_.has_room(task.size_bytes, 0) &&
         !zone_.has_room(
             task.size_bytes + zone_.get_slow_free_bytes() + queue_.get_demand().writer_space_bytes,
             policy_.writer_reserve);
}

bool CopyPlanner::has_thin_target(const Task& task) {
  if (!task.get_writer_waiting_since()) return false;
  if (!max_thin_room_bytes_) {
    max_thin_room_bytes_ = 0;
    pass_cost_ += zone_.get_nodes().size();
    for (const Node& node : zone_.get_nodes()) {
      if (!node.is_in_service()) continue;
      max_thin_room_bytes_ =
          std::max(*max_thin_room_bytes_, node.space.get_unreserved_thin_room_bytes());
    }
  }
  return *max_thin_room_bytes_ >= get_thin_bytes(task);
}

std::optional<WaitReason> CopyPlanner::select_target(Task& task, const Route& route,
                                                     const Affinity& affinity, bool is_thin,
                                                     Time now) {
  if (is_space_reserved(task)) {
    const Node* holder = find_equal_holder(task, route, affinity, /*other=*/nullptr, now);
    return holder != nullptr ? assign_prepared_target(task, route, *holder, now)
                             : WaitReason::kSpaceReserved;
  }
  const Node& source = zone_.get_node(route.source);
  bool has_excluded_node = false;
  bool has_shared_node = false;
  bool is_other_domain_busy = false;
  const auto get_load = [&](const Node& node) -> std::optional<double> {
    ++pass_cost_;
    if (!is_target_allowed(task, route, affinity, node) || keeps_needed_copy(task, node) ||
        !can_store(task, node) ||
        (is_thin && node.space.get_unreserved_thin_room_bytes() < get_thin_bytes(task))) {
      return std::nullopt;
    }
    if (!may_share_server(task) && affinity.shares_server(node)) {
      has_shared_node = true;
      return std::nullopt;
    }
    if (task.is_excluded(route.source, node.index, now)) {
      has_excluded_node = true;
      return std::nullopt;
    }
    const Load& load = get_inbound_load(node.index);
    if (is_saturated(node.index, load, task.priority)) {
      is_other_domain_busy |= node.is_healthy() && node.get_distance(source) == Distance::kSeparate;
      return HUGE_VAL;
    }
    return static_cast<double>(
               std::max(load.rate, ledger_.get_inbound_rate(limits_->get_link(node.index)))) /
               static_cast<double>(limits_->node_caps[node.index]) +
           (evicts_standby(task, node) ? kEvictionPenalty : 0);
  };
  const std::optional<NodeIndex> target =
      selector_.select_node(is_thin ? 0 : task.get_occupied_bytes(), {&source}, affinity, get_load);
  const Node* other = target ? &zone_.get_node(*target) : nullptr;
  if (const Node* holder = find_equal_holder(task, route, affinity, other, now))
    return assign_prepared_target(task, route, *holder, now);
  if (!target) {
    max_thin_room_bytes_ = is_thin ? std::nullopt : max_thin_room_bytes_;  // It may have fallen.
    if (has_excluded_node) return task.retry_reason;
    if (has_shared_node) return WaitReason::kSpreadGroup;
    return selector_.has_other_rack(source, route.replaced) ? WaitReason::kNoSpace
                                                            : WaitReason::kNoTarget;
  }
  if (is_saturated(*target, get_inbound_load(*target), task.priority))
    return WaitReason::kTargetBusy;
  // Only a copy that no writer waits for would rather wait than be moved a second time.
  if (is_other_domain_busy && task.priority > Priority::kWriter &&
      !task.get_writer_waiting_since() &&
      zone_.get_node(*target).get_distance(source) != Distance::kSeparate) {
    return WaitReason::kTargetBusy;
  }
  if (get_outbound_load(route.source).has_probe && zone_.get_node(*target).is_impaired) {
    return WaitReason::kUnreachable;
  }
  tracker_.assign_copy(
      task, {route.source, *target, route.replaced, task.stored_bytes, task.stored_bytes}, now);
  return std::nullopt;
}

// A kept copy or a stale member can no longer be promoted once a copy has begun on its node, so
// these are the last choice, and only for a re-mirror.
std::optional<WaitReason> CopyPlanner::select_holder(Task& task, const Route& route,
                                                     const Affinity& affinity, WaitReason reason,
                                                     bool is_thin, Time now) {
  const Node& source = zone_.get_node(route.source);
  std::vector<NodeIndex> holders = zone_.find_kept_copy_holders(task.pair_id);
  std::erase(holders, route.replaced);
  std::ranges::stable_sort(holders, {}, [&](NodeIndex index) {
    return find_by_pair_id(zone_.get_node(index).kept_copies, task.pair_id)->content;
  });
  const Survivor* survivor = task.find_survivor(route.source);
  if (survivor != nullptr && survivor->is_peer_unusable) holders.push_back(route.replaced);
  bool is_blocked_by_copy = false;
  for (const NodeIndex index : holders) {
    const Node& node = zone_.get_node(index);
    const bool is_member = index == route.replaced;
    if (!node.is_in_service() || node.rack == source.rack ||
        (!is_member && !may_share_server(task) && affinity.shares_server(node))) {
      continue;
    }
    const bool fits = is_member || node.get_room_for(task.pair_id) >= task.size_bytes ||
                      (is_thin && has_thin_room_beside_image(task, node));
    if (!task.is_degraded() || !fits) {
      is_blocked_by_copy |= keeps_needed_copy(task, node);
    } else if (task.is_excluded(route.source, index, now)) {
      reason = task.retry_reason;
    } else {
      tracker_.assign_copy(
          task, {route.source, index, route.replaced, task.stored_bytes, task.stored_bytes}, now);
      return std::nullopt;
    }
  }
  // Another node may yet get the space, by a purge or by moves.
  const auto is_other_target = [&](const auto& entry) {
    const Node& node = zone_.get_node(entry.second);
    return node.index != route.replaced && node.rack != source.rack &&
           !keeps_needed_copy(task, node);
  };
  return is_blocked_by_copy && std::ranges::none_of(zone_.get_free_index(), is_other_target)
             ? WaitReason::kKeptCopy
             : reason;
}

}  // namespace bulkhead::placement
