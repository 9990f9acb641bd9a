#pragma once

#include "protocol/peer.pb.h"
#include "replication/replica.h"

namespace bulkhead {

// Conversions between a replica and what other nodes learn of it.

pb::SyncState describe_replica(const Replica& replica);
// Members compare only their last cutovers, which keeps the messages of a mass rejoin small.
pb::SyncState describe_replica_with_history(const Replica& replica);
ReplicaPosition read_position(const pb::SyncState& state);
MemberReport read_member_report(const pb::SyncState& state);

}  // namespace bulkhead
