#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/saturating.h"
#include "placement/pair_rules.h"
#include "placement/policy.h"
#include "placement/space_account.h"
#include "placement/timing.h"
#include "protocol/node_health.h"
#include "protocol/recovery.pb.h"
#include "protocol/snapshot_space_limits.h"

namespace bulkhead::placement {

// A member replica, from its node's last inventory.
struct ReportedReplica {
  PairId pair_id;
  Epoch epoch;
  std::uint64_t size_bytes = 0;
  std::uint64_t stored_bytes = 0;
  NodeIndex peer = 0;
  std::uint32_t tenant = 0;
  float writes_per_second = 0;
  bool is_primary = false;
  std::uint64_t last_sequence = 0;
  std::optional<Time> written_at;  // When an inventory last showed a write.
  std::optional<Time> relayed_since;
  PairRules rules;
  bool shares_origin = false;
  std::uint64_t pinned_bytes = 0;

  // What a move frees here and takes on its target.
  [[nodiscard]] std::uint64_t get_occupied_bytes() const { return size_bytes + pinned_bytes; }
};

// A copy that is no member: a candidate, or a cached copy.
struct Candidate {
  PairId pair_id;
  std::uint64_t size_bytes = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t watermark = 0;
  bool is_complete = false;
  bool is_standby = false;  // One that is evicted on demand.
  bool is_reserved_standby = false;
  bool has_consistent_prefix = false;
  // What it lacks according to its source, if that keeps it up to date. In a large zone, the
  // watermark is refreshed too seldom to tell.
  std::optional<std::uint64_t> lag_bytes;
};

// A former member. It holds its reservation.
struct KeptCopy {
  PairId pair_id;
  std::uint64_t size_bytes = 0;
  std::uint64_t stored_bytes = 0;
  pb::KeptCopyReport::Content content = pb::KeptCopyReport::RELEASABLE;
  bool awaits_only_audits = false;
};

// `items` is sorted by pair id.
template <typename Item>
const Item* find_by_pair_id(const std::vector<Item>& items, PairId pair_id) {
  const auto found = std::ranges::lower_bound(items, pair_id, {}, &Item::pair_id);
  return found != items.end() && found->pair_id == pair_id ? &*found : nullptr;
}

// Numbers the zone's failure domains. A server without a label shares a domain with no other rack.
using DomainId = std::uint32_t;
inline constexpr DomainId kNoDomain = 0;

// The smallest unit whose failure takes two nodes down together. A pair's copies are never placed
// in the same rack, and in the same domain only for want of a better node.
enum class Distance : std::uint8_t { kSameRack, kSameDomain, kSeparate };

// What placement knows of a node. Of one that is only named as a peer, it knows just the id.
struct Node {
  NodeId id;
  NodeIndex index = 0;
  pb::NodeDescription description;
  std::uint32_t rack = 0;
  DomainId domain = kNoDomain;
  std::uint32_t server = 0;
  std::uint64_t server_bandwidth = 0;  // Of all registered nodes of its server.
  ServerMode mode = pb::SetServerMode::IN_SERVICE;
  bool is_registered = false;  // It has a current record in etcd.

  bool has_session = false;  // `description` is then the node's own, and its record may be older.
  bool is_reporting = false;
  std::optional<Time> reported_at;
  NodeHealth reported_health = NodeHealth::kHealthy;
  std::optional<Time> resigned_at;  // Since when that is not kHealthy.
  bool has_no_lease = false;

  SpaceAccount space;
  bool is_snapshot_space_low = false;
  std::vector<PairId> blocked_fetch_ids;  // See NodeReport.
  std::uint64_t awaited_revert_bytes = 0;
  // No other volume is placed here while small ones move away to make room for this one.
  PairId cleared_for_volume_id;
  // The free space that is kept together here, as a target for the zone's largest volumes.
  std::uint64_t kept_free_bytes = 0;
  std::vector<ReportedReplica> replicas;  // By volume id.
  std::vector<Candidate> candidates;      // By volume id.
  std::vector<Candidate> cached_copies;   // Likewise. They reserve no space.
  std::vector<KeptCopy> kept_copies;      // By volume id.
  std::optional<Time> inventory_at;
  std::vector<NodeIndex> peers;         // Sorted, like the lists below.
  std::size_t reported_peer_count = 0;  // If the inventory omits replicas.
  // Primaries minus mirrors, including those placed since the inventory.
  std::int64_t primary_excess = 0;

  std::vector<NodeIndex> unreachable_nodes;  // Empty while the node is silent.
  std::vector<NodeIndex> reported_unreachable_nodes;
  std::vector<NodeIndex> slow_nodes;
  // The pairs of the degraded replicas, on other nodes, whose peer is this node.
  absl::flat_hash_set<PairId> missed_pair_ids;

  // Derived by ZoneMap and SlowNodeDetector.
  std::size_t failed_link_count = 0;  // Reported by either end, and only to nodes that report.
  bool is_impaired = false;           // Silent, or most of its links have failed.
  std::optional<Time> impaired_at;    // When it last was, unless that is long ago.
  bool is_flapping = false;           // It has become impaired again while `impaired_at` was set.
  bool is_slow = false;               // Its volumes should move away.
  Time slow_since;                    // The start of the last verdict.
  // It has no lease although most nodes have one, so the controller counts it as down.
  bool is_down_at_controller = false;
  Time controller_reached_at;  // When that was last false.

  [[nodiscard]] std::uint64_t get_bandwidth() const {
    return description.bandwidth_bytes_per_second();
  }
  // Its server has come back with another disk, or has been removed.
  [[nodiscard]] bool is_replaced() const {
    return description.has_member() && !is_registered && !is_reporting;
  }
  [[nodiscard]] const std::string& get_server_name() const {
    return description.member().server_name();
  }
  [[nodiscard]] NodeHealth get_health() const {
    return is_down_at_controller ? NodeHealth::kDown : get_io_health();
  }
  // Without the controller's verdict, which does not keep a node from completing its copy.
  [[nodiscard]] NodeHealth get_io_health() const {
    if (!is_reporting) return NodeHealth::kDown;
    if (is_impaired) return std::max(reported_health, NodeHealth::kImpaired);
    return std::max(reported_health, is_slow ? NodeHealth::kSlow : NodeHealth::kHealthy);
  }
  // Whether it may get a replica, at least as the last choice.
  [[nodiscard]] bool is_in_service() const {
    return is_registered && is_reporting && is_operational(reported_health) &&
           mode == pb::SetServerMode::IN_SERVICE;
  }
  [[nodiscard]] bool is_healthy() const {
    return get_health() == NodeHealth::kHealthy && !is_flapping;
  }
  [[nodiscard]] std::size_t get_peer_count() const {
    return std::max(peers.size(), reported_peer_count);
  }
  [[nodiscard]] bool has_peer(NodeIndex other) const {
    return std::ranges::binary_search(peers, other);
  }
  [[nodiscard]] Distance get_distance(const Node& other) const {
    if (!description.has_member() || !other.description.has_member()) return Distance::kSeparate;
    if (rack == other.rack) return Distance::kSameRack;
    return domain != kNoDomain && domain == other.domain ? Distance::kSameDomain
                                                         : Distance::kSeparate;
  }
  [[nodiscard]] bool shares_rack(const Node& other) const {
    return get_distance(other) == Distance::kSameRack;
  }
  [[nodiscard]] bool can_reach(const Node& other) const {
    return !std::ranges::binary_search(unreachable_nodes, other.index) &&
           !std::ranges::binary_search(other.unreachable_nodes, index);
  }
  [[nodiscard]] const ReportedReplica* find_replica(PairId pair_id) const {
    return find_by_pair_id(replicas, pair_id);
  }
  [[nodiscard]] const Candidate* find_candidate(PairId pair_id) const {
    return find_by_pair_id(candidates, pair_id);
  }
  // The candidate or the cached copy.
  [[nodiscard]] const Candidate* find_copy(PairId pair_id) const {
    const Candidate* candidate = find_candidate(pair_id);
    return candidate != nullptr ? candidate : find_by_pair_id(cached_copies, pair_id);
  }
  // A report of a candidate is newer than the inventory.
  [[nodiscard]] const KeptCopy* find_kept_copy(PairId pair_id) const {
    const KeptCopy* copy = find_by_pair_id(kept_copies, pair_id);
    return copy != nullptr && find_candidate(pair_id) == nullptr ? copy : nullptr;
  }
  // A former member that is kept only until the members' audits end. A copy to it is a delta.
  [[nodiscard]] bool has_audited_copy(PairId pair_id) const {
    const KeptCopy* copy = find_kept_copy(pair_id);
    return copy != nullptr && copy->awaits_only_audits;
  }
  // The size up to which a replica of the pair fits.
  [[nodiscard]] std::uint64_t get_room_for(PairId pair_id) const {
    const std::uint64_t free_bytes = space.get_free_bytes() + space.get_reservation(pair_id);
    if (const KeptCopy* kept = find_kept_copy(pair_id)) {
      if (kept->content == pb::KeptCopyReport::BLOCKING) return 0;
      // A whole copy replaces every chunk of the image that the target retains.
      return subtract_saturating(
          free_bytes + kept->size_bytes,
          kept->content == pb::KeptCopyReport::WRITES ? kept->stored_bytes : 0);
    }
    const Candidate* candidate = find_candidate(pair_id);
    return free_bytes + (candidate == nullptr || candidate->is_standby ? 0 : candidate->size_bytes);
  }
  // Whether it could take the replica without running low on space for snapshots itself.
  [[nodiscard]] bool keeps_snapshot_room(PairId pair_id, std::uint64_t size_bytes) const {
    return get_room_for(pair_id) >= size_bytes + space.get_snapshot_margin();
  }
  // Whether `replica` may move here from `holder`, which is low on space for snapshots. One whose
  // fetch is blocked would not move again, so it only has to leave room for the writes that pin.
  [[nodiscard]] bool is_snapshot_space_target(const Node& holder, const ReportedReplica& replica,
                                              const Node& peer) const {
    const ReportedReplica* source = peer.find_replica(replica.pair_id);
    if (source == nullptr || std::ranges::count(holder.blocked_fetch_ids, replica.pair_id) == 0)
      return keeps_snapshot_room(replica.pair_id, replica.get_occupied_bytes());
    return get_room_for(replica.pair_id) >=
           source->get_occupied_bytes() + space.get_disk_capacity() / 100 * kPinningFloorPercent;
  }
  // What a copy to this node would send, from a source with these figures.
  [[nodiscard]] std::uint64_t estimate_missing_bytes(PairId pair_id, std::uint64_t stored_bytes,
                                                     std::uint64_t last_sequence) const {
    // Without a watermark, this part of a candidate is taken to be outdated. Rates follow the
    // remaining bytes, and the comparison itself is paced (journal/write-stall.md).
    constexpr std::uint64_t kAssumedDeltaDivisor = 64;
    const Candidate* copy = find_copy(pair_id);
    if (copy == nullptr) {
      if (!has_audited_copy(pair_id)) return stored_bytes;
      return std::max(subtract_saturating(stored_bytes, find_kept_copy(pair_id)->stored_bytes),
                      stored_bytes / kAssumedDeltaDivisor);
    }
    constexpr std::uint64_t kDirtyBytesPerWrite = 256 * kKiB;  // One of the store's chunks.
    const std::uint64_t outdated_bytes =
        copy->watermark == 0
            ? stored_bytes / kAssumedDeltaDivisor
            : kDirtyBytesPerWrite * std::min(subtract_saturating(last_sequence, copy->watermark),
                                             stored_bytes / kDirtyBytesPerWrite);
    const std::uint64_t limit =
        copy->watermark != 0 ? copy->lag_bytes.value_or(stored_bytes) : stored_bytes;
    return std::min({stored_bytes, limit,
                     subtract_saturating(stored_bytes, copy->stored_bytes) + outdated_bytes});
  }
};

}  // namespace bulkhead::placement
