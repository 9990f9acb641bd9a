#include "controller/state/record_quota.h"

#include <cmath>

#include "common/units.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kMinSegmentLimit = 20'000;
constexpr std::uint64_t kSegmentsPerQuotaVolume = 4;
constexpr std::uint64_t kRevisionOverheadBytes = 128;  // The key, and etcd's own fields.
constexpr std::uint64_t kCopiesPerCommit = 2;          // In its own key, and in a ChangeBatch.
constexpr std::uint64_t kCommitsPerSnapshotChange = 3;

std::uint64_t estimate_commit_bytes(const pb::VolumeRecord& volume) {
  std::uint64_t size = volume.ByteSizeLong() + kRevisionOverheadBytes;
  if (volume.has_layout()) {
    size += (count_segments(volume.layout(), get_target_size(volume.layout())) - 1) *
            (make_segment_source(volume).ByteSizeLong() + kRevisionOverheadBytes);
  }
  return size * kCopiesPerCommit;
}

}  // namespace

bool has_quota(const pb::Quota& quota) {
  return quota.volume_count() != 0 || quota.size_bytes() != 0;
}

std::uint64_t get_segment_limit(const pb::Quota& quota) {
  const std::uint64_t volume_count =
      std::min(quota.volume_count(), UINT64_MAX / kSegmentsPerQuotaVolume);
  return std::max(kMinSegmentLimit, kSegmentsPerQuotaVolume * volume_count);
}

Status check_segment_quota(const VolumeTable& table, const pb::Quota& quota,
                           const std::string& tenant, std::uint64_t added_count) {
  if (!has_quota(quota)) return {};
  const VolumeTable::TenantUsage& usage = table.get_tenant_usage(tenant);
  std::uint64_t count = added_count;
  const auto add_segments = [&](VolumeId id) {
    count += std::max<std::uint64_t>(table.count_segment_records(id), 1) - 1;
  };
  for (const auto& [name, id] : usage.names_and_ids) add_segments(id);
  for (const auto& [time, id] : usage.soft_deleted_volumes) add_segments(id);
  if (count <= get_segment_limit(quota)) return {};
  return make_error(StatusCode::kOutOfRange,
                    "the tenant would have {} segments besides each volume's first, and its quota "
                    "in this zone is {}: choose a larger segment size, or purge volumes",
                    count, get_segment_limit(quota));
}

Status RecordWriteLimiter::check_request(const pb::ControllerRequest& request, Time now) {
  return has_quota(request.quota()) ? check_tenant(request.tenant(), now) : Status();
}

Status RecordWriteLimiter::check_tenant(const std::string& tenant, Time now) {
  drain_backlogs(now);
  const auto end = ends_by_tenant_.find(tenant);
  if (end == ends_by_tenant_.end()) return {};
  const double backlog_bytes = end->second - drained_bytes_;
  const auto compute_delay = [&](double excess_bytes, std::size_t backlog_count) {
    return excess_bytes / (get_drain_rate() * static_cast<double>(backlog_count));
  };
  // All backlogs drain towards the zone's burst.
  const double zone_delay = std::min(
      compute_delay(backlog_bytes - kMinTenantBurstBytes, 1),
      compute_delay(backlog_bytes + total_backlog_bytes_ - kZoneBurstBytes, ends_.size() + 1));
  const double delay = std::max(zone_delay, compute_delay(backlog_bytes - kMaxTenantBurstBytes, 1));
  if (delay <= 0) return {};
  const auto seconds = static_cast<std::uint32_t>(std::ceil(delay));
  const Status error =
      make_error(StatusCode::kOutOfRange,
                 "the tenant has used up its share of {}/s for changes of this zone's records, "
                 "which grow with a volume's segments and snapshots: retry in {} s",
                 format_size(static_cast<std::uint64_t>(get_drain_rate())), seconds);
  return add_retry_after(add_reason(error, pb::Error::THROTTLED), seconds);
}

void RecordWriteLimiter::charge_request(const pb::ControllerRequest& request,
                                        const pb::VolumeRecord& volume, Time now) {
  if (!has_quota(request.quota())) return;
  const std::uint64_t commit_count = request.has_change_snapshot() ? kCommitsPerSnapshotChange : 1;
  add_backlog(request.tenant(), commit_count * estimate_commit_bytes(volume), now);
}

void RecordWriteLimiter::charge_owner(const pb::VolumeRecord& volume, Time now) {
  add_backlog(volume.tenant(), estimate_commit_bytes(volume), now);
}

// Of each backlog. There must be one.
double RecordWriteLimiter::get_drain_rate() const {
  return std::min<double>(kTenantBytesPerSecond,
                          kZoneBytesPerSecond / static_cast<double>(ends_.size()));
}

void RecordWriteLimiter::drain_backlogs(Time now) {
  double seconds = to_seconds(now - std::exchange(drained_at_, now));
  while (!ends_.empty()) {
    const double shortest_bytes = ends_.begin()->first - drained_bytes_;
    const double bytes = std::min(shortest_bytes, seconds * get_drain_rate());
    seconds -= bytes / get_drain_rate();
    drained_bytes_ += bytes;
    total_backlog_bytes_ -= bytes * static_cast<double>(ends_.size());
    if (bytes < shortest_bytes) return;
    ends_by_tenant_.erase(ends_.begin()->second);
    ends_.erase(ends_.begin());
  }
  drained_bytes_ = total_backlog_bytes_ = 0;
}

void RecordWriteLimiter::add_backlog(const std::string& tenant, std::uint64_t bytes, Time now) {
  drain_backlogs(now);
  double& end = ends_by_tenant_.try_emplace(tenant, drained_bytes_).first->second;
  ends_.erase({end, tenant});
  end += static_cast<double>(bytes);
  ends_.emplace(end, tenant);
  total_backlog_bytes_ += static_cast<double>(bytes);
}

}  // namespace bulkhead
