#include "server/server_config.h"

#include "daemon/daemon_config.h"
#include "daemon/disk_config.h"
#include "io/config_values.h"

namespace bulkhead {

ServerOptions read_server_options(ConfigReader& config) {
  ServerOptions options;
  DiskSpec disk;
  const std::vector<std::string> paths = read_data_paths(config, "data_path");
  const std::uint64_t capacity = config.get_size("capacity");
  // An invalid value reads as 0.
  disk.shard_count =
      std::max<std::int64_t>(1, config.get_integer("shard_count", 1, kMaxShardCount, 1));
  disk.shard_capacity = round_down(capacity / disk.shard_count, kMiB);
  disk.preallocate = config.get_bool("preallocate", disk.preallocate);
  disk.discards = config.get_bool("discard", disk.discards);
  disk.allows_memory = config.get_bool("allow_memory_disk", disk.allows_memory);
  disk.log_size_limit = config.get_size("log_size_limit", disk.log_size_limit);
  disk.zone_name = config.get_string("zone");
  for (const std::string& path : paths) {
    disk.path = config.resolve_path(path);
    options.disks.push_back(disk);
  }
  check_total_shard_count(config, "data_path", paths.size(), disk.shard_count);
  NodeOptions& node = options.node;
  node.zone = disk.zone_name;
  node.rack = config.get_string("rack");
  node.domain = config.get_string("domain", "");
  node.address = read_address(config, "address");
  node.recovery_address = read_address(config, "recovery_address");
  node.bandwidth_bytes_per_second = config.get_rate("bandwidth");
  node.mtu = read_mtu(config, "mtu", static_cast<std::int64_t>(node.mtu));
  node.trusts_lease_clock = config.get_bool("trust_lease_clock", false);
  node.controllers = read_addresses(config, "controllers");
  node.placements = read_addresses(config, "placements");
  node.scrub.interval = config.get_duration("scrub_interval", node.scrub.interval);
  node.scrub.bytes_per_second = config.get_rate("scrub_rate", node.scrub.bytes_per_second);

  const auto require = [&config](bool condition, std::string_view key, std::string_view reason) {
    if (!condition) config.reject_value(key, reason);
  };
  require(disk.shard_capacity > 0, "capacity", "is below 1MiB per shard");
  require(node.bandwidth_bytes_per_second > 0, "bandwidth", "must be positive");
  require(node.scrub.bytes_per_second > 0, "scrub_rate", "must be positive");
  require(node.scrub.interval > Duration::zero(), "scrub_interval", "must be positive");
  return options;
}

Result<std::vector<DiskSpec>> load_disk_specs(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  ServerOptions options = read_server_options(config);
  BULKHEAD_ASSIGN_OR_RETURN(daemon_config,
                            DaemonConfig::load(config, Role::kServer, options.node.zone));
  for (DiskSpec& disk : options.disks) disk.zone = daemon_config.zone_identity;
  return options.disks;
}

}  // namespace bulkhead
