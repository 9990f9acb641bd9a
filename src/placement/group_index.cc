#include "placement/group_index.h"

#include <algorithm>

namespace bulkhead::placement {

void GroupIndex::apply_inventory(const Node& node, std::span<const ReportedReplica> previous) {
  // Most inventories change only the write counts.
  const auto get_membership = [](const ReportedReplica& replica) {
    return std::tuple(replica.pair_id, replica.peer, replica.rules.spread_group,
                      replica.rules.segment_group);
  };
  if (std::ranges::equal(previous, node.replicas, {}, get_membership, get_membership)) return;
  for (const ReportedReplica& replica : previous) {
    for (const GroupId group : {replica.rules.spread_group, replica.rules.segment_group}) {
      if (group != 0) members_.erase({group, replica.pair_id, node.index});
    }
  }
  for (const ReportedReplica& replica : node.replicas) {
    for (const GroupId group : {replica.rules.spread_group, replica.rules.segment_group}) {
      if (group == 0) continue;
      members_[{group, replica.pair_id, node.index}] = {
          replica.rules.get_volume_id(replica.pair_id), replica.peer};
    }
  }
}

void GroupIndex::expect_member(PairId pair_id, const PairRules& rules, NodeIndex node,
                               NodeIndex peer, Time now, bool is_standby) {
  const Time expires_at = now + kInventoryTimeout;
  for (const GroupId group : {rules.spread_group, rules.segment_group}) {
    if (group == 0) continue;
    const Key key(group, pair_id, node);
    const auto [entry, is_new] = members_.try_emplace(key);
    if (!is_new && !entry->second.expires_at) continue;
    entry->second = {rules.get_volume_id(pair_id), peer, expires_at, is_standby};
    expirations_.emplace_back(expires_at, key);
  }
}

void GroupIndex::cancel_member(PairId pair_id, NodeIndex node, std::span<const GroupId> groups) {
  for (const GroupId group : groups) {
    const auto entry = members_.find({group, pair_id, node});
    if (entry != members_.end() && entry->second.expires_at) members_.erase(entry);
  }
}

void GroupIndex::expire_members(Time now) {
  for (; !expirations_.empty() && expirations_.front().first <= now; expirations_.pop_front()) {
    const auto& [expires_at, key] = expirations_.front();
    const auto entry = members_.find(key);
    if (entry != members_.end() && entry->second.expires_at == expires_at) members_.erase(entry);
  }
}

}  // namespace bulkhead::placement
