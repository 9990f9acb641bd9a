#include "csi/region_client.h"

#include "protocol/error.h"

namespace bulkhead::csi {
namespace {

using nlohmann::json;

// The orchestrator repeats a failed call, and Kubernetes' sidecars wait for 10 to 15 s by default.
constexpr RetryLimits kCallLimits{.timeout = std::chrono::seconds(8), .retry_count = 2};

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

bool is_pending_snapshot(const json& snapshot) { return snapshot.at("health") == "pending"; }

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

Result<json> RegionClient::ensure_snapshot(const SnapshotLocation& snapshot) {
  Result<json> created =
      call({"POST", make_snapshots_target(snapshot.volume_id), {{"name", snapshot.name}}});
  if (!absl::IsAlreadyExists(created.status())) return created;
  Result<json> existing = fetch_snapshot(snapshot);
  if (!existing.ok() || !is_pending_snapshot(*existing)) return existing;
  return make_error(StatusCode::kUnavailable, "snapshot {} waits for the volume's second replica",
                    format_snapshot_id(snapshot));
}

Status RegionClient::delete_snapshot(const SnapshotLocation& snapshot) {
  return ignore_not_found(
      call({"DELETE", make_snapshots_target(snapshot.volume_id) + "/" + snapshot.name}).status());
}

}  // namespace bulkhead::csi
