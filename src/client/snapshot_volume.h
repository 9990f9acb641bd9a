#pragma once

#include "client/block_client.h"

namespace bulkhead {

// For an attachment with a `snapshot_id`. Its writes fail with PERMISSION_DENIED.
std::unique_ptr<ResumableVolume> open_snapshot(Runtime& runtime, Network& network,
                                               VolumeAttachment attachment,
                                               VolumeHandlers handlers);

}  // namespace bulkhead
