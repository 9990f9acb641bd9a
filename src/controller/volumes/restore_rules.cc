#include "controller/volumes/restore_rules.h"

namespace bulkhead {

Status check_restore_access(const pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  if (!request.has_attach_volume() && !request.has_change_snapshot()) return {};
  const std::string& backup_id = record.attributes().restoring_from();
  const pb::AttachVolume& attach = request.attach_volume();
  if (attach.restoring_from() == backup_id && (backup_id.empty() || !attach.is_migration()))
    return {};
  if (backup_id.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "volume {} is not being restored",
                      record.name());
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "volume {} is being restored from backup {}, and its data is not verified: "
                    "wait for the restore, or repeat it",
                    record.name(), backup_id);
}

Status complete_restore(pb::VolumeRecord& record, bool is_holder) {
  if (!is_holder || record.attributes().restoring_from().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the caller does not hold the attachment of a restore into volume {}",
                      record.name());
  }
  record.mutable_attributes()->clear_restoring_from();
  return {};
}

}  // namespace bulkhead
