#include "controller/call_scheduler.h"

namespace bulkhead {
namespace {

// Not zero, so that the loop sends and receives between slices.
constexpr Duration kCallSlicePause = std::chrono::milliseconds(1);

}  // namespace

void CallScheduler::submit_call(const std::string& tenant, Callback call) {
  if (!pause_timer_.is_pending()) return run_call(std::move(call));
  waiting_calls_[tenant].push_back(std::move(call));
}

void CallScheduler::run_call(Callback call) {
  const Time started_at = runtime_.get_time();
  call();
  used_time_ += runtime_.get_time() - started_at;
  if (used_time_ < kTimeSlice) return;
  used_time_ = Duration::zero();
  pause_timer_.start(kCallSlicePause, [this] { run_waiting_calls(); });
}

void CallScheduler::run_waiting_calls() {
  while (!waiting_calls_.empty() && !pause_timer_.is_pending()) {
    auto entry = waiting_calls_.upper_bound(last_tenant_);
    if (entry == waiting_calls_.end()) entry = waiting_calls_.begin();
    last_tenant_ = entry->first;
    Callback call = std::move(entry->second.front());
    entry->second.pop_front();
    if (entry->second.empty()) waiting_calls_.erase(entry);
    run_call(std::move(call));
  }
}

}  // namespace bulkhead
