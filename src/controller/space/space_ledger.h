#pragma once

#include <array>
#include <map>
#include <vector>

#include "controller/state/zone_state.h"

namespace bulkhead {

// The nodes that share the capacity of one disk with the node, which comes first.
std::vector<NodeId> list_pool_ids(NodeId id, const pb::NodeDescription& description);

// What may be provisioned of the node's disk.
std::uint64_t compute_disk_limit(const NodeState& node, double overcommit_ratio);

// Keeps the volumes of each node within its limit. Placement's reservations end with its term,
// and a node reports late; the records do neither, and only this leader changes them.
class SpaceLedger {
 public:
  struct Reservation {
    std::array<NodeId, 2> node_ids;
    std::uint64_t size_bytes = 0;
  };

  explicit SpaceLedger(const ZoneState& zone) : zone_(zone) {}

  // Reserves a pair's growth on both members. Release it once the record is published, and so
  // counts in the nodes' usage.
  Result<Reservation> reserve(std::array<NodeId, 2> node_ids, std::uint64_t previous_size_bytes,
                              std::uint64_t size_bytes);
  // From placement's answer, which precedes the nodes' reports.
  void set_overcommit_ratio(double ratio) { overcommit_ratio_ = ratio; }
  void release(const Reservation& reservation);
  [[nodiscard]] const std::map<NodeId, std::uint64_t>& get_reserved_bytes() const {
    return reserved_bytes_;
  }

 private:
  const ZoneState& zone_;
  double overcommit_ratio_ = 1;
  std::map<NodeId, std::uint64_t> reserved_bytes_;
};

}  // namespace bulkhead
