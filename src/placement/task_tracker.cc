#include "placement/task_tracker.h"

#include <algorithm>

#include "common/check.h"
#include "placement/connectivity.h"
#include "placement/saturating.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// After one member reports a pair as whole, the other's report is out of date for up to this long.
constexpr Duration kStaleReportTime = kReportInterval + milliseconds(100);
// A whole zone's hold-downs end together, and the leader must renew its term in between.
constexpr std::size_t kMaxWakeCount = 20'000;
constexpr std::size_t kMaxExclusionCount = 8;
// A resumed copy sends some of its candidate again: the chunk that was under way, and what was
// written since. Without this allowance it would look finished, and preempt every running copy.
constexpr std::uint64_t kResentBytes = 512 * kKiB;

Duration get_backoff(Duration first_delay, std::uint32_t failure_count) {
  return first_delay * (1 << std::min<std::uint32_t>(failure_count, 4));
}

}  // namespace

void TaskTracker::apply_report(Node& node, const pb::NodeReport& report, Time now) {
  apply_degraded_replicas(node, report, now);
  apply_copies(node, report, now);
}

void TaskTracker::remove_reports(Node& node, Time now) {
  apply_degraded_replicas(node, pb::NodeReport::default_instance(), now);
  has_changed_ = true;
}

void TaskTracker::apply_degraded_replicas(Node& node, const pb::NodeReport& report, Time now) {
  if (node.index >= last_reports_.size()) last_reports_.resize(node.index + 1);
  LastReport& last = last_reports_[node.index];
  // In a storm nearly every entry repeats the last report, and looking its task up is what costs.
  // Only what other nodes have reported since can change its meaning.
  const bool must_recheck = now >= last.recheck_at;
  if (must_recheck) last.recheck_at = now + 4 * get_recheck_interval();

  std::vector<DegradedEntry> replicas;
  replicas.reserve(report.degraded_replicas_size());
  for (const pb::ReplicaReport& replica : report.degraded_replicas()) {
    replicas.push_back({PairId(replica.volume_id()), Epoch(replica.epoch()),
                        replica.has_waiting_writer(), replica.is_peer_unusable()});
  }
  if (!must_recheck && replicas == last.replicas) return;
  for (std::size_t i = 0; i < replicas.size(); ++i) {
    if (must_recheck || !std::ranges::binary_search(last.replicas, replicas[i])) {
      apply_degraded_replica(node, report.degraded_replicas(static_cast<int>(i)), now);
    }
  }
  if (!std::ranges::is_sorted(replicas)) std::ranges::sort(replicas);
  std::vector<DegradedEntry> omitted_replicas;
  std::ranges::set_difference(last.replicas, replicas, std::back_inserter(omitted_replicas), {},
                              &DegradedEntry::pair_id, &DegradedEntry::pair_id);
  last.replicas = std::move(replicas);
  for (const DegradedEntry& replica : omitted_replicas) {
    Task* task = queue_.find_task(replica.pair_id);
    if (task == nullptr || task->find_survivor(node.index) == nullptr) continue;
    remove_survivor(*task, node.index, now);
    if (node.is_reporting) task->retry_at = now + kStaleReportTime;
    update_task(*task, now);
  }
}

void TaskTracker::apply_degraded_replica(Node& node, const pb::ReplicaReport& replica, Time now) {
  Node& peer = zone_.intern_node(NodeId(replica.peer_node_id()));
  // A removed member reports its replica as degraded until it learns of the cutover.
  const ReportedReplica* peer_replica = peer.find_replica(PairId(replica.volume_id()));
  const bool is_removed_member = peer_replica != nullptr && peer_replica->peer != node.index &&
                                 peer_replica->epoch > replica.epoch();
  Task& task = queue_.intern_task(PairId(replica.volume_id()));
  task.size_bytes = replica.size_bytes();
  task.stored_bytes = replica.stored_bytes();

  // Keep only the reports that agree on the members of the latest epoch.
  bool is_current = !is_removed_member;
  bool has_changed = false;
  for (const Survivor other : decltype(task.survivors)(task.survivors)) {
    const bool is_same_pair = (other.node == node.index && other.peer == peer.index) ||
                              (other.node == peer.index && other.peer == node.index);
    if (other.node == node.index ? is_removed_member || !is_same_pair
                                 : !is_same_pair && other.epoch < replica.epoch()) {
      remove_survivor(task, other.node, now);
      has_changed = true;
    } else if (!is_same_pair) {
      is_current = false;
    }
  }
  if (!is_current) {
    if (has_changed || !task.is_degraded()) update_task(task, now);
    return;
  }

  Survivor* survivor = task.find_survivor(node.index);
  if (survivor == nullptr) {
    if (!task.is_degraded()) task.degraded_at = now - to_duration(replica.degraded_ms());
    task.tenant = zone_.get_tenants().intern_name(replica.tenant());
    task.retry_at = now;
    survivor = &task.survivors.emplace_back(Survivor{.node = node.index, .peer = peer.index});
    ++peer.missed_replica_count;
    admission_.observe_members(task.pair_id, node.index, peer.index);
    has_changed = true;
  }
  survivor->epoch = Epoch(replica.epoch());
  survivor->is_primary = replica.is_primary();
  survivor->is_unpaired_since_start = replica.is_unpaired_since_start();
  has_changed |= std::exchange(survivor->is_peer_unusable, replica.is_peer_unusable()) !=
                 replica.is_peer_unusable();
  if (survivor->writer_waiting_since.has_value() != replica.has_waiting_writer()) {
    survivor->writer_waiting_since.reset();
    if (replica.has_waiting_writer()) {
      survivor->writer_waiting_since = now - to_duration(replica.writer_wait_ms());
    }
    has_changed = true;
  }
  if (has_changed) update_task(task, now);
}

void TaskTracker::remove_survivor(Task& task, NodeIndex node, Time now) {
  Survivor* survivor = task.find_survivor(node);
  BULKHEAD_CHECK(survivor != nullptr, "node {} is no survivor of pair {}", node, task.pair_id);
  Node& peer = zone_.get_node(survivor->peer);
  BULKHEAD_CHECK(peer.missed_replica_count > 0, "node {:016x} misses no replica", peer.id);
  --peer.missed_replica_count;
  task.survivors.erase(survivor);
  if (task.assignment && task.assignment->source == node) {
    if (task.is_cutting_over()) task.move.reset();
    clear_assignment(task, now);
  }
}

void TaskTracker::apply_copies(Node& node, const pb::NodeReport& report, Time now) {
  for (const GrantLedger::Entry& entry : ledger_.get_entries(node.index)) {
    Task* task = queue_.find_task(entry.grant.pair_id);
    if (!ledger_.is_applied(entry) || task == nullptr ||
        !task->is_assigned_to(node.index, entry.grant.target)) {
      continue;
    }
    const NodeId target_id = zone_.get_node(entry.grant.target).id;
    const auto copy = std::ranges::find_if(report.copies(), [&](const pb::CopyReport& item) {
      return item.volume_id() == task->pair_id && item.target_node_id() == target_id;
    });
    if (copy == report.copies().end()) {
      handle_copy_end(*task, now);
    } else {
      apply_progress(*task, *copy, now);
    }
  }
  for (const pb::CopyReport& copy : report.copies()) {
    if (copy.state() == pb::CopyReport::CUTTING_OVER) adopt_cutover(node, copy, now);
  }
}

void TaskTracker::apply_progress(Task& task, const pb::CopyReport& copy, Time now) {
  const bool is_cutting_over = copy.state() == pb::CopyReport::CUTTING_OVER;
  if (!is_cutting_over && copy.state() != pb::CopyReport::COPYING &&
      copy.state() != pb::CopyReport::CAUGHT_UP) {
    return handle_copy_failure(task, copy.state(), now);
  }
  Assignment& assignment = *task.assignment;
  assignment.written_bytes_per_second = std::min(copy.written_bytes_per_second(), kTiB);
  const std::uint64_t previous_bytes = assignment.remaining_bytes;
  // Until the target has listed its chunks the source reports everything, even with a standby.
  if (copy.remaining_bytes() < task.stored_bytes || previous_bytes >= task.stored_bytes) {
    assignment.remaining_bytes = copy.remaining_bytes();
    assignment.initial_bytes = std::max(assignment.initial_bytes, assignment.remaining_bytes);
  }
  const bool has_progressed = assignment.remaining_bytes < previous_bytes;
  if (has_progressed) queue_.charge_tenant(task, previous_bytes - assignment.remaining_bytes);
  // A probe has succeeded once the target answers. At its rate, the first chunk may take a minute.
  const bool is_first_answer =
      copy.is_listed() && !std::exchange(assignment.has_target_answered, true);
  has_changed_ |= is_first_answer;
  if (has_progressed || is_first_answer) {
    record_copy_progress(zone_.get_node(assignment.source), now);
    record_copy_progress(zone_.get_node(assignment.target), now);
  }
  if (std::exchange(assignment.is_cutting_over, is_cutting_over) != is_cutting_over ||
      (is_cutting_over && assignment.remaining_bytes != previous_bytes)) {
    update_task(task, now);
  }
}

// A sealed member must finish its own copy, also if another leader granted it.
void TaskTracker::adopt_cutover(Node& node, const pb::CopyReport& copy, Time now) {
  Task* task = queue_.find_task(PairId(copy.volume_id()));
  if (task == nullptr || task->is_cutting_over()) return;
  const Survivor* survivor = task->find_survivor(node.index);
  const Node& target = zone_.intern_node(NodeId(copy.target_node_id()));
  if (survivor == nullptr || !target.is_reporting ||
      task->is_excluded(node.index, target.index, now)) {
    return;
  }
  clear_assignment(*task, now);
  task->assignment = {.source = node.index,
                      .target = target.index,
                      .replaced = survivor->peer,
                      .initial_bytes = task->stored_bytes,
                      .remaining_bytes = copy.remaining_bytes(),
                      .is_cutting_over = true};
  update_task(*task, now);
}

void TaskTracker::handle_copy_failure(Task& task, pb::CopyReport::State state, Time now) {
  const Assignment assignment = *task.assignment;
  if (state == pb::CopyReport::TARGET_UNREACHABLE) {
    // Blames both ends, unless just one is already known to be in trouble.
    Node& source = zone_.get_node(assignment.source);
    Node& target = zone_.get_node(assignment.target);
    const bool is_source_blamed = source.needs_probe || !target.needs_probe;
    if (target.needs_probe || !source.needs_probe) record_copy_failure(target, now);
    if (is_source_blamed) record_copy_failure(source, now);
    if (Survivor* survivor = task.find_survivor(assignment.source)) ++survivor->failure_count;
  }
  if (task.exclusions.size() == kMaxExclusionCount) task.exclusions.erase(task.exclusions.begin());
  const Time retry_at = now + get_backoff(milliseconds(250), task.failure_count++);
  task.exclusions.push_back({assignment.source, assignment.target, retry_at});
  // Another target would not help, and other volumes get their turn to probe.
  if (std::ranges::all_of(task.survivors, [&](const Survivor& survivor) {
        return zone_.get_node(survivor.node).needs_probe;
      })) {
    task.retry_at = retry_at;
  }
  clear_assignment(task, now);
  update_task(task, now);
}

// The source has no copy for a grant that it has applied: the copy is over, or the grant is void.
void TaskTracker::handle_copy_end(Task& task, Time now) {
  Survivor* survivor = task.find_survivor(task.assignment->source);
  task.retry_at =
      now + (survivor == nullptr ? kStaleReportTime
                                 : get_backoff(milliseconds(20), survivor->failure_count++));
  task.move.reset();
  clear_assignment(task, now);
  update_task(task, now);
}

bool TaskTracker::add_move(const ReportedReplica& replica, const Move& move, Time now) {
  Task& task = queue_.intern_task(replica.pair_id);
  if (task.is_degraded() || task.is_cutting_over() ||
      (task.move && task.move->priority <= move.priority)) {
    return false;
  }
  clear_assignment(task, now);
  task.tenant = replica.tenant;
  task.size_bytes = replica.size_bytes;
  task.stored_bytes = replica.stored_bytes;
  task.degraded_at = now;
  task.move = move;
  admission_.observe_members(task.pair_id, move.source, move.replaced);
  update_task(task, now);
  return true;
}

void TaskTracker::cancel_move(Task& task, Time now) {
  task.move.reset();
  update_task(task, now);
}

void TaskTracker::assign_copy(Task& task, const Assignment& assignment, Time now) {
  Node& target = zone_.get_node(assignment.target);
  BULKHEAD_CHECK(!task.assignment, "pair {} already has a copy", task.pair_id);
  BULKHEAD_CHECK(assignment.target != assignment.replaced &&
                     target.rack != zone_.get_node(assignment.source).rack,
                 "node {:016x} is a member of pair {}, or in its source's rack", target.id,
                 task.pair_id);
  task.assignment = assignment;
  if (target.find_candidate(task.pair_id) == nullptr) {
    zone_.reserve_space(target, task.pair_id, task.size_bytes, now);
  }
}

void TaskTracker::clear_assignment(Task& task, Time now) {
  if (!task.assignment) return;
  const Assignment assignment = *std::exchange(task.assignment, std::nullopt);
  has_changed_ = true;
  // A copy that ended by cutover may be in no report of its target yet.
  if (task.is_excluded(assignment.source, assignment.target, now)) {
    zone_.release_space(zone_.get_node(assignment.target), task.pair_id);
  }
  admission_.record_attempt(task, assignment, now);
}

void TaskTracker::remove_expired_history(Time now) { admission_.remove_expired_history(now); }

void TaskTracker::update_task(Task& task, Time now) {
  if (!task.is_degraded() && !task.move) {
    clear_assignment(task, now);
    return queue_.remove_task(task);
  }
  const Priority priority = admission_.get_priority(task);
  if (const auto delay = admission_.get_delay(task, priority, now); delay.until > now) {
    // The cause of a long delay may end early.
    return queue_.block_task(task, priority, delay.reason,
                             std::min(delay.until, now + get_recheck_interval()));
  }
  task.resumable_bytes = 0;
  for (const NodeIndex index : zone_.find_candidate_holders(task.pair_id)) {
    const Node& holder = zone_.get_node(index);
    if (!holder.is_reporting) continue;
    const std::uint64_t stored_bytes = holder.find_candidate(task.pair_id)->stored_bytes;
    task.resumable_bytes =
        std::max(task.resumable_bytes, subtract_saturating(stored_bytes, kResentBytes));
  }
  queue_.make_ready(task, priority);
  has_changed_ = true;
}

void TaskTracker::defer_task(Task& task, WaitReason reason, Time now) {
  const Duration delay =
      reason == WaitReason::kRetryDelay ? milliseconds(100) : get_recheck_interval();
  queue_.block_task(task, task.priority, reason, now + delay);
}

void TaskTracker::wake_tasks(Time now) {
  const RecoveryQueue::BlockedTasks& blocked = queue_.get_blocked_tasks();
  for (std::size_t count = 0; count < kMaxWakeCount; ++count) {
    if (blocked.empty() || blocked.begin()->first.first > now) return;
    update_task(*blocked.begin()->second, now);
  }
}

// Grows with the queue, so that rechecks take a bounded share of the processor.
Duration TaskTracker::get_recheck_interval() const {
  return kReportInterval + microseconds(20) * static_cast<std::int64_t>(queue_.get_size());
}

}  // namespace bulkhead::placement
