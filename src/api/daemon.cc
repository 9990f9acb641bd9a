#include "api/daemon.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "api/audit_log.h"
#include "api/backup_config.h"
#include "api/backup_process.h"
#include "api/metrics.h"
#include "api/request_scheduler.h"
#include "api/service.h"
#include "common/names.h"
#include "daemon/daemon.h"
#include "http/threaded_server.h"
#include "io/config_values.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxBodySize = 8 * kKiB;
constexpr Duration kKeyReloadInterval = std::chrono::seconds(1);

std::int64_t choose_thread_count() {
  return std::clamp<std::int64_t>(std::thread::hardware_concurrency() / 2, 1, 8);
}

std::vector<ZoneAddresses> read_zones(ConfigReader& config) {
  std::vector<ZoneAddresses> zones;
  for (const std::string& name : config.list_keys("zones")) {
    const std::string table = "zones." + name;
    config.check_value(table, check_name("zone", name));
    zones.push_back({name, read_addresses(config, table + ".controllers"),
                     read_addresses(config, table + ".placements")});
  }
  if (zones.empty())
    config.reject_value("zones", "at least one table such as [zones.a] is required");
  return zones;
}

// Applies changes of the key files, so that keys are rotated without a restart.
class KeyReloader {
 public:
  KeyReloader(Runtime& runtime, std::filesystem::path path, ApiService& service)
      : path_(std::move(path)), service_(service), timer_(runtime) {
    reload_keys();
  }

 private:
  void reload_keys() {
    Result<TokenKeys> keys = TokenKeys::load(path_);
    if (keys.ok() && *keys != service_.get_keys()) {
      spdlog::info("loaded new token keys from {}", path_.string());
      service_.set_keys(*keys);
    } else if (!keys.ok() && keys.status() != last_status_) {
      spdlog::error("keeping the previous token keys: {}", get_message(keys.status()));
    }
    last_status_ = keys.status();
    // A region without encrypted volumes needs no such file.
    service_.get_key_service().load_key_file().IgnoreError();
    timer_.start(kKeyReloadInterval, [this] { reload_keys(); });
  }

  std::filesystem::path path_;
  ApiService& service_;
  Status last_status_;
  Timer timer_;
};

struct ApiConfig {
  std::string address;
  std::filesystem::path key_path;
  std::optional<std::filesystem::path> audit_path;
  std::optional<std::filesystem::path> state_directory;
  KeyProviderConfig key_providers;
  ApiOptions options;
  std::size_t thread_count = 0;
};

ApiConfig read_api_config(ConfigReader& config) {
  ApiConfig result{.address = read_address(config, "address"),
                   .key_path = config.get_path("token_key")};
  if (config.has_key("audit_log")) result.audit_path = config.get_path("audit_log");
  if (config.has_key("state_directory"))
    result.state_directory = config.get_path("state_directory");
  result.key_providers = read_key_provider_config(config);
  result.key_providers.state_directory = result.state_directory;
  ApiOptions& options = result.options;
  options.zones = read_zones(config);
  options.backups = read_backup_options(config);
  options.max_connection_count = config.get_integer(
      "max_connections", 16, 1'000'000, static_cast<std::int64_t>(options.max_connection_count));
  result.thread_count = config.get_integer("connection_threads", 1, 64, choose_thread_count());
  return result;
}

}  // namespace

void check_api_keys(ConfigReader& config) { read_api_config(config); }

Status run_api(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  ApiConfig api = read_api_config(config);
  ApiOptions& options = api.options;
  const std::size_t max_connection_count = options.max_connection_count;

  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kApi));
  BULKHEAD_ASSIGN_OR_RETURN(keys, TokenKeys::load(api.key_path));
  BULKHEAD_ASSIGN_OR_RETURN(audit_log, AuditLog::open(api.audit_path));
  options.write_audit_record = [&](const std::string& record) { audit_log.write_record(record); };
  BULKHEAD_ASSIGN_OR_RETURN(key_service, KeyService::create(daemon->get_loop(), api.key_providers));
  options.key_service = std::move(key_service);
  std::signal(SIGCHLD, SIG_IGN);  // The kernel reaps the backup workers.
  options.backups.start_worker = [&](pb::BackupWorkerInput input, BackupWorker::Handlers handlers) {
    input.set_api_address(api.address);
    input.set_ca_path(daemon->get_tls()->get_files().ca);
    input.set_credentials_directory(config.resolve_path(kBackupCredentialsDirectory));
    return start_backup_process(daemon->get_loop(), input, std::move(handlers));
  };

  ApiService service(daemon->get_loop(), daemon->get_network(), keys, std::move(options));
  if (api.state_directory) {
    BULKHEAD_RETURN_IF_ERROR(service.get_revocations().attach_file(
        std::make_unique<RevocationFile>(daemon->get_loop(), *api.state_directory)));
  } else {
    spdlog::warn(
        "state_directory is not set, so a restore of etcd can revive revoked tokens, and a "
        "replaced key file loses its keys");
  }
  const KeyReloader key_reloader(daemon->get_loop(), api.key_path, service);
  RequestScheduler scheduler(daemon->get_loop(), service.get_zones(),
                             std::bind_front(&ApiService::resolve_tenant, &service),
                             std::bind_front(&ApiService::handle_request, &service));
  const HttpServerOptions server_options = {
      .address = api.address,
      .tls = daemon->get_tls(),
      .max_connection_count = max_connection_count,
      .max_body_size = kMaxBodySize,
      .make_error_response = [](int status, const std::string& cause) {
        return make_error_response(make_http_error(status, cause));
      }};
  BULKHEAD_ASSIGN_OR_RETURN(
      server, listen_on_threads(daemon->get_loop(), server_options, api.thread_count,
                                std::bind_front(&RequestScheduler::submit_request, &scheduler)));
  daemon->get_metrics().add_source(daemon->get_loop(), [&](MetricSet& metrics) {
    collect_api_metrics(service, metrics);
    metrics.add_gauge("api_connections", "Open client connections.",
                      server->get_connection_count());
  });
  spdlog::info("serving the API on {}", server->get_address());
  daemon->run();
  return {};
}

}  // namespace bulkhead
