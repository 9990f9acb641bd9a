#include "placement/daemon.h"

#include "daemon/daemon.h"
#include "etcd/etcd_client.h"
#include "io/config_values.h"
#include "placement/metrics.h"

namespace bulkhead {
namespace {

struct PlacementConfig {
  PlacementOptions options;
  std::vector<std::string> etcd_addresses;
};

PlacementConfig read_placement_config(ConfigReader& config) {
  PlacementOptions options{.zone = config.get_string("zone"),
                           .address = read_address(config, "address")};
  options.recovery_budget = read_budget(config, "recovery_budget", options.recovery_budget);
  Duration& rebalance_delay = options.policy.rebalance_delay;
  rebalance_delay = config.get_duration("rebalance_delay", rebalance_delay);
  return {std::move(options), read_addresses(config, "etcd")};
}

}  // namespace

void check_placement_keys(ConfigReader& config) { read_placement_config(config); }

Status run_placement(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  auto [options, etcd_addresses] = read_placement_config(config);
  EtcdClientOptions etcd_options{.endpoints = etcd_addresses, .zone = options.zone};
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kPlacement, options.zone));
  options.name = daemon->get_name();
  etcd_options.tls = daemon->get_tls();

  EventLoop& loop = daemon->get_loop();
  const std::unique_ptr<Network> network = daemon->create_zone_network();
  EtcdClient etcd(loop, etcd_options);
  PlacementService service(loop, *network, etcd, std::move(options));
  BULKHEAD_RETURN_IF_ERROR(service.start());
  daemon->get_metrics().add_source(loop,
                                   std::bind_front(collect_placement_metrics, std::ref(service)));
  daemon->run([&] { service.stop([&] { loop.stop(); }); });
  return {};
}

}  // namespace bulkhead
