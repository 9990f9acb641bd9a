#include "server/daemon.h"

#include "daemon/daemon.h"
#include "server/disk_supervisor.h"
#include "server/server_config.h"

namespace bulkhead {

Status run_server(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  ServerOptions options = read_server_options(config);
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kServer, options.node.zone));
  options.node.server_name = daemon->get_name();
  options.node.create_relay_cipher = create_tls_cipher_factory(daemon->get_tls());
  for (DiskSpec& disk : options.disks) disk.zone = daemon->get_zone_identity();
  DiskSupervisor supervisor(*daemon, std::move(options));
  daemon->run([&supervisor] { supervisor.request_stop(); });
  return supervisor.get_result();
}

}  // namespace bulkhead
