#include "api/backup_claimer.h"

#include "common/volume_id.h"

namespace bulkhead {
namespace {

constexpr Duration kClaimPollInterval = std::chrono::seconds(1);
constexpr Duration kClaimPollTimeout = std::chrono::seconds(2);
// A job uses its token at the start of each volume's backup.
constexpr Duration kJobTokenLifetime = std::chrono::hours(7 * 24);
// These keep a poll within the controller's limit of a request.
constexpr std::size_t kMaxClaimCount = 64;
constexpr int kMaxOutcomeCount = 8;
constexpr std::size_t kMaxOutcomeErrorSize = 250;

}  // namespace

BackupClaimer::BackupClaimer(Runtime& runtime, ZoneClient& zone, BackupJobs& jobs,
                             const TokenKeys& keys)
    : runtime_(runtime), zone_(zone), jobs_(jobs), keys_(keys) {
  timer_.start(kClaimPollInterval, [this] { send_poll(); });
}

void BackupClaimer::send_poll() {
  pb::ControllerRequest request;
  request.set_is_operator(true);
  pb::PollBackups& poll = *request.mutable_poll_backups();
  poll.set_max_claim_count(std::min(kMaxClaimCount, jobs_.get_max_job_count()));
  for (std::string& name : jobs_.list_store_names()) poll.add_store_names(std::move(name));
  for (const auto& [id, job_id] : job_ids_) poll.add_running_claim_ids(id);
  for (const auto& [id, error] : errors_) {
    if (poll.outcomes_size() == kMaxOutcomeCount) break;
    pb::PollBackups::Outcome& outcome = *poll.add_outcomes();
    outcome.set_claim_id(id);
    outcome.set_error(error);
  }
  zone_.get_unguarded_controller().call(
      request, kClaimPollTimeout, [this, poll](const Result<pb::ControllerReply>& reply) {
        if (reply.ok()) {
          for (const auto& outcome : poll.outcomes()) errors_.erase(outcome.claim_id());
          for (const std::uint64_t id : reply->backup_claims().ended_claim_ids()) {
            if (const auto job = job_ids_.extract(id))
              jobs_.end_job(job.mapped(), absl::CancelledError("the job's claim has ended"));
          }
          for (const pb::BackupClaim& claim : reply->backup_claims().new_claims()) start_job(claim);
        }
        timer_.start(reply.ok() && !errors_.empty() ? Duration::zero() : kClaimPollInterval,
                     [this] { send_poll(); });
      });
}

void BackupClaimer::start_job(const pb::BackupClaim& claim) {
  BackupCall call{.store_name = claim.store_name(),
                  .claims = {.id = generate_token_id(),
                             .tenant = claim.tenant(),
                             .is_operator = claim.tenant() == kOperatorTenant,
                             .expires_at = runtime_.get_wall_time() + kJobTokenLifetime},
                  .zone = zone_.get_name()};
  call.token = keys_.issue_token(call.claims);
  pb::BackupRequest& request = call.request;
  request.set_action(pb::BackupRequest::CREATE);
  request.set_volume_id(format_volume_id(zone_.get_name(), VolumeId(claim.volume_id())));
  request.set_snapshot_name(claim.snapshot_name());
  request.set_content_id(fmt::format("{:016x}", claim.cut_id()));
  request.set_is_group(claim.is_group());
  request.set_schedule_id(fmt::format("{:016x}", claim.owner_id()));
  request.set_keep_count(claim.keep_count());
  request.set_schedule_target(
      fmt::format("/v1/zones/{}/schedules/{}", zone_.get_name(), claim.schedule_name()));
  request.set_schedule_revision(fmt::format("{:016x}", claim.revision()));
  const Result<std::string> job_id = jobs_.start_scheduled_job(
      std::move(call), [this, id = claim.claim_id()](const Result<std::string>& result) {
        if (job_ids_.erase(id) == 0) return;
        record_outcome(id, result.status());
        if (timer_.is_pending()) timer_.start(Duration::zero(), [this] { send_poll(); });
      });
  if (!job_id.ok()) return record_outcome(claim.claim_id(), job_id.status());
  job_ids_[claim.claim_id()] = *job_id;
}

// The controller accepts only UTF-8, which a store's message or a cut one need not be.
void BackupClaimer::record_outcome(std::uint64_t claim_id, const Status& status) {
  std::string error = status.ok() ? "" : get_message(status).substr(0, kMaxOutcomeErrorSize);
  std::ranges::replace_if(
      error, [](unsigned char letter) { return letter < ' ' || letter > '~'; }, ' ');
  errors_[claim_id] = !status.ok() && error.empty() ? "the job has failed" : error;
}

}  // namespace bulkhead
