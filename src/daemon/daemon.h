#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/config_reader.h"
#include "common/file_descriptor.h"
#include "common/status.h"
#include "daemon/background_writer.h"
#include "daemon/daemon_config.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "io/tcp_network.h"
#include "metrics/metrics_endpoint.h"
#include "security/tls_context.h"

namespace bulkhead {

// An event loop and its network, for one thread.
struct IoContext {
  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<Network> network;
};

// The process setup that all daemons share:
//
//   BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
//   const std::string zone = config.get_string("zone");  // And the role's other keys.
//   BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kController, zone));
//   Controller controller(daemon->get_loop(), daemon->get_network(), ...);
//   daemon->run();
class Daemon {
 public:
  // Loads the DaemonConfig, sets up logging, raises the descriptor limit and blocks the signals
  // that run() handles, so call it before starting threads.
  static Result<std::unique_ptr<Daemon>> create(ConfigReader& config, Role role,
                                                std::string_view zone = {});
  ~Daemon();

  // Runs the main loop until it is stopped. SIGTERM or SIGINT calls `on_stop`, which must lead to
  // get_loop().stop(); without `on_stop`, or on a second signal, the loop stops at once. SIGHUP
  // reloads the TLS files.
  void run(Callback on_stop = {});
  // Logs `cause` and exits with a failure, without joining any thread. Thread-safe.
  [[noreturn]] void exit_immediately(std::string_view cause) const;

  // For an additional thread, which calls loop->run().
  [[nodiscard]] Result<IoContext> create_io_context() const;
  // For a main loop that all of a zone's servers connect to.
  [[nodiscard]] std::unique_ptr<Network> create_zone_network() const;

  [[nodiscard]] EventLoop& get_loop() { return *main_.loop; }
  [[nodiscard]] Network& get_network() { return *main_.network; }
  [[nodiscard]] const std::shared_ptr<TlsContext>& get_tls() const { return config_.tls; }
  [[nodiscard]] const std::string& get_name() const { return config_.name; }
  // Zero for a regional role.
  [[nodiscard]] const ZoneIdentity& get_zone_identity() const { return config_.zone_identity; }
  // It listens only if metrics_address is configured.
  [[nodiscard]] MetricsEndpoint& get_metrics() { return *metrics_; }

 private:
  Status start_metrics(const std::string& address);
  void watch_signals();
  void handle_signal(int signal_number);

  DaemonConfig config_;
  std::shared_ptr<BackgroundWriter> log_writer_;
  FileDescriptor signals_;
  IoContext main_;
  std::unique_ptr<MetricsEndpoint> metrics_;
  Callback on_stop_;
};

}  // namespace bulkhead
