#include "replication/trust_tracker.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "replication/replica_table.h"

namespace bulkhead {

bool TrustTracker::has_no_known_loss(const Replica& replica) const {
  if (replica.is_undersized() && is_bug_injected("require_full_size")) return false;
  return replica.is_member() && replica.get_integrity() <= Integrity::kPresumed &&
         (is_disk_verified_ || replica.has_paired_since_start());
}

bool TrustTracker::is_trusted(const Replica& replica) const {
  return has_no_known_loss(replica) &&
         (!replica.needs_witness() || is_bug_injected("serve_without_witness"));
}

void TrustTracker::set_disk_verified(bool is_rolled_back,
                                     const absl::flat_hash_set<PairId>& unconfirmed_ids) {
  const bool was_verified = std::exchange(is_disk_verified_, true);
  was_rolled_back_ |= is_rolled_back;
  for (auto& [id, replica] : replicas_.get_replicas()) {
    if (!was_verified) replicas_.notify_change(id);
    if (is_rolled_back) {
      replica.mark_suspect();
      replicas_.save_record(replica);
      replicas_.unpair_replica(replica);
    }
    // The controller does not know an unconfirmed volume's config, and may have heard of a cutover
    // that the replica has forgotten.
    if (!unconfirmed_ids.contains(id)) {
      set_checked(replica, !has_left_pairs_);
    } else if (is_rolled_back) {
      set_checked(replica, false);
    }
  }
}

void TrustTracker::set_checked(Replica& replica, bool is_checked) {
  if (std::exchange(replica.is_checked_, is_checked) != is_checked)
    replicas_.unpair_replica(replica);
}

bool TrustTracker::settle_rollback() {
  may_have_lost_replicas_ &= replicas_.get_space().has_missing_replicas();
  return was_rolled_back_ &= replicas_.get_space().has_missing_replicas();
}

void TrustTracker::leave_pairs() {
  has_left_pairs_ = true;
  for (auto& [id, replica] : replicas_.get_replicas()) set_checked(replica, false);
}

void TrustTracker::record_clean_stop(std::uint64_t incarnation) {
  BULKHEAD_CHECK(has_left_pairs_);
  for (auto& [id, replica] : replicas_.get_replicas()) {
    if (!replica.is_member() || replica.get_integrity() != Integrity::kProven) continue;
    replica.record_.set_stopped_incarnation(incarnation);
    replicas_.save_record(replica);
  }
}

void TrustTracker::require_sequence(Replica& replica, Sequence sequence) {
  BULKHEAD_CHECK(replica.is_member(), "pair {:016x}", replica.get_id());
  // An incomplete copy has no sequence number.
  if (replica.is_copy_target() && replica.get_record().completed_epoch() == 0) return;
  if (sequence <= replica.get_stored().last_sequence ||
      sequence <= replica.get_record().required_sequence() ||
      is_bug_injected("ignore_client_evidence")) {
    return;
  }
  spdlog::error(
      "volume {}: write {} was acknowledged, but this replica ends at write {}; it is suspect",
      format_volume_id(replica.get_id()), sequence, replica.get_stored().last_sequence);
  replica.mark_suspect();
  replica.record_.set_required_sequence(sequence);
  replicas_.save_record(replica);
  replicas_.unpair_replica(replica);
}

// Until the controller has answered, the witness and this replica may both have missed a cutover.
void TrustTracker::verify_replica(Replica& replica) {
  const Integrity integrity = replica.get_integrity();
  if (!is_disk_verified_ || !replica.is_checked() || !replica.is_member() ||
      (integrity != Integrity::kPresumed && integrity != Integrity::kUnverified)) {
    return;
  }
  if (replica.verify()) replicas_.save_record(replica);
  replicas_.notify_change(replica.get_id());
}

void TrustTracker::waive_witness(Replica& replica) {
  if (!is_disk_verified_ || !replica.is_checked() || !replica.needs_witness()) return;
  spdlog::warn("volume {}: server {} has lost its replica, so this one serves without a witness",
               format_volume_id(replica.get_id()), replica.get_peer().server_name());
  replica.is_witness_waived_ = true;
  replicas_.notify_change(replica.get_id());
}

void TrustTracker::record_absent_peers(
    const google::protobuf::RepeatedPtrField<pb::AbsentNode>& peers) {
  if (peers.empty()) return;
  for (const pb::AbsentNode& peer : peers) absent_peers_[NodeId(peer.node_id())] = peer;
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    if (absent_peers_.contains(NodeId(replica.get_peer().node_id()))) replicas_.notify_change(id);
  }
}

bool TrustTracker::is_peer_lost(const Replica& member) const {
  const auto found = absent_peers_.find(NodeId(member.get_peer().node_id()));
  return found != absent_peers_.end() && found->second.is_lost();
}

// Each of these witnesses follows every acknowledged write in the log, so a disk that has it has
// them too. The controller shows that no write can have been acknowledged since.
void TrustTracker::update_stored_witnesses(PairId id) {
  Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->is_member()) return;
  pb::ReplicaRecord& record = replica->record_;
  const bool is_still_detached =
      record.has_detached_attachment_number() &&
      record.detached_attachment_number() == replica->get_config().attachment_number();
  const bool was_stopped_cleanly =
      previous_incarnation_ != 0 && record.stopped_incarnation() == previous_incarnation_;
  if (is_still_detached || was_stopped_cleanly) verify_replica(*replica);

  const auto found = absent_peers_.find(NodeId(replica->get_peer().node_id()));
  if (found == absent_peers_.end()) return;
  const pb::AbsentNode& peer = found->second;
  // A lost peer needs no block that an uncommitted write has replaced. See append_write().
  if (peer.is_lost() && record.may_hold_missing_blocks()) {
    record.clear_may_hold_missing_blocks();
    replicas_.save_record(*replica);
  }
  if (peer.is_lost()) return waive_witness(*replica);
  if (record.stopped_peer_id() == peer.node_id() &&
      record.stopped_peer_incarnation() == peer.stopped_incarnation()) {
    verify_replica(*replica);
  } else if (replica->get_integrity() == Integrity::kProven) {
    record.set_stopped_peer_id(peer.node_id());
    record.set_stopped_peer_incarnation(peer.stopped_incarnation());
    replicas_.save_record(*replica);
  }
}

}  // namespace bulkhead
