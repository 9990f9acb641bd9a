#pragma once

#include "api/json_views.h"
#include "common/volume_id.h"

namespace bulkhead {

// A group snapshot's id is written like a volume's, as "grp-ZONE-CELL-NUMBER".
std::string format_group_id(std::string_view zone, std::uint64_t number);
Result<RegionalVolumeId> parse_group_id(std::string_view text);

JsonView render_snapshot(const std::string& zone, const pb::SnapshotList::Snapshot& snapshot);
JsonView render_snapshot_group(const std::string& zone, const pb::SnapshotGroup& group);

}  // namespace bulkhead
