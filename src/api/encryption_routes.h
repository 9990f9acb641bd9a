#pragma once

#include <optional>

#include "api/json_reader.h"
#include "api/volume_request.h"
#include "encryption/sealing.h"

namespace bulkhead {

// The fields of an attach call that concern keys.
struct AttachKeyOptions {
  std::optional<PublicKey> public_key;
  bool is_ciphertext = false;
  bool seals_document = false;
};

AttachKeyOptions read_attach_key_options(JsonReader& body);
void read_create_key_options(JsonReader& body, pb::CreateVolume& create);

// Both respond to the call. They use the key service only if the controller asks for a key, and
// before anything has changed.
void send_create_request(const CallPointer& call, VolumeRequest target);
void send_attach_request(const CallPointer& call, const VolumeRequest& target,
                         const AttachKeyOptions& options);

// For an attachment that changes nothing. `config` has the volume's tenant and its WrappedKey.
void respond_with_snapshot_attachment(const CallPointer& call, const pb::VolumeConfig& config,
                                      JsonView attachment, const AttachKeyOptions& options);

}  // namespace bulkhead
