#pragma once

#include <optional>

#include "client/block_client.h"
#include "encryption/block_cipher.h"
#include "encryption/sealing.h"

namespace bulkhead {

// Empty if the client passes the stored bytes on unchanged. `sealing_key` may be null.
Result<std::optional<DataKey>> unseal_data_key(const VolumeAttachment& attachment,
                                               const SealingKey* sealing_key);

// Fails with PERMISSION_DENIED, as the requests of an ended attachment do.
Result<BlockCipher> open_volume_cipher(const VolumeAttachment& attachment,
                                       const SealingKey* sealing_key);

}  // namespace bulkhead
