#include "controller/volumes/tombstone_collector.h"

#include "controller/state/etcd_keys.h"
#include "controller/state/record_quota.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

constexpr Duration kTombstoneScanInterval = std::chrono::seconds(2);
constexpr std::size_t kMaxScannedTombstoneCount = 4000;

}  // namespace

TombstoneCollector::TombstoneCollector(Runtime& runtime, ZoneState& zone, NodeService& nodes)
    : runtime_(runtime), zone_(zone), nodes_(nodes), timer_(runtime) {
  for (const VolumeId id : zone_.volumes.get_tombstone_ids())
    add_tombstone(*zone_.volumes.find(id));
  timer_.start(kTombstoneScanInterval, [this] { scan_tombstones(); });
}

void TombstoneCollector::add_tombstone(const pb::VolumeRecord& record) {
  recent_.push_back({VolumeId(record.volume_id()), runtime_.get_time() + kRetention});
  ++get_recent_counts(record)[record.tenant()];
}

TombstoneCollector::CountsByTenant& TombstoneCollector::get_recent_counts(
    const pb::VolumeRecord& record) {
  return get_segment_index(record) == 0 ? recent_counts_by_tenant_
                                        : recent_segment_counts_by_tenant_;
}

Status TombstoneCollector::check_quota(const pb::Quota& quota, const std::string& tenant) const {
  const auto count = recent_counts_by_tenant_.find(tenant);
  const std::uint64_t limit = std::max(kMaxRecentCount, quota.volume_count());
  if (!has_quota(quota) || count == recent_counts_by_tenant_.end() || count->second < limit)
    return {};
  return make_error(StatusCode::kOutOfRange,
                    "the tenant has used up its quota of {} deleted volumes in this zone, in which "
                    "each counts for an hour: wait, or reuse volumes",
                    limit);
}

Status TombstoneCollector::check_segment_quota(const pb::Quota& quota,
                                               const std::string& tenant) const {
  const auto count = recent_segment_counts_by_tenant_.find(tenant);
  if (!has_quota(quota) || count == recent_segment_counts_by_tenant_.end() ||
      count->second < get_segment_limit(quota)) {
    return {};
  }
  return make_error(
      StatusCode::kOutOfRange,
      "the tenant has used up its quota of {} deleted segments in this zone, in which "
      "each counts for an hour: wait, or create the volume without segments",
      get_segment_limit(quota));
}

void TombstoneCollector::scan_tombstones() {
  timer_.start(kTombstoneScanInterval, [this] { scan_tombstones(); });
  const Time now = runtime_.get_time();
  for (std::size_t count = 0;
       count < kMaxScannedTombstoneCount && !recent_.empty() && recent_.front().expires_at <= now;
       ++count, recent_.pop_front()) {
    const pb::VolumeRecord& record = *zone_.volumes.find(recent_.front().id);
    CountsByTenant& counts = get_recent_counts(record);
    if (--counts.at(record.tenant()) == 0) counts.erase(record.tenant());
    expired_.push_back(recent_.front());
  }
  if (expired_.empty()) return;
  const Time synchronized_at = nodes_.get_synchronized_at();
  for (std::size_t count = std::min(expired_.size(), kMaxScannedTombstoneCount); count > 0;
       --count, expired_.pop_front()) {
    const Tombstone tombstone = expired_.front();
    if (is_needed(tombstone, synchronized_at)) {
      expired_.push_back(tombstone);
      continue;
    }
    zone_.writer.write(RecordWriter::Priority::kBulk,
                       {.key = get_volume_key(tombstone.id), .is_delete = true},
                       [this, id = tombstone.id] { zone_.volumes.erase(id); });
  }
}

// A large zone always has a server that is away. It must hold up only the tombstones of its own
// volumes, and of those whose former members no record names. Tenants can add neither at will.
bool TombstoneCollector::is_needed(const Tombstone& tombstone, Time zone_synchronized_at) {
  const pb::VolumeRecord& record = *zone_.volumes.find(tombstone.id);
  if (zone_.volumes.count_segment_records(tombstone.id) > 0) return true;
  if (record.were_replicas_created()) return zone_synchronized_at <= tombstone.expires_at;
  return std::ranges::any_of(
      std::array{NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())},
      [&](NodeId id) {
        return zone_.nodes.is_in_service(id) &&
               nodes_.get_channel(id).get_synchronized_at() <= tombstone.expires_at;
      });
}

}  // namespace bulkhead
