#include "scheduling/bandwidth_account.h"

#include <algorithm>
#include <utility>

namespace bulkhead {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(50);
constexpr Duration kBurst = std::chrono::milliseconds(10);
constexpr double kDecreaseFactor = 0.85;
constexpr double kIncreaseShare = 0.02;

}  // namespace

BandwidthAccount::BandwidthAccount(std::uint64_t bytes_per_second) : bandwidth_(bytes_per_second) {}

// Only a standing queue delays every round trip of an interval. A burst, a busy target or a
// preempted thread delays some.
Time BandwidthAccount::advance_time(Time now) {
  now_ = interval_start_ ? std::max(now_, now) : now;
  if (interval_start_ && now_ - *interval_start_ < kInterval) return now_;
  const auto bandwidth = static_cast<double>(bandwidth_);
  double rate = bandwidth;
  if (interval_start_) {
    const Duration elapsed = now_ - *interval_start_;
    const double used_rate = static_cast<double>(interval_bytes_) / to_seconds(elapsed);
    rate = interval_min_delay_ > kDelayTarget
               ? kDecreaseFactor * std::min(bucket_.get_rate(), used_rate)
               : bucket_.get_rate() +
                     kIncreaseShare * bandwidth * to_seconds(elapsed) / to_seconds(kInterval);
  }
  rate = std::clamp(rate, kMinShare * bandwidth, bandwidth);
  bucket_.set_rate(rate, rate * to_seconds(kBurst), now_);
  interval_start_ = now_;
  interval_bytes_ = 0;
  interval_min_delay_.reset();
  return now_;
}

Time BandwidthAccount::reserve_bytes(std::uint64_t size, Time now) {
  const std::scoped_lock lock(mutex_);
  now = advance_time(now);
  bucket_.consume(static_cast<double>(size), now);
  interval_bytes_ += size;
  return now + bucket_.get_delay(now);
}

void BandwidthAccount::record_queueing_delay(Duration delay, Time now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  interval_min_delay_ = std::min(delay, interval_min_delay_.value_or(delay));
}

}  // namespace bulkhead
