#pragma once

#include <optional>

#include "protocol/peer.pb.h"
#include "replication/replica.h"

namespace bulkhead {

CopySourceFacts describe_copy_source(NodeId source_id, const pb::BeginCopy& begin);

// The rules that decide which of a copy's data can be reused ("Watermarks" in
// docs/internals/copies.md).

// What a released former member holds, as a copy.
pb::CopyProgress derive_former_progress(const Replica& former_member);

// What the incomplete `candidate` holds for the source that has sent `begin`. Empty if that source
// lacks a write that the candidate knows to be committed, and that may have been acknowledged.
std::optional<pb::CopyProgress> derive_resumed_progress(const Replica& candidate,
                                                        const pb::BeginCopy& begin);

}  // namespace bulkhead
