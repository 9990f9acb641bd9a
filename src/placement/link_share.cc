#include "placement/link_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/timing.h"

namespace bulkhead::placement {
namespace {

constexpr Duration kSampleTime = 2 * kReportInterval;
// Of the granted bytes. Copies get 93.6% of the default budget, and are to use 90%.
constexpr double kLowUse = 0.965;
constexpr double kFullUse = 0.98;
constexpr double kIncreaseFactor = 1.05;

}  // namespace

void LinkShare::update_share(std::optional<std::uint64_t> exhausted_rate, Time now) {
  const double seconds = to_seconds(now - std::exchange(updated_at_, now));
  if (!exhausted_rate) {
    sample_starts_at_.reset();
    share_ = std::min(1.0, share_ * std::exp2(std::min(seconds, 8.0)));
    return;
  }
  // The first bytes of new grants show in the reports only after this delay.
  if (!sample_starts_at_) sample_starts_at_ = now + kReportInterval;
  if (now > *sample_starts_at_) {
    granted_bytes_ += static_cast<double>(*exhausted_rate) * seconds;
    if (now - *sample_starts_at_ < kSampleTime) return;
    const double use = static_cast<double>(sent_bytes_) / granted_bytes_;
    if (use < kLowUse) share_ = std::max(kMinimum, share_ * std::max(use, 0.5));
    if (use > kFullUse) share_ = std::min(1.0, share_ * kIncreaseFactor);
    sample_starts_at_ = now;
  }
  sent_bytes_ = 0;
  granted_bytes_ = 0;
}

}  // namespace bulkhead::placement
