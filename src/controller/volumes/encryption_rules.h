#pragma once

#include "common/status.h"
#include "controller/state/zone_state.h"

// The controller only stores wrapped keys. A KEY_REQUIRED error makes the API fetch what is missing
// and repeat the call, so that calls for plaintext volumes never depend on a key service.
namespace bulkhead {

// Fails until every server and controller stores a WrappedKey.
Status check_encryption_level(const ZoneState& zone);

// Gives a new volume the key of `create`, or that of `source`, which is null unless it is a clone.
Status assign_wrapped_key(const ZoneState& zone, const pb::CreateVolume& create,
                          const pb::VolumeRecord* source, pb::VolumeRecord& record);

// Withholds the secrets that open an encrypted volume from a caller that would bypass its cipher.
Status check_key_access(const pb::VolumeRecord& record, const pb::ControllerRequest& request);

Status replace_wrapped_key(pb::VolumeRecord& record, const pb::WrappedKey& key);

}  // namespace bulkhead
