#pragma once

#include "common/status.h"
#include "protocol/admin.pb.h"
#include "protocol/controller_record.pb.h"

// The rules of VolumeAttributes.restoring_from.
namespace bulkhead {

// Refuses a request that would expose unverified data, or let a restore write to a user's volume.
Status check_restore_access(const pb::VolumeRecord& record, const pb::ControllerRequest& request);
Status complete_restore(pb::VolumeRecord& record, bool is_holder);

}  // namespace bulkhead
