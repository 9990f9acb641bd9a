#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "controller/zone_state.h"
#include "protocol/placement.pb.h"

namespace bulkhead {

// Chooses the soft-deleted volumes that give up their space: only on nodes that lack it, the
// requesting tenant's before others', and the oldest first. It changes nothing. After a call has
// returned false, no purge would be enough, and the selection must be dropped.
class PurgeSelector {
 public:
  // `excluded_servers` take no new replicas.
  PurgeSelector(const ZoneState& zone, const std::set<std::string>& excluded_servers,
                std::string tenant);

  // Before any other call. Placement also knows the space that standbys, snapshots and kept copies
  // take. A node that does not report to it is not taken to be full. Its reservations may count a
  // replica twice, so a selection with `counts_reservations` must not be purged.
  void limit_free_space(const pb::RecoveryStatus& status, bool counts_reservations = false);

  // Each in another rack, and outside `used_racks`.
  bool add_replicas(int count, std::uint64_t size_bytes,
                    std::set<std::string_view> used_racks = {});
  // Two replicas in different racks, on two of `node_ids`.
  bool add_pair_among(const std::set<NodeId>& node_ids, std::uint64_t size_bytes);
  // To `size_bytes`. A member whose node cannot have the room moves to another.
  bool grow_pair(std::array<NodeId, 2> node_ids, std::uint64_t added_bytes,
                 std::uint64_t size_bytes);
  bool keep_recovery_reserve();

  [[nodiscard]] const std::set<VolumeId>& get_selected_ids() const { return selected_ids_; }

 private:
  struct NodeSpace {
    std::string_view rack;
    bool takes_replicas = false;
    std::uint64_t free_bytes = 0;
    std::uint64_t purgeable_bytes = 0;
  };

  bool add_replica(std::uint64_t size_bytes, std::set<std::string_view>& used_racks,
                   absl::FunctionRef<bool(NodeId)> is_allowed);
  bool grow_replica(NodeId node_id, std::uint64_t added_bytes);
  void select_until(const VolumeTable::DeletionOrder& pairs, absl::FunctionRef<bool()> is_done);
  void select_volume(VolumeId id);

  const ZoneState& zone_;
  std::string tenant_;
  std::map<NodeId, NodeSpace> nodes_;
  std::uint64_t capacity_bytes_ = 0;
  std::uint64_t free_bytes_ = 0;
  std::uint64_t purgeable_bytes_ = 0;
  std::set<VolumeId> selected_ids_;
};

}  // namespace bulkhead
