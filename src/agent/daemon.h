#pragma once

#include <filesystem>

#include "common/config_reader.h"
#include "common/status.h"

namespace bulkhead {

// Serves attached volumes to their clients until SIGTERM or SIGINT.
Status run_agent(const std::filesystem::path& config_path);
// Reads the keys that only this role has, so that `config` records their errors.
void check_agent_keys(ConfigReader& config);

}  // namespace bulkhead
