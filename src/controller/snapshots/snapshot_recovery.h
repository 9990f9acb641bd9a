#pragma once

#include <absl/functional/function_ref.h>

#include "controller/state/zone_state.h"

// How the nodes' reports restore the snapshots that etcd has lost.
namespace bulkhead {

// Returns whether `volume` has changed.
bool recover_snapshots(pb::VolumeRecord& volume, const VolumeTable& volumes,
                       const SnapshotTable& table, absl::FunctionRef<std::string()> draw_secret);
// For a committed snapshot. 0 if no report tells it.
std::uint64_t find_reported_cut_id(const pb::VolumeRecord& segment, const SnapshotTable& table,
                                   std::uint64_t snapshot_id);

}  // namespace bulkhead
