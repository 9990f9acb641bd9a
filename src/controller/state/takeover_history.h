#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/types.h"

namespace bulkhead {

// After a client has made its mirror take over, a planned swap of the roles would return it to the
// node that it cannot reach. Such swaps wait for a hold-down, which doubles with each takeover.
class TakeoverHistory {
 public:
  void record_takeover(VolumeId id, Time now) {
    if (now >= next_cleanup_at_) {
      next_cleanup_at_ = now + kMaxHoldDown;
      absl::erase_if(entries_, [&](const auto& entry) { return entry.second.is_expired(now); });
    }
    Entry& entry = entries_[id];
    const Duration previous = entry.is_expired(now) ? Duration::zero() : entry.hold_down;
    entry = {now, std::clamp(2 * previous, kFirstHoldDown, kMaxHoldDown)};
  }

  [[nodiscard]] bool is_held_down(VolumeId id, Time now) const {
    const auto found = entries_.find(id);
    return found != entries_.end() && now < found->second.taken_at + found->second.hold_down;
  }

 private:
  static constexpr Duration kFirstHoldDown = std::chrono::seconds(60);
  static constexpr Duration kMaxHoldDown = std::chrono::hours(1);

  struct Entry {
    Time taken_at;
    Duration hold_down{};

    [[nodiscard]] bool is_expired(Time now) const { return now >= taken_at + 2 * hold_down; }
  };

  absl::flat_hash_map<VolumeId, Entry> entries_;
  Time next_cleanup_at_;
};

}  // namespace bulkhead
