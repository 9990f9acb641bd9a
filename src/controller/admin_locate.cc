// The methods of AdminService that answer a client's Locate.

#include "controller/admin_service.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/rebuild/zone_rebuilder.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/status/event_recording.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/migration_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"

namespace bulkhead {

void AdminService::locate_volume(const AdminCallPointer& call) {
  const pb::ControllerRequest& request = call->get_request();
  const pb::VolumeRecord* record = zone_.volumes.find(VolumeId(request.volume().volume_id()));
  if (record != nullptr && record->is_unconfirmed()) {
    return call->send_reply(make_unconfirmed_error(zone_, *record));
  }
  if (record == nullptr && zone_.may_lack_volumes()) {
    return call->send_reply(make_unconfirmed_error(zone_));
  }
  const VolumeId owner_id = get_segmented_volume_id(request.volume().volume_id());
  if (record == nullptr && zone_.volumes.count_segment_records(owner_id) > 0) {
    return call->send_reply(absl::UnavailableError("etcd has no record of this segment"));
  }
  if (record != nullptr && request.locate_volume().snapshot_id() != 0) {
    if (is_soft_deleted(*record)) {
      return reply_after_confirmation(
          call, absl::PermissionDeniedError("the snapshot's volume was deleted"));
    }
    return reply_after_confirmation(call, locate_snapshot(zone_, *record, request.locate_volume()));
  }
  const ClientRole role =
      record != nullptr ? find_caller_role(*record, request) : ClientRole::kNone;
  if (role != ClientRole::kNone && request.locate_volume().requests_write_access()) {
    return grant_write_access(call, *record);
  }
  if (role != ClientRole::kNone && request.locate_volume().requires_latest_config())
    return reply_after_confirmation(call, make_volume_reply(request, *record));
  if (role == ClientRole::kMigrationPeer) {
    zone_.stalls.apply_peer_report(*record, request.locate_volume(),
                                   are_members_healthy(zone_, *record));
    return call->send_reply(make_volume_reply(request, *record));
  }
  if (role == ClientRole::kHolder) {
    if (zone_.stalls.apply_report(*record, request.locate_volume(),
                                  are_members_healthy(zone_, *record))) {
      record_client_wait(zone_, *record, request.locate_volume());
    }
    return call->send_reply(make_volume_reply(request, *record));
  }
  if (record != nullptr && has_seen_lost_handover(*record, request.locate_volume()) &&
      has_latest_attachment(*record)) {
    return raise_attachment_number(call, get_owner_id(*record));
  }
  // A refusal ends the attachment for good, and only a node's registration reveals a loss of etcd.
  const auto is_up = [](const auto& entry) { return entry.second.is_up(); };
  const auto may_register = [](const auto& entry) {
    return entry.second.liveness == Liveness::kUnknown && !entry.second.record.is_replaced();
  };
  const auto may_lack_record = [&] {
    return zone_.volumes.get_record_count() == 0 ||
           std::ranges::none_of(zone_.nodes.get_nodes(), is_up) ||
           std::ranges::any_of(zone_.nodes.get_nodes(), may_register) ||
           zone_.has_unknown_replica(VolumeId(request.volume().volume_id()));
  };
  if (record != nullptr
          ? record->attachment_number() < request.locate_volume().attachment_number() &&
                !has_latest_attachment(*record)
          : may_lack_record()) {
    return call->send_reply(absl::UnavailableError("etcd has no record of this attachment"));
  }
  reply_after_confirmation(call, absl::PermissionDeniedError("the attachment has ended"));
}

void AdminService::raise_attachment_number(const AdminCallPointer& call, VolumeId id) {
  const pb::VolumeRecord* current = zone_.volumes.find(id);
  if (current == nullptr || find_unconfirmed_pair(zone_.volumes, *current) != nullptr ||
      configs_.is_changing(id) || !is_propagated(zone_.volumes, *current) ||
      !has_seen_lost_handover(*current, call->get_request().locate_volume())) {
    return call->send_reply(absl::UnavailableError("etcd has no record of this attachment"));
  }
  // A client takes any other code for the end of its attachment.
  if (Status status = write_limiter_.check_tenant(current->tenant(), runtime_.get_time());
      !status.ok()) {
    return call->send_reply(absl::UnavailableError(status.message()));
  }
  pb::VolumeRecord record = *current;
  skip_lost_handover(record);
  write_limiter_.charge_owner(record, runtime_.get_time());
  commit_volume(std::move(record), RecordWriter::Priority::kRequest,
                [this, call] { locate_volume(call); });
}

// Only a rebuild can have lost an attach, and no server has it once that is accepted. A member with
// a later config would have started another rebuild when it registered.
bool AdminService::has_latest_attachment(const pb::VolumeRecord& record) const {
  const auto has_reported = [this](std::uint64_t id) {
    const NodeState* member = zone_.nodes.find(NodeId(id));
    return member != nullptr && (member->is_up() || member->record.is_replaced());
  };
  return record.version() >= ZoneRebuilder::kCounterGap && !zone_.may_lack_volumes() &&
         has_reported(record.primary_node_id()) && has_reported(record.mirror_node_id());
}

void AdminService::grant_write_access(const AdminCallPointer& call,
                                      const pb::VolumeRecord& current) {
  if (call->is_abandoned()) return;
  const VolumeId id(current.volume_id());
  if (id != get_owner_id(current)) {
    return call->send_reply(
        absl::InvalidArgumentError("write access is granted for a volume, not a segment"));
  }
  if (const pb::VolumeRecord* pair = find_unconfirmed_pair(zone_.volumes, current)) {
    return call->send_reply(make_unconfirmed_error(zone_, *pair));
  }
  const auto locate_again = [this, call] { locate_volume(call); };
  if (configs_.is_changing(id)) return configs_.run_when_idle(id, locate_again);
  if (!is_propagated(zone_.volumes, current))
    return segments_.run_when_propagated(id, locate_again);
  if (find_caller_role(current, call->get_request()) == ClientRole::kMigrationPeer &&
      !current.attachment().peer().is_source()) {
    pb::VolumeRecord record = current;
    record.set_change_count(current.change_count() + 1);
    swap_migration_roles(record);
    // It is never refused: a guest waits for it, and the next one needs a call that can be.
    write_limiter_.charge_owner(record, runtime_.get_time());
    return commit_volume(std::move(record), RecordWriter::Priority::kRequest, locate_again);
  }
  if (has_pending_operation(zone_.volumes, current, pb::VolumeOperation::kFence)) {
    return wait_for_operation(call, id, pb::VolumeOperation::kFence, locate_again);
  }
  call->send_reply(make_volume_reply(call->get_request(), current));
}

}  // namespace bulkhead
