#pragma once

#include <filesystem>

#include "api/backup_jobs.h"
#include "common/config_reader.h"

namespace bulkhead {

// Relative to the API's configuration file. It has an agent's TLS files, for the backup workers.
inline constexpr char kBackupCredentialsDirectory[] = "backup-credentials";

// Reads `backup_stores` and `max_backup_jobs`. The result has no `start_worker`.
BackupJobOptions read_backup_options(ConfigReader& config);

}  // namespace bulkhead
