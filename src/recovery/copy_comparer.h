#pragma once

#include <memory>

#include "protocol/peer.pb.h"
#include "recovery/comparison_pacer.h"
#include "recovery/page_comparison.h"

namespace bulkhead {

// Compares a copy that is not known to be right with its source, and has the blocks that differ
// sent again, unless they are zeros on the copy ("Comparisons" in docs/internals/copies.md). The
// replica must exist whenever it advances.
class CopyComparer {
 public:
  struct Handlers {
    // The source's writes that it holds back for a stream.
    absl::AnyInvocable<std::vector<ByteRange>()> list_queued_ranges;
    absl::AnyInvocable<void(ByteRange)> resend_range;
    // Returns false if the request has to wait. The copy must get it after all earlier pieces.
    absl::AnyInvocable<bool(const pb::ChecksumRequest&)> try_send_request;
    Callback on_progress;  // advance() should follow.
  };

  // Without `background_pacer`, a cutover waits for the comparison, and `handlers` pace it.
  CopyComparer(ChecksumReader& reader, ComparisonPacer* background_pacer, Store& store,
               ReplicaTable& replicas, std::uint64_t first_index, Handlers handlers)
      : reader_(reader),
        background_pacer_(background_pacer),
        store_(store),
        replicas_(replicas),
        handlers_(std::move(handlers)),
        next_index_(first_index),
        stated_index_(first_index) {}

  // `is_sent` is whether every dirty block has been sent. A page starts only if `may_start`.
  void advance(Replica& replica, bool is_sent, bool may_start, std::uint64_t message_size);
  void handle_reply(const pb::ChecksumReply& reply);

  // Whether every difference has been passed to `resend_range`.
  [[nodiscard]] bool is_finished() const { return next_index_ >= kMaxChunkCount; }
  [[nodiscard]] bool is_awaiting_reply() const {
    return page_ && page_->get_state() == PageComparison::State::kAwaitingReply;
  }

 private:
  // Returns whether a background comparison may take its next step now.
  bool take_turn(bool is_message);
  void start_page(Replica& replica, std::uint64_t message_size);
  void finish_page(PairId id);
  bool try_send(const pb::ChecksumRequest& request);

  ChecksumReader& reader_;
  ComparisonPacer* background_pacer_;
  Store& store_;
  ReplicaTable& replicas_;
  Handlers handlers_;
  std::uint64_t next_index_;
  std::uint64_t stated_index_;  // The last `compared_end_index` of a request.
  std::uint64_t request_count_ = 0;
  std::unique_ptr<PageComparison> page_;
  std::optional<pb::ChecksumRequest> unsent_request_;
  bool is_turn_queued_ = false;
  bool has_turn_ = false;
  CallbackScope scope_;
};

}  // namespace bulkhead
