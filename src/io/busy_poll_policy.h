#pragma once

#include <utility>

#include "common/types.h"

namespace bulkhead {

// Decides whether the event loop polls before it blocks, which saves a wakeup and costs processor
// time (journal/event-loop.md). It polls only while events are frequent, processors are idle and
// polling tends to find an event.
class BusyPollPolicy {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);
  static constexpr double kMinWaitsPerSecond = 2000;
  // How long polling stays off after a window in which fewer than a quarter of the polls succeeded.
  static constexpr Duration kBackoff = std::chrono::milliseconds(200);

  explicit BusyPollPolicy(absl::AnyInvocable<bool()> has_idle_processors)
      : has_idle_processors_(std::move(has_idle_processors)) {}

  // Call each time the loop has nothing to do.
  bool should_poll(Time now) {
    ++wait_count_;
    if (now - window_start_ < kWindow) return is_enabled_;
    if (miss_count_ > 3 * hit_count_) disabled_until_ = now + kBackoff;
    is_enabled_ = wait_count_ >= kMinWaitsPerSecond * to_seconds(now - window_start_) &&
                  now >= disabled_until_ && has_idle_processors_();
    window_start_ = now;
    wait_count_ = hit_count_ = miss_count_ = 0;
    return is_enabled_;
  }

  void record_poll(bool found_event) { ++(found_event ? hit_count_ : miss_count_); }

 private:
  absl::AnyInvocable<bool()> has_idle_processors_;
  Time window_start_;
  Time disabled_until_;
  int wait_count_ = 0;
  int hit_count_ = 0;
  int miss_count_ = 0;
  bool is_enabled_ = false;
};

}  // namespace bulkhead
