#pragma once

#include "common/config_reader.h"
#include "deployment/region.h"

namespace bulkhead {

// Applies the inventory's `settings.ROLE` to the processes of `region`, and then the tables
// `host_settings.NAME.ROLE` to those on `host_settings.NAME.hosts`. ROLE may be `all`. The
// daemons' own readers must check the resulting files.
void apply_role_settings(ConfigReader& reader, RegionSpec& region);

}  // namespace bulkhead
