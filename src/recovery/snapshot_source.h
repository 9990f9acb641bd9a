#pragma once

#include <list>

#include "recovery/pacer.h"
#include "recovery/piece_compressor.h"
#include "replication/snapshot_index.h"
#include "scheduling/copy_queue.h"
#include "transport/inbound_peers.h"

namespace bulkhead {

// Answers other nodes' CutRequests, at the rate that placement has granted for snapshots.
class SnapshotSource {
 public:
  SnapshotSource(Runtime& runtime, Store& store, SnapshotIndex& index, InboundPeers& inbound,
                 IoScheduler& scheduler, BandwidthAccount& account, std::uint64_t mtu,
                 Callback request_report);

  void handle_request(NodeId sender, const pb::PeerMessage& message);
  void handle_inbound_closed(NodeId node_id);
  void apply_grant(std::uint64_t bytes_per_second, Time expires_at);

  // Whether it needs a grant.
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Job {
    NodeId sender;
    pb::PeerMessage request;
    std::optional<pb::CutReply> reply;  // Set once it can be sent.
    ReadResult content;                 // Of the chunk.
    std::uint64_t unsent_mask = 0;
  };

  void start_list(const std::shared_ptr<Job>& job);
  void start_read(const std::shared_ptr<Job>& job, IoTicket ticket);
  void finish_job(Job& job, pb::CutReply reply);
  void send_replies();
  // Returns whether the job is finished.
  bool send_reply(Job& job);

  Runtime& runtime_;
  Store& store_;
  SnapshotIndex& index_;
  InboundPeers& inbound_;
  Callback request_report_;
  CopyQueue reads_;
  Pacer pacer_;
  PieceCompressor compressor_;
  std::list<std::shared_ptr<Job>> jobs_;  // The only owner.
  Time grant_expires_at_ = Time::min();
  Time active_until_ = Time::min();
  std::uint64_t sent_bytes_ = 0;
  Timer send_timer_;
};

}  // namespace bulkhead
