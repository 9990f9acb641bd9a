#include "placement/scheduler.h"

#include <algorithm>

#include "common/injected_bug.h"
#include "common/saturating.h"
#include "protocol/error.h"
#include "protocol/segment_layout.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

// Rejoins come first, but one that cannot finish must not starve the copy that would replace it.
constexpr double kMaxRejoinFraction = 0.75;
// The tasks of a silent node wait this long for it to reconnect. Its grants expire as usual.
constexpr Duration kTaskRetentionTime = std::chrono::seconds(5);
// The entries whose figures the zone's nodes may refresh in a second.
constexpr double kFigureRate = 50'000;
// A degraded pair counts as this many entries, so that figures wait for the end of a storm.
constexpr std::size_t kFiguresPerDegradedPair = 64;

// With more waiting writers, work that none of them needs yields the processor.
constexpr std::size_t kStormWriterCount = 2000;
// Periodic work that has just changed nearly nothing is repeated this many times more slowly.
constexpr std::size_t kQuietFactor = 6;

// The rest of a report still shows that the node is up, and what it has confirmed.
pb::NodeReport remove_changes(pb::NodeReport report) {
  report.clear_inventory();
  report.clear_candidates();
  report.mutable_changes()->clear_removed_candidate_ids();
  return report;
}

Policy make_naive(Policy policy) {
  policy.isolated_hold_down = policy.correlated_hold_down = policy.long_hold_down =
      policy.reconnect_timeout = {};
  policy.is_shortest_first = policy.is_writer_first = false;
  policy.writer_reserve = 0;
  return policy;
}

}  // namespace

Scheduler::Scheduler(const Policy& policy, std::uint64_t seed, Time elected_at)
    : is_naive_(is_bug_injected("naive_recovery") && !is_bug_injected("keep_budget")),
      policy_(is_bug_injected("naive_recovery") ? make_naive(policy) : policy),
      ledger_(std::mt19937_64(seed)() >> 1),
      selector_(zone_, policy_, seed),
      standby_hold_down_(zone_, queue_, policy_, elected_at),
      advanced_at_(elected_at),
      last_degraded_at_(elected_at),
      next_check_at_(elected_at),
      next_moves_at_(elected_at),
      next_sweep_step_at_(elected_at + kInventoryTimeout),
      next_plan_at_(elected_at),
      next_foreground_plan_at_(elected_at) {
  if (!is_bug_injected("skip_grant_wait")) {
    grants_start_at_ = elected_at + add_clock_drift(kGrantTerm);
  }
}

void Scheduler::set_settings(const Settings& settings, Time now) {
  const std::pair previous_limits{get_budget(), get_copy_limit()};
  std::set<PairId> pair_ids = std::exchange(settings_, settings).prioritized_volume_ids;
  pair_ids.insert(settings.prioritized_volume_ids.begin(), settings.prioritized_volume_ids.end());
  for (const PairId pair_id : pair_ids) {
    const std::uint64_t pair_count = pair_id % kMaxSegmentCount == 0 ? kMaxSegmentCount : 1;
    for (std::uint64_t index = 0; index < pair_count; ++index) {
      if (Task* task = queue_.find_task(pair_id + index)) tracker_.update_task(*task, now);
    }
  }
  zone_.set_server_modes(settings.server_modes);
  if (zone_.set_overcommit_ratio(settings.overcommit_ratio) ||
      previous_limits != std::pair{get_budget(), get_copy_limit()}) {
    // Every node is told of the ratio and of its standing rejoin rate at once.
    for (const Node& node : zone_.get_nodes()) {
      if (node.is_reporting) outbox_.try_emplace(node.index);
    }
  }
  are_limits_outdated_ = true;
  next_moves_at_ = now;
}

void Scheduler::set_registered_nodes(std::span<const pb::NodeDescription> descriptions) {
  zone_.set_registered_nodes(descriptions);
  are_limits_outdated_ = true;
}

void Scheduler::add_totals(const Totals& totals) {
  totals_.copied_bytes += totals.copied_bytes;
  totals_.rejoin_bytes += totals.rejoin_bytes;
}

NodeIndex Scheduler::add_node(const pb::NodeDescription& description) {
  are_limits_outdated_ = true;
  Node& node = zone_.describe_node(description);
  node.has_session = true;
  grant_encoder_.begin_session(node.index);
  return node.index;
}

void Scheduler::handle_report(NodeIndex index, const pb::NodeReport& report, Time now) {
  Node& node = zone_.get_node(index);
  retained_nodes_.erase(index);
  if (sequencer_.accept_report(index, report)) {
    apply_report(node, report, now);
    tracker_.apply_report(node, report, now);
  } else {
    apply_report(node, remove_changes(report), now);
  }
  standbys_.evict_standbys(node, now);
  // A standby that a cutover has used is replaced as soon as both members have reported that. A
  // storm leaves that to the sweep.
  if (queue_.get_demand().waiting_writer_count > kStormWriterCount) return;
  for (const PairId pair_id : zone_.get_changed_pairs()) {
    standbys_.review_pair(node, *node.find_replica(pair_id), now);
  }
}

void Scheduler::apply_report(Node& node, const pb::NodeReport& report, Time now) {
  const NodeIndex index = node.index;
  const std::vector<NodeIndex> previously_unreachable = node.unreachable_nodes;
  zone_.apply_report(node, report, now);
  for (const NodeIndex other : node.unreachable_nodes) {
    if (!std::ranges::binary_search(previously_unreachable, other) &&
        zone_.get_node(other).is_reporting) {
      outbox_[other].suspected_node_ids.insert(node.id);
    }
  }
  ledger_.confirm_grants(index, report.applied_grants_number());
  are_limits_outdated_ |= rejoins_.apply_report(node, report);
  are_limits_outdated_ |= snapshots_.set_needed_rate(index, report.needed_snapshot_rate());
  count_bytes(index, report);
}

void Scheduler::count_bytes(NodeIndex index, const pb::NodeReport& report) {
  if (index >= node_totals_.size()) node_totals_.resize(index + 1);
  const Totals current{report.copied_bytes_total(), report.rejoin_bytes_total()};
  // What a node sent before its first report belongs to an earlier leader.
  const Totals previous = std::exchange(node_totals_[index], current).value_or(current);
  const bool has_restarted =
      current.copied_bytes < previous.copied_bytes || current.rejoin_bytes < previous.rejoin_bytes;
  add_totals(has_restarted ? current
                           : Totals{current.copied_bytes - previous.copied_bytes,
                                    current.rejoin_bytes - previous.rejoin_bytes});
  if (index >= node_wire_bytes_.size()) node_wire_bytes_.resize(index + 1);
  const std::uint64_t wire_bytes =
      report.has_copy_wire_bytes_total() ? report.copy_wire_bytes_total() : current.copied_bytes;
  link_share_.add_sent_bytes(subtract_saturating(
      wire_bytes, std::exchange(node_wire_bytes_[index], wire_bytes).value_or(wire_bytes)));
}

void Scheduler::handle_disconnect(NodeIndex index, Time now) {
  Node& node = zone_.get_node(index);
  node.has_session = false;
  if (!node.is_reporting) return;
  handle_silence(node, now);
}

void Scheduler::handle_silence(Node& node, Time now) {
  zone_.mark_silent(node, now);
  retained_nodes_.insert(node.index);
  rejoins_.remove_reports(node);
  snapshots_.set_needed_rate(node.index, 0);
  are_limits_outdated_ = true;
}

Result<pb::Placed> Scheduler::place_volume(const pb::PlaceVolume& request, Time now) {
  if (request.has_new_holders()) return placer_.place_origin(request, now);
  BULKHEAD_ASSIGN_OR_RETURN(pair, placer_.place_volume(request, now));
  for (const NodeIndex index : pair) standbys_.evict_standbys(zone_.get_node(index), now);
  pb::Placed placed;
  placed.set_primary_node_id(zone_.get_node(pair[0]).id);
  placed.set_mirror_node_id(zone_.get_node(pair[1]).id);
  return placed;
}

Status Scheduler::reserve_growth(const pb::ReserveGrowth& request, Time now) {
  const auto pair = placer_.reserve_growth(request, now);
  if (absl::IsResourceExhausted(pair.status()) && move_for_growth(request, now)) {
    return add_reason(
        absl::UnavailableError("the volume is moving to servers with room for its new "
                               "size; repeat the resize until it succeeds"),
        pb::Error::OPERATION_PENDING);
  }
  BULKHEAD_RETURN_IF_ERROR(pair.status());
  for (const NodeIndex index : *pair) standbys_.evict_standbys(zone_.get_node(index), now);
  return {};
}

// One member moves at a time, and none unless both will find room.
bool Scheduler::move_for_growth(const pb::ReserveGrowth& request, Time now) {
  const PairId pair_id(request.volume_id());
  if (const Task* task = queue_.find_task(pair_id);
      task != nullptr && task->assignment && !task->is_standby()) {
    return task->size_bytes >= request.size_bytes();
  }
  const Node* member = placer_.find_member_to_move(request);
  const ReportedReplica* replica = member == nullptr ? nullptr : member->find_replica(pair_id);
  if (replica == nullptr) return member != nullptr && member->inventory_at;
  moves_.move_replica(*member, *replica,
                      {.priority = Priority::kMove,
                       .reason = MoveReason::kResize,
                       .final_size_bytes = request.size_bytes()},
                      now);
  return true;
}

void Scheduler::move_volume(const pb::MoveVolume& request, Time now) {
  for (const Node& node : zone_.get_nodes()) {
    if (node.get_server_name() != request.server_name()) continue;
    for (const ReportedReplica& replica : node.replicas) {
      if (replica.rules.get_volume_id(replica.pair_id) != request.volume_id()) continue;
      moves_.move_replica(node, replica, {Priority::kMove, MoveReason::kRequested}, now);
    }
  }
}

Time Scheduler::advance(Time now, Duration receive_delay) {
  exposure_seconds_ += static_cast<double>(queue_.get_demand().degraded_count) *
                       to_seconds(now - std::exchange(advanced_at_, now));
  if (now >= next_check_at_) check_nodes(now, receive_delay);
  if (grants_start_at_ && now >= *grants_start_at_) {
    grants_start_at_.reset();
    are_limits_outdated_ = true;
  }
  are_limits_outdated_ |= snapshots_.set_writers_waiting(queue_.has_ready_task(Priority::kWriter));
  if (are_limits_outdated_) update_limits();
  // Reports may name nodes that were never described. Their caps are 0.
  limits_.node_caps.resize(zone_.get_nodes().size());
  if (now >= next_moves_at_ && !policy_.is_stand_in) plan_moves(now);
  for (const NodeIndex index : sequencer_.request_full_reports(now)) outbox_.try_emplace(index);
  // A sweep would take the standbys on the waiting nodes for missing.
  if (now >= next_sweep_step_at_ && !sequencer_.has_waiting_nodes()) sweep_nodes(now);
  tracker_.follow_nodes(now);
  // Only just before a pass, so that no task is ready without a known reason to wait.
  if (now >= get_next_plan_time()) tracker_.wake_tasks(now);
  if (tracker_.take_change()) mark_plan_outdated();
  if (is_plan_outdated_ && now >= next_plan_at_) {
    plan_copies(/*includes_background=*/true, now);
  } else if (is_foreground_plan_outdated_ && now >= get_next_plan_time()) {
    plan_copies(/*includes_background=*/false, now);
  }
  ledger_.raise_rates(limits_);

  Time next_time = std::min(next_check_at_, grants_start_at_.value_or(Time::max()));
  if (tracker_.has_outdated_tasks()) next_time = now;
  if (is_plan_outdated_) next_time = std::min(next_time, next_plan_at_);
  if (is_foreground_plan_outdated_) next_time = std::min(next_time, get_next_plan_time());
  if (const auto& blocked = queue_.get_blocked_tasks(); !blocked.empty()) {
    next_time = std::min(next_time, std::max(blocked.begin()->first.first, get_next_plan_time()));
  }
  return next_time;
}

void Scheduler::check_nodes(Time now, Duration receive_delay) {
  std::size_t item_count = 0;
  std::size_t entry_count = 0;
  for (const Node& node : zone_.get_nodes()) {
    entry_count +=
        node.replicas.size() + node.candidates.size() + tracker_.count_copies(node.index);
    item_count += 1 + node.unreachable_nodes.size() / 8;  // A link is only a counter.
    // By then the node's grants have expired too.
    if (node.is_reporting && now - *node.reported_at > kGrantTerm + receive_delay) {
      handle_silence(zone_.get_node(node.index), now);
    }
  }
  entry_count += kFiguresPerDegradedPair * queue_.get_demand().degraded_count;
  figure_interval_ = from_seconds(static_cast<double>(entry_count) / kFigureRate);
  absl::erase_if(retained_nodes_, [&](NodeIndex index) {
    const Node& node = zone_.get_node(index);
    if (now - *node.reported_at < kTaskRetentionTime + receive_delay) return false;
    tracker_.withdraw_reports(node, now);
    return true;
  });
  next_check_at_ = now + std::max(kCheckInterval, get_work_interval(item_count));
  zone_.refresh_health(now, receive_delay);
  standby_hold_down_.update(now);
  // Progress has changed the ranks, and standbys need other rates.
  if (queue_.get_size() > queue_.get_blocked_tasks().size()) mark_plan_outdated();
  ledger_.expire_grants(now);
  link_share_.update_share(planner_.get_exhausted_rate(), now);
}

void Scheduler::plan_copies(bool includes_background, Time now) {
  if (next_slice_.index == 0) {
    next_slice_.count =
        std::clamp<std::size_t>(1 + queue_.get_demand().standby_count / policy_.standbys_per_slice,
                                1, std::max(zone_.get_server_count(), 1UL));
  }
  const auto slice = includes_background ? std::optional(next_slice_) : std::nullopt;
  std::vector<Grant> plan = planner_.plan_copies(limits_, link_share_.get_share(), slice, now);
  for (const Grant& grant : plan) {
    // Evictions would change tasks during the pass.
    if (grant.purpose != pb::CopyGrant::STANDBY) {
      standbys_.evict_standbys(zone_.get_node(grant.target), now);
    }
  }
  plan.insert(plan.begin(), rejoin_plan_.begin(), rejoin_plan_.end());
  // The candidate of a copy without a grant expires, and with it what has been copied.
  const auto should_pause = [this](const Grant& grant) {
    const Task* task = queue_.find_task(grant.pair_id);
    return task != nullptr && task->is_assigned_to(grant.source, grant.target) &&
           task->assignment->replaced == grant.replaced &&
           (task->assignment->has_target_answered ||
            task->assignment->remaining_bytes < task->stored_bytes);
  };
  const std::size_t grant_count = ledger_.set_plan(std::move(plan), should_pause, slice);
  is_foreground_plan_outdated_ = false;
  // The ledger reads the other grants of each source too, which costs far less than planning them.
  next_foreground_plan_at_ =
      now + get_work_interval(planner_.get_foreground_cost() + grant_count / 64);
  if (!slice) return;
  next_slice_.index = (slice->index + 1) % slice->count;
  is_plan_outdated_ = next_slice_.index != 0;
  const bool is_quiet = slice->count > 1 &&
                        queue_.get_size() == queue_.get_demand().standby_count &&
                        ledger_.get_pending_raise_count() < planner_.get_pass_cost() / 100;
  next_plan_at_ = now + get_work_interval(planner_.get_pass_cost() * (is_quiet ? kQuietFactor : 1));
}

// A pass over a slice of the standbys is long, and therefore rare. Waiting writers get
// passes in between, which leave the background grants as they are.
Time Scheduler::get_next_plan_time() const {
  if (!queue_.has_ready_task(Priority::kWriter)) return next_plan_at_;
  return std::min(next_plan_at_, next_foreground_plan_at_);
}

void Scheduler::plan_moves(Time now) {
  next_moves_at_ = now + kReportInterval + get_work_interval(moves_.get_moves().size());
  moves_.refresh_moves(now);
  evacuator_.cancel_needless_moves(now);
  evacuator_.evacuate_nodes(now);
  evacuator_.evacuate_nodes_without_controller(now);
  standbys_.evict_copies_of_draining_nodes(now);
  reboots_.plan_moves(now);
  evacuator_.separate_racks(now);
  evacuator_.make_room(now);
  // The caller may have given up on these, and asks again if it has not.
  for (const MoveReason reason : {MoveReason::kResize, MoveReason::kRequested}) {
    for (const PairId pair_id : moves_.list_moves(reason)) {
      const Task& task = moves_.get_task(pair_id);
      if (task.blocked_until && !task.cleared_target &&
          now - task.degraded_at > policy_.correlated_hold_down) {
        moves_.cancel_move(pair_id, now);
      }
    }
  }
  if (queue_.get_demand().degraded_count > 0) last_degraded_at_ = now;
  moves_.cancel_background_moves(/*keeps_ready_moves=*/settings_.is_rebalancing_enabled, now);
}

// What depends on every inventory is decided a few nodes at a time.
void Scheduler::sweep_nodes(Time now) {
  if (swept_count_ == 0) next_sweep_at_ = now + kInventoryTimeout;
  const std::uint64_t update_count = queue_.get_update_count();
  std::size_t item_count = 0;
  while (swept_count_ < zone_.get_nodes().size() && item_count < kMaxItemsPerTurn) {
    Node& node = zone_.get_node(swept_count_++);
    item_count += 1 + node.replicas.size() + standbys_.review_node(node, may_rebalance(now), now);
    if (policy_.is_stand_in) continue;
    if (node.is_reporting) item_count += evacuator_.separate_spread_groups(node, now);
    evacuator_.survey_sizes(node);
    if (!may_rebalance(now)) continue;
    item_count += spreader_.spread_pairs(node, now);
    rebalancer_.balance_primaries(node, now);
  }
  // The first sweep only surveys for the second, and in a storm the writers need the processor.
  const bool is_unhurried = (has_swept_ && queue_.get_update_count() == update_count) ||
                            queue_.get_demand().waiting_writer_count > kStormWriterCount;
  next_sweep_step_at_ = now + get_work_interval(item_count * (is_unhurried ? kQuietFactor : 1));
  if (swept_count_ == zone_.get_nodes().size()) finish_sweep(now);
}

void Scheduler::finish_sweep(Time now) {
  swept_count_ = 0;
  has_swept_ = true;
  if (standbys_.finish_sweep()) return;
  next_sweep_step_at_ = std::max(next_sweep_step_at_, next_sweep_at_);
  if (limits_.zone_peak_rate == 0 || policy_.is_stand_in) return;
  evacuator_.move_relayed_pairs(now);
  evacuator_.free_snapshot_space(now);
  evacuator_.end_overcommitments(now);
  if (!may_rebalance(now)) return;
  evacuator_.gather_spare(now);
  rebalancer_.balance_space(now);
}

bool Scheduler::may_rebalance(Time now) const {
  return settings_.is_rebalancing_enabled && limits_.zone_peak_rate > 0 &&
         now - last_degraded_at_ >= policy_.rebalance_delay;
}

void Scheduler::update_limits() {
  are_limits_outdated_ = false;
  mark_plan_outdated();
  const std::uint64_t budget = get_budget();
  const std::uint64_t copy_limit = get_copy_limit().value_or(budget);
  rejoins_.set_budget(budget, copy_limit);
  rejoin_share_ = rejoins_.sum_standing_peak_rates();
  limits_.total_peak_rate =
      is_naive_ ? kMaxVolumeSize * kKiB : subtract_saturating(budget, rejoin_share_);
  if (grants_start_at_) limits_.total_peak_rate = 0;

  rejoin_plan_ = rejoins_.plan_grants(scale_rate(limits_.total_peak_rate, kMaxRejoinFraction));
  limits_.zone_peak_rate = limits_.total_peak_rate;
  for (const Grant& grant : rejoin_plan_) limits_.zone_peak_rate -= get_peak_rate(grant.rate);
  if (!is_naive_) {
    limits_.zone_peak_rate = settings_.is_paused ? 0 : std::min(limits_.zone_peak_rate, copy_limit);
  }
  std::ranges::copy(snapshots_.plan_grants(limits_), std::back_inserter(rejoin_plan_));

  update_node_caps();
}

void Scheduler::update_node_caps() {
  zone_.sum_server_bandwidths();
  limits_.node_caps.clear();
  limits_.links.clear();
  absl::flat_hash_map<std::uint32_t, NodeIndex> links_by_server;
  for (const Node& node : zone_.get_nodes()) {
    limits_.node_caps.push_back(
        scale_rate(node.server_bandwidth, is_naive_ ? 1 : settings_.server_cap));
    limits_.links.push_back(node.is_registered
                                ? links_by_server.try_emplace(node.server, node.index).first->second
                                : node.index);
  }
}

std::uint64_t Scheduler::resolve_rate(const Budget& rate) const {
  return rate.is_fraction ? scale_rate(zone_.get_bandwidth(), rate.value)
                          : static_cast<std::uint64_t>(rate.value);
}

std::optional<std::uint64_t> Scheduler::get_copy_limit() const {
  if (!settings_.copy_limit) return std::nullopt;
  return resolve_rate(*settings_.copy_limit);
}

std::vector<NodeIndex> Scheduler::take_changed_nodes() {
  std::vector<NodeIndex> nodes;
  // Evictions go out first, so that they precede the copies that need the space.
  for (auto& [index, commands] : outbox_) {
    if (!std::exchange(commands.is_announced, true)) nodes.push_back(index);
  }
  const auto command_count = std::ssize(nodes);
  for (const NodeIndex index : ledger_.take_changed_sources()) {
    if (!std::binary_search(nodes.begin(), nodes.begin() + command_count, index)) {
      nodes.push_back(index);
    }
  }
  return nodes;
}

void Scheduler::issue_grants(NodeIndex index, std::uint64_t report_number, Time received_at,
                             pb::Grants& grants) {
  grants.set_number(ledger_.issue_grants(index, received_at + add_clock_drift(kGrantTerm)));
  grants.set_report_number(report_number);
  grants.set_has_degraded_list(tracker_.has_degraded_list(index));
  if (settings_.overcommit_ratio > 1) grants.set_overcommit_ratio(settings_.overcommit_ratio);
  grants.set_is_relay_stopped(get_budget() == 0);
  grants.set_standing_rejoin_rate(rejoins_.get_standing_rate(zone_.get_node(index)));
  grants.set_figure_interval_ms(to_milliseconds(figure_interval_));
  sequencer_.fill_grants(index, grants);
  grant_encoder_.encode_grants(index, sequencer_.takes_changes(index), grants);
  if (const auto entry = outbox_.extract(index)) {
    const NodeCommands& commands = entry.mapped();
    grants.mutable_evicted_volume_ids()->Add(commands.evicted_volume_ids.begin(),
                                             commands.evicted_volume_ids.end());
    grants.mutable_role_swap_volume_ids()->Add(commands.role_swap_volume_ids.begin(),
                                               commands.role_swap_volume_ids.end());
    grants.mutable_suspected_node_ids()->Add(commands.suspected_node_ids.begin(),
                                             commands.suspected_node_ids.end());
  }
}

}  // namespace bulkhead::placement
