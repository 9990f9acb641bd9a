#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/status.h"

namespace bulkhead {

// The contents of client.toml.
struct ClientConfig {
  std::vector<std::string> api_addresses;
  std::filesystem::path ca;
  std::string token;
  // Empty on a machine that attaches no volumes.
  std::filesystem::path agent_socket;
  // The network namespace from which the API is reachable. Empty for the caller's own.
  std::string network_namespace;
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace bulkhead
