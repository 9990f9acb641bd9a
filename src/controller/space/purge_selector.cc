#include "controller/space/purge_selector.h"

#include <span>

#include "common/saturating.h"
#include "controller/space/space_ledger.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/recovery_reserve.h"

namespace bulkhead {

PurgeSelector::PurgeSelector(const ZoneState& zone, const std::set<std::string>& excluded_servers,
                             double zone_ratio)
    : zone_(&zone) {
  for (const auto& [id, node] : zone.nodes.get_nodes()) {
    if (node.is_up() && zone.nodes.is_in_service(id) && !disk_indexes_.contains(id))
      add_disk(node, !excluded_servers.contains(node.get_member().server_name()), zone_ratio);
  }
}

PurgeSelector::PurgeSelector(const ZoneState& zone, const std::set<NodeId>& node_ids,
                             double zone_ratio)
    : zone_(&zone) {
  for (const NodeId id : node_ids) {
    const NodeState* node = zone.nodes.find(id);
    if (node != nullptr && node->is_up() && !disk_indexes_.contains(id))
      add_disk(*node, false, zone_ratio);
  }
}

std::uint64_t PurgeSelector::Disk::compute_free_sizes(std::uint64_t provisioned_bytes,
                                                      std::uint64_t physical_bytes) const {
  DiskUsage purged = usage;
  purged.provisioned_bytes = subtract_saturating(usage.provisioned_bytes, provisioned_bytes);
  purged.room_bytes += physical_bytes;
  return purged.compute_free_bytes();
}

void PurgeSelector::add_disk(const NodeState& node, bool takes_replicas, double zone_ratio) {
  const pb::NodeDescription& description = node.record.description();
  Disk& disk = disks_.emplace_back(Disk{list_pool_ids(node.get_id(), description),
                                        node.get_member().server_name(), description.rack(),
                                        takes_replicas});
  std::uint64_t reserved_bytes = 0;
  std::uint64_t committed_bytes = 0;
  std::int64_t purgeable_bytes = 0;
  std::int64_t purgeable_room_bytes = 0;
  for (const NodeId id : disk.node_ids) {
    disk_indexes_[id] = disks_.size() - 1;
    const VolumeTable::NodeUsage& usage = zone_->volumes.get_node_usage(id);
    const auto space = zone_->snapshot_usages.get_node_spaces().get_node_space(id);
    disk.is_reported &= space.unrecorded_bytes.has_value();
    disk.reports_room &= space.is_physically_limited.has_value();
    disk.is_physically_limited |= space.is_physically_limited.value_or(false);
    committed_bytes += space.committed_bytes;
    reserved_bytes += usage.allocated_bytes + space.unrecorded_bytes.value_or(0);
    if (usage.soft_deleted_pairs.empty()) continue;
    disk.deleted_pair_count += usage.soft_deleted_pairs.size();
    purgeable_bytes +=
        static_cast<std::int64_t>(usage.soft_deleted_bytes) + space.extra_purgeable_bytes;
    purgeable_room_bytes +=
        static_cast<std::int64_t>(usage.soft_deleted_bytes) + space.extra_physical_bytes;
    disk.shared_bytes += space.shared_purgeable_bytes;
  }
  const std::uint64_t physical_capacity = disk.node_ids.size() * description.capacity_bytes();
  const double ratio = std::max(
      zone_ratio,
      zone_->snapshot_usages.get_node_spaces().get_node_space(node.get_id()).overcommit_ratio);
  disk.usage = {physical_capacity, ratio, reserved_bytes,
                subtract_saturating(physical_capacity, committed_bytes)};
  // The server's own rule. A restarted server applies it late, and 0.5.0 does not report it.
  disk.is_physically_limited |= disk.is_reported && zone_->feature_level >= FeatureLevel::kLevel4 &&
                                (ratio > 1 || reserved_bytes > physical_capacity);
  disk.releasable_bytes = std::max<std::int64_t>(purgeable_bytes, 0);
  disk.room.free_bytes = disk.usage.room_bytes;
  disk.room.purgeable_bytes = std::max<std::int64_t>(purgeable_room_bytes, 0);
  disk.capacity_bytes = compute_disk_limit(node, ratio);
  if (takes_replicas) capacity_bytes_ += disk.capacity_bytes;
  set_free_bytes(disk, disk.reports_room
                           ? disk.compute_free_sizes(0, 0)
                           : subtract_saturating(disk.capacity_bytes, reserved_bytes));
  disk.sizes.purgeable_bytes =
      disk.reports_room
          ? disk.compute_free_sizes(disk.releasable_bytes, disk.room.purgeable_bytes) -
                disk.sizes.free_bytes
          : disk.releasable_bytes;
}

PurgeSelector::Disk* PurgeSelector::find_disk(NodeId node_id) {
  const auto index = disk_indexes_.find(node_id);
  return index != disk_indexes_.end() ? &disks_[index->second] : nullptr;
}

void PurgeSelector::set_free_bytes(Disk& disk, std::uint64_t byte_count) {
  if (disk.takes_replicas) free_bytes_ += byte_count - disk.sizes.free_bytes;
  disk.sizes.free_bytes = byte_count;
}

void PurgeSelector::set_volume(const pb::VolumeRecord& volume) {
  tenant_ = volume.tenant();
  if (std::exchange(max_replica_bytes_, 0) > 0) {
    for (Disk& disk : disks_) disk.new_pair_bytes = 0;
  }
  spread_servers_.clear();
  deleted_spread_volumes_.clear();
  const std::string& group = volume.placement_rules().spread_group();
  if (group.empty()) return;
  const auto [first, last] = get_spread_groups(tenant_).equal_range(group);
  for (auto entry = first; entry != last; ++entry) {
    const pb::VolumeRecord* other = entry->second;
    if (other->volume_id() == volume.volume_id()) continue;
    for (const pb::VolumeRecord* pair : list_pairs(zone_->volumes, *other)) {
      for (const std::uint64_t id : {pair->primary_node_id(), pair->mirror_node_id()}) {
        const Disk* disk = find_disk(NodeId(id));
        if (disk == nullptr || selected_ids_.contains(VolumeId(other->volume_id()))) continue;
        if (can_purge(*other) && !is_soft_deleted(volume)) {
          deleted_spread_volumes_.emplace(disk->server_name, other);
        } else {
          spread_servers_.insert(disk->server_name);
        }
      }
    }
  }
}

// To placement, a soft-deleted volume is still in its group.
const PurgeSelector::SpreadGroups& PurgeSelector::get_spread_groups(const std::string& tenant) {
  const auto [entry, is_new] = spread_groups_->try_emplace(tenant);
  SpreadGroups& groups = entry->second;
  if (!is_new) return groups;
  const auto add_volume = [&](VolumeId id) {
    const pb::VolumeRecord& volume = *zone_->volumes.find(id);
    if (!volume.placement_rules().spread_group().empty())
      groups.emplace(volume.placement_rules().spread_group(), &volume);
  };
  const VolumeTable::TenantUsage& usage = zone_->volumes.get_tenant_usage(tenant);
  for (const auto& [name, id] : usage.names_and_ids) add_volume(id);
  for (const auto& [time, id] : usage.soft_deleted_volumes) add_volume(id);
  return groups;
}

bool PurgeSelector::is_target(const Disk& disk,
                              const std::set<std::string_view>& used_racks) const {
  return disk.takes_replicas && !used_racks.contains(disk.rack) &&
         !spread_servers_.contains(disk.server_name);
}

void PurgeSelector::add_reservation(NodeId node_id, std::uint64_t size_bytes) {
  if (Disk* disk = find_disk(node_id))
    set_free_bytes(*disk, disk->sizes.free_bytes - std::min(disk->sizes.free_bytes, size_bytes));
}

void PurgeSelector::limit_free_space(const pb::RecoveryStatus& status, bool counts_reservations) {
  const auto& limits =
      counts_reservations ? status.target_free_bytes() : status.target_reported_free_bytes();
  for (int index = 0; index < std::min(status.target_node_ids_size(), limits.size()); ++index) {
    Disk* disk = find_disk(NodeId(status.target_node_ids(index)));
    if (disk != nullptr && (counts_reservations || !disk->is_reported))
      set_free_bytes(*disk, std::min(disk->sizes.free_bytes, limits[index]));
  }
}

bool PurgeSelector::add_replicas(int count, std::uint64_t size_bytes,
                                 std::set<std::string_view> used_racks) {
  pair_layout_ = {};
  max_replica_bytes_ = std::max(max_replica_bytes_, size_bytes);
  for (int index = 0; index < count; ++index) {
    Disk* disk = add_replica(size_bytes, used_racks, [](NodeId) { return true; });
    if (disk == nullptr) return false;
    disk->new_pair_bytes += size_bytes;
    std::ranges::copy(disk->node_ids, std::back_inserter(index < 2 ? pair_layout_.member_ids
                                                                   : pair_layout_.standby_ids));
  }
  return true;
}

// A node that keeps a copy may refuse a new one.
bool PurgeSelector::add_copy(VolumeId pair_id, std::uint64_t size_bytes,
                             const std::set<std::string_view>& source_racks) {
  const auto keeps_no_copy = [&](NodeId id) {
    const NodeState* node = zone_->nodes.find(id);
    return node != nullptr && !node->kept_copies.contains(pair_id);
  };
  std::set<std::string_view> used_racks = source_racks;
  return add_replica(size_bytes, used_racks, keeps_no_copy) != nullptr ||
         add_replicas(1, size_bytes, source_racks);
}

bool PurgeSelector::add_thin_copy(std::uint64_t room_bytes,
                                  const std::set<std::string_view>& source_racks) {
  Disk* best = nullptr;
  for (Disk& disk : disks_) {
    if (disk.takes_replicas && disk.reports_room && !source_racks.contains(disk.rack) &&
        disk.room.get_attainable_bytes() >= room_bytes &&
        (best == nullptr || disk.room.free_bytes > best->room.free_bytes)) {
      best = &disk;
    }
  }
  if (best == nullptr || !select_on_disk(*best, best->room, room_bytes)) return false;
  best->room.free_bytes -= room_bytes;
  return true;
}

void PurgeSelector::add_deleted_copy(VolumeId volume_id, std::uint64_t size_bytes,
                                     const std::set<std::string_view>& source_racks) {
  if (selected_ids_.contains(volume_id)) return;
  bool has_target = false;
  for (Disk& disk : disks_) {
    if (!disk.takes_replicas || source_racks.contains(disk.rack)) continue;
    if (is_target(disk, source_racks) && disk.sizes.free_bytes >= size_bytes &&
        free_bytes_ >= size_bytes + get_capacity_share(kWriterReserve))
      return set_free_bytes(disk, disk.sizes.free_bytes - size_bytes);
    has_target = true;
  }
  if (has_target && can_purge(*zone_->volumes.find(volume_id)))
    add_to_selection(*zone_->volumes.find(volume_id));
}

bool PurgeSelector::add_clone(int replica_count, std::uint64_t size_bytes,
                              const std::set<NodeId>& holder_ids, std::uint64_t origin_bytes) {
  const auto is_holder = [&](const Disk& disk) {
    return std::ranges::any_of(disk.node_ids, [&](NodeId id) { return holder_ids.contains(id); });
  };
  const auto try_selection = [&](bool may_fetch) {
    const auto get_size = [&](const Disk& disk) -> std::optional<std::uint64_t> {
      // Placement stages the origin on two further disks, even if one holder has room.
      if (may_fetch) return size_bytes + origin_bytes;
      return is_holder(disk) ? std::optional(size_bytes) : std::nullopt;
    };
    PurgeSelector trial = *this;
    std::set<std::string_view> used_racks;
    PairLayout layout;
    layout.needs_fetch = may_fetch;
    for (int index = 0; index < replica_count; ++index) {
      const bool is_standby = index >= 2;
      Disk* disk = is_standby
                       ? trial.add_replica(size_bytes, used_racks, [](NodeId) { return true; })
                       : trial.add_replica(used_racks, get_size);
      if (disk == nullptr) return false;
      disk->new_pair_bytes += is_standby ? size_bytes : get_size(*disk).value_or(0);
      std::ranges::copy(disk->node_ids,
                        std::back_inserter(is_standby ? layout.standby_ids : layout.member_ids));
    }
    *this = std::move(trial);
    pair_layout_ = std::move(layout);
    return true;
  };
  max_replica_bytes_ = std::max(max_replica_bytes_, size_bytes + origin_bytes);
  return try_selection(/*may_fetch=*/false) || try_selection(/*may_fetch=*/true);
}

// A slot is the room for the largest replica, and a pair takes at most one in each rack. A pair is
// refused only if the earlier ones have filled all racks but `replica_count - 1`. That takes the
// fewest pairs if the remaining racks are those with the most slots.
bool PurgeSelector::fit_any_layout(std::uint64_t pair_count, std::size_t replica_count) {
  struct Rack {
    std::uint64_t slot_count = 0;
    Disk* expandable_disk = nullptr;  // Purges can give it another slot.
  };
  const auto count_slots = [&](const Disk& disk, std::uint64_t freed_bytes) {
    return (disk.sizes.free_bytes + disk.new_pair_bytes + freed_bytes) / max_replica_bytes_;
  };
  while (true) {
    std::map<std::string_view, Rack> racks_by_name;
    for (Disk& disk : disks_) {
      if (!is_target(disk, {}) || deleted_spread_volumes_.contains(disk.server_name)) continue;
      Rack& rack = racks_by_name[disk.rack];
      rack.slot_count += count_slots(disk, 0);
      if (count_slots(disk, disk.sizes.purgeable_bytes) > count_slots(disk, 0))
        rack.expandable_disk = &disk;
    }
    if (racks_by_name.size() < replica_count) return false;
    std::vector<Rack> racks;
    racks.reserve(racks_by_name.size());
    for (const auto& [name, rack] : racks_by_name) racks.push_back(rack);
    std::ranges::stable_sort(racks, std::greater(), [](const Rack& rack) {
      return std::pair(rack.slot_count, rack.expandable_disk == nullptr);
    });
    std::uint64_t slot_count = 0;
    Disk* disk = nullptr;
    for (const Rack& rack : std::span(racks).subspan(replica_count - 1)) {
      slot_count += rack.slot_count;
      if (rack.slot_count >= pair_count || slot_count > (pair_count - 1) * replica_count)
        return true;
      if (disk == nullptr) disk = rack.expandable_disk;
    }
    if (disk == nullptr ||
        !select_on_disk(*disk, disk->sizes,
                        (count_slots(*disk, 0) + 1) * max_replica_bytes_ - disk->new_pair_bytes)) {
      return false;
    }
  }
}

// Placement moves the mirror first.
bool PurgeSelector::grow_pair(VolumeId pair_id, std::array<NodeId, 2> node_ids,
                              std::uint64_t added_bytes, std::uint64_t size_bytes) {
  const std::uint64_t moved_bytes =
      size_bytes + std::max(zone_->snapshot_usages.get_pinned_bytes(pair_id, node_ids[0]),
                            zone_->snapshot_usages.get_pinned_bytes(pair_id, node_ids[1]));
  const std::array disks{find_disk(node_ids[1]), find_disk(node_ids[0])};
  if (disks[0] == nullptr || disks[1] == nullptr) return false;
  std::set<std::string_view> used_racks{disks[0]->rack, disks[1]->rack};
  for (Disk* disk : disks) {
    if (disk->sizes.get_attainable_bytes() >= added_bytes) {
      if (!grow_replica(*disk, added_bytes)) return false;
      continue;
    }
    used_racks.erase(disk->rack);
    if (add_replica(moved_bytes, used_racks, [](NodeId) { return true; }) == nullptr) return false;
  }
  return true;
}

PurgeSelector::Disk* PurgeSelector::add_replica(std::uint64_t size_bytes,
                                                std::set<std::string_view>& used_racks,
                                                absl::FunctionRef<bool(NodeId)> is_allowed) {
  return add_replica(used_racks, [&](const Disk& disk) {
    return std::ranges::any_of(disk.node_ids, is_allowed) ? std::optional(size_bytes)
                                                          : std::nullopt;
  });
}

PurgeSelector::Disk* PurgeSelector::add_replica(
    std::set<std::string_view>& used_racks,
    absl::FunctionRef<std::optional<std::uint64_t>(const Disk&)> get_size) {
  absl::flat_hash_map<std::string_view, std::uint64_t> slot_counts;  // By rack.
  if (prefers_large_racks_) {
    for (const Disk& disk : disks_) {
      if (const auto size = get_size(disk); size && is_target(disk, used_racks))
        slot_counts[disk.rack] += (disk.sizes.get_attainable_bytes()) / *size;
    }
  }
  const auto get_rank = [&](const Disk& disk) {
    return std::tuple(prefers_large_racks_ ? slot_counts[disk.rack] : 0,
                      !deleted_spread_volumes_.contains(disk.server_name), disk.sizes.free_bytes);
  };
  Disk* best = nullptr;
  std::uint64_t size_bytes = 0;
  for (Disk& disk : disks_) {
    if (best != nullptr && get_rank(disk) <= get_rank(*best)) continue;
    const std::optional<std::uint64_t> size = get_size(disk);
    if (size && disk.sizes.get_attainable_bytes() >= *size && is_target(disk, used_racks)) {
      best = &disk;
      size_bytes = *size;
    }
  }
  if (best == nullptr) return nullptr;
  while (const auto entry = deleted_spread_volumes_.extract(best->server_name)) {
    const pb::VolumeRecord& volume = *entry.mapped();
    if (!selected_ids_.contains(VolumeId(volume.volume_id()))) add_to_selection(volume);
    std::erase_if(deleted_spread_volumes_,
                  [&](const auto& other) { return other.second == &volume; });
  }
  if (!grow_replica(*best, size_bytes)) return nullptr;
  used_racks.insert(best->rack);
  return best;
}

bool PurgeSelector::grow_replica(Disk& disk, std::uint64_t added_bytes) {
  if (!select_on_disk(disk, disk.sizes, added_bytes)) return false;
  set_free_bytes(disk, disk.sizes.free_bytes - added_bytes);
  return true;
}

bool PurgeSelector::release_bytes(NodeId node_id, std::uint64_t byte_count) {
  Disk* disk = find_disk(node_id);
  if (disk == nullptr) return false;
  const Account& account = disk->get_limiting_account();
  // An earlier call may have selected volumes on this disk.
  const std::uint64_t missing_bytes = subtract_saturating(byte_count, account.purged_bytes);
  return select_on_disk(*disk, account, account.free_bytes + missing_bytes);
}

bool PurgeSelector::keep_free(NodeId node_id, std::uint64_t percent, std::uint64_t byte_count) {
  Disk* disk = find_disk(node_id);
  if (disk == nullptr) return false;
  const std::uint64_t capacity =
      disk->is_physically_limited ? disk->usage.capacity_bytes : disk->capacity_bytes;
  return select_on_disk(*disk, disk->get_limiting_account(), capacity / 100 * percent + byte_count);
}

std::uint64_t PurgeSelector::get_purgeable_bytes(NodeId node_id) const {
  const Account& account = disks_[disk_indexes_.at(node_id)].get_limiting_account();
  return account.purged_bytes + account.purgeable_bytes;
}

bool PurgeSelector::lacks_space(NodeId node_id, std::uint64_t byte_count) const {
  const auto index = disk_indexes_.find(node_id);
  return index != disk_indexes_.end() &&
         disks_[index->second].get_limiting_account().free_bytes < byte_count;
}

bool PurgeSelector::select_on_disk(Disk& disk, const Account& account, std::uint64_t free_bytes) {
  const auto has_space = [&] { return account.free_bytes >= free_bytes; };
  if (account.get_attainable_bytes() < free_bytes) return false;
  if (has_space()) return true;
  VolumeTable::DeletionOrder pairs;
  for (const NodeId id : disk.node_ids) {
    const VolumeTable::DeletionOrder& node_pairs =
        zone_->volumes.get_node_usage(id).soft_deleted_pairs;
    pairs.insert(node_pairs.begin(), node_pairs.end());
  }
  select_until(
      pairs, [&](const Disk& other) { return &other == &disk; }, has_space);
  return has_space();
}

bool PurgeSelector::keep_reserve(double share, std::uint64_t demand_bytes) {
  const std::uint64_t reserve = get_capacity_share(share) + demand_bytes;
  std::uint64_t purgeable_bytes = 0;
  for (const Disk& disk : disks_)
    purgeable_bytes += disk.takes_replicas ? disk.sizes.purgeable_bytes : 0;
  if (free_bytes_ + purgeable_bytes < reserve) return false;
  select_until(zone_->volumes.get_soft_deleted_volumes(), &Disk::takes_replicas,
               [&] { return free_bytes_ >= reserve; });
  return free_bytes_ >= reserve;
}

void PurgeSelector::select_until(const VolumeTable::DeletionOrder& pairs,
                                 absl::FunctionRef<bool(const Disk&)> is_lacking,
                                 absl::FunctionRef<bool()> is_done) {
  const bool has_own_volumes =
      !zone_->volumes.get_tenant_usage(tenant_).soft_deleted_volumes.empty();
  for (const bool is_own_only : {true, false}) {
    if (is_own_only && !has_own_volumes) continue;
    for (auto entry = pairs.begin(); entry != pairs.end() && !is_done(); ++entry) {
      const pb::VolumeRecord& pair = *zone_->volumes.find(entry->second);
      if (!is_own_only || pair.tenant() == tenant_) select_volume(get_owner_id(pair), is_lacking);
    }
  }
}

bool PurgeSelector::can_purge(const pb::VolumeRecord& volume) {
  if (!is_purgeable(volume)) return false;
  // One member may stay down through the failure for which the space is needed.
  if (!zone_->has_reported(volume.primary_node_id()) &&
      !zone_->has_reported(volume.mirror_node_id())) {
    return false;
  }
  if (may_have_unreported_writes(*zone_, volume)) return false;
  if (!kept_ids_) kept_ids_ = list_volumes_with_kept_writes(*zone_);
  return !kept_ids_->contains(VolumeId(volume.volume_id()));
}

void PurgeSelector::select_volume(VolumeId id, absl::FunctionRef<bool(const Disk&)> is_lacking) {
  const pb::VolumeRecord* volume = zone_->volumes.find(id);
  if (volume == nullptr || !can_purge(*volume) || selected_ids_.contains(id)) return;
  const auto is_useful = [&](const Release& release) {
    return is_lacking(*release.disk) && release.provisioned_bytes + release.disk->shared_bytes > 0;
  };
  if (std::ranges::any_of(list_releases(*volume), is_useful)) add_to_selection(*volume);
}

std::vector<PurgeSelector::Release> PurgeSelector::list_releases(const pb::VolumeRecord& volume) {
  std::vector<Release> releases;
  for (const pb::VolumeRecord* pair : list_pairs(zone_->volumes, volume)) {
    for (const NodeId node_id : {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())}) {
      if (Disk* disk = find_disk(node_id)) {
        const NodeSpaceTable& spaces = zone_->snapshot_usages.get_node_spaces();
        releases.push_back({disk, spaces.get_releasable_bytes(*pair, node_id),
                            spaces.get_physical_bytes(*pair, node_id)});
      }
    }
  }
  return releases;
}

void PurgeSelector::add_to_selection(const pb::VolumeRecord& volume) {
  selected_ids_.insert(VolumeId(volume.volume_id()));
  for (auto [disk, provisioned_bytes, physical_bytes] : list_releases(volume)) {
    const bool is_last = --disk->deleted_pair_count == 0;
    if (is_last || provisioned_bytes > disk->releasable_bytes)
      provisioned_bytes = disk->releasable_bytes;
    if (is_last || physical_bytes > disk->room.purgeable_bytes)
      physical_bytes = disk->room.purgeable_bytes;
    const std::uint64_t size_bytes =
        disk->reports_room ? disk->compute_free_sizes(provisioned_bytes, physical_bytes) -
                                 disk->compute_free_sizes(0, 0)
                           : provisioned_bytes;
    disk->releasable_bytes -= provisioned_bytes;
    disk->usage.provisioned_bytes =
        subtract_saturating(disk->usage.provisioned_bytes, provisioned_bytes);
    disk->usage.room_bytes += physical_bytes;
    disk->room.purge_bytes(physical_bytes);
    disk->sizes.purge_bytes(size_bytes);
    if (disk->takes_replicas) free_bytes_ += size_bytes;
  }
}

}  // namespace bulkhead
