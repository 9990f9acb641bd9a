#include "server/snapshot_reporter.h"

namespace bulkhead {
namespace {

constexpr Duration kSnapshotUsageInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMaxSnapshotReportBytes = 256 * kKiB;  // In one heartbeat.

}  // namespace

std::optional<pb::SnapshotReport> SnapshotReporter::describe_pair(PairId id) const {
  const SnapshotIndex& index = replicas_.get_snapshots();
  const Replica* replica = replicas_.find_replica(id);
  // A rebuilt catalog awaits the members' reports, also if they hold no snapshot.
  const bool has_had_snapshots =
      replica != nullptr && (replica->get_record().has_snapshot_progress() ||
                             replica->get_config().has_snapshot_summary());
  // So does a clone's create, also from a member that has received a copy instead of the origin.
  const bool is_awaited =
      has_had_snapshots || (replica != nullptr && replica->get_config().has_origin() &&
                            !replica->get_config().were_replicas_created());
  if (!is_awaited && index.get_snapshots(id).empty() && index.get_origin_cut_id(id) == 0)
    return std::nullopt;
  pb::SnapshotReport report;
  report.set_volume_id(id);
  if (replica == nullptr) {  // It is a staged origin.
    const std::vector<std::uint64_t> cut_ids = index.list_cut_ids(id, /*includes_damaged=*/false);
    if (cut_ids.empty()) return std::nullopt;
    report.set_origin_cut_id(cut_ids.front());
    return report;
  }
  report.set_origin_cut_id(index.get_origin_cut_id(id));
  for (const auto& [snapshot_id, snapshot] : index.get_snapshots(id))
    *report.add_snapshots() = snapshot;
  if (replica != nullptr && replicas_.get_trust().is_trusted(*replica)) {
    report.set_member_epoch(replica->get_epoch());
    *report.mutable_progress() = replica->get_record().snapshot_progress();
    report.set_snapshot_refusal(replica->get_snapshot_refusal());
    report.set_revert_lacking_bytes(space_.get_revert_lacking_bytes(id));
  }
  return report;
}

void SnapshotReporter::update_replica(PairId id) {
  if (std::optional<pb::SnapshotReport> report = describe_pair(id)) {
    if (reports_[id].SerializeAsString() == report->SerializeAsString()) return;
    queue_report(reports_[id] = *std::move(report));
    sent_usages_.try_emplace(id);
  } else if (reports_.erase(id) != 0) {
    pb::SnapshotReport withdrawal;
    withdrawal.set_volume_id(id);
    queue_report(std::move(withdrawal));
  }
}

void SnapshotReporter::queue_report(pb::SnapshotReport report) {
  store_.flush([this, report = std::move(report)] {
    unsent_reports_[PairId(report.volume_id())] = report;
    request_heartbeat_();
  });
}

// The controller answers each report with a plan.
void SnapshotReporter::restart_session() {
  for (auto& [id, replica] : replicas_.get_replicas()) {
    for (auto& [snapshot_id, is_current] : replica.get_planned_snapshots()) is_current = false;
  }
  for (const auto& [id, report] : reports_) queue_report(report);
  for (auto& [id, usage] : sent_usages_) usage.Clear();
  next_usage_at_ = Time::min();
}

void SnapshotReporter::fill_heartbeat(pb::Heartbeat& heartbeat) {
  for (std::size_t size = 0; !unsent_reports_.empty() && size < kMaxSnapshotReportBytes;) {
    pb::SnapshotReport& report = *heartbeat.add_snapshot_reports();
    report = std::move(unsent_reports_.extract(unsent_reports_.begin()).mapped());
    size += report.ByteSizeLong();
  }
  if (const Time now = runtime_.get_time(); now >= next_usage_at_) {
    next_usage_at_ = now + kSnapshotUsageInterval;
    add_usages(heartbeat);
  }
}

void SnapshotReporter::add_usages(pb::Heartbeat& heartbeat) {
  const absl::btree_set<PairId> waiting_ids = credits_.list_waiting_ids();
  for (const PairId id : waiting_ids) sent_usages_.try_emplace(id);
  // Without snapshots, a retained image on either member may pin the space.
  const std::vector<PairId> pinning_ids = space_.list_waiting_ids();
  for (const PairId id : pinning_ids) sent_usages_.try_emplace(id);
  for (auto& [id, usage] : sent_usages_) {
    pb::SnapshotUsage current;
    current.set_is_waiting_for_credit(waiting_ids.contains(id));
    current.set_is_waiting_for_space(space_.is_waiting_for_space(id));
    if (reports_.contains(id) && replicas_.find_replica(id) != nullptr) {
      const SnapshotSizes sizes = store_.compute_snapshot_sizes(id);
      current.set_pinned_bytes(sizes.copy_pinned_bytes);
      // A snapshot that is being fetched still has the chunks of its base.
      if (std::ranges::none_of(reports_.at(id).snapshots(), &pb::HeldSnapshot::is_partial))
        current.set_held_bytes(sizes.held_bytes);
      current.set_unshared_bytes(sizes.unshared_bytes);
    }
    if (usage.SerializeAsString() == current.SerializeAsString()) continue;
    usage = current;
    current.set_volume_id(id);
    *heartbeat.add_snapshot_usages() = std::move(current);
  }
  std::erase_if(sent_usages_, [&](const auto& entry) {
    return !reports_.contains(entry.first) && !waiting_ids.contains(entry.first) &&
           !entry.second.is_waiting_for_space();
  });
}

}  // namespace bulkhead
