#include "deployment/region.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "io/address.h"

namespace bulkhead {

void ProcessSpec::set_disk_paths(const std::vector<std::string>& paths) {
  if (!paths.empty()) data_path = paths.front();
  // A JSON array of strings is valid TOML.
  if (paths.size() > 1) settings["data_path"] = nlohmann::json(paths).dump();
}

std::string ProcessSpec::get_address() const { return format_host_port({host, port}); }

std::string ProcessSpec::get_secondary_address() const {
  return format_host_port({host, secondary_port});
}

std::string ProcessSpec::get_metrics_address() const {
  return format_host_port({host, metrics_port});
}

std::vector<std::string> RegionSpec::list_zones() const {
  std::set<std::string> zones;
  for (const ProcessSpec& process : processes) {
    if (!process.zone.empty()) zones.insert(process.zone);
  }
  return {zones.begin(), zones.end()};
}

ProcessList RegionSpec::list_all_processes() const {
  ProcessList all;
  for (const ProcessSpec& process : processes) all.push_back(&process);
  return all;
}

ProcessList RegionSpec::list_processes(Role role, std::optional<std::string_view> zone) const {
  ProcessList matches;
  for (const ProcessSpec& process : processes) {
    if (process.role == role && (!zone || process.zone == *zone)) matches.push_back(&process);
  }
  return matches;
}

std::vector<std::string> RegionSpec::list_addresses(Role role, std::string_view zone) const {
  std::vector<std::string> addresses;
  for (const ProcessSpec* process : list_processes(role, zone)) {
    addresses.push_back(process->get_address());
  }
  return addresses;
}

const ProcessSpec* RegionSpec::find_process(std::string_view name) const {
  const auto match = std::ranges::find(processes, name, &ProcessSpec::name);
  return match == processes.end() ? nullptr : &*match;
}

}  // namespace bulkhead
