#pragma once

#include <optional>
#include <vector>

#include "replication/credit_manager.h"
#include "replication/replica_table.h"
#include "replication/snapshot_space.h"
#include "replication/writer_table.h"
#include "transport/inbound_peers.h"

namespace bulkhead {

// The write path of paired replicas, on the primary and on the mirror, and the mirror's
// confirmations of the primary's role.
class Replicator {
 public:
  // `on_progress` runs when a primary's committed sequence or received confirmation has advanced,
  // or its writer has been recorded.
  Replicator(Runtime& runtime, Store& store, ReplicaTable& replicas, InboundPeers& inbound,
             IoScheduler& scheduler, absl::AnyInvocable<void(Replica&)> on_progress);

  // False also while the mirror is late: what is not logged meanwhile needs no catch-up.
  [[nodiscard]] static bool can_submit_write(const Replica& replica);
  // Whether both members have the space for the write. If not, a change of the replica follows.
  bool has_space_for_write(Replica& replica, ByteRange range, bool is_trim);
  // While it stays the same, a write that has no space need not ask again.
  [[nodiscard]] std::uint64_t get_space_generation() const {
    return space_.get_generation() + credits_.get_generation();
  }
  // The write may be acknowledged once the committed sequence reaches the returned number. Empty
  // `data` zeroes the range. Requires has_space_for_write().
  Sequence submit_write(Replica& replica, ByteRange range, Buffer data);
  // Like submit_write(), for a write without proof of the primary's role. Only the mirror gets it
  // now, and request_confirmation() must follow in the same turn. The primary logs it on the
  // answer. If the pairing ends first, the returned number is void. Requires can_forward_write().
  Sequence forward_write(Replica& replica, ByteRange range, Buffer data);
  [[nodiscard]] bool can_forward_write(const Replica& replica, ByteRange range) const;
  // Gives `record` the next sequence number. Every earlier write is committed.
  void submit_snapshot_record(Replica& replica, pb::SnapshotRecord record);
  // Does nothing if a confirmation is pending or the replica is not paired.
  void request_confirmation(Replica& replica);
  // Moves a primary toward `writer_id`, or 0 for no writer. Returns whether both members have it on
  // disk, which must precede that writer's writes. Call it again after `on_progress`.
  bool record_writer(Replica& replica, std::uint64_t writer_id);

  const std::shared_ptr<IoFlow>& get_flow(Replica& replica);
  [[nodiscard]] IoScheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] SnapshotSpace& get_space() { return space_; }
  [[nodiscard]] CreditManager& get_credits() { return credits_; }
  // A further flow of the replica's tenant.
  std::shared_ptr<IoFlow> open_flow(const Replica& replica);

  void handle_primary_message(const pb::PeerMessage& message, Buffer payload);
  void handle_mirror_message(const pb::PeerMessage& message);
  WriterTable& get_writers() { return writers_; }

 private:
  pb::PeerMessage make_next_write(Replica& replica);
  Sequence send_write(Replica& replica, ByteRange range, const Buffer& data);
  // Returns false if it has ended the pairing instead.
  bool log_forwarded_writes(Replica& replica);
  void send_confirmation(Replica& replica, std::optional<std::uint64_t> writer_id);
  void handle_confirmation(Replica& replica, const pb::Confirmation& confirmation);
  void send_to_mirror(Replica& replica, const pb::PeerMessage& message, Buffer payload);
  void send_to_primary(const Replica& replica, const pb::PeerMessage& message);
  void send_to_peer(Replica& replica, const pb::PeerMessage& message);
  static bool is_next_write(const Replica& replica, const pb::ReplicatedWrite& write,
                            const Buffer& payload);
  void add_to_flush_batch(Replica& replica);
  void flush_batch();
  void handle_durable(Replica& replica, const CreditStatement& statement);
  void advance_commit(Replica& replica);
  void check_active_replicas();
  void check_mirror_stall(Replica& replica, Time now);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  WriterTable writers_;
  InboundPeers& inbound_;
  IoScheduler& scheduler_;
  absl::AnyInvocable<void(Replica&)> on_progress_;
  SnapshotSpace space_;
  CreditManager credits_;
  std::vector<IoTicket> unflushed_tickets_;  // Of mirrored writes.
  std::vector<PairId> unflushed_ids_;
  std::vector<PairId> active_ids_;
  Timer flush_timer_;
  Timer activity_timer_;
};

}  // namespace bulkhead
