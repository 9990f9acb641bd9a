#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/types.h"

namespace bulkhead {

// Decides when a client that gets no reply from its primary asks the mirror to take over. Each
// silence starts afresh, and within one a takeover that has not helped postpones the next.
class TakeoverSchedule {
 public:
  [[nodiscard]] Time get_due_time(Time silent_since) const {
    return silent_since + kFirstDelay + (silent_since == silent_since_ ? extra_delay_ : Duration());
  }

  void record_request(Time silent_since) {
    if (std::exchange(silent_since_, silent_since) != silent_since) extra_delay_ = {};
  }

  void record_new_primary(Time now) {
    if (!silent_since_) return;
    const Duration silence = now - *silent_since_;
    extra_delay_ = silence + std::min(kBackoffFactor * silence, kMaxBackoff);
  }

  // No takeover has tried this mirror, so none says anything about it.
  void record_new_mirror() { extra_delay_ = {}; }

 private:
  // By then the controller suspects a primary that has failed altogether, and handles that itself.
  static constexpr Duration kFirstDelay = std::chrono::milliseconds(700);
  static constexpr int kBackoffFactor = 7;
  static constexpr Duration kMaxBackoff = std::chrono::seconds(60);

  std::optional<Time> silent_since_;  // Identifies the silence of the last request.
  Duration extra_delay_{};
};

}  // namespace bulkhead
