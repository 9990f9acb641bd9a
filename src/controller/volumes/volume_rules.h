#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "common/types.h"
#include "io/runtime.h"
#include "protocol/admin.pb.h"
#include "protocol/client_config.h"
#include "protocol/controller_record.pb.h"

namespace bulkhead {

// What each request does to a volume's record.

// How many idempotency keys a record remembers besides its create's.
inline constexpr int kRememberedRequestCount = 16;

// Identifies the request by its tenant, kind and idempotency key. 0 if it has no key.
std::uint64_t compute_request_fingerprint(const pb::ControllerRequest& request);

// The record for a create, without an id or members.
Result<pb::VolumeRecord> plan_create(const pb::ControllerRequest& request,
                                     const pb::DefaultLayout& default_layout);
// For a new volume. A `segment_size` of 0 leaves it one pair.
Status set_segment_size(pb::VolumeRecord& record, std::uint64_t volume_size,
                        std::uint64_t segment_size);
// Holds a tenant's clone to the ceilings that an operator has lowered for its source.
Status inherit_limit_ceilings(const pb::VolumeRecord& source, const pb::ControllerRequest& request,
                              pb::VolumeRecord& clone);
Status check_default_layout(const pb::DefaultLayout& layout);
// Succeeds if `request` repeats the create of `existing`.
Status check_repeated_create(const pb::VolumeRecord& existing,
                             const pb::ControllerRequest& request);

// The record after an attach, detach, update, promotion or delete, or nothing for a repeated
// request. `new_secret` is used if an attachment starts.
Result<std::optional<pb::VolumeRecord>> plan_change(const pb::VolumeRecord& current,
                                                    const pb::ControllerRequest& request,
                                                    const std::string& new_secret);

// Replaces a pending operation of the same kind.
pb::VolumeOperation& start_operation(pb::VolumeRecord& record, pb::VolumeOperation::KindCase kind);
// Starts, keeps or cancels the pair's resize, so that its members reserve `size_bytes`.
void plan_growth(pb::VolumeRecord& record, std::uint64_t size_bytes);
// Promotes the node's kept copy of the pair.
// Ends the attachment, and starts the operation that fences its host.
void fence_attachment(pb::VolumeRecord& record, bool is_forced);
void start_history(pb::VolumeRecord& record, NodeId holder_id);
void remove_operation(pb::VolumeRecord& record, pb::VolumeOperation::KindCase kind);

// See Volume.revision. Never 0. A failover or a cutover does not change it.
std::uint64_t compute_revision(const pb::VolumeRecord& record);
// See ControllerRequest.revision.
Status check_revision(const pb::VolumeRecord& record, std::uint64_t revision);
// Empty if the volume is detached, or was attached without an agent id.
std::string get_agent_id(const pb::VolumeRecord& record);
// Only the limits of an update, under a derived idempotency key. A repetition of `request` then
// tries the rest again, and does not apply the limits twice.
pb::ControllerRequest make_limits_request(pb::ControllerRequest request);
bool has_applied_request(const pb::VolumeRecord& record, std::uint64_t fingerprint);
// For a locate, or an attach that has been applied. kNone for any other request.
ClientRole find_caller_role(const pb::VolumeRecord& record, const pb::ControllerRequest& request);

// Turns the `tombstone` that plan_change() made of `current` into a soft deletion.
void soften_deletion(const pb::VolumeRecord& current, WallTime now, pb::VolumeRecord& tombstone);
// Now, or before one of its remembered requests.
bool has_had_name(const pb::VolumeRecord& record, const std::string& name);

}  // namespace bulkhead
