#include "controller/daemon.h"

#include <deque>

#include "controller/state/etcd_keys.h"
#include "controller/status/metrics.h"
#include "daemon/daemon.h"
#include "etcd/etcd_client.h"
#include "etcd/member_monitor.h"
#include "io/config_values.h"

namespace bulkhead {
namespace {

struct ControllerConfig {
  ControllerOptions options;
  std::vector<std::string> etcd_addresses;
};

ControllerConfig read_controller_config(ConfigReader& config) {
  return {{.zone = config.get_string("zone"),
           .address = read_address(config, "address"),
           .placement_addresses = read_addresses(config, "placements")},
          read_addresses(config, "etcd")};
}

}  // namespace

void check_controller_keys(ConfigReader& config) { read_controller_config(config); }

Status run_controller(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  auto [options, etcd_addresses] = read_controller_config(config);
  EtcdClientOptions etcd_options{.endpoints = etcd_addresses, .zone = options.zone};
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kController, options.zone));
  options.name = daemon->get_name();
  options.zone_identity = to_wire_identity(daemon->get_zone_identity());
  etcd_options.tls = daemon->get_tls();

  EventLoop& loop = daemon->get_loop();
  const std::unique_ptr<Network> network = daemon->create_zone_network();
  EtcdClient etcd(loop, etcd_options);
  Controller controller(loop, *network, etcd, std::move(options));
  BULKHEAD_RETURN_IF_ERROR(controller.start());
  daemon->get_metrics().add_source(
      loop, std::bind_front(collect_controller_metrics, std::cref(controller)));
  std::deque<EtcdMemberMonitor> etcd_monitors;
  for (const std::string& endpoint : etcd_options.endpoints) {
    const EtcdMemberMonitor& monitor = etcd_monitors.emplace_back(
        loop, EtcdClientOptions{{endpoint}, etcd_options.tls, etcd_options.zone},
        std::bind_front(&Controller::post_notice, &controller, "etcd " + endpoint));
    daemon->get_metrics().add_source(
        loop, std::bind_front(&EtcdMemberMonitor::collect_metrics, &monitor));
  }
  daemon->run([&] { controller.stop([&] { loop.stop(); }); });
  return {};
}

}  // namespace bulkhead
