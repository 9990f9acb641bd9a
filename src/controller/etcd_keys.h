#pragma once

#include <fmt/format.h>

#include <string>

#include "common/types.h"

namespace bulkhead {

inline constexpr char kControllerElectionPrefix[] = "election/controller/";
inline constexpr char kControllerPrefix[] = "controller/";
inline constexpr char kFormatKey[] = "controller/format";
inline constexpr char kFormatVersion[] = "1";
// The format key starts with this while a backup is being restored.
inline constexpr char kRestoringFormat[] = "restoring ";
// While it exists, etcd may lack committed changes, and the leader collects them from the nodes.
inline constexpr char kRebuildKey[] = "controller/rebuild";
inline constexpr char kWriteSlotPrefix[] = "controller/slots/";
inline constexpr char kRevocationPrefix[] = "controller/revocations/";
inline constexpr char kNodePrefix[] = "nodes/";
inline constexpr char kVolumePrefix[] = "volumes/";

inline std::string get_node_key(NodeId id) { return fmt::format("{}{:016x}", kNodePrefix, id); }
inline std::string get_volume_key(VolumeId id) {
  return fmt::format("{}{:016x}", kVolumePrefix, id);
}

}  // namespace bulkhead
