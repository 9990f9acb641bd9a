#pragma once

#include "protocol/volume.pb.h"
#include "security/crypto.h"

namespace bulkhead {

// Each host of a live migration has its own secret, and keeps it when the roles change.
enum class ClientRole { kNone, kHolder, kMigrationPeer };

// Takes a VolumeConfig or a VolumeRecord.
template <typename Volume>
ClientRole find_client_role(const Volume& volume, const std::string& secret) {
  if (secret.empty()) return ClientRole::kNone;
  if (is_equal_in_constant_time(secret, volume.attachment_secret())) return ClientRole::kHolder;
  return is_equal_in_constant_time(secret, volume.attachment().peer().secret())
             ? ClientRole::kMigrationPeer
             : ClientRole::kNone;
}

// Leaves only the secret of `role`, as `attachment_secret`.
inline pb::VolumeConfig make_client_config(pb::VolumeConfig config, ClientRole role) {
  config.clear_snapshot_summary();
  if (role != ClientRole::kHolder) config.clear_attachment_secret();
  if (!config.attachment().has_peer()) return config;
  pb::Attachment& attachment = *config.mutable_attachment();
  if (role == ClientRole::kMigrationPeer) {
    config.set_attachment_secret(attachment.peer().secret());
    attachment.set_is_read_only(true);
  }
  attachment.mutable_peer()->clear_secret();
  return config;
}

// Whether a live migration's holder has no agent_id, in a volume without segments.
inline bool has_unidentified_holder(const pb::VolumeConfig& config) {
  return config.attachment().has_peer() && config.attachment().agent_id().empty() &&
         !config.has_layout();
}

}  // namespace bulkhead
