#pragma once

#include <string_view>

#include "common/status.h"

namespace bulkhead {

// For a request that needs the content of a snapshot that the members have not cut yet.
inline Status make_pending_snapshot_error(std::string_view name) {
  return make_error(StatusCode::kFailedPrecondition,
                    "snapshot {} is pending: wait until both of the volume's servers have cut it",
                    name);
}

}  // namespace bulkhead
