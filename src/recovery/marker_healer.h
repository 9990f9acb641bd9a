#pragma once

#include <map>

#include "protocol/membership.pb.h"
#include "recovery/pacer.h"
#include "replication/replicator.h"

namespace bulkhead {

// Recovers the blocks that were bad on the source of a cutover from the member that it removed, and
// then has that retained replica released. A recovered block goes through the ordinary write path,
// so both members get it.
class MarkerHealer {
 public:
  MarkerHealer(Runtime& runtime, Store& store, ReplicaTable& replicas, Replicator& replicator,
               PeerLinks& links, InboundPeers& inbound, Pacer& pacer,
               absl::AnyInvocable<void(const pb::Proposal&)> send_proposal);

  void update_replica(VolumeId id);
  // On the retained replica's node.
  void handle_request(NodeId sender, const pb::PeerMessage& message);
  void handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload);

 private:
  struct Healing {
    std::shared_ptr<PeerLink> link;
    std::uint64_t request_id = 0;
    // Once no marker is left: the sequence number that both members must hold.
    std::optional<Sequence> final_sequence;
  };

  Replica* find_marked_replica(VolumeId id);
  void run_round();
  void propose_release(const Replica& replica, Healing& healing);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  Replicator& replicator_;
  PeerLinks& links_;
  InboundPeers& inbound_;
  Pacer& pacer_;
  absl::AnyInvocable<void(const pb::Proposal&)> send_proposal_;
  std::map<VolumeId, Healing> healings_;
  Timer timer_;
};

}  // namespace bulkhead
