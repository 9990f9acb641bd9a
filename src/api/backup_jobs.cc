#include "api/backup_jobs.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/errors.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

constexpr std::size_t kRetainedResultCount = 16;  // Of each tenant.
constexpr Duration kMinResultLifetime = std::chrono::minutes(1);

bool is_listing(const BackupCall& call) { return call.request.action() == pb::BackupRequest::LIST; }

bool is_job_visible(const BackupJob& job, const TokenClaims& claims) {
  return !is_listing(job.call) && (claims.is_operator || (!job.call.claims.is_operator &&
                                                          job.call.claims.tenant == claims.tenant));
}

bool is_scheduled(const BackupCall& call) { return !call.request.schedule_id().empty(); }

// Without the fields that may differ between repetitions.
std::string serialize_parameters(pb::BackupRequest request) {
  request.clear_content_id();
  request.clear_keep_count();
  request.clear_schedule_revision();
  return request.SerializeAsString();
}

bool have_same_parameters(const BackupCall& first, const BackupCall& call) {
  return call.claims.tenant == first.claims.tenant &&
         call.claims.is_operator == first.claims.is_operator &&
         call.store_name == first.store_name &&
         serialize_parameters(call.request) == serialize_parameters(first.request);
}

// Equal on every instance for the repetitions of a call.
std::string derive_request_id(const BackupCall& call) {
  if (call.idempotency_key.empty()) return "";
  return absl::BytesToHexString(compute_sha256(
      fmt::format("{}\n{}\n{}\n{}\n{}", call.claims.is_operator, call.claims.tenant,
                  call.store_name, call.idempotency_key, serialize_parameters(call.request))));
}

}  // namespace

std::vector<std::string> BackupJobs::list_store_names() const {
  std::vector<std::string> names;
  names.reserve(options_.stores.size());
  for (const auto& [name, store] : options_.stores) names.push_back(name);
  return names;
}

Status BackupJobs::check_store_name(const std::string& name) const {
  if (options_.stores.contains(name)) return {};
  return make_error(StatusCode::kNotFound, "backup store '{}' does not exist; the stores are [{}]",
                    name, fmt::join(list_store_names(), ", "));
}

const BackupJob* BackupJobs::find_repeated_job(const BackupCall& call) const {
  if (call.idempotency_key.empty()) return nullptr;
  for (const auto& [id, job] : jobs_) {
    // A repetition on another instance may have fenced this restore, and then completed it.
    if (call.request.action() == pb::BackupRequest::RESTORE && !job.result.ok() &&
        !absl::IsCancelled(job.result.status()))
      continue;
    if (job.call.idempotency_key == call.idempotency_key && have_same_parameters(job.call, call))
      return &job;
  }
  return nullptr;
}

Result<const BackupJob*> BackupJobs::start_job(BackupCall call) {
  if (const BackupJob* job = find_repeated_job(call)) return job;
  for (const auto& [id, job] : jobs_) {
    if (job.worker != nullptr && have_same_parameters(job.call, call) &&
        job.call.request.content_id() == call.request.content_id())
      return &job;
  }
  return add_job(std::move(call));
}

Result<std::string> BackupJobs::start_scheduled_job(
    BackupCall call, absl::AnyInvocable<void(Result<std::string>)> on_ended) {
  // Every job for a snapshot then finds the same backup, also after the retention has changed.
  call.idempotency_key = call.request.schedule_id();
  BULKHEAD_ASSIGN_OR_RETURN(job, add_job(std::move(call)));
  job->on_ended = std::move(on_ended);
  return job->id;
}

void BackupJobs::end_job_of_ended_token(
    const BackupCall& call, absl::FunctionRef<bool(const TokenClaims&)> is_token_ended) {
  for (auto& [id, job] : jobs_) {
    if (job.worker == nullptr || !have_same_parameters(job.call, call) ||
        !is_token_ended(job.call.claims))
      continue;
    job.call.idempotency_key.clear();
    return record_result(
        job,
        make_error(
            StatusCode::kUnauthenticated,
            "token {} is revoked or has expired, and a call with another token resumes the job",
            job.call.claims.id));
  }
}

const BackupJob* BackupJobs::add_failed_job(BackupCall call, const Status& error) {
  BackupJob& job = insert_job(draw_job_id(), std::move(call));
  record_result(job, error);
  return &job;
}

Status BackupJobs::start_listing(BackupCall call, Time deadline,
                                 absl::AnyInvocable<void(Result<std::string>)> on_listed) {
  BULKHEAD_ASSIGN_OR_RETURN(job, add_job(std::move(call)));
  auto timer = std::make_unique<Timer>(runtime_);
  timer->start(deadline - runtime_.get_time(), [this, id = job->id] {
    end_job(id, absl::UnavailableError(
                    "the store was not listed in time; `volume_id` or `tenant` narrows a listing"));
  });
  job->on_ended = [timer = std::move(timer), on_listed = std::move(on_listed)](
                      Result<std::string> result) mutable { on_listed(std::move(result)); };
  return {};
}

std::vector<const BackupJob*> BackupJobs::list_jobs(const TokenClaims& claims) const {
  std::vector<const BackupJob*> jobs;
  for (const auto& [id, job] : jobs_) {
    if (is_job_visible(job, claims)) jobs.push_back(&job);
  }
  std::ranges::sort(jobs, {}, &BackupJob::started_at);
  return jobs;
}

Result<const BackupJob*> BackupJobs::find_job(const TokenClaims& claims,
                                              const std::string& id) const {
  const auto entry = jobs_.find(id);
  if (entry != jobs_.end() && is_job_visible(entry->second, claims)) return &entry->second;
  return make_error(StatusCode::kNotFound, "backup job '{}' was not found on this API instance",
                    id);
}

void BackupJobs::end_job(const std::string& id, Result<std::string> result) {
  const auto entry = jobs_.find(id);
  if (entry == jobs_.end() || entry->second.worker == nullptr) return;
  if (is_listing(entry->second.call))
    return jobs_.extract(entry).mapped().on_ended(std::move(result));
  record_result(entry->second, std::move(result));
}

void BackupJobs::record_result(BackupJob& job, Result<std::string> result) {
  spdlog::info("backup {} of tenant {} has ended: {:?}", job.id, job.call.claims.tenant,
               result.status().ToString());
  if (job.on_ended) std::exchange(job.on_ended, nullptr)(result);
  job.result = std::move(result);
  ended_jobs_by_tenant_[job.call.claims.tenant].push_back({job.id, runtime_.get_time()});
  ++ended_count_;
  job.worker.reset();
  while (ended_count_ > kMaxEndedJobCount && evict_result()) {
  }
}

// The tenant with the most results loses its oldest, so that its calls displace no other tenant's.
// Its latest results stay until their callers have had time to read them.
bool BackupJobs::evict_result() {
  const auto is_retained = [now = runtime_.get_time()](const std::deque<EndedJob>& jobs) {
    return jobs.size() <= kRetainedResultCount && now - jobs.front().ended_at < kMinResultLifetime;
  };
  const auto largest = std::ranges::min_element(ended_jobs_by_tenant_, {}, [&](const auto& entry) {
    const std::deque<EndedJob>& jobs = entry.second;
    return std::tuple(is_retained(jobs), -std::ssize(jobs), jobs.front().ended_at);
  });
  std::deque<EndedJob>& ended_jobs = largest->second;
  if (is_retained(ended_jobs)) return false;
  jobs_.erase(ended_jobs.front().id);
  ended_jobs.pop_front();
  --ended_count_;
  if (ended_jobs.empty()) ended_jobs_by_tenant_.erase(largest);
  return true;
}

Status BackupJobs::check_capacity(const BackupCall& call) const {
  if (is_scheduled(call)) return {};
  std::size_t total_count = 0;
  std::size_t tenant_count = 0;
  for (const auto& [id, job] : jobs_) {
    // The jobs of a zone wait for as long as its volumes do, so zones share no limit.
    if (job.worker == nullptr || is_listing(job.call) != is_listing(call) ||
        job.call.zone != call.zone || is_scheduled(job.call))
      continue;
    ++total_count;
    if (job.call.claims.tenant == call.claims.tenant) ++tenant_count;
  }
  std::string kind = is_listing(call) ? "listings" : "jobs";
  if (!call.zone.empty()) kind += " of zone " + call.zone;
  if (!call.claims.is_operator && 4 * tenant_count >= options_.max_job_count) {
    return make_shed_error(
        StatusCode::kResourceExhausted,
        fmt::format("tenant {} runs {} backup {} on this API instance, which is its limit",
                    call.claims.tenant, tenant_count, kind));
  }
  if (total_count < options_.max_job_count) return {};
  return make_shed_error(
      StatusCode::kUnavailable,
      fmt::format("this API instance runs {} backup {}, which is its limit", total_count, kind));
}

Result<BackupJob*> BackupJobs::add_job(BackupCall call) {
  BULKHEAD_RETURN_IF_ERROR(check_store_name(call.store_name));
  const auto store = options_.stores.find(call.store_name);
  BULKHEAD_RETURN_IF_ERROR(check_capacity(call));
  pb::BackupWorkerInput input;
  *input.mutable_request() = call.request;
  input.mutable_request()->set_request_id(derive_request_id(call));
  *input.mutable_store() = store->second;
  input.set_token(call.token);
  const std::uint64_t rate = call.request.bytes_per_second();
  if (const std::uint64_t ceiling = store->second.bytes_per_second(); ceiling != 0) {
    input.mutable_request()->set_bytes_per_second(rate == 0 ? ceiling : std::min(rate, ceiling));
  }
  const std::string id = draw_job_id();
  BackupWorker::Handlers handlers{
      [this, id](std::string progress) { jobs_.at(id).progress = std::move(progress); },
      [this, id](Result<std::string> result) { end_job(id, std::move(result)); }};
  BULKHEAD_ASSIGN_OR_RETURN(worker, options_.start_worker(std::move(input), std::move(handlers)));
  BackupJob& job = insert_job(id, std::move(call));
  job.worker = std::move(worker);
  return &job;
}

std::string BackupJobs::draw_job_id() { return fmt::format("job-{:016x}", runtime_.get_random()); }

BackupJob& BackupJobs::insert_job(const std::string& id, BackupCall call) {
  BackupJob& job = jobs_[id];
  job.id = id;
  job.call = std::move(call);
  job.call.token.clear();
  job.started_at = runtime_.get_wall_time();
  return job;
}

}  // namespace bulkhead
