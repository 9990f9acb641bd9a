#include "placement/domain_spreader.h"

namespace bulkhead::placement {
namespace {

// A queued move suspends its pair's standby, so few are queued at a time.
constexpr std::size_t kMaxMovesPerNode = 4;

}  // namespace

bool is_spread_target(const ZoneMap& zone, const ReportedReplica& replica, const Node& target) {
  const Node& peer = zone.get_node(replica.peer);
  return target.get_distance(peer) == Distance::kSeparate && target.is_healthy() &&
         peer.can_reach(target) &&
         target.get_room_for(replica.pair_id) >=
             replica.get_occupied_bytes() + zone.get_gathering_margin(target);
}

bool is_unloading_target(const Node& replaced, const Node& peer, const Node& target) {
  return target.get_distance(peer) >= replaced.get_distance(peer) ||
         replaced.space.get_room_shortage(kLowRoomPercent) > 0;
}

std::size_t DomainSpreader::spread_pairs(const Node& node, Time now) {
  if (node.domain == kNoDomain || !node.is_in_service()) return 0;
  std::size_t move_count = 0;
  std::vector<const ReportedReplica*> replicas;
  for (const ReportedReplica& replica : node.replicas) {
    const Node& peer = zone_.get_node(replica.peer);
    // The mirror moves, so that the client keeps its primary.
    if (replica.is_primary || node.get_distance(peer) != Distance::kSameDomain) continue;
    if (moves_.get_moves().contains(replica.pair_id)) {
      ++move_count;
    } else if (peer.is_in_service() && moves_.can_move(node, replica) &&
               zone_.get_domains().count_unavoidable_sharing({&peer},
                                                             replica.get_occupied_bytes()) == 0) {
      replicas.push_back(&replica);
    }
  }
  // Those in use first, because their tenants would notice the loss of the domain at once.
  std::ranges::stable_sort(replicas, std::greater(), [&](const ReportedReplica* replica) {
    return zone_.is_recently_written(*replica, now);
  });
  std::size_t examined_count = 0;
  for (const ReportedReplica* replica : replicas) {
    if (move_count >= kMaxMovesPerNode || examined_count >= kMaxItemsPerTurn) break;
    const Affinity affinity(zone_, queue_, policy_, replica->pair_id, replica->rules);
    examined_count += affinity.get_cost();
    const auto get_load = [&](const Node& target) {
      ++examined_count;
      const bool is_allowed = is_spread_target(zone_, *replica, target) &&
                              !affinity.shares_server(target) &&
                              !affinity.exceeds_server_limit(target);
      return is_allowed ? std::optional(0.0) : std::nullopt;
    };
    if (selector_.select_node(replica->size_bytes, {&zone_.get_node(replica->peer)}, affinity,
                              get_load) &&
        moves_.move_replica(node, *replica, {Priority::kBackground, MoveReason::kSharedDomain},
                            now)) {
      ++move_count;
    }
  }
  return examined_count;
}

}  // namespace bulkhead::placement
