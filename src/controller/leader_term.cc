#include "controller/leader_term.h"

#include <spdlog/spdlog.h>

#include "common/injected_bug.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/state/etcd_keys.h"
#include "controller/state/zone_revision.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

constexpr Duration kLoadRetryDelay = std::chrono::milliseconds(500);
// Lets a reply leave before the term's connections are closed.
constexpr Duration kReplyDelay = std::chrono::milliseconds(50);

Status make_rebuilding_error() {
  return absl::UnavailableError("the zone's records are being rebuilt: retry");
}

}  // namespace

LeaderTerm::LeaderTerm(Runtime& runtime, Network& network, Etcd& etcd, LeaderElection& election,
                       NodeListener& listener, LeaderOptions placement,
                       std::unique_ptr<VolumeFollower> follower, std::size_t backlog_queue_size,
                       std::uint64_t max_clones_per_holder, const pb::ZoneIdentity& identity)
    : runtime_(runtime),
      network_(network),
      etcd_(etcd),
      election_(election),
      placement_(std::move(placement)),
      started_at_(runtime.get_time()),
      zone_(runtime, etcd, election.get_fence(), [this] { end_term(); }),
      listener_(listener),
      loader_(etcd, std::move(follower), zone_,
              [this](const Status& status) { handle_loaded(status); }),
      timer_(runtime) {
  zone_.backlog_queue_size = backlog_queue_size;
  zone_.max_clones_per_holder = max_clones_per_holder;
  zone_.name = placement_.zone;
  zone_.term_key = election.get_fence().key;
  zone_.identity = identity;
}

void LeaderTerm::handle_call(const AdminCallPointer& call) {
  if (zone_.needs_rebuild) return call->send_reply(make_rebuilding_error());
  if (Status status = advance_zone_revision(zone_, call->get_request()); !status.ok())
    return call->send_reply(status);
  if (call->get_request().has_witness()) return witnesses_->handle_call(call);
  if (call->get_request().has_schedule() || call->get_request().has_poll_backups())
    return schedules_->handle_call(call);
  call->get_request().has_control_rebuild() ? control_rebuild(call) : admin_->handle_call(call);
}

void LeaderTerm::control_rebuild(const AdminCallPointer& call) {
  if (!call->get_request().is_operator()) {
    return call->send_reply(absl::PermissionDeniedError("this request needs the operator role"));
  }
  const pb::ControlRebuild& request = call->get_request().control_rebuild();
  const Result<bool> needs_rebuild = plan_rebuild(zone_, request);
  if (!needs_rebuild.ok()) return call->send_reply(needs_rebuild.status());
  if (!*needs_rebuild) return admin_->reply_after_fences(call);
  request_rebuild(kRequestedRebuild + request.SerializeAsString(), [call, &request] {
    if (request.action() != pb::ControlRebuild::START) {
      return call->send_reply(make_rebuilding_error());
    }
    call->send_reply(pb::ControllerReply());
  });
}

void LeaderTerm::pass_volumes_to(VolumeFollower& follower) {
  if (!is_loaded_ || zone_.needs_rebuild) return;
  follower.resume_from(std::move(zone_.volumes), zone_.writer.list_slots(), zone_.format_revision);
}

void LeaderTerm::handle_loaded(const Status& status) {
  if (!status.ok()) {
    spdlog::error("cannot load the zone from etcd: {}", get_message(status));
    return end_term(kLoadRetryDelay);
  }
  is_loaded_ = true;
  const Duration elapsed = runtime_.get_time() - started_at_;
  spdlog::info("loaded {} nodes and {} volumes in {} ms", zone_.nodes.get_nodes().size(),
               zone_.volumes.get_volume_count(), to_milliseconds(elapsed));
  // Every earlier lease answers a heartbeat that was sent before this term began. A zone that has
  // never had a node has none.
  const bool needs_wait = !zone_.nodes.get_nodes().empty() && !is_bug_injected("skip_lease_wait");
  const Duration delay = needs_wait ? add_clock_drift(kLeaseTerm) - elapsed : Duration::zero();
  timer_.start(std::max(delay, Duration::zero()), [this] { confirm_load(); });
}

// If this term had ended during the load, the records might include a successor's withheld ones.
void LeaderTerm::confirm_load() {
  election_.confirm_leadership([this](bool is_confirmed) {
    if (is_confirmed) return start_services();
    timer_.start(kLoadRetryDelay, [this] { confirm_load(); });
  });
}

void LeaderTerm::start_services() {
  if (zone_.needs_rebuild) {
    rebuilder_.emplace(runtime_, zone_, listener_, [this] { end_term(); });
    return;
  }
  nodes_.emplace(runtime_, network_, election_, zone_, listener_,
                 NodeService::Handlers{
                     .on_member_changed = [this](VolumeId id) { configs_->check_failover(id); },
                     .on_proposal =
                         [this](NodeId id, const pb::Proposal& proposal) {
                           configs_->receive_proposal(id, proposal);
                         },
                     .settle_proposals =
                         [this](NodeId id, Callback on_settled) {
                           configs_->settle_proposals(id, std::move(on_settled));
                         },
                     .on_survey_reply =
                         [this](NodeId id, const pb::CopySurveyReply& reply) {
                           witnesses_->handle_survey_reply(id, reply);
                         },
                     .on_lost_records = [this] { request_rebuild(""); },
                     .on_late_report = [this] { request_rebuild(kResumedRebuild); }});
  configs_.emplace(runtime_, zone_, *nodes_);
  admin_.emplace(runtime_, network_, placement_, election_, zone_, *nodes_, *configs_);
  feature_level_raiser_.emplace(runtime_, etcd_, zone_, placement_.addresses.size(),
                                [this] { nodes_->announce_feature_level(); });
  witnesses_.emplace(runtime_, election_, zone_, *nodes_);
  schedules_.emplace(runtime_, etcd_, zone_, *admin_);
  zone_.events.start_loading();
  nodes_->start();
}

void LeaderTerm::request_rebuild(std::string scope, Callback on_stored) {
  if (std::exchange(zone_.needs_rebuild, true)) return;
  zone_.writer.write(RecordWriter::Priority::kReconfiguration, {kRebuildKey, std::move(scope)},
                     [this, on_stored = std::move(on_stored)]() mutable {
                       if (on_stored) on_stored();
                       end_term(kReplyDelay);
                     });
}

void LeaderTerm::end_term(Duration delay) {
  timer_.start(delay, [this] { election_.step_down(); });
}

}  // namespace bulkhead
