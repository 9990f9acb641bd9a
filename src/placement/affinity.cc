#include "placement/affinity.h"

namespace bulkhead::placement {
namespace {

struct GroupReplica {
  VolumeId volume_id;
  const Node& node;
  const Node& peer;
  bool is_standby = false;
};

// Visits each member and each copy's target once. Returns the number of visits.
std::size_t visit_group(const ZoneMap& zone, const RecoveryQueue& queue, GroupId group,
                        absl::FunctionRef<void(const GroupReplica&)> visit) {
  if (group == 0) return 0;
  absl::flat_hash_set<std::pair<PairId, NodeIndex>> visited;
  for (const auto& entry : zone.get_groups().list_members(group)) {
    const auto pair_id = std::get<PairId>(entry.first);
    const auto index = std::get<NodeIndex>(entry.first);
    const GroupIndex::Member& member = entry.second;
    // A silent node's inventory is out of date, but its peers still name it.
    if (!member.expires_at && !zone.get_node(index).is_reporting) continue;
    const auto visit_once = [&](NodeIndex node, NodeIndex peer, bool is_standby) {
      if (!zone.get_node(node).description.has_member()) return;
      if (!visited.emplace(pair_id, node).second) return;
      visit({member.volume_id, zone.get_node(node), zone.get_node(peer), is_standby});
    };
    const Task* task = queue.find_task(pair_id);
    if (task != nullptr && task->assignment) {
      visit_once(task->assignment->target, task->assignment->source, task->is_standby());
    } else if (task != nullptr && task->is_standby()) {
      visit_once(*task->move->target, task->move->source, true);
    }
    visit_once(index, member.peer, member.is_standby);
    if (!member.is_standby) visit_once(member.peer, index, false);
  }
  return visited.size();
}

}  // namespace

Affinity::Affinity(const ZoneMap& zone, const RecoveryQueue& queue, const Policy& policy,
                   PairId pair_id, const PairRules& rules)
    : server_limit_(policy.segment_server_limit) {
  // No volume depends on the server of its standby.
  cost_ += visit_group(zone, queue, rules.spread_group, [&](const GroupReplica& replica) {
    if (replica.volume_id != rules.get_volume_id(pair_id) && !replica.is_standby) {
      spread_servers_.insert(replica.node.server);
    }
  });
  // A segment's standby counts, because its promotion must not exceed the limit.
  cost_ += visit_group(zone, queue, rules.segment_group, [&](const GroupReplica& replica) {
    add_replica(replica.node);
    if (!replica.is_standby) ++pair_counts_[{replica.node.server, replica.peer.server}];
  });
}

std::uint32_t Affinity::count_segments(const Node& node, const Node* partner) const {
  const auto count = segment_counts_.find(node.server);
  if (count == segment_counts_.end()) return 0;
  const auto pair_count =
      partner == nullptr ? pair_counts_.end() : pair_counts_.find({node.server, partner->server});
  return count->second + static_cast<std::uint32_t>(server_limit_) *
                             (pair_count == pair_counts_.end() ? 0 : pair_count->second);
}

bool violates_spread_group(const ZoneMap& zone, const Node& node, const ReportedReplica& replica) {
  if (replica.rules.spread_group == 0) return false;
  return std::ranges::any_of(
      zone.get_groups().list_members(replica.rules.spread_group), [&](const auto& entry) {
        const Node& holder = zone.get_node(std::get<2>(entry.first));
        return holder.server == node.server && holder.is_reporting && !entry.second.expires_at &&
               entry.second.volume_id < replica.rules.get_volume_id(replica.pair_id);
      });
}

}  // namespace bulkhead::placement
