#pragma once

#include <filesystem>

#include "common/status.h"

namespace bulkhead {

// Serves attached volumes over NBD until SIGTERM or SIGINT.
Status run_agent(const std::filesystem::path& config_path);

}  // namespace bulkhead
