#include "daemon/daemon.h"

#include <absl/strings/ascii.h>
#include <poll.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "common/descriptor_limit.h"
#include "common/names.h"
#include "common/volume_id.h"
#include "daemon/logging.h"
#include "io/config_values.h"
#include "io/ring.h"
#include "io/threaded_network.h"

namespace bulkhead {
namespace {

constexpr Duration kMaxBusyPollLimit = std::chrono::milliseconds(10);

std::string read_keyword(ConfigReader& config, std::string_view key, std::string default_value) {
  return absl::AsciiStrToLower(
      absl::StripAsciiWhitespace(config.get_string(key, std::move(default_value))));
}

Encryption read_encryption(ConfigReader& config) {
  const std::string value = read_keyword(config, "tls.encryption", "between-machines");
  if (value == "between-machines") return Encryption::kBetweenMachines;
  if (value != "always") {
    config.reject_value("tls.encryption", R"(must be "between-machines" or "always")");
  }
  return Encryption::kAlways;
}

spdlog::level::level_enum read_log_level(ConfigReader& config) {
  // An unknown name maps to "off".
  const auto level = spdlog::level::from_str(read_keyword(config, "log_level", "info"));
  if (level == spdlog::level::off) {
    config.reject_value("log_level", R"(must be "debug", "info", "warning" or "error")");
  }
  return level;
}

Status check_identity(const TlsContext& tls, const TlsFiles& files, Role role,
                      std::string_view zone) {
  const std::optional<Identity> identity = tls.get_identity();
  if (identity && identity->role == role && identity->zone == zone) return {};
  return make_error(
      StatusCode::kInvalidArgument, "the certificate {} proves {}; issue one for role {}{}{}",
      files.certificate.string(), identity ? format_identity(*identity) : "no Bulkhead identity",
      get_role_name(role), zone.empty() ? "" : " in zone ", zone);
}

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
  daemon->name_ = config.get_string("name");
  if (!is_plain_name(daemon->name_)) {
    config.reject_value("name", "must consist of letters, digits, '-', '.' and '_'");
  }
  const TlsFiles files{config.get_path("tls.ca"), config.get_path("tls.certificate"),
                       config.get_path("tls.key")};
  daemon->encryption_ = read_encryption(config);
  const spdlog::level::level_enum log_level = read_log_level(config);
  const std::string metrics_address =
      config.has_key("metrics_address") ? read_address(config, "metrics_address") : "";
  Duration& busy_poll_limit = daemon->loop_options_.busy_poll_limit;
  busy_poll_limit = config.get_duration("busy_poll", busy_poll_limit);
  if (busy_poll_limit > kMaxBusyPollLimit) config.reject_value("busy_poll", "must be at most 10ms");
  BULKHEAD_RETURN_IF_ERROR(config.finish());

  BULKHEAD_ASSIGN_OR_RETURN(tls, TlsContext::load(files));
  BULKHEAD_RETURN_IF_ERROR(check_identity(*tls, files, role, zone));
  // The controller takes a second disk under one name for a replacement, and retires the first.
  if (const std::string name = tls->get_identity()->name;
      role == Role::kServer && name != daemon->name_) {
    return make_error(StatusCode::kInvalidArgument,
                      "name is {}, but the certificate {} is that of server {}; give each server "
                      "its own name and certificate",
                      daemon->name_, files.certificate.string(), name);
  }
  daemon->tls_ = std::move(tls);

  spdlog::set_default_logger(
      create_logger(daemon->name_, std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_level(log_level);
  if (!zone.empty()) set_logged_zone(zone);
  raise_descriptor_limit();
  BULKHEAD_ASSIGN_OR_RETURN(signals, redirect_signals());
  daemon->signals_ = std::move(signals);
  BULKHEAD_ASSIGN_OR_RETURN(context, daemon->create_io_context());
  daemon->main_ = std::move(context);
  BULKHEAD_RETURN_IF_ERROR(daemon->start_metrics(metrics_address));
  daemon->watch_signals();
  return daemon;
}

void Daemon::run(Callback on_stop) {
  on_stop_ = std::move(on_stop);
  main_.loop->run();
}

Result<IoContext> Daemon::create_io_context() const {
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create(loop_options_));
  std::unique_ptr<Network> network = create_tcp_network(*loop, tls_, encryption_);
  return IoContext{std::move(loop), std::move(network)};
}

std::unique_ptr<Network> Daemon::create_zone_network() const {
  return create_threaded_network(*main_.loop, tls_, encryption_);
}

Status Daemon::start_metrics(const std::string& address) {
  metrics_ = std::make_unique<MetricsEndpoint>(*main_.loop);
  metrics_->add_source(
      *main_.loop, [this, started_at = main_.loop->get_wall_time()](MetricSet& metrics) {
        metrics.add_gauge("start_timestamp_seconds", "When the process started.",
                          to_seconds(started_at.time_since_epoch()));
        metrics.add_gauge("certificate_expiry_timestamp_seconds",
                          "When the certificate that the process has loaded expires.",
                          to_seconds(tls_->get_expiry().time_since_epoch()));
      });
  return address.empty() ? Status() : metrics_->listen(address, tls_);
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
    const Status status = tls_->reload();
    if (status.ok()) return spdlog::info("reloaded the TLS files");
    return spdlog::error("kept the previous TLS files: {}", get_message(status));
  }
  spdlog::info("stopping on {}", signal_number == SIGINT ? "SIGINT" : "SIGTERM");
  Callback on_stop = std::exchange(on_stop_, nullptr);
  on_stop ? on_stop() : main_.loop->stop();
}

}  // namespace bulkhead
