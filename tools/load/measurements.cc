#include "tools/load/measurements.h"

#include <algorithm>
#include <bit>

namespace bulkhead::load {

void LatencyHistogram::add(Duration latency) {
  constexpr int kSignificantBitCount = 6;
  const auto microseconds = static_cast<std::uint64_t>(
      std::chrono::ceil<std::chrono::microseconds>(std::max(latency, Duration::zero())).count());
  const int shift =
      std::max(0, static_cast<int>(std::bit_width(microseconds)) - kSignificantBitCount);
  ++buckets_[round_up(microseconds, std::uint64_t{1} << shift)];
  ++count_;
  total_ += latency;
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (const auto& [upper_bound, count] : other.buckets_) buckets_[upper_bound] += count;
  count_ += other.count_;
  total_ += other.total_;
}

Duration LatencyHistogram::get_mean() const {
  return count_ == 0 ? Duration::zero() : total_ / static_cast<std::int64_t>(count_);
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  std::uint64_t cumulative_count = 0;
  for (const auto& [upper_bound, count] : list_buckets()) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= fraction * static_cast<double>(count_)) {
      return std::chrono::microseconds(upper_bound);
    }
  }
  return Duration::zero();
}

void StallLog::add(Wait wait, Duration threshold) {
  if (wait.get_length() > longest.get_length()) longest = wait;
  if (wait.get_length() < threshold) return;
  while (!stalls.empty() && stalls.back().end > wait.start) {
    if (stalls.back().get_length() >= wait.get_length()) return;
    stalls.pop_back();
  }
  stalls.push_back(wait);
}

void TimelineSample::merge(const TimelineSample& other) {
  write_latency.merge(other.write_latency);
  read_latency.merge(other.read_latency);
  written_bytes += other.written_bytes;
  read_bytes += other.read_bytes;
}

}  // namespace bulkhead::load
