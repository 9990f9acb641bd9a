#pragma once

#include "cli/command.h"
#include "server/replica_export.h"

namespace bulkhead {

// For `volume export`. It uses --key-file, --api-config or --ciphertext.
Result<BlockCipher> open_export_cipher(const Arguments& arguments, EventLoop& loop,
                                       const pb::VolumeConfig& config);

}  // namespace bulkhead
