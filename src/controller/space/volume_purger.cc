#include "controller/space/volume_purger.h"

#include <spdlog/spdlog.h>

#include "common/volume_id.h"
#include "controller/space/space_ledger.h"
#include "controller/state/completion_counter.h"
#include "controller/volumes/kept_copies.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/recovery_reserve.h"
#include "protocol/snapshot_space_limits.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

constexpr Duration kPurgeScanInterval = std::chrono::milliseconds(500);
// A new leader's clock may be wrong until it is synchronized, and so may its predecessor's have
// been.
constexpr Duration kFirstExpiryDelay = std::chrono::minutes(15);
// A live volume has one copy for this long before a deleted volume of its spread group gives way.
constexpr Duration kMaxDegradedWait = std::chrono::minutes(1);
constexpr std::size_t kMaxExpiriesPerScan = 64;
constexpr std::uint32_t kPolledEntryCount = 256;
// A waiting write is one of many, so this part of its node's capacity is purged ahead for the rest.
constexpr std::uint64_t kWritePurgeDivisor = 100;
constexpr Duration kRoomPollInterval = std::chrono::milliseconds(20);
// The shards of a disk take two steps of their pool to learn of each other's deletions.
constexpr Duration kPoolSettlingTime = std::chrono::milliseconds(200);
// Longer than the interval at which a member retries an allocation.
constexpr Duration kMemberRetryTime = std::chrono::milliseconds(1500);

}  // namespace

VolumePurger::VolumePurger(Runtime& runtime, Network& network, LeaderOptions placement,
                           ZoneState& zone, NodeService& nodes, ConfigManager& configs)
    : runtime_(runtime),
      zone_(zone),
      nodes_(nodes),
      configs_(configs),
      placement_(runtime, network, std::move(placement)),
      timer_(runtime) {
  configs.add_observer(scope_.wrap(std::bind_front(&VolumePurger::update_volume, this)));
  schedule_scan(kPurgeScanInterval);
}

void VolumePurger::update_volume(const pb::VolumeRecord& record) {
  if (record.is_deleted()) {
    for (const std::uint64_t id : {record.primary_node_id(), record.mirror_node_id()})
      purge_times_[NodeId(id)] = runtime_.get_time();
  }
  const auto request = room_requests_.find(VolumeId(record.volume_id()));
  if (request != room_requests_.end() && request->second.is_for_revert &&
      find_operation(record, pb::VolumeOperation::kRevert) == nullptr) {
    room_requests_.erase(request);
  }
}

// A node may have missed a tombstone of an earlier leader.
bool VolumePurger::has_applied_purges(NodeId node_id, Time time) const {
  const auto is_synchronized = [&](NodeId id) {
    const auto purge = purge_times_.find(id);
    const Time purged_at = purge != purge_times_.end() ? purge->second : started_at_;
    return !zone_.nodes.is_in_service(id) ||
           nodes_.get_channel(id).get_synchronized_at() > std::min(purged_at, time);
  };
  const NodeState* node = zone_.nodes.find(node_id);
  return node == nullptr ||
         std::ranges::all_of(list_pool_ids(node_id, node->record.description()), is_synchronized);
}

// A disk's other shards may not have deleted the replicas that were purged for the allocation, and
// the member then retries it only after a delay. Later purges do not extend the wait.
bool VolumePurger::is_refusal_final(Refusal& refusal, const std::vector<NodeId>& node_ids) const {
  const Time now = runtime_.get_time();
  const bool is_first = !refusal.first_refused_at;
  if (is_first) refusal = {now, settles_at_ + kMemberRetryTime};
  for (const NodeId id : node_ids) {
    if (zone_.nodes.get_node(id).record.description().pool_node_ids_size() > 1 &&
        (is_first || !has_applied_purges(id, *refusal.first_refused_at))) {
      refusal.final_at = std::max(refusal.final_at, now + kMemberRetryTime);
    }
  }
  return now >= refusal.final_at;
}

// A server that has not reported to a rebuild may know of an undelete.
bool VolumePurger::has_candidates() const {
  return !zone_.volumes.get_soft_deleted_volumes().empty() && !zone_.may_lack_volumes();
}

PurgeSelector VolumePurger::make_selector(bool counts_reservations) const {
  PurgeSelector selector(zone_, excluded_servers_, get_zone_ratio());
  if (counts_reservations || polled_at_ >= settles_at_)
    selector.limit_free_space(status_, counts_reservations);
  return selector;
}

void VolumePurger::purge_volumes(const std::set<VolumeId>& ids, const char* reason,
                                 Callback on_done) {
  CompletionCounter purges(std::move(on_done));
  const std::set<VolumeId> kept_ids = list_volumes_with_kept_writes(zone_);
  for (const VolumeId id : ids) {
    if (kept_ids.contains(id)) continue;
    configs_.run_when_idle(id, [this, id, reason, count_down = purges.add_callback()]() mutable {
      const pb::VolumeRecord* current = zone_.volumes.find(id);
      if (current == nullptr || !is_purgeable(*current)) return count_down();
      if (may_have_unreported_writes(zone_, *current)) return count_down();
      spdlog::info("purging deleted volume {}: {}", format_volume_id(id), reason);
      pb::VolumeRecord record = *current;
      record.set_is_deleted(true);
      record.clear_operations();
      configs_.commit_record(std::move(record), RecordWriter::Priority::kRequest,
                             [this, count_down = std::move(count_down)]() mutable {
                               record_deletion();
                               count_down();
                             });
    });
  }
  purges.finish();
}

// A restarted server reports the ratio 1 until its first grants.
bool VolumePurger::is_shortage_reliable(NodeId node_id) const {
  const auto space = zone_.snapshot_usages.get_node_spaces().get_node_space(node_id);
  return zone_.feature_level < FeatureLevel::kLevel4 || zone_ratio_ == 1 ||
         space.overcommit_ratio > 1 || space.is_physically_limited.value_or(false);
}

bool VolumePurger::has_live_member(const std::string& server_name) const {
  return std::ranges::any_of(zone_.nodes.list_server_nodes(server_name), [this](NodeId id) {
    const VolumeTable::NodeUsage& usage = zone_.volumes.get_node_usage(id);
    return usage.allocated_bytes > usage.soft_deleted_bytes;
  });
}

std::set<NodeId> VolumePurger::list_member_ids(const pb::VolumeRecord& volume) const {
  std::set<NodeId> node_ids;
  for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, volume))
    node_ids.insert({NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())});
  return node_ids;
}

bool VolumePurger::make_room_for_snapshot(const pb::VolumeRecord& volume) {
  if (is_making_room(VolumeId(volume.volume_id()))) return true;
  if (!has_candidates()) return false;
  const std::set<NodeId> node_ids = list_member_ids(volume);
  PurgeSelector selector(zone_, node_ids, get_zone_ratio());
  selector.set_volume(volume);
  std::vector<NodeId> lacking_ids;
  for (const NodeId id : node_ids) {
    const std::size_t selected_count = selector.get_selected_ids().size();
    if (!selector.keep_free(id, kSnapshotRefusalPercent)) return false;
    if (selector.get_selected_ids().size() > selected_count) lacking_ids.push_back(id);
  }
  // Writes go on pinning space until the snapshot is cut.
  for (const NodeId id : lacking_ids) selector.keep_free(id, kLowSpacePercent);
  return start_room_request(volume, selector, /*is_for_revert=*/false);
}

bool VolumePurger::make_room_for_revert(const pb::VolumeRecord& volume) {
  if (is_making_room(VolumeId(volume.volume_id()))) return true;
  if (!has_candidates()) return false;
  PurgeSelector selector(zone_, list_member_ids(volume), get_zone_ratio());
  selector.set_volume(volume);
  for (const pb::VolumeRecord* pair : list_pairs(zone_.volumes, volume)) {
    for (const NodeId id : {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())}) {
      const pb::SnapshotReport& report =
          zone_.snapshots.get_report(VolumeId(pair->volume_id()), id);
      if (!selector.release_bytes(id, report.revert_lacking_bytes())) return false;
    }
  }
  return start_room_request(volume, selector, /*is_for_revert=*/true);
}

bool VolumePurger::start_room_request(const pb::VolumeRecord& volume, const PurgeSelector& selector,
                                      bool is_for_revert) {
  if (selector.get_selected_ids().empty()) return false;
  const std::set<NodeId> node_ids = list_member_ids(volume);
  // The caller waits for the ratio only while placement answers.
  if (!std::ranges::all_of(node_ids, std::bind_front(&VolumePurger::is_shortage_reliable, this)))
    return !has_poll_failed_;
  const VolumeId id(volume.volume_id());
  RoomRequest& request = room_requests_.try_emplace(id, runtime_).first->second;
  request.is_for_revert = is_for_revert;
  request.node_ids = node_ids;
  purge_volumes(selector.get_selected_ids(),
                is_for_revert ? "a revert needs its space" : "a snapshot needs its space",
                scope_.wrap([this, id] { poll_room_request(id, runtime_.get_time()); }));
  return true;
}

void VolumePurger::poll_room_request(VolumeId id, Time purged_at) {
  const auto entry = room_requests_.find(id);
  if (entry == room_requests_.end()) return;
  RoomRequest& request = entry->second;
  // A member that is down is replaced, or learns of the purges before it serves again.
  const auto is_ready = [&](NodeId node_id) {
    return zone_.nodes.find(node_id)->liveness == Liveness::kDown ||
           has_applied_purges(node_id, purged_at);
  };
  if (!std::ranges::all_of(request.node_ids, is_ready)) {
    return request.timer.start(kRoomPollInterval,
                               [this, id, purged_at] { poll_room_request(id, purged_at); });
  }
  // The refusal of a revert that was checked before the purges must not cause further ones.
  request.timer.start(request.is_for_revert ? kSpaceSettlingTime : kPoolSettlingTime,
                      [this, id] { room_requests_.erase(id); });
}

void VolumePurger::enforce_count_limit(const std::string& tenant, const pb::Quota& quota) {
  const auto& volumes = zone_.volumes.get_tenant_usage(tenant).soft_deleted_volumes;
  const std::uint64_t limit = std::max(TombstoneCollector::kMaxRecentCount, quota.volume_count());
  std::set<VolumeId> ids;
  for (auto entry = volumes.begin();
       volumes.size() > limit + ids.size() && ids.size() < kMaxExpiriesPerScan; ++entry)
    ids.insert(entry->second);
  std::erase_if(
      ids, [this](VolumeId id) { return !zone_.have_members_reported(*zone_.volumes.find(id)); });
  if (!ids.empty() && has_candidates()) purge_volumes(ids, "its tenant has too many", [] {});
}

void VolumePurger::schedule_scan(Duration delay) {
  timer_.start(delay, [this] {
    if (!has_candidates()) {
      status_.Clear();
      zone_ratio_.reset();
      has_poll_failed_ = false;
      return schedule_scan(kPurgeScanInterval);
    }
    purge_expired_volumes();
    poll_recovery();
  });
}

void VolumePurger::purge_expired_volumes() {
  if (runtime_.get_time() - started_at_ < kFirstExpiryDelay) return;
  const WallTime now = std::min(runtime_.get_wall_time(), get_unstepped_time());
  const std::set<VolumeId> kept_ids = list_volumes_with_kept_writes(zone_);
  std::set<VolumeId> ids;
  for (const auto& [time, id] : zone_.volumes.get_soft_deleted_volumes()) {
    if (WallTime(std::chrono::microseconds(time)) + kUndeletePeriod > now ||
        ids.size() == kMaxExpiriesPerScan)
      break;
    if (is_purgeable(*zone_.volumes.find(id)) && !configs_.is_changing(id) &&
        !kept_ids.contains(id) && !may_have_unreported_writes(zone_, *zone_.volumes.find(id)) &&
        zone_.have_members_reported(*zone_.volumes.find(id)))
      ids.insert(id);
  }
  purge_volumes(ids, "it has expired", [] {});
}

void VolumePurger::poll_recovery() {
  pb::PlacementRequest request;
  request.mutable_get_recovery_status()->set_entry_limit(kPolledEntryCount);
  request.mutable_get_recovery_status()->set_includes_free_space(true);
  placement_.call(std::move(request), std::chrono::seconds(2),
                  [this, sent_at = runtime_.get_time()](const Result<pb::PlacementReply>& reply) {
                    status_ = reply.ok() ? reply->recovery_status() : pb::RecoveryStatus();
                    polled_at_ = sent_at;
                    has_poll_failed_ = !reply.ok();
                    if (reply.ok()) {
                      zone_ratio_ = to_overcommit_ratio(status_.settings().overcommit_ratio());
                      excluded_servers_.clear();
                      draining_servers_.clear();
                    }
                    for (const pb::ServerCondition& server : status_.servers()) {
                      if (server.mode() != pb::SetServerMode::IN_SERVICE)
                        excluded_servers_.insert(server.server_name());
                      if (server.mode() == pb::SetServerMode::DRAINING)
                        draining_servers_.insert(server.server_name());
                    }
                    purge_for_waiters();
                  });
}

void VolumePurger::purge_for_waiters() {
  if (!has_candidates()) return schedule_scan(kPurgeScanInterval);
  PurgeSelector selector = make_selector();
  select_for_copies(selector, /*is_for_deleted_volumes=*/false);
  select_for_writes(selector);
  select_for_fetches(selector);
  select_for_copies(selector, /*is_for_deleted_volumes=*/true);
  if (selector.get_selected_ids().empty()) return schedule_scan(kPurgeScanInterval);
  purge_volumes(selector.get_selected_ids(), "a copy, a write or a fetch needs its space",
                [this] { schedule_scan(kSpaceSettlingTime + kPurgeScanInterval); });
}

// A write that no purge would admit selects nothing.
void VolumePurger::select_for_writes(PurgeSelector& selector) const {
  selector.set_volume({});
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    const std::uint64_t lacking_bytes =
        zone_.snapshot_usages.get_node_spaces().get_node_space(id).lacking_bytes;
    if (lacking_bytes == 0 || !node.is_up() || !has_applied_purges(id, runtime_.get_time()) ||
        !is_shortage_reliable(id) || !selector.release_bytes(id, lacking_bytes)) {
      continue;
    }
    selector.release_bytes(
        id, std::min(selector.get_purgeable_bytes(id),
                     node.record.description().capacity_bytes() / kWritePurgeDivisor));
  }
}

// A member that could not hold the snapshots even without any deleted volume selects nothing.
// Placement then moves the volume.
void VolumePurger::select_for_fetches(PurgeSelector& selector) const {
  const SnapshotUsageTable& usages = zone_.snapshot_usages;
  for (const auto& [node_id, node] : zone_.nodes.get_nodes()) {
    for (const VolumeId id : usages.get_node_spaces().list_blocked_fetches(node_id)) {
      const pb::VolumeRecord* pair = zone_.volumes.find(id);
      if (pair == nullptr || !is_member(*pair, node_id) || is_soft_deleted(*pair) ||
          !has_applied_purges(node_id, runtime_.get_time()) || !is_shortage_reliable(node_id)) {
        continue;
      }
      std::uint64_t pinned_bytes = 0;
      for (const auto& [holder_id, report] : zone_.snapshots.get_reports(id))
        pinned_bytes = std::max(pinned_bytes, usages.get_pinned_bytes(id, holder_id));
      const std::uint64_t missing_bytes =
          pinned_bytes - std::min(pinned_bytes, usages.get_pinned_bytes(id, node_id));
      selector.set_volume(*pair);
      if (!selector.keep_free(node_id, 0, missing_bytes)) continue;
      // A write that waits for space would delete the partial snapshot.
      selector.keep_free(node_id, kPinningFloorPercent, missing_bytes);
      // The copy may share less than the holder's, so a fetch that seems to fit gets space too.
      selector.release_bytes(node_id, 1);
    }
  }
}

// Whether a server that is down or in maintenance is a member of `pair`, or has room for its copy.
bool VolumePurger::has_absent_target(const pb::VolumeRecord& pair, std::uint64_t size_bytes,
                                     const std::set<std::string_view>& source_racks) const {
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    const std::string& server_name = node.get_member().server_name();
    const pb::NodeDescription& description = node.record.description();
    if ((node.is_up() && !excluded_servers_.contains(server_name)) ||
        !zone_.nodes.is_in_service(id) || draining_servers_.contains(server_name) ||
        source_racks.contains(description.rack())) {
      continue;
    }
    const std::vector<NodeId> pool_ids = list_pool_ids(id, description);
    std::uint64_t needed_bytes = size_bytes;
    for (const NodeId pool_id : pool_ids)
      needed_bytes += zone_.volumes.get_node_usage(pool_id).allocated_bytes;
    if (is_member(pair, id) || needed_bytes <= compute_disk_limit(node, get_zone_ratio()))
      return true;
  }
  return false;
}

void VolumePurger::select_for_copies(PurgeSelector& selector, bool is_for_deleted_volumes) const {
  for (const pb::RecoveryEntry& entry : status_.entries()) {
    const pb::VolumeRecord* pair = zone_.volumes.find(VolumeId(entry.volume_id()));
    if ((entry.reason() != "no_space" && entry.reason() != "space_reserved" &&
         entry.reason() != "spread_group" &&
         (entry.reason() != "making_room" || is_for_deleted_volumes)) ||
        (entry.purpose() != "remirror" && entry.purpose() != "drain") || pair == nullptr ||
        pair->is_deleted() || is_soft_deleted(*pair) != is_for_deleted_volumes) {
      continue;
    }
    const pb::VolumeRecord* volume = zone_.volumes.find(get_owner_id(*pair));
    if (volume == nullptr) continue;
    std::set<std::string_view> source_racks;
    // A drain that a live volume still holds up may never end, and no purge would help it.
    bool is_last_of_drain = false;
    for (const std::uint64_t id : {pair->primary_node_id(), pair->mirror_node_id()}) {
      const NodeState* member = zone_.nodes.find(NodeId(id));
      if (member == nullptr) continue;
      const std::string& server_name = member->get_member().server_name();
      if (server_name == entry.source_server())
        source_racks.insert(member->record.description().rack());
      is_last_of_drain |= is_for_deleted_volumes && draining_servers_.contains(server_name) &&
                          !has_live_member(server_name);
    }
    std::uint64_t size_bytes = get_allocated_size(pair->size_bytes());
    // Only a re-mirror may leave the snapshots behind.
    if (entry.purpose() == "drain") {
      size_bytes =
          std::max(size_bytes, zone_.snapshot_usages.get_node_spaces().get_releasable_bytes(
                                   *pair, NodeId(pair->primary_node_id())));
    }
    // These delay no writer, which would ignore the spread group, so they await a server's return.
    const bool can_wait = is_for_deleted_volumes || entry.purpose() == "drain" ||
                          (entry.reason() == "spread_group" &&
                           entry.degraded_seconds() < to_seconds(kMaxDegradedWait));
    if (can_wait && has_absent_target(*pair, size_bytes, source_racks)) continue;
    selector.set_volume(*volume);
    if (entry.has_thin_bytes() && selector.add_thin_copy(entry.thin_bytes(), source_racks))
      continue;
    // A copy that fits nowhere selects nothing.
    if (!is_for_deleted_volumes) {
      if (selector.add_copy(VolumeId(pair->volume_id()), size_bytes, source_racks) &&
          entry.reason() == "space_reserved") {
        selector.keep_reserve(kWriterReserve, 0);
      }
    } else if (is_last_of_drain) {
      selector.add_deleted_copy(VolumeId(volume->volume_id()), size_bytes, source_racks);
    }
  }
}

}  // namespace bulkhead
