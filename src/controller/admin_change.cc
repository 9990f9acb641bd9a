// The methods of AdminService that change an existing volume.

#include "common/units.h"
#include "controller/admin_service.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/revert_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

// Names the change, which succeeds only once it would outlive a loss of etcd. Null for the requests
// that wait for a fence, which completes no earlier than that.
const char* get_durable_action(const pb::ControllerRequest& request) {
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

bool has_unconfirmed_fence(const ZoneState& zone, const pb::VolumeRecord& record) {
  return has_pending_operation(zone.volumes, record, pb::VolumeOperation::kFence) ||
         has_pending_operation(zone.volumes, record, pb::VolumeOperation::kPromotion);
}

}  // namespace

// `plan` is what placement has reserved for the call's growth.
void AdminService::change_volume(const AdminCallPointer& call, const SpacePlanner::Plan& plan) {
  if (call->is_abandoned()) return;
  const pb::ControllerRequest& request = call->get_request();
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
  if (!planned.ok()) return refuse_change(call, current, planned.status());
  if (!planned->has_value()) return complete_change(call, id, false);
  if (request.has_attach_volume() && has_unconfirmed_fence(zone_, current)) {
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
  if (request.has_undelete_volume() && current.has_snapshots() &&
      zone_.feature_level >= FeatureLevel::kLevel4) {
    (*planned)->mutable_snapshots()->set_undelete_count(current.snapshots().undelete_count() + 1);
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
      **std::move(planned), RecordWriter::Priority::kRequest,
      [this, call, id, growth, new_name, release_space = *std::move(release_space)]() mutable {
        release_space();
        remove_reservation(zone_.volumes.find(id)->tenant(), growth);
        operations_.reconcile_volume(id);
        complete_change(call, id, true);
        if (new_name) release_name(*new_name);
      });
}

// A caller may take a refusal with a reason for success, so it meets the conditions of a success.
void AdminService::refuse_change(const AdminCallPointer& call, const pb::VolumeRecord& record,
                                 const Status& error) {
  const VolumeId id(record.volume_id());
  if (get_reason(error) == pb::Error::OTHER_HOLDER && has_unconfirmed_fence(zone_, record))
    return wait_for_fences(call, id, [this, call] { change_volume(call); });
  const pb::ControllerRequest& request = call->get_request();
  if (!request.has_change_snapshot()) return reply_after_confirmation(call, error);
  const pb::ChangeSnapshot& change = request.change_snapshot();
  if (change.action() == pb::ChangeSnapshot::DELETE && absl::IsNotFound(error)) {
    return wait_for_snapshot_deletion(call, id, [this, call, error] {
      reply_after_confirmation(call, add_reason(error, pb::Error::SNAPSHOT_NOT_FOUND));
    });
  }
  const pb::SnapshotPlan::Entry* entry = find_snapshot(record, change.name());
  const bool is_stored =
      change.action() == pb::ChangeSnapshot::CREATE && absl::IsAlreadyExists(error) &&
      entry != nullptr &&
      count_snapshot_copies(zone_, record, *entry, /*includes_damaged=*/true) >= 2;
  reply_after_confirmation(call, is_stored ? add_reason(error, pb::Error::SNAPSHOT_EXISTS) : error);
}

// Until a segment's members have heard of a deletion, they serve the snapshot.
void AdminService::wait_for_snapshot_deletion(const AdminCallPointer& call, VolumeId id,
                                              const std::function<void()>& on_done) {
  configs_.fence_segments(id, [this, call, id, on_done] {
    wait_until_stored(call, id, "deletion of a snapshot", on_done);
  });
}

void AdminService::wait_for_snapshot_space(const AdminCallPointer& call, const char* cause) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  if (call->get_remaining_time() > 4 * kPollInterval) {
    runtime_.schedule(kPollInterval, scope_.wrap([this, call] { handle_call(call); }));
    return;
  }
  call->send_reply(make_error(StatusCode::kUnavailable, "{}: retry", cause));
}

// The limits of a resize apply even if it fails. They do not change the revision of a call that is
// to be repeated.
void AdminService::refuse_growth(const AdminCallPointer& call, const Status& error) {
  const pb::ControllerRequest& request = call->get_request();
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
  const pb::ControllerRequest limits_request = make_limits_request(request);
  if (has_applied_request(**current, compute_request_fingerprint(limits_request)))
    return reply_after_confirmation(call, error);
  auto planned = plan_change(**current, limits_request, "");
  if (!planned.ok()) return reply_after_confirmation(call, planned.status());
  if (!planned->has_value()) return reply_after_confirmation(call, error);
  write_limiter_.charge_request(request, **planned, runtime_.get_time());
  commit_volume(**std::move(planned), RecordWriter::Priority::kRequest,
                [call, error] { call->send_reply(error); });
}

// A repeated request waits for the operation too: the first may not have finished.
void AdminService::complete_change(const AdminCallPointer& call, VolumeId id, bool has_committed) {
  auto send = [this, call, id, has_committed] {
    const pb::ControllerRequest& request = call->get_request();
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
  const pb::ControllerRequest& request = call->get_request();
  if (request.has_detach_volume() || request.attach_volume().is_migration() ||
      request.has_promote_copy()) {
    wait_for_fences(call, id, std::move(send));
  } else if (request.change_snapshot().action() == pb::ChangeSnapshot::DELETE) {
    wait_for_snapshot_deletion(call, id, [this, call] { reply_with_snapshots(call); });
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

void AdminService::wait_for_fences(const AdminCallPointer& call, VolumeId id, Callback on_done) {
  wait_for_operation(call, id, pb::VolumeOperation::kFence,
                     [this, call, id, on_done = std::move(on_done)]() mutable {
                       wait_for_operation(call, id, pb::VolumeOperation::kPromotion,
                                          std::move(on_done));
                     });
}

}  // namespace bulkhead
