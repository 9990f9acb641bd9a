#pragma once

#include <absl/container/flat_hash_set.h>

#include "common/types.h"
#include "protocol/feature_level.h"

namespace bulkhead {

// While it is valid, no other node serves a volume whose primary is this node, and no detach that
// this node has not applied has returned. That holds only if the clock has not stood still.
struct Lease {
  Time expires_at = Time::min();
  // The last one answered. Whatever the clock did, the above was true after it was sent.
  std::uint64_t heartbeat_number = 0;
  absl::flat_hash_set<PairId> excluded_volume_ids;

  [[nodiscard]] bool is_valid(Time now) const { return now < expires_at; }
  [[nodiscard]] bool covers_volume(PairId id, Time now) const {
    return is_valid(now) && !excluded_volume_ids.contains(id);
  }
};

class LeaseSource {
 public:
  [[nodiscard]] virtual std::uint64_t get_next_heartbeat_number() const = 0;
  // Gets a lease for this heartbeat or a later one, without waiting for the next renewal.
  virtual void request_prompt_lease(std::uint64_t heartbeat_number) = 0;
  // What the zone's controllers are known to support.
  [[nodiscard]] virtual FeatureLevel get_feature_level() const = 0;

 protected:
  ~LeaseSource() = default;
};

}  // namespace bulkhead
