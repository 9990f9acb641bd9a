#include "controller/nodes/witness_releaser.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "common/injected_bug.h"
#include "controller/state/etcd_keys.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 100ms;
constexpr std::size_t kMaxItemsPerTick = 16'000;
// A timeout starts after this long even if most peers are still away.
constexpr Duration kMaxStartDelay = 2min;

bool can_fail_together(const pb::NodeDescription& left, const pb::NodeDescription& right) {
  const auto is_same_label = [](const std::string& first, const std::string& second) {
    return !first.empty() && absl::EqualsIgnoreCase(first, second);
  };
  return left.member().server_name() == right.member().server_name() ||
         is_same_label(left.rack(), right.rack()) || is_same_label(left.domain(), right.domain());
}

}  // namespace

WitnessReleaser::WitnessReleaser(Runtime& runtime, LeaderElection& election, ZoneState& zone,
                                 NodeService& nodes)
    : runtime_(runtime), election_(election), zone_(zone), nodes_(nodes), timer_(runtime) {
  timer_.start(kTickInterval, [this] { run_tick(); });
}

void WitnessReleaser::handle_call(const AdminCallPointer& call) {
  const pb::WitnessRequest& request = call->get_request().witness();
  if (request.has_timeout_ms()) return set_timeout(call);
  if (request.release_awaited()) return release_awaited(call);
  election_.confirm_leadership([this, call](bool is_confirmed) {
    pb::ControllerReply reply;
    reply.mutable_witness()->set_timeout_ms(to_milliseconds(zone_.witness_timeout));
    if (is_confirmed) call->send_reply(reply);
  });
}

void WitnessReleaser::set_timeout(const AdminCallPointer& call) {
  const Duration timeout = to_duration(call->get_request().witness().timeout_ms());
  if (timeout != Duration::zero()) {
    if (Status status = check_zone(); !status.ok()) return call->send_reply(status);
  }
  if (std::exchange(is_storing_timeout_, true)) {
    return call->send_reply(
        absl::UnavailableError("another change of the witness timeout is under way: retry"));
  }
  zone_.writer.write(RecordWriter::Priority::kRequest,
                     {kWitnessTimeoutKey, std::to_string(to_milliseconds(timeout))},
                     [this, call, timeout] {
                       is_storing_timeout_ = false;
                       zone_.witness_timeout = timeout;
                       pb::ControllerReply reply;
                       reply.mutable_witness()->set_timeout_ms(to_milliseconds(timeout));
                       call->send_reply(reply);
                     });
}

void WitnessReleaser::release_awaited(const AdminCallPointer& call) {
  if (Status status = check_zone(); !status.ok()) return call->send_reply(status);
  if (release_)
    return call->send_reply(absl::UnavailableError("another release is under way: retry"));
  WaitingPairs pairs;
  for (const auto& [id, node] : zone_.nodes.get_nodes()) pairs.merge(list_waiting_pairs(node));
  for (const auto& [wait, ids] : pairs) {
    if (is_peer_still_down(wait)) continue;
    return call->send_reply(make_error(StatusCode::kUnavailable,
                                       "it is not known yet whether server {} is down: retry",
                                       zone_.nodes.get_server_name(wait.peer_id)));
  }
  start_release(std::move(pairs), call);
}

// Until a rebuild is accepted, a server that has not reported may know of a later pair.
Status WitnessReleaser::check_zone() const {
  if (zone_.needs_rebuild || zone_.may_lack_volumes()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the zone's records may be incomplete: start its servers, and run `bulkhead "
                      "rebuild accept --zone {}` if etcd was lost",
                      zone_.name);
  }
  if (zone_.feature_level >= FeatureLevel::kLevel4) return {};
  return absl::FailedPreconditionError(
      "the request needs feature level 4: finish the zone's upgrade");
}

void WitnessReleaser::run_tick() {
  timer_.start(kTickInterval, [this] { run_tick(); });
  if (release_) return advance_release();
  if (zone_.witness_timeout == Duration::zero() || !check_zone().ok())
    return wait_start_times_.clear();
  WaitingPairs overdue_pairs;
  const auto& nodes = zone_.nodes.get_nodes();
  auto next = nodes.lower_bound(next_node_id_);
  for (std::size_t item_count = 0; next != nodes.end() && item_count < kMaxItemsPerTick; ++next)
    item_count += update_waits(next->second, overdue_pairs);
  next_node_id_ = next != nodes.end() ? next->first : NodeId();
  if (!overdue_pairs.empty()) start_release(std::move(overdue_pairs), nullptr);
}

std::size_t WitnessReleaser::update_waits(const NodeState& node, WaitingPairs& overdue_pairs) {
  const Time now = runtime_.get_time();
  std::map<Wait, Time>& start_times = wait_start_times_[node.get_id()];
  std::map<Wait, Time> previous_times = std::exchange(start_times, {});
  std::size_t item_count = 1 + node.conditions.size();
  for (auto& [wait, ids] : list_waiting_pairs(node)) {
    item_count += zone_.volumes.get_node_usage(wait.node_id).volume_counts_by_peer.size();
    Time started_at = previous_times.try_emplace(wait, now + kMaxStartDelay).first->second;
    if (started_at > now && have_other_peers_returned(wait)) started_at = now;
    // If the release has no effect, the wait starts again.
    if (now - started_at >= zone_.witness_timeout && is_peer_still_down(wait)) {
      overdue_pairs.emplace(wait, std::move(ids));
    } else {
      start_times.emplace(wait, started_at);
    }
  }
  return item_count;
}

WitnessReleaser::WaitingPairs WitnessReleaser::list_waiting_pairs(const NodeState& node) const {
  WaitingPairs pairs;
  if (!node.is_up()) return pairs;
  for (const auto& [id, state] : node.conditions) {
    if (state != pb::ReplicaCondition::UNPROVEN) continue;
    const pb::VolumeRecord* record = zone_.volumes.find(id);
    if (record == nullptr || record->is_deleted() || !is_member(*record, node.get_id())) continue;
    const NodeState* peer = zone_.nodes.find(get_peer_id(*record, node.get_id()));
    if (peer == nullptr || peer->is_up() || peer->record.is_replaced()) continue;
    pairs[{node.get_id(), peer->get_id(), node.record.issued_incarnation(),
           peer->record.issued_incarnation()}]
        .push_back(id);
  }
  return pairs;
}

// While most of them are away, the zone is still starting, and the awaited peer may be too. Those
// that fail together with it do not count: its domain has half of the node's peers.
bool WitnessReleaser::have_other_peers_returned(const Wait& wait) const {
  const pb::NodeDescription& awaited = zone_.nodes.find(wait.peer_id)->record.description();
  std::size_t peer_count = 0;
  std::size_t up_count = 0;
  for (const auto& [id, count] : zone_.volumes.get_node_usage(wait.node_id).volume_counts_by_peer) {
    if (!zone_.nodes.is_in_service(id)) continue;
    const NodeState& peer = *zone_.nodes.find(id);
    if (can_fail_together(peer.record.description(), awaited)) continue;
    ++peer_count;
    if (peer.is_up()) ++up_count;
  }
  return peer_count == 0 || 2 * up_count > peer_count;
}

// If the pair may have formed since the wait began, a survey's watermarks are outdated.
bool WitnessReleaser::is_peer_still_down(const Wait& wait) const {
  const NodeState& peer = *zone_.nodes.find(wait.peer_id);
  return peer.liveness == Liveness::kDown &&
         peer.record.issued_incarnation() == wait.peer_incarnation &&
         zone_.nodes.find(wait.node_id)->record.issued_incarnation() == wait.node_incarnation;
}

void WitnessReleaser::start_release(WaitingPairs pairs, AdminCallPointer call) {
  release_ = {.pairs = std::move(pairs), .call = std::move(call)};
  std::set<NodeId> peer_ids;
  for (const auto& [wait, ids] : release_->pairs) peer_ids.insert(wait.peer_id);
  release_->survey.set_number(++survey_count_);
  release_->survey.mutable_member_node_ids()->Add(peer_ids.begin(), peer_ids.end());
  advance_release();
}

void WitnessReleaser::advance_release() {
  const bool is_cancelled =
      release_->call ? release_->call->is_abandoned() : zone_.witness_timeout == Duration::zero();
  if (is_cancelled) return release_.reset();
  if (release_->phase == Release::Phase::kAwaitingOutcome) return report_outcome();
  if (release_->phase != Release::Phase::kSurveying || !survey_nodes()) return;
  release_->phase = Release::Phase::kConfirmingLeadership;
  // A later leader may have turned the timeout off, or begun a rebuild.
  election_.confirm_leadership([this, number = survey_count_](bool is_confirmed) {
    if (!release_ || number != survey_count_) return;
    release_->phase = Release::Phase::kSurveying;
    const bool is_requested = release_->call || zone_.witness_timeout != Duration::zero();
    if (is_confirmed && is_requested && check_zone().ok()) send_waivers();
  });
}

bool WitnessReleaser::survey_nodes() {
  if (release_->pairs.empty() || is_bug_injected("skip_copy_survey")) return true;
  pb::ControllerToNode message;
  *message.mutable_copy_survey() = release_->survey;
  bool is_complete = true;
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (!zone_.nodes.is_in_service(id) || release_->answered_ids.contains(id)) continue;
    is_complete &= node.liveness == Liveness::kDown;
    // Each session has its own incarnation.
    std::uint64_t& asked_incarnation = release_->asked_incarnations[id];
    if (asked_incarnation != node.record.issued_incarnation() &&
        nodes_.get_channel(id).try_send(message)) {
      asked_incarnation = node.record.issued_incarnation();
    }
  }
  return is_complete;
}

void WitnessReleaser::handle_survey_reply(NodeId sender_id, const pb::CopySurveyReply& reply) {
  if (!release_ || reply.number() != survey_count_) return;
  if (!release_->answered_ids.insert(sender_id).second) return;
  for (const pb::CopyPosition& copy : reply.copies())
    release_->copies.emplace(VolumeId(copy.volume_id()), copy);
}

void WitnessReleaser::send_waivers() {
  for (const auto& [wait, ids] : release_->pairs) {
    if (!is_peer_still_down(wait)) continue;
    pb::ControllerToNode message;
    pb::WitnessWaiver& waiver = *message.mutable_witness_waiver();
    waiver.set_peer_node_id(wait.peer_id);
    for (const VolumeId id : ids) {
      waiver.add_volume_ids(id);
      for (auto [copy, end] = release_->copies.equal_range(id); copy != end; ++copy)
        *waiver.add_copies() = copy->second;
    }
    if (!nodes_.get_channel(wait.node_id).try_send(message)) continue;
    spdlog::warn("{}: {} replicas on server {} no longer wait for server {}",
                 release_->call ? "an operator's release" : "the witness timeout", ids.size(),
                 zone_.nodes.get_server_name(wait.node_id),
                 zone_.nodes.get_server_name(wait.peer_id));
  }
  if (!release_->call) return release_.reset();
  release_->phase = Release::Phase::kAwaitingOutcome;
}

void WitnessReleaser::report_outcome() {
  pb::ControllerReply reply;
  pb::WitnessReply& outcome = *reply.mutable_witness();
  std::set<std::string> server_names;
  for (const auto& [wait, ids] : release_->pairs) {
    const NodeState& node = *zone_.nodes.find(wait.node_id);
    if (!node.is_up() || !is_peer_still_down(wait)) {
      release_->call->send_reply(
          absl::UnavailableError("a server has started or stopped during the release: retry"));
      return release_.reset();
    }
    server_names.insert(zone_.nodes.get_server_name(wait.peer_id));
    for (const VolumeId id : ids) {
      const pb::ReplicaCondition::State state = node.get_condition(id);
      if (state == pb::ReplicaCondition::UNPROVEN) return;
      state == pb::ReplicaCondition::UNUSABLE
          ? outcome.set_refused_count(outcome.refused_count() + 1)
          : outcome.set_released_count(outcome.released_count() + 1);
    }
  }
  outcome.mutable_awaited_server_names()->Add(server_names.begin(), server_names.end());
  release_->call->send_reply(reply);
  release_.reset();
}

}  // namespace bulkhead
