#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "common/status.h"
#include "placement/node_selector.h"

namespace bulkhead::placement {

// Chooses the members of new volumes and reserves their space. `needed_bytes` is the space that
// queued recoveries need, which new volumes must leave free on top of the recovery reserve.
class VolumePlacer {
 public:
  using Pair = std::array<NodeIndex, 2>;  // The primary, then the mirror.

  VolumePlacer(ZoneMap& zone, NodeSelector& selector, const Policy& policy)
      : zone_(zone), selector_(selector), policy_(policy) {}

  Result<Pair> place_volume(const pb::PlaceVolume& request, std::uint64_t needed_bytes, Time now);
  Result<Pair> reserve_growth(const pb::ReserveGrowth& request, std::uint64_t needed_bytes,
                              Time now);
  // A member that lacks room for the growth, if there are other nodes for all that do. Otherwise
  // null.
  [[nodiscard]] const Node* find_member_to_move(const pb::ReserveGrowth& request,
                                                std::uint64_t needed_bytes) const;

 private:
  [[nodiscard]] Status check_reserve(std::uint64_t size_bytes, std::uint64_t needed_bytes) const;
  Result<Pair> select_pair(std::uint64_t size_bytes);
  void remember_pair(PairId pair_id, const Pair& pair);

  ZoneMap& zone_;
  NodeSelector& selector_;
  const Policy& policy_;
  // The latest placements, for repeated requests.
  absl::flat_hash_map<PairId, Pair> recent_pairs_;
  std::deque<PairId> recent_volume_ids_;
};

}  // namespace bulkhead::placement
