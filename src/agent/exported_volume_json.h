#pragma once

#include <nlohmann/json.hpp>

#include "agent/control_client.h"

namespace bulkhead {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportedVolume, id, name, zone, nbd_uri)

}  // namespace bulkhead
