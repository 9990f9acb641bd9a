#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "protocol/membership.pb.h"
#include "replication/replica.h"

namespace bulkhead {

class ReplicaTable;

// What a node may conclude about its replicas after a restart ("Restarts and old disks" in
// docs/internals/replication.md).
class TrustTracker {
 public:
  explicit TrustTracker(ReplicaTable& replicas) : replicas_(replicas) {}

  // Whether the replica holds every acknowledged write, so that it may serve or be copied alone.
  [[nodiscard]] bool is_trusted(const Replica& replica) const;
  // Whether it is a member that is trusted, or lacks only a witness.
  [[nodiscard]] bool has_no_known_loss(const Replica& replica) const;

  // Records the controller's check of this disk, and of all configs but those of `unconfirmed_ids`.
  void set_disk_verified(bool is_rolled_back, const absl::flat_hash_set<PairId>& unconfirmed_ids);
  [[nodiscard]] bool is_disk_verified() const { return is_disk_verified_; }
  // Call once a registration's configs are applied: later volumes are new, and lost nothing.
  // Returns whether a replica for which there is no space yet may have been lost in a rollback.
  bool settle_rollback();
  // Call if settle_rollback() returned true in an earlier process.
  void inherit_rollback() { was_rolled_back_ = true; }
  [[nodiscard]] bool was_rolled_back() const { return was_rolled_back_; }
  // Whether a new member may be one that an earlier process had, and that its disk has lost.
  [[nodiscard]] bool may_have_lost_replicas() const { return may_have_lost_replicas_; }

  // Ends every pairing for good, so that no later write is acknowledged with this node.
  void leave_pairs();
  [[nodiscard]] bool has_left_pairs() const { return has_left_pairs_; }
  // Call after leave_pairs(). See ReplicaRecord.stopped_incarnation.
  void record_clean_stop(std::uint64_t incarnation);

  // Call before `replica` adopts `config`. See LiftedSeals.
  static void follow_lifted_seals(Replica& replica, const pb::VolumeConfig& config);
  // Applies decide_trust() to a member.
  void weigh_evidence(Replica& replica, const TrustEvidence& evidence);
  // Call before a replica is deleted. The watermark of a copy refutes an old disk without its data.
  void record_deletion(const Replica& replica);
  [[nodiscard]] pb::CopySurveyReply answer_survey(const pb::CopySurvey& survey) const;
  void apply_waiver(const pb::WitnessWaiver& waiver);
  // Both take the controller's word; see Registered.
  void set_previous_incarnation(std::uint64_t incarnation) { previous_incarnation_ = incarnation; }
  void record_absent_peers(const google::protobuf::RepeatedPtrField<pb::AbsentNode>& peers);
  [[nodiscard]] bool is_peer_lost(const Replica& member) const;
  // Verifies the replica by the witnesses in its record, and records a stop of its peer there.
  void update_stored_witnesses(PairId id);

 private:
  struct CopyEvidence {
    explicit CopyEvidence(const Replica& copy);
    NodeId primary_id;
    NodeId mirror_id;
    pb::CopyPosition position;
  };

  void set_checked(Replica& replica, bool is_checked);
  void record_missing_write(Replica& replica, Sequence sequence);

  ReplicaTable& replicas_;
  bool is_disk_verified_ = false;
  bool was_rolled_back_ = false;
  bool may_have_lost_replicas_ = true;
  bool has_left_pairs_ = false;
  std::uint64_t previous_incarnation_ = 0;
  // The last news of each. A statement stays a witness for this process if the peer returns.
  absl::flat_hash_map<NodeId, pb::AbsentNode> absent_peers_;
  std::deque<CopyEvidence> deleted_copies_;  // The oldest first.
};

}  // namespace bulkhead
