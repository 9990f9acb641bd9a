#pragma once

#include <filesystem>

#include "common/status.h"

namespace bulkhead {

// Runs a controller until SIGTERM or SIGINT.
Status run_controller(const std::filesystem::path& config_path);

}  // namespace bulkhead
