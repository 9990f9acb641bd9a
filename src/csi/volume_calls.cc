#include <algorithm>

#include "csi/controller_calls.h"

namespace bulkhead::csi {
namespace {

using nlohmann::json;

constexpr int kMaxPageSize = 1000;

spec::VolumeCondition describe_condition(const json& volume) {
  std::string problem = volume.at("health_reason");
  if (problem.empty() && volume.at("health") != "healthy") problem = volume.at("health");
  if (const int count = volume.at("bad_block_count"); problem.empty() && count > 0)
    problem = fmt::format("{} blocks of a replica are unreadable", count);
  spec::VolumeCondition condition;
  condition.set_abnormal(!problem.empty());
  condition.set_message(problem.empty() ? "healthy" : problem);
  return condition;
}

// Null if there is none.
json find_pending_operation(const json& volume, const char* kind) {
  for (const json& operation : volume.at("pending_operations")) {
    if (operation.at("kind") == kind) return operation;
  }
  return {};
}

Status detach_node(RegionClient& region, const spec::ControllerUnpublishVolumeRequest& request) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, region.fetch_volume(request.volume_id()));
  json body{{"force", true}};
  // Without node_id, the specification asks to detach the volume from any node.
  if (!request.node_id().empty()) {
    const Result<NodeIdentity> node = parse_node_id(request.node_id());
    if (!node.ok()) return {};  // No attach can have succeeded for it.
    body.update({{"host", node->host}, {"agent_id", node->agent_id}});
  }
  // Also for a detached volume: the new revision invalidates an attach that is still on its way.
  return accept_refusal(region.change_volume(volume, "POST", "/detach", body).status(),
                        pb::Error::OTHER_HOLDER);
}

Status delete_unused_volume(RegionClient& region, const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, region.fetch_volume(volume_id));
  BULKHEAD_ASSIGN_OR_RETURN(snapshots, region.list_snapshots(volume_id));
  for (const json& snapshot : snapshots) {
    const std::string name = snapshot.at("name");
    if (!name.starts_with(kSnapshotNamePrefix)) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "snapshot {} would be deleted with volume {}: delete it first", name,
                      volume_id);
  }
  return region.change_volume(volume, "DELETE", "").status();
}

}  // namespace

spec::Volume describe_volume(const json& volume) {
  spec::Volume result;
  result.set_volume_id(volume.at("id").get<std::string>());
  result.set_capacity_bytes(volume.at("size_bytes"));
  (*result.add_accessible_topology()->mutable_segments())[kZoneTopologyKey] = volume.at("zone");
  return result;
}

Result<spec::DeleteVolumeResponse> delete_volume(RegionClient& region,
                                                 const spec::DeleteVolumeRequest& request) {
  const Status status = delete_unused_volume(region, request.volume_id());
  BULKHEAD_RETURN_IF_ERROR(absl::IsNotFound(status) ? region.confirm_deletion(request.volume_id())
                                                    : status);
  return spec::DeleteVolumeResponse();
}

Result<spec::ControllerPublishVolumeResponse> attach_volume(
    RegionClient& region, const spec::ControllerPublishVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_field("node_id", !request.node_id().empty()));
  BULKHEAD_RETURN_IF_ERROR(check_capability(request.volume_capability()));
  BULKHEAD_ASSIGN_OR_RETURN(volume, region.fetch_volume(request.volume_id()));
  BULKHEAD_ASSIGN_OR_RETURN(node, parse_node_id(request.node_id()));
  const json body{{"host", node.host},
                  {"agent_id", node.agent_id},
                  {"public_key", node.public_key},
                  {"seal", true}};
  BULKHEAD_ASSIGN_OR_RETURN(attachment, region.change_volume(volume, "POST", "/attach", body));
  spec::ControllerPublishVolumeResponse response;
  StringMap& context = *response.mutable_publish_context();
  context[kAttachmentKey] = attachment.dump();
  return response;
}

Result<spec::ControllerUnpublishVolumeResponse> fence_volume(
    RegionClient& region, const spec::ControllerUnpublishVolumeRequest& request) {
  const Status status = detach_node(region, request);
  BULKHEAD_RETURN_IF_ERROR(absl::IsNotFound(status) ? region.confirm_deletion(request.volume_id())
                                                    : status);
  return spec::ControllerUnpublishVolumeResponse();
}

Result<spec::ControllerExpandVolumeResponse> resize_volume(
    RegionClient& region, const spec::ControllerExpandVolumeRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_field("capacity_range", request.has_capacity_range()));
  BULKHEAD_ASSIGN_OR_RETURN(volume, region.fetch_volume(request.volume_id()));
  const std::uint64_t present_size = volume.at("size_bytes");
  const json pending = find_pending_operation(volume, "resize");
  // A smaller size would cancel the pending resize.
  const std::uint64_t minimum_size =
      pending.is_null() ? present_size : pending.value("size_bytes", present_size);
  BULKHEAD_ASSIGN_OR_RETURN(size,
                            choose_size(request.capacity_range(), minimum_size, minimum_size));
  // Also for the present size, which may not be stored on two servers yet.
  BULKHEAD_RETURN_IF_ERROR(
      region.change_volume(volume, "PATCH", "", {{"size_bytes", size}}).status());
  spec::ControllerExpandVolumeResponse response;
  response.set_capacity_bytes(static_cast<std::int64_t>(size));
  // Also for a raw block volume, so that the node reports a device that has not grown.
  response.set_node_expansion_required(true);
  return response;
}

Result<spec::ControllerGetVolumeResponse> get_volume(
    RegionClient& region, const spec::ControllerGetVolumeRequest& request) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, region.fetch_volume(request.volume_id()));
  spec::ControllerGetVolumeResponse response;
  *response.mutable_volume() = describe_volume(volume);
  *response.mutable_status()->mutable_volume_condition() = describe_condition(volume);
  return response;
}

Result<spec::ValidateVolumeCapabilitiesResponse> validate_capabilities(
    RegionClient& region, const spec::ValidateVolumeCapabilitiesRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(
      require_field("volume_capabilities", !request.volume_capabilities().empty()));
  BULKHEAD_RETURN_IF_ERROR(region.fetch_volume(request.volume_id()).status());
  spec::ValidateVolumeCapabilitiesResponse response;
  if (const Status status = check_capabilities(request.volume_capabilities()); status.ok()) {
    *response.mutable_confirmed()->mutable_volume_capabilities() = request.volume_capabilities();
  } else {
    response.set_message(get_message(status));
  }
  return response;
}

Result<spec::ListVolumesResponse> list_volumes(RegionClient& region,
                                               const spec::ListVolumesRequest& request) {
  if (request.max_entries() < 0) return absl::InvalidArgumentError("max_entries is negative");
  const int max_count = request.max_entries() > 0 ? request.max_entries() : INT_MAX;
  spec::ListVolumesResponse response;
  std::string token = request.starting_token();
  do {
    std::string target = fmt::format("/v1/volumes?page_size={}",
                                     std::min(kMaxPageSize, max_count - response.entries_size()));
    if (!token.empty()) target += "&page_token=" + encode_url_component(token);
    const Result<json> page = region.call({"GET", target});
    if (absl::IsInvalidArgument(page.status())) return absl::AbortedError(page.status().message());
    BULKHEAD_RETURN_IF_ERROR(page.status());
    // The reply cannot say that it is incomplete.
    if (const json& zones = page->at("unreachable_zones"); !zones.empty())
      return make_error(StatusCode::kUnavailable, "the zones {} do not answer", zones.dump());
    for (const json& volume : page->at("volumes")) {
      spec::ListVolumesResponse::Entry& entry = *response.add_entries();
      *entry.mutable_volume() = describe_volume(volume);
      *entry.mutable_status()->mutable_volume_condition() = describe_condition(volume);
    }
    const json& next_token = page->at("next_page_token");
    token = next_token.is_null() ? "" : next_token.get<std::string>();
  } while (!token.empty() && response.entries_size() < max_count);
  response.set_next_token(token);
  return response;
}

// A tenant cannot see a zone's free space, so both figures are the largest possible volume.
Result<spec::GetCapacityResponse> get_capacity(RegionClient& region,
                                               const spec::GetCapacityRequest& request) {
  BULKHEAD_ASSIGN_OR_RETURN(parameters, parse_volume_parameters(request.parameters()));
  BULKHEAD_ASSIGN_OR_RETURN(zones, region.list_zones());
  const StringMap& segments = request.accessible_topology().segments();
  std::vector<ApiRequest> queries;
  for (const std::string& zone : zones) {
    if ((parameters.zone.empty() || parameters.zone == zone) &&
        (!segments.contains(kZoneTopologyKey) || segments.at(kZoneTopologyKey) == zone)) {
      queries.push_back({"GET", make_zone_target(zone, "/max-volume-size")});
    }
  }
  std::int64_t size = 0;
  for (const Result<json>& reply : region.call_in_parallel(queries)) {
    BULKHEAD_RETURN_IF_ERROR(reply.status());
    size = std::max(size, reply->at("size_bytes").get<std::int64_t>());
  }
  // external-provisioner sends a capability without an access mode.
  for (const spec::VolumeCapability& capability : request.volume_capabilities()) {
    if (capability.access_mode().mode() != 0 && !check_capability(capability).ok()) size = 0;
  }
  spec::GetCapacityResponse response;
  response.set_available_capacity(size);
  response.mutable_maximum_volume_size()->set_value(size);
  return response;
}

}  // namespace bulkhead::csi
