#pragma once

#include <filesystem>

#include "common/config_reader.h"
#include "common/status.h"

namespace bulkhead {

// Runs a controller until SIGTERM or SIGINT.
Status run_controller(const std::filesystem::path& config_path);
// Reads the keys that only this role has, so that `config` records their errors.
void check_controller_keys(ConfigReader& config);

}  // namespace bulkhead
