#include "daemon/daemon.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>

#include "common/descriptor_limit.h"
#include "common/volume_id.h"
#include "daemon/logging.h"
#include "io/ring.h"
#include "io/threaded_network.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxPendingLogBytes = kMiB;

Result<FileDescriptor> redirect_signals() {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "signalfd failed");
  return descriptor;
}

}  // namespace

Result<std::unique_ptr<Daemon>> Daemon::create(ConfigReader& config, Role role,
                                               std::string_view zone) {
  auto daemon = std::make_unique<Daemon>();
  BULKHEAD_ASSIGN_OR_RETURN(daemon_config, DaemonConfig::load(config, role, zone));
  daemon->config_ = std::move(daemon_config);
  daemon->log_writer_ = std::make_shared<BackgroundWriter>(
      apply_log_format(create_descriptor_sink(STDERR_FILENO)), kMaxPendingLogBytes);
  spdlog::set_default_logger(create_logger(daemon->get_name(), daemon->log_writer_));
  spdlog::set_level(daemon->config_.log_level);
  if (!zone.empty()) set_logged_zone(zone);
  raise_descriptor_limit();
  BULKHEAD_ASSIGN_OR_RETURN(signals, redirect_signals());
  daemon->signals_ = std::move(signals);
  BULKHEAD_ASSIGN_OR_RETURN(context, daemon->create_io_context());
  daemon->main_ = std::move(context);
  BULKHEAD_RETURN_IF_ERROR(daemon->start_metrics(daemon->config_.metrics_address));
  daemon->watch_signals();
  return daemon;
}

Daemon::~Daemon() {
  if (log_writer_) log_writer_->flush();
}

void Daemon::run(Callback on_stop) {
  on_stop_ = std::move(on_stop);
  main_.loop->run();
}

void Daemon::exit_immediately(std::string_view cause) const {
  spdlog::error("{}", cause);
  if (log_writer_) log_writer_->flush();
  std::_Exit(EXIT_FAILURE);
}

Result<IoContext> Daemon::create_io_context() const {
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create(config_.loop_options));
  std::unique_ptr<Network> network = create_tcp_network(*loop, config_.tls, config_.encryption);
  return IoContext{std::move(loop), std::move(network)};
}

std::unique_ptr<Network> Daemon::create_zone_network() const {
  return create_threaded_network(*main_.loop, config_.tls, config_.encryption);
}

Status Daemon::start_metrics(const std::string& address) {
  metrics_ = std::make_unique<MetricsEndpoint>(*main_.loop);
  metrics_->add_source(
      *main_.loop, [this, started_at = main_.loop->get_wall_time()](MetricSet& metrics) {
        metrics.add_gauge("start_timestamp_seconds", "When the process started.",
                          to_seconds(started_at.time_since_epoch()));
        metrics.add_gauge("certificate_expiry_timestamp_seconds",
                          "When the certificate that the process has loaded expires.",
                          to_seconds(config_.tls->get_expiry().time_since_epoch()));
        metrics.add_counter("log_dropped_lines_total",
                            "Log lines that were dropped because standard error did not take them.",
                            log_writer_->get_dropped_count());
      });
  return address.empty() ? Status() : metrics_->listen(address, config_.tls);
}

void Daemon::watch_signals() {
  main_.loop->get_ring().start_poll(signals_.get(), POLLIN, [this](int, std::uint32_t) {
    signalfd_siginfo information{};
    while (::read(signals_.get(), &information, sizeof(information)) > 0) {
      handle_signal(static_cast<int>(information.ssi_signo));
    }
    watch_signals();
  });
}

void Daemon::handle_signal(int signal_number) {
  if (signal_number == SIGHUP) {
    const Status status = config_.tls->reload();
    if (status.ok()) return spdlog::info("reloaded the TLS files");
    return spdlog::error("kept the previous TLS files: {}", get_message(status));
  }
  spdlog::info("stopping on {}", signal_number == SIGINT ? "SIGINT" : "SIGTERM");
  Callback on_stop = std::exchange(on_stop_, nullptr);
  on_stop ? on_stop() : main_.loop->stop();
}

}  // namespace bulkhead
