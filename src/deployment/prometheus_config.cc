#include "deployment/prometheus_config.h"

#include <nlohmann/json.hpp>

namespace bulkhead {
namespace {

using nlohmann::ordered_json;

ordered_json make_scrape_job(const RegionSpec& region, Role role) {
  ordered_json targets = ordered_json::array();
  for (const ProcessSpec* process : region.list_processes(role)) {
    if (process->metrics_port == 0) continue;
    ordered_json labels = {{"instance", process->name}};
    if (!process->zone.empty()) labels["zone"] = process->zone;
    targets.push_back(
        {{"targets", ordered_json::array({process->get_metrics_address()})}, {"labels", labels}});
  }
  ordered_json tls = {
      {"ca_file", "ca.pem"}, {"cert_file", "certificate.pem"}, {"key_file", "key.pem"}};
  if (role == Role::kAgent) tls["server_name"] = kAgentHostName;
  return {{"job_name", "bulkhead-" + std::string(get_role_name(role))},
          {"scheme", "https"},
          {"tls_config", tls},
          {"static_configs", targets}};
}

}  // namespace

// Prometheus reads YAML, of which JSON is a subset.
std::string render_prometheus_config(const RegionSpec& region) {
  ordered_json config = {{"global", {{"scrape_interval", "10s"}, {"evaluation_interval", "10s"}}},
                         {"rule_files", ordered_json::array({"alerts.yml"})}};
  for (const Role role :
       {Role::kServer, Role::kController, Role::kPlacement, Role::kApi, Role::kAgent}) {
    config["scrape_configs"].push_back(make_scrape_job(region, role));
  }
  return config.dump(2) + "\n";
}

std::string_view get_alert_rules() {
  return
#include "embedded/alerts.yml.inc"
      ;
}

}  // namespace bulkhead
