#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "controller/state/volume_table.h"

namespace bulkhead {

// The space of each node that the records do not show, as the node has reported it in this term.
// A purge counts at once, so that no selection has to wait for the next report.
class NodeSpaceTable {
 public:
  struct NodeSpace {
    // Reserved beyond its members' sizes. No value if the node has not reported that.
    std::optional<std::uint64_t> unrecorded_bytes;
    // What purging all of its soft-deleted members would free beyond their sizes.
    std::int64_t extra_purgeable_bytes = 0;
    std::uint64_t shared_purgeable_bytes = 0;  // The part of that which no single purge frees.
    std::uint64_t lacking_bytes = 0;           // For a waiting write, or for a disk that is low.
    std::uint64_t committed_bytes = 0;
    double overcommit_ratio = 1;
    std::optional<bool> is_physically_limited;  // See SpaceReport.
    // What those purges would free in physical space beyond the sizes. It is usually negative.
    std::int64_t extra_physical_bytes = 0;
  };

  explicit NodeSpaceTable(const VolumeTable& volumes) : volumes_(volumes) {}

  void apply_heartbeat(NodeId node_id, const pb::Heartbeat& heartbeat, bool is_first);
  // Call when the pair's record has changed.
  void update_pair(VolumeId id);

  [[nodiscard]] NodeSpace get_node_space(NodeId node_id) const;
  // Some of the node's members that lack the space to fetch a snapshot.
  [[nodiscard]] std::vector<VolumeId> list_blocked_fetches(NodeId node_id) const;
  // What purging only this pair would free on its member `node_id`.
  [[nodiscard]] std::uint64_t get_releasable_bytes(const pb::VolumeRecord& pair,
                                                   NodeId node_id) const;
  // The same in physical space. Without a report, that is the same figure.
  [[nodiscard]] std::uint64_t get_physical_bytes(const pb::VolumeRecord& pair,
                                                 NodeId node_id) const;

 private:
  enum class PairState { kLive, kSoftDeleted, kPurged };
  struct Member {
    std::int64_t extra_bytes = 0;  // See SpaceReport.Member.
    std::optional<std::uint64_t> physical_bytes;
    std::int64_t extra_physical_bytes = 0;  // Beyond its size.
    PairState state = PairState::kLive;
  };
  struct Node {
    std::optional<pb::SpaceReport> report;
    absl::btree_set<VolumeId> member_ids;  // In members_.
    // Sums of `extra_bytes`.
    std::int64_t soft_deleted_bytes = 0;
    std::int64_t purged_bytes = 0;
    std::int64_t extra_physical_bytes = 0;  // Of the soft-deleted members.
    std::int64_t purged_physical_bytes = 0;
  };

  void set_member(VolumeId id, NodeId node_id, Member& member, std::int64_t extra_bytes,
                  std::optional<std::uint64_t> physical_bytes);

  const VolumeTable& volumes_;
  absl::btree_map<std::pair<VolumeId, NodeId>, Member> members_;  // Those with any figure.
  absl::flat_hash_map<NodeId, Node> nodes_;
};

}  // namespace bulkhead
