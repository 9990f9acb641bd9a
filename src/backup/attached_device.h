#pragma once

#include <memory>
#include <string_view>

#include "backup/block_device.h"
#include "encryption/sealing.h"
#include "security/pki.h"

namespace bulkhead::backup {

// Runs an AttachedVolume on a thread of its own. `attachment_json` is the API's attach reply for a
// volume or a snapshot, and `credentials` are those of an agent.
Result<std::unique_ptr<BlockDevice>> open_attached_device(std::string_view attachment_json,
                                                          const TlsFiles& credentials,
                                                          const SealingKey& sealing_key);

}  // namespace bulkhead::backup
