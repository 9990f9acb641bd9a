#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "deployment/region.h"

namespace bulkhead {

inline constexpr int kNamespaceMtu = 9000;

struct ClusterOptions {
  static constexpr int kMaxZoneCount = 26;
  static constexpr int kMaxServerCount = 6000;  // Per zone.
  static constexpr int kMaxRegionalCount = 16;
  static constexpr int kMaxDomainCount = 16;

  std::vector<int> server_counts = {4, 4, 4};  // Of zones a, b, c, ...
  std::uint64_t server_capacity = 16 * kGiB;
  std::uint64_t server_bandwidth = 1'250'000'000;
  std::string recovery_budget = "20%";
  int disk_count = 1;    // Of each server.
  int shard_count = 1;   // Of each disk.
  int domain_count = 0;  // Of each zone.
  int api_count = 1;
  int agent_count = 1;
  // Makes every link one that a firewall rule can cut. It is off because it needs root; turn it on
  // for network faults. See journal/local-cluster.md.
  bool has_namespaces = false;
  // Serves /metrics and /healthz. It is off because it takes a port for each daemon; turn it on to
  // run Prometheus against the cluster. See journal/metrics.md.
  bool has_metrics = false;
  // "ROLE.KEY" or "all.KEY" to a value for the configuration files.
  std::map<std::string, std::string> settings;

  [[nodiscard]] int get_server_shard_count() const { return disk_count * shard_count; }
};

// The names, addresses and paths of a local cluster, which are fixed when a process is added.
struct ClusterLayout {
  // Random, so that clusters share no loopback address, namespace or socket directory.
  std::uint32_t id = 0;
  ClusterOptions options;
  RegionSpec region;

  // Both are empty without namespaces.
  [[nodiscard]] std::string get_router_namespace() const;
  [[nodiscard]] std::string get_namespace(const ProcessSpec& process) const;
};

using PortFilter = std::function<bool(const std::string& host, std::uint16_t port)>;

// Adds the processes that `layout.options` calls for and `layout.region` lacks. On loopback they
// get only ports that `is_available` accepts.
Status add_missing_processes(ClusterLayout& layout, const std::filesystem::path& directory,
                             const PortFilter& is_available);

std::string serialize_layout(const ClusterLayout& layout);
Result<ClusterLayout> parse_layout(const std::string& text);

}  // namespace bulkhead
