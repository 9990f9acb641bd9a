#include "placement/volume_placer.h"

#include <algorithm>

#include "common/check.h"
#include "common/injected_bug.h"
#include "placement/rates.h"

namespace bulkhead::placement {
namespace {

constexpr std::size_t kMaxRecentPairCount = 262144;

Status check_size(std::uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= kMaxVolumeSize) return {};
  return make_error(StatusCode::kInvalidArgument, "size {} is not between 1 and {} bytes",
                    size_bytes, kMaxVolumeSize);
}

PairRules get_rules(const Node& member, const pb::ReserveGrowth& request) {
  const ReportedReplica* replica = member.find_replica(PairId(request.volume_id()));
  return replica != nullptr ? replica->rules : PairRules();
}

SpaceAccount::Growth make_growth(const pb::ReserveGrowth& request) {
  return {PairId(request.volume_id()), request.added_bytes(), request.size_bytes()};
}

// An empty list allows every node.
bool is_node_allowed(const google::protobuf::RepeatedField<std::uint64_t>& allowed_ids,
                     const Node& node) {
  return allowed_ids.empty() || std::ranges::count(allowed_ids, std::uint64_t{node.id}) > 0;
}

}  // namespace

Result<VolumePlacer::Pair> VolumePlacer::place_volume(const pb::PlaceVolume& request, Time now) {
  BULKHEAD_RETURN_IF_ERROR(check_size(request.size_bytes()));
  if (const auto recent = recent_pairs_.find(PairId(request.volume_id()));
      recent != recent_pairs_.end()) {
    const auto is_usable = [&](NodeIndex index) {
      const Node& node = zone_.get_node(index);
      return node.is_in_service() && is_node_allowed(request.allowed_node_ids(), node);
    };
    if (std::ranges::all_of(recent->second.members, is_usable)) return recent->second.members;
  }
  const ZoneMap::FreeIndex& free_index = zone_.get_free_index();
  if (free_index.empty() || !selector_.has_other_rack(zone_.get_node(free_index.begin()->second),
                                                      free_index.begin()->second)) {
    return make_error(StatusCode::kUnavailable,
                      "a volume needs servers in service in 2 racks; start or add a server");
  }
  const PairId pair_id(request.volume_id());
  const PairRules rules = PairRules::decode(request.tenant(), request.placement_rules());
  if (rules.spread_group != 0 && !zone_.has_all_inventories()) {
    return absl::UnavailableError("placement does not know the spread group's servers yet; retry");
  }
  BULKHEAD_RETURN_IF_ERROR(check_reserve(request.size_bytes() + request.further_bytes(), rules));
  Affinity affinity(zone_, queue_, policy_, pair_id, rules);
  BULKHEAD_ASSIGN_OR_RETURN(pair, request.allowed_node_ids().empty()
                                      ? select_pair(request.size_bytes(), affinity)
                                      : select_allowed_pair(request, affinity));

  Node* primary = &zone_.get_node(pair[0]);
  Node* mirror = &zone_.get_node(pair[1]);
  BULKHEAD_CHECK(primary->rack != mirror->rack, "nodes {:016x} and {:016x} share a rack",
                 primary->id, mirror->id);
  std::optional<NodeIndex> reserved_standby;
  if (rules.has_reserved_standby()) {
    const auto is_allowed = [&](const Node& node) {
      return is_node_allowed(request.allowed_standby_ids(), node);
    };
    BULKHEAD_ASSIGN_OR_RETURN(
        standby, standbys_.reserve_standby(pair_id, request.size_bytes(), *primary, *mirror,
                                           affinity, is_allowed, now));
    zone_.get_groups().expect_member(pair_id, rules, standby, pair[0], now, true);
    reserved_standby = standby;
  }
  zone_.get_groups().expect_member(pair_id, rules, pair[0], pair[1], now);
  if (mirror->primary_excess < primary->primary_excess) std::swap(primary, mirror);
  ++primary->primary_excess;
  --mirror->primary_excess;
  ZoneMap::add_peer(*primary, mirror->index);
  ZoneMap::add_peer(*mirror, primary->index);
  for (Node* node : {primary, mirror})
    zone_.reserve_space(*node, pair_id, request.size_bytes(), now);
  pair = {primary->index, mirror->index};
  remember_pair(pair_id, {pair, reserved_standby, {rules.spread_group, rules.segment_group}});
  return pair;
}

Result<VolumePlacer::Pair> VolumePlacer::select_pair(std::uint64_t size_bytes, Affinity& affinity) {
  bool has_shared_node = false;
  bool has_full_node = false;
  const auto get_load = [&](const Node& node) -> std::optional<double> {
    if (node.replicas.size() >= kMaxReplicasPerNode) {
      has_full_node = true;
      return std::nullopt;
    }
    if (!affinity.shares_server(node)) return 0;
    has_shared_node = true;
    return std::nullopt;
  };
  if (const auto first = selector_.select_node(size_bytes, {}, affinity, get_load)) {
    const Node& partner = zone_.get_node(*first);
    affinity.add_replica(partner);
    if (const auto second = selector_.select_node(size_bytes, {&partner}, affinity, get_load,
                                                  /*is_blank=*/partner.domain != kNoDomain)) {
      affinity.add_replica(zone_.get_node(*second));
      return Pair{*first, *second};
    }
  }
  if (has_full_node) {
    return make_error(
        StatusCode::kResourceExhausted,
        "no 2 servers in different racks have {} free each and fewer than {} replicas "
        "on a shard; choose a larger segment size, purge volumes or add servers",
        format_size(size_bytes), kMaxReplicasPerNode);
  }
  if (has_shared_node) {
    return make_error(StatusCode::kResourceExhausted,
                      "no 2 servers in different racks have {} free each and no other volume of "
                      "the spread group; choose another group or add servers",
                      format_size(size_bytes));
  }
  return make_error(StatusCode::kResourceExhausted,
                    "no 2 servers in different racks have {} free each; choose a smaller size, "
                    "delete volumes or add servers",
                    format_size(size_bytes));
}

Result<VolumePlacer::Pair> VolumePlacer::select_allowed_pair(const pb::PlaceVolume& request,
                                                             Affinity& affinity) {
  std::vector<const Node*> nodes;
  for (const NodeId id : convert_integers<NodeId>(request.allowed_node_ids())) {
    const Node* node = zone_.find_node(id);
    if (node != nullptr && node->is_in_service() && node->cleared_for_volume_id == 0 &&
        node->replicas.size() < kMaxReplicasPerNode &&
        node->space.get_free_bytes() >= request.size_bytes() && !affinity.shares_server(*node))
      nodes.push_back(node);
  }
  std::ranges::stable_sort(nodes, std::greater(), &Node::is_healthy);
  const auto second = std::ranges::max_element(nodes, {}, [&](const Node* node) {
    return std::tuple(!node->shares_rack(*nodes[0]), node->get_health() == NodeHealth::kHealthy,
                      node->get_distance(*nodes[0]), node->is_healthy());
  });
  if (second == nodes.end() || (*second)->shares_rack(*nodes[0])) {
    return make_error(StatusCode::kResourceExhausted,
                      "no 2 servers in different racks have the snapshot, or room for it, and {} "
                      "free each{}; delete volumes or add servers",
                      format_size(request.size_bytes()),
                      request.placement_rules().spread_group().empty()
                          ? ""
                          : " and no other volume of the spread group");
  }
  for (const Node* node : {nodes[0], *second}) affinity.add_replica(*node);
  return Pair{nodes[0]->index, (*second)->index};
}

Result<pb::Placed> VolumePlacer::place_origin(const pb::PlaceVolume& request, Time now) {
  const PairId cut_id(request.volume_id());
  const std::uint64_t origin_bytes = request.new_holders().origin_bytes();
  const std::uint64_t size_bytes = request.size_bytes() + origin_bytes;
  const PairRules rules = PairRules::decode(request.tenant(), request.placement_rules());
  BULKHEAD_RETURN_IF_ERROR(check_reserve(request.size_bytes(), rules));
  absl::flat_hash_set<NodeIndex> holders;
  absl::flat_hash_map<std::uint32_t, double> holder_counts_by_server;
  for (const NodeId id : convert_integers<NodeId>(request.new_holders().holder_ids())) {
    const Node* node = zone_.find_node(id);
    if (node != nullptr && holders.insert(node->index).second)
      ++holder_counts_by_server[node->server];
  }
  const Affinity affinity(zone_, queue_, policy_, cut_id, rules);
  const auto get_load = [&](const Node& node) -> std::optional<double> {
    if (holders.contains(node.index) || affinity.shares_server(node) ||
        !is_node_allowed(request.allowed_node_ids(), node)) {
      return std::nullopt;
    }
    return holder_counts_by_server[node.server];
  };
  const auto first = selector_.select_node(size_bytes, {}, affinity, get_load);
  if (!first) return absl::ResourceExhaustedError("no further server has room for the snapshot");
  Node& node = zone_.get_node(*first);
  pb::Placed placed;
  placed.set_primary_node_id(node.id);
  if (const auto second = selector_.select_node(size_bytes, {&node}, affinity, get_load)) {
    placed.set_mirror_node_id(zone_.get_node(*second).id);
    zone_.reserve_space(zone_.get_node(*second), cut_id, origin_bytes, now);
  }
  zone_.reserve_space(node, cut_id, origin_bytes, now);
  return placed;
}

Result<VolumePlacer::Pair> VolumePlacer::reserve_growth(const pb::ReserveGrowth& request,
                                                        Time now) {
  BULKHEAD_RETURN_IF_ERROR(check_size(request.added_bytes()));
  const std::array nodes{zone_.find_node(NodeId(request.primary_node_id())),
                         zone_.find_node(NodeId(request.mirror_node_id()))};
  const SpaceAccount::Growth growth = make_growth(request);
  for (const Node* node : nodes) {
    if (node == nullptr || !node->is_reporting) {
      return make_error(StatusCode::kUnavailable,
                        "a server of the volume is down; retry when the volume is healthy");
    }
  }
  BULKHEAD_RETURN_IF_ERROR(check_growth_reserve(request, *nodes[0], *nodes[1]));
  for (const Node* node : nodes) {
    if (node->space.can_grow(growth)) continue;
    if (node->space.is_thin_provisioned() &&
        request.size_bytes() > node->space.get_disk_capacity()) {
      return make_error(StatusCode::kResourceExhausted,
                        "a disk of the volume has a capacity of {}, less than the new size of {}; "
                        "choose a smaller size",
                        format_size(node->space.get_disk_capacity()),
                        format_size(request.size_bytes()));
    }
    return make_error(StatusCode::kResourceExhausted,
                      "a server of the volume has {} free, less than the {} to add; choose a "
                      "smaller size or delete volumes",
                      format_size(node->space.get_free_bytes()),
                      format_size(request.added_bytes()));
  }
  for (Node* node : nodes) zone_.reserve_growth(*node, growth, now);
  return Pair{nodes[0]->index, nodes[1]->index};
}

void VolumePlacer::release_space(const pb::ReleaseSpace& request) {
  for (const PairId id : convert_integers<PairId>(request.new_volume_ids())) {
    const auto recent = recent_pairs_.extract(id);
    if (recent.empty()) continue;
    const auto release_node = [&](NodeIndex index) {
      zone_.release_space(zone_.get_node(index), id);
      zone_.get_groups().cancel_member(id, index, recent.mapped().groups);
    };
    std::ranges::for_each(recent.mapped().members, release_node);
    if (recent.mapped().standby) release_node(*recent.mapped().standby);
  }
  for (const pb::ReserveGrowth& growth : request.growths()) {
    for (const std::uint64_t id : {growth.primary_node_id(), growth.mirror_node_id()}) {
      if (Node* node = zone_.find_node(NodeId(id)))
        zone_.release_space(*node, PairId(growth.volume_id()));
    }
  }
}

const Node* VolumePlacer::find_member_to_move(const pb::ReserveGrowth& request) const {
  std::array<const Node*, 2> members{zone_.find_node(NodeId(request.primary_node_id())),
                                     zone_.find_node(NodeId(request.mirror_node_id()))};
  const PairRules rules = get_rules(*members[0], request);
  if (request.size_bytes() == 0 || !check_growth_reserve(request, *members[0], *members[1]).ok())
    return nullptr;
  const Affinity affinity(zone_, queue_, policy_, PairId(request.volume_id()), rules);
  const std::array original_members = members;
  const Node* first_moved = nullptr;
  for (const std::size_t role : {1, 0}) {
    const SpaceAccount& space = members[role]->space;
    if (space.can_grow(make_growth(request))) continue;
    const ZoneMap::FreeIndex& free_index = zone_.get_free_index();
    const auto target = std::ranges::find_if(free_index, [&](const auto& entry) {
      const Node& node = zone_.get_node(entry.second);
      return node.rack != members[1 - role]->rack && !affinity.shares_server(node) &&
             std::ranges::count(original_members, &node) == 0;
    });
    const ReportedReplica* replica = members[role]->find_replica(PairId(request.volume_id()));
    const std::uint64_t pinned_bytes = replica != nullptr ? replica->pinned_bytes : 0;
    if (target == free_index.end() || target->first < request.size_bytes() + pinned_bytes)
      return nullptr;
    if (first_moved == nullptr) first_moved = members[role];
    members[role] = &zone_.get_node(target->second);
  }
  return first_moved;
}

// New volumes leave the space that the members of overcommitted disks need for their return.
std::uint64_t VolumePlacer::get_recovery_bytes() const {
  return scale_rate(zone_.get_capacity(), policy_.recovery_reserve) +
         zone_.get_overcommitted_bytes() + queue_.get_demand().space_bytes;
}

// A member that has moved for this growth has reserved its part already.
Status VolumePlacer::check_growth_reserve(const pb::ReserveGrowth& request, const Node& primary,
                                          const Node& mirror) const {
  const SpaceAccount::Growth growth = make_growth(request);
  const auto [min_bytes, max_bytes] = std::minmax(
      {primary.space.get_unreserved_bytes(growth), mirror.space.get_unreserved_bytes(growth)});
  if (max_bytes == 0) return {};
  return check_reserve(max_bytes, get_rules(primary, request), max_bytes - min_bytes);
}

Status VolumePlacer::check_reserve(std::uint64_t size_bytes, const PairRules& rules,
                                   std::uint64_t reserved_bytes) const {
  const std::uint64_t replica_count = rules.has_reserved_standby() ? 3 : 2;
  if (replica_count * size_bytes + get_recovery_bytes() <= zone_.get_free_bytes() + reserved_bytes)
    return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the zone has no room for {} replicas of {}: {} is free, and recovery reserves "
                    "{}; delete volumes or add servers",
                    replica_count, format_size(size_bytes), format_size(zone_.get_free_bytes()),
                    format_size(get_recovery_bytes()));
}

std::uint64_t VolumePlacer::compute_largest_size() const {
  const std::vector<NodeIndex> nodes = zone_.list_spare_nodes(2);
  if (nodes.empty()) return 0;
  // Servers allocate whole chunks, of which a MiB has four.
  return round_down(
      std::min({kMaxVolumeSize, zone_.get_node(nodes.back()).space.get_free_bytes(),
                subtract_saturating(zone_.get_free_bytes(), get_recovery_bytes()) / 2}),
      kMiB);
}

void VolumePlacer::remember_pair(PairId pair_id, const RecentPair& pair) {
  if (is_bug_injected("forget_placed_pairs")) return;
  if (recent_pairs_.insert_or_assign(pair_id, pair).second) {
    recent_volume_ids_.push_back(pair_id);
  }
  if (recent_volume_ids_.size() > kMaxRecentPairCount) {
    recent_pairs_.erase(recent_volume_ids_.front());
    recent_volume_ids_.pop_front();
  }
}

}  // namespace bulkhead::placement
