#pragma once

#include <map>
#include <set>
#include <vector>

#include "io/runtime.h"
#include "replication/replica.h"

namespace bulkhead {

// The data of kept copies whose node has become the target of a re-mirror. Each is a clone in the
// store under a random id. Nothing changes it. One with writes of its own is deleted only by an
// operator or the volume's tombstone ("Copies that are set aside" in docs/former-members.md).
class SetAsideCopies {
 public:
  struct Copy {
    PairId store_id;
    pb::ReplicaRecord record;
    Sequence last_sequence;
    pb::VolumeConfig latest_config;    // Only in memory. It names the members that may need blocks.
    std::set<NodeId> releasing_ids{};  // The members of that epoch that last needed none.

    // Otherwise it is kept only for blocks that a member may lack.
    [[nodiscard]] bool has_own_writes() const { return last_sequence != 0; }
    [[nodiscard]] Disposal get_disposal() const {
      if (!has_own_writes()) return Disposal::kKeepMissingBlocks;
      return record.history().history_id() != record.config().history_id()
                 ? Disposal::kKeepOtherHistory
                 : Disposal::kKeepLaterWrites;
    }
  };
  // By the id of their pair.
  using Copies = std::multimap<PairId, Copy>;

  SetAsideCopies(Runtime& runtime, Store& store) : runtime_(runtime), store_(store) {}

  // Call for each replica in the store at a start. Returns whether it is such a copy.
  bool load_replica(PairId store_id, const pb::ReplicaRecord& record);
  // The free bytes that add_copy() and a new replica in the place of `replica` need.
  [[nodiscard]] std::uint64_t compute_needed_bytes(const Replica& replica) const;
  // Whether `replica` has been set aside at its present position.
  [[nodiscard]] bool has_copy(const Replica& replica) const;
  // `snapshot_id` is 0 for the head, or kPreservedHeadId.
  Status add_copy(const Replica& replica, SnapshotId snapshot_id);
  // Returns whether it has changed a copy's `latest_config`.
  bool update_config(const pb::VolumeConfig& config);
  void record_release(PairId id, NodeId member_id, bool is_released);
  // One release is not enough: that member may not have read the block that its peer has lost.
  [[nodiscard]] bool have_both_members_released(PairId id) const;
  // Deletes the pair's copies that have no writes of their own, and returns whether there were any.
  bool delete_block_copies(PairId id);
  // Deletes the one that find_copy() returns.
  void delete_copy(PairId id);

  // The pair's newest one, or null.
  [[nodiscard]] const Copy* find_copy(PairId id) const;
  [[nodiscard]] const Copies& get_copies() const { return copies_; }

 private:
  Runtime& runtime_;
  Store& store_;
  Copies copies_;
};

}  // namespace bulkhead
