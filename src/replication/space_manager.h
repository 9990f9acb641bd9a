#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <vector>

#include "io/runtime.h"
#include "replication/pin_ledger.h"
#include "replication/replica.h"
#include "replication/trim_ledger.h"
#include "replication/volume_health.h"
#include "storage/store.h"

namespace bulkhead {

class ReplicaTable;

// Allocates the store's space to a node's replicas, and evicts copies to make room ("Accounting" in
// docs/operating/disks.md).
class SpaceManager {
 public:
  // What an allocation may evict. Each includes the earlier ones.
  enum class Eviction { kNone, kCaches, kStandbys, kAllCandidates };

  // What an allocation adds to each account.
  struct Demand {
    std::uint64_t provisioned_bytes = 0;
    std::uint64_t physical_bytes = 0;
  };

  SpaceManager(Runtime& runtime, Store& store, ReplicaTable& replicas);

  // The space that cannot be freed by evicting cached copies and standbys.
  [[nodiscard]] std::uint64_t compute_reserved_bytes() const;
  // The same, with the whole sizes of overcommitted replicas. It may exceed the capacity.
  [[nodiscard]] std::uint64_t compute_reported_bytes() const;
  // What last copies store beyond their reservations.
  [[nodiscard]] std::uint64_t compute_last_copy_row_bytes() const;
  // The physical space that no eviction frees: the rows and credits of members and candidates, and
  // the rows of last copies.
  [[nodiscard]] std::uint64_t compute_committed_bytes() const {
    return compute_remaining_bytes(list_evictable_ids());
  }
  // What no shard of the disk has reserved, in provisioned and in physical space.
  [[nodiscard]] std::uint64_t compute_unreserved_bytes() const;
  // Without credits: the reserved space that holds no data, and that standbys may use meanwhile.
  [[nodiscard]] std::uint64_t compute_unwritten_bytes() const;
  // Whether an allocation that has just failed may succeed soon, because it waits for the pool (see
  // Store::request_free_bytes()), for trimmed rows, or for the evidence that an eviction needs.
  [[nodiscard]] bool is_awaiting_space() const {
    return store_.is_awaiting_space() || runtime_.get_time() < awaiting_until_;
  }

  // Both return whether the store has the free bytes, and evict caches and standbys for them.
  bool make_room(std::uint64_t byte_count, PairId spared_id = PairId());
  // This one uses the member's pin credit, so the write must follow at once.
  bool make_room_for_write(const Replica& replica, ByteRange range, bool is_trim);
  // An accepted write cannot wait for evidence, so the standbys that occupy its rows are evicted
  // before its space is granted. The first returns whether none has to be.
  [[nodiscard]] bool has_unused_rows(std::uint64_t byte_count, std::uint64_t held_bytes = 0) const;
  // `held_bytes` is the committed space that the caller's replica has not written yet.
  bool make_room_for_rows(std::uint64_t byte_count, std::uint64_t held_bytes = 0);
  // For a change of a member's block that is no write, and so must leave its credit alone.
  bool make_room_for_repair(const Replica& replica, ByteRange block);
  // For a copy that may overcommit: repeats a failed `allocation` with only the physical limit.
  // Returns its result, or false if that was the only limit already.
  bool retry_without_provisioning_limit(absl::FunctionRef<bool()> allocation);
  // Call before each message for an evictable standby, which must not evict itself or another.
  [[nodiscard]] bool make_room_for_standby();
  // Of a sparse file's file system. Evicts caches and standbys if that is nearly full.
  void set_file_system_free_bytes(std::uint64_t byte_count);

  // From feature level 4, members give up the reservation of their size (docs/operating/space.md).
  void enable_credits();
  [[nodiscard]] bool has_credits() const { return has_credits_; }
  PinLedger& get_pins() { return pins_; }
  TrimLedger& get_trims() { return trims_; }
  // What the member could state after a flush.
  [[nodiscard]] CreditStatement state_credits(const Replica& replica) const {
    return {replica.get_stored().last_sequence, store_.get_credit(replica.get_id()),
            pins_.state_credit(replica.get_id())};
  }
  // Above 1, placement alone limits the provisioned space.
  void set_overcommit_ratio(double ratio);
  [[nodiscard]] bool is_provisioning_limited() const { return is_provisioning_limited_; }
  [[nodiscard]] double get_overcommit_ratio() const { return overcommit_ratio_; }
  // Whether the disk is overcommitted, and members may take less than `percent` of its capacity.
  [[nodiscard]] bool is_room_below(std::uint64_t percent) const {
    return compute_room_shortage(percent) > 0;
  }
  // For Store::create_replica().
  [[nodiscard]] std::uint64_t get_first_head_limit(std::uint64_t size) const;
  [[nodiscard]] Demand get_member_demand(std::uint64_t size) const;
  [[nodiscard]] bool has_free_space(Demand demand) const;
  // Raises a member's credit as far as the disk allows, or lowers it if the request permits that.
  void adjust_credit(const Replica& replica, const pb::CreditRequest& request);
  // The physical space that members may still take, on the whole disk.
  [[nodiscard]] std::uint64_t compute_physical_room() const;
  // That room and the committed bytes, as they would be without the rows of trimmed chunks.
  [[nodiscard]] std::uint64_t compute_reported_room() const;
  [[nodiscard]] std::uint64_t compute_stored_bytes() const;
  // What the disk lacks for the credit that it has just refused, or 0.
  [[nodiscard]] std::uint64_t get_lacking_credit_bytes() const;
  // What purges should free: that, or what an overcommitted disk lacks for kLowRoomPercent.
  [[nodiscard]] std::uint64_t compute_lacking_bytes() const;

  // The logged writes that a member's credit did not cover. That takes a disk that has lost
  // records.
  [[nodiscard]] std::uint64_t get_uncredited_write_count() const { return uncredited_write_count_; }

  VolumeHealthTable& get_healths() { return healths_; }
  void set_volume_health(PairId id, VolumeHealth health);
  [[nodiscard]] bool is_volume_available(PairId id) const {
    return healths_.get_health(id) <= VolumeHealth::kDegraded;
  }
  // Whether the replica is a standby that an operator may have to promote or export.
  [[nodiscard]] bool is_last_standby(const Replica& replica) const {
    return healths_.get_health(replica.get_id()) == VolumeHealth::kUnavailable &&
           replica.get_consistent_prefix().has_value();
  }
  // For each eviction that no allocation waits for. A copy with a consistent prefix may have become
  // the last one since the last hint, so its eviction stays pending until the next.
  void request_eviction(PairId id);
  [[nodiscard]] bool is_eviction_pending(PairId id) const {
    return pending_eviction_ids_.contains(id);
  }
  // Call after a new hint. Evicts the copy if its volume is available, and otherwise keeps it.
  void resolve_pending_eviction(PairId id);
  [[nodiscard]] const absl::btree_set<PairId>& get_cached_ids() const { return cached_ids_; }

  // The config of a volume that names this node, but for which there was no space; or null.
  [[nodiscard]] const pb::VolumeConfig* find_missing_replica(PairId id) const;
  [[nodiscard]] bool has_missing_replicas() const { return !missing_replicas_.empty(); }
  // The members that lack space for get_reserved_size(), or for any replica.
  [[nodiscard]] std::vector<PairId> list_undersized_ids() const;

  // The rest is for ReplicaTable.

  // Call after each change of the replica's record.
  void index_replica(const Replica& replica);
  void forget_replica(PairId id);
  // Its member is created once there is space.
  void add_missing_replica(const pb::VolumeConfig& config);
  // Call with each config of a pair that has no replica here.
  void remove_missing_replica(const pb::VolumeConfig& config);
  // Calls `allocation`, and evicts copies while it lacks its `demand`.
  Status allocate(Demand demand, Eviction eviction, absl::FunctionRef<Status()> allocation);
  bool try_reserve_replica(PairId id, Eviction eviction);
  // The store cannot pin the rows of a standby that has no reservation.
  bool try_reserve_rows(PairId id);
  // Gives it the size that its config reserves. A member that does not fit is undersized.
  void resize_replica(Replica& replica, Eviction eviction);
  // Likewise, after the replica has adopted a config.
  void follow_config(Replica& replica);
  // Call when a copy has become a member, before it pairs. It gives up the unwritten part of its
  // reservation if standbys occupy committed space, so that its writes ask for credit.
  void release_occupied_credit(const Replica& member);
  // Call when space may have become free for missing and undersized members.
  void schedule_allocations();

  // The steps of ReplicaTable::prepare_candidate(). Each fails with kResourceExhausted.
  Status admit_copy(const pb::BeginCopy& begin);
  // Creates the store's replica for the candidate `record` if there is none, and reserves its size
  // if the copy needs that.
  Status allocate_candidate(const pb::ReplicaRecord& record, const pb::BeginCopy& begin);
  // Provides for the size and the snapshots of the copy's source.
  Status fit_candidate(Replica& candidate, const pb::BeginCopy& begin);

 private:
  // The order of eviction.
  using EvictionRank = std::pair<VolumeHealth, Eviction>;
  using Victims = std::vector<std::pair<EvictionRank, PairId>>;

  // It may be too low if it is at least `sufficient_bytes`.
  [[nodiscard]] std::uint64_t compute_credit_room(bool is_overcommitted,
                                                  std::uint64_t sufficient_bytes) const;
  [[nodiscard]] std::uint64_t compute_room_shortage(std::uint64_t percent) const;
  // The shard's physical space that is neither committed nor stored by a standby.
  [[nodiscard]] std::uint64_t compute_idle_bytes() const;
  void update_provisioning_limit();
  Status reserve_candidate(const pb::ReplicaRecord& record, const pb::BeginCopy& begin);
  Status create_unreserved_replica(const pb::ReplicaRecord& record);
  Status allocate_thin_candidate(const pb::ReplicaRecord& record, std::uint64_t stored_bytes);
  // What deleting `ids` would take from Store::get_committed_bytes().
  [[nodiscard]] std::uint64_t compute_releasable_physical_bytes(std::span<const PairId> ids) const;
  // The physical space that would stay occupied without `ids`.
  [[nodiscard]] std::uint64_t compute_remaining_bytes(std::span<const PairId> ids) const;
  // What a replica stores beyond its committed bytes.
  [[nodiscard]] std::uint64_t get_uncommitted_row_bytes(PairId id) const;
  // The sum of compute_reported_bytes() over the disk's shards.
  [[nodiscard]] std::uint64_t compute_disk_provisioned_bytes() const;
  // For the whole disk, as if all caches and standbys were evicted.
  [[nodiscard]] std::uint64_t compute_unprovisioned_bytes() const;
  // Like make_room(), without provisioned space.
  bool make_physical_room(std::uint64_t byte_count, PairId spared_id);
  bool make_room_for_copy(const Replica& target, ByteRange range, std::uint64_t pinned_bytes);
  // Whether the replica's size can be provisioned without leaving snapshots short of space.
  [[nodiscard]] bool can_provision(std::uint64_t size) const;
  void end_overcommitments();
  void retry_allocations();
  // Whether it has a consistent prefix of an unavailable volume. No allocation evicts it.
  [[nodiscard]] bool is_last_copy(PairId id) const;
  // Whether it may have become such a copy since the last answer.
  [[nodiscard]] bool needs_evidence(PairId id) const;
  [[nodiscard]] std::vector<PairId> list_evictable_ids() const;
  [[nodiscard]] std::optional<EvictionRank> rank_victim(const Replica& replica) const;
  // The first few are in the order of eviction.
  [[nodiscard]] Victims list_victims(Eviction eviction, PairId spared_id) const;
  void sort_victims(Victims& victims) const;
  [[nodiscard]] EvictableSpace describe_evictable_space() const;
  bool try_evict_replica(PairId id);
  // Returns false if there is none, or if it needs evidence, which is then requested.
  bool evict_first_victim(const Victims& victims);
  // Likewise, but only if evictions can make `demand` fit.
  bool evict_for_allocation(Demand demand, Eviction eviction, PairId spared_id = PairId());
  // Call when an allocation is refused for `lacking_bytes` of physical space. Trimmed rows may
  // cover them, and the volume of a last copy may have become available.
  void handle_shortage(std::uint64_t lacking_bytes);
  // Call before rows are taken. Trimmed rows are freed before a standby has to leave.
  void reclaim_ahead(std::uint64_t byte_count);
  // The store has no row left for a member's write.
  void evict_for_row();

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  PinLedger pins_{store_, replicas_};
  TrimLedger trims_{runtime_, store_};
  VolumeHealthTable healths_{runtime_};
  std::map<PairId, pb::VolumeConfig> missing_replicas_;
  absl::btree_set<PairId> undersized_ids_;
  absl::btree_set<PairId> cached_ids_;
  absl::btree_set<PairId> standby_ids_;  // The unreserved ones.
  // When each of those standbys last asked the pool for its reservation.
  absl::flat_hash_map<PairId, Time> promotion_times_;
  absl::btree_set<PairId> pending_eviction_ids_;
  absl::btree_set<PairId> overcommitted_ids_;
  bool has_credits_ = false;
  double overcommit_ratio_ = 1;
  bool is_provisioning_limited_ = true;
  std::uint64_t uncredited_write_count_ = 0;
  std::uint64_t lacking_credit_bytes_ = 0;
  Time awaiting_until_ = Time::min();
  Time credit_refused_at_ = Time::min();
  std::uint64_t file_system_free_bytes_ = UINT64_MAX;
  Timer overcommitment_timer_{runtime_};
  Timer allocation_timer_{runtime_};
};

}  // namespace bulkhead
