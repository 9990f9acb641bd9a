#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

#include "common/types.h"

namespace bulkhead::region {

// Integrates a piecewise constant rate, and finds its busiest second to within 10 ms.
class TrafficMeter {
 public:
  void add_rate(double change, Time now) {
    advance(now);
    rate_ += change;
  }

  void advance(Time now) { add_transfer(rate_, std::exchange(updated_at_, now), now); }

  void add_transfer(double rate, Time start, Time end) {
    while (start < end) {
      const auto index = static_cast<std::size_t>(start.time_since_epoch() / kBucketDuration);
      const Time next = std::min(end, Time(kBucketDuration * (index + 1)));
      add_bytes(index, rate * to_seconds(next - start));
      start = next;
    }
  }

  void add_meter(const TrafficMeter& other) {
    for (std::size_t index = 0; index < other.bucket_bytes_.size(); ++index) {
      add_bytes(index, other.bucket_bytes_[index]);
    }
  }

  [[nodiscard]] double get_total_bytes() const { return total_bytes_; }
  // Over the windows that start at or after `start`.
  [[nodiscard]] double get_peak_bytes_per_second(Time start = {}) const {
    const auto first = static_cast<std::size_t>(start.time_since_epoch() / kBucketDuration);
    double window_bytes = 0;
    double peak_bytes = 0;
    for (std::size_t index = first; index < bucket_bytes_.size(); ++index) {
      window_bytes += bucket_bytes_[index];
      if (index >= first + kBucketsPerSecond)
        window_bytes -= bucket_bytes_[index - kBucketsPerSecond];
      peak_bytes = std::max(peak_bytes, window_bytes);
    }
    return peak_bytes;
  }

 private:
  static constexpr Duration kBucketDuration = std::chrono::milliseconds(10);
  static constexpr std::size_t kBucketsPerSecond = 100;

  void add_bytes(std::size_t index, double bytes) {
    bucket_bytes_.resize(std::max(bucket_bytes_.size(), index + 1));
    bucket_bytes_[index] += bytes;
    total_bytes_ += bytes;
  }

  double rate_ = 0;
  double total_bytes_ = 0;
  Time updated_at_;
  std::vector<double> bucket_bytes_;
};

}  // namespace bulkhead::region
