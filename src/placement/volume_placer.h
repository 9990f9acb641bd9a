#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "common/status.h"
#include "placement/standby_planner.h"

namespace bulkhead::placement {

// Chooses the members of new volumes and reserves their space. They must leave free the recovery
// reserve, and what queued recoveries need.
class VolumePlacer {
 public:
  // A node with this many gets no new volume, because its reports and rejoins take time for each
  // replica. It is half of what a store holds, which leaves the rest to recovery.
  static constexpr std::size_t kMaxReplicasPerNode = 32'768;

  using Pair = std::array<NodeIndex, 2>;  // The primary, then the mirror.

  VolumePlacer(ZoneMap& zone, const RecoveryQueue& queue, NodeSelector& selector,
               StandbyPlanner& standbys, const Policy& policy)
      : zone_(zone), queue_(queue), selector_(selector), standbys_(standbys), policy_(policy) {}

  Result<Pair> place_volume(const pb::PlaceVolume& request, Time now);
  // See PlaceVolume.new_holders. The result may lack the mirror.
  Result<pb::Placed> place_origin(const pb::PlaceVolume& request, Time now);
  Result<Pair> reserve_growth(const pb::ReserveGrowth& request, Time now);
  void release_space(const pb::ReleaseSpace& request);
  // A member that lacks room for the growth, if there are other nodes for all that do. Otherwise
  // null.
  [[nodiscard]] const Node* find_member_to_move(const pb::ReserveGrowth& request) const;
  // Of a pair without rules that place_volume() would accept.
  [[nodiscard]] std::uint64_t compute_largest_size() const;

 private:
  struct RecentPair {
    Pair members;
    std::optional<NodeIndex> standby;  // A reserved one.
    std::array<GroupId, 2> groups;
  };

  // `reserved_bytes` of the replicas' sizes are not in the zone's free bytes any more.
  [[nodiscard]] Status check_reserve(std::uint64_t size_bytes, const PairRules& rules,
                                     std::uint64_t reserved_bytes = 0) const;
  [[nodiscard]] Status check_growth_reserve(const pb::ReserveGrowth& request, const Node& primary,
                                            const Node& mirror) const;
  [[nodiscard]] std::uint64_t get_recovery_bytes() const;
  Result<Pair> select_pair(std::uint64_t size_bytes, Affinity& affinity);
  Result<Pair> select_allowed_pair(const pb::PlaceVolume& request, Affinity& affinity);
  void remember_pair(PairId pair_id, const RecentPair& pair);

  ZoneMap& zone_;
  const RecoveryQueue& queue_;
  NodeSelector& selector_;
  StandbyPlanner& standbys_;
  const Policy& policy_;
  // The latest placements, for repeated requests.
  absl::flat_hash_map<PairId, RecentPair> recent_pairs_;
  std::deque<PairId> recent_volume_ids_;
};

}  // namespace bulkhead::placement
