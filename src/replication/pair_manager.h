#pragma once

#include <absl/container/btree_set.h>

#include "protocol/node_health.h"
#include "replication/lease.h"
#include "replication/replica_table.h"
#include "transport/inbound_peers.h"
#include "transport/peer_link.h"

namespace bulkhead {

// Forms pairs ("Rejoin" in docs/internals/replication.md) and decides when a replica counts as
// degraded. All messages of a pairing use one channel, the primary's connection or a relay, so they
// stay in order.
class PairManager {
 public:
  // Sends the peer the replica's writes after the given sequence number.
  using CatchUpRequest = absl::AnyInvocable<void(Replica&, Sequence)>;

  PairManager(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
              InboundPeers& inbound, const LeaseSource& lease_source,
              CatchUpRequest request_catch_up);

  void update_replica(PairId id);
  // Handles sync_request, sync_reply, expected_sync_id, unpaired, is_sync_flushing and config.
  // `relay` has carried the message, unless it is null.
  void handle_message(NodeId sender, const pb::PeerMessage& message,
                      const std::shared_ptr<PeerChannel>& relay = nullptr);
  // Ends the pairing, and moves the member to `relay` or, if that is null, to the direct link.
  void select_relay(Replica& replica, std::shared_ptr<PeerChannel> relay);
  void handle_link_change(const PeerLink& link);
  void handle_inbound_closed(NodeId node_id);
  // Call when the lease is regained: what an unpaired replica may do depends on it.
  void refresh_unpaired_replicas();
  // Call a few times a second. The peers are told of a hung disk.
  void report_disk_health(NodeHealth health);
  // Ends every pairing and begins none, for as long as the process runs.
  void mark_disk_volatile();
  [[nodiscard]] bool is_disk_volatile() const { return is_disk_volatile_; }

 private:
  void start_sync(Replica& replica);
  void announce_sync_flushes();
  void refuse_sync(NodeId sender, const pb::PeerMessage& request, const Replica* replica,
                   PeerChannel* relay);
  void send_reply(NodeId sender, PeerChannel* relay, const pb::PeerMessage& reply);
  void handle_former_member(Replica& replica, const pb::SyncState& former);
  void handle_member_report(Replica& replica, NodeId sender, const pb::SyncState& member);
  void weigh_evidence(Replica& replica, const pb::SyncState& peer);
  void handle_sync_request(Replica& replica, const pb::PeerMessage& message,
                           const std::shared_ptr<PeerChannel>& relay);
  void handle_misordered_sync(Replica& replica, const pb::PeerMessage& message);
  void handle_sync_reply(Replica& replica, const pb::PeerMessage& message);
  void handle_unpaired(Replica& replica, const pb::PeerMessage& message);
  // Acts on the peer's state, and returns whether the two hold the same writes and may pair.
  bool reconcile_with_peer(Replica& replica, const pb::SyncState& peer);
  void abandon_sync(Replica& replica);
  void send_to_peer(const Replica& replica, const pb::PeerMessage& message);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  InboundPeers& inbound_;
  const LeaseSource& lease_source_;
  CatchUpRequest request_catch_up_;
  absl::btree_set<PairId> unpaired_ids_;  // Degraded ones included.
  bool is_disk_hung_ = false;
  bool is_disk_volatile_ = false;
  Time next_disk_notice_at_ = Time::min();
  Timer retry_timer_;
};

}  // namespace bulkhead
