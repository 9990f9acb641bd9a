#include "server/space_reporter.h"

#include "common/saturating.h"
#include "protocol/timing.h"
#include "protocol/volume_attributes.h"

namespace bulkhead {
namespace {

constexpr int kMaxReportedFetchCount = 64;

}  // namespace

void SpaceReporter::restart_session() {
  sent_spaces_.clear();
  next_report_at_ = Time::min();
}

void SpaceReporter::fill_heartbeat(pb::Heartbeat& heartbeat) {
  const Time now = runtime_.get_time();
  if (now < next_report_at_) return;
  next_report_at_ = now + kReportInterval;
  std::uint64_t member_bytes = 0;
  std::vector<PairId> deleted_ids;
  std::uint64_t separate_bytes = 0;  // What purging each of those alone would free.
  MemberSpaces spaces;
  for (const auto& [id, replica] : replicas_.get_replicas()) {
    if (!replica.is_member()) continue;
    const StoredReplica& stored = replica.get_stored();
    const std::uint64_t size = get_provisioned_size(stored.size, stored.is_reserved);
    const std::uint64_t releasable_bytes =
        store_.compute_releasable_bytes({&id, 1}) + stored.get_overcommitted_bytes();
    member_bytes += size;
    if (releasable_bytes != size)
      spaces[id].extra_bytes = static_cast<std::int64_t>(releasable_bytes - size);
    if (!is_soft_deleted(replica.get_config())) continue;
    spaces[id].physical_bytes = subtract_saturating(releasable_bytes + stored.get_committed_bytes(),
                                                    size + store_.compute_trimmed_bytes(id));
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
  report.set_is_physically_limited(!replicas_.get_space().is_provisioning_limited() ||
                                   replicas_.get_space().get_lacking_credit_bytes() > 0);
  report.set_lacking_bytes(space_.compute_lacking_bytes());
  for (const PairId id : space_.get_blocked_fetch_ids()) {
    if (report.blocked_fetch_ids_size() == kMaxReportedFetchCount) break;
    report.add_blocked_fetch_ids(id);
  }
  add_changed_members(std::move(spaces), report);
}

void SpaceReporter::add_changed_members(MemberSpaces spaces, pb::SpaceReport& report) {
  const auto add_member = [&](PairId id, const MemberSpace& space) {
    pb::SpaceReport::Member& member = *report.add_changed_members();
    member.set_volume_id(id);
    member.set_extra_releasable_bytes(space.extra_bytes);
    if (space.physical_bytes) member.set_physical_bytes(*space.physical_bytes);
  };
  for (const auto& [id, space] : spaces) {
    const auto sent = sent_spaces_.extract(id);
    if (!sent || sent.mapped() != space) add_member(id, space);
  }
  for (const auto& [id, space] : sent_spaces_) add_member(id, {});
  sent_spaces_ = std::move(spaces);
}

}  // namespace bulkhead
