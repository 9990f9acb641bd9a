#pragma once

#include <algorithm>

#include "common/types.h"

namespace bulkhead {

// Decides that a disk or a peer is slow when long waits have covered most of the last few seconds.
class SlownessDetector {
 public:
  // Records that something has been outstanding from `started_at` until `now`.
  void record_wait(Time started_at, Time now) {
    if (now - started_at < kLongWait) return;
    // The cap keeps one pause of this process from looking like a slow dependency.
    const Duration uncounted = std::min(now - std::max(started_at, updated_at_), kMaxIncrement);
    // The score decays only while nothing waits.
    score_ = std::min(get_score(now - uncounted) + uncounted, kMaxScore);
    updated_at_ = now;
  }

  [[nodiscard]] bool is_slow(Time now) const { return get_score(now) >= kSlowScore; }

 private:
  static constexpr Duration kLongWait = std::chrono::milliseconds(100);
  static constexpr Duration kMaxIncrement = std::chrono::milliseconds(750);
  static constexpr Duration kSlowScore = std::chrono::seconds(3);
  static constexpr Duration kMaxScore = std::chrono::seconds(6);
  static constexpr int kDecayDivisor = 4;

  [[nodiscard]] Duration get_score(Time now) const {
    return std::max(Duration::zero(), score_ - (now - updated_at_) / kDecayDivisor);
  }

  Duration score_{};
  Time updated_at_;
};

}  // namespace bulkhead
