#pragma once

#include "protocol/kept_copy.pb.h"

namespace bulkhead {

// Whether two copies of a volume end with the same write. Setting a copy aside preserves this.
inline bool have_same_position(const pb::KeptCopy& left, const pb::KeptCopy& right) {
  return left.history_id() == right.history_id() && left.cutover_epoch() == right.cutover_epoch() &&
         left.last_sequence() == right.last_sequence();
}

}  // namespace bulkhead
