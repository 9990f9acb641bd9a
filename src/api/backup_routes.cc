// Runs backup jobs on the stores of the API's configuration.

#include <absl/strings/ascii.h>

#include "api/json_reader.h"
#include "api/router.h"
#include "api/volume_request.h"
#include "common/names.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

// A slower job would only hold a worker.
constexpr std::uint64_t kMinBackupRate = kMiB;

const char* get_job_state(const BackupJob& job) {
  if (job.worker != nullptr) return "running";
  if (absl::IsCancelled(job.result.status())) return "cancelled";
  return job.result.ok() ? "succeeded" : "failed";
}

JsonView render_job(const BackupJob* job) {
  const pb::BackupRequest& request = job->call.request;
  return {
      {"id", job->id},
      {"tenant", job->call.claims.tenant},
      {"store", job->call.store_name},
      {"action", absl::AsciiStrToLower(pb::BackupRequest::Action_Name(request.action()))},
      {"subject", request.action() == pb::BackupRequest::CREATE
                      ? request.volume_id() + '@' + request.snapshot_name()
                      : request.backup_id()},
      {"state", get_job_state(*job)},
      {"started_at", format_wall_time(job->started_at)},
      {"progress", job->progress.empty() ? JsonView() : JsonView::parse(job->progress)},
      {"result", JsonView::parse(job->result.value_or("null"))},
      {"error", job->result.ok() ? JsonView() : render_error(to_api_error(job->result.status()))}};
}

// The worker confines a tenant's token to that tenant's backups, whatever the request names.
Result<BackupCall> make_backup_call(const RoutedCall& call, pb::BackupRequest::Action action) {
  BackupCall result{.store_name = call.path_parameters.at("store"),
                    .claims = call.claims,
                    .token = std::string(find_bearer_token(call.request).value_or("")),
                    .idempotency_key = call.idempotency_key};
  result.request.set_action(action);
  if (const auto tenant = call.query.find("tenant"); tenant != call.query.end()) {
    BULKHEAD_RETURN_IF_ERROR(call.make_tenant_request().status());
    BULKHEAD_RETURN_IF_ERROR(check_name("tenant", tenant->second));
    result.request.set_tenant(tenant->second);
  }
  if (const auto id = call.path_parameters.find("backup_id"); id != call.path_parameters.end()) {
    BULKHEAD_RETURN_IF_ERROR(check_name("backup id", id->second));
    result.request.set_backup_id(id->second);
  }
  if (const auto group = call.query.find("group"); group != call.query.end()) {
    if (group->second != "true" && group->second != "false")
      return make_error(StatusCode::kInvalidArgument, "group is '{}', not true or false",
                        group->second);
    result.request.set_is_group(group->second == "true");
  }
  return result;
}

Status set_source_volume(pb::BackupRequest& request, const std::string& text) {
  BULKHEAD_ASSIGN_OR_RETURN(id, parse_volume_id(text));
  request.set_volume_id(format_volume_id(id.zone, id.number));
  return {};
}

void read_job_fields(JsonReader& body, pb::BackupRequest& request) {
  if (request.action() == pb::BackupRequest::DELETE) return;
  request.set_is_group(body.get_bool("group", false));
  request.set_bytes_per_second(body.get_count("bytes_per_second", 0));
  if (request.bytes_per_second() != 0 && request.bytes_per_second() < kMinBackupRate) {
    body.record_error(make_error(StatusCode::kInvalidArgument,
                                 "bytes_per_second is {}, not 0 or at least {}",
                                 request.bytes_per_second(), kMinBackupRate));
  }
  if (request.action() == pb::BackupRequest::CREATE) {
    body.record_error(set_source_volume(request, body.get_string("volume_id")));
    request.set_snapshot_name(body.get_string("snapshot"));
    body.record_error(check_name("snapshot name", request.snapshot_name()));
    request.set_is_full(body.get_bool("full", false));
  } else if (request.action() == pb::BackupRequest::RESTORE) {
    request.set_zone(body.get_string("zone"));
    body.record_error(check_name("zone", request.zone()));
    if (request.is_group()) {
      request.set_name_suffix(body.get_string("name_suffix", ""));
      body.record_error(check_name("name with name_suffix", "v" + request.name_suffix()));
    } else {
      request.set_volume_name(body.get_string("name"));
      body.record_error(check_name("name", request.volume_name()));
    }
    request.set_requires_encryption(body.get_bool("encrypt", false));
    if (body.has_field("segment_size_bytes"))
      request.set_segment_size_bytes(body.get_count("segment_size_bytes"));
  }
}

// A token that one zone accepts can read its backups by a restore anyway. A deletion cannot be
// undone, so like the calls on tokens it waits for most zones.
Status check_store_access(const RoutedCall& call, pb::BackupRequest::Action action) {
  if (action != pb::BackupRequest::DELETE && call.context.revocations->has_read_any_zone())
    return {};
  return check_revocations_are_known(call);
}

void respond_with_job(RoutedCall& call, const Result<const BackupJob*>& job) {
  if (!job.ok()) return call.fail(job.status());
  call.subject_id = (*job)->id;
  call.respond(render_job(*job), 202);
}

// A running job may be of an earlier snapshot with the same name, so the name is resolved first.
Status start_snapshot_backup(const CallPointer& call, BackupCall backup_call) {
  BULKHEAD_ASSIGN_OR_RETURN(id, parse_volume_id(backup_call.request.volume_id()));
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->context.find_zone(id.zone));
  backup_call.zone = id.zone;
  pb::ControllerRequest request = call->make_controller_request();
  request.mutable_volume()->set_volume_id(id.number);
  request.set_list_snapshots(true);
  zone->call_controller(
      std::move(request), call->make_ticket(),
      [call,
       backup_call = std::move(backup_call)](const Result<pb::ControllerReply>& reply) mutable {
        BackupJobs& jobs = *call->context.backup_jobs;
        const Result<pb::SnapshotList::Snapshot> snapshot =
            reply.ok()
                ? find_created_snapshot(reply->snapshot_list(), backup_call.request.snapshot_name())
                : reply.status();
        if (absl::IsNotFound(snapshot.status()))
          return respond_with_job(*call,
                                  jobs.add_failed_job(std::move(backup_call), snapshot.status()));
        if (!snapshot.ok()) return call->fail(snapshot.status());
        backup_call.request.set_content_id(format_content_id(*snapshot));
        respond_with_job(*call, jobs.start_job(std::move(backup_call)));
      });
  return {};
}

template <pb::BackupRequest::Action kAction>
Status start_backup_job(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(backup_call, make_backup_call(*call, kAction));
  JsonReader body = JsonReader::parse(call->request.body);
  read_job_fields(body, backup_call.request);
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_RETURN_IF_ERROR(check_store_access(*call, kAction));
  BackupJobs& jobs = *call->context.backup_jobs;
  if (kAction == pb::BackupRequest::CREATE && jobs.find_repeated_job(backup_call) == nullptr)
    return start_snapshot_backup(call, std::move(backup_call));
  if (kAction == pb::BackupRequest::RESTORE) {
    backup_call.zone = backup_call.request.zone();
    BULKHEAD_RETURN_IF_ERROR(call->context.find_zone(backup_call.zone).status());
    // Unlike the other jobs, a restore needs its token again at its end.
    jobs.end_job_of_ended_token(backup_call, [&context = call->context](const TokenClaims& claims) {
      return context.revocations->is_revoked(claims.id) ||
             context.runtime.get_wall_time() >= claims.expires_at;
    });
  }
  respond_with_job(*call, jobs.start_job(std::move(backup_call)));
  return {};
}

Status list_stored_backups(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(backup_call, make_backup_call(*call, pb::BackupRequest::LIST));
  if (const auto id = call->query.find("volume_id"); id != call->query.end())
    BULKHEAD_RETURN_IF_ERROR(set_source_volume(backup_call.request, id->second));
  BULKHEAD_RETURN_IF_ERROR(check_store_access(*call, pb::BackupRequest::LIST));
  return call->context.backup_jobs->start_listing(
      std::move(backup_call), call->deadline,
      forward_errors(call, [](const CallPointer& call, const std::string& json) {
        HttpResponse response = make_json_response(200, {});
        response.body = json + '\n';  // Parsing a long list would delay other calls.
        call->on_finished(*call, std::move(response));
      }));
}

Status list_backup_stores(const CallPointer& call) {
  call->respond(JsonView::object({{"stores", call->context.backup_jobs->list_store_names()}}));
  return {};
}

Status list_backup_jobs(const CallPointer& call) {
  std::vector<const BackupJob*> jobs = call->context.backup_jobs->list_jobs(call->claims);
  std::erase_if(jobs, [](const BackupJob* job) { return job->worker == nullptr; });
  call->respond(JsonView::object({{"jobs", render_array(jobs, render_job)}}));
  return {};
}

Status show_backup_job(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(
      job, call->context.backup_jobs->find_job(call->claims, call->path_parameters.at("job_id")));
  call->respond(render_job(job));
  return {};
}

// A job exists only once this instance has read a zone's revocations.
Status cancel_backup_job(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(
      job, call->context.backup_jobs->find_job(call->claims, call->path_parameters.at("job_id")));
  call->subject_id = job->id;
  call->context.backup_jobs->end_job(
      call->subject_id, make_error(StatusCode::kCancelled, "job {} was cancelled", job->id));
  call->respond(render_job(job));
  return {};
}

}  // namespace

void add_backup_routes(Router& router) {
  using Request = pb::BackupRequest;
  const std::string backups = "/v1/backup-stores/{store}/backups";
  const std::string backup = backups + "/{backup_id}";
  constexpr Access kAccess = Access::kTenant;
  router.add_route({"GET", "/v1/backup-stores", kAccess, list_backup_stores});
  router.add_route({"GET", backups, kAccess, list_stored_backups, {"tenant", "volume_id"}});
  router.add_route({"POST", backups, kAccess, start_backup_job<Request::CREATE>});
  router.add_route(
      {"DELETE", backup, kAccess, start_backup_job<Request::DELETE>, {"tenant", "group"}});
  router.add_route(
      {"POST", backup + "/verify", kAccess, start_backup_job<Request::VERIFY>, {"tenant"}});
  router.add_route(
      {"POST", backup + "/restore", kAccess, start_backup_job<Request::RESTORE>, {"tenant"}});
  router.add_route({"GET", "/v1/backup-jobs", kAccess, list_backup_jobs});
  router.add_route({"GET", "/v1/backup-jobs/{job_id}", kAccess, show_backup_job});
  router.add_route({"DELETE", "/v1/backup-jobs/{job_id}", kAccess, cancel_backup_job});
}

}  // namespace bulkhead
