#pragma once

#include <filesystem>

#include "common/status.h"

namespace bulkhead {

// Runs a storage server, one thread for each shard, until SIGTERM or SIGINT or a disk failure.
Status run_server(const std::filesystem::path& config_path);

}  // namespace bulkhead
