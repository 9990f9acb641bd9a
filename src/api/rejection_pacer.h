#pragma once

#include <cstddef>
#include <map>

#include "common/token_bucket.h"
#include "io/runtime.h"

namespace bulkhead {

// Callers that ignore Retry-After repeat a call as fast as it is rejected, and would fill the
// event loop. Past a rate, rejections are therefore delayed, which slows exactly those callers:
// a connection has one request in progress. See journal/api-bulkheads.md.
class RejectionPacer {
 public:
  static constexpr double kImmediateRatePerSecond = 2000;
  static constexpr double kImmediateBurst = 200;
  static constexpr Duration kMinDelay = std::chrono::milliseconds(300);
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(700);

  // A delayed rejection holds a connection, so `max_delayed_count` must be below their limit.
  RejectionPacer(Runtime& runtime, std::size_t max_delayed_count)
      : runtime_(runtime), max_delayed_count_(max_delayed_count) {
    bucket_.set_rate(kImmediateRatePerSecond, kImmediateBurst, runtime.get_time());
  }

  // Calls `send`, now or within kMaxDelay.
  void submit_rejection(Callback send) {
    const Time now = runtime_.get_time();
    if (bucket_.get_delay(now) == Duration::zero()) {
      bucket_.consume(1, now);
      return send();
    }
    if (timers_.size() >= max_delayed_count_) return send();
    const std::uint64_t id = ++last_id_;
    Timer& timer = timers_.try_emplace(timers_.end(), id, runtime_)->second;
    timer.start(kMinDelay + draw_jitter(runtime_, kMaxDelay - kMinDelay),
                [this, id, send = std::move(send)]() mutable {
                  timers_.erase(id);
                  send();
                });
  }

 private:
  Runtime& runtime_;
  std::size_t max_delayed_count_;
  TokenBucket bucket_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Timer> timers_;
};

}  // namespace bulkhead
