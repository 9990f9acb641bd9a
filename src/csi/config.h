#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/config_reader.h"
#include "common/status.h"

namespace bulkhead::csi {

enum class DeviceProtocol { kUblk, kNbd, kNbdfuse };

struct NodeConfig {
  std::string zone;
  std::filesystem::path agent_socket;
  DeviceProtocol protocol = DeviceProtocol::kUblk;
  std::filesystem::path nbdfuse_directory;
  std::filesystem::path registration_socket;  // Empty without kubelet.
};

// At least one of the two services is configured.
struct PluginConfig {
  std::filesystem::path socket;
  std::optional<std::filesystem::path> client_config;  // Enables the controller service.
  std::optional<NodeConfig> node;
};

// `default_endpoint` is the value of CSI_ENDPOINT, or empty.
Result<PluginConfig> read_plugin_config(ConfigReader reader, std::string_view default_endpoint);

}  // namespace bulkhead::csi
