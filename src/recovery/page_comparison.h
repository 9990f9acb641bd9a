#pragma once

#include <map>
#include <vector>

#include "recovery/checksum_reader.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Compares one page of an image with another replica's, in one round trip that its owner carries.
// Writes go on meanwhile. It leaves out their blocks, which both replicas are about to store.
class PageComparison final : public WriteObserver {
 public:
  enum class State { kReading, kRequestReady, kAwaitingReply, kVerifying, kFinished, kFailed };
  struct Difference {
    std::uint64_t mask = 0;
    std::uint64_t zero_mask = 0;        // The blocks of the chunk that are zeros on this replica.
    std::uint64_t other_zero_mask = 0;  // Likewise on the other replica.
    // The blocks that one side could not read, and that may therefore differ.
    std::uint64_t undecided_mask = 0;
  };

  // `request` has the first chunk and the image. Each message has about `message_size` bytes at
  // most. `on_progress` runs after a change of the state, and must not delete this object.
  PageComparison(ChecksumReader& reader, Store& store, ReplicaTable& replicas, Replica& replica,
                 pb::ChecksumRequest request, std::uint64_t message_size, Callback on_progress);
  PageComparison(const PageComparison&) = delete;
  PageComparison& operator=(const PageComparison&) = delete;
  virtual ~PageComparison();

  // Also for each earlier write that the other replica may lack when it gets the request.
  void observe_write(ByteRange range) override;
  pb::ChecksumRequest take_request();
  // Ignores the reply to any other request.
  void handle_reply(const pb::ChecksumReply& reply);

  [[nodiscard]] State get_state() const { return state_; }
  // These two require kFinished. The differences include the other replica's conflicts if
  // `includes_conflicts`. No `mask` has a block that is bad on either side.
  [[nodiscard]] const pb::ChecksumReply& get_reply() const { return reply_; }
  [[nodiscard]] std::map<std::uint64_t, Difference> list_differences(bool includes_conflicts) const;

 private:
  [[nodiscard]] Replica* find_replica() const;
  void set_state(State state);
  void verify_next_chunk();
  void verify_chunk(const pb::ChunkChecksums& chunk, const ReadResult& content);

  ChecksumReader& reader_;
  Store& store_;
  ReplicaTable& replicas_;
  ImageId image_;
  std::uint64_t instance_;
  std::uint64_t size_;
  Callback on_progress_;
  State state_ = State::kReading;
  pb::ChecksumRequest request_;
  pb::ChecksumReply reply_;
  std::vector<Difference> differences_;  // For the chunks of `reply_` that are verified.
  std::vector<ByteRange> written_ranges_;
  CallbackScope scope_;
};

}  // namespace bulkhead
