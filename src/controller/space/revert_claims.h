#pragma once

#include <map>
#include <set>

#include "controller/state/zone_state.h"
#include "io/runtime.h"

namespace bulkhead {

// Keeps other requests from the space that a revert purges for. Members allocate a revert's space
// only when they apply it, so the requests take turns instead. Each claim expires, so that a revert
// whose member has failed delays no other for long. See docs/using/undelete.md.
class RevertClaims {
 public:
  RevertClaims(Runtime& runtime, const ZoneState& zone) : runtime_(runtime), zone_(zone) {}

  // Call before an attempt is recorded. False while it has to wait for another volume's revert.
  bool try_claim_disks(const pb::VolumeRecord& volume);
  // For a revert that continues. `has_purged` holds until the claim is released.
  void renew_claim(const pb::VolumeRecord& volume, bool has_purged);
  void release_claim(VolumeId id);

  // Whether creates and resizes must leave the free space of the node's disk to a revert.
  [[nodiscard]] bool is_reserved(NodeId node_id) const;
  [[nodiscard]] bool has_reservations() const { return runtime_.get_time() < all_reserved_until_; }

 private:
  struct Claim {
    // By each node of a member's disk, the most that the revert can need on that disk.
    std::map<NodeId, std::uint64_t> max_bytes;
    bool has_purged = false;
    Time expires_at;
  };

  [[nodiscard]] std::map<NodeId, std::uint64_t> compute_max_bytes(
      const pb::VolumeRecord& volume) const;
  [[nodiscard]] bool has_conflict(const pb::VolumeRecord& volume) const;

  Runtime& runtime_;
  const ZoneState& zone_;
  std::map<VolumeId, Claim> claims_;
  // Until placement's figures include what a revert has allocated after its purges.
  std::map<NodeId, Time> settling_times_;
  Time all_reserved_until_ = Time::min();
};

}  // namespace bulkhead
