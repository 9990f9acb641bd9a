#pragma once

#include "protocol/node_state.pb.h"
#include "storage/store.h"

namespace bulkhead {

// Marks in the store the bad blocks that a server of format 2 has listed instead.
void import_marker_list(Store& store, PairId id, const pb::ErrorMarkers& markers);

}  // namespace bulkhead
