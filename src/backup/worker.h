#pragma once

#include "common/status.h"

namespace bulkhead::backup {

// The main function of the process that the API starts for a job. See pb::BackupWorkerInput.
Status run_worker();

}  // namespace bulkhead::backup
