#include "replication/trust_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "replication/replica_table.h"

namespace bulkhead {
namespace {

// Many times the standbys of one node, in 1 MiB.
constexpr std::size_t kMaxDeletedCopyCount = 16'000;

}  // namespace

TrustTracker::CopyEvidence::CopyEvidence(const Replica& copy)
    : primary_id(copy.get_config().primary().node_id()),
      mirror_id(copy.get_config().mirror().node_id()) {
  const PairHistory history = copy.get_history();
  position.set_volume_id(copy.get_id());
  position.set_history_id(history.get_id());
  position.set_cutover_epoch(history.get_cutover_epoch());
  position.set_watermark(copy.get_watermarks().get_highest());
}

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

void TrustTracker::follow_lifted_seals(Replica& replica, const pb::VolumeConfig& config) {
  const pb::LiftedSeals& seals = config.lifted_seals();
  if (!replica.is_member() || replica.get_epoch() >= seals.epoch() ||
      std::ranges::count(seals.node_ids(), replica.get_peer().node_id()) == 0 ||
      is_bug_injected("trust_peer_of_lifted_seal")) {
    return;
  }
  replica.has_proof_ = false;
  // These witnesses rest on that proof.
  replica.record_.clear_stopped_incarnation();
  replica.record_.clear_stopped_peer_id();
  replica.record_.clear_stopped_peer_incarnation();
}

void TrustTracker::weigh_evidence(Replica& replica, const TrustEvidence& evidence) {
  BULKHEAD_CHECK(replica.is_member(), "pair {:016x}", replica.get_id());
  const Trust trust = decide_trust({.integrity = replica.get_integrity(),
                                    .is_checked = is_disk_verified_ && replica.is_checked(),
                                    .last_sequence = replica.get_stored().last_sequence,
                                    .writer_number = replica.get_record().writer_number(),
                                    .min_witness_number = replica.get_config().min_witness_number(),
                                    .evidence = evidence});
  switch (trust) {
    case Trust::kUnchanged:
      return;
    case Trust::kSuspect:
      return record_missing_write(replica, evidence.required_sequence);
    case Trust::kWaived:
      if (std::exchange(replica.is_witness_waived_, true)) return;
      spdlog::warn("volume {}: server {} {}, so this replica serves without a witness",
                   format_volume_id(replica.get_id()), replica.get_peer().server_name(),
                   evidence.is_peer_lost ? "has lost its replica" : "stays down");
      return replicas_.notify_change(replica.get_id());
    case Trust::kVerified:
      if (replica.verify()) replicas_.save_record(replica);
      return replicas_.notify_change(replica.get_id());
  }
}

void TrustTracker::record_missing_write(Replica& replica, Sequence sequence) {
  // An incomplete copy has no sequence number.
  if (replica.is_incomplete_copy()) return;
  if (sequence <= replica.get_record().required_sequence()) return;
  spdlog::error(
      "volume {}: write {} was acknowledged, but this replica ends at write {}; it is suspect",
      format_volume_id(replica.get_id()), sequence, replica.get_stored().last_sequence);
  replica.mark_suspect();
  replica.record_.set_required_sequence(sequence);
  replicas_.save_record(replica);
  replicas_.unpair_replica(replica);
}

void TrustTracker::record_deletion(const Replica& replica) {
  if (replica.get_role() != ReplicaRole::kCandidate || is_bug_injected("forget_deleted_copy"))
    return;
  if (deleted_copies_.size() == kMaxDeletedCopyCount) deleted_copies_.pop_front();
  deleted_copies_.emplace_back(replica);
}

pb::CopySurveyReply TrustTracker::answer_survey(const pb::CopySurvey& survey) const {
  const absl::flat_hash_set<std::uint64_t> member_ids(survey.member_node_ids().begin(),
                                                      survey.member_node_ids().end());
  pb::CopySurveyReply reply;
  reply.set_number(survey.number());
  const auto add_copy = [&](const CopyEvidence& copy) {
    if (member_ids.contains(copy.primary_id) || member_ids.contains(copy.mirror_id))
      *reply.add_copies() = copy.position;
  };
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    if (replica.get_role() == ReplicaRole::kCandidate) add_copy(CopyEvidence(replica));
  }
  std::ranges::for_each(deleted_copies_, add_copy);
  return reply;
}

void TrustTracker::apply_waiver(const pb::WitnessWaiver& waiver) {
  absl::flat_hash_map<PairId, Sequence> watermarks;
  for (const pb::CopyPosition& copy : waiver.copies()) {
    const Replica* replica = replicas_.find_replica(PairId(copy.volume_id()));
    if (replica == nullptr) continue;
    // A cutover or a promotion may have used the sequence numbers of another pair's copy again.
    const PairHistory history = replica->get_history();
    if (copy.history_id() != history.get_id() ||
        copy.cutover_epoch() != history.get_cutover_epoch())
      continue;
    Sequence& watermark = watermarks[replica->get_id()];
    watermark = std::max(watermark, Sequence(copy.watermark()));
  }
  for (const PairId id : convert_integers<PairId>(waiver.volume_ids())) {
    Replica* replica = replicas_.find_replica(id);
    if (replica != nullptr && replica->has_peer(NodeId(waiver.peer_node_id())) &&
        replica->needs_witness()) {
      weigh_evidence(*replica, {.required_sequence = watermarks[id], .is_peer_overdue = true});
    }
  }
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
  if (is_still_detached || was_stopped_cleanly)
    weigh_evidence(*replica, {.has_stored_witness = true});

  const auto found = absent_peers_.find(NodeId(replica->get_peer().node_id()));
  if (found == absent_peers_.end()) return;
  const pb::AbsentNode& peer = found->second;
  // A lost peer needs no block that an uncommitted write has replaced. See append_write().
  if (peer.is_lost() && record.may_hold_missing_blocks()) {
    record.clear_may_hold_missing_blocks();
    replicas_.save_record(*replica);
  }
  if (peer.is_lost()) return weigh_evidence(*replica, {.is_peer_lost = true});
  if (record.stopped_peer_id() == peer.node_id() &&
      record.stopped_peer_incarnation() == peer.stopped_incarnation()) {
    weigh_evidence(*replica, {.has_stored_witness = true});
  } else if (replica->get_integrity() == Integrity::kProven) {
    record.set_stopped_peer_id(peer.node_id());
    record.set_stopped_peer_incarnation(peer.stopped_incarnation());
    replicas_.save_record(*replica);
  }
}

}  // namespace bulkhead
