#pragma once

#include <map>

#include "sim/system/zone.h"

namespace bulkhead::sim {

// Checks that credits cover what the members have logged, that they fit the disks, and that no
// member is deleted for space (docs/operating/space.md).
class SpaceChecker {
 public:
  SpaceChecker(Verdict& verdict, Zone& zone) : verdict_(verdict), zone_(zone) {}

  // Call between events. It samples the servers every few milliseconds.
  void check_servers(Duration now);

  [[nodiscard]] bool has_seen_overcommitment() const { return has_seen_overcommitment_; }
  [[nodiscard]] bool has_seen_full_disk() const { return has_seen_full_disk_; }

 private:
  void check_members(const ServerHost& server, const Shard& shard);

  Verdict& verdict_;
  Zone& zone_;
  Duration next_check_at_{};
  // The last epoch in which each replica was seen paired, and so durable.
  std::map<NodeId, std::map<PairId, Epoch>> paired_epochs_;
  bool has_seen_overcommitment_ = false;
  bool has_seen_full_disk_ = false;
};

}  // namespace bulkhead::sim
