#include "client/host_link_window.h"

#include <algorithm>

#include "client/client_log.h"

namespace bulkhead {
namespace {

// One slow node or one burst must not activate the window.
constexpr Duration kMinCongestionDuration = std::chrono::milliseconds(500);
constexpr Duration kMaxCongestionGap = std::chrono::milliseconds(250);
// The window is inactive after this time without congestion.
constexpr Duration kHostWindowActiveDuration = std::chrono::seconds(5);
constexpr Duration kMaxBacklogDrainDuration = std::chrono::seconds(5);
// A request that is unanswered for this long may wait for something other than the link.
constexpr Duration kHostGrantTimeout = std::chrono::seconds(2);

constexpr std::uint64_t kMinHostWindowSize = 2 * HostLinkWindow::kGrantSize;
// A slower grant shrinks the window by a part of its size, and a faster one grows it.
constexpr Duration kTargetGrantLatency = std::chrono::milliseconds(300);
constexpr std::uint64_t kWindowStepDivisor = 4;

}  // namespace

void HostLinkWindow::report_congestion(const std::string& address, Time now) {
  const std::scoped_lock lock(mutex_);
  const bool is_shared = address != last_address_ && now <= last_reported_at_ + kMaxCongestionGap;
  last_address_ = address;
  last_reported_at_ = now;
  if (!is_shared) return;
  if (now > last_shared_at_ + kMaxCongestionGap) shared_since_ = now;
  last_shared_at_ = now;
  if (!is_active(now)) {
    if (now < shared_since_ + kMinCongestionDuration) return;
    get_client_logger().warn("the link of this host is saturated, so large requests are queued");
    size_ = kMinHostWindowSize;
    drain_deadline_ = now + kMaxBacklogDrainDuration;
  }
  active_until_ = now + kHostWindowActiveDuration;
}

HostLinkWindow::GrantId HostLinkWindow::request_grant() {
  const std::scoped_lock lock(mutex_);
  grants_.try_emplace(++last_id_);
  return last_id_;
}

bool HostLinkWindow::poll_grant(GrantId id, Time now) {
  const std::scoped_lock lock(mutex_);
  if (now > last_shared_at_ + kMaxCongestionGap) drain_deadline_ = Time::min();
  if (now < drain_deadline_) return id <= last_granted_id_;
  while (!grants_.empty() && grants_.begin()->first <= last_granted_id_ &&
         now >= grants_.begin()->second.granted_at + kHostGrantTimeout) {
    remove_and_adapt(grants_.begin(), now);
  }
  for (auto next = grants_.upper_bound(last_granted_id_);
       next != grants_.end() && granted_size_ + kGrantSize <= size_; ++next) {
    last_granted_id_ = next->first;
    next->second.granted_at = now;
    granted_size_ += kGrantSize;
  }
  return id <= last_granted_id_;
}

void HostLinkWindow::shrink_grant(GrantId id, std::uint64_t used_size) {
  const std::scoped_lock lock(mutex_);
  const auto found = grants_.find(id);
  if (found == grants_.end() || used_size >= found->second.size) return;
  granted_size_ -= found->second.size - used_size;
  found->second.size = used_size;
}

void HostLinkWindow::finish_grant(GrantId id, Time now) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = grants_.find(id); found != grants_.end()) remove_and_adapt(found, now);
}

void HostLinkWindow::cancel_grant(GrantId id) {
  const std::scoped_lock lock(mutex_);
  const auto found = grants_.find(id);
  if (found == grants_.end()) return;
  if (id <= last_granted_id_) granted_size_ -= found->second.size;
  grants_.erase(found);
}

// Without congestion during a slow grant, its requests have waited for something else.
void HostLinkWindow::remove_and_adapt(GrantMap::iterator grant, Time now) {
  const auto [size, granted_at] = grant->second;
  grants_.erase(grant);
  granted_size_ -= size;
  if (now > granted_at + kTargetGrantLatency && last_reported_at_ > granted_at) {
    size_ = std::max(size_ - size / kWindowStepDivisor, kMinHostWindowSize);
  } else if (grants_.upper_bound(last_granted_id_) != grants_.end()) {
    size_ += size / kWindowStepDivisor;
  }
}

}  // namespace bulkhead
