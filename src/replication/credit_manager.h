#pragma once

#include <absl/container/btree_set.h>

#include "replication/snapshot_space.h"

namespace bulkhead {

// Lets a primary sequence a write only if both members have logged a credit for the rows that it
// may add to their heads or pin, and keeps those credits small (docs/operating/space.md).
class CreditManager {
 public:
  using PeerSender = absl::AnyInvocable<void(Replica&, const pb::PeerMessage&)>;

  CreditManager(Runtime& runtime, Store& store, ReplicaTable& replicas,
                SnapshotSpace& snapshot_space, PeerSender send_to_peer)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        snapshot_space_(snapshot_space),
        send_to_peer_(std::move(send_to_peer)) {}

  // For a paired primary. If the answer is no, a change of the replica follows.
  bool can_write(Replica& replica, ByteRange range, bool is_trim);
  // Call before the primary applies the write `sequence`, which can_write() has permitted.
  void debit_write(Replica& replica, Sequence sequence, ByteRange range, bool is_trim);
  // Call after a write. Asks for more before a credit runs out.
  void request_ahead(Replica& replica);
  // Call once the primary has logged its forwarded writes.
  void serve_deferred_requests(Replica& replica);
  static void begin_snapshot_record(Replica& replica, const pb::SnapshotRecord& record);
  // While it stays the same, can_write() need not be asked again for a write that it has refused.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }

  // Whether a member has just refused the credit for a new chunk.
  [[nodiscard]] bool is_waiting_for_space(const Replica& replica) const;
  [[nodiscard]] absl::btree_set<PairId> list_waiting_ids() const;
  // Both since the start, and only to mirrors.
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::uint64_t get_awaited_request_count() const { return awaited_request_count_; }

  // Handles credit_request and credit_reply.
  void handle_message(Replica& replica, const pb::PeerMessage& message);
  void update_replica(PairId id);

 private:
  using Member = PairCredits::Member;

  [[nodiscard]] std::uint64_t compute_debit(const Replica& replica, const Member& member,
                                            ByteRange range, bool is_trim) const;
  // `needed_bytes` is 0 if no write waits.
  void request_credit(Replica& replica, Member& member, std::uint64_t needed_bytes,
                      std::optional<std::uint64_t> first_index);
  void send_request(Replica& replica, Member& member, pb::CreditRequest request);
  // On either member.
  void serve_request(Replica& replica, const pb::CreditRequest& request);
  void list_free_chunks(const Replica& replica, const pb::CreditRequest& request,
                        pb::CreditReply& reply) const;
  void handle_reply(Replica& replica, Member& member, const pb::CreditReply& reply);
  void schedule_retry(Replica& replica);
  void schedule_review(PairId id);
  // Returns whether the pair needs another review.
  bool review_credits(Replica& replica);
  // Counts the rows of trimmed chunks, and has the primaries free them if this disk needs them.
  void request_reclaims();
  void begin_reclaim(Replica& replica, Member& member);
  void schedule_reclaim_step(Replica& replica, Member& member, Duration delay);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  SnapshotSpace& snapshot_space_;
  PeerSender send_to_peer_;
  std::uint64_t generation_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t awaited_request_count_ = 0;
  absl::btree_set<PairId> reviewed_ids_;  // The pairs whose credits may be above the floor.
  Timer review_timer_{runtime_};
  Timer reclaim_timer_{runtime_};
  CallbackScope scope_;
};

}  // namespace bulkhead
