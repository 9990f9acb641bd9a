#include "placement/task_tracker.h"

#include <algorithm>

#include "common/check.h"
#include "common/prefetch.h"
#include "common/saturating.h"
#include "placement/reported_list.h"
#include "protocol/report_encoder.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

Duration get_backoff(std::uint32_t failure_count) {
  return std::min(kInventoryTimeout, kCheckInterval * (1 << std::min(failure_count, 16U)));
}

// What a standby that follows its writer lacks if another copy continues it: that sends the whole
// 256 KiB chunk of each write, of 4 KiB at least, from the last quarter of a second.
std::uint64_t estimate_lag_bytes(const pb::CopyReport& copy) {
  return copy.remaining_bytes() + 16 * std::min(copy.written_bytes_per_second(), kTiB);
}

// The fields of a degraded replica's report that the queue depends on.
auto get_urgency(const pb::ReplicaReport& replica) {
  return std::tuple(replica.epoch(), replica.has_waiting_writer(), replica.is_peer_unusable(),
                    replica.is_relay_possible(), replica.size_bytes());
}

// The pairs whose degraded replicas are changes of `report`.
std::vector<PairId> list_changed_pairs(const pb::NodeReport& report) {
  std::vector<PairId> ids;
  if (!report.has_changes()) return ids;
  ids.reserve(report.degraded_replicas_size() + report.changes().removed_degraded_ids_size());
  for (const auto& replica : report.degraded_replicas()) ids.emplace_back(replica.volume_id());
  for (const std::uint64_t id : report.changes().removed_degraded_ids()) ids.emplace_back(id);
  return ids;
}

}  // namespace

void TaskTracker::prefetch_tasks(std::span<const PairId> pair_ids) const {
  for (const PairId pair_id : pair_ids) zone_.prefetch_copy_holders(pair_id);
  queue_.prefetch_tasks(pair_ids);
}

void TaskTracker::apply_report(Node& node, const pb::NodeReport& report, Time now) {
  prefetch_tasks(list_changed_pairs(report));
  NodeReports& reports = get_reports(node.index);
  const absl::btree_set<PairId> rejected_ids = std::exchange(reports.rejected_ids, {});
  if (!report.is_degraded_list_omitted()) apply_degraded_replicas(node, report, now);
  for (const PairId pair_id : rejected_ids) {
    const auto degraded = reports.degraded_replicas.find(pair_id);
    if (degraded != reports.degraded_replicas.end())
      apply_degraded_replica(node, degraded->second, now);
  }
  apply_copies(node, report, now);
  if (report.is_full()) follow_candidates(node, now);
  remove_lost_member(node.index, now);
}

// A new leader may hear of a degraded pair before its standby, and take it for a whole copy.
void TaskTracker::follow_candidates(const Node& node, Time now) {
  if (queue_.get_demand().degraded_count == 0) return;
  std::vector<PairId> pair_ids;
  pair_ids.reserve(node.candidates.size() + node.cached_copies.size());
  for (const auto* copies : {&node.candidates, &node.cached_copies}) {
    for (const Candidate& copy : *copies) pair_ids.push_back(copy.pair_id);
  }
  prefetch_tasks(pair_ids);
  for (const PairId pair_id : pair_ids) {
    Task* task = queue_.find_task(pair_id);
    if (task != nullptr && task->is_degraded() && !task->assignment) update_task(*task, now);
  }
}

void TaskTracker::withdraw_reports(const Node& node, Time now) {
  NodeReports& reports = get_reports(node.index);
  for (const auto& [pair_id, degraded] : reports.degraded_replicas) {
    reports.rejected_ids.insert(pair_id);
  }
  for (const PairId pair_id : reports.rejected_ids) {
    Task* task = queue_.find_task(pair_id);
    if (task == nullptr || task->find_survivor(node.index) == nullptr) continue;
    remove_survivor(*task, node.index, now);
    update_task(*task, now);
  }
}

TaskTracker::NodeReports& TaskTracker::get_reports(NodeIndex node) {
  if (node >= reports_.size()) reports_.resize(zone_.get_nodes().size());
  return reports_[node];
}

const pb::ReplicaReport* TaskTracker::find_degraded_replica(NodeIndex node, PairId pair_id) const {
  if (node >= reports_.size()) return nullptr;
  const auto found = reports_[node].degraded_replicas.find(pair_id);
  return found == reports_[node].degraded_replicas.end() ? nullptr : &found->second.report;
}

const pb::CopyReport* TaskTracker::find_copy(NodeIndex node, PairId pair_id) const {
  const Copy* copy =
      node < reports_.size() ? find_by_pair_id(reports_[node].copies, pair_id) : nullptr;
  return copy == nullptr ? nullptr : copy->report.get();
}

void TaskTracker::remove_lost_member(NodeIndex node, Time now) {
  for (const PairId pair_id : admission_.remove_lost_member(node)) {
    if (Task* task = queue_.find_task(pair_id)) update_task(*task, now);
  }
}

void TaskTracker::follow_nodes(Time now) {
  for (const NodeIndex index : zone_.take_changed_nodes()) {
    has_changed_ = true;
    const Node& node = zone_.get_node(index);
    if (!node.missed_pair_ids.empty()) outdated_nodes_.insert(index);
    if (node.is_replaced()) remove_lost_member(index, now);
  }
  for (std::size_t count = 0; count < kMaxItemsPerTurn && !outdated_nodes_.empty();) {
    const Node& node = zone_.get_node(outdated_nodes_.extract(outdated_nodes_.begin()).value());
    std::vector<PairId> pair_ids(node.missed_pair_ids.begin(), node.missed_pair_ids.end());
    std::ranges::sort(pair_ids);  // The order of a hash set differs between runs.
    count += pair_ids.size();
    prefetch_tasks(pair_ids);
    for (const PairId pair_id : pair_ids) {
      Task& task = *queue_.find_task(pair_id);
      const Survivor survivor = *std::ranges::find(task.survivors, node.index, &Survivor::peer);
      if (is_removed_member(task, survivor)) reject_survivor(task, survivor.node, now);
      update_task(task, now);
    }
  }
}

void TaskTracker::apply_degraded_replicas(Node& node, const pb::NodeReport& report, Time now) {
  NodeReports& reports = get_reports(node.index);
  reports.has_degraded_list = true;
  std::vector<PairId> removed_ids;
  if (report.has_changes()) {
    for (const PairId pair_id : convert_integers<PairId>(report.changes().removed_degraded_ids()))
      removed_ids.push_back(pair_id);
  } else if (!reports.degraded_replicas.empty()) {
    absl::flat_hash_set<PairId> listed_ids(report.degraded_replicas_size());
    for (const auto& replica : report.degraded_replicas()) listed_ids.emplace(replica.volume_id());
    for (const auto& [pair_id, degraded] : reports.degraded_replicas) {
      if (!listed_ids.contains(pair_id)) removed_ids.push_back(pair_id);
    }
    std::ranges::sort(removed_ids);  // The order of a hash map differs between runs.
  }
  for (const PairId pair_id : removed_ids) remove_degraded_replica(node, pair_id, now);
  for (const pb::ReplicaReport& replica : report.degraded_replicas()) {
    const auto [entry, is_new] = reports.degraded_replicas.try_emplace(PairId(replica.volume_id()));
    // Nearly every entry of a whole list repeats the last one, and looking its task up costs.
    if (!is_new && !report.has_changes() && !report.is_full() && !report.has_description() &&
        get_urgency(entry->second.report) == get_urgency(replica)) {
      continue;
    }
    entry->second = {replica, now};
    apply_degraded_replica(node, entry->second, now);
  }
}

void TaskTracker::remove_degraded_replica(const Node& node, PairId pair_id, Time now) {
  get_reports(node.index).degraded_replicas.erase(pair_id);
  Task* task = queue_.find_task(pair_id);
  if (task == nullptr || task->find_survivor(node.index) == nullptr) return;
  remove_survivor(*task, node.index, now);
  // The pair is whole again, and the other member's report is out of date.
  task->delay_retry(WaitReason::kRetryDelay, now + kReportTimeout);
  update_task(*task, now);
}

// A removed member reports its replica as degraded until it learns of the cutover.
bool TaskTracker::is_removed_member(const Task& task, const Survivor& survivor) const {
  if (task.survivors.size() > 1) return false;  // The peer agrees.
  const ReportedReplica* peer_replica = zone_.get_node(survivor.peer).find_replica(task.pair_id);
  return peer_replica != nullptr && peer_replica->peer != survivor.node &&
         peer_replica->epoch > survivor.epoch;
}

void TaskTracker::reject_survivor(Task& task, NodeIndex node, Time now) {
  remove_survivor(task, node, now);
  get_reports(node).rejected_ids.insert(task.pair_id);
}

void TaskTracker::apply_degraded_replica(const Node& node, const DegradedReplica& degraded,
                                         Time now) {
  const pb::ReplicaReport& replica = degraded.report;
  Node& peer = zone_.intern_node(NodeId(replica.peer_node_id()));
  Task& task = queue_.intern_task(PairId(replica.volume_id()));
  const bool is_removed = is_removed_member(task, {node.index, peer.index, Epoch(replica.epoch())});
  bool has_changed = std::exchange(task.size_bytes, replica.size_bytes()) != replica.size_bytes();
  task.stored_bytes = replica.stored_bytes();
  task.last_sequence = replica.last_sequence();

  // Keep only the reports that agree on the members of the latest epoch.
  bool is_current = !is_removed;
  for (const Survivor other : decltype(task.survivors)(task.survivors)) {
    const bool is_same_pair = (other.node == node.index && other.peer == peer.index) ||
                              (other.node == peer.index && other.peer == node.index);
    if (other.node == node.index ? is_removed || !is_same_pair
                                 : !is_same_pair && other.epoch < replica.epoch()) {
      reject_survivor(task, other.node, now);
      has_changed = true;
    } else if (!is_same_pair) {
      is_current = false;
    }
  }
  if (!is_current) {
    get_reports(node.index).rejected_ids.insert(task.pair_id);
    if (has_changed || !task.is_degraded()) update_task(task, now);
    return;
  }

  Survivor* survivor = task.find_survivor(node.index);
  if (survivor == nullptr) {
    if (!task.is_degraded())
      task.degraded_at = degraded.received_at - to_duration(replica.degraded_ms());
    task.tenant = zone_.get_tenants().intern_name(replica.tenant());
    task.rules = PairRules::decode(replica.tenant(), replica.placement_rules());
    task.retry_at = now;
    survivor = &task.survivors.emplace_back(Survivor{.node = node.index, .peer = peer.index});
    peer.missed_pair_ids.insert(task.pair_id);
    has_changed = true;
  }
  survivor->epoch = Epoch(replica.epoch());
  survivor->is_primary = replica.is_primary();
  survivor->is_unpaired_since_start = replica.is_unpaired_since_start();
  has_changed |= std::exchange(survivor->is_peer_unusable, replica.is_peer_unusable()) !=
                 replica.is_peer_unusable();
  has_changed |= std::exchange(survivor->is_relay_possible, replica.is_relay_possible()) !=
                 replica.is_relay_possible();
  if (survivor->writer_waiting_since.has_value() != replica.has_waiting_writer()) {
    survivor->writer_waiting_since.reset();
    if (replica.has_waiting_writer()) {
      survivor->writer_waiting_since = degraded.received_at - to_duration(replica.writer_wait_ms());
    }
    has_changed = true;
  }
  if (has_changed) update_task(task, now);
}

void TaskTracker::remove_survivor(Task& task, NodeIndex node, Time now) {
  Survivor* survivor = task.find_survivor(node);
  BULKHEAD_CHECK(survivor != nullptr, "node {} is no survivor of pair {}", node, task.pair_id);
  zone_.get_node(survivor->peer).missed_pair_ids.erase(task.pair_id);
  task.survivors.erase(survivor);
  if (task.assignment && task.assignment->source == node) {
    if (task.is_cutting_over()) task.move.reset();
    clear_assignment(task, now);
  }
}

void TaskTracker::apply_copies(Node& node, const pb::NodeReport& report, Time now) {
  NodeReports& reports = get_reports(node.index);
  std::vector<Copy> updates;
  updates.reserve(report.copies_size());
  for (const pb::CopyReport& copy : report.copies()) {
    updates.push_back({PairId(copy.volume_id()), std::make_unique<pb::CopyReport>(copy),
                       copy.state() == pb::CopyReport::CUTTING_OVER});
  }
  const auto follow_change = [&](const Copy* previous, const Copy* current) {
    reports.settled_version.reset();
    reports.changed_copy_ids.push_back((current != nullptr ? current : previous)->pair_id);
    const auto set_lag = [&](const Copy& copy, std::optional<std::uint64_t> bytes) {
      if (Node* target = zone_.find_node(NodeId(copy.report->target_node_id())))
        ZoneMap::set_candidate_lag(*target, copy.pair_id, bytes);
    };
    if (previous != nullptr && !is_copy_in_progress(*previous->report))
      set_lag(*previous, std::nullopt);
    if (current != nullptr && !is_copy_in_progress(*current->report)) {
      set_lag(*current, estimate_lag_bytes(*current->report));
    }
  };
  apply_list(reports.copies, std::move(updates),
             report.has_changes() ? &report.changes().removed_copy_ids() : nullptr, follow_change);
  if (reports.settled_version != ledger_.get_version(node.index))
    follow_copies(node, !report.has_changes() || now >= reports.review_at, now);
  reports.followed_number = report.applied_grants_number();
}

// Both the grants and the copies are sorted by pair id. A storm's reports are frequent, and looking
// a task up is what costs, so only a review visits those that have no news.
void TaskTracker::follow_copies(Node& node, bool is_review_due, Time now) {
  NodeReports& reports = get_reports(node.index);
  if (is_review_due) reports.review_at = now + kReportInterval * 4 / 5;
  std::vector<PairId> changed_ids = std::exchange(reports.changed_copy_ids, {});
  std::ranges::sort(changed_ids);
  const auto has_news = [&](PairId pair_id) {
    return std::ranges::binary_search(changed_ids, pair_id);
  };
  bool is_settled = ledger_.is_version_applied(node.index);
  std::vector<PairId> due_ids;
  std::vector<std::pair<NodeIndex, Copy*>> due_grants;  // The target, and the copy or null.
  auto copy = reports.copies.begin();
  for (const GrantLedger::Entry& entry : ledger_.get_entries(node.index)) {
    const Grant& grant = entry.grant;
    if (grant.is_for_rejoin || !ledger_.is_applied(entry)) continue;
    while (copy != reports.copies.end() && copy->pair_id < grant.pair_id) ++copy;
    const bool has_copy = copy != reports.copies.end() && copy->pair_id == grant.pair_id;
    if (has_copy && copy->is_settled && grant.purpose == pb::CopyGrant::STANDBY) continue;
    if (is_review_due || entry.first_number > reports.followed_number || has_news(grant.pair_id)) {
      due_ids.push_back(grant.pair_id);
      due_grants.emplace_back(grant.target, has_copy ? &*copy : nullptr);
      if (has_copy) prefetch_object(copy->report.get());
    } else {
      is_settled = false;
    }
  }
  prefetch_tasks(due_ids);
  for (std::size_t index = 0; index < due_ids.size(); ++index) {
    const auto [target, due_copy] = due_grants[index];
    Task* task = queue_.find_task(due_ids[index]);
    if (task == nullptr || !task->is_assigned_to(node.index, target)) {
      is_settled = false;
    } else if (due_copy == nullptr ||
               due_copy->report->target_node_id() != zone_.get_node(target).id) {
      is_settled = false;
      handle_copy_end(*task, now);
    } else {
      due_copy->is_settled = task->is_standby() && !is_copy_in_progress(*due_copy->report);
      is_settled &= due_copy->is_settled;
      apply_progress(*task, *due_copy->report, now);
    }
  }
  for (const Copy& other : reports.copies) {
    if (!other.is_cutting_over) continue;
    is_settled = false;
    if (is_review_due || has_news(other.pair_id)) adopt_cutover(node, *other.report, now);
  }
  reports.settled_version =
      is_settled ? std::optional(ledger_.get_version(node.index)) : std::nullopt;
}

// A new assignment may continue a copy whose report will not change.
void TaskTracker::unsettle_copy(NodeIndex source, PairId pair_id) {
  NodeReports& reports = get_reports(source);
  const auto copy = std::ranges::lower_bound(reports.copies, pair_id, {}, &Copy::pair_id);
  reports.settled_version.reset();
  if (copy == reports.copies.end() || copy->pair_id != pair_id) return;
  copy->is_settled = false;
  reports.changed_copy_ids.push_back(pair_id);
}

void TaskTracker::apply_progress(Task& task, const pb::CopyReport& copy, Time now) {
  if (admission_.has_better_source(task, task.assignment->source)) {
    clear_assignment(task, now);
    return update_task(task, now);
  }
  const bool is_cutting_over = copy.state() == pb::CopyReport::CUTTING_OVER;
  if (!is_cutting_over && copy.state() != pb::CopyReport::COPYING &&
      copy.state() != pb::CopyReport::CAUGHT_UP) {
    return handle_copy_failure(task, copy.state(), now);
  }
  Assignment& assignment = *task.assignment;
  auto stream = std::tie(assignment.stream_state, assignment.written_bytes_per_second);
  const std::tuple new_stream(copy.stream_state(), std::min(copy.written_bytes_per_second(), kTiB));
  const bool has_stream_changed = task.is_standby() && stream != new_stream;
  stream = new_stream;
  assignment.usable_rate = copy.usable_bytes_per_second();
  assignment.is_comparing = copy.is_comparing();
  const std::uint64_t previous_bytes = assignment.remaining_bytes;
  // Until the target has listed its chunks the source reports everything, even with a standby.
  if (copy.remaining_bytes() < task.stored_bytes || previous_bytes >= task.stored_bytes) {
    assignment.remaining_bytes = copy.remaining_bytes();
    assignment.initial_bytes = std::max(assignment.initial_bytes, assignment.remaining_bytes);
  }
  const bool has_answered = copy.is_listed() || assignment.remaining_bytes < previous_bytes;
  if (has_answered) {
    has_changed_ |= !std::exchange(assignment.has_target_answered, true);
    task.unreachable_since.reset();
  }
  if (std::exchange(assignment.is_cutting_over, is_cutting_over) != is_cutting_over ||
      (is_cutting_over && assignment.remaining_bytes != previous_bytes)) {
    update_task(task, now);
  } else if ((assignment.remaining_bytes != previous_bytes || has_stream_changed) &&
             !task.blocked_until) {
    queue_.make_ready(task, task.priority);  // The periodic pass takes the new rank into account.
  }
}

// A sealed member must finish its own copy, also if another leader granted it.
void TaskTracker::adopt_cutover(Node& node, const pb::CopyReport& copy, Time now) {
  Task* task = queue_.find_task(PairId(copy.volume_id()));
  if (task == nullptr || task->is_cutting_over()) return;
  const Survivor* survivor = task->find_survivor(node.index);
  const Node& target = zone_.intern_node(NodeId(copy.target_node_id()));
  if (survivor == nullptr || !target.is_reporting ||
      admission_.has_better_source(*task, node.index) ||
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
  const Time retry_at = now + get_backoff(++task.failure_count);
  std::erase_if(task.exclusions, [&](const Exclusion& item) { return item.expires_at <= now; });
  const bool is_link_down =
      state == pb::CopyReport::TARGET_UNREACHABLE &&
      !zone_.get_node(assignment.source).can_reach(zone_.get_node(assignment.target));
  task.exclusions.push_back({assignment.source, assignment.target, retry_at, is_link_down});
  task.retry_reason =
      state == pb::CopyReport::TARGET_FULL ? WaitReason::kNoSpace : WaitReason::kRetryDelay;
  const KeptCopy* kept_copy = zone_.get_node(assignment.target).find_kept_copy(task.pair_id);
  const bool is_last_resort_target = assignment.target == assignment.replaced ||
                                     (task.is_degraded() && kept_copy != nullptr &&
                                      kept_copy->content != pb::KeptCopyReport::RELEASABLE);
  if (is_last_resort_target && state == pb::CopyReport::TARGET_FULL)
    task.retry_reason = WaitReason::kKeptCopy;
  if (state == pb::CopyReport::TARGET_UNREACHABLE) {
    task.retry_reason = WaitReason::kConnectionFailed;
    if (task.is_standby() && !task.unreachable_since) task.unreachable_since = now;
    if (Survivor* survivor = task.find_survivor(assignment.source)) ++survivor->failure_count;
    if (!zone_.get_node(assignment.source).is_impaired) {
      ZoneMap::record_connection_failure(zone_.get_node(assignment.target), now);
    } else if (zone_.get_node(admission_.choose_route(task).source).is_impaired) {
      task.retry_at = retry_at;  // Another target would not help, and other tasks get their turn.
    }
  }
  clear_assignment(task, now);
  update_task(task, now);
}

// The source has no copy for a grant that it has applied: the copy is over, or the grant is void.
void TaskTracker::handle_copy_end(Task& task, Time now) {
  Survivor* survivor = task.find_survivor(task.assignment->source);
  task.delay_retry(
      WaitReason::kRetryDelay,
      now + (survivor == nullptr ? kReportTimeout : get_backoff(survivor->failure_count++)));
  task.move.reset();
  clear_assignment(task, now);
  update_task(task, now);
}

bool TaskTracker::add_move(const ReportedReplica& replica, const Move& move, Time now) {
  Task& task = queue_.intern_task(replica.pair_id);
  if (task.is_degraded() || task.is_cutting_over() ||
      (task.move &&
       std::tie(task.move->priority, task.move->reason) <= std::tie(move.priority, move.reason))) {
    return false;
  }
  clear_assignment(task, now);
  task.tenant = replica.tenant;
  task.rules = replica.rules;
  task.degraded_at = now;
  task.move = move;
  task.follow_replica(replica);
  // The member that leaves may lack snapshots of the source.
  if (const ReportedReplica* source = zone_.get_node(move.source).find_replica(replica.pair_id))
    task.pinned_bytes = source->pinned_bytes;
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
  const bool is_in_place = assignment.target == assignment.replaced;
  BULKHEAD_CHECK(
      (!is_in_place || task.is_degraded()) && target.rack != zone_.get_node(assignment.source).rack,
      "node {:016x} is a member of pair {}, or in its source's rack", target.id, task.pair_id);
  task.assignment = assignment;
  task.assignment->target_health = target.reported_health;
  unsettle_copy(assignment.source, task.pair_id);
  if (is_in_place) return;
  count_lost_member(task);
  const bool reserves_space = !task.is_standby() || task.rules.has_reserved_standby();
  const Candidate* candidate = target.find_candidate(task.pair_id);
  // An unreserved standby holds none of the space that a move needs.
  if (reserves_space && (candidate == nullptr || (candidate->is_standby && !task.is_degraded()))) {
    zone_.reserve_space(
        target, task.pair_id, task.get_occupied_bytes(), now,
        task.is_standby() ? SpaceAccount::Purpose::kStandby : SpaceAccount::Purpose::kMember);
  }
}

void TaskTracker::count_lost_member(const Task& task) {
  if (task.is_degraded() && !zone_.get_node(task.assignment->replaced).is_replaced()) {
    admission_.add_lost_member(task.pair_id, task.assignment->replaced);
  }
}

void TaskTracker::clear_assignment(Task& task, Time now) {
  if (!task.assignment) return;
  const Assignment assignment = *std::exchange(task.assignment, std::nullopt);
  has_changed_ = true;
  // A copy that ended by cutover may be in no report of its target yet.
  if (task.is_excluded(assignment.source, assignment.target, now)) {
    zone_.release_space(zone_.get_node(assignment.target), task.pair_id);
  } else if (assignment.purpose != pb::CopyGrant::STANDBY) {
    zone_.get_groups().expect_member(task.pair_id, task.rules, assignment.target, assignment.source,
                                     now);
  }
}

void TaskTracker::update_task(Task& task, Time now) {
  if (!task.is_degraded() && !task.move) {
    clear_assignment(task, now);
    return queue_.remove_task(task);
  }
  const Priority priority = admission_.get_priority(task);
  task.route = admission_.choose_route(task);
  task.missing_bytes = task.stored_bytes;
  if (const auto delay = admission_.get_delay(task, priority, now); delay.until > now) {
    has_changed_ |= task.links.rank.has_value();
    return queue_.block_task(task, priority, delay.reason, delay.until);
  }
  for (const NodeIndex index : zone_.find_copy_holders(task.pair_id)) {
    const Node& holder = zone_.get_node(index);
    if (!holder.is_reporting) continue;
    task.missing_bytes = std::min(task.missing_bytes, task.estimate_missing_bytes(holder));
  }
  queue_.make_ready(task, priority);
  has_changed_ = true;
}

// No single event ends a lack of space or of targets, so these tasks poll. Each poll updates the
// task twice.
void TaskTracker::defer_task(Task& task, WaitReason reason, std::size_t poll_cost, Time now) {
  const Duration delay = task.exclusions.empty() ? kReportInterval : kCheckInterval;
  const std::size_t task_count =
      task.is_standby() ? queue_.get_size() : queue_.get_size_without_standbys();
  queue_.block_task(task, task.priority, reason,
                    now + delay + get_work_interval(2 * poll_cost * task_count));
}

void TaskTracker::wake_tasks(Time now) {
  const RecoveryQueue::BlockedTasks& blocked = queue_.get_blocked_tasks();
  for (std::size_t count = 0; count < kMaxItemsPerTurn; ++count) {
    if (blocked.empty() || blocked.begin()->first.first > now) return;
    update_task(*blocked.begin()->second, now);
  }
}

}  // namespace bulkhead::placement
