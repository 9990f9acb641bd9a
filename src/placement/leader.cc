#include "placement/leader.h"

#include <spdlog/spdlog.h>

#include "placement/settings.h"
#include "placement/stall_forecast.h"
#include "protocol/error.h"
#include "protocol/request_deadline.h"
#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

constexpr std::size_t kMaxDeferredRequestCount = 4096;
constexpr std::size_t kMaxUnsentBytes = 16 * kMiB;

// The mode of a rack or a domain becomes one call for each of its servers.
Result<std::vector<pb::PlacementRequest>> expand_operator_call(
    const Scheduler& scheduler, const pb::PlacementRequest& request) {
  const pb::SetServerMode& change = request.set_server_mode();
  // The mode of a removed server can still be cleared.
  if (!request.has_set_server_mode() ||
      scheduler.get_settings().server_modes.contains(change.server_name())) {
    return std::vector{request};
  }
  BULKHEAD_ASSIGN_OR_RETURN(servers, scheduler.get_zone().find_servers(
                                         change.server_name(), change.rack(), change.domain()));
  std::vector<pb::PlacementRequest> calls;
  for (const auto& [name, server] : servers) {
    pb::SetServerMode& call = *calls.emplace_back(request).mutable_set_server_mode();
    call.set_server_name(name);
    call.clear_rack();
    call.clear_domain();
    // The calls are stored together, and the first one changes the revision.
    if (calls.size() > 1) calls.back().clear_settings_revision();
  }
  return calls;
}

}  // namespace

Leader::Leader(Runtime& runtime, const Network& network, Etcd& etcd, LeaderElection& election,
               const Policy& policy, std::optional<std::string> default_budget)
    : runtime_(runtime),
      election_(election),
      default_budget_(std::move(default_budget)),
      elected_at_(runtime.get_time()),
      scheduler_(policy, runtime.get_random(), elected_at_),
      store_(runtime, etcd, election.get_fence(),
             [this](const pb::PlacementRecord& record) { return apply_record(record); }),
      directory_(runtime, etcd,
                 [this](std::span<const pb::NodeDescription> descriptions) {
                   scheduler_.set_registered_nodes(descriptions);
                   has_nodes_ = true;
                   if (is_ready()) sessions_.request_run();
                 }),
      sessions_(runtime, network, election, scheduler_, directory_),
      retry_timer_(runtime),
      totals_timer_(runtime),
      survey_timer_(runtime) {
  save_totals();
}

Status Leader::apply_record(const pb::PlacementRecord& record) {
  const std::string default_budget = default_budget_.value_or(record.default_budget());
  // A guessed budget could exceed the zone's, so this leader never becomes ready.
  if (default_budget.empty() && record.budget().empty()) return {};
  BULKHEAD_ASSIGN_OR_RETURN(settings, decode_settings(record, default_budget));
  budget_ = record.budget().empty() ? default_budget : record.budget();
  settings_revision_ = get_settings_revision(record);
  if (record.default_budget() != default_budget) {
    store_.update_record(
        [default_budget](pb::PlacementRecord& stored) {
          stored.set_default_budget(default_budget);
          return Status();
        },
        [](const Status&) {});
  }
  saved_totals_ = {record.copied_bytes_total(), record.rejoin_bytes_total()};
  if (!std::exchange(has_settings_, true)) scheduler_.add_totals(saved_totals_);
  scheduler_.set_settings(settings, runtime_.get_time());
  reporter_.invalidate_summary();
  if (is_ready()) sessions_.request_run();
  return {};
}

void Leader::save_totals() {
  totals_timer_.start(2 * kReportInterval, [this] { save_totals(); });
  status_limiter_.remove_idle_tenants(runtime_.get_time());
  if (store_.is_busy() || scheduler_.get_totals() == saved_totals_) return;
  store_.update_record(
      [totals = scheduler_.get_totals()](pb::PlacementRecord& record) {
        record.set_copied_bytes_total(totals.copied_bytes);
        record.set_rejoin_bytes_total(totals.rejoin_bytes);
        return Status();
      },
      [](const Status&) {});
}

void Leader::add_node_connection(std::unique_ptr<Connection> connection, const Frame& first_frame) {
  sessions_.add_connection(std::move(connection), first_frame);
}

void Leader::add_caller_connection(std::unique_ptr<Connection> connection) {
  const CallerId id = ++last_caller_id_;
  connection->set_handlers(
      {.on_frame = [this, id](const Frame& frame) { handle_request(id, frame); },
       .on_closed = [this, id](const Status&) { callers_.erase(id); }});
  callers_[id] = std::move(connection);
}

void Leader::handle_request(CallerId caller_id, const Frame& frame) {
  const Connection& connection = *callers_.at(caller_id);
  pb::PlacementRequest request;
  // The id is the first field, so a request with invalid text has one, and fails alone.
  const bool is_parsed = frame.parse_into(request);
  // A caller that does not read its replies would otherwise hold unbounded memory.
  if ((!is_parsed && request.request_id() == 0) ||
      connection.get_unsent_bytes() > kMaxUnsentBytes) {
    callers_.erase(caller_id);
    return;
  }
  const std::uint64_t request_id = request.request_id();
  if (!is_parsed) {
    return send_reply(caller_id, request_id,
                      absl::InvalidArgumentError("the request is malformed"));
  }
  if (request.timeout_ms() == 0) {
    return send_reply(caller_id, request_id, absl::DeadlineExceededError("the request expired"));
  }
  if (!election_.is_active_leader()) {
    pb::PlacementReply reply;
    reply.set_is_not_leader(true);
    return send_reply(caller_id, request_id, {}, std::move(reply));
  }
  const bool is_space_request =
      request.has_place_volume() || request.has_reserve_growth() || request.has_release_space();
  const Role role = connection.get_peer().role;
  if (role != (is_space_request ? Role::kController : Role::kApi) &&
      !(role == Role::kController && request.has_get_recovery_status())) {
    return send_reply(caller_id, request_id,
                      absl::PermissionDeniedError("the caller's role does not allow this call"));
  }
  if (request.has_get_recovery_status() || request.has_forecast_stop()) {
    return serve_status_request(caller_id, request);
  }
  if (request.has_release_space()) {
    scheduler_.release_space(request.release_space());
    return send_reply(caller_id, request_id, {});
  }
  const Time now = runtime_.get_time();
  if (!is_space_request) {
    if (apply_deadline(request, now)) return serve_operator_call(caller_id, request);
    pb::PlacementReply reply;
    reply.set_is_expired(true);
    return send_reply(caller_id, request_id, {}, std::move(reply));
  }

  const Duration timeout = to_duration(request.timeout_ms());
  const bool can_defer = deferred_requests_.size() < kMaxDeferredRequestCount;
  // Space that a delete has freed shows in the next report.
  const Time deferred_until = std::max(now + kReportTimeout, elected_at_ + kGrantTerm);
  DeferredRequest deferred{caller_id, std::move(request),
                           can_defer ? std::min(deferred_until, now + timeout / 2) : now,
                           now + timeout};
  if (!serve_space_request(deferred, now)) defer_request(std::move(deferred));
}

bool Leader::serve_space_request(const DeferredRequest& deferred, Time now) {
  const bool can_wait = now < deferred.refuse_at;
  // Until most nodes have found a new leader, new volumes would concentrate on the first few.
  is_warm_ = is_warm_ || now >= elected_at_ + kGrantTerm ||
             scheduler_.get_zone().are_all_nodes_reporting();
  if (!is_warm_ && can_wait) return false;

  const pb::PlacementRequest& request = deferred.request;
  pb::PlacementReply reply;
  Status status;
  if (!is_warm_) {
    status = absl::UnavailableError("placement has just started; retry in 1 second");
  } else if (request.has_reserve_growth()) {
    status = scheduler_.reserve_growth(request.reserve_growth(), now);
  } else if (auto placed = scheduler_.place_volume(request.place_volume(), now); placed.ok()) {
    *reply.mutable_placed() = *std::move(placed);
  } else {
    status = placed.status();
  }
  reply.set_overcommit_ratio(scheduler_.get_settings().overcommit_ratio);
  const bool is_final = absl::IsInvalidArgument(status) ||
                        get_reason(status) == pb::Error::OPERATION_PENDING ||
                        (absl::IsResourceExhausted(status) && request.is_space_settled());
  if (!status.ok() && !is_final && can_wait) return false;
  if (!absl::IsResourceExhausted(status)) sessions_.request_run();  // For evictions and moves.
  send_reply(deferred.caller_id, request.request_id(), status, std::move(reply));
  return true;
}

void Leader::defer_request(DeferredRequest deferred) {
  deferred_requests_.push_back(std::move(deferred));
  if (retry_timer_.is_pending()) return;
  retry_timer_.start(kCheckInterval, [this] { retry_deferred_requests(); });
}

void Leader::retry_deferred_requests() {
  const Time now = runtime_.get_time();
  for (DeferredRequest& deferred : std::exchange(deferred_requests_, {})) {
    if (now >= deferred.deadline || !callers_.contains(deferred.caller_id)) continue;
    if (!serve_space_request(deferred, now)) defer_request(std::move(deferred));
  }
}

// A status call costs one token, one more for every ten entries and servers, and one for every
// hundred replicas of a forecast.
void Leader::serve_status_request(CallerId caller_id, const pb::PlacementRequest& request) {
  const Time now = runtime_.get_time();
  if (!status_limiter_.is_allowed(request.tenant(), now)) {
    return send_reply(caller_id, request.request_id(),
                      absl::UnavailableError("too many status requests; retry in 1 second"));
  }
  pb::PlacementReply reply;
  Status error;
  if (request.has_get_recovery_status()) {
    *reply.mutable_recovery_status() = get_status(request.get_recovery_status());
  } else if (auto forecast = forecast_stop(scheduler_, request.forecast_stop(),
                                           StatusReporter::kMaxEntryCount, now);
             forecast.ok()) {
    *reply.mutable_stop_forecast() = *std::move(forecast);
  } else {
    error = forecast.status();
  }
  const pb::RecoveryStatus& status = reply.recovery_status();
  const auto replica_count =
      static_cast<double>(reporter_.take_forecast_cost() + reply.stop_forecast().pair_count());
  status_limiter_.charge_request(
      request.tenant(),
      1 + (status.entries_size() + status.servers_size()) / 10.0 + replica_count / 100, now);
  send_reply(caller_id, request.request_id(), error, std::move(reply));
}

void Leader::serve_operator_call(CallerId caller_id, const pb::PlacementRequest& request) {
  if (request.has_move_volume()) {
    scheduler_.move_volume(request.move_volume(), runtime_.get_time());
    sessions_.request_run();
    pb::GetRecoveryStatus status_request;
    status_request.set_volume_id(request.move_volume().volume_id());
    pb::PlacementReply reply;
    *reply.mutable_recovery_status() = get_status(status_request);
    return send_reply(caller_id, request.request_id(), {}, std::move(reply));
  }
  auto calls = expand_operator_call(scheduler_, request);
  if (!calls.ok()) return send_reply(caller_id, request.request_id(), calls.status());
  store_.update_record(
      [calls = *std::move(calls)](pb::PlacementRecord& record) -> Status {
        for (const auto& call : calls) BULKHEAD_RETURN_IF_ERROR(apply_operator_call(call, record));
        return {};
      },
      [this, caller_id, request](const Status& status) {
        pb::PlacementReply reply;
        if (status.ok()) {
          spdlog::info("operator call: {}", request.ShortDebugString());
          scheduler_.advance(runtime_.get_time());
          *reply.mutable_recovery_status() = get_status({});
        }
        send_reply(caller_id, request.request_id(), status, std::move(reply));
      });
}

pb::RecoveryStatus Leader::get_status(const pb::GetRecoveryStatus& request) {
  pb::RecoveryStatus status = reporter_.get_status(request, runtime_.get_time());
  status.set_budget(budget_);
  status.set_settings_revision(settings_revision_);
  if (!survey_timer_.is_pending()) continue_survey();
  return status;
}

void Leader::continue_survey() {
  if (!reporter_.continue_survey(runtime_.get_time())) return;
  survey_timer_.start(kCheckInterval, [this] { continue_survey(); });
}

void Leader::send_reply(CallerId caller_id, std::uint64_t request_id, const Status& status,
                        pb::PlacementReply reply) {
  const auto caller = callers_.find(caller_id);
  if (caller == callers_.end()) return;
  reply.set_request_id(request_id);
  reply.set_clock_ms(to_clock_ms(runtime_.get_time()));
  if (!status.ok()) *reply.mutable_error() = to_wire_error(status);
  caller->second->send(reply);
}

}  // namespace bulkhead::placement
