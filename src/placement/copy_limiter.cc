#include "placement/copy_limiter.h"

#include <algorithm>

namespace bulkhead::placement {
namespace {

constexpr std::size_t kCopyLimit = 2;
constexpr std::size_t kToleratedDownCount = 4;
constexpr Duration kFirstDelay = std::chrono::seconds(4);
constexpr std::size_t kMaxDoublingCount = 4;

}  // namespace

void CopyLimiter::record_attempt(PairId pair_id, NodeIndex replaced, NodeIndex target,
                                 bool is_mostly_done, Time now) {
  History& history = histories_[pair_id];
  std::erase_if(history.copies, [&](const Copy& copy) { return now - copy.ended_at >= kWindow; });
  if (history.last_target != target) {
    if (history.last_target && history.is_last_mostly_done) {
      history.copies.push_back(history.last_attempt);
    }
    history.is_last_mostly_done = false;
  }
  history.last_target = target;
  history.is_last_mostly_done |= is_mostly_done;
  history.last_attempt = {now, replaced};
}

void CopyLimiter::observe_members(PairId pair_id, NodeIndex member, NodeIndex other_member) {
  const auto found = histories_.find(pair_id);
  if (found == histories_.end()) return;
  History& history = found->second;
  if (history.last_target != member && history.last_target != other_member) return;
  history.copies.push_back(history.last_attempt);
  history.last_target.reset();
}

Time CopyLimiter::get_earliest_optional_start(PairId pair_id) const {
  const auto found = histories_.find(pair_id);
  if (found == histories_.end()) return Time::min();
  const std::vector<Copy>& copies = found->second.copies;
  if (copies.size() < kCopyLimit) return Time::min();
  return copies[copies.size() - kCopyLimit].ended_at + kWindow;
}

Time CopyLimiter::get_earliest_required_start(PairId pair_id,
                                              absl::FunctionRef<bool(NodeIndex)> is_down) const {
  const auto found = histories_.find(pair_id);
  if (found == histories_.end() || found->second.copies.size() < kToleratedDownCount) {
    return Time::min();
  }
  const std::vector<Copy>& copies = found->second.copies;
  const auto down_count =
      static_cast<std::size_t>(std::ranges::count_if(copies, is_down, &Copy::replaced));
  if (down_count < kToleratedDownCount) return Time::min();
  const std::size_t doubling_count = std::min(down_count - kToleratedDownCount, kMaxDoublingCount);
  return copies.back().ended_at + kFirstDelay * (1 << doubling_count);
}

void CopyLimiter::remove_expired(Time now) {
  absl::erase_if(histories_, [&](const auto& entry) {
    return now - entry.second.last_attempt.ended_at >= kWindow;
  });
}

}  // namespace bulkhead::placement
