#include "controller/status/activity_table.h"

#include "protocol/segment_layout.h"
#include "protocol/volume_attributes.h"

namespace bulkhead {
namespace {

// A report takes about 2.5 us of the thread that also answers heartbeats.
constexpr Duration kReportIntervalPerPair = std::chrono::microseconds(10);

}  // namespace

Duration ActivityTable::update_report_interval(std::size_t pair_count) {
  report_interval_ =
      std::max(kActivityInterval, kReportIntervalPerPair * static_cast<Duration::rep>(pair_count));
  return report_interval_;
}

void ActivityTable::apply_report(const pb::VolumeRecord& pair, const pb::PairActivity& report) {
  const VolumeId id(pair.volume_id());
  // The store counts whole chunks, and the last one may end beyond the pair.
  const std::uint64_t stored_bytes = std::min(report.stored_bytes(), pair.size_bytes());
  if (is_soft_deleted(pair)) {
    soft_deleted_bytes_[id] = stored_bytes;
    return;
  }
  const auto [entry, is_new] = stored_bytes_.try_emplace(id, 0);
  TenantTotals& totals = tenants_[pair.tenant()];
  totals.pair_count += is_new ? 1 : 0;
  totals.stored_bytes += stored_bytes - std::exchange(entry->second, stored_bytes);
  if (report.has_rates()) {
    active_pairs_[id] = {get_owner_id(pair), report.rates(), runtime_.get_time()};
  } else {
    active_pairs_.erase(id);
  }
}

void ActivityTable::update_pair(const pb::VolumeRecord& pair) {
  const VolumeId id(pair.volume_id());
  if (pair.is_deleted()) {
    soft_deleted_bytes_.erase(id);
    erase_pair(pair);
  } else if (is_soft_deleted(pair)) {
    if (const auto stored_bytes = find_stored_bytes(id)) soft_deleted_bytes_[id] = *stored_bytes;
    erase_pair(pair);
  } else if (const auto entry = soft_deleted_bytes_.extract(id)) {
    pb::PairActivity report;
    report.set_stored_bytes(entry.mapped());
    apply_report(pair, report);
  }
}

void ActivityTable::erase_pair(const pb::VolumeRecord& pair) {
  const auto entry = stored_bytes_.extract(VolumeId(pair.volume_id()));
  if (entry.empty()) return;
  active_pairs_.erase(entry.key());
  TenantTotals& totals = tenants_.at(pair.tenant());
  totals.stored_bytes -= entry.mapped();
  if (--totals.pair_count == 0) tenants_.erase(pair.tenant());
}

std::optional<std::uint64_t> ActivityTable::find_stored_bytes(VolumeId pair_id) const {
  const auto entry = stored_bytes_.find(pair_id);
  return entry != stored_bytes_.end() ? std::optional(entry->second) : std::nullopt;
}

ActivityTable::TenantTotals ActivityTable::get_tenant_totals(const std::string& tenant) const {
  const auto entry = tenants_.find(tenant);
  return entry != tenants_.end() ? entry->second : TenantTotals();
}

const ActivityTable::ActivePair* ActivityTable::find_active_pair(VolumeId pair_id) const {
  const auto entry = active_pairs_.find(pair_id);
  const bool is_current =
      entry != active_pairs_.end() && entry->second.reported_at > get_oldest_current_time();
  return is_current ? &entry->second : nullptr;
}

void ActivityTable::visit_active_pairs(absl::FunctionRef<void(const ActivePair&)> visit) const {
  const Time oldest = get_oldest_current_time();
  for (const auto& [id, pair] : active_pairs_) {
    if (pair.reported_at > oldest) visit(pair);
  }
}

}  // namespace bulkhead
