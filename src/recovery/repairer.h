#pragma once

#include <map>
#include <utility>
#include <vector>

#include "recovery/pacer.h"
#include "replication/replica_table.h"

namespace bulkhead {

// How long a read or a cutover waits for the one replica that may still have a block's data.
inline constexpr Duration kLastCopyTimeout = std::chrono::minutes(10);

// Replaces bad blocks with the peer's or the retained replica's, within the node's rejoin share,
// and serves such requests. The peer's durable content holds every acknowledged write, and is taken
// unless this replica has had a write to the block since it asked.
class Repairer {
 public:
  // Receives false if the block is bad on both members, otherwise true: read it again.
  using Completion = absl::AnyInvocable<void(bool)>;

  Repairer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links, Pacer& pacer);
  Repairer(const Repairer&) = delete;
  Repairer& operator=(const Repairer&) = delete;
  ~Repairer();

  // Waits for as long as the peer is away. `completion`, which may be null, is for the last block.
  void repair_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets,
                     Completion completion);
  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);

  [[nodiscard]] std::size_t get_pending_count() const { return repairs_.size(); }
  [[nodiscard]] std::uint64_t get_repaired_count() const { return repaired_count_; }
  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }

 private:
  using BlockAddress = std::pair<PairId, std::uint64_t>;

  // The latest request to one node.
  struct Request {
    std::shared_ptr<PeerLink> link;
    std::uint64_t id = 0;
    Time sent_at = Time::min();
  };

  struct Repair final : WriteObserver {
    virtual ~Repair() = default;
    void observe_write(ByteRange written) override { is_overwritten |= written.overlaps(range); }
    [[nodiscard]] bool is_confirmed() const { return confirmation_id == 0; }

    ByteRange range;
    std::uint64_t instance = 0;
    bool is_overwritten = false;
    Time started_at;
    Request peer_request;
    Request retained_request;
    std::uint64_t confirmation_id = 0;  // Of the read in confirm_bad_block(), until it completes.
    std::vector<Completion> completions;
  };

  void confirm_bad_block(const BlockAddress& address, Repair& repair);
  Replica* find_replica(const BlockAddress& address, const Repair& repair);
  void send_requests();
  // Returns false if the request is due and must be tried again soon.
  bool request_block(Replica& replica, Repair& repair, bool is_from_retained);
  void finish_repair(const BlockAddress& address, bool is_readable);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  Pacer& pacer_;
  std::map<BlockAddress, Repair> repairs_;
  // The repairs take turns, because some wait for others, also for those of the peer.
  BlockAddress last_requested_address_;
  std::uint64_t repaired_count_ = 0;
  std::uint64_t lost_count_ = 0;
  Timer request_timer_;
};

}  // namespace bulkhead
