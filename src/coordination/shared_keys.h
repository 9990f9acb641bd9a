#pragma once

// The etcd keys and prefixes that a component other than their writer reads.
namespace bulkhead {

inline constexpr char kNodePrefix[] = "nodes/";           // Written by the controller.
inline constexpr char kPlacementPrefix[] = "placement/";  // Written by placement.
inline constexpr char kPlacementRecordKey[] = "placement/state";
inline constexpr char kPlacementElectionPrefix[] = "election/placement/";
// The zone's feature level, in decimal. Written by the controller.
inline constexpr char kFormatKey[] = "controller/format";
// See FeatureLevelMonitor.
inline constexpr char kSupportPrefix[] = "support/";
inline constexpr char kControllerSupportPrefix[] = "support/controller/";
inline constexpr char kPlacementSupportPrefix[] = "support/placement/";

}  // namespace bulkhead
