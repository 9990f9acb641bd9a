#include "controller/record_quota.h"

#include "common/units.h"
#include "controller/segment_rules.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kMinSegmentLimit = 20'000;
constexpr std::uint64_t kSegmentsPerQuotaVolume = 4;
constexpr std::uint64_t kRevisionOverheadBytes = 128;  // The key, and etcd's own fields.
constexpr std::uint64_t kCopiesPerCommit = 2;          // In its own key, and in a ChangeBatch.
constexpr std::uint64_t kCommitsPerSnapshotChange = 3;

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

Status RecordWriteLimiter::check_request(const pb::ControllerRequest& request, Time now) const {
  const auto bucket = buckets_.find(request.tenant());
  if (!has_quota(request.quota()) || bucket == buckets_.end()) return {};
  const Duration delay = bucket->second.get_delay(now);
  if (delay == Duration::zero()) return {};
  return make_error(StatusCode::kOutOfRange,
                    "the tenant has used up its quota of {}/s for changes of this zone's records, "
                    "which grow with a volume's segments and snapshots: retry in {} s",
                    format_size(kBytesPerSecond),
                    std::chrono::ceil<std::chrono::seconds>(delay).count());
}

void RecordWriteLimiter::charge_request(const pb::ControllerRequest& request,
                                        const pb::VolumeRecord& volume, FeatureLevel level,
                                        Time now) {
  if (!has_quota(request.quota())) return;
  std::uint64_t size = volume.ByteSizeLong() + kRevisionOverheadBytes;
  if (volume.has_layout()) {
    size += (count_segments(volume.layout(), get_target_size(volume.layout())) - 1) *
            (make_segment_source(volume, level).ByteSizeLong() + kRevisionOverheadBytes);
  }
  size *= kCopiesPerCommit * (request.has_change_snapshot() ? kCommitsPerSnapshotChange : 1);
  const auto [entry, is_new] = buckets_.try_emplace(request.tenant());
  if (is_new) {  // It starts full.
    entry->second.set_rate(kBytesPerSecond, kBytesPerSecond * to_seconds(kBurstDuration),
                           now - kBurstDuration);
  }
  entry->second.consume(static_cast<double>(size), now);
}

}  // namespace bulkhead
