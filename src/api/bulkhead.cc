#include "api/bulkhead.h"

#include "common/check.h"

namespace bulkhead {

Bulkhead::Decisions Bulkhead::submit_call(CallId id, const CallTicket& ticket, Time now) {
  if (breaker_.is_open()) {
    if (probe_id_ || !breaker_.is_probe_due(now)) return {{id, Admission::kCircuitOpen}};
    probe_id_ = id;
    start_times_.emplace(id, now);
    return {{id, Admission::kProbe}};
  }
  // A queue that has not moved for its whole delay would only postpone the rejection.
  if (start_times_.size() >= limit_.get_limit() &&
      now - progressed_at_ >= options_.max_queue_delay) {
    return {{id, Admission::kQueueTimeout}};
  }
  const Time expiry = std::min(ticket.deadline, now + options_.max_queue_delay);
  queue_.push(id, ticket.tenant, ticket.priority);
  expiry_by_call_.emplace(id, expiry);
  calls_by_expiry_.emplace(expiry, id);
  return advance_queue(now);
}

Bulkhead::Decisions Bulkhead::finish_call(CallId id, bool is_answered, Time now) {
  const std::size_t in_flight_count = start_times_.size();
  const auto node = start_times_.extract(id);
  BULKHEAD_CHECK(!node.empty(), "call {} is not in flight", id);
  const Time started_at = node.mapped();
  if (probe_id_ == id) probe_id_.reset();
  progressed_at_ = now;

  limit_.record_call(started_at, now, is_answered, in_flight_count);
  if (is_answered) {
    breaker_.record_success();
  } else if (now - started_at >= options_.min_failure_latency) {
    breaker_.record_failure(now);
  }
  return advance_queue(now);
}

Bulkhead::Decisions Bulkhead::handle_timer(Time now) { return advance_queue(now); }

std::optional<Time> Bulkhead::get_next_expiry() const {
  if (calls_by_expiry_.empty()) return std::nullopt;
  return calls_by_expiry_.begin()->first;
}

Bulkhead::Decisions Bulkhead::advance_queue(Time now) {
  Decisions decisions;
  while (!calls_by_expiry_.empty() && calls_by_expiry_.begin()->first <= now) {
    const CallId id = calls_by_expiry_.begin()->second;
    queue_.remove(id);
    decisions.push_back(decide_queued_call(id, Admission::kQueueTimeout, now));
  }
  while (queue_.size() > 0 && (breaker_.is_open() || start_times_.size() < limit_.get_limit())) {
    const Admission admission = breaker_.is_open() ? Admission::kCircuitOpen : Admission::kStart;
    decisions.push_back(decide_queued_call(queue_.pop_next(), admission, now));
  }
  while (queue_.size() > options_.max_queue_length) {
    decisions.push_back(decide_queued_call(queue_.pop_excess(), Admission::kQueueFull, now));
  }
  return decisions;
}

Decision Bulkhead::decide_queued_call(CallId id, Admission admission, Time now) {
  calls_by_expiry_.erase({expiry_by_call_.extract(id).mapped(), id});
  if (admission == Admission::kStart) start_times_[id] = progressed_at_ = now;
  return {id, admission};
}

}  // namespace bulkhead
