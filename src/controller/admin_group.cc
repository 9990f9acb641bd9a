// The methods of AdminService for group snapshots.

#include "common/injected_bug.h"
#include "controller/admin_service.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/group_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/state/completion_counter.h"
#include "controller/state/fingerprint.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

using GroupRequest = pb::SnapshotGroupRequest;

// Collects the results of the volumes' parts of a call.
class PartJoiner {
 public:
  using Completion = std::function<void(const Status&)>;

  // `on_done` gets the first error, and prefers one that will not resolve by itself.
  explicit PartJoiner(Completion on_done)
      : counter_([error = error_, on_done = std::move(on_done)] { on_done(*error); }) {}

  Completion add_part() {
    return [error = error_, count_down = std::make_shared<Callback>(counter_.add_callback())](
               const Status& status) {
      if (!status.ok() && (error->ok() || absl::IsUnavailable(*error))) *error = status;
      (*count_down)();
    };
  }
  void finish() { counter_.finish(); }

 private:
  std::shared_ptr<Status> error_ = std::make_shared<Status>();
  CompletionCounter counter_;
};

Result<pb::ControllerReply> make_group_reply(Result<pb::SnapshotGroup> group) {
  if (!group.ok()) return group.status();
  pb::ControllerReply reply;
  *reply.mutable_snapshot_group_page()->add_groups() = *std::move(group);
  return reply;
}

std::vector<pb::VolumeReference> list_volume_references(const GroupRequest& request) {
  std::vector<pb::VolumeReference> references;
  for (const std::uint64_t id : request.volume_ids()) references.emplace_back().set_volume_id(id);
  for (const std::string& name : request.volume_names()) references.emplace_back().set_name(name);
  return references;
}

std::vector<pb::ControllerRequest> make_create_parts(const pb::ControllerRequest& request,
                                                     const std::set<VolumeId>& ids) {
  std::string text;
  for (const VolumeId id : ids) text += fmt::format("{:016x}", id);
  std::vector<pb::ControllerRequest> parts;
  parts.reserve(ids.size());
  for (const VolumeId id : ids) {
    parts.push_back(
        make_group_part(request, id, compute_fingerprint(text), request.snapshot_group().name()));
  }
  return parts;
}

}  // namespace

void AdminService::handle_group_call(const AdminCallPointer& call) {
  const pb::ControllerRequest& request = call->get_request();
  const GroupIndex& index = snapshots_.get_groups();
  switch (request.snapshot_group().action()) {
    case GroupRequest::CREATE:
      return create_group(call);
    case GroupRequest::DELETE:
    case GroupRequest::REVERT:
      return change_group(call);
    case GroupRequest::GET:
      if (const auto ids = find_group_volumes(zone_, index, request); !ids.ok())
        return reply_after_confirmation(call, ids.status());
      return reply_after_confirmation(
          call, make_group_reply(describe_group(zone_, index, request.snapshot_group().group_id(),
                                                runtime_.get_wall_time())));
    case GroupRequest::LIST: {
      if (zone_.may_lack_volumes()) return call->send_reply(make_unconfirmed_error(zone_));
      pb::ControllerReply reply;
      *reply.mutable_snapshot_group_page() =
          list_groups(zone_, index, request, runtime_.get_wall_time());
      return reply_after_confirmation(call, std::move(reply));
    }
    default:
      return call->send_reply(absl::UnimplementedError("the controller does not know the action"));
  }
}

void AdminService::create_group(const AdminCallPointer& call) {
  if (call->is_abandoned()) return;
  const pb::ControllerRequest& request = call->get_request();
  const auto fail = [&](const Status& error) { reply_after_confirmation(call, error); };
  if (Status status = check_group_request(zone_, request.snapshot_group()); !status.ok())
    return fail(status);
  const auto repeat = [this, call] { create_group(call); };
  std::set<VolumeId> ids;
  pb::ControllerRequest lookup = make_group_part(request, VolumeId(), 0, "");
  for (const pb::VolumeReference& reference : list_volume_references(request.snapshot_group())) {
    *lookup.mutable_volume() = reference;
    const Result<const pb::VolumeRecord*> found = find_volume(lookup);
    if (!found.ok()) return fail(found.status());
    const pb::VolumeRecord& volume = **found;
    const VolumeId id(volume.volume_id());
    if (!ids.insert(id).second)
      return fail(
          make_error(StatusCode::kInvalidArgument, "volume {} is named twice", volume.name()));
    if (const pb::VolumeRecord* pair = find_unconfirmed_pair(zone_.volumes, volume))
      return fail(make_unconfirmed_error(zone_, *pair));
    if (Status status = check_snapshot_catalog(zone_, volume); !status.ok()) return fail(status);
    if (configs_.is_changing(id)) return configs_.run_when_idle(id, repeat);
    if (!is_propagated(zone_.volumes, volume)) return segments_.run_when_propagated(id, repeat);
  }

  const std::vector<pb::ControllerRequest> parts = make_create_parts(request, ids);
  std::vector<pb::VolumeRecord> volumes;
  for (const pb::ControllerRequest& part : parts) {
    auto planned =
        plan_change(*zone_.volumes.find(VolumeId(part.volume().volume_id())), part, draw_secret());
    if (!planned.ok()) return fail(planned.status());
    if (planned->has_value()) volumes.push_back(**std::move(planned));
  }
  if (volumes.empty()) return wait_for_group(call, parts);
  if (volumes.size() < parts.size()) {
    return fail(
        absl::AbortedError("only some of the volumes remember this idempotency key, as "
                           "after a change of leader: repeat the request with a new key"));
  }
  start_group(call, parts, std::move(volumes));
}

void AdminService::start_group(const AdminCallPointer& call,
                               const std::vector<pb::ControllerRequest>& parts,
                               std::vector<pb::VolumeRecord> volumes) {
  const pb::ControllerRequest& request = call->get_request();
  const std::string tenant = volumes.front().tenant();
  Reservation growth;
  for (const pb::VolumeRecord& volume : volumes)
    growth.size_bytes += estimate_snapshot_charge(zone_, volume);
  const std::uint64_t group_id = runtime_.get_random() | 1U;
  Status status = start_group_snapshot(zone_.volumes, volumes, group_id, runtime_.get_random() | 1U,
                                       runtime_.get_wall_time());
  status.Update(write_limiter_.check_request(parts.front(), runtime_.get_time()));
  // An operator's quota is not the owner's.
  status.Update(
      check_quota(request.tenant() == tenant ? request.quota() : pb::Quota(), tenant, growth));
  if (!status.ok()) return reply_after_confirmation(call, status);
  for (const pb::VolumeRecord& volume : volumes) {
    if (purger_.make_room_for_snapshot(*zone_.volumes.find(VolumeId(volume.volume_id()))))
      return wait_for_snapshot_space(call, "deleted volumes are being purged for the snapshot");
  }
  add_reservation(tenant, growth);
  CompletionCounter commits([this, call, parts, tenant, growth] {
    remove_reservation(tenant, growth);
    wait_for_group(call, parts);
  });
  for (pb::VolumeRecord& volume : volumes) {
    write_limiter_.charge_request(parts.front(), volume, runtime_.get_time());
    commit_volume(std::move(volume), RecordWriter::Priority::kRequest, commits.add_callback());
  }
  commits.finish();
}

void AdminService::wait_for_group(const AdminCallPointer& call,
                                  const std::vector<pb::ControllerRequest>& parts) {
  PartJoiner joiner([this, call, parts](const Status& error) {
    if (!error.ok()) return reply_after_confirmation(call, error);
    // A deletion and another create may have given the name to other snapshots.
    std::set<std::uint64_t> group_ids;
    for (const pb::ControllerRequest& part : parts) {
      const pb::VolumeRecord* volume = zone_.volumes.find(VolumeId(part.volume().volume_id()));
      const bool is_live = volume != nullptr && !volume->is_deleted() && !is_soft_deleted(*volume);
      const auto* entry = is_live ? find_snapshot(*volume, part.change_snapshot().name()) : nullptr;
      group_ids.insert(entry != nullptr ? entry->label().group_id() : 0);
    }
    if (group_ids.size() > 1 || group_ids.contains(0)) {
      return reply_after_confirmation(
          call, absl::AbortedError(
                    "a later call has deleted a volume or a snapshot of the group: repeat the "
                    "request with a new idempotency key"));
    }
    reply_after_confirmation(
        call, make_group_reply(describe_group(zone_, snapshots_.get_groups(), *group_ids.begin(),
                                              runtime_.get_wall_time())));
  });
  const Time deadline = runtime_.get_time() + call->get_remaining_time();
  for (const pb::ControllerRequest& part : parts) {
    snapshots_.wait_for_outcome(
        std::make_shared<const AdminCall>(runtime_, part, deadline, nullptr),
        VolumeId(part.volume().volume_id()), joiner.add_part());
  }
  joiner.finish();
}

void AdminService::mark_group_volumes(const AdminCallPointer& call,
                                      const pb::ControllerRequest& part,
                                      std::vector<pb::VolumeRecord> volumes) {
  if (Status status = write_limiter_.check_request(part, runtime_.get_time()); !status.ok())
    return reply_after_confirmation(call, status);
  CompletionCounter commits([this, call] { change_group(call, /*has_marked_volumes=*/true); });
  for (pb::VolumeRecord& volume : volumes) {
    write_limiter_.charge_request(part, volume, runtime_.get_time());
    commit_volume(std::move(volume), RecordWriter::Priority::kRequest, commits.add_callback());
  }
  commits.finish();
}

void AdminService::change_group(const AdminCallPointer& call, bool has_marked_volumes) {
  const pb::ControllerRequest& request = call->get_request();
  const std::uint64_t group_id = request.snapshot_group().group_id();
  const bool is_revert = request.snapshot_group().action() == GroupRequest::REVERT;
  const auto ids = find_group_volumes(zone_, snapshots_.get_groups(), request);
  if (!ids.ok()) return reply_after_confirmation(call, ids.status());
  // A change in flight may delete a part, whose volume could then never follow the others' revert.
  if (is_revert && !is_bug_injected("revert_changing_group")) {
    if (call->is_abandoned()) return;
    const auto repeat = [this, call, has_marked_volumes] {
      change_group(call, has_marked_volumes);
    };
    for (const VolumeId id : *ids) {
      if (configs_.is_changing(id)) return configs_.run_when_idle(id, repeat);
      if (!is_propagated(zone_.volumes, *zone_.volumes.find(id)))
        return segments_.run_when_propagated(id, repeat);
    }
  }
  const Result<pb::SnapshotGroup> group =
      describe_group(zone_, snapshots_.get_groups(), group_id, runtime_.get_wall_time());
  // A late server may hold a further volume of the group.
  if (zone_.may_lack_volumes() &&
      (!group.ok() || std::cmp_less(group->members_size(), group->volume_count()))) {
    return call->send_reply(make_unconfirmed_error(zone_));
  }
  std::vector<pb::ControllerRequest> parts;
  if (is_revert) {
    if (!group.ok()) return reply_after_confirmation(call, group.status());
    parts = make_revert_parts(request, *group);
    // No unconfirmed record may be committed, and so none may be marked.
    for (const pb::ControllerRequest& part : parts) {
      const pb::VolumeRecord& volume = *zone_.volumes.find(VolumeId(part.volume().volume_id()));
      if (const pb::VolumeRecord* pair = find_unconfirmed_pair(zone_.volumes, volume))
        return call->send_reply(make_unconfirmed_error(zone_, *pair));
    }
    // A refusal would now leave the marks behind, and no volume can have been written under them.
    const auto is_marked = [this](const pb::ControllerRequest& part) {
      return zone_.volumes.find(VolumeId(part.volume().volume_id()))
                 ->attributes()
                 .partly_reverted_snapshot() == part.change_snapshot().name();
    };
    if (has_marked_volumes && std::ranges::all_of(parts, is_marked)) {
      for (pb::ControllerRequest& part : parts) part.clear_revision();
    }
    Result<std::vector<pb::VolumeRecord>> marked_volumes = plan_group_revert(zone_, *group, parts);
    if (!marked_volumes.ok()) return reply_after_confirmation(call, marked_volumes.status());
    // The marks would hide either bug from its control.
    if (is_bug_injected("revert_changing_group") || is_bug_injected("revert_first_volume"))
      marked_volumes->clear();
    if (!marked_volumes->empty())
      return mark_group_volumes(call, parts.front(), *std::move(marked_volumes));
  } else {
    for (const VolumeId id : *ids) parts.push_back(make_group_part(request, id, group_id, ""));
  }
  PartJoiner joiner([call, is_revert](const Status& error) {
    if (error.ok()) return call->send_reply(pb::ControllerReply());
    Status reply(
        error.code(),
        fmt::format("{}{}", get_message(error),
                    is_revert ? ". Other volumes of the group may have reverted, so repeat "
                                "the revert before you use any of them"
                              : ""));
    error.ForEachPayload(
        [&](auto url, const absl::Cord& payload) { reply.SetPayload(url, payload); });
    call->send_reply(reply);
  });
  const Time deadline = runtime_.get_time() + call->get_remaining_time();
  if (is_revert && is_bug_injected("revert_first_volume")) parts.resize(1);
  for (pb::ControllerRequest& part : parts) {
    change_volume(std::make_shared<const AdminCall>(
        runtime_, std::move(part), deadline,
        [on_done = joiner.add_part()](const Result<pb::ControllerReply>& reply) {
          on_done(reply.status());
        }));
  }
  joiner.finish();
}

}  // namespace bulkhead
