// The methods of AdminService that create a volume or a clone.

#include "controller/admin_service.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/volumes/encryption_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"

namespace bulkhead {

void AdminService::create_volume(const AdminCallPointer& call) {
  if (call->is_abandoned()) return;
  const pb::ControllerRequest& request = call->get_request();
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
    // A rewrap may have passed the source meanwhile, and cannot have seen this clone.
    if (record.has_wrapped_key() && call->get_request().create_volume().has_source_volume()) {
      if (const auto source = find_source_volume(call->get_request()); source.ok())
        replace_wrapped_key(record, (*source)->wrapped_key()).IgnoreError();
    }
    write_limiter_.charge_request(call->get_request(), record, runtime_.get_time());
    commit_volume(
        std::move(record), RecordWriter::Priority::kBulk,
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

Result<const pb::VolumeRecord*> AdminService::find_source_volume(
    const pb::ControllerRequest& request) const {
  pb::ControllerRequest lookup;
  lookup.set_tenant(request.tenant());
  lookup.set_is_operator(request.is_operator());
  *lookup.mutable_volume() = request.create_volume().source_volume();
  return find_volume(lookup);
}

Result<std::vector<CloneSource>> AdminService::plan_content(const pb::ControllerRequest& request,
                                                            pb::VolumeRecord& record) const {
  const pb::CreateVolume& create = request.create_volume();
  if (!create.has_source_volume()) {
    BULKHEAD_RETURN_IF_ERROR(assign_wrapped_key(zone_, create, nullptr, record));
    return std::vector<CloneSource>();
  }
  BULKHEAD_ASSIGN_OR_RETURN(source, find_source_volume(request));
  BULKHEAD_RETURN_IF_ERROR(check_snapshot_catalog(zone_, *source));
  BULKHEAD_RETURN_IF_ERROR(inherit_limit_ceilings(*source, request, record));
  BULKHEAD_RETURN_IF_ERROR(assign_wrapped_key(zone_, create, source, record));
  return plan_clone(zone_.volumes, *source, create, record);
}

void AdminService::finish_create(const AdminCall& call, Reservation reservation) {
  const pb::ControllerRequest& request = call.get_request();
  remove_reservation(request.tenant(), reservation);
  creating_names_.erase(compute_request_fingerprint(request));
  release_name({request.tenant(), request.create_volume().name()});
}

void AdminService::wait_until_created(const AdminCallPointer& call, VolumeId id,
                                      const std::function<void()>& on_done) {
  hints_.store_new_volume(id, runtime_.get_time() + get_wait_timeout(*call),
                          [call, on_done](const Status& status) {
                            status.ok() ? on_done() : call->send_reply(status);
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

}  // namespace bulkhead
