#pragma once

#include <deque>
#include <map>
#include <string>

#include "io/runtime.h"

namespace bulkhead {

// Runs calls in time slices, so that no burst keeps the leader from its leases and its term. Calls
// that have to wait run in order within a tenant, and the tenants take turns.
class CallScheduler {
 public:
  static constexpr Duration kTimeSlice = std::chrono::milliseconds(10);

  explicit CallScheduler(Runtime& runtime) : runtime_(runtime), pause_timer_(runtime) {}

  // May run `call` at once. The caller bounds the number of waiting calls.
  void submit_call(const std::string& tenant, Callback call);

 private:
  void run_call(Callback call);
  void run_waiting_calls();

  Runtime& runtime_;
  Duration used_time_{};  // Since the last pause.
  std::map<std::string, std::deque<Callback>> waiting_calls_;
  std::string last_tenant_;
  Timer pause_timer_;
};

}  // namespace bulkhead
