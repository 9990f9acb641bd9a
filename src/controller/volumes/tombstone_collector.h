#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>

#include "controller/nodes/node_service.h"

namespace bulkhead {

// Bounds the records of deleted volumes. A tombstone is recent for kRetention, so that a repeated
// call finds it, and counts against its tenant meanwhile. It then stays until every node that may
// hold a replica has caught up, because only the tombstone makes that node delete it.
class TombstoneCollector {
 public:
  static constexpr Duration kRetention = std::chrono::hours(1);
  // A tenant with a larger quota of volumes may have that many.
  static constexpr std::uint64_t kMaxRecentCount = 10'000;

  // The tombstones of earlier terms count as new: no clock outlives a term.
  TombstoneCollector(Runtime& runtime, ZoneState& zone, NodeService& nodes);

  void add_tombstone(const pb::VolumeRecord& record);
  // Whether the tenant may create a volume. A deletion is never refused.
  [[nodiscard]] Status check_quota(const pb::Quota& quota, const std::string& tenant) const;
  // Whether it may create segments. Those after a volume's first count only here.
  [[nodiscard]] Status check_segment_quota(const pb::Quota& quota, const std::string& tenant) const;

 private:
  struct Tombstone {
    VolumeId id;
    Time expires_at;
  };

  using CountsByTenant = absl::flat_hash_map<std::string, std::uint64_t>;

  CountsByTenant& get_recent_counts(const pb::VolumeRecord& record);
  void scan_tombstones();
  [[nodiscard]] bool is_needed(const Tombstone& tombstone, Time zone_synchronized_at);

  Runtime& runtime_;
  ZoneState& zone_;
  NodeService& nodes_;
  std::deque<Tombstone> recent_;  // In order of expiry.
  std::deque<Tombstone> expired_;
  CountsByTenant recent_counts_by_tenant_;
  CountsByTenant recent_segment_counts_by_tenant_;
  Timer timer_;
};

}  // namespace bulkhead
