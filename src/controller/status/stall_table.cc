#include "controller/status/stall_table.h"

#include "protocol/timing.h"

namespace bulkhead {
namespace {

// A stalled client repeats its report within 26 s.
constexpr Duration kReportLifetime = std::chrono::seconds(30);

}  // namespace

bool StallTable::apply_report(const pb::VolumeRecord& record, const pb::LocateVolume& report,
                              bool are_members_healthy) {
  const VolumeId id(record.volume_id());
  const bool has_limits = record.iops_limit() != 0 || record.bytes_per_second_limit() != 0;
  const bool may_be_throttled = has_limits && are_members_healthy &&
                                !report.is_primary_unreachable() &&
                                report.wait_cause() != pb::LocateVolume::SEGMENT_CLAIM;
  if (report.wait_ms() == 0 || may_be_throttled) {
    stalls_.erase(id);
    return false;
  }
  const Time now = runtime_.get_time();
  const auto previous = stalls_.find(id);
  const bool is_new = previous == stalls_.end() ||
                      previous->second.reported_at < now - to_duration(report.wait_ms());
  stalls_[id] = {.attachment_number = report.attachment_number(),
                 .started_at = now - to_duration(report.wait_ms()),
                 .reported_at = now,
                 .has_waiting_writer = report.has_waiting_writer(),
                 .is_primary_unreachable = report.is_primary_unreachable(),
                 .were_members_healthy = are_members_healthy,
                 .cause = report.wait_cause()};
  if (!expiry_timer_.is_pending()) remove_expired_stalls();
  return is_new;
}

void StallTable::apply_peer_report(const pb::VolumeRecord& record, pb::LocateVolume report,
                                   bool are_members_healthy) {
  const Stall* stall = find_stall(record, are_members_healthy);
  if (stall != nullptr && stall->cause != pb::LocateVolume::PEER_READ) return;
  if (report.wait_cause() != pb::LocateVolume::PEER_READ) report.clear_wait_ms();
  report.set_attachment_number(record.attachment_number());
  apply_report(record, report, are_members_healthy);
}

const StallTable::Stall* StallTable::find_stall(const pb::VolumeRecord& record,
                                                bool are_members_healthy) const {
  const auto found = stalls_.find(VolumeId(record.volume_id()));
  if (found == stalls_.end()) return nullptr;
  const Stall& stall = found->second;
  // Once the members have recovered, a stall counts only if the client reports it again.
  const bool is_current =
      stall.attachment_number == record.attachment_number() &&
      (stall.cause != pb::LocateVolume::PEER_READ || record.attachment().has_peer()) &&
      runtime_.get_time() - stall.reported_at < kReportLifetime &&
      (stall.were_members_healthy || !are_members_healthy);
  return is_current ? &stall : nullptr;
}

std::vector<VolumeId> StallTable::list_reported_volumes() const {
  std::vector<VolumeId> ids;
  ids.reserve(stalls_.size());
  for (const auto& [id, stall] : stalls_) ids.push_back(id);
  return ids;
}

void StallTable::remove_expired_stalls() {
  const Time now = runtime_.get_time();
  absl::erase_if(stalls_, [&](const auto& entry) {
    return now - entry.second.reported_at >= kReportLifetime;
  });
  if (!stalls_.empty()) expiry_timer_.start(kReportLifetime, [this] { remove_expired_stalls(); });
}

}  // namespace bulkhead
