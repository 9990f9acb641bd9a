#include "server/space_reporter.h"

#include "protocol/timing.h"
#include "protocol/volume_attributes.h"

namespace bulkhead {
namespace {

constexpr int kMaxReportedFetchCount = 64;

}  // namespace

void SpaceReporter::restart_session() {
  sent_extra_bytes_.clear();
  next_report_at_ = Time::min();
}

void SpaceReporter::fill_heartbeat(pb::Heartbeat& heartbeat) {
  const Time now = runtime_.get_time();
  if (now < next_report_at_) return;
  next_report_at_ = now + kReportInterval;
  std::uint64_t member_bytes = 0;
  std::vector<PairId> deleted_ids;
  std::uint64_t separate_bytes = 0;  // What purging each of those alone would free.
  ExtraBytes extra_bytes;
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    if (!replica.is_member()) continue;
    const StoredReplica& stored = replica.get_stored();
    const std::uint64_t size = get_provisioned_size(stored.size, stored.is_reserved);
    const std::uint64_t releasable_bytes =
        store_.compute_releasable_bytes({&id, 1}) + stored.get_overcommitted_bytes();
    member_bytes += size;
    if (releasable_bytes != size)
      extra_bytes[id] = static_cast<std::int64_t>(releasable_bytes - size);
    if (!is_soft_deleted(replica.get_config())) continue;
    deleted_ids.push_back(id);
    separate_bytes += releasable_bytes;
  }
  pb::SpaceReport& report = *heartbeat.mutable_space();
  report.set_unrecorded_bytes(
      std::max(replicas_.get_space().compute_reported_bytes(), member_bytes) - member_bytes);
  report.set_shared_purgeable_bytes(
      std::max(store_.compute_releasable_bytes(deleted_ids), separate_bytes) - separate_bytes);
  report.set_committed_bytes(replicas_.get_space().compute_stored_bytes());
  report.set_overcommit_ratio(replicas_.get_space().get_overcommit_ratio());
  report.set_lacking_bytes(space_.compute_lacking_bytes());
  for (const PairId id : space_.get_blocked_fetch_ids()) {
    if (report.blocked_fetch_ids_size() == kMaxReportedFetchCount) break;
    report.add_blocked_fetch_ids(id);
  }
  add_changed_members(std::move(extra_bytes), report);
}

void SpaceReporter::add_changed_members(ExtraBytes extra_bytes, pb::SpaceReport& report) {
  const auto add_member = [&](PairId id, std::int64_t byte_count) {
    pb::SpaceReport::Member& member = *report.add_changed_members();
    member.set_volume_id(id);
    member.set_extra_releasable_bytes(byte_count);
  };
  for (const auto& [id, byte_count] : extra_bytes) {
    const auto sent = sent_extra_bytes_.extract(id);
    if (!sent || sent.mapped() != byte_count) add_member(id, byte_count);
  }
  for (const auto& [id, byte_count] : sent_extra_bytes_) add_member(id, 0);
  sent_extra_bytes_ = std::move(extra_bytes);
}

}  // namespace bulkhead
