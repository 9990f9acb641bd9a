#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/types.h"

namespace bulkhead {

// The cost of the requests that a path takes at once without building a queue. The window grows
// while their latency stays near the lowest at the minimum, as on a long link or a parallel disk,
// and shrinks when it does not.
class LatencyWindow {
 public:
  LatencyWindow(std::uint64_t minimum, std::uint64_t maximum)
      : minimum_(minimum), maximum_(maximum), size_(minimum) {}

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  // Zero until it has been measured.
  [[nodiscard]] Duration get_base_latency() const { return base_latency_; }

  // A deep request is one that the minimum would not have admitted. Returns the request's number.
  std::uint64_t record_start(bool is_deep) {
    ++last_number_;
    if (is_deep) running_deep_number_ = last_number_;
    if (running_deep_number_ != 0) last_delayed_number_ = last_number_;
    return last_number_;
  }
  // A window that holds back no request does not grow.
  void record_wait() { round_.has_waited = true; }

  void record_finish(std::uint64_t number, std::uint64_t cost, Duration latency, Time now) {
    if (number >= running_deep_number_) running_deep_number_ = 0;
    round_.has_delayed_request |= number <= last_delayed_number_;
    round_.cost += cost;
    round_.total_latency += latency;
    if (++round_.request_count >= kMinRoundLength && round_.cost >= size_) finish_round(now);
  }

 private:
  static constexpr double kLatencyTolerance = 1.75;
  static constexpr double kMaxGrowth = 1.25;
  static constexpr Duration kBasePeriod = std::chrono::seconds(10);
  static constexpr std::int64_t kMinRoundLength = 16;
  // The base latency can be measured only at the minimum, so the window returns there this often.
  static constexpr Duration kProbeInterval = std::chrono::seconds(2);

  struct Round {
    std::int64_t request_count = 0;
    std::uint64_t cost = 0;
    Duration total_latency{};
    bool has_waited = false;
    bool has_delayed_request = false;
  };

  void finish_round(Time now) {
    const Duration latency = std::max(Duration(1), round_.total_latency / round_.request_count);
    if (!round_.has_delayed_request) update_base_latency(latency, now);
    const double ratio = kLatencyTolerance * to_seconds(base_latency_) / to_seconds(latency);
    const double factor = std::clamp(ratio, 0.5, round_.has_waited ? kMaxGrowth : 1.0);
    size_ = std::clamp(static_cast<std::uint64_t>(static_cast<double>(size_) * factor), minimum_,
                       maximum_);
    if (now - minimum_at_ >= kProbeInterval) size_ = minimum_;
    if (size_ == minimum_) minimum_at_ = now;
    round_ = {};
  }

  // A minimum, because a mean includes the queues of other shards that use the same mirror. Two
  // shards would then raise each other's windows without end.
  void update_base_latency(Duration latency, Time now) {
    period_latency_ = std::min(period_latency_, latency);
    base_latency_ = std::min(base_latency_, latency);
    if (base_latency_ != Duration::zero() && now - period_started_at_ < kBasePeriod) return;
    base_latency_ = std::exchange(period_latency_, latency);
    period_started_at_ = now;
  }

  std::uint64_t minimum_;
  std::uint64_t maximum_;
  std::uint64_t size_;
  std::uint64_t last_number_ = 0;
  std::uint64_t running_deep_number_ =
      0;  // Of the last deep request, until it or a later one ends.
  std::uint64_t last_delayed_number_ = 0;  // The requests up to this one may have met a deep one.
  Duration base_latency_{};
  Duration period_latency_ = Duration::max();  // The lowest since `period_started_at_`.
  Time period_started_at_;
  Time minimum_at_;
  Round round_;
};

}  // namespace bulkhead
