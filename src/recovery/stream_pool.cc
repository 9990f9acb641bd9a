#include "recovery/stream_pool.h"

#include "common/injected_bug.h"
#include "recovery/standby_stream.h"

namespace bulkhead {
namespace {

// What one turn of the event loop sends. A visit counts as a block.
constexpr std::uint64_t kMaxStreamTurnSize = 512 * kKiB;
constexpr Duration kMinTurnDelay(1);  // A timer without a delay may run in the same turn.
// The most that a batch's header takes, and that each of its blocks adds.
constexpr std::uint64_t kBatchHeaderSize = 64;
constexpr std::uint64_t kWriteHeaderSize = 32;

}  // namespace

void StreamPool::add_stream(StandbyStream& stream) {
  positions_.emplace(&stream, Position{&idle_, idle_.insert(idle_.end(), &stream)});
}

void StreamPool::remove_stream(StandbyStream& stream) {
  const Position position = positions_.extract(&stream).mapped();
  position.list->erase(position.iterator);
}

void StreamPool::move_stream(StandbyStream& stream, StreamList& list) {
  Position& position = positions_.at(&stream);
  list.splice(list.end(), *position.list, position.iterator);
  position.list = &list;
}

void StreamPool::wake_stream(StandbyStream& stream) {
  if (positions_.at(&stream).list != &idle_) return;
  if (waiting_.empty()) next_round_at_ = runtime_.get_time() + kRoundInterval;
  move_stream(stream, waiting_);
  schedule_turn(next_round_at_);
}

void StreamPool::hurry_stream(StandbyStream& stream) {
  if (positions_.at(&stream).list == &due_) return;
  move_stream(stream, due_);
  schedule_turn(runtime_.get_time());
}

void StreamPool::enforce_memory_limit() {
  while (queued_bytes_ > memory_limit_) {
    StandbyStream* longest = nullptr;
    for (const StreamList* list : {&idle_, &waiting_, &due_}) {
      for (StandbyStream* stream : *list) {
        if (longest == nullptr || stream->get_queued_bytes() > longest->get_queued_bytes())
          longest = stream;
      }
    }
    if (longest == nullptr) return;
    ++overflow_count_;
    longest->stop();
  }
}

// The bucket holds what a copy's pacer may: its burst, and the price of one message.
void StreamPool::replace_rate(std::uint64_t previous, std::uint64_t current) {
  if (previous == current) return;
  rate_ += current - previous;
  const Time now = runtime_.get_time();
  pacer_.set_rate(rate_, now);
  batch_size_ = std::min(pacer_.get_piece_size(), kChunkSize);
  batch_price_ = static_cast<double>(pacer_.compute_wire_size(
      kBatchHeaderSize + batch_size_ / kBlockSize * (kBlockSize + kWriteHeaderSize)));
  const auto burst = static_cast<double>(pacer_.get_bytes_per(Pacer::kBurst));
  bucket_.set_rate(static_cast<double>(rate_), rate_ == 0 ? 0 : burst + batch_price_, now);
  if (!due_.empty()) schedule_turn(now);
}

// The earliest request wins.
void StreamPool::schedule_turn(Time due_at) {
  if (timer_.is_pending() && turn_due_at_ <= due_at) return;
  turn_due_at_ = due_at;
  timer_.start(std::max(kMinTurnDelay, due_at - runtime_.get_time()), [this] { run_turn(); });
}

void StreamPool::run_turn() {
  if (runtime_.get_time() >= next_round_at_) {
    while (!waiting_.empty()) move_stream(*waiting_.front(), due_);
  }
  if (const Time due_at = send_batches(); due_at != Time::max()) schedule_turn(due_at);
  if (!waiting_.empty()) schedule_turn(next_round_at_);
}

Time StreamPool::send_batches() {
  const Time now = runtime_.get_time();
  for (std::uint64_t turn_bytes = 0; !due_.empty(); turn_bytes += kBlockSize) {
    if (turn_bytes >= kMaxStreamTurnSize) return now;
    // The bucket never goes into debt, so a rate that placement takes back is free at once.
    TokenBucket paid = bucket_;
    paid.consume(batch_price_, now);
    const Duration delay = is_bug_injected("ignore_grant_rate") ? Duration() : paid.get_delay(now);
    if (delay == Duration::max()) return Time::max();
    if (delay > Duration::zero() || now < paused_until_)
      return std::max(now + delay, paused_until_);

    StandbyStream& stream = *due_.front();
    std::optional<ChunkSender::Piece> batch = stream.take_batch(batch_size_);
    if (!batch) {
      move_stream(stream, idle_);
      if (stream.has_unsent_writes()) wake_stream(stream);
      continue;
    }
    move_stream(stream, due_);
    const std::uint64_t wire_size = pacer_.compute_wire_size(batch->get_size());
    bucket_.consume(static_cast<double>(wire_size), now);
    paused_until_ = account_.reserve_bytes(wire_size, now);
    sent_bytes_ += batch->payload.size();
    turn_bytes += batch->get_cost();
    stream.send_batch(*std::move(batch));
  }
  return Time::max();
}

}  // namespace bulkhead
