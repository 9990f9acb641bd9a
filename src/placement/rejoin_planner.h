#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "placement/grant_ledger.h"
#include "placement/zone_map.h"

namespace bulkhead::placement {

// Fits rejoin, repair and relay into the budget. Each node may use up to kRejoinShare of its
// bandwidth, and beyond it what its relays need.
// Its standing rate does not expire, so that it can rejoin while placement is down. A small budget
// cannot spare the whole share for that, and a node that needs the rest gets it as a grant.
class RejoinPlanner {
 public:
  explicit RejoinPlanner(const ZoneMap& zone) : zone_(zone) {}

  // Both limits are in bytes per second. A `budget` of 0 leaves every node its whole share.
  void set_budget(std::uint64_t budget, std::uint64_t copy_limit);
  // Returns whether the report changes a result below.
  bool apply_report(const Node& node, const pb::NodeReport& report);
  void remove_reports(const Node& node);

  [[nodiscard]] std::uint64_t get_standing_rate(const Node& node) const;
  // The most that all nodes send in any second without a grant.
  [[nodiscard]] std::uint64_t sum_standing_peak_rates() const;
  // Divides at most `peak_rate` equally among the nodes that wait for more than their standing
  // rate. What one does not need goes to the others.
  [[nodiscard]] std::vector<Grant> plan_grants(std::uint64_t peak_rate) const;

 private:
  struct Demand {
    bool is_rejoin_waiting = false;
    std::uint64_t relay_rate = 0;
    bool operator==(const Demand&) const = default;
  };

  const ZoneMap& zone_;
  std::uint64_t budget_ = 0;
  std::uint64_t copy_limit_ = 0;
  std::vector<std::uint64_t> reported_rates_;   // By NodeIndex: the standing rate in force.
  absl::btree_map<NodeIndex, Demand> demands_;  // Of the nodes that wait for a grant.
};

}  // namespace bulkhead::placement
