#include "deployment/inventory.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <map>
#include <set>

#include "api/backup_config.h"
#include "common/config_reader.h"
#include "common/names.h"
#include "daemon/disk_config.h"
#include "deployment/domain_labels.h"
#include "deployment/role_settings.h"
#include "io/config_values.h"

namespace bulkhead {
namespace {

// A certificate's name has at most 64 characters, and starts with the role.
constexpr std::size_t kMaxHostLength = 53;
constexpr std::uint16_t kFirstMetricsPort = 7300;

struct RolePorts {
  std::uint16_t port = 0;
  std::uint16_t secondary_port = 0;
};

// They differ between roles, so that one machine can have all roles.
RolePorts get_ports(Role role) {
  switch (role) {
    case Role::kServer:
      return {7000, 7100};
    case Role::kController:
      return {7201};
    case Role::kPlacement:
      return {7202};
    case Role::kEtcd:
      return {7379, 7380};
    case Role::kApi:
      return {7443};
    case Role::kMonitor:
    case Role::kAgent:
      break;
  }
  return {};
}

bool is_ipv4_address(const std::string& host) {
  in_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1;
}

bool is_valid_host(const std::string& host) {
  if (host.find_first_not_of("0123456789.") == std::string::npos) return is_ipv4_address(host);
  return is_plain_name(host) && host.size() <= kMaxHostLength && absl::ascii_isalnum(host.front());
}

struct ServerHardware {
  std::vector<std::string> data_paths;
  std::optional<std::uint64_t> capacity;
  std::optional<std::uint64_t> bandwidth;
  std::int64_t shard_count = 1;
  std::int64_t mtu = 1500;
  bool allows_memory_disk = false;
};

ServerHardware read_hardware(ConfigReader& reader, const std::string& table,
                             const ServerHardware& defaults) {
  const std::string path_key = table + ".data_path";
  ServerHardware hardware{
      reader.has_key(path_key) || defaults.data_paths.empty() ? read_data_paths(reader, path_key)
                                                              : defaults.data_paths,
      reader.get_size(table + ".capacity", defaults.capacity),
      reader.get_rate(table + ".bandwidth", defaults.bandwidth),
      reader.get_integer(table + ".shard_count", 1, kMaxShardCount, defaults.shard_count),
      read_mtu(reader, table + ".mtu", defaults.mtu),
      reader.get_bool(table + ".allow_memory_disk", defaults.allows_memory_disk)};
  check_total_shard_count(reader, path_key, hardware.data_paths.size(), hardware.shard_count);
  if (hardware.capacity < hardware.shard_count * kMiB) {
    reader.reject_value(table + ".capacity", "it is below 1MiB per shard; write the unit");
  }
  if (hardware.bandwidth == 0U) reader.reject_value(table + ".bandwidth", "it must be positive");
  return hardware;
}

// A TOML string, which a setting needs if its text could be read as a number.
std::string quote(const std::string& text) { return fmt::format("{:?}", text); }

class InventoryReader {
 public:
  explicit InventoryReader(ConfigReader& reader)
      : reader_(reader),
        state_directory_(reader.get_string("state_directory", "/var/lib/bulkhead")),
        socket_directory_(reader.get_string("socket_directory", "/run/bulkhead")),
        has_metrics_(reader.get_bool("metrics", true)) {}

  RegionSpec read_region() {
    const std::vector<std::string> zones = reader_.list_keys("zones");
    read_server_groups();
    if (zones.empty()) reader_.reject_value("zones", "it needs at least one zone");
    for (const std::string& zone : zones) read_zone(zone);
    const std::vector<std::string> api_hosts = read_hosts("api");
    if (api_hosts.empty()) reader_.reject_value("api", "it needs at least one host");
    const auto api_settings = read_backup_settings();
    for (const std::string& host : api_hosts)
      add_process(Role::kApi, "", host, "api").settings = api_settings;
    if (reader_.has_key("agents")) {
      for (const std::string& host : read_hosts("agents")) {
        add_process(Role::kAgent, "", host, "agents").socket_directory = socket_directory_;
      }
    }
    for (const auto& [host, hardware] : hardware_by_host_) {
      if (names_.contains("server-" + host)) continue;
      reader_.reject_value("server_groups", fmt::format("{} is in no rack", host));
    }
    apply_role_settings(reader_, region_);
    return std::move(region_);
  }

 private:
  // The API has the same keys. Their paths are those on its hosts, so they are copied as written.
  std::map<std::string, std::string> read_backup_settings() {
    const BackupJobOptions options = read_backup_options(reader_);
    std::map<std::string, std::string> settings;
    if (reader_.has_key("max_backup_jobs"))
      settings["max_backup_jobs"] = std::to_string(options.max_job_count);
    for (const auto& [name, store] : options.stores) {
      const std::string prefix = fmt::format("backup_stores.{}.", name);
      for (const char* field :
           {"url", "endpoint", "region", "access_key_id", "secret_access_key_file", "ca_bundle"}) {
        const std::string key = prefix + field;
        if (reader_.has_key(key)) settings[key] = quote(reader_.get_string(key));
      }
      if (store.bytes_per_second() != 0)
        settings[prefix + "rate_limit"] = fmt::format("{}B/s", store.bytes_per_second());
    }
    return settings;
  }

  void read_server_groups() {
    default_hardware_ = read_hardware(reader_, "server", {});
    if (!reader_.has_key("server_groups")) return;
    for (const std::string& name : reader_.list_keys("server_groups")) {
      const std::string table = "server_groups." + name;
      const ServerHardware hardware = read_hardware(reader_, table, default_hardware_);
      for (const std::string& host : read_hosts(table + ".hosts")) {
        if (hardware_by_host_.emplace(host, hardware).second) continue;
        reader_.reject_value(table, fmt::format("{} is in two groups", host));
      }
    }
  }

  void read_zone(const std::string& zone) {
    const std::string key = "zones." + zone;
    if (!check_name("zone", zone).ok() || absl::AsciiStrToLower(zone) != zone) {
      reader_.reject_value(key, "a zone's name consists of lowercase letters, digits, '-' and '_'");
    }
    read_control_plane(zone, key + ".control");
    const std::vector<std::string> racks = reader_.list_keys(key + ".racks");
    std::set<std::string> used_racks;
    std::map<std::string, std::string> racks_by_normalized_name;
    for (const std::string& rack : racks) {
      const std::string rack_key = fmt::format("{}.racks.{}", key, rack);
      const auto [other, is_distinct] = racks_by_normalized_name.emplace(
          absl::AsciiStrToLower(absl::StripAsciiWhitespace(rack)), rack);
      if (!is_distinct) {
        reader_.reject_value(rack_key, fmt::format("it differs from rack {:?} only in letter case "
                                                   "or spacing; merge them, or rename one",
                                                   other->second));
      }
      for (const std::string& host : read_hosts(rack_key)) {
        describe_server(add_process(Role::kServer, zone, host, rack_key), rack);
        used_racks.insert(rack);
      }
    }
    if (used_racks.size() < 2) {
      reader_.reject_value(key + ".racks",
                           "it needs servers in at least 2 racks, one for each replica");
    }
    if (reader_.has_key(key + ".domains")) label_domains(reader_, zone, region_);
  }

  // Each service has a standby, on different pairs of hosts.
  void read_control_plane(const std::string& zone, const std::string& key) {
    const std::string budget = read_budget(reader_, "recovery_budget", "20%");
    const std::vector<std::string> hosts = read_hosts(key);
    if (hosts.size() != 3 || !std::ranges::all_of(hosts, is_ipv4_address)) {
      reader_.reject_value(key, "expected 3 IPv4 addresses, one for each etcd member");
    }
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      add_process(Role::kEtcd, zone, hosts[index], key);
      if (index != 2) add_process(Role::kController, zone, hosts[index], key);
      if (index != 0) {
        add_process(Role::kPlacement, zone, hosts[index], key).settings["recovery_budget"] =
            quote(budget);
      }
    }
  }

  void describe_server(ProcessSpec& server, const std::string& rack) {
    server.rack = rack;
    const auto group = hardware_by_host_.find(server.host);
    const ServerHardware& hardware =
        group == hardware_by_host_.end() ? default_hardware_ : group->second;
    server.settings = {{"capacity", fmt::format("{}B", *hardware.capacity)},
                       {"bandwidth", fmt::format("{}B/s", *hardware.bandwidth)},
                       {"shard_count", std::to_string(hardware.shard_count)},
                       {"mtu", std::to_string(hardware.mtu)}};
    server.set_disk_paths(hardware.data_paths);
    if (hardware.allows_memory_disk) server.settings["allow_memory_disk"] = "true";
  }

  std::vector<std::string> read_hosts(const std::string& key) {
    std::vector<std::string> hosts = reader_.get_strings(key);
    for (std::string& host : hosts) {
      absl::AsciiStrToLower(&host);
      if (is_valid_host(host)) continue;
      reader_.reject_value(key, fmt::format("{:?} is not an IPv4 address or a DNS name of up to {} "
                                            "characters, without a port",
                                            host, kMaxHostLength));
    }
    return hosts;
  }

  ProcessSpec& add_process(Role role, const std::string& zone, const std::string& host,
                           const std::string& key) {
    const std::string_view role_name = get_role_name(role);
    const std::string name = fmt::format("{}-{}", role_name, host);
    if (!names_.insert(name).second) {
      reader_.reject_value(key,
                           fmt::format("{} is listed twice with the role {}", host, role_name));
    }
    const RolePorts ports = get_ports(role);
    ProcessSpec& process = region_.processes.emplace_back(
        ProcessSpec{.name = name,
                    .role = role,
                    .zone = zone,
                    .config_directory = fmt::format("hosts/{}/{}", host, role_name),
                    .host = host,
                    .port = ports.port,
                    .secondary_port = ports.secondary_port,
                    .data_path = fmt::format("{}/{}", state_directory_, role_name)});
    if (has_metrics_ && role != Role::kEtcd) {
      process.metrics_port = kFirstMetricsPort + static_cast<int>(role);
    }
    return process;
  }

  ConfigReader& reader_;
  std::string state_directory_;
  std::string socket_directory_;
  bool has_metrics_;
  ServerHardware default_hardware_;
  std::map<std::string, ServerHardware> hardware_by_host_;
  std::set<std::string> names_;
  RegionSpec region_;
};

}  // namespace

Result<RegionSpec> load_inventory(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(reader, ConfigReader::open(path));
  RegionSpec region = InventoryReader(reader).read_region();
  BULKHEAD_RETURN_IF_ERROR(reader.finish());
  return region;
}

}  // namespace bulkhead
