#pragma once

#include <optional>

#include "common/callback_scope.h"
#include "protocol/peer.pb.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Searches a copy's candidate for the blocks that its source has lost, one at a time. It goes by
// their checksums, because a version covers many blocks ("Bad blocks" in
// docs/internals/replication.md).
class LostBlockFinder final : public WriteObserver {
 public:
  // Receives content that the block had during the search, or an empty buffer.
  using Completion = absl::AnyInvocable<void(const Buffer&)>;

  // `on_progress` runs when there is a query to send, and after each completion.
  LostBlockFinder(Store& store, ReplicaTable& replicas, Replica& source, Callback on_progress);
  LostBlockFinder(const LostBlockFinder&) = delete;
  LostBlockFinder& operator=(const LostBlockFinder&) = delete;
  virtual ~LostBlockFinder();

  // Requires that it is not busy. Also repairs the source, unless that is sealed or the block's
  // mark is from an earlier pair.
  void find_block(std::uint64_t offset, Completion completion);
  [[nodiscard]] bool is_busy() const { return completion_ != nullptr; }

  [[nodiscard]] bool has_unsent_query() const { return state_ == State::kQueryReady; }
  pb::BlockQuery take_query();
  void handle_reply(Buffer payload);

  void observe_write(ByteRange range) override { is_overwritten_ |= range.overlaps(range_); }

 private:
  enum class State { kNoQuery, kQueryReady, kQuerySent };

  [[nodiscard]] Replica* find_source() const;
  void handle_own_content(const ReadResult& content);
  void finish_search(const Buffer& data);

  Store& store_;
  ReplicaTable& replicas_;
  PairId pair_id_;
  std::uint64_t instance_;
  Callback on_progress_;
  State state_ = State::kNoQuery;
  ByteRange range_;
  std::uint32_t lost_checksum_ = 0;
  bool is_overwritten_ = false;
  Completion completion_;
  CallbackScope scope_;
};

}  // namespace bulkhead
