#pragma once

#include <map>
#include <utility>
#include <vector>

#include "recovery/pacer.h"
#include "replication/inbound_peers.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Replaces bad blocks with the peer's, within the node's rejoin share, and serves the peer's
// requests. A block is taken only if neither member has an uncommitted write to it, and this one
// has had no write to it since it asked.
class Repairer {
 public:
  // Receives false if the block is bad on both members, otherwise true: read it again.
  using Completion = absl::AnyInvocable<void(bool)>;

  Repairer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
           InboundPeers& inbound, Pacer& pacer);
  Repairer(const Repairer&) = delete;
  Repairer& operator=(const Repairer&) = delete;
  ~Repairer();

  // Waits for as long as the peer is away. `completion` may be null.
  void repair_block(Replica& replica, std::uint64_t offset, Completion completion);
  void handle_request(NodeId sender, const pb::PeerMessage& message);
  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);

  [[nodiscard]] std::size_t get_pending_count() const { return repairs_.size(); }
  [[nodiscard]] std::uint64_t get_repaired_count() const { return repaired_count_; }
  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }

 private:
  using BlockAddress = std::pair<VolumeId, std::uint64_t>;

  struct Repair final : WriteObserver {
    virtual ~Repair() = default;
    void observe_write(ByteRange written) override { is_overwritten |= written.overlaps(range); }

    ByteRange range;
    std::uint64_t instance = 0;
    bool is_overwritten = false;
    std::uint64_t request_id = 0;
    Time requested_at = Time::min();
    std::shared_ptr<PeerLink> link;
    std::vector<Completion> completions;
  };

  Replica* find_replica(const BlockAddress& address, const Repair& repair);
  void send_requests();
  void finish_repair(const BlockAddress& address, bool is_readable);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  InboundPeers& inbound_;
  Pacer& pacer_;
  std::map<BlockAddress, Repair> repairs_;
  std::uint64_t repaired_count_ = 0;
  std::uint64_t lost_count_ = 0;
  Timer request_timer_;
};

}  // namespace bulkhead
