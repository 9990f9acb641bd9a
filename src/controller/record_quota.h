#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "common/status.h"
#include "common/token_bucket.h"
#include "controller/volume_table.h"
#include "protocol/admin.pb.h"
#include "protocol/feature_level.h"

// What a tenant's records may cost the zone, which its quota of volumes and bytes does not bound.
// A token without a quota has no such limit. See "Limits of a tenant" in docs/controller.md.
namespace bulkhead {

bool has_quota(const pb::Quota& quota);
// The limit of the segments after each volume's first, and likewise of their recent tombstones.
std::uint64_t get_segment_limit(const pb::Quota& quota);
// Whether the tenant may have `added_count` more of those. Its restorable volumes count too.
Status check_segment_quota(const VolumeTable& table, const pb::Quota& quota,
                           const std::string& tenant, std::uint64_t added_count);

// Limits the bytes that each tenant's calls write to etcd, which keeps every revision for minutes.
class RecordWriteLimiter {
 public:
  static constexpr std::uint64_t kBytesPerSecond = kMiB;
  static constexpr Duration kBurstDuration = std::chrono::seconds(128);

  [[nodiscard]] Status check_request(const pb::ControllerRequest& request, Time now) const;
  // For the commit of `volume`, and of the records of its segments.
  void charge_request(const pb::ControllerRequest& request, const pb::VolumeRecord& volume,
                      FeatureLevel level, Time now);

 private:
  absl::flat_hash_map<std::string, TokenBucket> buckets_;
};

}  // namespace bulkhead
