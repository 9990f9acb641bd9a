#pragma once

#include <string>

#include "common/config_reader.h"
#include "deployment/region.h"

namespace bulkhead {

// Gives the servers and control processes of `zone` their domains from the inventory's table
// "zones.ZONE.domains". Rejects control hosts that share a domain although the zone has another.
void label_domains(ConfigReader& reader, const std::string& zone, RegionSpec& region);

}  // namespace bulkhead
