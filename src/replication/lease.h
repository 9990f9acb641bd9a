#pragma once

#include "common/types.h"

namespace bulkhead {

// While it is valid, no other node serves a volume whose primary is this node, and no detach that
// this node has not applied has returned.
struct Lease {
  Time expires_at = Time::min();

  [[nodiscard]] bool is_valid(Time now) const { return now < expires_at; }
};

}  // namespace bulkhead
