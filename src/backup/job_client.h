#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "api_client/api_client.h"
#include "backup/transfer.h"
#include "protocol/backup_job.pb.h"

namespace bulkhead::backup {

// Like run_request(), but the API runs `request` on its store `store_name`, so the caller needs
// only a token. It starts the job again if its API instance restarts or fails.
Result<nlohmann::json> run_request_in_region(ApiClient& api, const std::string& store_name,
                                             const pb::BackupRequest& request,
                                             const ProgressHandler& on_progress = {});

}  // namespace bulkhead::backup
