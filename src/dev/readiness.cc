#include "dev/readiness.h"

#include "api_client/api_client.h"
#include "common/units.h"
#include "deployment/provisioner.h"
#include "dev/namespaces.h"
#include "dev/polling.h"

namespace bulkhead {
namespace {

using nlohmann::json;

constexpr Duration kReadyTimeout = std::chrono::seconds(120);
// A volume may stay degraded for good reason, such as a wiped disk and a budget of 0.
constexpr Duration kRejoinTimeout = std::chrono::seconds(5);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);

Status check_zone(const RegionSpec& region, const json& zone) {
  const std::string name = zone.at("zone");
  if (!zone.at("errors").empty()) {
    return make_error(StatusCode::kUnavailable, "zone {}: {}", name,
                      zone.at("errors").at(0).value("cause", ""));
  }
  const json& summary = zone.at("summary");
  const std::size_t up_count = summary.at("up_server_count");
  const std::size_t expected_count = region.list_processes(Role::kServer, name).size();
  if (up_count < expected_count) {
    return make_error(StatusCode::kUnavailable, "zone {}: {} of {} servers are up", name, up_count,
                      expected_count);
  }
  // The controller's figure includes disks that were replaced, so the two need not be equal.
  const double capacity_per_server =
      summary.at("capacity_bytes").get<double>() / summary.at("server_count").get<double>();
  const double known_capacity = zone.at("recovery").at("capacity_bytes");
  if (known_capacity < capacity_per_server * (static_cast<double>(expected_count) - 0.01)) {
    return make_error(StatusCode::kUnavailable,
                      "zone {}: not all servers have reported to placement", name);
  }
  return {};
}

// A server counts as up once the shards that have registered are up, and its others may be slower.
Status check_shard_counts(const ClusterLayout& layout, const std::string& zone, ApiClient& client) {
  BULKHEAD_ASSIGN_OR_RETURN(list, client.call({"GET", make_zone_target(zone, "/servers")}));
  const int shard_count = layout.options.get_server_shard_count();
  const auto registered_count = std::ranges::count_if(list.at("servers"), [&](const json& server) {
    return server.at("shard_count").get<int>() >= shard_count;
  });
  const auto expected_count = std::ssize(layout.region.list_processes(Role::kServer, zone));
  if (registered_count >= expected_count) return {};
  return make_error(StatusCode::kUnavailable, "zone {}: {} of {} servers have registered {} shards",
                    zone, registered_count, expected_count, shard_count);
}

Status check_region(const ClusterLayout& layout,
                    const std::vector<std::unique_ptr<ApiClient>>& clients) {
  const RegionSpec& region = layout.region;
  // This comes first, so that check_zone() sees the capacity of all shards.
  if (layout.options.get_server_shard_count() > 1) {
    for (const std::string& zone : region.list_zones()) {
      BULKHEAD_RETURN_IF_ERROR(check_shard_counts(layout, zone, *clients.front()));
    }
  }
  for (const auto& client : clients) {
    BULKHEAD_ASSIGN_OR_RETURN(status, client->call({"GET", "/v1/status"}));
    for (const json& zone : status.at("zones")) BULKHEAD_RETURN_IF_ERROR(check_zone(region, zone));
  }
  return {};
}

bool are_all_volumes_healthy(ApiClient& client) {
  const auto status = client.call({"GET", "/v1/status"});
  return status.ok() && std::ranges::all_of(status->at("zones"), [](const json& zone) {
           const json& summary = zone.at("summary");
           return !summary.is_null() && summary.at("degraded_count") == 0 &&
                  summary.at("unavailable_count") == 0;
         });
}

Status check_processes(const Supervisor& supervisor) {
  for (const ProcessSpec& process : supervisor.get_layout().region.processes) {
    BULKHEAD_RETURN_IF_ERROR(supervisor.check_running(process));
  }
  return {};
}

}  // namespace

Status wait_until_ready(const Supervisor& supervisor) {
  const auto& directory = supervisor.get_directory();
  BULKHEAD_ASSIGN_OR_RETURN(config, load_client_config(get_client_config_path(directory)));
  const auto scope = NamespaceScope::enter(config.network_namespace);
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  // Each instance serves a zone only after it has reached that zone itself.
  std::vector<std::unique_ptr<ApiClient>> clients;
  for (const std::string& address : config.api_addresses) {
    ClientConfig instance_config = config;
    instance_config.api_addresses = {address};
    BULKHEAD_ASSIGN_OR_RETURN(
        client,
        ApiClient::create(instance_config, {.timeout = std::chrono::seconds(2), .retry_count = 0}));
    clients.push_back(std::move(client));
  }

  Status process_status;
  Status region_status;
  const auto has_settled = [&] {
    process_status = check_processes(supervisor);
    region_status = check_region(supervisor.get_layout(), clients);
    return !process_status.ok() || region_status.ok();
  };
  if (!wait_until(kReadyTimeout, has_settled, kPollInterval)) {
    return make_error(
        StatusCode::kDeadlineExceeded, "the cluster is not ready after {}: {}\nSee the logs in {}.",
        format_duration(kReadyTimeout), get_message(region_status), (directory / "logs").string());
  }
  BULKHEAD_RETURN_IF_ERROR(process_status);
  wait_until(
      kRejoinTimeout, [&] { return are_all_volumes_healthy(*clients.front()); }, kPollInterval);
  return {};
}

}  // namespace bulkhead
