#include "placement/admission_policy.h"

#include <algorithm>
#include <tuple>

namespace bulkhead::placement {
namespace {

// A pair that has left more servers behind that are still down may be what crashes them.
constexpr std::size_t kToleratedLossCount = 4;

}  // namespace

Priority AdmissionPolicy::get_priority(const Task& task) const {
  if (task.is_cutting_over() ||
      (!task.is_standby() && settings_.prioritized_volume_ids.contains(
                                 get_pair_id(task.rules.get_volume_id(task.pair_id))))) {
    return Priority::kPinned;
  }
  if (!task.is_degraded()) return task.move->priority;
  return task.get_writer_waiting_since() || !policy_.is_writer_first ? Priority::kWriter
                                                                     : Priority::kExposed;
}

AdmissionPolicy::Delay AdmissionPolicy::get_delay(const Task& task, Priority priority,
                                                  Time now) const {
  // A standby that replaces a member is a new copy.
  const bool is_promotion =
      task.is_degraded() && task.assignment && task.assignment->purpose == pb::CopyGrant::STANDBY;
  if (task.assignment && !is_promotion) return {WaitReason::kRetryDelay, now};
  Delay delay{task.retry_reason, task.retry_at};
  if (priority == Priority::kPinned || !task.is_degraded()) return delay;

  const auto extend_delay = [&](WaitReason reason, Time until) {
    if (until > delay.until) delay = {reason, until};
  };
  if (const auto losses = lost_member_counts_.find(task.pair_id);
      losses != lost_member_counts_.end() && losses->second >= kToleratedLossCount) {
    extend_delay(WaitReason::kCrashSuspect, task.degraded_at + policy_.correlated_hold_down);
  }
  // The members may disagree, and the one that has given up on its peer decides.
  Time hold_down_end = Time::max();
  for (const Survivor& survivor : task.survivors) {
    hold_down_end = std::min(hold_down_end, get_hold_down_end(task, survivor, now));
  }
  extend_delay(WaitReason::kHoldDown, hold_down_end);
  return delay;
}

Time AdmissionPolicy::get_hold_down_end(const Task& task, const Survivor& survivor,
                                        Time now) const {
  const Node& peer = zone_.get_node(survivor.peer);
  if (survivor.is_peer_unusable || peer.is_replaced()) return now;
  const bool is_peer_up = peer.is_reporting && !peer.resigned_at && !peer.is_slow;

  // After a power failure the peer needs time to start, and then time to reconnect.
  Time end = now;
  if (std::ranges::any_of(task.survivors, &Survivor::is_unpaired_since_start)) {
    end = task.degraded_at + (is_peer_up ? 2 : 1) * policy_.reconnect_timeout;
  }
  if (const std::optional<Time> waiting_since = task.get_writer_waiting_since()) {
    if (!is_peer_up || !std::ranges::any_of(task.survivors, &Survivor::is_relay_possible)) {
      return end;
    }
    // A writer cannot afford the silence timeout, so one overdue report ends its wait.
    return std::max(
        end, std::min(*waiting_since + policy_.reconnect_timeout, zone_.get_report_deadline(peer)));
  }
  const bool is_peer_intact = is_peer_up && (task.survivors.size() > 1 || !peer.inventory_at ||
                                             peer.find_replica(task.pair_id) != nullptr);
  Duration hold_down = policy_.isolated_hold_down;
  if (is_peer_intact || peer.mode == pb::SetServerMode::MAINTENANCE) {
    hold_down = policy_.long_hold_down;
  } else if (zone_.is_failure_correlated()) {
    hold_down = policy_.correlated_hold_down;
  }
  return std::max(end, task.degraded_at + hold_down);
}

// The source stays a member, so it should be the one on the good side of a fault.
Route AdmissionPolicy::choose_route(const Task& task) const {
  if (!task.is_degraded()) return {task.move->source, task.move->replaced};
  const Survivor& best = *std::ranges::min_element(task.survivors, {}, [&](const Survivor& item) {
    const Node& node = zone_.get_node(item.node);
    return std::tuple(!node.is_reporting, node.get_health(), node.reported_health,
                      !node.is_in_service(), item.failure_count, node.failed_link_count,
                      !item.is_primary);
  });
  return {best.node, best.peer};
}

// A source needs its disk and a lease for the seal. CopyPlanner replaces one whose links fail.
bool AdmissionPolicy::has_better_source(const Task& task, NodeIndex source) const {
  const Node& node = zone_.get_node(source);
  if (!task.is_degraded() || (!node.resigned_at && !node.is_down_at_controller)) return false;
  if (task.assignment && task.assignment->is_fallback_route && is_operational(node.get_health()))
    return false;
  return zone_.get_node(choose_route(task).source).get_health() < node.get_health();
}

void AdmissionPolicy::add_lost_member(PairId pair_id, NodeIndex node) {
  if (pair_ids_by_lost_member_[node].insert(pair_id).second) ++lost_member_counts_[pair_id];
}

std::vector<PairId> AdmissionPolicy::remove_lost_member(NodeIndex node) {
  std::vector<PairId> released_ids;
  const auto entry = pair_ids_by_lost_member_.extract(node);
  if (!entry) return released_ids;
  for (const PairId pair_id : entry.mapped()) {
    const std::size_t count = lost_member_counts_[pair_id]--;
    if (count == kToleratedLossCount) released_ids.push_back(pair_id);
    if (count == 1) lost_member_counts_.erase(pair_id);
  }
  return released_ids;
}

}  // namespace bulkhead::placement
