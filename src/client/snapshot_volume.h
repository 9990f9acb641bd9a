#pragma once

#include "client/block_client.h"
#include "client/segment_group.h"
#include "encryption/block_cipher.h"

namespace bulkhead {

// For an attachment with a `snapshot_id`. Its writes fail with PERMISSION_DENIED. `group` is null
// unless the pair is a segment.
std::unique_ptr<ResumableVolume> open_snapshot(ClientContext& context, VolumeAttachment attachment,
                                               VolumeHandlers handlers, SegmentGroup* group,
                                               const Result<BlockCipher>& cipher);

}  // namespace bulkhead
