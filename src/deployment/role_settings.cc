#include "deployment/role_settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <set>

namespace bulkhead {
namespace {

constexpr std::string_view kAllRoles = "all";

// Other processes' files or the certificates depend on these.
constexpr auto kDerivedKeys = std::to_array<std::string_view>(
    {"address", "controllers", "domain", "etcd", "metrics_address", "name", "placements", "rack",
     "recovery_address", "socket_directory", "tls.ca", "tls.certificate", "tls.key", "token_key",
     "zone", "zones"});

bool is_derived_key(std::string_view key) {
  return std::ranges::any_of(kDerivedKeys, [&](std::string_view derived_key) {
    return key == derived_key || key.starts_with(fmt::format("{}.", derived_key));
  });
}

bool is_daemon_role(std::optional<Role> role) {
  return role && role != Role::kEtcd && role != Role::kMonitor;
}

// `table` has a subtable for each of `roles`.
void apply_table(ConfigReader& reader, const std::string& table, std::vector<std::string> roles,
                 const std::vector<ProcessSpec*>& processes) {
  // A role's own setting replaces one for all roles.
  std::partition(roles.begin(), roles.end(),
                 [](const std::string& role) { return role == kAllRoles; });
  for (const std::string& role : roles) {
    const std::string role_table = fmt::format("{}.{}", table, role);
    const auto values = reader.get_raw_values(role_table);
    if (role != kAllRoles && !is_daemon_role(find_role(role))) {
      reader.reject_value(role_table, "expected all, server, controller, placement, api or agent");
    }
    for (const auto& [key, value] : values) {
      if (!is_derived_key(key)) continue;
      reader.reject_value(fmt::format("{}.{}", role_table, key),
                          "it is derived from the rest of the inventory; remove it");
    }
    bool has_match = false;
    for (ProcessSpec* process : processes) {
      if (role == kAllRoles ? !is_daemon_role(process->role) : process->role != find_role(role))
        continue;
      has_match = true;
      for (const auto& [key, value] : values) process->settings[key] = value;
    }
    if (!has_match) reader.reject_value(role_table, "none of the hosts has this role");
  }
}

}  // namespace

void apply_role_settings(ConfigReader& reader, RegionSpec& region) {
  std::vector<ProcessSpec*> all_processes;
  std::multimap<std::string, ProcessSpec*> processes_by_host;
  for (ProcessSpec& process : region.processes) {
    all_processes.push_back(&process);
    processes_by_host.emplace(process.host, &process);
  }
  if (reader.has_key("settings"))
    apply_table(reader, "settings", reader.list_keys("settings"), all_processes);
  if (!reader.has_key("host_settings")) return;

  std::set<std::string> listed_hosts;
  for (const std::string& name : reader.list_keys("host_settings")) {
    const std::string table = "host_settings." + name;
    std::vector<ProcessSpec*> processes;
    for (const std::string& text : reader.get_strings(table + ".hosts")) {
      const std::string host = absl::AsciiStrToLower(text);
      const auto [begin, end] = processes_by_host.equal_range(host);
      if (begin == end)
        reader.reject_value(table + ".hosts", fmt::format("{} has no role in the region", host));
      if (!listed_hosts.insert(host).second)
        reader.reject_value(table + ".hosts", fmt::format("{} is in two such tables", host));
      for (auto entry = begin; entry != end; ++entry) processes.push_back(entry->second);
    }
    std::vector<std::string> roles = reader.list_keys(table);
    std::erase(roles, "hosts");
    apply_table(reader, table, std::move(roles), processes);
  }
}

}  // namespace bulkhead
