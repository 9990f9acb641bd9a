#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/circuit_breaker.h"
#include "api/concurrency_limit.h"
#include "api/fair_queue.h"
#include "common/types.h"

namespace bulkhead {

struct BulkheadOptions {
  ConcurrencyLimitOptions concurrency;
  CircuitBreakerOptions breaker;
  std::size_t max_queue_length = 1024;
  Duration max_queue_delay = std::chrono::seconds(1);
  // A quicker timeout is no failure, or one caller with short deadlines could open the circuit.
  Duration min_failure_latency = std::chrono::milliseconds(900);
};

struct CallTicket {
  std::string tenant;
  CallPriority priority = CallPriority::kNormal;
  Time deadline;
  bool is_operator = false;
};

enum class Admission { kStart, kProbe, kCircuitOpen, kQueueFull, kQueueTimeout };

struct Decision {
  CallId id = 0;
  Admission admission = Admission::kStart;

  [[nodiscard]] bool is_started() const {
    return admission == Admission::kStart || admission == Admission::kProbe;
  }
  bool operator==(const Decision&) const = default;
};

// Bounds the calls that one service can hold. Every submitted call gets exactly one decision,
// within max_queue_delay; the owner reports the end of each call that was started.
class Bulkhead {
 public:
  using Decisions = std::vector<Decision>;

  explicit Bulkhead(const BulkheadOptions& options)
      : options_(options), limit_(options.concurrency), breaker_(options.breaker) {}

  [[nodiscard]] Decisions submit_call(CallId id, const CallTicket& ticket, Time now);
  // An error that the caller caused is an answer too.
  // The latency of a call that has waited for its own volume says nothing about the service.
  [[nodiscard]] Decisions finish_call(CallId id, bool is_answered, Time now,
                                      bool has_waited_for_volume = false);
  // Call at get_next_expiry().
  [[nodiscard]] Decisions handle_timer(Time now);

  [[nodiscard]] std::optional<Time> get_next_expiry() const;
  [[nodiscard]] std::size_t get_in_flight_count() const { return started_calls_.size(); }
  [[nodiscard]] std::size_t get_queue_length() const { return queue_.size(); }
  [[nodiscard]] std::size_t get_limit() const { return limit_.get_limit(); }
  [[nodiscard]] bool is_circuit_open() const { return breaker_.is_open(); }

 private:
  struct Call {
    std::string tenant;
    Time time;  // The expiry of a queued call, or the start of one in flight.
  };

  [[nodiscard]] std::size_t count_free_slots() const;
  [[nodiscard]] bool has_slot(const std::string& tenant, std::size_t free_slot_count) const;
  void start_call(CallId id, const std::string& tenant, Time now);
  Decisions advance_queue(Time now);
  // Records the decision for a call that has left `queue_`.
  Decision decide_queued_call(CallId id, Admission admission, Time now);

  BulkheadOptions options_;
  ConcurrencyLimit limit_;
  CircuitBreaker breaker_;
  FairQueue queue_;
  std::map<CallId, Call> queued_calls_;
  std::set<std::pair<Time, CallId>> calls_by_expiry_;
  std::map<CallId, Call> started_calls_;
  std::map<std::string, std::size_t> started_counts_;  // By tenant.
  std::optional<CallId> probe_id_;
  Time progressed_at_;  // When a call last started or finished.
};

}  // namespace bulkhead
