#pragma once

#include "placement/copy_limiter.h"
#include "placement/task.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// Decides how urgent a task is, and how long it must wait before it may ask for bandwidth: for a
// retry, for its peer to rejoin, or because its volume has moved too often.
class AdmissionPolicy {
 public:
  struct Delay {
    WaitReason reason;
    Time until;  // `now` if the task may start.
  };

  AdmissionPolicy(const ZoneMap& zone, const Policy& policy, const Settings& settings)
      : zone_(zone), policy_(policy), settings_(settings) {}

  [[nodiscard]] Priority get_priority(const Task& task) const;
  [[nodiscard]] Delay get_delay(const Task& task, Priority priority, Time now) const;

  // These three maintain the history of copies; see CopyLimiter.
  void record_attempt(const Task& task, const Assignment& assignment, Time now);
  void observe_members(PairId pair_id, NodeIndex member, NodeIndex other_member);
  void remove_expired_history(Time now);

 private:
  [[nodiscard]] Duration get_hold_down(const Task& task) const;
  [[nodiscard]] Time get_copy_start_time(const Task& task, Time now) const;
  [[nodiscard]] bool can_peer_return(const Task& task, Time now) const;

  const ZoneMap& zone_;
  const Policy& policy_;
  const Settings& settings_;
  // Separate, so that a drain or a rebalancing never delays a later recovery.
  CopyLimiter remirror_limiter_;
  CopyLimiter move_limiter_;
};

}  // namespace bulkhead::placement
