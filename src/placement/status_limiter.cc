#include "placement/status_limiter.h"

namespace bulkhead::placement {
namespace {

constexpr double kStatusTokensPerSecond = 10000;
constexpr Duration kStatusBurstDuration = std::chrono::milliseconds(250);

}  // namespace

bool StatusLimiter::is_allowed(const std::string& tenant, Time now) const {
  const auto caller = callers_.find(tenant);
  return caller == callers_.end() || caller->second.bucket.get_delay(now) == Duration::zero();
}

void StatusLimiter::charge_request(const std::string& tenant, double token_count, Time now) {
  const auto [entry, is_new] = callers_.try_emplace(tenant);
  const std::size_t share_count = tenant.empty() ? 1 : callers_.size() - callers_.count("");
  const double rate = kStatusTokensPerSecond / static_cast<double>(share_count);
  Caller& caller = entry->second;
  // A new bucket starts full.
  caller.bucket.set_rate(rate, rate * to_seconds(kStatusBurstDuration),
                         is_new ? now - kStatusBurstDuration : now);
  caller.bucket.consume(token_count, now);
  caller.charged_at = now;
}

void StatusLimiter::remove_idle_tenants(Time now) {
  std::erase_if(callers_, [&](const auto& entry) {
    return now - entry.second.charged_at >= kStatusBurstDuration && is_allowed(entry.first, now);
  });
}

}  // namespace bulkhead::placement
