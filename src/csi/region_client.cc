#include "csi/region_client.h"

#include "protocol/error.h"

namespace bulkhead::csi {
namespace {

using nlohmann::json;

// The orchestrator repeats a failed call, and Kubernetes' sidecars wait for 10 to 15 s by default.
constexpr RetryLimits kCallLimits{.timeout = std::chrono::seconds(8), .retry_count = 2};
constexpr int kMaxRevisionAttemptCount = 4;

Result<json> translate_api_error(Result<json> result) {
  if (result.ok() || absl::IsUnauthenticated(result.status())) return result;
  const std::string message = get_message(result.status());
  // The API's OUT_OF_RANGE is an exceeded quota. The second line is a remedy for the command line.
  return add_reason(Status(absl::IsOutOfRange(result.status()) ? StatusCode::kResourceExhausted
                                                               : result.status().code(),
                           message.substr(0, message.find('\n'))),
                    get_reason(result.status()));
}

std::vector<Result<json>> translate_api_errors(std::vector<Result<json>> results) {
  for (Result<json>& result : results) result = translate_api_error(std::move(result));
  return results;
}

}  // namespace

std::string make_snapshots_target(const std::string& volume_id) {
  return fmt::format("/v1/volumes/{}/snapshots", volume_id);
}

Status accept_refusal(const Status& status, pb::Error::Reason reason) {
  if (get_reason(status) == reason) return {};
  if (!absl::IsNotFound(status)) return status;
  return make_error(StatusCode::kUnavailable, "the zone's controller has not confirmed this: {}",
                    get_message(status));
}

Result<RegionClient> RegionClient::connect(const std::filesystem::path& client_config) {
  const auto config = load_client_config(client_config);
  auto api = config.ok() ? ApiClient::create(*config, kCallLimits) : config.status();
  if (api.ok()) return RegionClient(*std::move(api));
  // A missing file must not look like a missing volume.
  return absl::FailedPreconditionError(api.status().message());
}

Result<json> RegionClient::call(const ApiRequest& request) {
  return translate_api_error(api_->call(request));
}

std::vector<Result<json>> RegionClient::call_in_parallel(const std::vector<ApiRequest>& requests) {
  return translate_api_errors(api_->call_in_parallel(requests, kCallLimits));
}

std::vector<Result<json>> RegionClient::probe_in_parallel(const std::vector<ApiRequest>& requests) {
  return translate_api_errors(api_->call_in_parallel(requests, ApiClient::kProbeLimits));
}

Result<std::vector<std::string>> RegionClient::list_zones() {
  BULKHEAD_ASSIGN_OR_RETURN(reply, call({"GET", "/v1/zones"}));
  return reply.at("zones").get<std::vector<std::string>>();
}

Result<json> RegionClient::fetch_volume(const std::string& volume_id) {
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(volume_id));
  return call({"GET", "/v1/volumes/" + volume_id});
}

Result<json> RegionClient::change_volume(const json& volume, const std::string& method,
                                         std::string_view suffix, const json& body) {
  return call({method,
               fmt::format("/v1/volumes/{}{}?revision={}", volume.at("id").get<std::string>(),
                           suffix, volume.at("revision").get<std::string>()),
               body});
}

// No volume has this revision, so the call cannot delete one.
Status RegionClient::confirm_deletion(const std::string& volume_id) {
  if (absl::IsNotFound(check_volume_id(volume_id))) return {};
  return accept_refusal(call({"DELETE", "/v1/volumes/" + volume_id + "?revision=1"}).status(),
                        pb::Error::VOLUME_NOT_FOUND);
}

Result<json> RegionClient::list_snapshots(const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(reply, call({"GET", make_snapshots_target(volume_id)}));
  return reply.at("snapshots");
}

Result<json> RegionClient::fetch_snapshot(const SnapshotLocation& snapshot) {
  BULKHEAD_ASSIGN_OR_RETURN(snapshots, list_snapshots(snapshot.volume_id));
  for (const json& candidate : snapshots) {
    if (candidate.at("name") == snapshot.name) return candidate;
  }
  return make_error(StatusCode::kNotFound, "snapshot {} does not exist",
                    format_snapshot_id(snapshot));
}

// The calls about a volume's snapshots and clones are concurrent, and each changes its revision.
Result<json> RegionClient::change_snapshots(const std::string& volume_id, const std::string& method,
                                            std::string_view suffix, const json& body) {
  for (int attempt_count = 1;; ++attempt_count) {
    BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(volume_id));
    Result<json> reply = change_volume(volume, method, fmt::format("/snapshots{}", suffix), body);
    if (!absl::IsAborted(reply.status()) || attempt_count == kMaxRevisionAttemptCount) return reply;
  }
}

Result<json> RegionClient::ensure_snapshot(const SnapshotLocation& snapshot) {
  Result<json> created =
      change_snapshots(snapshot.volume_id, "POST", "", {{"name", snapshot.name}});
  if (!absl::IsAlreadyExists(created.status())) return created;
  if (get_reason(created.status()) == pb::Error::SNAPSHOT_EXISTS) {
    Result<json> existing = fetch_snapshot(snapshot);
    // Another caller may have replaced it meanwhile.
    if (!existing.ok() || existing->at("health") != "pending") return existing;
  }
  return make_error(StatusCode::kUnavailable, "snapshot {} is not yet stored on two servers",
                    format_snapshot_id(snapshot));
}

Status RegionClient::delete_snapshot(const SnapshotLocation& snapshot) {
  const Status status =
      change_snapshots(snapshot.volume_id, "DELETE", "/" + snapshot.name).status();
  if (get_reason(status) == pb::Error::VOLUME_NOT_FOUND)
    return confirm_deletion(snapshot.volume_id);
  return accept_refusal(status, pb::Error::SNAPSHOT_NOT_FOUND);
}

}  // namespace bulkhead::csi
