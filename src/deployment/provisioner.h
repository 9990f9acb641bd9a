#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "api/token.h"
#include "api_client/client_config.h"
#include "deployment/edited_files.h"
#include "deployment/region.h"
#include "security/pki.h"

namespace bulkhead {

enum class CertificatePolicy { kIssueMissing, kReissue };

// Writes a region's credentials and configuration files:
//
//   pki/          the certificate authorities
//   token.key     signs API tokens
//   wrapping.key  wraps the keys of encrypted volumes
//   client.toml   an operator's client configuration
//   monitoring/   Prometheus's credentials and configuration, if metrics are on
//
// and, in the config_directory of each process, all that the process reads at its start.
class Provisioner {
 public:
  // Creates the certificate authorities and the keys that `directory` lacks, and copies the
  // wrapping keys to each API instance.
  static Result<Provisioner> open(const std::filesystem::path& directory, const RegionSpec& region);

  // Replaces the configuration file of each of `processes`.
  [[nodiscard]] Status provision_processes(const ProcessList& processes,
                                           CertificatePolicy policy) const;
  // Adds the API addresses, the CA and a new operator token to `config`.
  [[nodiscard]] Status write_client_config(ClientConfig config) const;

 private:
  Provisioner(std::filesystem::path directory, const RegionSpec& region, Pki pki, TokenKeys keys)
      : directory_(std::move(directory)),
        region_(region),
        pki_(std::move(pki)),
        token_keys_(std::move(keys)) {}

  [[nodiscard]] Status issue_certificate(const ProcessSpec& process) const;
  [[nodiscard]] Status provision_monitoring(CertificatePolicy policy) const;
  [[nodiscard]] Status issue_backup_credentials(const ProcessSpec& process,
                                                CertificatePolicy policy) const;
  [[nodiscard]] Status write_config(const ProcessSpec& process) const;

  std::filesystem::path directory_;
  const RegionSpec& region_;
  Pki pki_;
  TokenKeys token_keys_;
};

std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                      const ProcessSpec& process);
// The files without secrets that provision_processes() replaces.
GeneratedFiles render_generated_files(const RegionSpec& region, const ProcessList& processes);
std::filesystem::path get_client_config_path(const std::filesystem::path& directory);

}  // namespace bulkhead
