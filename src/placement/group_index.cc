#include "placement/group_index.h"

#include <algorithm>

namespace bulkhead::placement {

void GroupIndex::replace_replica(NodeIndex node, const ReportedReplica* previous,
                                 const ReportedReplica* current) {
  if (previous != nullptr) {
    for (const GroupId group : {previous->rules.spread_group, previous->rules.segment_group}) {
      if (group != 0) members_.erase({group, previous->pair_id, node});
    }
  }
  if (current == nullptr) return;
  for (const GroupId group : {current->rules.spread_group, current->rules.segment_group}) {
    if (group == 0) continue;
    members_[{group, current->pair_id, node}] = {current->rules.get_volume_id(current->pair_id),
                                                 current->peer};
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
