#include "server/daemon.h"

#include <condition_variable>
#include <thread>

#include "daemon/daemon.h"
#include "server/disk_supervisor.h"
#include "server/server_config.h"

namespace bulkhead {
namespace {

constexpr std::chrono::seconds kStopTimeout(8);

// A shard's thread ends only once the disk has answered its requests, which a hung disk never does.
// Exiting without them is as safe as a crash.
void enforce_stop_timeout(const std::stop_token& token, const Daemon& daemon) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, token, kStopTimeout, [] { return false; });
  if (token.stop_requested()) return;
  daemon.exit_immediately(fmt::format(
      "exiting without a clean stop: a disk has not answered within {} s", kStopTimeout.count()));
}

}  // namespace

Status run_server(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  ServerOptions options = read_server_options(config);
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kServer, options.node.zone));
  options.node.server_name = daemon->get_name();
  options.node.create_relay_cipher = create_tls_cipher_factory(daemon->get_tls());
  for (DiskSpec& disk : options.disks) disk.zone = daemon->get_zone_identity();
  std::jthread stop_watchdog;  // It also covers the supervisor's destructor.
  DiskSupervisor supervisor(*daemon, std::move(options));
  daemon->run([&] {
    stop_watchdog = std::jthread(enforce_stop_timeout, std::cref(*daemon));
    supervisor.request_stop();
  });
  return supervisor.get_result();
}

}  // namespace bulkhead
