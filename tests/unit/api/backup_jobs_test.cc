#include "api/backup_jobs.h"

#include <gtest/gtest.h>

#include "sim/process.h"

namespace bulkhead {
namespace {

class BackupJobsTest : public testing::Test {
 protected:
  // Never finishes.
  struct IdleWorker final : BackupWorker {
    explicit IdleWorker(std::shared_ptr<char> reference) : reference(std::move(reference)) {}
    std::shared_ptr<char> reference;
  };

  static BackupCall make_call(pb::BackupRequest::Action action, const std::string& tenant) {
    BackupCall call{.store_name = "main", .claims = {.tenant = tenant}};
    call.request.set_action(action);
    return call;
  }

  [[nodiscard]] long count_workers() const { return worker_reference_.use_count() - 1; }

  sim::World world_;
  sim::Process process_{world_, {Role::kApi, "", "api"}};
  std::shared_ptr<char> worker_reference_ = std::make_shared<char>();
  BackupJobs jobs_{
      process_,
      {.stores = {{"main", pb::BackupStoreConfig()}},
       .max_job_count = 1,
       .start_worker = [this](const pb::BackupWorkerInput&,
                              BackupWorker::Handlers) -> Result<std::unique_ptr<BackupWorker>> {
         return std::make_unique<IdleWorker>(worker_reference_);
       }}};
};

TEST_F(BackupJobsTest, ListingWaitsForNoJobAndEndsAtItsDeadline) {
  ASSERT_TRUE(jobs_.start_job(make_call(pb::BackupRequest::CREATE, "acme")).ok());
  const Time deadline = process_.get_time() + std::chrono::seconds(1);
  Status status;
  const auto start_listing = [&] {
    return jobs_.start_listing(
        make_call(pb::BackupRequest::LIST, "acme"), deadline,
        [&](const Result<std::string>& result) { status = result.status(); });
  };
  EXPECT_EQ(start_listing(), Status());
  EXPECT_EQ(start_listing().code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(count_workers(), 2);
  ASSERT_TRUE(world_.run_until([&] { return absl::IsUnavailable(status); }));
  EXPECT_GE(process_.get_time(), deadline);
  EXPECT_EQ(count_workers(), 1);
}

TEST_F(BackupJobsTest, ForgetsOnlyTheOldestEndedJobs) {
  const BackupCall call = make_call(pb::BackupRequest::VERIFY, "acme");
  std::vector<std::string> ids;
  while (ids.size() <= BackupJobs::kMaxEndedJobCount) {
    ids.push_back(jobs_.start_job(call).value()->id);
    jobs_.end_job(ids.back(), "{}");
  }
  EXPECT_FALSE(jobs_.find_job(call.claims, ids[0]).ok());
  EXPECT_TRUE(jobs_.find_job(call.claims, ids[1]).ok());
  EXPECT_EQ(count_workers(), 0);
}

TEST_F(BackupJobsTest, FailedJobsOfOneTenantDisplaceNoResultOfAnother) {
  const BackupCall call = make_call(pb::BackupRequest::VERIFY, "acme");
  const std::string id = jobs_.start_job(call).value()->id;
  jobs_.end_job(id, "{}");
  for (std::size_t count = 0; count < BackupJobs::kMaxEndedJobCount; ++count) {
    jobs_.add_failed_job(make_call(pb::BackupRequest::CREATE, "other"),
                         absl::NotFoundError("snapshot"));
  }
  EXPECT_TRUE(jobs_.find_job(call.claims, id).ok());
}

TEST_F(BackupJobsTest, ResultOutlastsItsCallersReadAmongThousandsOfTenants) {
  std::vector<std::pair<TokenClaims, std::string>> ended_jobs;
  const auto add_job = [&](const std::string& tenant) {
    const BackupCall call = make_call(pb::BackupRequest::VERIFY, tenant);
    const std::string id = jobs_.start_job(call).value()->id;
    jobs_.end_job(id, "{}");
    ended_jobs.emplace_back(call.claims, id);
  };
  const auto count_results = [&] {
    return std::ranges::count_if(
        ended_jobs, [&](const auto& job) { return jobs_.find_job(job.first, job.second).ok(); });
  };
  for (int index = 0; index < 2000; ++index) add_job(fmt::format("tenant-{}", index));
  add_job("acme");
  add_job("acme");
  EXPECT_EQ(count_results(), 2002);

  world_.run_for(std::chrono::minutes(2));
  add_job("acme");
  add_job("acme");
  for (const auto& [claims, id] : {ended_jobs.back(), ended_jobs[ended_jobs.size() - 2]})
    EXPECT_TRUE(jobs_.find_job(claims, id).ok());
  EXPECT_EQ(count_results(), BackupJobs::kMaxEndedJobCount);
}

TEST_F(BackupJobsTest, RepetitionRunsAFailedRestoreAgainUnlessItWasCancelled) {
  BackupCall call = make_call(pb::BackupRequest::RESTORE, "acme");
  call.idempotency_key = "key";
  const std::string fenced_id = jobs_.start_job(call).value()->id;
  jobs_.end_job(fenced_id, absl::PermissionDeniedError("the attachment has ended"));
  const std::string id = jobs_.start_job(call).value()->id;
  EXPECT_NE(id, fenced_id);
  jobs_.end_job(id, absl::CancelledError("cancelled"));
  EXPECT_EQ(jobs_.start_job(call).value()->id, id);
}

TEST_F(BackupJobsTest, JoinsARunningJobOnlyForTheSameSnapshot) {
  BackupCall call = make_call(pb::BackupRequest::CREATE, "acme");
  call.request.set_snapshot_name("latest");
  call.request.set_content_id("1");
  call.idempotency_key = "first";
  const BackupJob* job = jobs_.start_job(call).value();
  call.idempotency_key = "second";
  EXPECT_EQ(jobs_.start_job(call).value(), job);
  call.request.set_content_id("2");
  EXPECT_EQ(jobs_.start_job(call).status().code(), StatusCode::kResourceExhausted);
  call.idempotency_key = "first";
  EXPECT_EQ(jobs_.start_job(call).value(), job);
}

TEST_F(BackupJobsTest, JobsOfOneZoneLeaveRoomForTheOthers) {
  const auto start_job = [&](const char* tenant, const char* zone) {
    BackupCall call = make_call(pb::BackupRequest::CREATE, tenant);
    call.zone = zone;
    call.request.set_volume_id(zone);
    return jobs_.start_job(call).status().code();
  };
  EXPECT_EQ(start_job("acme", "a"), StatusCode::kOk);
  EXPECT_EQ(start_job("other", "a"), StatusCode::kUnavailable);
  EXPECT_EQ(start_job("acme", "b"), StatusCode::kOk);
  EXPECT_EQ(start_job("acme", ""), StatusCode::kOk);
}

}  // namespace
}  // namespace bulkhead
