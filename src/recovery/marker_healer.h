#pragma once

#include <map>

#include "protocol/membership.pb.h"
#include "recovery/pacer.h"
#include "replication/inbound_peers.h"
#include "replication/replica_table.h"

namespace bulkhead {

// Recovers the blocks that were bad on the source of a cutover from the member that it removed, and
// then has that retained replica released. Each member heals its own replica.
class MarkerHealer {
 public:
  MarkerHealer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
               InboundPeers& inbound, Pacer& pacer,
               absl::AnyInvocable<void(const pb::Proposal&)> send_proposal);

  void update_replica(VolumeId id);
  // On the retained replica's node.
  void handle_request(NodeId sender, const pb::PeerMessage& message);
  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);

 private:
  struct Healing {
    std::shared_ptr<PeerLink> link;
    std::uint64_t request_id = 0;
    bool has_had_markers = false;
  };

  Replica* find_marked_replica(VolumeId id);
  void run_round();
  void propose_release(Replica& replica);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  InboundPeers& inbound_;
  Pacer& pacer_;
  absl::AnyInvocable<void(const pb::Proposal&)> send_proposal_;
  std::map<VolumeId, Healing> healings_;
  Timer timer_;
};

}  // namespace bulkhead
