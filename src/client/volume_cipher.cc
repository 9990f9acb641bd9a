#include "client/volume_cipher.h"

namespace bulkhead {

Result<std::optional<DataKey>> unseal_data_key(const VolumeAttachment& attachment,
                                               const SealingKey* sealing_key) {
  const pb::VolumeConfig& config = attachment.config;
  if (attachment.sealed_key.empty() && (attachment.is_ciphertext || !config.has_wrapped_key()))
    return std::nullopt;
  if (attachment.sealed_key.empty() || sealing_key == nullptr) {
    return absl::FailedPreconditionError(
        "the volume is encrypted: attach it with a public_key, and open it with that key pair");
  }
  BULKHEAD_ASSIGN_OR_RETURN(key, sealing_key->open_data_key(attachment.sealed_key));
  if (config.has_wrapped_key() && compute_data_key_id(key) != config.wrapped_key().data_key_id()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the attachment's sealed_key is data key {:016x}, and the volume has {:016x}",
                      compute_data_key_id(key), config.wrapped_key().data_key_id());
  }
  return key;
}

Result<BlockCipher> open_volume_cipher(const VolumeAttachment& attachment,
                                       const SealingKey* sealing_key) {
  const Result<std::optional<DataKey>> result = unseal_data_key(attachment, sealing_key);
  if (!result.ok()) return absl::PermissionDeniedError(result.status().message());
  const std::optional<DataKey>& key = *result;
  return key ? BlockCipher(*key) : BlockCipher();
}

}  // namespace bulkhead
