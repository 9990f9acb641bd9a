#include "controller/volume_purger.h"

#include <spdlog/spdlog.h>

#include "common/volume_id.h"
#include "controller/completion_counter.h"
#include "controller/segment_rules.h"
#include "protocol/recovery_reserve.h"

namespace bulkhead {
namespace {

constexpr Duration kPurgeScanInterval = std::chrono::milliseconds(500);
// A new leader's clock may be wrong until it is synchronized, and so may its predecessor's have
// been.
constexpr Duration kFirstExpiryDelay = std::chrono::minutes(15);
constexpr std::size_t kMaxExpiriesPerScan = 64;
constexpr std::uint32_t kPolledEntryCount = 256;
// A waiting write is one of many, so this part of its node's capacity is purged ahead for the rest.
constexpr std::uint64_t kWritePurgeDivisor = 100;

}  // namespace

VolumePurger::VolumePurger(Runtime& runtime, Network& network, LeaderOptions placement,
                           ZoneState& zone, ConfigManager& configs)
    : runtime_(runtime),
      zone_(zone),
      configs_(configs),
      placement_(runtime, network, std::move(placement)),
      timer_(runtime) {
  schedule_scan(kPurgeScanInterval);
}

// A server that has not reported to a rebuild may know of an undelete.
bool VolumePurger::has_candidates() const {
  return !zone_.volumes.get_soft_deleted_volumes().empty() && !zone_.may_lack_volumes();
}

PurgeSelector VolumePurger::make_selector(bool counts_reservations) const {
  PurgeSelector selector(zone_, excluded_servers_);
  if (counts_reservations || polled_at_ >= settles_at_)
    selector.limit_free_space(status_, counts_reservations);
  return selector;
}

void VolumePurger::purge_volumes(const std::set<VolumeId>& ids, const char* reason,
                                 Callback on_done) {
  CompletionCounter purges(std::move(on_done));
  for (const VolumeId id : ids) {
    configs_.run_when_idle(id, [this, id, reason, count_down = purges.add_callback()]() mutable {
      const pb::VolumeRecord* current = zone_.volumes.find(id);
      if (current == nullptr || !is_purgeable(*current)) return count_down();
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

void VolumePurger::enforce_count_limit(const std::string& tenant, const pb::Quota& quota) {
  const auto& volumes = zone_.volumes.get_tenant_usage(tenant).soft_deleted_volumes;
  const std::uint64_t limit = std::max(TombstoneCollector::kMaxRecentCount, quota.volume_count());
  std::set<VolumeId> ids;
  for (auto entry = volumes.begin();
       volumes.size() > limit + ids.size() && ids.size() < kMaxExpiriesPerScan; ++entry)
    ids.insert(entry->second);
  if (!ids.empty() && has_candidates()) purge_volumes(ids, "its tenant has too many", [] {});
}

void VolumePurger::schedule_scan(Duration delay) {
  timer_.start(delay, [this] {
    if (!has_candidates()) {
      status_.Clear();
      return schedule_scan(kPurgeScanInterval);
    }
    purge_expired_volumes();
    poll_recovery();
  });
}

void VolumePurger::purge_expired_volumes() {
  if (runtime_.get_time() - started_at_ < kFirstExpiryDelay) return;
  const WallTime now = std::min(runtime_.get_wall_time(), get_unstepped_time());
  std::set<VolumeId> ids;
  for (const auto& [time, id] : zone_.volumes.get_soft_deleted_volumes()) {
    if (WallTime(std::chrono::microseconds(time)) + kUndeletePeriod > now ||
        ids.size() == kMaxExpiriesPerScan)
      break;
    if (is_purgeable(*zone_.volumes.find(id)) && !configs_.is_changing(id)) ids.insert(id);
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
                    if (reply.ok()) {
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
  select_for_copies(selector, /*is_for_deleted_volumes=*/true);
  if (selector.get_selected_ids().empty()) return schedule_scan(kPurgeScanInterval);
  purge_volumes(selector.get_selected_ids(), "a copy or a write needs its space",
                [this] { schedule_scan(kSpaceSettlingTime + kPurgeScanInterval); });
}

// A write that no purge would admit selects nothing.
void VolumePurger::select_for_writes(PurgeSelector& selector) const {
  selector.set_volume({});
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    const std::uint64_t lacking_bytes =
        zone_.snapshot_usages.get_node_spaces().get_node_space(id).lacking_bytes;
    if (lacking_bytes == 0 || !node.is_up() || !selector.release_bytes(id, lacking_bytes)) continue;
    selector.release_bytes(
        id, std::min(selector.get_purgeable_bytes(id),
                     node.record.description().capacity_bytes() / kWritePurgeDivisor));
  }
}

void VolumePurger::select_for_copies(PurgeSelector& selector, bool is_for_deleted_volumes) const {
  for (const pb::RecoveryEntry& entry : status_.entries()) {
    const pb::VolumeRecord* pair = zone_.volumes.find(VolumeId(entry.volume_id()));
    if ((entry.reason() != "no_space" && entry.reason() != "space_reserved") ||
        (entry.purpose() != "remirror" && entry.purpose() != "drain") || pair == nullptr ||
        pair->is_deleted() || is_soft_deleted(*pair) != is_for_deleted_volumes) {
      continue;
    }
    const pb::VolumeRecord* volume = zone_.volumes.find(get_owner_id(*pair));
    if (volume == nullptr) continue;
    std::set<std::string_view> source_racks;
    bool is_drained = false;
    for (const std::uint64_t id : {pair->primary_node_id(), pair->mirror_node_id()}) {
      const NodeState* member = zone_.nodes.find(NodeId(id));
      if (member == nullptr) continue;
      const std::string& server_name = member->get_member().server_name();
      if (server_name == entry.source_server())
        source_racks.insert(member->record.description().rack());
      is_drained |= draining_servers_.contains(server_name);
    }
    std::uint64_t size_bytes = get_allocated_size(pair->size_bytes());
    // Only a re-mirror may leave the snapshots behind.
    if (entry.purpose() == "drain") {
      size_bytes =
          std::max(size_bytes, zone_.snapshot_usages.get_node_spaces().get_releasable_bytes(
                                   *pair, NodeId(pair->primary_node_id())));
    }
    selector.set_volume(*volume);
    // A copy that fits nowhere selects nothing. A deleted volume may wait for a server's return.
    if (!is_for_deleted_volumes) {
      if (selector.add_copy(VolumeId(pair->volume_id()), size_bytes, source_racks) &&
          entry.reason() == "space_reserved") {
        selector.keep_reserve(kWriterReserve, 0);
      }
    } else if (is_drained) {
      selector.add_deleted_copy(VolumeId(volume->volume_id()), size_bytes, source_racks);
    }
  }
}

}  // namespace bulkhead
