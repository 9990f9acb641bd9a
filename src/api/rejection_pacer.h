#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <vector>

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
      : runtime_(runtime), max_delayed_count_(max_delayed_count), timer_(runtime) {
    bucket_.set_rate(kImmediateRatePerSecond, kImmediateBurst, runtime.get_time());
  }

  // Calls `send`, now or within kMaxDelay.
  void submit_rejection(Callback send) {
    const Time now = runtime_.get_time();
    if (bucket_.get_delay(now) == Duration::zero()) {
      bucket_.consume(1, now);
      return send();
    }
    if (delayed_count_ >= max_delayed_count_) return send();
    const auto tick_count = static_cast<std::size_t>(
        (kMinDelay + draw_jitter(runtime_, kMaxDelay - kMinDelay)) / kTick);
    batches_.resize(std::max(batches_.size(), tick_count));
    batches_[tick_count - 1].push_back(std::move(send));
    ++delayed_count_;
    if (!timer_.is_pending()) schedule_batch(now + kTick);
  }

 private:
  // Rejections leave in batches, which wake the connections' threads far less often.
  static constexpr Duration kTick = std::chrono::milliseconds(4);

  void schedule_batch(Time due_at) {
    timer_.start(std::max(Duration::zero(), due_at - runtime_.get_time()), [this, due_at] {
      std::vector<Callback> batch = std::move(batches_.front());
      batches_.pop_front();
      delayed_count_ -= batch.size();
      if (!batches_.empty()) schedule_batch(due_at + kTick);
      for (Callback& send : batch) send();
    });
  }

  Runtime& runtime_;
  std::size_t max_delayed_count_;
  TokenBucket bucket_;
  std::deque<std::vector<Callback>> batches_;  // One per tick.
  std::size_t delayed_count_ = 0;
  Timer timer_;
};

}  // namespace bulkhead
