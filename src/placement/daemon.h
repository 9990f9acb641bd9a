#pragma once

#include <filesystem>

#include "common/config_reader.h"
#include "common/status.h"

namespace bulkhead {

// Runs a zone's placement service until SIGTERM or SIGINT.
Status run_placement(const std::filesystem::path& config_path);
// Reads the keys that only this role has, so that `config` records their errors.
void check_placement_keys(ConfigReader& config);

}  // namespace bulkhead
