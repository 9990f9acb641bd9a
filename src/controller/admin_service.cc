#include "controller/admin_service.h"

#include "common/units.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/status/volume_queries.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/deleted_volumes.h"
#include "controller/volumes/encryption_rules.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"

namespace bulkhead {
namespace {

using Request = pb::ControllerRequest;

}  // namespace

AdminService::AdminService(Runtime& runtime, Network& network, LeaderOptions placement,
                           LeaderElection& election, ZoneState& zone, NodeService& nodes,
                           ConfigManager& configs)
    : runtime_(runtime),
      election_(election),
      zone_(zone),
      nodes_(nodes),
      configs_(configs),
      purger_(runtime, network, placement, zone, nodes, configs),
      space_(runtime, network, std::move(placement), zone, purger_),
      operations_(runtime, zone, nodes, configs, hints_, purger_),
      segments_(runtime, zone, configs, operations_) {}

void AdminService::handle_call(const AdminCallPointer& call) {
  const Request& request = call->get_request();
  pb::ControllerReply reply;
  switch (request.body_case()) {
    case Request::kCreateVolume:
      return create_volume(call);
    case Request::kAttachVolume:
    case Request::kDetachVolume:
    case Request::kUpdateVolume:
    case Request::kDeleteVolume:
    case Request::kUndeleteVolume:
    case Request::kPromoteCopy:
    case Request::kChangeSnapshot:
      return change_volume(call);
    case Request::kSnapshotGroup:
      return handle_group_call(call);
    case Request::kListSnapshots:
      return reply_with_snapshots(call);
    case Request::kListKeptCopies:
    case Request::kDiscardCopy:
      return handle_kept_copy_call(call);
    case Request::kResolveConflicts:
      return resolve_conflicts(call);
    case Request::kLocateVolume:
      return locate_volume(call);
    case Request::kRemoveServer:
      return remove_server(call);
    case Request::kSetDefaultLayout:
      return set_default_layout(call);
    case Request::kSetZoneEncryption:
      return set_zone_encryption(call);
    case Request::kGetZoneEncryption:
      if (Status status = check_encryption_level(zone_); !status.ok())
        return call->send_reply(status);
      *reply.mutable_zone_encryption() = zone_.encryption;
      break;
    case Request::kSyncRevocations:
      return synchronize_revocations(call);
    case Request::kGetVolume: {
      const auto record = find_volume(request);
      if (!record.ok()) return reply_after_confirmation(call, record.status());
      reply = make_volume_reply(request, **record);
      if (request.get_volume().includes_kept_copies()) {
        add_kept_copies(zone_, VolumeId((*record)->volume_id()), *reply.mutable_volume());
      }
      break;
    }
    case Request::kListVolumes:
      *reply.mutable_page() = list_volumes(zone_, request);
      break;
    case Request::kListTopVolumes:
      *reply.mutable_page() = list_top_volumes(zone_, request.list_top_volumes());
      break;
    case Request::kListUsage:
      *reply.mutable_usage_page() = list_usage(zone_, request);
      reply.mutable_usage_page()->set_is_tombstone_quota_used(
          !configs_.get_tombstones().check_quota(request.quota(), request.tenant()).ok());
      break;
    case Request::kListEvents: {
      VolumeId id;
      if (request.has_volume()) {
        const auto record = find_volume(request);
        if (!record.ok()) return reply_after_confirmation(call, record.status());
        id = get_owner_id(**record);
      }
      Result<pb::EventPage> page = list_events(zone_, id, request.list_events());
      if (!page.ok()) return call->send_reply(page.status());
      *reply.mutable_event_page() = *std::move(page);
      break;
    }
    case Request::kListDeletedVolumes:
      if (zone_.may_lack_volumes()) return call->send_reply(make_unconfirmed_error(zone_));
      *reply.mutable_page() = list_soft_deleted_volumes(zone_, request);
      break;
    case Request::kListNodes:
      *reply.mutable_zone_status() = describe_zone(zone_);
      add_last_snapshot_volumes(zone_, request.list_nodes(), *reply.mutable_zone_status());
      break;
    default:
      return call->send_reply(absl::UnimplementedError("the controller does not know the request"));
  }
  reply_after_confirmation(call, std::move(reply));
}

void AdminService::reply_with_snapshots(const AdminCallPointer& call) {
  const auto record = find_volume(call->get_request());
  if (!record.ok()) return reply_after_confirmation(call, record.status());
  Status status = check_snapshot_catalog(zone_, **record);
  status.Update(check_key_access(**record, call->get_request()));
  if (!status.ok()) return call->send_reply(status);
  pb::ControllerReply reply;
  *reply.mutable_snapshot_list() = list_snapshots(zone_, **record, runtime_.get_wall_time());
  *reply.mutable_snapshot_list()->mutable_config() =
      describe_volume(zone_, **record, ClientRole::kNone).config();
  if ((*record)->has_layout() && call->get_request().has_list_snapshots()) {
    for (const pb::VolumeRecord* segment : list_pairs(zone_.volumes, **record)) {
      if (!segment->is_unconfirmed())
        *reply.mutable_snapshot_list()->add_segments() = describe_members(zone_, *segment);
    }
  }
  reply_after_confirmation(call, std::move(reply));
}

void AdminService::release_name(const VolumeName& name) {
  const auto pending = claimed_names_.extract(name);
  for (const AdminCallPointer& waiter : pending.mapped()) handle_call(waiter);
}

void AdminService::commit_volume(pb::VolumeRecord record, RecordWriter::Priority priority,
                                 Callback on_done) {
  const VolumeId id(record.volume_id());
  configs_.commit_record(std::move(record), priority,
                         [this, id, on_done = std::move(on_done)]() mutable {
                           segments_.run_when_propagated(id, std::move(on_done));
                         });
}

void AdminService::wait_for_operation(const AdminCallPointer& call, VolumeId id,
                                      OperationReconciler::Kind kind, Callback on_done) {
  segments_.wait_for_operation(id, kind, get_wait_timeout(*call),
                               [call, on_done = std::move(on_done)](const Status& status) mutable {
                                 status.ok() ? on_done() : call->send_reply(status);
                               });
}

void AdminService::reply_after_fences(const AdminCallPointer& call) {
  operations_.wait_for_fences(get_wait_timeout(*call), [this, call](const Status& status) {
    status.ok() ? reply_after_confirmation(call, pb::ControllerReply()) : call->send_reply(status);
  });
}

// Finds a deleted volume only for an undelete, a delete by id, or a repeated detach or delete.
Result<const pb::VolumeRecord*> AdminService::find_volume(const Request& request) const {
  const pb::VolumeReference& reference = request.volume();
  const std::uint64_t fingerprint = compute_request_fingerprint(request);
  const pb::VolumeRecord* record = nullptr;
  if (reference.volume_id() != 0) {
    record = zone_.volumes.find(VolumeId(reference.volume_id()));
    // Logs and the recovery queue name segments, so their ids lead to the volume, but change
    // nothing.
    if (record != nullptr && get_segment_index(*record) != 0) {
      record = request.has_get_volume() ? zone_.volumes.find(get_owner_id(*record)) : nullptr;
    }
  } else {
    record = zone_.volumes.find_by_fingerprint(fingerprint, [&](const pb::VolumeRecord& other) {
      return other.tenant() == request.tenant() && has_had_name(other, reference.name());
    });
    if (record == nullptr) {
      record = request.has_undelete_volume()
                   ? find_soft_deleted_volume(zone_.volumes, request.tenant(), reference.name())
                   : zone_.volumes.find_by_name(request.tenant(), reference.name());
    }
  }
  if (record != nullptr && (record->tenant() == request.tenant() || request.is_operator())) {
    const bool is_repeated_detach =
        request.has_detach_volume() && has_applied_request(*record, fingerprint);
    const bool is_visible = is_soft_deleted(*record)
                                ? request.has_undelete_volume() || record->is_unconfirmed()
                                : !record->is_deleted();
    if (is_visible || request.has_delete_volume() || is_repeated_detach) return record;
  }
  // Another tenant's volume gets the same answer as one without a record.
  if (zone_.may_lack_volumes()) return make_unconfirmed_error(zone_);
  if (record == nullptr && zone_.has_unknown_replica(VolumeId(reference.volume_id()))) {
    return absl::UnavailableError(
        "a server has a replica of this volume, and etcd has no record of it: see `bulkhead "
        "status`");
  }
  return add_reason(make_error(StatusCode::kNotFound, "there is no volume {} in this zone",
                               reference.volume_id() != 0 ? "with this id" : reference.name()),
                    pb::Error::VOLUME_NOT_FOUND);
}

Status AdminService::check_quota(const pb::Quota& quota, const std::string& tenant,
                                 Reservation addition) const {
  const VolumeTable::TenantUsage& usage = zone_.volumes.get_tenant_usage(tenant);
  const std::uint64_t snapshot_bytes = zone_.snapshot_usages.get_tenant_bytes(tenant);
  Reservation used{usage.names_and_ids.size(), usage.size_bytes + snapshot_bytes};
  if (const auto reservation = reservations_.find(tenant); reservation != reservations_.end()) {
    used.volume_count += reservation->second.volume_count;
    used.size_bytes += reservation->second.size_bytes;
    used.segment_count = reservation->second.segment_count;
  }
  if (quota.volume_count() != 0 && addition.volume_count != 0 &&
      used.volume_count + addition.volume_count > quota.volume_count()) {
    return make_error(StatusCode::kOutOfRange,
                      "the quota of {} volumes in this zone is used up: delete a volume, or ask "
                      "for a higher quota",
                      quota.volume_count());
  }
  if (quota.size_bytes() != 0 && used.size_bytes + addition.size_bytes > quota.size_bytes()) {
    return make_error(
        StatusCode::kOutOfRange,
        "{} more would exceed the quota of {} in this zone, of which {} is used{}: "
        "delete a volume or a snapshot, or ask for a higher quota",
        format_size(addition.size_bytes), format_size(quota.size_bytes()),
        format_size(used.size_bytes),
        snapshot_bytes == 0 ? "" : ", " + format_size(snapshot_bytes) + " by snapshots");
  }
  if (addition.segment_count == 0) return {};
  BULKHEAD_RETURN_IF_ERROR(configs_.get_tombstones().check_segment_quota(quota, tenant));
  return check_segment_quota(zone_.volumes, quota, tenant,
                             used.segment_count + addition.segment_count);
}

void AdminService::add_reservation(const std::string& tenant, Reservation reservation) {
  if (reservation.size_bytes == 0) return;
  Reservation& total = reservations_[tenant];
  total.volume_count += reservation.volume_count;
  total.segment_count += reservation.segment_count;
  total.size_bytes += reservation.size_bytes;
}

void AdminService::remove_reservation(const std::string& tenant, Reservation reservation) {
  if (reservation.size_bytes == 0) return;
  Reservation& total = reservations_.at(tenant);
  total.volume_count -= reservation.volume_count;
  total.segment_count -= reservation.segment_count;
  total.size_bytes -= reservation.size_bytes;
  if (total.size_bytes == 0) reservations_.erase(tenant);
}

pb::ControllerReply AdminService::make_volume_reply(const Request& request,
                                                    const pb::VolumeRecord& record) const {
  pb::ControllerReply reply;
  const ClientRole role = find_caller_role(record, request);
  *reply.mutable_volume() = request.has_locate_volume() ? describe_pair(zone_, record, role)
                                                        : describe_volume(zone_, record, role);
  return reply;
}

void AdminService::reply_after_confirmation(const AdminCallPointer& call,
                                            Result<pb::ControllerReply> reply) {
  election_.confirm_leadership([call, reply = std::move(reply)](bool is_confirmed) mutable {
    if (!is_confirmed) reply = absl::UnavailableError("the zone's etcd does not answer: retry");
    call->send_reply(std::move(reply));
  });
}

std::string AdminService::draw_secret() {
  const std::array<std::uint64_t, 2> words{runtime_.get_random(), runtime_.get_random()};
  return {reinterpret_cast<const char*>(words.data()), sizeof(words)};
}

// Leaves time for the error to reach the caller before its own timeout.
Duration AdminService::get_wait_timeout(const AdminCall& call) {
  constexpr double kRemainingTimeShare = 0.9;
  return from_seconds(std::max(0.0, to_seconds(call.get_remaining_time()) * kRemainingTimeShare));
}

}  // namespace bulkhead
