#pragma once

#include <string>

#include "api_client/client_config.h"
#include "deployment/region.h"

namespace bulkhead {

inline constexpr const char* kTokenKeyFileName = "token.key";

// "etcd.yaml" for an etcd member, otherwise "config.toml".
std::string get_config_file_name(Role role);
// The file refers to the process's credentials by paths relative to its own directory.
std::string render_config(const RegionSpec& region, const ProcessSpec& process);
std::string render_client_config(const ClientConfig& config);

}  // namespace bulkhead
