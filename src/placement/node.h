#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

#include "placement/policy.h"
#include "placement/space_account.h"
#include "protocol/timing.h"

namespace bulkhead::placement {

inline bool is_recent(const std::optional<Time>& time, Duration limit, Time now) {
  return time && now - *time < limit;
}

// A count of events in which each one's weight halves every `half_life`.
class DecayingCount {
 public:
  explicit DecayingCount(Duration half_life) : half_life_(half_life) {}

  void increment(Time now) {
    value_ = get_value(now) + 1;
    updated_at_ = now;
  }
  void reset() { value_ = 0; }
  [[nodiscard]] double get_value(Time now) const {
    if (value_ == 0) return 0;
    return value_ * std::exp2(-to_seconds(now - updated_at_) / to_seconds(half_life_));
  }

 private:
  Duration half_life_;
  double value_ = 0;
  Time updated_at_;
};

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
};

struct Candidate {
  PairId pair_id;
  std::uint64_t size_bytes = 0;
  std::uint64_t stored_bytes = 0;
  bool is_complete = false;
  bool is_standby = false;
};

// What placement knows of a node. Of one that is only named as a peer, it knows just the id.
struct Node {
  NodeId id;
  NodeIndex index = 0;
  pb::NodeDescription description;
  std::uint32_t rack = 0;
  std::uint32_t server = 0;
  ServerMode mode = pb::SetServerMode::IN_SERVICE;
  bool is_registered = false;  // It has a current record in etcd.

  bool has_session = false;  // `description` is then the node's own, and its record may be older.
  bool is_reporting = false;
  bool has_exited = false;  // It closed its connection, which a link failure does not do.
  std::optional<Time> reported_at;
  std::optional<Time> started_at;
  std::optional<Time> resigned_at;

  SpaceAccount space;
  // No other volume is placed here while small ones move away to make room for this one.
  PairId cleared_for_volume_id;
  std::vector<ReportedReplica> replicas;  // By volume id.
  std::vector<Candidate> candidates;      // By volume id.
  std::optional<Time> inventory_at;
  std::vector<NodeIndex> peers;  // Sorted, like the lists below.
  // Primaries minus mirrors, including those placed since the inventory.
  std::int64_t primary_excess = 0;

  std::vector<NodeIndex> unreachable_nodes;
  std::vector<NodeIndex> slow_nodes;
  std::size_t unreachable_from_count = 0;
  // The degraded replicas, on other nodes, whose peer is this node.
  std::size_t missed_replica_count = 0;
  DecayingCount outages{std::chrono::seconds(120)};
  DecayingCount copy_failures{std::chrono::seconds(10)};
  std::optional<Time> copy_progressed_at;

  // Derived by connectivity.h and SlowNodeDetector.
  bool is_blamed = false;           // The cause of most of the link failures that involve it.
  bool is_impaired = false;         // Silent, blamed, or unreachable for most of its peers.
  std::optional<Time> impaired_at;  // When it last was.
  bool is_flapping = false;
  bool is_slow = false;
  bool needs_probe = false;         // A copy from or to it will probably fail.
  double connectivity_penalty = 0;  // 0 for a node without recent trouble, about 1 per symptom.

  [[nodiscard]] const std::string& get_server_name() const {
    return description.member().server_name();
  }
  [[nodiscard]] bool is_in_service() const {
    return is_registered && is_reporting && !resigned_at && mode == pb::SetServerMode::IN_SERVICE;
  }
  [[nodiscard]] bool is_healthy() const { return !is_impaired && !is_flapping && !is_slow; }
  [[nodiscard]] bool has_peer(NodeIndex other) const {
    return std::ranges::binary_search(peers, other);
  }
  [[nodiscard]] bool shares_rack(const Node& other) const {
    return description.has_member() && other.description.has_member() && rack == other.rack;
  }
  [[nodiscard]] bool can_reach(const Node& other) const {
    return !std::ranges::binary_search(unreachable_nodes, other.index) &&
           !std::ranges::binary_search(other.unreachable_nodes, index);
  }
  [[nodiscard]] const ReportedReplica* find_replica(PairId pair_id) const {
    const auto found = std::ranges::lower_bound(replicas, pair_id, {}, &ReportedReplica::pair_id);
    return found != replicas.end() && found->pair_id == pair_id ? &*found : nullptr;
  }
  [[nodiscard]] const Candidate* find_candidate(PairId pair_id) const {
    const auto found = std::ranges::lower_bound(candidates, pair_id, {}, &Candidate::pair_id);
    return found != candidates.end() && found->pair_id == pair_id ? &*found : nullptr;
  }
};

}  // namespace bulkhead::placement
