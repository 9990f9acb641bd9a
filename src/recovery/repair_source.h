#pragma once

#include <deque>

#include "recovery/bad_blocks.h"
#include "recovery/pacer.h"
#include "replication/replica_table.h"
#include "transport/inbound_peers.h"

namespace bulkhead {

// Answers the block requests of other nodes' Repairers. The requests are paced, but a slow disk or
// link collects them, so the replies are paced too.
class RepairSource {
 public:
  RepairSource(Runtime& runtime, Store& store, ReplicaTable& replicas, InboundPeers& inbound,
               Pacer& pacer)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        inbound_(inbound),
        pacer_(pacer),
        reply_timer_(runtime) {}

  // The reply takes the same `relay`, which paces its own bytes.
  void handle_request(NodeId sender, const pb::PeerMessage& message,
                      std::shared_ptr<PeerChannel> relay = nullptr);
  // For a block that may be on its way to this node. The requester would take a reply without it as
  // final, so it gets none, and asks again.
  void send_block_if_found(NodeId sender, const pb::PeerMessage& message);

 private:
  struct Reply {
    NodeId receiver;
    std::shared_ptr<PeerChannel> relay;
    Time queued_at;
    pb::PeerMessage message;
    Buffer payload;
    bool needs_payload = false;  // Otherwise it is not sent.

    [[nodiscard]] bool has_exact_block() const;
  };

  void start_search(const pb::PeerMessage& message, Reply reply);
  // Each improves a reply that has no exact block, and passes it to the next. The first goes by the
  // versions of the replicas `store_ids`, and the second by the request's checksums.
  void search_replicas(const pb::PeerMessage& request, std::vector<PairId> store_ids, Reply reply);
  void search_images(const pb::PeerMessage& request, Reply reply);
  void rule_out_checksums(PairId id, const pb::FetchBlock& fetch, Reply reply);
  void queue_reply(Reply reply);
  void send_replies();

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  InboundPeers& inbound_;
  Pacer& pacer_;
  std::deque<Reply> replies_;
  Timer reply_timer_;
};

}  // namespace bulkhead
