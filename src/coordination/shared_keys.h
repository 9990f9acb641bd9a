#pragma once

// The etcd key prefixes that a component other than their writer reads.
namespace bulkhead {

inline constexpr char kNodePrefix[] = "nodes/";           // Written by the controller.
inline constexpr char kPlacementPrefix[] = "placement/";  // Written by placement.

}  // namespace bulkhead
