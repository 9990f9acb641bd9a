#include "scheduling/standby_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace bulkhead {
namespace {

// A mean latency up to this factor of the base, plus the slack, is no sign of a queue.
constexpr double kLatencyTolerance = 1.25;
constexpr double kLatencySlackSeconds = 30e-6;
constexpr double kBaseWeight = 0.25;
// For each sample. The limit grows slowly for a while near the rate that last raised the latency.
constexpr double kGrowthFactor = 1.25;
constexpr double kSlowGrowthFactor = 1.03;
constexpr double kSlowGrowthBand = 1.5;
constexpr Duration kTenantTimeout = std::chrono::seconds(1);

}  // namespace

void StandbyPacer::record_tenant_request(std::uint64_t cost, std::uint64_t running_cost, Time now) {
  update_sample(now);
  ++sample_.request_count;
  sample_.cost += cost;
  sample_.running_cost += running_cost;
}

void StandbyPacer::record_tenant_latency(RequestKind kind, Duration latency, Time now) {
  update_sample(now);
  Latencies& latencies = sample_.latencies.at(static_cast<std::size_t>(kind));
  ++latencies.count;
  latencies.total += latency;
  tenants_seen_at_ = now;
}

Time StandbyPacer::charge_standby(std::uint64_t cost, Time now) {
  update_sample(now);
  sample_.standby_cost += cost;
  if (limit_ == 0) return paused_until_ = now;
  return paused_until_ = std::max(paused_until_, now - kSampleInterval) +
                         from_seconds(static_cast<double>(cost) / limit_);
}

void StandbyPacer::update_sample(Time now) {
  const Duration elapsed = now - sample_.started_at;
  if (elapsed < kSampleInterval) return;
  update_latency_limit(now);
  // A longer sample includes a pause of the tenants.
  const bool is_saturated = elapsed < 2 * kSampleInterval &&
                            sample_.running_cost > kSaturatedCost * sample_.request_count;
  limit_ = is_saturated ? kShare * static_cast<double>(sample_.cost) / to_seconds(elapsed)
                        : latency_limit_;
  sample_ = {.started_at = now};
}

// A latency that has risen for another reason brings the standbys down to their minimum. It then
// becomes the base, and they speed up again.
void StandbyPacer::update_latency_limit(Time now) {
  if (!tenants_seen_at_ || now - *tenants_seen_at_ >= kTenantTimeout) {
    latency_limit_ = 0;
    return;
  }
  const double rate =
      static_cast<double>(sample_.standby_cost) / to_seconds(now - sample_.started_at);
  // The disk may still be working on the previous sample's requests.
  const bool is_base = std::max(rate, std::exchange(previous_rate_, rate)) <= 2 * kMinCostRate;
  const bool is_near_harm = rate > harmful_rate_ / kSlowGrowthBand && rate < harmful_rate_;
  double factor = is_near_harm ? kSlowGrowthFactor : kGrowthFactor;
  for (std::size_t kind = 0; kind < kKindCount; ++kind) {
    const Latencies& latencies = sample_.latencies.at(kind);
    if (latencies.count == 0) continue;
    const double latency = to_seconds(latencies.total / latencies.count);
    std::optional<double>& base = base_latencies_.at(kind);
    if (is_base) base = std::lerp(base.value_or(latency), latency, kBaseWeight);
    if (!base) {
      factor = 0;
    } else if (latency > kLatencyTolerance * *base + kLatencySlackSeconds) {
      factor = std::min(factor, *base / latency);
    }
  }
  if (factor > 0 && factor < 1 && !std::exchange(is_backing_off_, true)) harmful_rate_ = rate;
  if (factor >= 1) is_backing_off_ = false;
  // A limit that the standbys do not reach says nothing about what the tenants would tolerate.
  const double previous = latency_limit_ == 0 ? rate : std::min(latency_limit_, 2 * rate);
  latency_limit_ =
      std::max(kMinCostRate, factor * (factor < 1 ? std::min(previous, rate) : previous));
}

}  // namespace bulkhead
