#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/replica_table.h"

namespace bulkhead {

// Decides what a node's snapshots may take: pin credits, reverts and fetches ("Space" in
// docs/internals/snapshot-protocol.md). Below feature level 4, a mirror's grant takes the place of
// its pin credit. A grant is not logged, and the primary debits it by its own rows.
class SnapshotSpace {
 public:
  using PeerSender = absl::AnyInvocable<void(Replica&, const pb::PeerMessage&)>;

  SnapshotSpace(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerSender send_to_peer)
      : runtime_(runtime),
        store_(store),
        replicas_(replicas),
        send_to_peer_(std::move(send_to_peer)) {}

  // On either member. Raises the pin credit as far as the disk allows, or lowers it.
  void adjust_pin_credit(Replica& replica, const pb::CreditRequest& request);
  // On a primary whose write a member has refused a pin credit.
  void schedule_retry(const Replica& replica) { schedule_retry(replica, get_account(replica)); }
  // Call when a fetch has begun with a copy of the head.
  void announce_sharing(PairId id);

  // For a paired primary. If either has no positive answer yet, a change of the replica follows.
  bool can_write(Replica& replica, ByteRange range);
  std::optional<pb::SnapshotRefusal> check_revert(Replica& replica,
                                                  const pb::SnapshotRecord& record);
  // What a write of the primary takes from the mirror's grant.
  [[nodiscard]] std::uint64_t compute_debit_bytes(const Replica& replica, ByteRange range) const;
  // Call on each member when a write uses the mirror's grant.
  void consume_grant(const Replica& replica, std::uint64_t byte_count);

  // Whether the node has `byte_count` bytes that are not set aside. It evicts caches for them.
  bool make_room(std::uint64_t byte_count) {
    SpaceManager& space = replicas_.get_space();
    return byte_count == 0 ||
           (space.make_room(byte_count + set_aside_bytes_) && space.make_room_for_rows(byte_count));
  }
  [[nodiscard]] bool is_awaiting_space() const { return replicas_.get_space().is_awaiting_space(); }
  // False while the disk's unreserved space is low.
  [[nodiscard]] bool admits_snapshot() const;
  // Whether the node has snapshots, and so little space for them that a volume should leave.
  [[nodiscard]] bool is_low() const;
  // While a member lacks the space to fetch a snapshot, the node counts as low.
  void set_fetch_blocked(PairId id, bool is_blocked);
  [[nodiscard]] const absl::btree_set<PairId>& get_blocked_fetch_ids() const {
    return blocked_fetch_ids_;
  }
  [[nodiscard]] bool is_waiting_for_space(PairId id) const;
  [[nodiscard]] std::vector<PairId> list_waiting_ids() const;
  // What the disk lacked at the last check of a revert in this pairing.
  [[nodiscard]] std::uint64_t get_revert_lacking_bytes(PairId id) const;
  // What the reverts that were recently refused for space, and will be repeated, would pin here.
  [[nodiscard]] std::uint64_t compute_awaited_revert_bytes() const;
  // What the disk lacks for the smallest write that it has just refused, or 0.
  [[nodiscard]] std::uint64_t compute_lacking_bytes() const;
  // While it stays the same, can_write() need not be asked again for a write that it has refused.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }

  // Handles space_request and space_grant.
  void handle_message(Replica& replica, const pb::PeerMessage& message);
  void update_replica(PairId id);

 private:
  // What the check of a revert has requested from the pool.
  struct RevertRequest {
    std::uint64_t revert_number = 0;
    std::uint64_t byte_count = 0;
    Time requested_at;
  };

  // It lasts for one pairing.
  struct Account {
    std::uint64_t pairing_id = 0;
    bool is_mirror = false;
    std::uint64_t granted_bytes = 0;  // What is left of them.
    std::uint64_t revert_lacking_bytes = 0;
    std::optional<RevertRequest> revert_request;
    std::optional<VolumeId> checked_volume_id;  // See Store::publish_demand().
    // The rest is the primary's.
    std::uint64_t low_watermark = 0;  // It asks again below this.
    std::optional<pb::SpaceRequest> pending_request;
    // Until the next retry, the mirror is asked only for less than it has refused.
    std::optional<std::uint64_t> refused_bytes;
    bool is_retry_pending = false;
    bool is_grant_active = false;  // Received or used since the last return_idle_grants().
    std::optional<Time> refused_at;
    pb::SpaceGrant last_grant;
  };

  [[nodiscard]] std::uint64_t get_capacity_part(std::uint64_t percent) const;
  // The unreserved space that the disk must have before a write pins `byte_count` bytes.
  [[nodiscard]] std::uint64_t compute_needed_bytes(std::uint64_t byte_count) const;
  // Like make_room(), but it leaves the part of the capacity that no write may pin.
  bool make_room_for_pinning(std::uint64_t byte_count);
  // The sizes that make_room_for_pinning() has just refused, in increasing order.
  [[nodiscard]] std::vector<std::uint64_t> list_refused_sizes() const;
  [[nodiscard]] std::uint64_t compute_extra_grant(const Replica& replica,
                                                  std::uint64_t needed_bytes) const;
  void release_grant(Account& account, std::uint64_t byte_count);
  void return_idle_grants();
  // No value while the pool provides the space.
  std::optional<pb::SnapshotRefusal> check_own_revert(const Replica& replica,
                                                      const pb::SnapshotRecord& record);
  void withdraw_ended_revert(const Replica& replica, Account& account);
  void withdraw_requests();
  Account& get_account(const Replica& replica);
  void send_request(Replica& replica, Account& account, const pb::SpaceRequest& request);
  void handle_request(Replica& replica, const pb::SpaceRequest& request);
  void schedule_retry(const Replica& replica, Account& account);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PeerSender send_to_peer_;
  std::map<PairId, Account> accounts_;
  std::uint64_t set_aside_bytes_ = 0;            // The sum of the mirrors' grants.
  std::map<std::uint64_t, Time> refusal_times_;  // By the bytes that a write would pin.
  Time refusing_since_;                          // Without a break.
  std::map<VolumeId, RevertRequest> refused_reverts_;
  absl::btree_set<PairId> blocked_fetch_ids_;
  std::uint64_t generation_ = 0;
  Timer return_timer_{runtime_};
  CallbackScope scope_;
};

}  // namespace bulkhead
