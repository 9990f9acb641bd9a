#include "controller/admin_service.h"

#include "common/units.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/rebuild/zone_rebuilder.h"
#include "controller/snapshots/revert_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/state/completion_counter.h"
#include "controller/state/etcd_keys.h"
#include "controller/status/event_recording.h"
#include "controller/status/volume_queries.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/deleted_volumes.h"
#include "controller/volumes/encryption_rules.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/migration_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

using Priority = RecordWriter::Priority;
using Request = pb::ControllerRequest;

// Leaves time for the error to reach the caller before its own timeout.
Duration get_wait_timeout(const AdminCall& call) {
  constexpr double kRemainingTimeShare = 0.9;
  return from_seconds(std::max(0.0, to_seconds(call.get_remaining_time()) * kRemainingTimeShare));
}

// Names the change, which succeeds only once it would outlive a loss of etcd. Null for the requests
// that wait for a fence, which completes no earlier than that.
const char* get_durable_action(const Request& request) {
  if (request.has_attach_volume()) return "attach";
  if (request.has_delete_volume()) return "deletion";
  // The members have stored only its operation, which a rebuild would find pending.
  if (request.update_volume().size_bytes() != 0) return "resize";
  if (request.has_undelete_volume()) return "undelete";
  return request.has_detach_volume() || request.has_promote_copy() ? nullptr : "change";
}

Status check_free_name(const ZoneState& zone, const std::string& tenant, const std::string& name) {
  if (zone.volumes.find_by_name(tenant, name) != nullptr) {
    return make_error(StatusCode::kAlreadyExists,
                      "volume {} already exists in this zone: choose another name", name);
  }
  return zone.may_lack_volumes() ? make_unconfirmed_error(zone) : Status();
}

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
    case Request::kListSnapshots:
      return reply_with_snapshots(call);
    case Request::kListKeptCopies:
    case Request::kDiscardCopy:
      return handle_kept_copy_call(call);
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

void AdminService::create_volume(const AdminCallPointer& call) {
  if (call->is_abandoned()) return;
  const Request& request = call->get_request();
  Result<pb::VolumeRecord> record = plan_create(request, zone_.default_layout);
  if (!record.ok()) return call->send_reply(record.status());

  const VolumeName name{record->tenant(), record->name()};
  if (const auto pending = claimed_names_.find(name); pending != claimed_names_.end()) {
    return pending->second.push_back(call);
  }
  const std::uint64_t fingerprint = record->create_fingerprint();
  if (const auto pending = creating_names_.find(fingerprint); pending != creating_names_.end()) {
    return claimed_names_.at(pending->second).push_back(call);
  }
  const pb::VolumeRecord* existing = zone_.volumes.find_by_fingerprint(
      fingerprint,
      [&](const pb::VolumeRecord& other) { return other.tenant() == record->tenant(); });
  if (existing == nullptr) existing = zone_.volumes.find_by_name(record->tenant(), record->name());
  if (existing != nullptr) {
    const Status status = check_repeated_create(*existing, request);
    if (!status.ok()) return reply_after_confirmation(call, status);
    if (!existing->is_unconfirmed() && !is_propagated(zone_.volumes, *existing)) {
      return segments_.run_when_propagated(get_owner_id(*existing),
                                           [this, call] { create_volume(call); });
    }
    return snapshots_.wait_for_outcome(
        call, get_owner_id(*existing),
        [this, call, reply = make_volume_reply(request, *existing)](const Status& outcome) {
          if (!outcome.ok()) return reply_after_confirmation(call, outcome);
          wait_until_created(call, VolumeId(reply.volume().config().volume_id()),
                             [this, call, reply] { reply_after_confirmation(call, reply); });
        });
  }
  // A late server may hold a volume of this name, which a blank one would hide.
  if (zone_.may_lack_volumes()) return call->send_reply(make_unconfirmed_error(zone_));
  Result<std::vector<CloneSource>> sources = plan_content(request, *record);
  if (!sources.ok()) return reply_after_confirmation(call, sources.status());
  const Reservation reservation{1, get_charged_size(*record, get_volume_size(*record)),
                                record->has_layout() ? count_segments(record->layout()) - 1 : 0};
  Status quota_status = check_quota(request.quota(), request.tenant(), reservation);
  quota_status.Update(configs_.get_tombstones().check_quota(request.quota(), request.tenant()));
  quota_status.Update(write_limiter_.check_request(request, runtime_.get_time()));
  if (!quota_status.ok()) return reply_after_confirmation(call, quota_status);
  record->set_volume_id(draw_volume_id(record->has_layout()));
  add_reservation(request.tenant(), reservation);
  claimed_names_.try_emplace(name);
  if (fingerprint != 0) creating_names_.emplace(fingerprint, name);
  if (record->has_layout())
    record->mutable_placement_rules()->set_segmented_volume_id(record->volume_id());
  record->set_created_unix_seconds(std::chrono::system_clock::to_time_t(runtime_.get_wall_time()));
  place_volume(call, *record, *std::move(sources), reservation);
}

void AdminService::place_volume(const AdminCallPointer& call, const pb::VolumeRecord& record,
                                std::vector<CloneSource> sources, Reservation reservation) {
  auto on_placed = [this, call, record = record,
                    reservation](Result<SpacePlanner::Plan> plan) mutable {
    if (call->get_remaining_time() <= Duration::zero()) {
      plan = absl::DeadlineExceededError("the request expired during its placement");
    }
    Result<Callback> release_space = plan.ok() ? space_.apply_plan(*plan, record) : plan.status();
    if (!release_space.ok()) {
      call->send_reply(release_space.status());
      return finish_create(*call, reservation);
    }
    const VolumeId id(record.volume_id());
    write_limiter_.charge_request(call->get_request(), record, runtime_.get_time());
    commit_volume(
        std::move(record), Priority::kBulk,
        [this, call, id, reservation, release_space = *std::move(release_space)]() mutable {
          release_space();
          snapshots_.wait_for_outcome(call, id, [this, call, id](const Status& outcome) {
            if (!outcome.ok()) return call->send_reply(outcome);
            wait_until_created(
                call, id,
                [call, reply = make_volume_reply(call->get_request(), *zone_.volumes.find(id))] {
                  call->send_reply(reply);
                });
          });
          finish_create(*call, reservation);
        });
  };
  const Duration timeout = get_wait_timeout(*call);
  if (sources.empty()) return space_.request_plan(record, timeout, std::move(on_placed));
  clones_.request_plan(call, std::move(sources), record, timeout, std::move(on_placed));
}

Result<std::vector<CloneSource>> AdminService::plan_content(const Request& request,
                                                            pb::VolumeRecord& record) const {
  const pb::CreateVolume& create = request.create_volume();
  if (!create.has_source_volume()) {
    BULKHEAD_RETURN_IF_ERROR(assign_wrapped_key(zone_, create, nullptr, record));
    return std::vector<CloneSource>();
  }
  Request lookup;
  lookup.set_tenant(request.tenant());
  lookup.set_is_operator(request.is_operator());
  *lookup.mutable_volume() = create.source_volume();
  BULKHEAD_ASSIGN_OR_RETURN(source, find_volume(lookup));
  BULKHEAD_RETURN_IF_ERROR(check_snapshot_catalog(zone_, *source));
  BULKHEAD_RETURN_IF_ERROR(inherit_limit_ceilings(*source, request, record));
  BULKHEAD_RETURN_IF_ERROR(assign_wrapped_key(zone_, create, source, record));
  return plan_clone(zone_.volumes, *source, create, record);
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

void AdminService::finish_create(const AdminCall& call, Reservation reservation) {
  const Request& request = call.get_request();
  remove_reservation(request.tenant(), reservation);
  creating_names_.erase(compute_request_fingerprint(request));
  release_name({request.tenant(), request.create_volume().name()});
}

void AdminService::release_name(const VolumeName& name) {
  const auto pending = claimed_names_.extract(name);
  for (const AdminCallPointer& waiter : pending.mapped()) handle_call(waiter);
}

// `plan` is what placement has reserved for the call's growth.
void AdminService::change_volume(const AdminCallPointer& call, const SpacePlanner::Plan& plan) {
  if (call->is_abandoned()) return;
  const Request& request = call->get_request();
  // A create whose caller has timed out must not take effect after a later delete has found
  // nothing.
  if (const auto pending = claimed_names_.find({request.tenant(), request.volume().name()});
      pending != claimed_names_.end()) {
    return pending->second.push_back(call);
  }
  const auto found = find_volume(request);
  if (!found.ok()) return reply_after_confirmation(call, found.status());
  const pb::VolumeRecord& current = **found;
  if (const pb::VolumeRecord* pair = find_unconfirmed_pair(zone_.volumes, current)) {
    return call->send_reply(make_unconfirmed_error(zone_, *pair));
  }
  if (Status status = check_snapshot_catalog(zone_, current);
      !status.ok() && request.has_change_snapshot()) {
    return call->send_reply(status);
  }
  const VolumeId id(current.volume_id());
  if (configs_.is_changing(id)) {
    return configs_.run_when_idle(id, [this, call] { change_volume(call); });
  }
  if (!is_propagated(zone_.volumes, current)) {
    return segments_.run_when_propagated(id, [this, call] { change_volume(call); });
  }

  auto planned = plan_change(
      current, request,
      request.has_attach_volume() || request.has_change_snapshot() ? draw_secret() : "");
  if (!planned.ok()) return reply_after_confirmation(call, planned.status());
  if (!planned->has_value()) return complete_change(call, id, false);
  if (request.has_attach_volume() &&
      (has_pending_operation(zone_.volumes, current, pb::VolumeOperation::kFence) ||
       has_pending_operation(zone_.volumes, current, pb::VolumeOperation::kPromotion))) {
    return wait_for_fences(call, id, [this, call] { change_volume(call); });
  }
  if (Status status = prepare_segmented_revert(zone_, **planned, request.change_snapshot());
      !status.ok()) {
    return reply_after_confirmation(call, status);
  }
  if (request.has_promote_copy()) {
    if (Status status = apply_promotion(zone_, request.promote_copy(), **planned); !status.ok()) {
      return reply_after_confirmation(call, status);
    }
  }
  if (request.delete_volume().is_restorable()) {
    soften_deletion(current, purger_.get_deletion_time(), **planned);
  }
  std::optional<VolumeName> new_name;
  if (request.has_undelete_volume() || (*planned)->name() != current.name()) {
    new_name.emplace(current.tenant(), (*planned)->name());
    if (current.listing_name().empty()) (*planned)->set_listing_name(current.name());
    if (const auto pending = claimed_names_.find(*new_name); pending != claimed_names_.end()) {
      return pending->second.push_back(call);
    }
    if (Status status = check_free_name(zone_, current.tenant(), new_name->second); !status.ok()) {
      return reply_after_confirmation(call, status);
    }
  }
  // What ends an attachment or a volume is never refused. It cannot be repeated without a call that
  // can be.
  const bool ends_attachment =
      request.has_detach_volume() && !current.attachment_secret().empty() &&
      ((*planned)->attachment_number() != current.attachment_number() ||
       (*planned)->attachment().has_peer() != current.attachment().has_peer());
  const bool is_release = ends_attachment || (*planned)->is_deleted() ||
                          (is_soft_deleted(**planned) && !is_soft_deleted(current));
  if (Status status = write_limiter_.check_request(request, runtime_.get_time());
      !status.ok() && !is_release) {
    return reply_after_confirmation(call, status);
  }
  Reservation growth;
  if (request.has_undelete_volume()) {
    growth = {1, get_charged_size(current, get_volume_size(current))};
    for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, current))
      growth.size_bytes += zone_.snapshot_usages.get_pair_usage(*pair).held_bytes();
  }
  for (const SpacePlanner::Growth& pair : space_.list_growth(**planned)) {
    // A late server may hold a segment that a blank one would hide.
    if (pair.previous_size_bytes == 0 && zone_.may_lack_volumes()) {
      return call->send_reply(make_unconfirmed_error(zone_));
    }
    growth.size_bytes += get_charged_size(current, pair.size_bytes - pair.previous_size_bytes);
    growth.segment_count += pair.previous_size_bytes == 0 ? 1 : 0;
  }
  const bool is_new_snapshot = request.has_change_snapshot() &&
                               request.change_snapshot().action() == pb::ChangeSnapshot::CREATE;
  if (is_new_snapshot) growth.size_bytes += estimate_snapshot_charge(zone_, current);
  if (growth.size_bytes > 0 || is_new_snapshot) {
    // An operator's quota is not the owner's.
    const pb::Quota quota = request.tenant() == current.tenant() ? request.quota() : pb::Quota();
    if (Status status = check_quota(quota, current.tenant(), growth); !status.ok()) {
      return refuse_growth(call, status);
    }
  }
  if (is_new_snapshot && purger_.make_room_for_snapshot(current))
    return wait_for_snapshot_space(call, "deleted volumes are being purged for the snapshot");
  if (request.change_snapshot().action() == pb::ChangeSnapshot::REVERT &&
      !purger_.get_revert_claims().try_claim_disks(current)) {
    return wait_for_snapshot_space(call, "another revert is running on a nearly full disk");
  }
  if (!space_.is_sufficient(plan, **planned)) {
    return space_.request_plan(**planned, get_wait_timeout(*call),
                               [this, call](const Result<SpacePlanner::Plan>& new_plan) {
                                 new_plan.ok() ? change_volume(call, *new_plan)
                                               : refuse_growth(call, new_plan.status());
                               });
  }
  Result<Callback> release_space = space_.apply_plan(plan, **planned);
  if (!release_space.ok()) return refuse_growth(call, release_space.status());
  add_reservation(current.tenant(), growth);
  write_limiter_.charge_request(request, **planned, runtime_.get_time());
  if (new_name) claimed_names_.try_emplace(*new_name);
  commit_volume(
      **std::move(planned), Priority::kRequest,
      [this, call, id, growth, new_name, release_space = *std::move(release_space)]() mutable {
        release_space();
        remove_reservation(zone_.volumes.find(id)->tenant(), growth);
        operations_.reconcile_volume(id);
        complete_change(call, id, true);
        if (new_name) release_name(*new_name);
      });
}

void AdminService::wait_for_snapshot_space(const AdminCallPointer& call, const char* cause) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  if (call->get_remaining_time() > 4 * kPollInterval) {
    runtime_.schedule(kPollInterval, scope_.wrap([this, call] { change_volume(call); }));
    return;
  }
  call->send_reply(make_error(StatusCode::kUnavailable, "{}: retry", cause));
}

// The limits of a resize apply even if it fails. They do not change the revision of a call that is
// to be repeated.
void AdminService::refuse_growth(const AdminCallPointer& call, const Status& error) {
  const Request& request = call->get_request();
  const auto current = find_volume(request);
  if (!request.update_volume().has_limits() || absl::IsUnavailable(error) ||
      absl::IsDeadlineExceeded(error) || !current.ok() || call->is_abandoned() ||
      find_unconfirmed_pair(zone_.volumes, **current) != nullptr) {
    return reply_after_confirmation(call, error);
  }
  const VolumeId id((*current)->volume_id());
  const auto repeat = [this, call, error] { refuse_growth(call, error); };
  if (configs_.is_changing(id)) return configs_.run_when_idle(id, repeat);
  if (!is_propagated(zone_.volumes, **current)) return segments_.run_when_propagated(id, repeat);
  auto planned = plan_change(**current, make_limits_request(request), "");
  if (!planned.ok()) return reply_after_confirmation(call, planned.status());
  if (!planned->has_value()) return reply_after_confirmation(call, error);
  write_limiter_.charge_request(request, **planned, runtime_.get_time());
  commit_volume(**std::move(planned), Priority::kRequest,
                [call, error] { call->send_reply(error); });
}

void AdminService::commit_volume(pb::VolumeRecord record, Priority priority, Callback on_done) {
  const VolumeId id(record.volume_id());
  configs_.commit_record(std::move(record), priority,
                         [this, id, on_done = std::move(on_done)]() mutable {
                           segments_.run_when_propagated(id, std::move(on_done));
                         });
}

// A repeated request waits for the operation too: the first may not have finished.
void AdminService::complete_change(const AdminCallPointer& call, VolumeId id, bool has_committed) {
  auto send = [this, call, id, has_committed] {
    const Request& request = call->get_request();
    const pb::VolumeRecord& record = *zone_.volumes.find(id);
    Result<pb::ControllerReply> reply = make_volume_reply(request, record);
    const bool is_aborted_resize = get_volume_size(record) < request.update_volume().size_bytes();
    if (is_aborted_resize) {
      reply = make_error(StatusCode::kAborted,
                         "the resize was rolled back, cancelled or replaced, and volume {} has {}: "
                         "repeat it with a new idempotency key",
                         record.name(), format_size(get_volume_size(record)));
    }
    if (request.has_attach_volume() && find_caller_role(record, request) == ClientRole::kNone) {
      reply = make_error(StatusCode::kAborted,
                         "a later call has ended this attachment of volume {}: repeat the attach "
                         "with a new idempotency key",
                         record.name());
    }
    auto send_reply = [this, call, has_committed, reply = std::move(reply)] {
      has_committed ? call->send_reply(reply) : reply_after_confirmation(call, reply);
    };
    const char* action = get_durable_action(request);
    if (action == nullptr || is_aborted_resize) return send_reply();
    wait_until_stored(call, id, action, [this, call, id, send_reply] {
      call->get_request().has_delete_volume() ? configs_.fence_segments(id, send_reply)
                                              : send_reply();
    });
  };
  const Request& request = call->get_request();
  if (request.has_detach_volume() || request.attach_volume().is_migration() ||
      request.has_promote_copy()) {
    wait_for_fences(call, id, std::move(send));
  } else if (request.change_snapshot().action() == pb::ChangeSnapshot::DELETE) {
    // Until a segment's members have heard of a deletion, they serve the snapshot.
    configs_.fence_segments(id, [this, call, id] {
      wait_until_stored(call, id, "deletion of a snapshot",
                        [this, call] { reply_with_snapshots(call); });
    });
  } else if (request.has_change_snapshot()) {
    if (has_committed) snapshots_.permit_refusal(request, id);
    snapshots_.wait_for_outcome(call, id, [this, call](const Status& outcome) {
      outcome.ok() ? reply_with_snapshots(call) : reply_after_confirmation(call, outcome);
    });
  } else if (request.update_volume().size_bytes() > get_volume_size(*zone_.volumes.find(id))) {
    wait_for_operation(call, id, pb::VolumeOperation::kResize, std::move(send));
  } else if (request.has_delete_volume()) {
    const pb::VolumeRecord& record = *zone_.volumes.find(id);
    if (record.is_deleted()) space_.record_deletion();
    if (request.tenant() == record.tenant())
      purger_.enforce_count_limit(record.tenant(), request.quota());
    send();
  } else {
    send();
  }
}

void AdminService::wait_until_stored(const AdminCallPointer& call, VolumeId id, const char* action,
                                     const std::function<void()>& on_done) {
  hints_.store_record(id, action, runtime_.get_time() + get_wait_timeout(*call),
                      [call, on_done](const Status& status) {
                        status.ok() ? on_done() : call->send_reply(status);
                      });
}

void AdminService::wait_until_created(const AdminCallPointer& call, VolumeId id,
                                      const std::function<void()>& on_done) {
  hints_.store_new_volume(id, runtime_.get_time() + get_wait_timeout(*call),
                          [call, on_done](const Status& status) {
                            status.ok() ? on_done() : call->send_reply(status);
                          });
}

void AdminService::wait_for_fences(const AdminCallPointer& call, VolumeId id, Callback on_done) {
  wait_for_operation(call, id, pb::VolumeOperation::kFence,
                     [this, call, id, on_done = std::move(on_done)]() mutable {
                       wait_for_operation(call, id, pb::VolumeOperation::kPromotion,
                                          std::move(on_done));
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

void AdminService::locate_volume(const AdminCallPointer& call) {
  const Request& request = call->get_request();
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
  const bool has_no_records = zone_.volumes.get_record_count() == 0;
  if (record != nullptr
          ? record->attachment_number() < request.locate_volume().attachment_number() &&
                !has_latest_attachment(*record)
          : has_no_records || std::ranges::none_of(zone_.nodes.get_nodes(), is_up)) {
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
  commit_volume(std::move(record), Priority::kRequest, [this, call] { locate_volume(call); });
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
    return commit_volume(std::move(record), Priority::kRequest, locate_again);
  }
  if (has_pending_operation(zone_.volumes, current, pb::VolumeOperation::kFence)) {
    return wait_for_operation(call, id, pb::VolumeOperation::kFence, locate_again);
  }
  call->send_reply(make_volume_reply(call->get_request(), current));
}

// A server may keep a copy of a volume that has no record, so an id needs none.
void AdminService::handle_kept_copy_call(const AdminCallPointer& call) {
  const Request& request = call->get_request();
  const auto record = find_volume(request);
  if (!record.ok() && (request.volume().volume_id() == 0 || !absl::IsNotFound(record.status()))) {
    return reply_after_confirmation(call, record.status());
  }
  if (request.discard_copy().segment_index() >=
      (record.ok() && (*record)->has_layout() ? kMaxSegmentCount : 1)) {
    return call->send_reply(make_error(StatusCode::kNotFound, "the volume has no segment {}",
                                       request.discard_copy().segment_index()));
  }
  const VolumeId id((record.ok() ? (*record)->volume_id() : request.volume().volume_id()) +
                    request.discard_copy().segment_index());
  if (request.has_list_kept_copies()) {
    pb::ControllerReply reply;
    add_kept_copies(zone_, id, *reply.mutable_volume());
    return reply_after_confirmation(call, std::move(reply));
  }
  const auto node_id = plan_discard(zone_, id, zone_.volumes.find(id), request.discard_copy());
  if (!node_id.ok()) return reply_after_confirmation(call, node_id.status());
  const NodeState& node = zone_.nodes.get_node(*node_id);
  const pb::KeptCopy copy = node.kept_copies.at(id);
  nodes_.get_channel(*node_id).push_discard(copy);
  const auto is_discarded = [&node, copy, old_count = count_matching_copies(node, copy)] {
    return count_matching_copies(node, copy) < old_count;
  };
  // The fence ends at once if the node has registered and has no lease yet.
  nodes_.get_channel(*node_id).fence(
      id, [this, call, is_discarded](bool) { wait_for_discard(call, is_discarded); });
}

void AdminService::wait_for_discard(const AdminCallPointer& call,
                                    const std::function<bool()>& is_discarded) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  if (is_discarded()) return call->send_reply(pb::ControllerReply());
  if (call->get_remaining_time() <= 4 * kPollInterval)
    return call->send_reply(
        absl::UnavailableError("the server has not confirmed the discard: retry"));
  runtime_.schedule(kPollInterval, scope_.wrap([this, call, is_discarded] {
    wait_for_discard(call, is_discarded);
  }));
}

void AdminService::remove_server(const AdminCallPointer& call, bool is_known_to_run) {
  const pb::RemoveServer& removal = call->get_request().remove_server();
  std::vector<NodeId> ids = zone_.nodes.list_server_nodes(removal.server_name());
  if (ids.empty()) {
    return reply_after_confirmation(
        call, make_error(StatusCode::kNotFound, "the zone has no server {} in service",
                         removal.server_name()));
  }
  // Of a server that runs without some of its disks, only those are removed.
  const auto is_down = [this](NodeId id) {
    return zone_.nodes.get_node(id).liveness == Liveness::kDown;
  };
  const auto running_id =
      std::ranges::find_if(ids, [this](NodeId id) { return zone_.nodes.get_node(id).is_up(); });
  if (removal.is_forced() && std::ranges::any_of(ids, is_down) && running_id != ids.end()) {
    // The nodes of a server that has failed are not declared down at the same moment.
    if (!is_known_to_run) {
      return nodes_.get_channel(*running_id).fence(VolumeId(), [this, call](bool has_answered) {
        if (has_answered) return remove_server(call, /*is_known_to_run=*/true);
        call->send_reply(make_error(StatusCode::kUnavailable,
                                    "it is not known yet whether server {} still runs: retry",
                                    call->get_request().remove_server().server_name()));
      });
    }
    std::erase_if(ids, std::not_fn(is_down));
  }
  std::size_t replica_count = 0;
  for (const NodeId id : ids) {
    replica_count += zone_.volumes.get_node_usage(id).volume_ids.size();
    if (!zone_.nodes.get_node(id).is_presumed_down()) {
      return reply_after_confirmation(
          call, make_error(StatusCode::kFailedPrecondition,
                           "server {} is running: drain and stop it first", removal.server_name()));
    }
  }
  if (replica_count > 0 && !removal.is_forced()) {
    return reply_after_confirmation(
        call, make_error(StatusCode::kFailedPrecondition,
                         "server {} holds {} replicas: wait until they are re-mirrored, or force "
                         "the removal",
                         removal.server_name(), replica_count));
  }
  const std::uint64_t unavailable_count = describe_zone(zone_).unavailable_count();
  const SnapshotHealth snapshot_health = summarize_snapshot_health(zone_);
  for (const NodeId id : ids) {
    const std::string reason =
        explain_retention(zone_, zone_.nodes.get_node(id), unavailable_count, snapshot_health);
    if (reason.empty() || removal.is_forced()) continue;
    return reply_after_confirmation(
        call,
        make_error(StatusCode::kFailedPrecondition, "server {} {}", removal.server_name(), reason));
  }
  CompletionCounter counter([call] { call->send_reply(pb::ControllerReply()); });
  for (const NodeId id : ids) nodes_.retire_node(id, counter.add_callback());
  counter.finish();
}

void AdminService::set_default_layout(const AdminCallPointer& call) {
  const pb::DefaultLayout& layout = call->get_request().set_default_layout();
  if (Status status = check_default_layout(layout); !status.ok()) return call->send_reply(status);
  store_setting(call, kDefaultLayoutKey, layout, zone_.default_layout);
}

void AdminService::set_zone_encryption(const AdminCallPointer& call) {
  if (Status status = check_encryption_level(zone_); !status.ok()) return call->send_reply(status);
  store_setting(call, kEncryptionKey, call->get_request().set_zone_encryption(), zone_.encryption);
}

void AdminService::store_setting(const AdminCallPointer& call, const char* key,
                                 const google::protobuf::Message& value,
                                 google::protobuf::Message& setting) {
  if (std::exchange(is_storing_setting_, true))
    return call->send_reply(absl::UnavailableError("another setting is being changed: retry"));
  zone_.writer.write(Priority::kRequest, {key, value.SerializeAsString()},
                     [this, call, &value, &setting] {
                       is_storing_setting_ = false;
                       setting.CopyFrom(value);
                       call->send_reply(pb::ControllerReply());
                     });
}

void AdminService::synchronize_revocations(const AdminCallPointer& call) {
  zone_.revocations.synchronize(call->get_request().sync_revocations(),
                                [this, call](Result<pb::RevocationList> list) {
                                  if (!list.ok()) return call->send_reply(list.status());
                                  pb::ControllerReply reply;
                                  *reply.mutable_revocation_list() = *std::move(list);
                                  reply_after_confirmation(call, std::move(reply));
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
  return make_error(StatusCode::kNotFound, "there is no volume {} in this zone",
                    reference.volume_id() != 0 ? "with this id" : reference.name());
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

// Random, because a counter would go back with an etcd restore.
VolumeId AdminService::draw_volume_id(bool is_segmented) {
  const auto is_unused = [this](VolumeId id) {
    return id != 0 && zone_.volumes.find(id) == nullptr && !configs_.is_changing(id);
  };
  while (true) {
    const VolumeId id(runtime_.get_random());
    const VolumeId first_id = get_segmented_volume_id(id);
    if (is_unused(id) && is_unused(first_id)) return is_segmented ? first_id : id;
  }
}

std::string AdminService::draw_secret() {
  const std::array<std::uint64_t, 2> words{runtime_.get_random(), runtime_.get_random()};
  return {reinterpret_cast<const char*>(words.data()), sizeof(words)};
}

}  // namespace bulkhead
