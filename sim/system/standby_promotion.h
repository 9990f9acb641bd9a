#pragma once

#include "sim/system/tenant.h"

namespace bulkhead::sim {

// In an idle zone, both members of a volume die and the operator promotes its standby. That has
// every write, so no check needs an exception.
class StandbyPromotion {
 public:
  explicit StandbyPromotion(Zone& zone) : zone_(zone) {}

  // Returns false if no volume has such a standby.
  bool kill_members();
  // As a drain of the holder does. Its server cannot know yet whether the volume is available.
  std::optional<Violation> request_eviction();
  // Repeats the operator's call, until the standby is the primary of a new history. It gives up if
  // the standby is evicted, or the controller has not seen the members exit or lacks their records.
  std::optional<Violation> promote_standby();
  [[nodiscard]] bool is_committed() const;
  [[nodiscard]] ServerHost& get_holder() const { return *holder_; }

 private:
  Zone& zone_;
  PairId pair_id_;
  ServerHost* holder_ = nullptr;
  Sequence sequence_;
  std::uint64_t history_id_ = 0;
  std::shared_ptr<bool> is_refused_ = std::make_shared<bool>();
};

}  // namespace bulkhead::sim
