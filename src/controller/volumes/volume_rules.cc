#include "controller/volumes/volume_rules.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "common/injected_bug.h"
#include "common/names.h"
#include "common/types.h"
#include "common/units.h"
#include "controller/nodes/removed_members.h"
#include "controller/snapshots/revert_rules.h"
#include "controller/snapshots/snapshot_operations.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/state/fingerprint.h"
#include "controller/volumes/description_limit.h"
#include "controller/volumes/encryption_rules.h"
#include "controller/volumes/migration_rules.h"
#include "controller/volumes/promotion_rules.h"
#include "controller/volumes/restore_rules.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/error.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxLabelSize = 255;
constexpr std::size_t kMaxAgentIdSize = 64;

Status check_label(const char* field, const std::string& value,
                   std::size_t max_size = kMaxLabelSize) {
  if (!value.empty() && value.size() <= max_size) return {};
  return make_error(StatusCode::kInvalidArgument, "{} must have 1 to {} bytes", field, max_size);
}

Status check_size(const char* field, std::uint64_t size_bytes) {
  if (size_bytes != 0 && size_bytes % kBlockSize == 0 && size_bytes <= kMaxVolumeSize) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} is {}; it must be a positive multiple of {} and at most {}", field,
                    size_bytes, kBlockSize, format_size(kMaxVolumeSize));
}

Status check_segment_count(const pb::SegmentLayout& layout) {
  const std::uint64_t count = count_segments(layout, get_target_size(layout));
  if (count <= kMaxSegmentCount) return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "{} would be {} segments of {}, and a volume can have {}: choose a smaller size, "
      "or a new volume with larger segments",
      format_size(get_target_size(layout)), count, format_size(layout.segment_size_bytes()),
      kMaxSegmentCount);
}

Status set_layout(pb::VolumeRecord& record, const pb::CreateVolume& create,
                  const pb::DefaultLayout& default_layout) {
  std::uint64_t segment_size = create.segment_size_bytes();
  if (!create.has_segment_size_bytes() && !create.has_source_volume() &&
      default_layout.segment_size_bytes() != 0 &&
      create.size_bytes() > default_layout.threshold_bytes()) {
    // The tenant has not chosen the size, so it must not make the create fail.
    segment_size = default_layout.segment_size_bytes();
    while (segment_size * kMaxSegmentCount < create.size_bytes()) segment_size *= 2;
  }
  return set_segment_size(record, create.size_bytes(), segment_size);
}

// A `requested` value of 0 asks for the highest limit that is allowed.
Result<std::uint64_t> bound_limit(const char* field, std::uint64_t requested,
                                  std::uint64_t operator_ceiling, std::uint64_t quota_ceiling) {
  const std::uint64_t ceiling = operator_ceiling != 0 ? operator_ceiling : quota_ceiling;
  if (requested == 0) return ceiling;
  if (ceiling == 0 || requested <= ceiling) return requested;
  return make_error(
      StatusCode::kPermissionDenied, "limits.{} is {}, above the ceiling of {} {}", field,
      requested, ceiling,
      operator_ceiling != 0 ? "that an operator set for the volume" : "in the token's quota");
}

Status set_limits(pb::VolumeRecord& record, const pb::ControllerRequest& request,
                  const pb::IoLimits& limits) {
  if (request.is_operator()) {
    record.clear_limit_ceilings();
    if (limits.ByteSizeLong() != 0) *record.mutable_limit_ceilings() = limits;
  }
  const pb::IoLimits& ceilings = record.limit_ceilings();
  const pb::IoLimits& quota = request.quota().limit_ceilings();
  BULKHEAD_ASSIGN_OR_RETURN(iops,
                            bound_limit("iops", limits.iops(), ceilings.iops(), quota.iops()));
  BULKHEAD_ASSIGN_OR_RETURN(bytes_per_second,
                            bound_limit("bytes_per_second", limits.bytes_per_second(),
                                        ceilings.bytes_per_second(), quota.bytes_per_second()));
  record.set_iops_limit(iops);
  record.set_bytes_per_second_limit(bytes_per_second);
  return {};
}

bool is_attached(const pb::VolumeRecord& record) { return !record.attachment_secret().empty(); }

Status make_attached_error(const pb::VolumeRecord& record, const char* remedy) {
  return make_error(StatusCode::kFailedPrecondition, "volume {} is attached to host {}: {}",
                    record.name(), record.attached_host(), remedy);
}

// Two hosts may share a name, and two clones of one image an agent's id, so both must match.
bool is_holder(const pb::VolumeRecord& record, const pb::AttachVolume& attach) {
  if (is_bug_injected("attach_by_host_name")) return record.attached_host() == attach.host();
  return !attach.agent_id().empty() && attach.agent_id() == get_agent_id(record) &&
         attach.host() == record.attached_host();
}

// Whether `detach` ends the attachment of `record`. The id decides, since a host may be renamed.
bool is_target(const pb::VolumeRecord& record, const pb::DetachVolume& detach) {
  if (!is_attached(record)) return false;
  if (const std::string agent_id = get_agent_id(record);
      !agent_id.empty() && !detach.agent_id().empty()) {
    return agent_id == detach.agent_id();
  }
  if (!detach.host().empty()) return detach.host() == record.attached_host();
  return detach.is_forced() && detach.agent_id().empty();
}

Status apply_attach(pb::VolumeRecord& record, const pb::AttachVolume& attach,
                    const std::string& new_secret) {
  BULKHEAD_RETURN_IF_ERROR(check_label("host", attach.host()));
  BULKHEAD_RETURN_IF_ERROR(check_no_revert(record));
  BULKHEAD_RETURN_IF_ERROR(check_not_partly_reverted(record));
  if (!attach.agent_id().empty()) {
    BULKHEAD_RETURN_IF_ERROR(check_label("agent_id", attach.agent_id(), kMaxAgentIdSize));
  }
  if (!is_attached(record)) {
    record.set_attachment_number(record.attachment_number() + 1);
    record.set_attachment_secret(new_secret);
    record.set_attached_host(attach.host());
    record.mutable_attachment()->set_number(record.attachment_number());
    record.mutable_attachment()->set_agent_id(attach.agent_id());
  } else if (attach.is_migration() && record.attachment().peer().is_source() &&
             is_migration_peer(record, attach)) {
    // It would never get the write access back, so the earlier migration must end first.
    return add_migration_peer(record, attach, new_secret);
  } else if (!is_holder(record, attach) && !is_migration_peer(record, attach)) {
    if (attach.is_migration()) return add_migration_peer(record, attach, new_secret);
    return make_attached_error(
        record, record.attached_host() == attach.host()
                    ? "the request does not have that attachment's agent_id, and may come from "
                      "another host of the same name; detach it there, or force a detach"
                    : "detach it there, or force a detach");
  }
  return {};
}

void end_attachment(pb::VolumeRecord& record, bool is_forced) {
  record.set_attachment_number(record.attachment_number() + 1);
  if (is_forced) record.set_forced_detach_number(record.attachment_number());
  record.clear_attachment_secret();
  record.clear_attached_host();
  record.clear_attachment();
}

Status apply_hand_back(pb::VolumeRecord& record, const pb::DetachVolume& detach) {
  const bool is_handed_over = record.attachment().peer().is_source();
  if (is_handed_over ? !is_migration_peer(record, detach) : !is_target(record, detach)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "host {} is not the source of a live migration of volume {}", detach.host(),
                      record.name());
  }
  if (is_handed_over) swap_migration_roles(record);
  if (record.attachment().has_peer()) remove_migration_peer(record);
  return {};
}

Status apply_detach(pb::VolumeRecord& record, const pb::DetachVolume& detach) {
  if (detach.has_hand_back()) return apply_hand_back(record, detach.hand_back());
  if (detach.completes_restore())
    BULKHEAD_RETURN_IF_ERROR(complete_restore(record, is_target(record, detach)));
  if (!is_attached(record)) return {};
  if (!is_target(record, detach) && is_migration_peer(record, detach)) {
    remove_migration_peer(record);
    return {};
  }
  if (!is_target(record, detach) && detach.is_forced()) {
    return add_reason(make_attached_error(
                          record, "the request names another host or agent, so nothing was fenced"),
                      pb::Error::OTHER_HOLDER);
  }
  if (!is_target(record, detach)) {
    return make_attached_error(
        record, "the request names another host or agent; detach it there, or force the detach");
  }
  if (const pb::Attachment::Peer& peer = record.attachment().peer(); peer.is_source()) {
    if (!detach.is_forced()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "volume {} is in a live migration from host {}: detach it there first, or hand it back",
          record.name(), peer.host());
    }
  } else if (record.attachment().has_peer() &&
             (!detach.host().empty() || !detach.agent_id().empty())) {
    // The source leaves before the destination has written.
    swap_migration_roles(record);
    remove_migration_peer(record);
    return {};
  }
  fence_attachment(record, detach.is_forced());
  return {};
}

Status apply_attributes(pb::VolumeRecord& record, const pb::UpdateVolume& update) {
  if (update.has_labels()) *record.mutable_attributes()->mutable_labels() = update.labels();
  if (update.has_is_protected())
    record.mutable_attributes()->set_is_protected(update.is_protected());
  if (!update.has_name()) return {};
  record.set_name(update.name());
  return check_name("volume name", update.name());
}

// An earlier attempt of `request` may have applied its limits alone. The key of `request` then
// replaces the derived one, so that one call displaces only one remembered key.
Status apply_limits(pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  auto& fingerprints = *record.mutable_request_fingerprints();
  const auto applied =
      std::ranges::find(fingerprints, compute_request_fingerprint(make_limits_request(request)));
  if (applied == fingerprints.end())
    return set_limits(record, request, request.update_volume().limits());
  fingerprints.erase(applied);
  return {};
}

Status apply_update(pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  const pb::UpdateVolume& update = request.update_volume();
  if (update.has_limits()) BULKHEAD_RETURN_IF_ERROR(apply_limits(record, request));
  BULKHEAD_RETURN_IF_ERROR(apply_attributes(record, update));
  if (update.has_wrapped_key())
    BULKHEAD_RETURN_IF_ERROR(replace_wrapped_key(record, update.wrapped_key()));
  if (!update.has_size_bytes()) return {};
  BULKHEAD_RETURN_IF_ERROR(check_size("size_bytes", update.size_bytes()));
  if (update.size_bytes() < get_volume_size(record)) {
    return make_error(StatusCode::kInvalidArgument,
                      "volume {} has {} and cannot shrink to {}: a volume can only grow",
                      record.name(), format_size(get_volume_size(record)),
                      format_size(update.size_bytes()));
  }
  if (!record.has_layout()) {
    plan_growth(record, update.size_bytes());
    return {};
  }
  record.mutable_layout()->set_pending_size_bytes(
      update.size_bytes() > get_volume_size(record) ? update.size_bytes() : 0);
  apply_layout(record);
  return check_segment_count(record.layout());
}

// A pending fence does not prevent it, or a volume that has lost both members would stay for ever.
Status apply_delete(pb::VolumeRecord& record) {
  if (record.attributes().is_protected()) {
    return make_error(StatusCode::kFailedPrecondition, "volume {} is protected: unprotect it first",
                      record.name());
  }
  if (is_attached(record)) return make_attached_error(record, "detach it first");
  record.set_is_deleted(true);
  if (record.has_layout()) record.mutable_layout()->clear_pending_size_bytes();
  record.clear_operations();
  return {};
}

Status apply_undelete(pb::VolumeRecord& record, const pb::UndeleteVolume& undelete) {
  if (!is_soft_deleted(record)) {
    return make_error(StatusCode::kFailedPrecondition, "volume {} is not deleted", record.name());
  }
  BULKHEAD_RETURN_IF_ERROR(check_no_revert(record));
  record.mutable_attributes()->clear_deleted_unix_microseconds();
  if (!undelete.new_name().empty()) record.set_name(undelete.new_name());
  return check_name("volume name", record.name());
}

// The members that could confirm a pending operation are gone; apply_promotion() replaces them.
// The other segments of a volume still have theirs. A fence completes with the promotion. A revert
// stays, because its caller was promised it and the promoted copy may already have applied it.
Status start_promotion(pb::VolumeRecord& record) {
  if (!record.has_layout()) {
    remove_operation(record, pb::VolumeOperation::kResize);
    cancel_snapshot(record);
  }
  if (is_attached(record)) {
    fence_attachment(record, /*is_forced=*/true);
  } else {
    const std::uint64_t previous_number = record.attachment_number();
    end_attachment(record, /*is_forced=*/true);
    // A repeated revert would take the new number for an attachment.
    for (pb::AppliedRequest& applied : *record.mutable_applied_requests()) {
      if (applied.attachment_number() == previous_number)
        applied.set_attachment_number(record.attachment_number());
    }
  }
  return {};
}

Status apply_request(pb::VolumeRecord& record, const pb::ControllerRequest& request,
                     const std::string& new_secret) {
  BULKHEAD_RETURN_IF_ERROR(check_restore_access(record, request));
  if (request.has_change_snapshot()) return apply_snapshot_change(record, request, new_secret);
  if (request.has_attach_volume()) return apply_attach(record, request.attach_volume(), new_secret);
  if (request.has_detach_volume()) return apply_detach(record, request.detach_volume());
  if (request.has_update_volume()) return apply_update(record, request);
  if (request.has_promote_copy()) return start_promotion(record);
  if (request.has_undelete_volume()) return apply_undelete(record, request.undelete_volume());
  return apply_delete(record);
}

std::uint64_t compute_body_digest(pb::ControllerRequest request) {
  // A repetition may come through an API instance of another release.
  if (request.has_attach_volume()) request.mutable_attach_volume()->clear_supports_segments();
  // The API generates or wraps the key anew for each repetition.
  if (request.has_create_volume()) request.mutable_create_volume()->clear_wrapped_key();
  if (request.update_volume().has_wrapped_key())
    request.mutable_update_volume()->mutable_wrapped_key()->Clear();
  // A repeated restore attaches with a new agent id.
  if (request.detach_volume().completes_restore())
    request.mutable_detach_volume()->clear_agent_id();
  const auto* field = pb::ControllerRequest::descriptor()->FindFieldByNumber(request.body_case());
  return compute_fingerprint(
      pb::ControllerRequest::GetReflection()->GetMessage(request, field).SerializeAsString());
}

const pb::AppliedRequest* find_applied_request(const pb::VolumeRecord& record,
                                               std::uint64_t fingerprint) {
  const auto found =
      std::ranges::find(record.applied_requests(), fingerprint, &pb::AppliedRequest::fingerprint);
  return found == record.applied_requests().end() ? nullptr : &*found;
}

bool is_snapshot_create(const pb::ControllerRequest& request) {
  return request.has_change_snapshot() &&
         request.change_snapshot().action() == pb::ChangeSnapshot::CREATE;
}

void remember_request(pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  const std::uint64_t fingerprint = compute_request_fingerprint(request);
  if (fingerprint == 0) return;
  if (request.has_create_volume()) {
    record.set_create_fingerprint(fingerprint);
  } else {
    auto& fingerprints = *record.mutable_request_fingerprints();
    // A generated key only covers a resend by the API, and displaces no key of a caller.
    const auto is_same_kind = [&](std::uint64_t other) {
      const pb::AppliedRequest* entry = find_applied_request(record, other);
      return (entry != nullptr && entry->is_key_generated()) == request.is_key_generated();
    };
    if (std::ranges::count_if(fingerprints, is_same_kind) >= kRememberedRequestCount)
      fingerprints.erase(std::ranges::find_if(fingerprints, is_same_kind));
    fingerprints.Add(fingerprint);
  }
  auto& applied_requests = *record.mutable_applied_requests();
  const auto is_forgotten = [&](const pb::AppliedRequest& entry) {
    return entry.fingerprint() != record.create_fingerprint() &&
           !has_applied_request(record, entry.fingerprint());
  };
  applied_requests.erase(
      std::remove_if(applied_requests.begin(), applied_requests.end(), is_forgotten),
      applied_requests.end());
  const std::uint64_t body_digest = compute_body_digest(request);
  for (pb::AppliedRequest& entry : applied_requests) {
    if (is_snapshot_create(request) && entry.body_digest() == body_digest)
      entry.set_is_superseded(true);
  }
  pb::AppliedRequest& applied = *applied_requests.Add();
  applied.set_fingerprint(fingerprint);
  applied.set_body_digest(body_digest);
  applied.set_is_key_generated(request.is_key_generated());
  applied.set_attachment_number(record.attachment_number());
}

// The latest key of each kind has the name, because it outlasts the others that were sent with it.
void remember_released_name(pb::VolumeRecord& record, const std::string& name) {
  auto& entries = *record.mutable_applied_requests();
  for (const bool is_generated : {false, true}) {
    const auto latest = std::ranges::find(entries.rbegin(), entries.rend(), is_generated,
                                          &pb::AppliedRequest::is_key_generated);
    if (latest != entries.rend() && latest->released_name().empty())
      latest->set_released_name(name);
  }
}

Status check_same_body(const pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  const auto* applied = find_applied_request(record, compute_request_fingerprint(request));
  if (applied == nullptr || applied->body_digest() == compute_body_digest(request)) return {};
  return make_error(StatusCode::kAlreadyExists,
                    "the idempotency key was used for a different request to volume {}: use a new "
                    "key",
                    record.name());
}

bool has_updated_attributes(const pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  const pb::UpdateVolume& update = request.update_volume();
  pb::VolumeRecord updated = record;
  if (!apply_attributes(updated, update).ok() ||
      (update.has_limits() && !set_limits(updated, request, update.limits()).ok())) {
    return false;
  }
  return updated.name() == record.name() && updated.iops_limit() == record.iops_limit() &&
         updated.bytes_per_second_limit() == record.bytes_per_second_limit() &&
         updated.attributes().is_protected() == record.attributes().is_protected() &&
         google::protobuf::util::MessageDifferencer::Equals(updated.attributes().labels(),
                                                            record.attributes().labels());
}

// Null unless a later call has undone the effect of the update, revert or snapshot deletion.
const char* describe_undoing(const pb::VolumeRecord& record, const pb::ControllerRequest& request,
                             const pb::AppliedRequest* applied) {
  if (request.has_update_volume() && !has_updated_attributes(record, request)) return "changed";
  const pb::ChangeSnapshot& change = request.change_snapshot();
  const pb::SnapshotCatalog& catalog = record.snapshots();
  if (change.action() == pb::ChangeSnapshot::DELETE && change.group_id() == 0 &&
      (find_snapshot(record, change.name()) != nullptr ||
       catalog.pending_label().name() == change.name())) {
    return "given another snapshot of that name";
  }
  if (change.action() == pb::ChangeSnapshot::REVERT && applied != nullptr &&
      applied->attachment_number() != record.attachment_number()) {
    return "attached";
  }
  return nullptr;
}

// A repetition succeeds only if its caller may still rely on the first call's effect.
Status check_repeated_change(const pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(check_same_body(record, request));
  const bool is_gone = record.is_deleted() || is_soft_deleted(record);
  if (is_gone ? request.has_undelete_volume() : request.has_delete_volume()) {
    return make_error(StatusCode::kAborted,
                      "volume {} was {} after the idempotency key's call: use a new key",
                      record.name(), is_gone ? "deleted" : "restored");
  }
  const auto* applied = find_applied_request(record, compute_request_fingerprint(request));
  if (const char* undoing = describe_undoing(record, request, applied)) {
    return make_error(StatusCode::kAborted,
                      "volume {} was {} after the idempotency key's call: use a new key",
                      record.name(), undoing);
  }
  if (is_snapshot_create(request) && applied != nullptr && applied->is_superseded()) {
    return make_error(StatusCode::kAborted,
                      "snapshot {} of volume {} was created again after the idempotency key's "
                      "call: use a new key",
                      request.change_snapshot().name(), record.name());
  }
  if (request.has_attach_volume()) {
    const pb::AttachVolume& attach = request.attach_volume();
    // The peer of a live migration comes and goes within one attachment number.
    const bool has_left = !attach.agent_id().empty() && !is_holder(record, attach) &&
                          !is_migration_peer(record, attach);
    if (applied != nullptr ? has_left || applied->attachment_number() != record.attachment_number()
                           : record.attached_host() != attach.host()) {
      return make_error(StatusCode::kAborted,
                        "the idempotency key's attachment of volume {} has ended: use a new key",
                        record.name());
    }
  }
  if (request.detach_volume().has_hand_back()) {
    if (!record.attachment().has_peer() && is_target(record, request.detach_volume().hand_back()))
      return {};
    return make_error(StatusCode::kAborted,
                      "the attachment of volume {} has changed since the idempotency key's "
                      "hand-back: use a new key",
                      record.name());
  }
  if (request.has_detach_volume() && (is_target(record, request.detach_volume()) ||
                                      is_migration_peer(record, request.detach_volume()))) {
    return make_error(StatusCode::kAborted,
                      "volume {} was attached to host {} after the idempotency key's detach: use a "
                      "new key to end that attachment",
                      record.name(), record.attached_host());
  }
  return {};
}

}  // namespace

std::uint64_t compute_request_fingerprint(const pb::ControllerRequest& request) {
  if (request.idempotency_key().empty()) return 0;
  return compute_fingerprint(fmt::format("{}:{}:{}:{}", static_cast<int>(request.body_case()),
                                         request.tenant().size(), request.tenant(),
                                         request.idempotency_key()));
}

pb::ControllerRequest make_limits_request(pb::ControllerRequest request) {
  const pb::IoLimits limits = request.update_volume().limits();
  request.clear_update_volume();
  *request.mutable_update_volume()->mutable_limits() = limits;
  // A caller's key is an HTTP header's value, so it has no line feed.
  if (!request.idempotency_key().empty()) {
    request.set_idempotency_key(fmt::format("{}\n{}:{}", request.idempotency_key(), limits.iops(),
                                            limits.bytes_per_second()));
  }
  return request;
}

Status set_segment_size(pb::VolumeRecord& record, std::uint64_t volume_size,
                        std::uint64_t segment_size) {
  if (segment_size == 0) return {};
  BULKHEAD_RETURN_IF_ERROR(check_size("segment_size_bytes", segment_size));
  record.mutable_layout()->set_segment_size_bytes(segment_size);
  record.mutable_layout()->set_volume_size_bytes(volume_size);
  record.set_size_bytes(std::min(segment_size, volume_size));
  return check_segment_count(record.layout());
}

Result<pb::VolumeRecord> plan_create(const pb::ControllerRequest& request,
                                     const pb::DefaultLayout& default_layout) {
  const pb::CreateVolume& create = request.create_volume();
  BULKHEAD_RETURN_IF_ERROR(check_label("tenant", request.tenant()));
  BULKHEAD_RETURN_IF_ERROR(check_name("volume name", create.name()));
  BULKHEAD_RETURN_IF_ERROR(check_size("size_bytes", create.size_bytes()));
  pb::VolumeRecord record;
  record.set_epoch(1);
  record.set_tenant(request.tenant());
  record.set_name(create.name());
  record.set_size_bytes(create.size_bytes());
  record.set_created_size_bytes(create.size_bytes());
  pb::PlacementRules rules = create.placement_rules();
  rules.clear_segmented_volume_id();
  if (rules.ByteSizeLong() != 0) *record.mutable_placement_rules() = std::move(rules);
  remember_request(record, request);
  if (!create.labels().entries().empty())
    *record.mutable_attributes()->mutable_labels() = create.labels();
  if (create.is_protected()) record.mutable_attributes()->set_is_protected(true);
  if (!create.restoring_from().empty())
    record.mutable_attributes()->set_restoring_from(create.restoring_from());
  BULKHEAD_RETURN_IF_ERROR(set_layout(record, create, default_layout));
  BULKHEAD_RETURN_IF_ERROR(set_limits(record, request, create.limits()));
  BULKHEAD_RETURN_IF_ERROR(check_description_limit({}, record));
  return record;
}

// A ceiling that an operator has raised above the quota is for that one volume.
Status inherit_limit_ceilings(const pb::VolumeRecord& source, const pb::ControllerRequest& request,
                              pb::VolumeRecord& clone) {
  if (request.is_operator() || !source.has_limit_ceilings()) return {};
  const auto keep_if_lower = [](std::uint64_t ceiling, std::uint64_t quota_ceiling) {
    return quota_ceiling == 0 || ceiling <= quota_ceiling ? ceiling : 0;
  };
  const pb::IoLimits& quota = request.quota().limit_ceilings();
  pb::IoLimits& ceilings = *clone.mutable_limit_ceilings();
  ceilings.set_iops(keep_if_lower(source.limit_ceilings().iops(), quota.iops()));
  ceilings.set_bytes_per_second(
      keep_if_lower(source.limit_ceilings().bytes_per_second(), quota.bytes_per_second()));
  return set_limits(clone, request, request.create_volume().limits());
}

Status check_default_layout(const pb::DefaultLayout& layout) {
  if (layout.segment_size_bytes() == 0 && layout.threshold_bytes() == 0) return {};
  return check_size("segment_size_bytes", layout.segment_size_bytes());
}

Status check_repeated_create(const pb::VolumeRecord& existing,
                             const pb::ControllerRequest& request) {
  const pb::CreateVolume& create = request.create_volume();
  const std::uint64_t fingerprint = compute_request_fingerprint(request);
  if (fingerprint == 0 || fingerprint != existing.create_fingerprint()) {
    return make_error(StatusCode::kAlreadyExists,
                      "volume {} already exists in this zone: choose another name", create.name());
  }
  // A volume may have been renamed, so the digest of the body decides if there is one.
  const bool has_digest = find_applied_request(existing, fingerprint) != nullptr;
  if ((!has_digest && create.name() != existing.name()) ||
      create.size_bytes() != existing.created_size_bytes()) {
    return make_error(StatusCode::kAlreadyExists,
                      "the idempotency key created volume {} with {} bytes: use a new key",
                      existing.name(), existing.created_size_bytes());
  }
  BULKHEAD_RETURN_IF_ERROR(check_same_body(existing, request));
  // The repetition gets the same error as the first call.
  if (existing.clone_state() == pb::VolumeRecord::CLONE_FAILED) return {};
  if (existing.is_deleted() || is_soft_deleted(existing)) {
    return make_error(StatusCode::kAborted,
                      "the idempotency key created volume {}, which was deleted: use a new key",
                      existing.name());
  }
  return {};
}

Result<std::optional<pb::VolumeRecord>> plan_change(const pb::VolumeRecord& current,
                                                    const pb::ControllerRequest& request,
                                                    const std::string& new_secret) {
  BULKHEAD_RETURN_IF_ERROR(check_key_access(current, request));
  if (has_applied_request(current, compute_request_fingerprint(request))) {
    BULKHEAD_RETURN_IF_ERROR(check_repeated_change(current, request));
    return std::nullopt;
  }
  // A delete by id needs no key to be repeatable.
  if (current.is_deleted() ||
      (is_soft_deleted(current) && request.delete_volume().is_restorable())) {
    return std::nullopt;
  }
  BULKHEAD_RETURN_IF_ERROR(check_revision(current, request.revision()));

  // A request without effect is committed too. That voids its own duplicates, and every earlier
  // request that has a revision and is still in transit.
  pb::VolumeRecord record = current;
  record.set_change_count(current.change_count() + 1);
  BULKHEAD_RETURN_IF_ERROR(apply_request(record, request, new_secret));
  // A deletion frees a snapshot's data, and is never refused.
  if (request.change_snapshot().action() != pb::ChangeSnapshot::DELETE)
    BULKHEAD_RETURN_IF_ERROR(check_description_limit(current, record));
  remember_request(record, request);
  if (!request.idempotency_key().empty() &&
      (record.is_deleted() || record.name() != current.name())) {
    remember_released_name(record, current.name());
  }
  return record;
}

// A pending fence or revert stays, because the volume may be attached again.
void soften_deletion(const pb::VolumeRecord& current, WallTime now, pb::VolumeRecord& tombstone) {
  tombstone.set_is_deleted(false);
  tombstone.mutable_attributes()->set_deleted_unix_microseconds(
      std::max<std::int64_t>(1, now.time_since_epoch() / std::chrono::microseconds(1)));
  *tombstone.mutable_operations() = current.operations();
  remove_operation(tombstone, pb::VolumeOperation::kResize);
  cancel_snapshot(tombstone);
}

bool has_had_name(const pb::VolumeRecord& record, const std::string& name) {
  return record.name() == name || std::ranges::count(record.applied_requests(), name,
                                                     &pb::AppliedRequest::released_name) > 0;
}

pb::VolumeOperation& start_operation(pb::VolumeRecord& record, pb::VolumeOperation::KindCase kind) {
  remove_operation(record, kind);
  pb::VolumeOperation& operation = *record.add_operations();
  operation.set_number(record.change_count());
  return operation;
}

void plan_growth(pb::VolumeRecord& record, std::uint64_t size_bytes) {
  if (size_bytes <= record.size_bytes()) {
    remove_operation(record, pb::VolumeOperation::kResize);
  } else if (size_bytes != get_reserved_size(record)) {
    start_operation(record, pb::VolumeOperation::kResize)
        .mutable_resize()
        ->set_size_bytes(size_bytes);
  }
}

void fence_attachment(pb::VolumeRecord& record, bool is_forced) {
  start_operation(record, pb::VolumeOperation::kFence)
      .mutable_fence()
      ->set_host(record.attached_host());
  end_attachment(record, is_forced);
}

void start_history(pb::VolumeRecord& record, NodeId holder_id) {
  const std::vector<NodeId> former_ids = list_replaced_member_ids(record);
  // The mirror never pairs in the new history, and is replaced by a copy. It must not be the
  // holder of a pending promotion, whose standby would become a partial member.
  if (holder_id != NodeId(record.primary_node_id()))
    record.set_mirror_node_id(holder_id != former_ids.front() ? former_ids.front()
                                                              : former_ids.back());
  record.set_primary_node_id(holder_id);
  record.set_epoch(record.epoch() + 1);
  record.set_history_id(record.epoch());
  record.set_were_replicas_created(true);
  record.clear_retained_node_id();
  for (const NodeId id : former_ids) {
    if (id != holder_id) record_unproven_member(id, record);
  }
  auto& promotion = *start_operation(record, pb::VolumeOperation::kPromotion).mutable_promotion();
  promotion.set_former_primary_id(former_ids.front());
  promotion.set_former_mirror_id(former_ids.back());
}

void remove_operation(pb::VolumeRecord& record, pb::VolumeOperation::KindCase kind) {
  auto& operations = *record.mutable_operations();
  const auto found = std::ranges::find(operations, kind, &pb::VolumeOperation::kind_case);
  if (found != operations.end()) operations.erase(found);
}

// The other fields cover a change by a controller that does not know `change_count`.
Status check_revision(const pb::VolumeRecord& record, std::uint64_t revision) {
  if (revision == 0 || revision == compute_revision(record)) return {};
  return add_reason(make_error(StatusCode::kAborted, "volume {} has revision {:016x}, not {:016x}",
                               record.name(), compute_revision(record), revision),
                    pb::Error::REVISION_MISMATCH);
}

std::uint64_t compute_revision(const pb::VolumeRecord& record) {
  return compute_fingerprint(fmt::format(
      "{}:{}:{}:{}:{}:{}", record.volume_id(), record.change_count(), record.attachment_number(),
      get_volume_size(record), record.iops_limit(), record.bytes_per_second_limit()));
}

std::string get_agent_id(const pb::VolumeRecord& record) {
  const pb::Attachment& attachment = record.attachment();
  return attachment.number() == record.attachment_number() ? attachment.agent_id() : "";
}

bool has_applied_request(const pb::VolumeRecord& record, std::uint64_t fingerprint) {
  return std::ranges::count(record.request_fingerprints(), fingerprint) > 0;
}

ClientRole find_caller_role(const pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  if (request.has_attach_volume()) {
    const pb::AttachVolume& attach = request.attach_volume();
    if (is_migration_peer(record, attach)) return ClientRole::kMigrationPeer;
    // Only the host identifies an attachment without an agent id.
    const bool is_anonymous_holder = is_attached(record) && get_agent_id(record).empty() &&
                                     attach.host() == record.attached_host();
    return is_holder(record, attach) || is_anonymous_holder ? ClientRole::kHolder
                                                            : ClientRole::kNone;
  }
  const pb::LocateVolume& locate = request.locate_volume();
  return locate.attachment_number() <= record.attachment_number()
             ? find_client_role(record, locate.attachment_secret())
             : ClientRole::kNone;
}

}  // namespace bulkhead
