#pragma once

#include "csi/node_devices.h"
#include "csi/request_rules.h"

// The node service. It keeps no state: a repeated call finds its earlier effects in the agent, the
// kernel and the volume.
namespace bulkhead::csi {

Result<spec::NodeGetInfoResponse> get_node_info(NodeDevices& devices,
                                                const spec::NodeGetInfoRequest& request);
Result<spec::NodeStageVolumeResponse> stage_volume(NodeDevices& devices,
                                                   const spec::NodeStageVolumeRequest& request);
Result<spec::NodeUnstageVolumeResponse> unstage_volume(
    NodeDevices& devices, const spec::NodeUnstageVolumeRequest& request);
Result<spec::NodePublishVolumeResponse> publish_volume(
    NodeDevices& devices, const spec::NodePublishVolumeRequest& request);
Result<spec::NodeUnpublishVolumeResponse> unpublish_volume(
    NodeDevices& devices, const spec::NodeUnpublishVolumeRequest& request);
Result<spec::NodeExpandVolumeResponse> expand_volume(NodeDevices& devices,
                                                     const spec::NodeExpandVolumeRequest& request);
Result<spec::NodeGetVolumeStatsResponse> get_volume_statistics(
    NodeDevices& devices, const spec::NodeGetVolumeStatsRequest& request);

}  // namespace bulkhead::csi
