#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <map>

#include "csi/controller_calls.h"

namespace bulkhead::csi {
namespace {

using nlohmann::json;

constexpr std::size_t kParallelListingCount = 8;

spec::Snapshot describe_snapshot(const std::string& volume_id, const json& snapshot) {
  spec::Snapshot result;
  result.set_snapshot_id(format_snapshot_id({volume_id, snapshot.at("name")}));
  result.set_source_volume_id(volume_id);
  result.set_size_bytes(snapshot.at("size_bytes"));
  google::protobuf::util::TimeUtil::FromString(snapshot.at("created_at"),
                                               result.mutable_creation_time());
  result.set_ready_to_use(snapshot.at("health") == "healthy");
  return result;
}

// In ascending order. A filter that no snapshot can match selects no volume.
Result<std::vector<std::string>> list_source_volumes(RegionClient& region,
                                                     const spec::ListSnapshotsRequest& request) {
  std::vector<std::string> ids;
  if (!request.source_volume_id().empty()) {
    if (check_volume_id(request.source_volume_id()).ok()) ids.push_back(request.source_volume_id());
  } else if (!request.snapshot_id().empty()) {
    if (const auto snapshot = parse_snapshot_id(request.snapshot_id()); snapshot.ok())
      ids.push_back(snapshot->volume_id);
  } else {
    BULKHEAD_ASSIGN_OR_RETURN(volumes, list_volumes(region, {}));
    for (const auto& entry : volumes.entries()) ids.push_back(entry.volume().volume_id());
    std::ranges::sort(ids);
  }
  return ids;
}

}  // namespace

Result<spec::CreateSnapshotResponse> create_snapshot(RegionClient& region,
                                                     const spec::CreateSnapshotRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_field("name", !request.name().empty()));
  BULKHEAD_RETURN_IF_ERROR(check_volume_id(request.source_volume_id()));
  for (const auto& [key, value] : request.parameters()) {
    if (is_orchestrator_parameter(key)) continue;
    return make_error(StatusCode::kInvalidArgument, "a snapshot has no parameter {:?}", key);
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      snapshot, region.ensure_snapshot({request.source_volume_id(),
                                        derive_name(kSnapshotNamePrefix, request.name())}));
  spec::CreateSnapshotResponse response;
  *response.mutable_snapshot() = describe_snapshot(request.source_volume_id(), snapshot);
  response.mutable_snapshot()->set_ready_to_use(true);  // Also with a block that is bad everywhere.
  return response;
}

Result<spec::DeleteSnapshotResponse> delete_snapshot(RegionClient& region,
                                                     const spec::DeleteSnapshotRequest& request) {
  BULKHEAD_RETURN_IF_ERROR(require_field("snapshot_id", !request.snapshot_id().empty()));
  if (const auto snapshot = parse_snapshot_id(request.snapshot_id()); snapshot.ok())
    BULKHEAD_RETURN_IF_ERROR(region.delete_snapshot(*snapshot));
  return spec::DeleteSnapshotResponse();
}

// A page token is the id of the page's first snapshot.
Result<spec::ListSnapshotsResponse> list_snapshots(RegionClient& region,
                                                   const spec::ListSnapshotsRequest& request) {
  if (request.max_entries() < 0) return absl::InvalidArgumentError("max_entries is negative");
  const Result<SnapshotLocation> first = request.starting_token().empty()
                                             ? SnapshotLocation()
                                             : parse_snapshot_id(request.starting_token());
  if (!first.ok()) return absl::AbortedError("starting_token is not from ListSnapshots");
  BULKHEAD_ASSIGN_OR_RETURN(volume_ids, list_source_volumes(region, request));
  std::erase_if(volume_ids, [&](const std::string& id) { return id < first->volume_id; });

  const std::size_t max_count = request.max_entries() > 0 ? request.max_entries() : INT_MAX;
  std::map<SnapshotLocation, spec::Snapshot> snapshots;
  for (auto id = volume_ids.begin(); id != volume_ids.end() && snapshots.size() <= max_count;) {
    std::vector<ApiRequest> listings;
    for (auto next = id; next != volume_ids.end() && listings.size() < kParallelListingCount;
         ++next)
      listings.push_back({"GET", make_snapshots_target(*next)});
    for (const Result<json>& listing : region.call_in_parallel(listings)) {
      BULKHEAD_RETURN_IF_ERROR(accept_refusal(listing.status(), pb::Error::VOLUME_NOT_FOUND));
      for (const json& snapshot : listing.ok() ? listing->at("snapshots") : json::array()) {
        const SnapshotLocation location{*id, snapshot.at("name")};
        if (location >= *first && (request.snapshot_id().empty() ||
                                   request.snapshot_id() == format_snapshot_id(location))) {
          snapshots[location] = describe_snapshot(*id, snapshot);
        }
      }
      ++id;
    }
  }
  spec::ListSnapshotsResponse response;
  for (const auto& [location, snapshot] : snapshots) {
    if (std::cmp_equal(response.entries_size(), max_count)) {
      response.set_next_token(snapshot.snapshot_id());
      break;
    }
    *response.add_entries()->mutable_snapshot() = snapshot;
  }
  return response;
}

}  // namespace bulkhead::csi
