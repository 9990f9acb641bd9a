#pragma once

#include <filesystem>

#include "common/config_reader.h"
#include "common/status.h"

namespace bulkhead {

// Serves the regional API until SIGTERM or SIGINT.
Status run_api(const std::filesystem::path& config_path);
// Reads the keys that only this role has, so that `config` records their errors.
void check_api_keys(ConfigReader& config);

}  // namespace bulkhead
