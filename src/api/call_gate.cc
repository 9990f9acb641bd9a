#include "api/call_gate.h"

#include "api/errors.h"

namespace bulkhead {
namespace {

// The probe of an open circuit is somebody's call, and will probably fail.
constexpr Duration kProbeTimeout = std::chrono::seconds(2);

}  // namespace

void CallGate::submit_call(const CallTicket& ticket, DecisionCallback on_decision) {
  const CallId id = ++last_call_id_;
  const Time now = runtime_.get_time();
  pending_calls_.emplace(id, PendingCall{now, ticket.deadline, std::move(on_decision)});
  apply_decisions(bulkhead_.submit_call(id, ticket, now));
}

void CallGate::finish_call(CallId id, bool is_answered, bool has_waited_for_volume) {
  const Time now = runtime_.get_time();
  durations_.record_duration(now - submission_times_.extract(id).mapped());
  apply_decisions(bulkhead_.finish_call(id, is_answered, now, has_waited_for_volume));
}

void CallGate::apply_decisions(const Bulkhead::Decisions& decisions) {
  for (const Decision& decision : decisions) {
    PendingCall call = std::move(pending_calls_.extract(decision.id).mapped());
    if (decision.is_started()) {
      submission_times_.emplace(decision.id, call.submitted_at);
    } else {
      ++shed_count_;
    }
    call.on_decision(make_permit(decision, call.deadline));
  }
  const std::optional<Time> expiry = bulkhead_.get_next_expiry();
  if (!expiry || (timer_.is_pending() && timer_deadline_ <= *expiry)) return;
  timer_deadline_ = *expiry;
  timer_.start(std::max(Duration::zero(), *expiry - runtime_.get_time()),
               [this] { apply_decisions(bulkhead_.handle_timer(runtime_.get_time())); });
}

Result<CallGate::Permit> CallGate::make_permit(const Decision& decision, Time deadline) {
  const Duration timeout = std::max(Duration::zero(), deadline - runtime_.get_time());
  switch (decision.admission) {
    case Admission::kStart:
      return Permit{decision.id, timeout};
    case Admission::kProbe:
      return Permit{decision.id, std::min(timeout, kProbeTimeout)};
    case Admission::kCircuitOpen:
      return make_shed_error(StatusCode::kUnavailable, description_ + " is not answering");
    case Admission::kQueueFull:
      return make_shed_error(StatusCode::kResourceExhausted,
                             "this tenant has too many calls waiting for " + description_);
    case Admission::kQueueTimeout:
      break;
  }
  return make_shed_error(StatusCode::kUnavailable, description_ + " is too slow to take the call");
}

}  // namespace bulkhead
