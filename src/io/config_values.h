#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/config_reader.h"

// Values that several configuration files have. Like the getters of ConfigReader, these record an
// error for finish().
namespace bulkhead {

inline constexpr int kMaxShardCount = 64;

// "host:port".
std::string read_address(ConfigReader& config, std::string_view key);
// One or more.
std::vector<std::string> read_addresses(ConfigReader& config, std::string_view key);
std::int64_t read_mtu(ConfigReader& config, std::string_view key, std::int64_t default_value);
// Returns the text, which parse_budget() accepts.
std::string read_budget(ConfigReader& config, std::string_view key, std::string default_value);

}  // namespace bulkhead
