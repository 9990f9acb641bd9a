#pragma once

#include <filesystem>
#include <string>

#include "encryption/sealing.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

// Returns the private key in `state_directory`, which the caller has locked, and creates it if need
// be. A new `agent_id` gets a new key, so that the hosts made from one image do not share one.
Result<SealingKey> load_agent_key(const std::filesystem::path& state_directory,
                                  const std::string& agent_id, bool has_attachments);

// Fails unless the agent can serve the plaintext of the volume.
Status check_data_key(const pb::AttachmentDocument& attachment, const SealingKey& sealing_key);

}  // namespace bulkhead
