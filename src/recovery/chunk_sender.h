#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "protocol/peer.pb.h"
#include "recovery/dirty_blocks.h"
#include "recovery/disk_queue.h"
#include "replication/replica.h"

namespace bulkhead {

// Turns the differences between a replica and a candidate into CopyData messages, and follows the
// writes that the replica receives meanwhile. The replica must exist whenever a method is called.
class ChunkSender final : public WriteObserver {
 public:
  struct Piece {
    pb::CopyData header;
    Buffer payload;

    [[nodiscard]] std::uint64_t get_size() const { return header.ByteSizeLong() + payload.size(); }
  };

  // `on_readable` runs when take_piece() may have something new.
  ChunkSender(Store& store, PairId pair_id, Callback on_readable);
  virtual ~ChunkSender() = default;

  void observe_write(ByteRange range) override;
  // Marks the chunks from `first_index` to the end of `candidate` whose versions differ.
  void compare_chunks(std::uint64_t first_index, const pb::ChunkList& candidate);

  // Queues reads until about `byte_limit` bytes are waiting to be taken. `queue` outlives the
  // store's completions.
  void read_ahead(std::uint64_t byte_limit, DiskQueue& queue);
  // The next message, in the order in which the candidate must apply them.
  std::optional<Piece> take_piece(std::uint64_t size_limit);

  // Whether the next piece holds a write that is not committed, and so would carry no version.
  [[nodiscard]] bool is_next_piece_uncommitted() const;
  [[nodiscard]] bool is_finished() const { return dirty_.is_empty() && reads_.empty(); }
  [[nodiscard]] std::uint64_t get_remaining_bytes() const {
    return dirty_.get_byte_count() + read_ahead_bytes_;
  }
  // The bytes of the writes since the previous call.
  std::uint64_t take_written_bytes() { return std::exchange(written_bytes_, 0); }
  // The offsets at which the candidate holds error markers.
  [[nodiscard]] const absl::btree_set<std::uint64_t>& get_bad_blocks() const { return bad_blocks_; }

 private:
  struct ChunkRead {
    std::uint64_t index = 0;
    DirtyBlocks::Mask mask = 0;  // What is still to be sent.
    bool clears_chunk = false;
    Sequence version;  // When the read began.
    ByteRange range;
    std::optional<ReadResult> content;
  };

  void visit_chunks(std::uint64_t first_index, std::uint64_t end_index,
                    absl::AnyInvocable<void(const ChunkVersion&)> visit) const;
  bool start_read(const std::shared_ptr<ChunkRead>& read, DiskQueue& queue);
  static void skip_zero_blocks(ChunkRead& read);
  [[nodiscard]] bool is_version_reliable(const ChunkRead& read) const;

  Store& store_;
  PairId pair_id_;
  Callback on_readable_;
  DirtyBlocks dirty_;
  std::deque<std::shared_ptr<ChunkRead>> reads_;
  std::uint64_t read_ahead_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  absl::btree_set<std::uint64_t> bad_blocks_;
};

}  // namespace bulkhead
