#pragma once

#include "api/backup_jobs.h"
#include "io/event_loop.h"

namespace bulkhead {

// Runs this program's `backup run-worker`, so that a job's processor time, memory and faults stay
// out of the API's process. The caller ignores SIGCHLD, so that the kernel reaps the workers.
Result<std::unique_ptr<BackupWorker>> start_backup_process(EventLoop& loop,
                                                           const pb::BackupWorkerInput& input,
                                                           BackupWorker::Handlers handlers);

}  // namespace bulkhead
