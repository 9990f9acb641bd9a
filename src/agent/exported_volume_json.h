#pragma once

#include <nlohmann/json.hpp>

#include "agent/control_client.h"

namespace bulkhead {

// The field that tells a client where to connect.
inline std::pair<std::string, std::string> get_endpoint_field(const ExportedVolume& volume) {
  if (!volume.vhost_user_socket.empty()) return {"vhost_user_socket", volume.vhost_user_socket};
  if (!volume.device_path.empty()) return {"device_path", volume.device_path};
  return {"nbd_uri", volume.nbd_uri};
}

inline void to_json(nlohmann::json& fields, const ExportedVolume& volume) {
  fields = {{"id", volume.id},
            {"name", volume.name},
            {"zone", volume.zone},
            get_endpoint_field(volume),
            {"attachment_number", volume.attachment_number}};
}

inline void from_json(const nlohmann::json& fields, ExportedVolume& volume) {
  volume = {.id = fields.value("id", ""),
            .name = fields.value("name", ""),
            .zone = fields.value("zone", ""),
            .nbd_uri = fields.value("nbd_uri", ""),
            .vhost_user_socket = fields.value("vhost_user_socket", ""),
            .device_path = fields.value("device_path", ""),
            .attachment_number = fields.value("attachment_number", std::uint64_t{0})};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AgentIdentity, host, agent_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TlsFiles, ca, certificate, key)

}  // namespace bulkhead
