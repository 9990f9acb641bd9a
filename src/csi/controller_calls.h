#pragma once

#include "csi/pending_clones.h"
#include "csi/region_client.h"
#include "csi/request_rules.h"

// The controller service. A repeated call finds its earlier effects in the zone.
namespace bulkhead::csi {

// The snapshots of CreateSnapshot have this prefix. They keep their volume from being deleted.
inline constexpr std::string_view kSnapshotNamePrefix = "csi-";

spec::Volume describe_volume(const nlohmann::json& volume);

// create_call.cc
Result<spec::CreateVolumeResponse> create_volume(PendingClones& pending_clones,
                                                 RegionClient& region,
                                                 const spec::CreateVolumeRequest& request);

// volume_calls.cc
Result<spec::DeleteVolumeResponse> delete_volume(RegionClient& region,
                                                 const spec::DeleteVolumeRequest& request);
Result<spec::ControllerPublishVolumeResponse> attach_volume(
    RegionClient& region, const spec::ControllerPublishVolumeRequest& request);
// Succeeds only once the node can no longer write.
Result<spec::ControllerUnpublishVolumeResponse> fence_volume(
    RegionClient& region, const spec::ControllerUnpublishVolumeRequest& request);
Result<spec::ControllerExpandVolumeResponse> resize_volume(
    RegionClient& region, const spec::ControllerExpandVolumeRequest& request);
Result<spec::ControllerGetVolumeResponse> get_volume(
    RegionClient& region, const spec::ControllerGetVolumeRequest& request);
Result<spec::ValidateVolumeCapabilitiesResponse> validate_capabilities(
    RegionClient& region, const spec::ValidateVolumeCapabilitiesRequest& request);
Result<spec::ListVolumesResponse> list_volumes(RegionClient& region,
                                               const spec::ListVolumesRequest& request);
Result<spec::GetCapacityResponse> get_capacity(RegionClient& region,
                                               const spec::GetCapacityRequest& request);

// snapshot_calls.cc
Result<spec::CreateSnapshotResponse> create_snapshot(RegionClient& region,
                                                     const spec::CreateSnapshotRequest& request);
Result<spec::DeleteSnapshotResponse> delete_snapshot(RegionClient& region,
                                                     const spec::DeleteSnapshotRequest& request);
Result<spec::ListSnapshotsResponse> list_snapshots(RegionClient& region,
                                                   const spec::ListSnapshotsRequest& request);

}  // namespace bulkhead::csi
