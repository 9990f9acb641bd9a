#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/token_bucket.h"
#include "io/runtime.h"

namespace bulkhead {

// The rate to which a move holds its volume's writer. It ends unless the move renews it, so a copy
// that has stalled or died slows nobody.
class WriteLimit {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  void renew(std::uint64_t bytes_per_second, Time now) {
    if (!expires_at_) bucket_ = {};
    const auto rate = static_cast<double>(bytes_per_second);
    bucket_.set_rate(rate, rate * to_seconds(kBurst), now);
    expires_at_ = now + kLifetime;
  }

  // Whether the primary must sequence no write until unblock().
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  void unblock() { is_blocked_ = false; }

  // If the write blocks the limit, returns the time after which the caller must unblock it.
  std::optional<Duration> charge_write(std::uint64_t length, Runtime& runtime) {
    if (!expires_at_) return std::nullopt;
    const Time now = runtime.get_time();
    if (now >= *expires_at_) {
      expires_at_.reset();
      return std::nullopt;
    }
    // A long trim costs a copy little.
    bucket_.consume(static_cast<double>(std::min(length, kMaxIoSize)), now);
    const Duration delay = std::min(bucket_.get_delay(now), *expires_at_ - now);
    if (delay < kMinDelay || std::exchange(is_blocked_, true)) return std::nullopt;
    return delay;
  }

 private:
  static constexpr Duration kBurst = std::chrono::milliseconds(20);
  static constexpr Duration kMinDelay = std::chrono::milliseconds(1);

  TokenBucket bucket_;
  bool is_blocked_ = false;
  std::optional<Time> expires_at_;  // Without a limit, a write reads no clock.
};

}  // namespace bulkhead
