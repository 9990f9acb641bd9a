#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "placement/policy.h"

namespace bulkhead::placement {

// Limits how often one volume is copied, so that a flapping link cannot spend the budget on the
// same volumes and a volume that crashes its server cannot crash the zone.
//
// No report says that a cutover committed. A copy counts once its target appears as a member, or
// if it was more than half done when another target replaced it.
class MigrationLimiter {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(330);

  void record_attempt(VolumeId volume_id, NodeIndex target, bool is_mostly_done, Time now);
  void observe_members(VolumeId volume_id, NodeIndex member, NodeIndex other_member);
  // If the peer may return, two copies per window. If not, waiting gains nothing, so further
  // copies are only spaced out.
  [[nodiscard]] Time get_earliest_start(VolumeId volume_id, bool can_peer_return, Time now) const;
  void remove_expired(Time now);

 private:
  struct History {
    std::vector<Time> copied_at;
    std::optional<NodeIndex> last_target;
    bool is_last_mostly_done = false;
    Time attempted_at;
  };

  absl::flat_hash_map<VolumeId, History> histories_;
};

}  // namespace bulkhead::placement
