#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "io/runtime.h"
#include "recovery/pacer.h"

namespace bulkhead {

class StandbyStream;

// The bandwidth and the memory that the streams of one node share. Its rate is the sum of their
// grants, so a burst on one volume uses what the others leave. It sends their batches in rounds.
class StreamPool {
 public:
  // How long writes gather. Each batch costs its standby a flush (journal/standby-streams.md).
  static constexpr Duration kRoundInterval = std::chrono::milliseconds(20);

  StreamPool(Runtime& runtime, BandwidthAccount& account, std::uint64_t mtu)
      : runtime_(runtime), account_(account), pacer_(mtu), timer_(runtime) {}

  // With 0, the pool is off.
  void set_memory_limit(std::uint64_t byte_count) { memory_limit_ = byte_count; }
  [[nodiscard]] bool is_enabled() const { return memory_limit_ > 0; }

  void add_stream(StandbyStream& stream);
  void remove_stream(StandbyStream& stream);
  // The stream takes part in the next round, or in the present one.
  void wake_stream(StandbyStream& stream);
  void hurry_stream(StandbyStream& stream);
  // Stops the streams with the longest queues until the others fit.
  void enforce_memory_limit();

  // Each replaces one stream's part of a sum.
  void replace_rate(std::uint64_t previous, std::uint64_t current);
  void replace_queued_bytes(std::uint64_t previous, std::uint64_t current) {
    queued_bytes_ += current - previous;
  }
  void replace_unacknowledged_bytes(std::uint64_t previous, std::uint64_t current) {
    unacknowledged_bytes_ += current - previous;
  }
  // A stream always has the window of its own grant, so a hung standby stops no other.
  [[nodiscard]] bool has_window(std::uint64_t own_rate, std::uint64_t own_bytes) const {
    return own_bytes < compute_copy_window(own_rate) ||
           unacknowledged_bytes_ < compute_copy_window(rate_);
  }

  [[nodiscard]] std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] std::uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  using StreamList = std::list<StandbyStream*>;
  struct Position {
    StreamList* list;
    StreamList::iterator iterator;
  };

  void move_stream(StandbyStream& stream, StreamList& list);
  void schedule_turn(Time due_at);
  void run_turn();
  // Returns when the streams in `due_` can continue.
  Time send_batches();

  Runtime& runtime_;
  BandwidthAccount& account_;
  Pacer pacer_;  // Only for sizes. It would send a message that was paid for at any later time.
  TokenBucket bucket_;
  std::uint64_t rate_ = 0;
  std::uint64_t batch_size_ = kBlockSize;
  double batch_price_ = 0;  // Of the largest batch, on the wire.
  Time paused_until_ = Time::min();

  // Each stream is in one list: it has nothing to send, waits for the next round, or for its turn.
  StreamList idle_;
  StreamList waiting_;
  StreamList due_;
  absl::flat_hash_map<const StandbyStream*, Position> positions_;
  Time next_round_at_ = Time::max();

  std::uint64_t memory_limit_ = 0;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t unacknowledged_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t overflow_count_ = 0;
  Time turn_due_at_;
  Timer timer_;
};

}  // namespace bulkhead
