#pragma once

#include <filesystem>

#include "common/status.h"

namespace bulkhead {

// Serves the regional API until SIGTERM or SIGINT.
Status run_api(const std::filesystem::path& config_path);

}  // namespace bulkhead
