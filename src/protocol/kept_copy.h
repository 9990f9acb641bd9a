#pragma once

#include "protocol/kept_copy.pb.h"

namespace bulkhead {

// Whether two copies of a volume end with the same write. Setting a copy aside preserves this.
// Only member_epoch distinguishes two set-aside copies whose last_sequence is 0.
inline bool have_same_position(const pb::KeptCopy& left, const pb::KeptCopy& right) {
  return left.history_id() == right.history_id() && left.cutover_epoch() == right.cutover_epoch() &&
         left.last_sequence() == right.last_sequence() &&
         (!left.is_set_aside() || !right.is_set_aside() ||
          left.member_epoch() == right.member_epoch());
}

}  // namespace bulkhead
