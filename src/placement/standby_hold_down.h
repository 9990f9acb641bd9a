#pragma once

#include "placement/recovery_queue.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// Tells when many servers have fallen silent together. They will probably return with their
// standbys, so replacing those would copy a large part of the zone for nothing, into space that
// waiting writers need.
class StandbyHoldDown {
 public:
  StandbyHoldDown(const ZoneMap& zone, const RecoveryQueue& queue, const Policy& policy,
                  Time elected_at)
      : zone_(zone), queue_(queue), policy_(policy), elected_at_(elected_at) {}

  // Call a few times a second.
  void update(Time now);
  // Until the servers have returned, or the policy's time has passed and no writer waits.
  [[nodiscard]] bool is_active() const { return ends_at_.has_value(); }

 private:
  const ZoneMap& zone_;
  const RecoveryQueue& queue_;
  const Policy& policy_;
  const Time elected_at_;
  std::optional<Time> ends_at_;
};

}  // namespace bulkhead::placement
