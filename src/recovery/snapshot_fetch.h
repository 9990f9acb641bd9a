#pragma once

#include <absl/container/btree_set.h>

#include "replication/replica_table.h"
#include "replication/snapshot_space.h"
#include "scheduling/copy_queue.h"

namespace bulkhead {

// What the fetches of one node share.
struct FetchContext {
  Runtime& runtime;
  Store& store;
  SnapshotIndex& index;
  SnapshotSpace& space;
  CopyQueue reads;
};

// One attempt to get a cut from one holder ("Fetching" in docs/internals/snapshot-protocol.md). The
// snapshot starts as a copy of a neighbor or of the head, and receives only the blocks whose
// digests differ, so it shares the rest. If it is whole already, only its bad blocks are fetched.
class SnapshotFetch {
 public:
  // kComplete means that the snapshot is whole and undamaged.
  enum class Outcome { kComplete, kFailed, kNoSpace };

  // It must be destroyed before a whole snapshot is deleted. `on_finished` runs from the event
  // loop, and may destroy it. If the holder is a former member, `former_member_epoch` is the pair's
  // present epoch.
  SnapshotFetch(FetchContext& context, PairId pair_id, pb::HeldSnapshot snapshot,
                std::shared_ptr<PeerLink> link, std::optional<Epoch> former_member_epoch,
                absl::AnyInvocable<void(Outcome)> on_finished);

  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  void handle_link_change(const PeerLink& link);

  [[nodiscard]] SnapshotId get_snapshot_id() const { return image_.snapshot_id; }

 private:
  void choose_base();
  void offer_other_bases(pb::CutRequest::List& list) const;
  void advance();
  // Each returns false if the attempt has failed.
  bool handle_list(const pb::CutReply::List& list);
  bool adopt_base(std::uint64_t cut_id);
  bool add_image(const pb::CutReply::List& list);
  bool handle_piece(const pb::CutReply::Piece& piece, Buffer payload);
  void queue_written_chunks(std::uint64_t end_index);
  void read_chunk(std::uint64_t index, IoTicket ticket);
  void request_chunk(std::uint64_t index, const ReadResult& content);
  void finish_chunk(std::uint64_t index);
  void send_request(pb::CutRequest request);
  void complete_snapshot();
  void finish(bool is_successful);
  // False once the replica has been deleted, or has shrunk.
  [[nodiscard]] bool has_image() const;

  FetchContext& context_;
  ImageId image_;
  pb::HeldSnapshot snapshot_;
  std::shared_ptr<PeerLink> link_;
  std::optional<Epoch> former_member_epoch_;
  absl::AnyInvocable<void(Outcome)> on_finished_;
  std::uint64_t exchange_id_;
  bool is_repair_ = false;
  pb::HeldSnapshot base_;  // Empty if the snapshot is compared as a whole.

  // The replica's, once the image exists. Its base may have data beyond the cut's size.
  std::optional<std::uint64_t> size_;
  std::uint64_t listed_end_index_ = 0;
  bool is_list_pending_ = false;
  absl::btree_set<std::uint64_t> queued_indexes_;
  absl::btree_set<std::uint64_t> active_indexes_;
  // Requests are paid for when they are answered, so the window grows with the answers.
  std::size_t window_size_ = 1;
  SnapshotIndex::BlockOffsets bad_offsets_;  // Of the blocks that the holder lacks too.
  bool lacks_space_ = false;
  bool is_finished_ = false;
  Timer step_timer_;
  Timer timeout_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
