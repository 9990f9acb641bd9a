#pragma once

#include <algorithm>
#include <cstdint>

#include "common/types.h"

namespace bulkhead {

// While tenants keep a standing queue at a shard, limits the work of its yielding standbys to a
// small part of theirs. Costs are those of IoScheduler.
class StandbyPacer {
 public:
  static constexpr double kShare = 0.05;
  // The mean cost that tenants' requests find running at a saturated shard: about 24 small ones.
  static constexpr std::uint64_t kSaturatedCost = 480 * kKiB;
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

  void record_tenant_request(std::uint64_t cost, std::uint64_t running_cost, Time now) {
    update_sample(now);
    ++sample_.request_count;
    sample_.cost += cost;
    sample_.running_cost += running_cost;
  }

  // Returns the time until which the standby has to pause for this work.
  [[nodiscard]] Time charge_standby(std::uint64_t cost, Time now) {
    update_sample(now);
    if (allowed_cost_per_second_ == 0) return paused_until_ = now;
    return paused_until_ = std::max(paused_until_, now - kSampleInterval) +
                           from_seconds(static_cast<double>(cost) / allowed_cost_per_second_);
  }

 private:
  struct Sample {
    Time started_at;
    std::uint64_t request_count = 0;
    std::uint64_t cost = 0;
    std::uint64_t running_cost = 0;
  };

  void update_sample(Time now) {
    const Duration elapsed = now - sample_.started_at;
    if (elapsed < kSampleInterval) return;
    // A longer sample includes a pause of the tenants.
    const bool is_saturated = elapsed < 2 * kSampleInterval &&
                              sample_.running_cost > kSaturatedCost * sample_.request_count;
    allowed_cost_per_second_ =
        is_saturated ? kShare * static_cast<double>(sample_.cost) / to_seconds(elapsed) : 0;
    sample_ = {.started_at = now};
  }

  Sample sample_;
  double allowed_cost_per_second_ = 0;  // 0 means no limit.
  Time paused_until_;
};

}  // namespace bulkhead
