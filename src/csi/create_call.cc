#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/volume_id.h"
#include "csi/controller_calls.h"
#include "protocol/error.h"

namespace bulkhead::csi {
namespace {

using nlohmann::json;

constexpr std::uint64_t kDefaultSize = kGiB;
// That a volume is listed does not show that its create has succeeded, so a repeated call repeats
// the API's create. These labels hold what that takes. A key that was derived from the name would
// still be remembered by a deleted volume of that name.
constexpr const char* kRequestLabel = "csi-request";
constexpr const char* kKeyLabel = "csi-create-key";
constexpr const char* kSizeLabel = "csi-create-size";

struct CreatePlan {
  std::string name;
  VolumeParameters parameters;
  std::optional<SnapshotLocation> source;
  std::vector<std::string> zones;  // A new volume goes to the first.
  bool has_topology = false;
  std::string request_digest;
};

// A volume is cloned through a temporary snapshot.
Result<std::optional<SnapshotLocation>> get_source(const spec::CreateVolumeRequest& request) {
  const spec::VolumeContentSource& source = request.volume_content_source();
  if (source.has_snapshot()) return parse_snapshot_id(source.snapshot().snapshot_id());
  if (!source.has_volume()) return std::nullopt;
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(source.volume().volume_id()));
  return SnapshotLocation{source.volume().volume_id(), derive_name("clone-csi-", request.name())};
}

Status restrict_zones(std::vector<std::string>& zones, const std::string& zone,
                      std::string_view cause) {
  if (!zones.empty() && std::ranges::find(zones, zone) == zones.end()) {
    return make_error(StatusCode::kResourceExhausted, "{} requires zone {}, not {}", cause, zone,
                      absl::StrJoin(zones, " or "));
  }
  zones = {zone};
  return {};
}

Result<CreatePlan> plan_create(RegionClient& region, const spec::CreateVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_field("name", !request.name().empty()));
  BULKHEAD_RETURN_IF_ERROR(
      require_field("volume_capabilities", !request.volume_capabilities().empty()));
  BULKHEAD_RETURN_IF_ERROR(check_capabilities(request.volume_capabilities()));
  BULKHEAD_ASSIGN_OR_RETURN(parameters, parse_volume_parameters(request.parameters()));
  BULKHEAD_ASSIGN_OR_RETURN(source, get_source(request));
  BULKHEAD_ASSIGN_OR_RETURN(zones, list_permitted_zones(request.accessibility_requirements()));
  if (!parameters.zone.empty())
    BULKHEAD_RETURN_IF_ERROR(restrict_zones(zones, parameters.zone, "the parameter `zone`"));
  if (source) {
    BULKHEAD_RETURN_IF_ERROR(
        restrict_zones(zones, parse_volume_id(source->volume_id)->zone, "the source"));
  }
  const bool has_topology = !zones.empty();
  if (zones.empty()) {
    BULKHEAD_ASSIGN_OR_RETURN(all_zones, region.list_zones());
    zones = std::move(all_zones);
  }
  const json identity{request.name(), source ? format_snapshot_id(*source) : "",
                      parameters.create_fields};
  return CreatePlan{derive_name("", request.name()), parameters, source, zones, has_topology,
                    compute_digest(identity.dump())};
}

// Returns null if there is none. A repetition with a topology may prefer another zone, so each must
// answer. Without one it has the same first zone, whose creates an unreachable zone must not stop.
Result<json> find_existing_volume(RegionClient& region, const CreatePlan& plan) {
  std::vector<ApiRequest> lookups;
  lookups.reserve(plan.zones.size());
  for (const std::string& zone : plan.zones)
    lookups.push_back({"GET", make_zone_target(zone, "/volumes/" + plan.name)});
  Result<json> preferred = region.call(lookups.at(0));
  if (!absl::IsNotFound(preferred.status())) return preferred;
  Status status;
  for (Result<json>& other : region.probe_in_parallel({lookups.begin() + 1, lookups.end()})) {
    if (other.ok()) return std::move(other);
    status.Update(accept_refusal(other.status(), pb::Error::VOLUME_NOT_FOUND));
  }
  if (status.ok() || !plan.has_topology) return json();
  return make_error(StatusCode::kUnavailable, "volume {} may exist in another permitted zone: {}",
                    plan.name, get_message(status));
}

Result<json> send_create(RegionClient& region, const CreatePlan& plan, const std::string& zone,
                         std::uint64_t size, const std::string& key) {
  json body = plan.parameters.create_fields;
  body["name"] = plan.name;
  body["size_bytes"] = size;
  body["labels"] = {
      {kRequestLabel, plan.request_digest}, {kKeyLabel, key}, {kSizeLabel, std::to_string(size)}};
  if (plan.source)
    body["source"] = {{"volume_id", plan.source->volume_id}, {"snapshot", plan.source->name}};
  Result<json> volume = region.call({"POST", make_zone_target(zone, "/volumes"), body, key});
  // Another caller has replaced the temporary snapshot, the API instance lacks the zone, or the
  // next call finds that the source is deleted.
  if (plan.source && absl::IsNotFound(volume.status()))
    return absl::AbortedError(volume.status().message());
  return volume;
}

Result<json> repeat_create(RegionClient& region, const spec::CreateVolumeRequest& request,
                           const CreatePlan& plan, const json& volume) {
  const json labels = volume.value("labels", json::object());
  std::uint64_t created_size = 0;
  if (labels.value(kRequestLabel, "") != plan.request_digest ||
      !absl::SimpleAtoi(labels.value(kSizeLabel, ""), &created_size) ||
      !is_in_range(request.capacity_range(), volume.at("size_bytes"))) {
    return make_error(StatusCode::kAlreadyExists,
                      "volume {} exists with another size, source or parameters, or was not "
                      "created through CSI",
                      plan.name);
  }
  Result<json> repeated =
      send_create(region, plan, volume.at("zone"), created_size, labels.value(kKeyLabel, ""));
  if (!absl::IsAlreadyExists(repeated.status())) return repeated;
  // A rebuild of etcd keeps the labels and loses the key. The members then show the outcome.
  if (volume.at("health") == "healthy" && volume.at("restoring_from").is_null()) return volume;
  return make_error(StatusCode::kUnavailable, "volume {} exists, but is not healthy yet",
                    plan.name);
}

// An abandoned request may have left a snapshot of this name, which lacks the source's later
// writes.
Result<json> prepare_temporary_snapshot(RegionClient& region, const SnapshotLocation& snapshot,
                                        bool is_pending) {
  if (!is_pending) BULKHEAD_RETURN_IF_ERROR(region.delete_snapshot(snapshot));
  return region.ensure_snapshot(snapshot);
}

// A request with another capacity or other capabilities is no repetition.
std::string compute_pending_key(const spec::CreateVolumeRequest& request, const CreatePlan& plan) {
  std::string key =
      fmt::format("{}/{}/{}", plan.request_digest, request.capacity_range().required_bytes(),
                  request.capacity_range().limit_bytes());
  for (const spec::VolumeCapability& capability : request.volume_capabilities())
    key += "/" + compute_digest(capability.SerializeAsString());
  return key;
}

Result<json> start_create(RegionClient& region, const spec::CreateVolumeRequest& request,
                          const CreatePlan& plan, PendingClones& pending_clones) {
  const std::string pending_key = compute_pending_key(request, plan);
  const bool is_pending = pending_clones.take_request(pending_key, PendingClones::Clock::now());
  const bool has_source_volume = request.volume_content_source().has_volume();
  std::uint64_t minimum_size = get_minimum_size(request.volume_capabilities());
  if (plan.source) {
    BULKHEAD_ASSIGN_OR_RETURN(
        snapshot, has_source_volume ? prepare_temporary_snapshot(region, *plan.source, is_pending)
                                    : region.fetch_snapshot(*plan.source));
    minimum_size = snapshot.at("size_bytes");
  }
  BULKHEAD_ASSIGN_OR_RETURN(size, choose_size(request.capacity_range(), minimum_size,
                                              plan.source ? minimum_size : kDefaultSize));
  Result<json> volume = send_create(region, plan, plan.zones[0], size, generate_idempotency_key());
  if (has_source_volume && get_reason(volume.status()) == pb::Error::OPERATION_PENDING)
    pending_clones.add_request(pending_key, PendingClones::Clock::now());
  if (!absl::IsAlreadyExists(volume.status())) return volume;
  // Another caller, or a request of this plugin's predecessor, was first. The next call compares.
  return make_error(StatusCode::kAborted, "volume {} was being created already", plan.name);
}

}  // namespace

Result<spec::CreateVolumeResponse> create_volume(PendingClones& pending_clones,
                                                 RegionClient& region,
                                                 const spec::CreateVolumeRequest& request) {
  BULKHEAD_ASSIGN_OR_RETURN(plan, plan_create(region, request));
  BULKHEAD_ASSIGN_OR_RETURN(existing, find_existing_volume(region, plan));
  const Result<json> volume = existing.is_null()
                                  ? start_create(region, request, plan, pending_clones)
                                  : repeat_create(region, request, plan, existing);
  // An unfinished create, of this request or of one that it conflicts with, needs the snapshot.
  const bool may_continue = absl::IsUnavailable(volume.status()) ||
                            absl::IsAborted(volume.status()) ||
                            absl::IsAlreadyExists(volume.status());
  if (request.volume_content_source().has_volume() && !may_continue) {
    // Any other code would tell the orchestrator that no volume was created.
    if (const Status status = region.delete_snapshot(*plan.source); volume.ok() && !status.ok())
      return absl::UnavailableError(status.message());
  }
  BULKHEAD_RETURN_IF_ERROR(volume.status());
  spec::CreateVolumeResponse response;
  *response.mutable_volume() = describe_volume(*volume);
  if (plan.source)
    *response.mutable_volume()->mutable_content_source() = request.volume_content_source();
  return response;
}

}  // namespace bulkhead::csi
