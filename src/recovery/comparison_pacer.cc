#include "recovery/comparison_pacer.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr Duration kMinTurnInterval = std::chrono::milliseconds(2);
constexpr Duration kBusyPollInterval = std::chrono::milliseconds(20);
// A shard compares at most 5 GiB of data a second, for which it reads 5 MiB of checksums.
constexpr Duration kTimePerComparedChunk = std::chrono::microseconds(50);
constexpr std::size_t kMaxActivePageCount = 2;

}  // namespace

void ComparisonPacer::queue_start(Callback start) {
  starts_.push_back(std::move(start));
  schedule_turn();
}

void ComparisonPacer::queue_message(Callback send) {
  messages_.push_back(std::move(send));
  schedule_turn();
}

void ComparisonPacer::charge_message(std::uint64_t size, std::size_t chunk_count) {
  const Time now = runtime_.get_time();
  pacer_.charge_message(size, now);
  next_turn_at_ =
      std::max(next_turn_at_, now) + static_cast<std::int64_t>(chunk_count) * kTimePerComparedChunk;
}

void ComparisonPacer::schedule_turn() {
  if (timer_.is_pending() || (starts_.empty() && messages_.empty())) return;
  timer_.start(std::max(next_turn_at_ - runtime_.get_time(), kMinTurnInterval),
               [this] { run_turn(); });
}

void ComparisonPacer::run_turn() {
  const Time now = runtime_.get_time();
  if (!pacer_.is_ready(now) ||
      (messages_.empty() && reader_.get_active_count() >= kMaxActivePageCount)) {
    next_turn_at_ = std::max(next_turn_at_, now + kBusyPollInterval);
  }
  if (now >= next_turn_at_) {
    std::deque<Callback>& queue = messages_.empty() ? starts_ : messages_;
    Callback callback = std::move(queue.front());
    queue.pop_front();
    callback();
  }
  schedule_turn();
}

}  // namespace bulkhead
