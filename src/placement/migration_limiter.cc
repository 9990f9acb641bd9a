#include "placement/migration_limiter.h"

#include <algorithm>

namespace bulkhead::placement {
namespace {

constexpr std::size_t kCopyLimit = 2;
constexpr std::size_t kUndelayedCopyCount = 4;
constexpr Duration kFirstDelay = std::chrono::seconds(4);
constexpr std::size_t kMaxDoublingCount = 4;

}  // namespace

void MigrationLimiter::record_attempt(VolumeId volume_id, NodeIndex target, bool is_mostly_done,
                                      Time now) {
  History& history = histories_[volume_id];
  std::erase_if(history.copied_at, [&](Time time) { return now - time >= kWindow; });
  if (history.last_target != target) {
    if (history.last_target && history.is_last_mostly_done) {
      history.copied_at.push_back(history.attempted_at);
    }
    history.is_last_mostly_done = false;
  }
  history.last_target = target;
  history.is_last_mostly_done |= is_mostly_done;
  history.attempted_at = now;
}

void MigrationLimiter::observe_members(VolumeId volume_id, NodeIndex member,
                                       NodeIndex other_member) {
  const auto found = histories_.find(volume_id);
  if (found == histories_.end()) return;
  History& history = found->second;
  if (history.last_target != member && history.last_target != other_member) return;
  history.copied_at.push_back(history.attempted_at);
  history.last_target.reset();
}

Time MigrationLimiter::get_earliest_start(VolumeId volume_id, bool can_peer_return,
                                          Time now) const {
  const auto found = histories_.find(volume_id);
  if (found == histories_.end()) return now;
  const std::vector<Time>& copied_at = found->second.copied_at;
  if (can_peer_return) {
    if (copied_at.size() < kCopyLimit) return now;
    return copied_at[copied_at.size() - kCopyLimit] + kWindow;
  }
  if (copied_at.size() < kUndelayedCopyCount) return now;
  const std::size_t doubling_count =
      std::min(copied_at.size() - kUndelayedCopyCount, kMaxDoublingCount);
  return copied_at.back() + kFirstDelay * (1 << doubling_count);
}

void MigrationLimiter::remove_expired(Time now) {
  absl::erase_if(histories_,
                 [&](const auto& entry) { return now - entry.second.attempted_at >= kWindow; });
}

}  // namespace bulkhead::placement
