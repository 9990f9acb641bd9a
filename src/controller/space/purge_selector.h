#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "controller/state/zone_state.h"
#include "protocol/credit_limits.h"
#include "protocol/placement.pb.h"

namespace bulkhead {

// Chooses the soft-deleted volumes that give up their space: only on disks that lack it, the
// requesting tenant's before others', and the oldest first. It changes nothing. After a call has
// returned false, no purge would be enough, and the selection must be dropped.
class PurgeSelector {
 public:
  // The nodes of the disks that the last add_replicas() or add_clone() has chosen.
  struct PairLayout {
    std::vector<NodeId> member_ids;
    std::vector<NodeId> standby_ids;
    bool needs_fetch = false;  // No two holders of the origin have room.
  };

  // `excluded_servers` take no new replicas. `zone_ratio` is placement's overcommit ratio, which a
  // restarted server does not report yet.
  PurgeSelector(const ZoneState& zone, const std::set<std::string>& excluded_servers,
                double zone_ratio);
  // Only for the disks of `node_ids`, which take no new replicas.
  PurgeSelector(const ZoneState& zone, const std::set<NodeId>& node_ids, double zone_ratio = 1);

  // The volume whose replicas the following calls add. It need not be published.
  void set_volume(const pb::VolumeRecord& volume);
  // For a record that is not published yet.
  void add_reservation(NodeId node_id, std::uint64_t size_bytes);
  // Before any selection. Takes placement's figures for the disks that do not report their space
  // to the controller; one that reports to neither is not taken to be full. With
  // `counts_reservations` it takes them for all. They may then count a replica twice, so that
  // selection must not be purged.
  void limit_free_space(const pb::RecoveryStatus& status, bool counts_reservations = false);

  // Later replicas go to the racks that could hold the most of them, even if that takes more
  // purges than the disks with the most free space. A volume's last pairs then still find racks.
  void set_large_racks_preferred(bool is_preferred) { prefers_large_racks_ = is_preferred; }

  // Each in another rack, and outside `used_racks`.
  bool add_replicas(int count, std::uint64_t size_bytes,
                    std::set<std::string_view> used_racks = {});
  // One replica outside `source_racks`, on a node that keeps no copy of `pair_id` if there is one.
  bool add_copy(VolumeId pair_id, std::uint64_t size_bytes,
                const std::set<std::string_view>& source_racks);
  // Likewise, for a copy that needs only `room_bytes` of physical space.
  bool add_thin_copy(std::uint64_t room_bytes, const std::set<std::string_view>& source_racks);
  // For a copy of the soft-deleted volume itself: selects that volume if servers could take the
  // copy, and none outside its spread group has the room beside kWriterReserve.
  void add_deleted_copy(VolumeId volume_id, std::uint64_t size_bytes,
                        const std::set<std::string_view>& source_racks);
  // Each in another rack. The two members are on `holder_ids` if they fit there. On another disk,
  // one needs `origin_bytes` besides. A third replica is a standby, which needs no origin.
  bool add_clone(int replica_count, std::uint64_t size_bytes, const std::set<NodeId>& holder_ids,
                 std::uint64_t origin_bytes);
  // After the volume's `pair_count` new pairs were added. Makes room for them on whichever disks
  // placement chooses, one pair after another.
  bool fit_any_layout(std::uint64_t pair_count, std::size_t replica_count);
  // To `size_bytes`. A member whose node cannot have the room moves to another, with its snapshots.
  bool grow_pair(VolumeId pair_id, std::array<NodeId, 2> node_ids, std::uint64_t added_bytes,
                 std::uint64_t size_bytes);
  // The next four count physical space on a disk that only that limits.
  // Makes the selection free this much on the node's disk, whatever that has free already.
  bool release_bytes(NodeId node_id, std::uint64_t byte_count);
  // Leaves `byte_count` bytes, and `percent` of its capacity besides, free on the node's disk.
  bool keep_free(NodeId node_id, std::uint64_t percent, std::uint64_t byte_count = 0);
  // What all purges together, selected or not, would free on the node's disk.
  [[nodiscard]] std::uint64_t get_purgeable_bytes(NodeId node_id) const;
  // Whether the node is up, and its disk has less than `byte_count` free.
  [[nodiscard]] bool lacks_space(NodeId node_id, std::uint64_t byte_count) const;
  // Leaves `share` of the zone's capacity free, and `demand_bytes` besides.
  bool keep_reserve(double share, std::uint64_t demand_bytes);

  [[nodiscard]] const PairLayout& get_pair_layout() const { return pair_layout_; }
  [[nodiscard]] const std::set<VolumeId>& get_selected_ids() const { return selected_ids_; }

 private:
  struct Account {
    std::uint64_t free_bytes = 0;
    std::uint64_t purgeable_bytes = 0;
    std::uint64_t purged_bytes = 0;  // By the selection.

    [[nodiscard]] std::uint64_t get_attainable_bytes() const {
      return free_bytes + purgeable_bytes;
    }
    void purge_bytes(std::uint64_t byte_count) {
      free_bytes += byte_count;
      purgeable_bytes -= byte_count;
      purged_bytes += byte_count;
    }
  };
  // The shards of one space pool.
  struct Disk {
    std::vector<NodeId> node_ids;
    std::string_view server_name;
    std::string_view rack;
    bool takes_replicas = false;
    bool is_reported = true;
    bool reports_room = true;
    bool is_physically_limited = false;
    std::uint64_t capacity_bytes = 0;
    Account sizes = {};    // What placement admits, which the room also limits in a thin zone.
    Account room = {};     // Physical space.
    DiskUsage usage = {};  // As reported, less the selection.
    std::uint64_t releasable_bytes = 0;  // Of its provisioned bytes, by the other purges.
    std::uint64_t shared_bytes = 0;      // Of those, what is freed only by the last purge.
    std::size_t deleted_pair_count = 0;  // That are not selected.
    std::uint64_t new_pair_bytes = 0;    // Taken by the new pairs of the current volume.

    [[nodiscard]] const Account& get_limiting_account() const {
      return is_physically_limited ? room : sizes;
    }
    // What placement would admit after purges that free this much.
    [[nodiscard]] std::uint64_t compute_free_sizes(std::uint64_t provisioned_bytes,
                                                   std::uint64_t physical_bytes) const;
  };

  // The bytes that a purge frees on a disk.
  struct Release {
    Disk* disk = nullptr;
    std::uint64_t provisioned_bytes = 0;
    std::uint64_t physical_bytes = 0;
  };
  using SpreadGroups = std::multimap<std::string_view, const pb::VolumeRecord*>;

  const SpreadGroups& get_spread_groups(const std::string& tenant);
  [[nodiscard]] bool is_target(const Disk& disk,
                               const std::set<std::string_view>& used_racks) const;
  [[nodiscard]] std::uint64_t get_capacity_share(double share) const {
    return static_cast<std::uint64_t>(share * static_cast<double>(capacity_bytes_));
  }
  void add_disk(const NodeState& node, bool takes_replicas, double zone_ratio);
  Disk* find_disk(NodeId node_id);
  void set_free_bytes(Disk& disk, std::uint64_t byte_count);
  // Returns the chosen disk, or null.
  Disk* add_replica(std::uint64_t size_bytes, std::set<std::string_view>& used_racks,
                    absl::FunctionRef<bool(NodeId)> is_allowed);
  // `get_size` has no value for a disk that must not be chosen.
  Disk* add_replica(std::set<std::string_view>& used_racks,
                    absl::FunctionRef<std::optional<std::uint64_t>(const Disk&)> get_size);
  bool grow_replica(Disk& disk, std::uint64_t added_bytes);
  bool select_on_disk(Disk& disk, const Account& account, std::uint64_t free_bytes);
  // Passes over the volumes that free nothing on a disk for which `is_lacking` holds.
  void select_until(const VolumeTable::DeletionOrder& pairs,
                    absl::FunctionRef<bool(const Disk&)> is_lacking,
                    absl::FunctionRef<bool()> is_done);
  bool can_purge(const pb::VolumeRecord& volume);
  void select_volume(VolumeId id, absl::FunctionRef<bool(const Disk&)> is_lacking);
  std::vector<Release> list_releases(const pb::VolumeRecord& volume);
  void add_to_selection(const pb::VolumeRecord& volume);

  const ZoneState* zone_;
  std::string tenant_;
  std::set<std::string_view> spread_servers_;  // They hold another volume of its spread group.
  // By server, the volumes of that group that a purge could remove. They are in no spread_servers_.
  SpreadGroups deleted_spread_volumes_;
  // By tenant. Copies of the selector share it.
  std::shared_ptr<std::map<std::string, SpreadGroups>> spread_groups_ =
      std::make_shared<std::map<std::string, SpreadGroups>>();
  std::vector<Disk> disks_;
  absl::flat_hash_map<NodeId, std::size_t> disk_indexes_;
  // Of the disks that take replicas.
  std::uint64_t capacity_bytes_ = 0;
  std::uint64_t free_bytes_ = 0;
  std::optional<std::set<VolumeId>> kept_ids_;  // list_volumes_with_kept_writes(), once needed.
  std::set<VolumeId> selected_ids_;
  PairLayout pair_layout_;
  bool prefers_large_racks_ = false;
  std::uint64_t max_replica_bytes_ = 0;  // Of the current volume's new pairs, with an origin.
};

}  // namespace bulkhead
