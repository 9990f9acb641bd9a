#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "common/status.h"
#include "controller/state/volume_table.h"
#include "protocol/admin.pb.h"

// What a tenant's records may cost the zone, which its quota of volumes and bytes does not bound.
// A token without a quota has no such limit. See "Limits of a tenant" in
// docs/internals/controller.md.
namespace bulkhead {

bool has_quota(const pb::Quota& quota);
// The limit of the segments after each volume's first, and likewise of their recent tombstones.
std::uint64_t get_segment_limit(const pb::Quota& quota);
// Whether the tenant may have `added_count` more of those. Its restorable volumes count too.
Status check_segment_quota(const VolumeTable& table, const pb::Quota& quota,
                           const std::string& tenant, std::uint64_t added_count);

// Limits the bytes that tenants' calls write to etcd, which keeps every revision for minutes. Each
// tenant has a backlog of bytes. The backlogs drain at equal rates, and a tenant is refused while
// its own exceeds what is left of the zone's burst, so the tenants that write most are refused
// first.
class RecordWriteLimiter {
 public:
  static constexpr std::uint64_t kTenantBytesPerSecond = kMiB;
  static constexpr std::uint64_t kZoneBytesPerSecond = 4 * kMiB;
  static constexpr std::uint64_t kMinTenantBurstBytes = 64 * kKiB;
  static constexpr std::uint64_t kMaxTenantBurstBytes = 128 * kMiB;
  static constexpr std::uint64_t kZoneBurstBytes = 512 * kMiB;

  // The error has the reason THROTTLED.
  [[nodiscard]] Status check_request(const pb::ControllerRequest& request, Time now);
  [[nodiscard]] Status check_tenant(const std::string& tenant, Time now);
  // For the commit of `volume`, and of the records of its segments.
  void charge_request(const pb::ControllerRequest& request, const pb::VolumeRecord& volume,
                      Time now);
  // For a commit that an agent asks for. Its call has no token, so the volume's tenant pays.
  void charge_owner(const pb::VolumeRecord& volume, Time now);

 private:
  [[nodiscard]] double get_drain_rate() const;
  void drain_backlogs(Time now);
  void add_backlog(const std::string& tenant, std::uint64_t bytes, Time now);

  // The bytes that a backlog has drained if it was never empty. Each backlog ends at some value of
  // this counter, so draining visits only those that end.
  double drained_bytes_ = 0;
  Time drained_at_;
  absl::flat_hash_map<std::string, double> ends_by_tenant_;
  std::set<std::pair<double, std::string>> ends_;
  double total_backlog_bytes_ = 0;
};

}  // namespace bulkhead
