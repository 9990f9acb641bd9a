#include "backup/job_client.h"

#include <thread>

#include "api_client/api_error.h"

namespace bulkhead::backup {
namespace {

using nlohmann::json;

constexpr Duration kFirstPollDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(500);

ApiRequest make_api_request(const std::string& store_name, const pb::BackupRequest& request) {
  const std::string backups = "/v1/backup-stores/" + encode_url_component(store_name) + "/backups";
  const std::string backup = backups + '/' + encode_url_component(request.backup_id());
  std::string query = "?";
  if (!request.tenant().empty()) query += "tenant=" + encode_url_component(request.tenant());
  json body = json::object({{"bytes_per_second", request.bytes_per_second()}});
  if (request.is_group()) body["group"] = true;
  switch (request.action()) {
    case pb::BackupRequest::CREATE:
      body.update({{"volume_id", request.volume_id()},
                   {"snapshot", request.snapshot_name()},
                   {"full", request.is_full()}});
      return {"POST", backups, body};
    case pb::BackupRequest::VERIFY:
      return {"POST", backup + "/verify" + query, body};
    case pb::BackupRequest::RESTORE:
      body["zone"] = request.zone();
      body[request.is_group() ? "name_suffix" : "name"] =
          request.is_group() ? request.name_suffix() : request.volume_name();
      if (request.has_segment_size_bytes())
        body["segment_size_bytes"] = request.segment_size_bytes();
      if (request.requires_encryption()) body["encrypt"] = true;
      return {"POST", backup + "/restore" + query, body};
    case pb::BackupRequest::DELETE:
      return {"DELETE", backup + query + (request.is_group() ? "&group=true" : "")};
    default:
      if (!request.volume_id().empty())
        query += "&volume_id=" + encode_url_component(request.volume_id());
      return {"GET", backups + query};
  }
}

}  // namespace

Result<json> run_request_in_region(ApiClient& api, const std::string& store_name,
                                   const pb::BackupRequest& request,
                                   const ProgressHandler& on_progress) {
  ApiRequest start = make_api_request(store_name, request);
  start.idempotency_key = generate_idempotency_key();  // Also for a start on another instance.
  Result<json> job = api.call(start);
  if (request.action() == pb::BackupRequest::LIST) return job;
  for (Duration delay = kFirstPollDelay; job.ok(); delay = std::min(2 * delay, kMaxPollDelay)) {
    if (const json& progress = job->at("progress"); progress.is_object() && on_progress) {
      on_progress({progress.at("phase").get<std::string>(), progress.at("done_bytes"),
                   progress.at("total_bytes")});
    }
    if (job->at("state") == "succeeded") return job->at("result");
    if (job->at("state") != "running") return decode_api_error(job->at("error"));
    std::this_thread::sleep_for(delay);
    job = api.call({"GET", "/v1/backup-jobs/" + encode_url_component(job->value("id", ""))});
    if (absl::IsNotFound(job.status())) job = api.call(start);
  }
  return job;
}

}  // namespace bulkhead::backup
