#include "api/bulkhead.h"

#include <functional>

#include "common/check.h"

namespace bulkhead {

Bulkhead::Decisions Bulkhead::submit_call(CallId id, const CallTicket& ticket, Time now) {
  if (breaker_.is_open_for(ticket.tenant)) {
    if (probe_id_ || !breaker_.is_probe_due(now)) return {{id, Admission::kCircuitOpen}};
    probe_id_ = id;
    start_call(id, ticket.tenant, now);
    return {{id, Admission::kProbe}};
  }
  // A queue that has not moved for its whole delay would only postpone the rejection.
  if (now - progressed_at_ >= options_.max_queue_delay &&
      !has_slot(ticket.tenant, count_free_slots())) {
    return {{id, Admission::kQueueTimeout}};
  }
  const Time expiry = std::min(ticket.deadline, now + options_.max_queue_delay);
  queue_.push(id, ticket.tenant, ticket.priority);
  queued_calls_.emplace(id, Call{ticket.tenant, expiry});
  calls_by_expiry_.emplace(expiry, id);
  return advance_queue(now);
}

Bulkhead::Decisions Bulkhead::finish_call(CallId id, bool is_answered, Time now,
                                          bool has_waited_for_volume) {
  const std::size_t in_flight_count = started_calls_.size();
  const auto node = started_calls_.extract(id);
  BULKHEAD_CHECK(!node.empty(), "call {} is not in flight", id);
  const auto& [tenant, started_at] = node.mapped();
  if (--started_counts_.at(tenant) == 0) started_counts_.erase(tenant);
  if (probe_id_ == id) probe_id_.reset();
  progressed_at_ = now;

  if (!has_waited_for_volume) limit_.record_call(started_at, now, is_answered, in_flight_count);
  if (is_answered) {
    breaker_.record_success();
  } else if (now - started_at >= options_.min_failure_latency) {
    breaker_.record_failure(tenant, now);
  }
  return advance_queue(now);
}

Bulkhead::Decisions Bulkhead::handle_timer(Time now) { return advance_queue(now); }

std::optional<Time> Bulkhead::get_next_expiry() const {
  if (calls_by_expiry_.empty()) return std::nullopt;
  return calls_by_expiry_.begin()->first;
}

// A tenant's calls count for at most half of the limit, which may have fallen since they started.
std::size_t Bulkhead::count_free_slots() const {
  const std::size_t limit = limit_.get_limit();
  std::size_t used_count = 0;
  for (const auto& [tenant, count] : started_counts_)
    used_count += std::min(count, (limit + 1) / 2);
  return limit - std::min(limit, used_count);
}

// A call may hold its slot for seconds, so each tenant leaves as many free as it holds.
bool Bulkhead::has_slot(const std::string& tenant, std::size_t free_slot_count) const {
  const auto started = started_counts_.find(tenant);
  return (started != started_counts_.end() ? started->second : 0) < free_slot_count;
}

void Bulkhead::start_call(CallId id, const std::string& tenant, Time now) {
  started_calls_.emplace(id, Call{tenant, now});
  ++started_counts_[tenant];
}

Bulkhead::Decisions Bulkhead::advance_queue(Time now) {
  Decisions decisions;
  while (!calls_by_expiry_.empty() && calls_by_expiry_.begin()->first <= now) {
    const CallId id = calls_by_expiry_.begin()->second;
    queue_.remove(id);
    decisions.push_back(decide_queued_call(id, Admission::kQueueTimeout, now));
  }
  const auto is_refused = std::bind_front(&CircuitBreaker::is_open_for, &breaker_);
  while (breaker_.is_open()) {
    const std::optional<CallId> id = queue_.pop_next(is_refused);
    if (!id) break;
    decisions.push_back(decide_queued_call(*id, Admission::kCircuitOpen, now));
  }
  while (queue_.size() > 0) {
    const std::size_t free_slot_count = count_free_slots();
    if (free_slot_count == 0) break;
    const std::optional<CallId> id = queue_.pop_next(
        [&](const std::string& tenant) { return has_slot(tenant, free_slot_count); });
    if (!id) break;
    decisions.push_back(decide_queued_call(*id, Admission::kStart, now));
  }
  while (queue_.size() > options_.max_queue_length) {
    decisions.push_back(decide_queued_call(queue_.pop_excess(), Admission::kQueueFull, now));
  }
  return decisions;
}

Decision Bulkhead::decide_queued_call(CallId id, Admission admission, Time now) {
  const auto node = queued_calls_.extract(id);
  calls_by_expiry_.erase({node.mapped().time, id});
  if (admission == Admission::kStart) {
    start_call(id, node.mapped().tenant, now);
    progressed_at_ = now;
  }
  return {id, admission};
}

}  // namespace bulkhead
