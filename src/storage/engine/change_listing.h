#pragma once

#include "storage/engine/lineage_table.h"

namespace bulkhead::storage {

// One page of Store::list_changes().
ChangePage list_image_changes(const ChunkTable& table, const BlockVersions& versions,
                              ImageView image, Sequence base, ByteRange range);
// One page of Store::list_differences().
ChangePage list_image_differences(const ChunkTable& table, ImageView image, ImageView other,
                                  ByteRange range);

}  // namespace bulkhead::storage
