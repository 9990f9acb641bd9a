#pragma once

#include <string>

#include "controller/state/node_table.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// Whether a running member in this state may serve alone.
bool is_usable_state(pb::ReplicaCondition::State state);
// False only if the member is known to be down, or to have a replica that no witness can make
// usable.
bool may_serve(VolumeId id, const NodeState& member);
// Whether a swap that no failure requires may make the member the volume's primary.
bool can_accept_planned_swap(VolumeId id, const NodeState& member);
// Whether the mirror may get the primary's role if there is a reason for a swap.
bool can_take_over(VolumeId id, const NodeState& primary, const NodeState& mirror);
enum class Failover {
  kNone,
  kPreferred,  // The primary is only slow.
  kRequired,
};
Failover decide_failover(VolumeId id, const NodeState& primary, const NodeState& mirror);
// False if decide_failover() returns kNone for every volume whose primary is `node`.
bool may_lose_primaries(const NodeState& node);

pb::Volume::Health get_health(VolumeId id, const NodeState& primary, const NodeState& mirror);
// Why the volume takes no writes; empty if it is healthy.
std::string explain_health(VolumeId id, const NodeState& primary, const NodeState& mirror,
                           std::string_view zone_name);

}  // namespace bulkhead
