#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "placement/policy.h"

namespace bulkhead::placement {

// Limits how often one volume is copied, so that a flapping link cannot spend the budget on the
// same volumes and a volume that crashes its server cannot crash the zone.
//
// No report says that a cutover committed. A copy counts once its target appears as a member, or
// if it was more than half done when another target replaced it.
class CopyLimiter {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(330);

  void record_attempt(PairId pair_id, NodeIndex replaced, NodeIndex target, bool is_mostly_done,
                      Time now);
  void observe_members(PairId pair_id, NodeIndex member, NodeIndex other_member);
  // For a volume whose peer may return: two copies per window.
  [[nodiscard]] Time get_earliest_optional_start(PairId pair_id) const;
  // For a volume whose peer is gone, so that waiting gains nothing. Its copies are spaced out only
  // if it has left several servers behind that are still down, and so may be what crashes them.
  [[nodiscard]] Time get_earliest_required_start(PairId pair_id,
                                                 absl::FunctionRef<bool(NodeIndex)> is_down) const;
  void remove_expired(Time now);

 private:
  struct Copy {
    Time ended_at;
    NodeIndex replaced = 0;
  };
  struct History {
    std::vector<Copy> copies;
    Copy last_attempt;
    std::optional<NodeIndex> last_target;
    bool is_last_mostly_done = false;
  };

  absl::flat_hash_map<PairId, History> histories_;
};

}  // namespace bulkhead::placement
