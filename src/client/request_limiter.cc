#include "client/request_limiter.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr Duration kLimitRefreshInterval = std::chrono::seconds(1);

}  // namespace

// The burst is one second's worth, as on a server.
void RequestLimiter::set_limits(const pb::IoLimits& limits, std::uint64_t change_count) {
  if (change_count < change_count_) return;
  change_count_ = change_count;
  const auto set_rate = [this](TokenBucket& bucket, std::uint64_t rate) {
    if (rate == 0) bucket = {};  // A later limit does not inherit the debt.
    bucket.set_rate(static_cast<double>(rate), static_cast<double>(rate), runtime_.get_time());
  };
  set_rate(request_bucket_, limits.iops());
  set_rate(byte_bucket_, limits.bytes_per_second());
  is_limited_ = limits.iops() != 0 || limits.bytes_per_second() != 0;
  if (!waiters_.empty()) timer_.start(get_delay(), [this] { grant_turns(); });
}

void RequestLimiter::charge_request(std::uint64_t transfer_size) {
  if (!is_limited_) return;
  granted_waiter_ = nullptr;
  const Time now = runtime_.get_time();
  if (request_bucket_.get_rate() > 0) request_bucket_.consume(1, now);
  if (byte_bucket_.get_rate() > 0) byte_bucket_.consume(static_cast<double>(transfer_size), now);
}

// A turn is one request, so that a busy segment cannot starve the others.
bool RequestLimiter::take_turn(Waiter& waiter) {
  if (granted_waiter_ == &waiter) return true;
  const Duration delay = get_delay();
  if (waiters_.empty() && delay == Duration::zero()) return true;
  if (std::ranges::find(waiters_, &waiter) == waiters_.end()) {
    waiters_.push_back(&waiter);
  }
  if (!timer_.is_pending()) timer_.start(delay, [this] { grant_turns(); });
  if (!refresh_timer_.is_pending()) schedule_refresh();
  return false;
}

// The waiters take turns, because one of them may have no member that answers.
void RequestLimiter::schedule_refresh() {
  refresh_timer_.start(kLimitRefreshInterval, [this] {
    if (waiters_.empty()) return;
    schedule_refresh();
    if (get_delay() > kLimitRefreshInterval)
      waiters_[refresh_count_++ % waiters_.size()]->refresh_limits();
  });
}

Duration RequestLimiter::get_delay() const {
  const auto get_bucket_delay = [now = runtime_.get_time()](const TokenBucket& bucket) {
    return bucket.get_rate() > 0 ? bucket.get_delay(now) : Duration::zero();
  };
  return std::max(get_bucket_delay(request_bucket_), get_bucket_delay(byte_bucket_));
}

void RequestLimiter::grant_turns() {
  while (!waiters_.empty()) {
    if (const Duration delay = get_delay(); delay > Duration::zero()) {
      return timer_.start(delay, [this] { grant_turns(); });
    }
    granted_waiter_ = waiters_.front();
    waiters_.pop_front();
    granted_waiter_->handle_turn();
    granted_waiter_ = nullptr;
  }
}

}  // namespace bulkhead
