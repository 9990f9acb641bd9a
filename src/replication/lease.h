#pragma once

#include <absl/container/flat_hash_set.h>

#include "common/types.h"

namespace bulkhead {

// While it is valid, no other node serves a volume whose primary is this node, and no detach that
// this node has not applied has returned.
struct Lease {
  Time expires_at = Time::min();
  absl::flat_hash_set<PairId> excluded_volume_ids;

  [[nodiscard]] bool is_valid(Time now) const { return now < expires_at; }
  [[nodiscard]] bool covers_volume(PairId id, Time now) const {
    return is_valid(now) && !excluded_volume_ids.contains(id);
  }
};

}  // namespace bulkhead
