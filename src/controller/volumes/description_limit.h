#pragma once

#include "common/status.h"
#include "protocol/controller_record.pb.h"

namespace bulkhead {

// Fails if `planned` has more names, labels and snapshots than `current`, and more than its
// replicas can store for a rebuild. A new volume's `current` is empty.
Status check_description_limit(const pb::VolumeRecord& current, const pb::VolumeRecord& planned);

}  // namespace bulkhead
