#include "controller/snapshots/revert_retrier.h"

#include "controller/volumes/segment_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

// It doubles with each attempt, because each rewrites the record of every segment several times.
constexpr Duration kMinRevertRetryDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxRevertRetryDelay = std::chrono::seconds(15);
constexpr Duration kMaxRevertRetryDelayPerSegment = std::chrono::seconds(1);
constexpr int kMaxRevertRetryDoublingCount = 16;

// A refusal for space without lacking bytes is transient: another shard holds a grant.
bool has_lacking_bytes(const ZoneState& zone, const pb::VolumeRecord& volume) {
  for (const pb::VolumeRecord* pair : list_pairs(zone.volumes, volume)) {
    for (const NodeId id : {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())}) {
      if (zone.snapshots.get_report(VolumeId(pair->volume_id()), id).revert_lacking_bytes() > 0)
        return true;
    }
  }
  return false;
}

}  // namespace

RevertRetrier::RevertRetrier(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                             VolumePurger& purger)
    : runtime_(runtime), zone_(zone), configs_(configs), purger_(purger) {
  configs.add_observer(scope_.wrap(std::bind_front(&RevertRetrier::update_volume, this)));
  for (const VolumeId id : zone.volumes.get_operation_ids()) {
    const pb::VolumeRecord& record = *zone.volumes.find(id);
    // An earlier leader may have purged for it.
    if (id == get_owner_id(record) &&
        find_operation(record, pb::VolumeOperation::kRevert) != nullptr) {
      purger.get_revert_claims().renew_claim(
          record, record.snapshots().last_revert_refusal() == pb::SNAPSHOT_NO_SPACE);
    }
    update_volume(record);
  }
}

void RevertRetrier::set_policy(VolumeId id, RefusalPolicy policy) {
  failable_ids_.erase(id);
  if (policy == RefusalPolicy::kFail) failable_ids_.insert(id);
}

RefusalPolicy RevertRetrier::decide_policy(const pb::VolumeRecord& volume,
                                           pb::SnapshotRefusal refusal) {
  const VolumeId id(volume.volume_id());
  if (!is_revert_refused(volume)) {
    RevertClaims& claims = purger_.get_revert_claims();
    const bool was_making_room = purger_.is_making_room(id);
    if (refusal == pb::SNAPSHOT_NO_SPACE && purger_.make_room_for_revert(volume)) {
      claims.renew_claim(volume, /*has_purged=*/true);
      // The backoff of a long wait would outlast the claim.
      if (!was_making_room) retries_.erase(id);
      return RefusalPolicy::kRetry;
    }
    if (refusal == pb::SNAPSHOT_CHECK_PASSED) {
      claims.renew_claim(volume, /*has_purged=*/false);
    } else if (refusal != pb::SNAPSHOT_NO_SPACE || has_lacking_bytes(zone_, volume)) {
      claims.release_claim(id);
    }
  }
  return failable_ids_.contains(id) ? RefusalPolicy::kFail : RefusalPolicy::kRetry;
}

void RevertRetrier::update_volume(const pb::VolumeRecord& record) {
  const VolumeId id(record.volume_id());
  if (record.is_deleted() || find_operation(record, pb::VolumeOperation::kRevert) == nullptr) {
    failable_ids_.erase(id);
    retries_.erase(id);
    purger_.get_revert_claims().release_claim(id);
    return;
  }
  if (id != get_owner_id(record) || record.is_unconfirmed() || !is_revert_refused(record)) return;
  failable_ids_.erase(id);
  Retry& retry = retries_.try_emplace(id, runtime_).first->second;
  if (retry.timer.is_pending()) return;
  const auto segment_count = static_cast<int>(zone_.volumes.count_segment_records(id));
  const Duration delay =
      std::min<Duration>(kMinRevertRetryDelay * (1 << retry.attempt_count),
                         kMaxRevertRetryDelay + kMaxRevertRetryDelayPerSegment * segment_count);
  retry.timer.start(delay, [this, id] {
    configs_.run_when_idle(id, scope_.wrap([this, id] { retry_volume(id); }));
  });
}

void RevertRetrier::retry_volume(VolumeId id) {
  const auto retry = retries_.find(id);
  if (retry == retries_.end()) return;
  pb::VolumeRecord record = *zone_.volumes.find(id);
  if (!is_revert_refused(record)) return;
  if (!is_propagated(zone_.volumes, record) || !retry_revert(zone_, record) ||
      !purger_.get_revert_claims().try_claim_disks(record)) {
    return update_volume(*zone_.volumes.find(id));
  }
  retry->second.attempt_count =
      std::min(retry->second.attempt_count + 1, kMaxRevertRetryDoublingCount);
  configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest, {});
}

}  // namespace bulkhead
