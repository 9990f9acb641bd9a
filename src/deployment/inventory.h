#pragma once

#include <filesystem>

#include "common/status.h"
#include "deployment/region.h"

namespace bulkhead {

// Reads the list of a region's machines (docs/operating/deployment.md). A process is named
// ROLE-HOST and is configured in hosts/HOST/ROLE, so adding or removing a machine renames no other
// process.
Result<RegionSpec> load_inventory(const std::filesystem::path& path);

}  // namespace bulkhead
