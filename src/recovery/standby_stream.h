#pragma once

#include <deque>

#include "recovery/chunk_sender.h"
#include "recovery/stream_pool.h"

namespace bulkhead {

// Keeps a replica's writes in memory until they are committed, and turns them into batches for its
// standby ("Streams" in docs/internals/copies.md). Whatever it cannot send becomes dirty in the
// ChunkSender.
class StandbyStream final : public WriteObserver {
 public:
  // kStopped -> kQueuing -> kSending, and from each back to kStopped. While it is kQueuing, the
  // last pass sends what was dirty before.
  enum class State { kStopped, kQueuing, kSending };

  struct Handlers {
    absl::AnyInvocable<bool() const> has_replica;
    absl::AnyInvocable<bool() const> can_send;  // It implies has_replica().
    absl::AnyInvocable<void(ChunkSender::Piece)> send_piece;
    Callback on_stopped;
    Callback on_lag;  // It has begun to lag, or its queue has doubled since.
  };

  StandbyStream(Runtime& runtime, StreamPool& pool, const Replica& replica, ChunkSender& sender,
                Handlers handlers);
  StandbyStream(const StandbyStream&) = delete;
  StandbyStream& operator=(const StandbyStream&) = delete;
  virtual ~StandbyStream();

  [[nodiscard]] bool is_listing() const override;
  void observe_write(ByteRange range) override;
  void observe_append(ByteRange range, const Buffer& data) override;

  // Makes the transitions that are due. `has_unsent_piece` is for one that a pass has taken.
  void update_state(bool has_unsent_piece);
  // The rate of the copy's grant, which the pool has while the state is kSending.
  void set_granted_rate(std::uint64_t bytes_per_second);
  void set_unacknowledged_bytes(std::uint64_t byte_count);

  // For the pool. Empty if the stream has to wait.
  std::optional<ChunkSender::Piece> take_batch(std::uint64_t size_limit);
  void send_batch(ChunkSender::Piece piece) { handlers_.send_piece(std::move(piece)); }
  [[nodiscard]] bool has_unsent_writes() const;
  void stop();

  // Whether passes have to wait. While the pair is broken, no stream could restore the consistent
  // prefix that they would end, and the standby is the next thing to be promoted.
  [[nodiscard]] bool is_blocking_passes() const {
    return state_ == State::kSending || (sent_position_ && !replica_.is_paired());
  }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] std::uint64_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] std::vector<ByteRange> list_queued_ranges() const;
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }
  // The rate at which the queued writes have arrived, if the oldest has waited for several rounds.
  [[nodiscard]] std::optional<std::uint64_t> find_lagging_write_rate() const;

 private:
  // A trim, or the part of a write in one chunk.
  struct Entry {
    Sequence sequence;
    ByteRange range;
    Buffer data;
    Time queued_at;
  };

  [[nodiscard]] bool is_pairing_current() const;
  // The batches so far have every write up to this one, except for superseded blocks.
  [[nodiscard]] Sequence get_position() const;
  void push_entry(Sequence sequence, ByteRange range, Buffer data);
  // Removes at most `size_limit` bytes of data from the first entry, and returns them.
  Entry pop_entry(std::uint64_t size_limit);
  // Removes from the writes up to `pass_version_` the blocks that a later one of them replaces
  // with a payload.
  [[nodiscard]] bool is_omitted_by_bug(const Entry& entry, const std::deque<Entry>& later) const;
  void remove_superseded_blocks();
  void update_pool_rate();
  // Reports the start of a lag, which no later write may follow.
  void check_lag();

  Runtime& runtime_;
  StreamPool& pool_;
  const Replica& replica_;
  ChunkSender& sender_;
  Handlers handlers_;

  State state_ = State::kStopped;
  std::uint64_t pairing_id_ = 0;
  std::deque<Entry> entries_;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t reported_lag_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  Sequence last_long_trim_;
  Sequence pass_version_;  // See StreamBatch.
  std::optional<Sequence> sent_position_;
  std::uint64_t granted_rate_ = 0;
  std::uint64_t pooled_rate_ = 0;
  std::uint64_t unacknowledged_bytes_ = 0;
  Timer lag_timer_{runtime_};
};

}  // namespace bulkhead
