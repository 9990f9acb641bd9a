#include "placement/daemon.h"

#include "daemon/daemon.h"
#include "etcd/etcd_client.h"
#include "io/config_values.h"
#include "placement/metrics.h"

namespace bulkhead {

Status run_placement(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  PlacementOptions options{.zone = config.get_string("zone"),
                           .address = read_address(config, "address")};
  options.recovery_budget = read_budget(config, "recovery_budget", options.recovery_budget);
  Duration& rebalance_delay = options.policy.rebalance_delay;
  rebalance_delay = config.get_duration("rebalance_delay", rebalance_delay);
  EtcdClientOptions etcd_options{.endpoints = read_addresses(config, "etcd"), .zone = options.zone};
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
