#include "dev/layout.h"

#include <nlohmann/json.hpp>
#include <set>

namespace bulkhead {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kServer, "server"},
                                    {Role::kController, "controller"},
                                    {Role::kPlacement, "placement"},
                                    {Role::kApi, "api"},
                                    {Role::kAgent, "agent"},
                                    {Role::kEtcd, "etcd"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessSpec, name, role, zone, config_directory,
                                                host, port, secondary_port, metrics_port, data_path,
                                                rack, domain, socket_directory, settings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RegionSpec, processes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterOptions, server_counts, server_capacity,
                                                server_bandwidth, recovery_budget, disk_count,
                                                shard_count, domain_count, api_count, agent_count,
                                                has_namespaces, has_metrics, settings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, id, options, region)

namespace {

constexpr int kFormatVersion = 1;
constexpr int kEtcdMemberCount = 3;
constexpr int kLeaderCandidateCount = 2;
// Zones with more servers than this have several in each rack.
constexpr int kMinRackCount = 16;
constexpr int kServersPerRack = 20;
// Linux takes ephemeral ports from 32768 upwards.
constexpr int kFirstLoopbackPort = 10000;
constexpr int kLoopbackPortLimit = 32768;
// In a namespace every process has the same ports, so one firewall rule matches all of them.
constexpr std::uint16_t kNamespacePort = 7000;
constexpr std::uint16_t kNamespaceSecondaryPort = 7100;
constexpr std::uint16_t kNamespaceMetricsPort = 7200;
// A Unix socket's path has at most 107 bytes, and the agent's file names need the rest.
constexpr std::size_t kMaxSocketDirectoryLength = 60;

class LayoutBuilder {
 public:
  LayoutBuilder(ClusterLayout& layout, const std::filesystem::path& directory,
                const PortFilter& is_available)
      : layout_(layout),
        options_(layout.options),
        directory_(directory),
        is_available_(is_available) {
    for (const ProcessSpec& process : layout.region.processes) {
      names_.insert(process.name);
      const int last_port = std::max({process.port, process.secondary_port, process.metrics_port});
      next_port_ = std::max(next_port_, last_port + options_.get_server_shard_count());
    }
  }

  Status build() {
    for (int zone_number = 1; zone_number <= std::ssize(options_.server_counts); ++zone_number) {
      add_processes(Role::kEtcd, zone_number, kEtcdMemberCount);
      add_processes(Role::kController, zone_number, kLeaderCandidateCount);
      add_processes(Role::kPlacement, zone_number, kLeaderCandidateCount);
      add_processes(Role::kServer, zone_number, options_.server_counts[zone_number - 1]);
    }
    add_processes(Role::kApi, 0, options_.api_count);
    add_processes(Role::kAgent, 0, options_.agent_count);
    if (next_port_ <= kLoopbackPortLimit) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the loopback ports from {} to {} are too few for this cluster\nUse fewer "
                      "servers or shards, or --netns.",
                      kFirstLoopbackPort, kLoopbackPortLimit - 1);
  }

 private:
  // `zone_number` is 0 for the regional roles.
  void add_processes(Role role, int zone_number, int count) {
    const std::string zone(zone_number == 0 ? 0 : 1, static_cast<char>('a' + zone_number - 1));
    for (int number = 1; number <= count; ++number) {
      const std::string name =
          fmt::format("{}{}{}-{}", zone, zone.empty() ? "" : "-", get_role_name(role), number);
      if (names_.contains(name)) continue;
      ProcessSpec process{.name = name,
                          .role = role,
                          .zone = zone,
                          .config_directory = "config/" + name,
                          .host = get_host(role, zone_number, number),
                          .data_path = "../../data/" + name};
      assign_ports(process);
      if (!zone.empty() && options_.domain_count > 0) {
        process.domain =
            fmt::format("{}-domain-{}", zone, 1 + (number - 1) % options_.domain_count);
      }
      if (role == Role::kServer) describe_server(process, number, count);
      if (role == Role::kPlacement) {
        process.settings["recovery_budget"] = nlohmann::json(options_.recovery_budget).dump();
      }
      if (role == Role::kAgent) process.socket_directory = get_socket_directory(name);
      apply_settings(process, "all.");
      apply_settings(process, fmt::format("{}.", get_role_name(role)));
      layout_.region.processes.push_back(std::move(process));
    }
  }

  [[nodiscard]] std::string get_host(Role role, int zone_number, int number) const {
    if (!options_.has_namespaces) {
      const std::uint32_t id = layout_.id;
      return fmt::format("127.{}.{}.{}", 1 + (id >> 16) % 254, (id >> 8) % 256, 1 + id % 254);
    }
    // A zone is 10.ZONE.0.0/16, and its control plane is the first /24 of that.
    if (role == Role::kServer) {
      return fmt::format("10.{}.{}.{}", zone_number, 1 + (number - 1) / 250,
                         1 + (number - 1) % 250);
    }
    return fmt::format("10.{}.0.{}", zone_number, 20 * static_cast<int>(role) + number);
  }

  void assign_ports(ProcessSpec& process) {
    const int port_count = process.role == Role::kServer ? options_.get_server_shard_count() : 1;
    if (process.role != Role::kAgent) {
      process.port = allocate_ports(process.host, port_count, kNamespacePort);
    }
    if (process.role == Role::kServer || process.role == Role::kEtcd) {
      process.secondary_port = allocate_ports(process.host, port_count, kNamespaceSecondaryPort);
    }
    if (options_.has_metrics && process.role != Role::kEtcd) {
      process.metrics_port = allocate_ports(process.host, 1, kNamespaceMetricsPort);
    }
  }

  // Returns the first of `count` consecutive ports.
  std::uint16_t allocate_ports(const std::string& host, int count, std::uint16_t namespace_port) {
    if (options_.has_namespaces) return namespace_port;
    for (int free_count = 0; free_count < count; ++next_port_) {
      const bool is_free = next_port_ >= kLoopbackPortLimit || is_available_(host, next_port_);
      free_count = is_free ? free_count + 1 : 0;
    }
    return next_port_ - count;
  }

  void describe_server(ProcessSpec& process, int number, int server_count) const {
    // A multiple of the domain count, so that each rack is within one domain.
    const std::uint64_t rack_count =
        round_up(std::max(kMinRackCount, server_count / kServersPerRack),
                 std::max(options_.domain_count, 1));
    process.rack = fmt::format("{}-rack-{}", process.zone, 1 + (number - 1) % rack_count);
    process.settings = {{"capacity", fmt::format("{}B", options_.server_capacity)},
                        {"bandwidth", fmt::format("{}B/s", options_.server_bandwidth)},
                        {"shard_count", std::to_string(options_.shard_count)},
                        {"preallocate", "false"},
                        {"allow_memory_disk", "true"}};
    std::vector<std::string> paths{process.data_path + "/disk"};
    for (int disk_number = 2; disk_number <= options_.disk_count; ++disk_number) {
      paths.push_back(fmt::format("{}-{}", paths.front(), disk_number));
    }
    process.set_disk_paths(paths);
    if (options_.has_namespaces) process.settings["mtu"] = std::to_string(kNamespaceMtu);
  }

  [[nodiscard]] std::string get_socket_directory(const std::string& name) const {
    std::string path = directory_ / "run" / name;
    if (path.size() <= kMaxSocketDirectoryLength) return path;
    return fmt::format("/tmp/bulkhead-{:08x}-{}", layout_.id, name);
  }

  void apply_settings(ProcessSpec& process, const std::string& prefix) const {
    for (const auto& [key, value] : options_.settings) {
      if (key.starts_with(prefix)) process.settings[key.substr(prefix.size())] = value;
    }
  }

  ClusterLayout& layout_;
  const ClusterOptions& options_;
  const std::filesystem::path& directory_;
  const PortFilter& is_available_;
  std::set<std::string> names_;
  int next_port_ = kFirstLoopbackPort;
};

}  // namespace

std::string ClusterLayout::get_router_namespace() const {
  return options.has_namespaces ? fmt::format("bulkhead-{:08x}", id) : "";
}

std::string ClusterLayout::get_namespace(const ProcessSpec& process) const {
  return options.has_namespaces ? fmt::format("{}-{}", get_router_namespace(), process.name) : "";
}

Status add_missing_processes(ClusterLayout& layout, const std::filesystem::path& directory,
                             const PortFilter& is_available) {
  return LayoutBuilder(layout, directory, is_available).build();
}

std::string serialize_layout(const ClusterLayout& layout) {
  nlohmann::json document = layout;
  document["format_version"] = kFormatVersion;
  return document.dump(1) + "\n";
}

Result<ClusterLayout> parse_layout(const std::string& text) {
  try {
    const auto document = nlohmann::json::parse(text);
    if (document.at("format_version") == kFormatVersion) return document.get<ClusterLayout>();
    return make_error(StatusCode::kFailedPrecondition,
                      "its format version is {}, and this program reads version {}",
                      document.at("format_version").dump(), kFormatVersion);
  } catch (const nlohmann::json::exception& error) {
    return make_error(StatusCode::kDataLoss, "it is corrupt: {}", error.what());
  }
}

}  // namespace bulkhead
