#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "io/runtime.h"
#include "protocol/peer.pb.h"
#include "recovery/copy_schedule.h"
#include "replication/replica.h"
#include "scheduling/copy_queue.h"

namespace bulkhead {

// What a standby's work on it amounts to, in bytes.
std::uint64_t get_streamed_cost(const pb::StreamedWrite& write);

// Reads the steps of a CopySchedule and turns them into CopyData messages. The replica must exist
// whenever a method is called.
class ChunkSender final : public WriteObserver {
 public:
  struct Piece {
    pb::CopyData header;
    Buffer payload;
    // The blocks of its chunk that have been written since they were read, and will be sent again.
    DirtyBlocks::Mask outdated_mask = 0;

    [[nodiscard]] std::uint64_t get_size() const { return header.ByteSizeLong() + payload.size(); }
    // What it takes of a window and of a turn. Empty pieces are work for the target too.
    [[nodiscard]] std::uint64_t get_cost() const;
  };

  // `on_readable` runs when take_piece() may have something new.
  ChunkSender(Runtime& runtime, Store& store, PairId pair_id, Callback on_readable);
  virtual ~ChunkSender() = default;

  void observe_write(ByteRange range) override;
  // For a write that a stream will send. See Piece::outdated_mask.
  void outdate_reads(ByteRange range);
  [[nodiscard]] CopySchedule& get_schedule() { return schedule_; }

  // Queues reads until about `byte_limit` bytes are waiting to be taken. The candidate has at least
  // `volume_size` bytes, and may be smaller than the source after a failed resize. Nothing beyond
  // `volume_size` is sent, so it must include a pending resize, which may have been committed.
  void read_ahead(std::uint64_t byte_limit, std::uint64_t volume_size, CopyQueue& queue);
  // The next bad block that take_piece() would replace with an error marker, although its
  // checksum could identify it on the candidate. resolve_lost_block() removes it.
  [[nodiscard]] std::optional<std::uint64_t> find_lost_block() const;
  // `data` is the content of that block, or empty if it was not found.
  void resolve_lost_block(const Buffer& data);
  // The blocks of the next chunk that take_piece() would send as error markers.
  [[nodiscard]] std::vector<std::uint64_t> list_next_bad_blocks() const;
  // The next message, in the order in which the candidate must apply them.
  std::optional<Piece> take_piece(std::uint64_t size_limit);
  // A message that only raises the watermark, if everything is sent and it trails the commits.
  std::optional<Piece> take_progress();
  void set_progress(Watermarks::Span progress, Piece& piece);

  [[nodiscard]] bool is_listing() const override { return !schedule_.is_listed(); }
  [[nodiscard]] bool is_finished() const { return schedule_.is_finished() && reads_.empty(); }
  // Of the whole volume, once the candidate has all pieces so far.
  [[nodiscard]] Sequence get_sent_watermark() const { return sent_watermark_; }
  [[nodiscard]] std::uint64_t get_remaining_bytes() const {
    return schedule_.estimate_remaining_bytes() + read_ahead_bytes_;
  }
  // The bytes of the writes so far, and the dirty bytes whose last piece has been taken.
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] std::uint64_t get_cleaned_bytes() const { return cleaned_bytes_; }
  // The offsets at which the candidate holds error markers.
  [[nodiscard]] const absl::btree_set<std::uint64_t>& get_bad_blocks() const { return bad_blocks_; }

 private:
  struct ChunkRead {
    CopySchedule::Step step;
    DirtyBlocks::Mask mask = 0;         // What is still to be sent.
    DirtyBlocks::Mask common_mask = 0;  // The blocks that both replicas are known to have.
    bool clears_chunk = false;
    Sequence version;  // When the read began. 0 if the chunk held no data.
    ByteRange range;
    std::optional<ReadResult> content;
    DirtyBlocks::Mask lost_mask = 0;  // See find_lost_block().
    DirtyBlocks::Mask outdated_mask = 0;
  };

  void start_read(const std::shared_ptr<ChunkRead>& read, IoTicket ticket);
  static void skip_zero_blocks(ChunkRead& read);
  static void list_lost_blocks(ChunkRead& read);
  void fill_chunk(ChunkRead& read);
  void pad_content(ChunkRead& read);
  void finish_read(Piece& piece);
  void extend_empty_run(Piece& piece);
  void forget_bad_blocks(ByteRange range);
  void add_payload(ChunkRead& read, std::uint64_t size_limit, Piece& piece);
  [[nodiscard]] Sequence find_max_sequence(const ChunkRead& read) const;

  Runtime& runtime_;
  Store& store_;
  PairId pair_id_;
  Callback on_readable_;
  CopySchedule schedule_;
  std::deque<std::shared_ptr<ChunkRead>> reads_;
  std::uint64_t read_ahead_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t cleaned_bytes_ = 0;
  Sequence sent_watermark_;
  absl::btree_set<std::uint64_t> bad_blocks_;
};

}  // namespace bulkhead
