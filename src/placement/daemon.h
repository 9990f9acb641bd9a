#pragma once

#include <filesystem>

#include "common/status.h"

namespace bulkhead {

// Runs a zone's placement service until SIGTERM or SIGINT.
Status run_placement(const std::filesystem::path& config_path);

}  // namespace bulkhead
