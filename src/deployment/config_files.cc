#include "deployment/config_files.h"

#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "etcd/member_status.h"

namespace bulkhead {
namespace {

toml::array make_array(const std::vector<std::string>& values) {
  toml::array array;
  for (const std::string& value : values) array.push_back(value);
  return array;
}

std::string format_table(const toml::table& table) {
  std::ostringstream stream;
  stream << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return stream.str();
}

// A `value` that is not valid TOML, such as 16GiB, is a string.
void apply_setting(toml::table& table, std::string_view key, const std::string& value) {
  if (const std::size_t dot = key.find('.'); dot != std::string_view::npos) {
    const std::string_view name = key.substr(0, dot);
    if (!table[name].is_table()) table.insert_or_assign(name, toml::table());
    apply_setting(*table[name].as_table(), key.substr(dot + 1), value);
    return;
  }
  try {
    table.insert_or_assign(key, toml::parse("value = " + value).at("value"));
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, value);
  }
}

toml::table make_control_plane_table(const RegionSpec& region, const std::string& zone) {
  return toml::table{{"controllers", make_array(region.list_addresses(Role::kController, zone))},
                     {"placements", make_array(region.list_addresses(Role::kPlacement, zone))}};
}

toml::table make_role_table(const RegionSpec& region, const ProcessSpec& process) {
  toml::table table;
  if (process.role == Role::kServer) {
    table = make_control_plane_table(region, process.zone);
    table.insert("rack", process.rack);
    if (!process.domain.empty()) table.insert("domain", process.domain);
    table.insert("recovery_address", process.get_secondary_address());
    table.insert("data_path", process.data_path);
  } else if (process.role == Role::kApi) {
    toml::table zones;
    for (const std::string& zone : region.list_zones()) {
      zones.insert(zone, make_control_plane_table(region, zone));
    }
    table.insert("zones", std::move(zones));
    table.insert("token_key", kTokenKeyFileName);
    table.insert("state_directory", process.data_path);
  } else if (process.role == Role::kAgent) {
    table.insert("socket_directory", process.socket_directory);
    table.insert("state_directory", process.data_path);
  } else {
    table.insert("etcd", make_array(region.list_addresses(Role::kEtcd, process.zone)));
  }
  if (process.role == Role::kController) {
    table.insert("placements", make_array(region.list_addresses(Role::kPlacement, process.zone)));
  }
  return table;
}

// etcd reads YAML, of which JSON is a subset.
std::string render_etcd_config(const RegionSpec& region, const ProcessSpec& member) {
  std::vector<std::string> members;
  for (const ProcessSpec* peer : region.list_processes(Role::kEtcd, member.zone)) {
    members.push_back(fmt::format("{}=https://{}", peer->name, peer->get_secondary_address()));
  }
  const std::string client_url = "https://" + member.get_address();
  const std::string peer_url = "https://" + member.get_secondary_address();
  const nlohmann::ordered_json mutual_tls = {{"cert-file", "certificate.pem"},
                                             {"key-file", "key.pem"},
                                             {"trusted-ca-file", "ca.pem"},
                                             {"client-cert-auth", true}};
  const nlohmann::ordered_json config = {{"name", member.name},
                                         {"data-dir", member.data_path},
                                         {"listen-client-urls", client_url},
                                         {"advertise-client-urls", client_url},
                                         {"listen-peer-urls", peer_url},
                                         {"initial-advertise-peer-urls", peer_url},
                                         {"initial-cluster", absl::StrJoin(members, ",")},
                                         {"initial-cluster-state", "new"},
                                         {"initial-cluster-token", "bulkhead-" + member.zone},
                                         {"client-transport-security", mutual_tls},
                                         {"peer-transport-security", mutual_tls},
                                         {"enable-grpc-gateway", true},
                                         {"enable-v2", false},
                                         {"pre-vote", true},
                                         {"auto-compaction-mode", "periodic"},
                                         {"auto-compaction-retention", "5m"},
                                         {"quota-backend-bytes", kEtcdQuotaBytes},
                                         {"snapshot-count", 10000},
                                         {"logger", "zap"},
                                         {"log-level", "warn"}};
  return config.dump(2) + "\n";
}

}  // namespace

std::string get_config_file_name(Role role) {
  return role == Role::kEtcd ? "etcd.yaml" : "config.toml";
}

std::string render_config(const RegionSpec& region, const ProcessSpec& process) {
  if (process.role == Role::kEtcd) return render_etcd_config(region, process);
  toml::table table = make_role_table(region, process);
  table.insert("name", process.name);
  if (!process.zone.empty()) table.insert("zone", process.zone);
  if (process.port != 0) table.insert("address", process.get_address());
  if (process.metrics_port != 0) table.insert("metrics_address", process.get_metrics_address());
  table.insert(
      "tls", toml::table{{"ca", "ca.pem"}, {"certificate", "certificate.pem"}, {"key", "key.pem"}});
  for (const auto& [key, value] : process.settings) apply_setting(table, key, value);
  return format_table(table);
}

std::string render_client_config(const ClientConfig& config) {
  toml::table table{{"api", make_array(config.api_addresses)},
                    {"ca", config.ca.string()},
                    {"token", config.token}};
  if (!config.agent_socket.empty()) table.insert("agent_socket", config.agent_socket.string());
  if (!config.network_namespace.empty()) {
    table.insert("network_namespace", config.network_namespace);
  }
  return format_table(table);
}

}  // namespace bulkhead
