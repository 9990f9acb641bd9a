#pragma once

#include <string>

#include "controller/state/zone_state.h"

namespace bulkhead {

// Raises the zone to the newest feature level once all its programs support that. A server counts
// by its last registration, and a controller or placement service only while it announces its
// support; see FeatureLevelMonitor.
class FeatureLevelRaiser {
 public:
  static constexpr Duration kCheckInterval = std::chrono::seconds(2);

  // `placement_count` is the number of the zone's placement services.
  FeatureLevelRaiser(Runtime& runtime, Etcd& etcd, ZoneState& zone, std::size_t placement_count,
                     Callback on_raised);

 private:
  void read_announcements();
  void handle_announcements(const Etcd::RangeReply& reply);
  // Of the announcements under `prefix` that were renewed since the previous read.
  [[nodiscard]] std::size_t count_supporters(const Etcd::RangeReply& reply,
                                             std::string_view prefix) const;
  // Empty if the level can rise.
  [[nodiscard]] std::string describe_blocker(const Etcd::RangeReply& reply) const;

  Etcd& etcd_;
  ZoneState& zone_;
  const std::size_t placement_count_;
  Callback on_raised_;
  std::int64_t previous_revision_ = 0;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead
