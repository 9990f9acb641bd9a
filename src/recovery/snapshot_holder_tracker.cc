#include "recovery/snapshot_holder_tracker.h"

#include <algorithm>

#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

constexpr Duration kHolderQueryInterval = std::chrono::seconds(2);
// Longer than a client's pause between two attempts.
constexpr Duration kHolderSearchLifetime = std::chrono::seconds(30);

}  // namespace

bool SnapshotHolderTracker::may_repair_snapshot(const Replica& member, SnapshotId snapshot_id) {
  if (member.get_record().cutover_epoch() == 0 && member.get_history().get_id() == 0) return false;
  const PairId id = member.get_id();
  const Time now = runtime_.get_time();
  Search& search = refresh_search(member);
  std::vector<NodeId> holder_ids = search.former_member_ids.value_or(std::vector<NodeId>());
  std::erase_if(holder_ids, [&](NodeId node_id) {
    return index_.is_damage_shared({id, snapshot_id}, member.get_epoch(), node_id);
  });
  if (search.former_member_ids && holder_ids.empty()) return false;

  // While the list of running nodes is being renewed, the previous one stays in force.
  const bool is_located = locator_.locate_holders(id, Time::min());
  if (!is_located && !search.former_member_ids) search.absent_at = now;
  for (const NodeId node_id : holder_ids) {
    if (std::ranges::count(locator_.get_holders(id), node_id, &pb::Member::node_id) == 0) {
      search.running_ids.erase(node_id);
      search.absent_at = now;
    } else if (search.running_ids.insert(node_id).second) {
      handlers_.on_holder_returned(id);
    }
  }
  // A running former member may lack the whole snapshot, and a controller of release 0.5.0 names
  // none for a snapshot.
  return now - search.absent_at < kLastCopyTimeout;
}

SnapshotHolderTracker::Search& SnapshotHolderTracker::refresh_search(const Replica& member) {
  const Time now = runtime_.get_time();
  const PairId id = member.get_id();
  const auto is_expired = [now](const auto& entry) {
    return now > entry.second.queried_at + kHolderSearchLifetime;
  };
  auto entry = searches_.find(id);
  if (entry == searches_.end() || is_expired(*entry) || entry->second.epoch != member.get_epoch()) {
    std::erase_if(searches_, is_expired);
    entry =
        searches_.insert_or_assign(id, Search{.epoch = member.get_epoch(), .absent_at = now}).first;
  }
  Search& search = entry->second;
  if (now >= search.queried_at + kHolderQueryInterval) {
    search.queried_at = now;
    handlers_.query_config(id);
  }
  return search;
}

void SnapshotHolderTracker::apply_update(const pb::ConfigUpdate& update) {
  for (const pb::FormerMembers& members : update.former_members()) {
    if (const auto entry = searches_.find(PairId(members.volume_id())); entry != searches_.end())
      entry->second.former_member_ids.emplace(members.node_ids().begin(), members.node_ids().end());
  }
}

}  // namespace bulkhead
