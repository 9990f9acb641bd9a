#include "controller/volumes/encryption_rules.h"

#include "common/names.h"
#include "controller/volumes/description_limit.h"
#include "protocol/config_limits.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

// Only the user of an API of 0.4.0 sees the remedy.
Status make_key_required_error(std::string_view cause) {
  return add_reason(make_error(StatusCode::kFailedPrecondition,
                               "{}, and the call has no key: upgrade the API", cause),
                    pb::Error::KEY_REQUIRED);
}

Status store_wrapped_key(pb::VolumeRecord& record, const pb::WrappedKey& key) {
  if (key.data_key_id() == 0 || key.ciphertext().empty() ||
      key.ciphertext().size() > kMaxWrappedKeySize) {
    return make_error(StatusCode::kInvalidArgument,
                      "a wrapped key needs a data_key_id and a ciphertext of 1 to {} bytes",
                      kMaxWrappedKeySize);
  }
  // The name selects the wrapping key, and its limit leaves room in a replica's record.
  BULKHEAD_RETURN_IF_ERROR(check_name("tenant", record.tenant()));
  const pb::VolumeRecord previous = record;
  *record.mutable_wrapped_key() = key;
  return check_description_limit(previous, record);
}

Status inherit_wrapped_key(const pb::VolumeRecord& source, bool requires_encryption,
                           pb::VolumeRecord& clone) {
  if (!source.has_wrapped_key()) {
    if (!requires_encryption) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "the clone must be encrypted, but would share the plaintext of volume {}: "
                      "back up the snapshot, and restore it with --encrypt",
                      source.name());
  }
  if (source.tenant() != clone.tenant()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} is encrypted with a key of tenant {}, so its clone cannot belong "
                      "to tenant {}",
                      source.name(), source.tenant(), clone.tenant());
  }
  return store_wrapped_key(clone, source.wrapped_key());
}

}  // namespace

Status check_encryption_level(const ZoneState& zone) {
  if (zone.feature_level >= FeatureLevel::kLevel4) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "encryption needs feature level 4, and zone {} has {}: finish its upgrade",
                    zone.name, to_number(zone.feature_level));
}

Status assign_wrapped_key(const ZoneState& zone, const pb::CreateVolume& create,
                          const pb::VolumeRecord* source, pb::VolumeRecord& record) {
  const bool requires_encryption = create.requires_encryption() || zone.encryption.is_default();
  if (source != nullptr) return inherit_wrapped_key(*source, requires_encryption, record);
  if (!requires_encryption && !create.has_wrapped_key()) return {};
  BULKHEAD_RETURN_IF_ERROR(check_encryption_level(zone));
  if (create.has_wrapped_key()) return store_wrapped_key(record, create.wrapped_key());
  return make_key_required_error(fmt::format("volume {} must be encrypted", record.name()));
}

Status check_key_access(const pb::VolumeRecord& record, const pb::ControllerRequest& request) {
  const bool lacks_key =
      request.has_attach_volume()
          ? request.attach_volume().data_key_id() != record.wrapped_key().data_key_id()
          : request.has_list_snapshots() && record.has_wrapped_key() &&
                !request.supports_encryption();
  if (!lacks_key) return {};
  if (request.attach_volume().data_key_id() != 0) {
    return make_error(StatusCode::kAborted,
                      "another volume took the name {} during the call: repeat it", record.name());
  }
  return make_key_required_error(fmt::format("volume {} is encrypted", record.name()));
}

Status replace_wrapped_key(pb::VolumeRecord& record, const pb::WrappedKey& key) {
  if (record.has_wrapped_key() && record.wrapped_key().data_key_id() == key.data_key_id())
    return store_wrapped_key(record, key);
  return make_error(StatusCode::kFailedPrecondition, "volume {} does not have data key {:016x}",
                    record.name(), key.data_key_id());
}

}  // namespace bulkhead
