#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "api_client/api_client.h"
#include "backup/transfer.h"
#include "protocol/backup_job.pb.h"
#include "security/pki.h"

namespace bulkhead::backup {

// The files of a directory that Pki::issue_credentials() has written.
inline TlsFiles list_tls_files(const std::filesystem::path& directory) {
  return {directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"};
}

struct LocalContext {
  std::string url;
  S3Options s3_options;
  // CREATE and RESTORE need both. Without `api`, the other actions reach every tenant's backups.
  ApiClient* api = nullptr;
  TlsFiles agent_credentials;
  TransferOptions transfer;      // The rate limit is that of the request.
  bool may_create_store = true;  // Whether CREATE makes a missing directory.
};

// Runs `request` in this process. The result is that of BackupJob in docs/openapi.yaml, or a
// BackupList.
Result<nlohmann::json> run_request(const pb::BackupRequest& request, const LocalContext& context);

}  // namespace bulkhead::backup
