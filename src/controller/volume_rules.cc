#include "controller/volume_rules.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "common/names.h"
#include "common/types.h"
#include "common/units.h"
#include "controller/fingerprint.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxLabelSize = 255;

Status check_label(const char* field, const std::string& value) {
  if (!value.empty() && value.size() <= kMaxLabelSize) return {};
  return make_error(StatusCode::kInvalidArgument, "{} must have 1 to {} bytes", field,
                    kMaxLabelSize);
}

Status check_size(std::uint64_t size_bytes) {
  if (size_bytes != 0 && size_bytes % kBlockSize == 0 && size_bytes <= kMaxVolumeSize) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "size_bytes is {}; it must be a positive multiple of {} and at most {}",
                    size_bytes, kBlockSize, format_size(kMaxVolumeSize));
}

void set_limits(pb::VolumeRecord& record, const pb::IoLimits& limits) {
  record.set_iops_limit(limits.iops());
  record.set_bytes_per_second_limit(limits.bytes_per_second());
}

bool is_attached(const pb::VolumeRecord& record) { return !record.attachment_secret().empty(); }

Status make_attached_error(const pb::VolumeRecord& record, const char* remedy) {
  return make_error(StatusCode::kFailedPrecondition, "volume {} is attached to host {}: {}",
                    record.name(), record.attached_host(), remedy);
}

Status apply_attach(pb::VolumeRecord& record, const pb::AttachVolume& attach,
                    const std::string& new_secret) {
  BULKHEAD_RETURN_IF_ERROR(check_label("host", attach.host()));
  if (is_attached(record)) {
    return record.attached_host() == attach.host()
               ? Status()
               : make_attached_error(record, "detach it there, or force a detach");
  }
  record.set_attachment_number(record.attachment_number() + 1);
  record.set_attachment_secret(new_secret);
  record.set_attached_host(attach.host());
  return {};
}

Status apply_detach(pb::VolumeRecord& record, const pb::DetachVolume& detach) {
  if (!is_attached(record)) return {};
  if (!detach.is_forced() && record.attached_host() != detach.host()) {
    return make_attached_error(record, "detach it there, or force the detach");
  }
  record.set_attachment_number(record.attachment_number() + 1);
  if (detach.is_forced()) record.set_forced_detach_number(record.attachment_number());
  record.clear_attachment_secret();
  record.clear_attached_host();
  return {};
}

Status apply_update(pb::VolumeRecord& record, const pb::UpdateVolume& update) {
  if (update.has_limits()) set_limits(record, update.limits());
  if (!update.has_size_bytes()) return {};
  BULKHEAD_RETURN_IF_ERROR(check_size(update.size_bytes()));
  if (update.size_bytes() < record.size_bytes()) {
    return make_error(StatusCode::kInvalidArgument,
                      "volume {} has {} and cannot shrink to {}: a volume can only grow",
                      record.name(), format_size(record.size_bytes()),
                      format_size(update.size_bytes()));
  }
  record.set_size_bytes(update.size_bytes());
  return {};
}

Status apply_delete(pb::VolumeRecord& record) {
  if (is_attached(record)) return make_attached_error(record, "detach it first");
  record.set_is_deleted(true);
  return {};
}

Status apply_request(pb::VolumeRecord& record, const pb::ControllerRequest& request,
                     const std::string& new_secret) {
  if (request.has_attach_volume()) return apply_attach(record, request.attach_volume(), new_secret);
  if (request.has_detach_volume()) return apply_detach(record, request.detach_volume());
  if (request.has_update_volume()) return apply_update(record, request.update_volume());
  return apply_delete(record);
}

}  // namespace

std::uint64_t compute_request_fingerprint(const pb::ControllerRequest& request) {
  if (request.idempotency_key().empty()) return 0;
  return compute_fingerprint(fmt::format("{}:{}:{}:{}", static_cast<int>(request.body_case()),
                                         request.tenant().size(), request.tenant(),
                                         request.idempotency_key()));
}

Result<pb::VolumeRecord> plan_create(const pb::ControllerRequest& request) {
  const pb::CreateVolume& create = request.create_volume();
  BULKHEAD_RETURN_IF_ERROR(check_label("tenant", request.tenant()));
  BULKHEAD_RETURN_IF_ERROR(check_name("volume name", create.name()));
  BULKHEAD_RETURN_IF_ERROR(check_size(create.size_bytes()));
  pb::VolumeRecord record;
  record.set_epoch(1);
  record.set_tenant(request.tenant());
  record.set_name(create.name());
  record.set_size_bytes(create.size_bytes());
  record.set_created_size_bytes(create.size_bytes());
  record.set_create_fingerprint(compute_request_fingerprint(request));
  set_limits(record, create.limits());
  return record;
}

Status check_repeated_create(const pb::VolumeRecord& existing,
                             const pb::ControllerRequest& request) {
  const pb::CreateVolume& create = request.create_volume();
  const std::uint64_t fingerprint = compute_request_fingerprint(request);
  if (fingerprint == 0 || fingerprint != existing.create_fingerprint()) {
    return make_error(StatusCode::kAlreadyExists,
                      "volume {} already exists in this zone: choose another name", create.name());
  }
  if (create.name() != existing.name() || create.size_bytes() != existing.created_size_bytes()) {
    return make_error(StatusCode::kAlreadyExists,
                      "the idempotency key created volume {} with {} bytes: use a new key",
                      existing.name(), existing.created_size_bytes());
  }
  if (existing.is_deleted()) {
    return make_error(StatusCode::kAborted,
                      "the idempotency key created volume {}, which was deleted: use a new key",
                      existing.name());
  }
  return {};
}

Result<std::optional<pb::VolumeRecord>> plan_change(const pb::VolumeRecord& current,
                                                    const pb::ControllerRequest& request,
                                                    const std::string& new_secret) {
  const std::uint64_t fingerprint = compute_request_fingerprint(request);
  if (has_applied_request(current, fingerprint)) {
    if (request.has_attach_volume() && current.attached_host() != request.attach_volume().host()) {
      return make_error(StatusCode::kAborted,
                        "the idempotency key's attachment of volume {} has ended: use a new key",
                        current.name());
    }
    return std::nullopt;
  }
  // A delete by id needs no key to be repeatable.
  if (current.is_deleted()) return std::nullopt;

  pb::VolumeRecord record = current;
  BULKHEAD_RETURN_IF_ERROR(apply_request(record, request, new_secret));
  if (fingerprint == 0) {
    if (record.SerializeAsString() == current.SerializeAsString()) return std::nullopt;
    return record;
  }
  // Even a request that changes nothing now must not take effect when a duplicate arrives later.
  auto& fingerprints = *record.mutable_request_fingerprints();
  if (fingerprints.size() >= kRememberedRequestCount) fingerprints.erase(fingerprints.begin());
  fingerprints.Add(fingerprint);
  return record;
}

bool has_applied_request(const pb::VolumeRecord& record, std::uint64_t fingerprint) {
  return std::ranges::count(record.request_fingerprints(), fingerprint) > 0;
}

bool is_current_attachment(const pb::VolumeRecord& record, const pb::LocateVolume& attachment) {
  const std::string& secret = record.attachment_secret();
  return is_attached(record) && record.attachment_number() == attachment.attachment_number() &&
         secret.size() == attachment.attachment_secret().size() &&
         CRYPTO_memcmp(secret.data(), attachment.attachment_secret().data(), secret.size()) == 0;
}

}  // namespace bulkhead
