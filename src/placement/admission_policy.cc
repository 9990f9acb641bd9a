#include "placement/admission_policy.h"

#include <algorithm>

namespace bulkhead::placement {
namespace {

// An outage that lasts this long is taken to be permanent.
constexpr Duration kLongestFlap = std::chrono::seconds(60);
// Outside a storm a copy takes a writer to a sound server, and well before its guest times out.
constexpr Duration kLongestIsolatedFlap = std::chrono::seconds(5);

}  // namespace

Priority AdmissionPolicy::get_priority(const Task& task) const {
  if (task.is_cutting_over()) return Priority::kCuttingOver;
  if (!task.is_standby() && settings_.prioritized_volume_ids.contains(task.pair_id)) {
    return Priority::kPrioritized;
  }
  if (!task.is_degraded()) return task.move->priority;
  return task.get_writer_waiting_since() && policy_.is_writer_first ? Priority::kWaitingWriter
                                                                    : Priority::kIdle;
}

AdmissionPolicy::Delay AdmissionPolicy::get_delay(const Task& task, Priority priority,
                                                  Time now) const {
  Delay delay{WaitReason::kRetryDelay, now};
  // A standby that becomes a re-mirror is a new copy, but needs no hold-down.
  const bool is_standby_needed =
      task.is_degraded() && task.assignment && task.assignment->purpose == pb::CopyGrant::STANDBY;
  if (task.assignment && !is_standby_needed) return delay;
  const auto extend_delay = [&](WaitReason reason, Time until) {
    if (until > delay.until) delay = {reason, until};
  };
  extend_delay(WaitReason::kRetryDelay, task.retry_at);
  if (priority == Priority::kPrioritized) return delay;

  if (policy_.is_copy_count_limited) {
    extend_delay(WaitReason::kCopyCountLimit, get_copy_start_time(task, now));
  }
  if (!task.is_degraded() || is_standby_needed ||
      std::ranges::any_of(task.survivors, &Survivor::is_peer_unusable)) {
    return delay;
  }
  if (!task.get_writer_waiting_since()) {
    extend_delay(WaitReason::kHoldDown, task.degraded_at + get_hold_down(task));
  }
  for (const Survivor& survivor : task.survivors) {
    const std::optional<Time>& started_at = zone_.get_node(survivor.node).started_at;
    if (!started_at || !survivor.is_unpaired_since_start) continue;
    // A peer that is up as well will almost surely rejoin, however busy the start has made it.
    const int multiplier = zone_.get_node(survivor.peer).is_reporting ? 2 : 1;
    extend_delay(WaitReason::kHoldDown, *started_at + multiplier * policy_.startup_hold_down);
  }
  return delay;
}

Duration AdmissionPolicy::get_hold_down(const Task& task) const {
  const Survivor& survivor = task.survivors.front();
  const Node& peer = zone_.get_node(survivor.peer);
  if (peer.mode == pb::SetServerMode::MAINTENANCE) return policy_.maintenance_hold_down;
  // Its server has come back with another disk, or has been removed.
  if (peer.description.has_member() && !peer.is_registered && !peer.is_reporting) {
    return policy_.isolated_hold_down;
  }
  if (zone_.is_failure_correlated() || peer.is_flapping) return policy_.correlated_hold_down;
  return policy_.isolated_hold_down;
}

Time AdmissionPolicy::get_copy_start_time(const Task& task, Time now) const {
  const CopyLimiter& limiter = task.is_degraded() ? remirror_limiter_ : move_limiter_;
  if (can_peer_return(task, now)) return limiter.get_earliest_optional_start(task.pair_id);
  return limiter.get_earliest_required_start(task.pair_id, [this](NodeIndex node) {
    return !zone_.is_server_reporting(zone_.get_node(node));
  });
}

bool AdmissionPolicy::can_peer_return(const Task& task, Time now) const {
  if (!task.is_degraded()) return is_background(task.move->priority);
  if (std::ranges::any_of(task.survivors, &Survivor::is_peer_unusable)) return false;
  const bool is_storm = is_recent(zone_.get_correlated_at(), CopyLimiter::kWindow, now);
  if (task.get_writer_waiting_since() &&
      now - task.degraded_at >= (is_storm ? kLongestFlap : kLongestIsolatedFlap)) {
    return false;
  }
  const Node& peer = zone_.get_node(task.survivors.front().peer);
  if (peer.is_slow) return false;  // The volume must leave it anyway.
  return peer.is_reporting || (peer.is_flapping && !peer.has_exited && peer.reported_at &&
                               now - *peer.reported_at < kLongestFlap);
}

void AdmissionPolicy::record_attempt(const Task& task, const Assignment& assignment, Time now) {
  if (assignment.purpose == pb::CopyGrant::STANDBY) return;
  (assignment.purpose == pb::CopyGrant::MOVE ? move_limiter_ : remirror_limiter_)
      .record_attempt(task.pair_id, assignment.replaced, assignment.target,
                      assignment.remaining_bytes < assignment.initial_bytes / 2, now);
}

void AdmissionPolicy::observe_members(PairId pair_id, NodeIndex member, NodeIndex other_member) {
  remirror_limiter_.observe_members(pair_id, member, other_member);
  move_limiter_.observe_members(pair_id, member, other_member);
}

void AdmissionPolicy::remove_expired_history(Time now) {
  remirror_limiter_.remove_expired(now);
  move_limiter_.remove_expired(now);
}

}  // namespace bulkhead::placement
