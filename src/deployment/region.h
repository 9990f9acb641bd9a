#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "security/identity.h"

namespace bulkhead {

// What is needed to configure one process. A relative path starts at the directory of the
// process's configuration file.
struct ProcessSpec {
  std::string name;
  Role role = Role::kServer;
  std::string zone;              // Empty for the regional roles.
  std::string config_directory;  // Relative to the region's directory.
  std::string host;
  std::uint16_t port = 0;
  // A server's recovery port, or an etcd member's peer port.
  std::uint16_t secondary_port = 0;
  std::uint16_t metrics_port = 0;  // 0 if metrics are off.
  // A server's first disk, etcd's data directory, or an agent's state directory.
  std::string data_path;
  std::string rack;
  std::string domain;  // Of a server or a control process. Empty in a zone without domains.
  std::string socket_directory;
  // Further keys of the configuration file: dotted path to TOML value, or to unquoted text.
  std::map<std::string, std::string> settings;

  // For a server. The list is a setting if it has several paths.
  void set_disk_paths(const std::vector<std::string>& paths);
  [[nodiscard]] std::string get_address() const;
  [[nodiscard]] std::string get_secondary_address() const;
  [[nodiscard]] std::string get_metrics_address() const;
  [[nodiscard]] std::string get_control_socket_path() const {
    return socket_directory + "/control.sock";
  }
};

using ProcessList = std::vector<const ProcessSpec*>;

struct RegionSpec {
  std::vector<ProcessSpec> processes;

  // Sorted.
  [[nodiscard]] std::vector<std::string> list_zones() const;
  [[nodiscard]] ProcessList list_all_processes() const;
  // Of all zones if `zone` is absent.
  [[nodiscard]] ProcessList list_processes(Role role,
                                           std::optional<std::string_view> zone = {}) const;
  [[nodiscard]] std::vector<std::string> list_addresses(Role role, std::string_view zone) const;
  [[nodiscard]] const ProcessSpec* find_process(std::string_view name) const;
};

}  // namespace bulkhead
