#pragma once

// The keys that a server's configuration and the inventory have in common.

#include <string>
#include <string_view>
#include <vector>

#include "common/config_reader.h"

namespace bulkhead {

// One path, or a list of distinct ones.
std::vector<std::string> read_data_paths(ConfigReader& config, std::string_view key);
// Each shard of each disk takes a port.
void check_total_shard_count(ConfigReader& config, std::string_view key, std::size_t disk_count,
                             std::size_t shard_count);

}  // namespace bulkhead
