#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "api/bulkhead.h"
#include "common/duration_histogram.h"
#include "common/status.h"
#include "io/runtime.h"

namespace bulkhead {

// Drives a Bulkhead: keeps its timer, and turns its decisions into callbacks.
class CallGate {
 public:
  struct Permit {
    CallId id = 0;  // For finish_call().
    Duration timeout;
  };
  using DecisionCallback = absl::AnyInvocable<void(Result<Permit>)>;

  // `description` names the protected service in errors.
  CallGate(Runtime& runtime, std::string description, const BulkheadOptions& options)
      : runtime_(runtime),
        description_(std::move(description)),
        bulkhead_(options),
        timer_(runtime) {}

  // `on_decision` may run before this returns.
  void submit_call(const CallTicket& ticket, DecisionCallback on_decision);
  void finish_call(CallId id, bool is_answered, bool has_waited_for_volume);

  [[nodiscard]] const std::string& get_description() const { return description_; }
  [[nodiscard]] const Bulkhead& get_bulkhead() const { return bulkhead_; }
  [[nodiscard]] std::uint64_t get_shed_count() const { return shed_count_; }
  // Of the calls that were started, from their submission.
  [[nodiscard]] const DurationHistogram& get_durations() const { return durations_; }

 private:
  struct PendingCall {
    Time submitted_at;
    Time deadline;
    DecisionCallback on_decision;
  };

  void apply_decisions(const Bulkhead::Decisions& decisions);
  Result<Permit> make_permit(const Decision& decision, Time deadline);

  Runtime& runtime_;
  std::string description_;
  Bulkhead bulkhead_;
  CallId last_call_id_ = 0;
  std::map<CallId, PendingCall> pending_calls_;
  std::map<CallId, Time> submission_times_;  // Of the calls in flight.
  DurationHistogram durations_;
  Timer timer_;
  Time timer_deadline_;
  std::uint64_t shed_count_ = 0;
};

}  // namespace bulkhead
