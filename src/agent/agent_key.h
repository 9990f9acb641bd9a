#pragma once

#include <filesystem>
#include <string>

#include "encryption/sealing.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

// The agent's key pair. A key file that cannot be read or written affects only encrypted volumes.
class AgentKey {
 public:
  // The caller has locked `state_directory`. A new `agent_id` gets a new key, so that the hosts
  // made from one image do not share one.
  AgentKey(const std::filesystem::path& state_directory, std::string agent_id,
           bool has_attachments);

  [[nodiscard]] const SealingKey& get_sealing_key() const { return key_; }
  // First makes the key durable, so that whatever is sealed to it outlives a restart.
  Result<std::string> publish_public_key();

 private:
  std::filesystem::path path_;
  std::string agent_id_;
  SealingKey key_;
  Status read_status_;  // A file that cannot be read may hold a key, and is never replaced.
  bool is_saved_ = false;
};

// Fails unless the agent can serve the plaintext of the volume.
Status check_data_key(const pb::AttachmentDocument& attachment, const SealingKey& sealing_key);

}  // namespace bulkhead
