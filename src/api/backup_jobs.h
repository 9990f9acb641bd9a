#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "api/token.h"
#include "common/status.h"
#include "io/runtime.h"
#include "protocol/backup_job.pb.h"

namespace bulkhead {

// Runs one job. Destroying it ends the work, and no handler runs afterwards.
class BackupWorker {
 public:
  // Both receive JSON text, and neither runs from inside a call.
  struct Handlers {
    absl::AnyInvocable<void(std::string)> on_progress;
    absl::AnyInvocable<void(Result<std::string>)> on_done;  // May destroy the worker.
  };

  virtual ~BackupWorker() = default;
};

struct BackupJobOptions {
  std::map<std::string, pb::BackupStoreConfig> stores;
  // Of running jobs in each zone, of those without a zone, and of listings. One tenant gets a
  // quarter.
  std::size_t max_job_count = 8;
  // Receives the request, the store and the token. Required if there are stores.
  absl::AnyInvocable<Result<std::unique_ptr<BackupWorker>>(pb::BackupWorkerInput,
                                                           BackupWorker::Handlers)>
      start_worker;
};

struct BackupCall {
  std::string store_name;
  pb::BackupRequest request;
  TokenClaims claims;
  std::string token;
  std::string idempotency_key;
  std::string zone;  // Of the volume that the job reads or writes. Empty if it uses only the store.
};

struct BackupJob {
  std::string id;
  BackupCall call;
  WallTime started_at;
  std::string progress;                                    // JSON, or empty.
  Result<std::string> result = "null";                     // JSON.
  std::unique_ptr<BackupWorker> worker;                    // Null once the job has ended.
  absl::AnyInvocable<void(Result<std::string>)> on_ended;  // Of a listing, or a schedule's job.
};

// The backup jobs of one API instance. They are only in memory, because the store and the volume
// have all that a repeated call needs to resume one.
class BackupJobs {
 public:
  static constexpr std::size_t kMaxEndedJobCount = 1000;

  BackupJobs(Runtime& runtime, BackupJobOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  [[nodiscard]] std::vector<std::string> list_store_names() const;
  [[nodiscard]] Status check_store_name(const std::string& name) const;
  [[nodiscard]] std::size_t get_max_job_count() const { return options_.max_job_count; }
  // The job of an equal call with the same idempotency key, whichever snapshot it found, or null.
  [[nodiscard]] const BackupJob* find_repeated_job(const BackupCall& call) const;
  // Returns the job of an equal call instead, if that is running or has the same idempotency key.
  Result<const BackupJob*> start_job(BackupCall call);
  // Returns the job's id. It counts against no limit, because the controller bounds the claims.
  Result<std::string> start_scheduled_job(BackupCall call,
                                          absl::AnyInvocable<void(Result<std::string>)> on_ended);
  // Ends the running job of an equal call if `is_token_ended` holds for its claims, and releases
  // its idempotency key, so that `call` resumes the work with its own token.
  void end_job_of_ended_token(const BackupCall& call,
                              absl::FunctionRef<bool(const TokenClaims&)> is_token_ended);
  // Adds a job that has ended with `error`, without a worker.
  const BackupJob* add_failed_job(BackupCall call, const Status& error);
  // Unless it fails, `on_listed` runs once, by `deadline`.
  Status start_listing(BackupCall call, Time deadline,
                       absl::AnyInvocable<void(Result<std::string>)> on_listed);
  // An operator sees all jobs, and a tenant those of its tokens. Oldest first.
  [[nodiscard]] std::vector<const BackupJob*> list_jobs(const TokenClaims& claims) const;
  [[nodiscard]] Result<const BackupJob*> find_job(const TokenClaims& claims,
                                                  const std::string& id) const;
  // Does nothing if the job has ended.
  void end_job(const std::string& id, Result<std::string> result);

 private:
  struct EndedJob {
    std::string id;
    Time ended_at;
  };

  [[nodiscard]] Status check_capacity(const BackupCall& call) const;
  Result<BackupJob*> add_job(BackupCall call);
  std::string draw_job_id();
  BackupJob& insert_job(const std::string& id, BackupCall call);
  // Never erases `job`.
  void record_result(BackupJob& job, Result<std::string> result);
  bool evict_result();

  Runtime& runtime_;
  BackupJobOptions options_;
  std::map<std::string, BackupJob> jobs_;
  std::map<std::string, std::deque<EndedJob>> ended_jobs_by_tenant_;
  std::size_t ended_count_ = 0;
};

}  // namespace bulkhead
