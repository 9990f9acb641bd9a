#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "protocol/peer.pb.h"
#include "recovery/change_lister.h"

namespace bulkhead {

// Decides which blocks a source sends next, and which watermark the candidate then has
// (docs/internals/copies.md). The replica must exist whenever a method is called.
class CopySchedule {
 public:
  struct Step {
    std::uint64_t index = 0;
    DirtyBlocks::Chunk chunk;
    Watermarks::Span progress;  // Holds once the candidate has this and all earlier steps.
    // Bad blocks that the candidate already had, and may hold intact. They must not be sent.
    DirtyBlocks::Mask kept_mask = 0;
  };

  // `on_listed` runs when take_step() may have something new.
  CopySchedule(Store& store, PairId pair_id, Callback on_listed);

  // Call just before the store applies the write, or for one that a stream has kept back.
  void add_write(ByteRange range, Sequence sequence);
  // In between, a stream takes the writes. It adds those that it has not sent before it ends.
  void begin_stream() { stream_base_ = store_.find_replica(pair_id_)->last_sequence; }
  void end_stream() { stream_base_.reset(); }
  // Returns false if the list is malformed, or the replica cannot list from its watermarks.
  [[nodiscard]] bool add_candidate_list(const pb::ChunkList& list);
  // The first chunk of the candidate's next list, if that list should be requested now.
  [[nodiscard]] std::optional<std::uint64_t> find_needed_list() const;
  // Lists more of the replica's changes, if they are needed.
  void list_changes();
  std::optional<Step> take_step();

  // Whether the dirty blocks are all that remains.
  [[nodiscard]] bool is_listed() const;
  [[nodiscard]] bool is_finished() const { return is_listed() && dirty_.get_chunk_count() == 0; }
  [[nodiscard]] std::size_t get_dirty_chunk_count() const { return dirty_.get_chunk_count(); }
  [[nodiscard]] bool has_finished_pass() const { return has_finished_pass_; }
  // The end of the last block that the candidate has listed, and so a lower bound on its size.
  [[nodiscard]] std::uint64_t get_candidate_end_offset() const { return candidate_end_offset_; }
  // Whether the candidate keeps anything that it held before.
  [[nodiscard]] bool is_reusing_data() const { return watermarks_.get_highest() != 0; }
  // The candidate has to know this before it keeps a watermark or completes.
  [[nodiscard]] Sequence get_last_omitted_trim() const {
    return std::max(last_omitted_trim_, lister_ ? lister_->get_last_omitted_trim() : Sequence());
  }
  // Of the part that is not listed yet, only what has no watermark is estimated.
  [[nodiscard]] std::uint64_t estimate_remaining_bytes() const;

 private:
  // Trims that are too long to be added at once. The next pass lists them.
  struct UnlistedTrims {
    Sequence base;
    std::uint64_t first_index = kMaxChunkCount;
  };

  // Chunks before this one can be sent, because both nodes have listed them.
  [[nodiscard]] std::uint64_t get_listed_end_index() const;
  [[nodiscard]] bool should_list_from(std::uint64_t index) const;
  void begin_pass();
  // For the chunks from `first_index` to the end of the candidate's latest list.
  void add_kept_blocks(std::uint64_t first_index);
  [[nodiscard]] DirtyBlocks::Mask find_kept_mask(std::uint64_t index) const;

  Store& store_;
  PairId pair_id_;
  Callback on_listed_;
  Watermarks watermarks_;  // As the copy found them.
  DirtyBlocks dirty_;
  absl::btree_set<std::uint64_t> kept_offsets_;  // See Step::kept_mask.
  std::optional<ChangeLister> lister_;           // Empty until the candidate has answered.
  std::uint64_t candidate_end_index_ = 0;
  std::uint64_t candidate_end_offset_ = 0;
  // The committed sequence at the start of the running pass.
  std::optional<Sequence> pass_sequence_;
  std::uint64_t next_index_ = 0;
  bool has_finished_pass_ = false;
  std::optional<UnlistedTrims> unlisted_trims_;
  Sequence last_long_trim_;
  std::optional<Sequence> stream_base_;  // Later writes are not dirty.
  Sequence initial_committed_sequence_;  // No pass has a lower sequence.
  Sequence last_omitted_trim_;           // Of the listers before `lister_`.
};

}  // namespace bulkhead
