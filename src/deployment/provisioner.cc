#include "deployment/provisioner.h"

#include "api/backup_config.h"
#include "common/file_descriptor.h"
#include "common/files.h"
#include "common/parallel.h"
#include "deployment/config_files.h"
#include "deployment/prometheus_config.h"
#include "encryption/key_file.h"
#include "security/certificate.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

// The work is mostly waiting for fsync, which concurrent calls share.
constexpr std::size_t kMaxThreadCount = 64;

constexpr char kPrometheusConfigPath[] = "monitoring/prometheus.yml";
constexpr char kAlertRulesPath[] = "monitoring/alerts.yml";

bool has_metrics(const RegionSpec& region) {
  return std::ranges::any_of(region.processes, &ProcessSpec::metrics_port);
}

// A new CA would be trusted by none of the processes that are configured already.
Status check_issuers_exist(const fs::path& directory, const RegionSpec& region) {
  for (const ProcessSpec& process : region.processes) {
    const std::string scope = get_issuer_scope(process.role, process.zone);
    const fs::path path = directory / "pki" / (scope + ".crt");
    if (fs::exists(path) || !fs::exists(get_config_path(directory, process))) continue;
    return make_error(StatusCode::kNotFound,
                      "{} is missing, but that CA has issued the certificate of {}\nRestore it "
                      "from a backup, or from the ca.pem of a host.",
                      path.string(), process.name);
  }
  return {};
}

// The loss of a wrapping key loses data, so no copy is replaced by a file without its current key.
Status distribute_wrapping_keys(const fs::path& directory, const RegionSpec& region) {
  const fs::path path = directory / kKeyFileName;
  std::vector<fs::path> copy_paths;
  for (const ProcessSpec* process : region.list_processes(Role::kApi))
    copy_paths.push_back(get_config_path(directory, *process).parent_path() / kKeyFileName);
  const Result<KeyFile> keys = KeyFile::load(path);
  if (!absl::IsNotFound(keys.status())) BULKHEAD_RETURN_IF_ERROR(keys.status());
  for (const fs::path& copy_path : copy_paths) {
    if (!fs::exists(copy_path)) continue;
    BULKHEAD_ASSIGN_OR_RETURN(copy, KeyFile::load(copy_path));
    if (keys.ok() && keys->has_version(copy.get_current_version())) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{} lacks the current wrapping key of {}\nCopy that file's lines into it.",
                      path.string(), copy_path.string());
  }
  if (!keys.ok()) BULKHEAD_RETURN_IF_ERROR(KeyFile::add_key(path).status());
  BULKHEAD_ASSIGN_OR_RETURN(content, read_secret_file(path));
  for (const fs::path& copy_path : copy_paths) {
    if (read_file(copy_path).value_or("") == content) continue;
    BULKHEAD_RETURN_IF_ERROR(create_private_directory(copy_path.parent_path()));
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(copy_path, content));
  }
  return {};
}

}  // namespace

fs::path get_config_path(const fs::path& directory, const ProcessSpec& process) {
  return directory / process.config_directory / get_config_file_name(process.role);
}

GeneratedFiles render_generated_files(const RegionSpec& region, const ProcessList& processes) {
  GeneratedFiles files;
  for (const ProcessSpec* process : processes)
    files[get_config_path("", *process)] = render_config(region, *process);
  if (has_metrics(region)) {
    files[kPrometheusConfigPath] = render_prometheus_config(region);
    files[kAlertRulesPath] = get_alert_rules();
  }
  return files;
}

fs::path get_client_config_path(const fs::path& directory) { return directory / "client.toml"; }

Result<Provisioner> Provisioner::open(const fs::path& directory, const RegionSpec& region) {
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(directory));
  BULKHEAD_RETURN_IF_ERROR(check_issuers_exist(directory, region));
  BULKHEAD_ASSIGN_OR_RETURN(pki, Pki::open(directory / "pki", region.list_zones()));
  BULKHEAD_ASSIGN_OR_RETURN(token_keys, TokenKeys::load_or_create(directory / kTokenKeyFileName));
  BULKHEAD_RETURN_IF_ERROR(distribute_wrapping_keys(directory, region));
  return Provisioner(directory, region, std::move(pki), std::move(token_keys));
}

Status Provisioner::provision_processes(const ProcessList& processes,
                                        CertificatePolicy policy) const {
  const auto provision_process = [&](const ProcessSpec* process) {
    // The configuration file is written last, so it proves that the credentials are complete.
    if (policy == CertificatePolicy::kReissue ||
        !fs::exists(get_config_path(directory_, *process))) {
      BULKHEAD_RETURN_IF_ERROR(issue_certificate(*process));
    }
    BULKHEAD_RETURN_IF_ERROR(issue_backup_credentials(*process, policy));
    return write_config(*process);
  };
  BULKHEAD_RETURN_IF_ERROR(visit_in_parallel(processes, kMaxThreadCount, provision_process));
  return provision_monitoring(policy);
}

Status Provisioner::provision_monitoring(CertificatePolicy policy) const {
  if (!has_metrics(region_)) return {};
  const fs::path path = directory_ / kPrometheusConfigPath;
  if (policy == CertificatePolicy::kReissue || !fs::exists(path)) {
    BULKHEAD_RETURN_IF_ERROR(
        pki_.issue_credentials({Role::kMonitor, "", "prometheus"}, {}, path.parent_path())
            .status());
  }
  BULKHEAD_RETURN_IF_ERROR(write_file_atomically(directory_ / kAlertRulesPath, get_alert_rules(),
                                                 FileAccess::kWorldReadable));
  return write_file_atomically(path, render_prometheus_config(region_), FileAccess::kWorldReadable);
}

Status Provisioner::issue_certificate(const ProcessSpec& process) const {
  std::vector<std::string> hosts{process.host};
  // etcd checks a peer's source address against its certificate, and every connection to a
  // loopback address comes from 127.0.0.1.
  if (process.host.starts_with("127.")) hosts.emplace_back("127.0.0.1");
  return pki_
      .issue_credentials({process.role, process.zone, process.name}, hosts,
                         get_config_path(directory_, process).parent_path())
      .status();
}

Status Provisioner::issue_backup_credentials(const ProcessSpec& process,
                                             CertificatePolicy policy) const {
  const fs::path directory =
      get_config_path(directory_, process).parent_path() / kBackupCredentialsDirectory;
  if (process.role != Role::kApi ||
      (policy != CertificatePolicy::kReissue && fs::exists(directory / "certificate.pem")))
    return {};
  return pki_.issue_credentials({Role::kAgent, "", process.name}, {}, directory).status();
}

Status Provisioner::write_config(const ProcessSpec& process) const {
  const fs::path path = get_config_path(directory_, process);
  if (process.role == Role::kApi) {
    BULKHEAD_ASSIGN_OR_RETURN(keys, read_secret_file(directory_ / kTokenKeyFileName));
    BULKHEAD_RETURN_IF_ERROR(write_file_atomically(path.parent_path() / kTokenKeyFileName, keys));
  }
  return write_file_atomically(path, render_config(region_, process), FileAccess::kWorldReadable);
}

Status Provisioner::write_client_config(ClientConfig config) const {
  config.api_addresses = region_.list_addresses(Role::kApi, "");
  config.ca = pki_.get_region_ca_path();
  config.token = token_keys_.issue_token(
      {.id = generate_token_id(),
       .tenant = "operator",
       .is_operator = true,
       .expires_at = std::chrono::system_clock::now() + Pki::kDefaultValidity});
  return write_file_atomically(get_client_config_path(directory_), render_client_config(config));
}

}  // namespace bulkhead
