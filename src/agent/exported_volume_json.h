#pragma once

#include <nlohmann/json.hpp>

#include "agent/control_client.h"

namespace bulkhead {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ExportedVolume, id, name, zone, nbd_uri,
                                                attachment_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AgentIdentity, host, agent_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TlsFiles, ca, certificate, key)

}  // namespace bulkhead
