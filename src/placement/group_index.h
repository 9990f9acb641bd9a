#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <ranges>
#include <span>
#include <tuple>

#include "placement/node.h"

namespace bulkhead::placement {

// Where the pairs of each group have members: from the inventories, and from placement's own
// choices until an inventory can show them.
class GroupIndex {
 public:
  using Key = std::tuple<GroupId, PairId, NodeIndex>;
  struct Member {
    VolumeId volume_id;
    NodeIndex peer = 0;
    std::optional<Time> expires_at;  // Until an inventory has shown it.
    bool is_standby = false;         // A reserved one, which has no task yet.
  };
  using Members = absl::btree_map<Key, Member>;
  struct MemberRange {
    Members::const_iterator first;
    Members::const_iterator last;

    [[nodiscard]] auto begin() const { return first; }
    [[nodiscard]] auto end() const { return last; }
  };

  // Follows a change of the node's inventory. Either replica may be null.
  void replace_replica(NodeIndex node, const ReportedReplica* previous,
                       const ReportedReplica* current);
  void expect_member(PairId pair_id, const PairRules& rules, NodeIndex node, NodeIndex peer,
                     Time now, bool is_standby = false);
  // Undoes expect_member().
  void cancel_member(PairId pair_id, NodeIndex node, std::span<const GroupId> groups);
  void expire_members(Time now);

  [[nodiscard]] MemberRange list_members(GroupId group) const {
    return {members_.lower_bound({group, PairId(), 0}),
            members_.upper_bound({group, PairId(~std::uint64_t{0}), ~NodeIndex{0}})};
  }

 private:
  Members members_;
  std::deque<std::pair<Time, Key>> expirations_;  // Earliest first.
};

}  // namespace bulkhead::placement
