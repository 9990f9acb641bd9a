#pragma once

#include <string>

#include "controller/node_table.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// False only if the member is known to be down, or to have no usable replica.
bool may_serve(VolumeId id, const NodeState& member);
// Whether the member could serve as the volume's primary, and wants to.
bool can_become_primary(VolumeId id, const NodeState& member);
bool should_fail_over(VolumeId id, const NodeState& primary, const NodeState& mirror);
// False if should_fail_over() is false for every volume whose primary is `node`.
bool may_lose_primaries(const NodeState& node);

pb::Volume::Health get_health(VolumeId id, const NodeState& primary, const NodeState& mirror);
// Why the volume takes no writes; empty if it is healthy.
std::string explain_health(VolumeId id, const NodeState& primary, const NodeState& mirror);

}  // namespace bulkhead
