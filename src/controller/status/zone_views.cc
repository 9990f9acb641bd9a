#include "controller/status/zone_views.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/volume_id.h"
#include "controller/nodes/awaited_servers.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/state/zone_revision.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_policy.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/credit_limits.h"
#include "protocol/volume_operation.h"
#include "protocol/wait_cause.h"

namespace bulkhead {
namespace {

std::pair<const NodeState&, const NodeState&> get_members(const ZoneState& zone,
                                                          const pb::VolumeRecord& record) {
  static const NodeState kUnknownNode;
  const NodeState* primary = zone.nodes.find(NodeId(record.primary_node_id()));
  const NodeState* mirror = zone.nodes.find(NodeId(record.mirror_node_id()));
  return {primary != nullptr ? *primary : kUnknownNode, mirror != nullptr ? *mirror : kUnknownNode};
}

// Agrees with get_health(), but reads no record. After a takeover every volume is affected, and
// reading 1.4 million records would cost the leader its term.
void count_volumes_by_health(const ZoneState& zone, pb::ZoneStatus& status) {
  constexpr std::uint8_t kMemberCount = 2;
  std::size_t replica_count = 0;
  for (const auto& [id, node] : zone.nodes.get_nodes()) {
    replica_count +=
        node.is_up() ? node.conditions.size() : zone.volumes.get_node_usage(id).volume_ids.size();
  }
  // Has an entry for each pair that is not healthy.
  absl::flat_hash_map<VolumeId, std::uint8_t> unusable_member_counts;
  unusable_member_counts.reserve(
      std::min<std::size_t>(replica_count, zone.volumes.get_record_count()));
  for (const VolumeId id : zone.volumes.get_unconfirmed_ids())
    unusable_member_counts[id] = kMemberCount;
  for (const auto& [node_id, node] : zone.nodes.get_nodes()) {
    const auto& volume_ids = zone.volumes.get_node_usage(node_id).volume_ids;
    if (!node.is_up()) {
      for (const VolumeId id : volume_ids) ++unusable_member_counts[id];
      continue;
    }
    for (const auto& [id, state] : node.conditions) {
      if (!volume_ids.contains(id)) continue;
      unusable_member_counts[id] += is_usable_state(state) ? 0 : 1;
    }
  }
  absl::flat_hash_set<VolumeId> stalled_ids;
  for (const VolumeId id : zone.stalls.list_reported_volumes()) {
    const pb::VolumeRecord* record = zone.volumes.find(id);
    const bool is_healthy = !unusable_member_counts.contains(id);
    if (record == nullptr || zone.stalls.find_stall(*record, is_healthy) == nullptr) continue;
    stalled_ids.insert(get_owner_id(*record));
    unusable_member_counts.try_emplace(id);
  }
  status.set_stalled_count(stalled_ids.size());

  // A segmented volume counts once, with its worst segment.
  absl::flat_hash_map<VolumeId, std::uint8_t> worst_counts;
  absl::erase_if(unusable_member_counts, [&](const auto& entry) {
    const VolumeId owner_id = zone.volumes.get_owner_id(entry.first);
    if (owner_id == entry.first) return false;
    worst_counts[owner_id] = std::max(worst_counts[owner_id], entry.second);
    return true;
  });
  for (const VolumeId id : zone.volumes.list_incomplete_volumes()) worst_counts[id] = kMemberCount;
  for (const auto& [id, count] : worst_counts) {
    if (const auto* record = zone.volumes.find(id); record == nullptr || record->is_deleted())
      continue;
    unusable_member_counts[id] = std::max(unusable_member_counts[id], count);
  }
  for (const auto& [time, id] : zone.volumes.get_soft_deleted_volumes())
    unusable_member_counts.erase(id);
  status.set_unavailable_count(std::ranges::count_if(
      unusable_member_counts, [](const auto& entry) { return entry.second >= kMemberCount; }));
  status.set_degraded_count(unusable_member_counts.size() - status.unavailable_count());
  status.set_healthy_count(zone.volumes.get_volume_count() - unusable_member_counts.size());
}

void describe_snapshot_health(const SnapshotHealth& health, pb::ZoneStatus& status) {
  status.set_degraded_snapshot_volume_count(health.degraded_volume_ids.size());
  status.set_unavailable_snapshot_volume_count(health.unavailable_volume_ids.size());
  if (health.unavailable_volume_ids.empty()) return;
  std::vector<VolumeId> recoverable_ids;
  std::vector<VolumeId> other_ids;
  for (const VolumeId id : health.unavailable_volume_ids)
    (health.recoverable_volume_ids.contains(id) ? recoverable_ids : other_ids).push_back(id);
  const auto add_notice = [&](const std::vector<VolumeId>& ids, std::string_view advice) {
    if (ids.empty()) return;
    status.add_notices(
        fmt::format("a snapshot of volume {} is unavailable (affected volumes: {}): {}",
                    format_volume_id(ids.front()), ids.size(), advice));
  };
  add_notice(other_ids,
             "start the servers that are down and keep their disks, or delete the snapshot");
  add_notice(recoverable_ids,
             "a running server still has a copy; keep it running until the members have fetched "
             "the snapshot, and start any server that is down");
}

// A replaced disk is no part of its server, but the replicas that it had still count for the
// server.
void merge_replaced_nodes(std::vector<pb::NodeStatus> replaced_nodes, pb::ZoneStatus& status) {
  if (replaced_nodes.empty()) return;
  absl::flat_hash_map<std::string, pb::NodeStatus*> nodes_by_server;
  for (pb::NodeStatus& node : *status.mutable_nodes()) {
    nodes_by_server.try_emplace(node.description().member().server_name(), &node);
  }
  for (pb::NodeStatus& replaced : replaced_nodes) {
    const auto found = nodes_by_server.find(replaced.description().member().server_name());
    if (found == nodes_by_server.end()) {
      *status.add_nodes() = std::move(replaced);
      continue;
    }
    pb::NodeStatus& node = *found->second;
    node.set_primary_count(node.primary_count() + replaced.primary_count());
    node.set_mirror_count(node.mirror_count() + replaced.mirror_count());
  }
}

void describe_snapshot_usage(const ZoneState& zone, const pb::VolumeRecord& record,
                             pb::Volume& volume) {
  const pb::SnapshotUsage usage = zone.snapshot_usages.get_pair_usage(record);
  volume.set_snapshot_bytes(usage.held_bytes());
  volume.set_is_waiting_for_snapshot_space(usage.is_waiting_for_space() &&
                                           volume.health() == pb::Volume::HEALTHY);
  volume.set_is_waiting_for_disk_space(usage.is_waiting_for_credit() &&
                                       volume.health() == pb::Volume::HEALTHY);
}

// A volume is healthy only if its client makes progress.
void append_wait_cause(pb::LocateVolume::WaitCause cause, pb::Volume& volume) {
  const std::string_view description = describe_wait_cause(cause);
  if (description.empty()) return;
  std::string& reason = *volume.mutable_health_reason();
  reason.append(reason.empty() ? "" : "; ").append(description);
}

void describe_stall(const ZoneState& zone, const pb::VolumeRecord& record, pb::Volume& volume) {
  const bool is_healthy = volume.health() == pb::Volume::HEALTHY;
  const StallTable::Stall* stall = zone.stalls.find_stall(record, is_healthy);
  if (stall == nullptr) return;
  volume.set_client_wait_seconds(to_seconds(zone.stalls.get_wait(*stall)));
  // A claim concerns the whole volume, so describe_claim_wait() reports it.
  if (!is_healthy || stall->cause == pb::LocateVolume::SEGMENT_CLAIM) return;
  volume.set_health(pb::Volume::DEGRADED);
  if (stall->cause == pb::LocateVolume::PEER_READ) {
    return volume.set_health_reason(
        fmt::format("host {} waits for a read, and host {} has the write access; {}",
                    record.attachment().peer().host(), record.attached_host(),
                    describe_wait_cause(stall->cause)));
  }
  if (volume.is_waiting_for_disk_space())
    return volume.set_health_reason("a write waits for space on a member's full disk");
  if (volume.is_waiting_for_snapshot_space())
    return volume.set_health_reason("a write waits for space to keep the data of a snapshot");
  volume.set_health_reason(fmt::format("both servers are up and in sync, but host {} {} primary {}",
                                       record.attached_host(),
                                       stall->is_primary_unreachable ? "cannot reach"
                                       : stall->has_waiting_writer   ? "waits for a write on"
                                                                     : "waits for a read on",
                                       volume.config().primary().server_name()));
  append_wait_cause(stall->cause, volume);
}

void describe_claim_wait(const ZoneState& zone, const pb::VolumeRecord& record,
                         pb::Volume& volume) {
  for (std::uint64_t index = 0; index < count_segments(record.layout()); ++index) {
    const pb::VolumeRecord* pair = zone.volumes.find(get_owner_id(record) + index);
    if (pair == nullptr) continue;
    const auto* stall = zone.stalls.find_stall(*pair, are_members_healthy(zone, *pair));
    if (stall == nullptr || stall->cause != pb::LocateVolume::SEGMENT_CLAIM) continue;
    volume.set_health(std::max(volume.health(), pb::Volume::DEGRADED));
    return append_wait_cause(stall->cause, volume);
  }
}

pb::Volume describe_segment(const ZoneState& zone, const pb::VolumeRecord& volume,
                            std::uint64_t index, ClientRole caller_role) {
  const pb::VolumeRecord* record = zone.volumes.find(get_owner_id(volume) + index);
  if (record != nullptr) return describe_pair(zone, *record, caller_role);
  pb::Volume segment;
  segment.mutable_config()->set_volume_id(volume.volume_id() + index);
  segment.set_health(pb::Volume::UNAVAILABLE);
  segment.set_health_reason(volume.planned_segments().empty()
                                ? "no server has reported it since the zone's records were rebuilt"
                                : "it is being created");
  return segment;
}

void add_rates(const pb::IoRates& rates, pb::IoRates& sum) {
  sum.set_read_iops(sum.read_iops() + rates.read_iops());
  sum.set_write_iops(sum.write_iops() + rates.write_iops());
  sum.set_read_bytes_per_second(sum.read_bytes_per_second() + rates.read_bytes_per_second());
  sum.set_write_bytes_per_second(sum.write_bytes_per_second() + rates.write_bytes_per_second());
  sum.set_read_wait(sum.read_wait() + rates.read_wait());
  sum.set_write_wait(sum.write_wait() + rates.write_wait());
  sum.set_throttled_wait(sum.throttled_wait() + rates.throttled_wait());
}

// Adds what a segment's state means for its volume.
void merge_segment(const pb::Volume& segment, int index, pb::Volume& volume) {
  if (segment.health() > volume.health()) {
    volume.set_health(segment.health());
    volume.set_health_reason(fmt::format("segment {}: {}", index, segment.health_reason()));
  }
  if (segment.has_rates()) add_rates(segment.rates(), *volume.mutable_rates());
  if (!segment.has_used_bytes()) volume.clear_used_bytes();
  if (volume.has_used_bytes()) volume.set_used_bytes(volume.used_bytes() + segment.used_bytes());
  volume.set_is_relayed(volume.is_relayed() || segment.is_relayed());
  volume.set_snapshot_bytes(volume.snapshot_bytes() + segment.snapshot_bytes());
  if (segment.is_waiting_for_snapshot_space()) volume.set_is_waiting_for_snapshot_space(true);
  if (segment.is_waiting_for_disk_space()) volume.set_is_waiting_for_disk_space(true);
  volume.set_bad_block_count(volume.bad_block_count() + segment.bad_block_count());
  volume.set_conflict_count(volume.conflict_count() + segment.conflict_count());
  volume.set_client_wait_seconds(
      std::max(volume.client_wait_seconds(), segment.client_wait_seconds()));
  // A segment serves an ended attachment until it has the volume's change and has fenced it.
  if (!volume.is_attached() && segment.is_attached()) {
    volume.set_is_attached(true);
    volume.set_attached_host(segment.attached_host());
  }
  for (const pb::VolumeOperation& operation : segment.config().operations()) {
    if (operation.has_resize() || find_operation(volume.config(), operation.kind_case())) continue;
    *volume.mutable_config()->add_operations() = operation;
  }
}

pb::VolumeConfig summarize_config(const pb::VolumeConfig& config) {
  pb::VolumeConfig summary;
  summary.set_volume_id(config.volume_id());
  summary.set_epoch(config.epoch());
  summary.mutable_primary()->set_server_name(config.primary().server_name());
  summary.mutable_mirror()->set_server_name(config.mirror().server_name());
  return summary;
}

// A report is older than the records, so just after a cutover it counts the new member a second
// time. It therefore fills at most what the records leave of the server's limit.
void add_reported_space(const ZoneState& zone, pb::ZoneStatus& status) {
  std::map<std::string, std::int64_t> free_bytes_by_server;
  const NodeSpaceTable& spaces = zone.snapshot_usages.get_node_spaces();
  for (pb::NodeStatus& entry : *status.mutable_nodes()) {
    const auto space = spaces.get_node_space(NodeId(entry.description().member().node_id()));
    entry.set_stored_bytes(space.committed_bytes);
    free_bytes_by_server[entry.description().member().server_name()] += static_cast<std::int64_t>(
        get_provisioning_limit(entry.description().capacity_bytes(), space.overcommit_ratio) -
        entry.provisioned_bytes());
  }
  for (pb::NodeStatus& entry : *status.mutable_nodes()) {
    const NodeId id(entry.description().member().node_id());
    std::int64_t& free_bytes = free_bytes_by_server[entry.description().member().server_name()];
    if (free_bytes <= 0 || !zone.nodes.find(id)->is_up()) continue;
    const auto space = spaces.get_node_space(id);
    const std::uint64_t added_bytes =
        std::min<std::uint64_t>(space.unrecorded_bytes.value_or(0), free_bytes);
    free_bytes -= static_cast<std::int64_t>(added_bytes);
    entry.set_provisioned_bytes(entry.provisioned_bytes() + added_bytes);
  }
}

}  // namespace

bool are_members_healthy(const ZoneState& zone, const pb::VolumeRecord& record) {
  const auto [primary, mirror] = get_members(zone, record);
  return get_health(VolumeId(record.volume_id()), primary, mirror) == pb::Volume::HEALTHY;
}

bool is_volume_unavailable(const ZoneState& zone, const pb::VolumeRecord& record) {
  const auto [primary, mirror] = get_members(zone, record);
  return record.is_unconfirmed() ||
         get_health(VolumeId(record.volume_id()), primary, mirror) == pb::Volume::UNAVAILABLE;
}

pb::Volume describe_pair(const ZoneState& zone, const pb::VolumeRecord& record,
                         ClientRole caller_role) {
  pb::Volume volume;
  zone.nodes.fill_config(record, *volume.mutable_config());
  *volume.mutable_config() = make_client_config(std::move(*volume.mutable_config()), caller_role);
  volume.set_name(record.name());
  const auto [primary, mirror] = get_members(zone, record);
  volume.set_health(get_health(VolumeId(record.volume_id()), primary, mirror));
  volume.set_health_reason(
      explain_health(VolumeId(record.volume_id()), primary, mirror, zone.name));
  if (record.is_unconfirmed()) {
    volume.set_health(pb::Volume::UNAVAILABLE);
    volume.set_health_reason(get_message(make_unconfirmed_error(zone, record)));
  }
  describe_snapshot_usage(zone, record, volume);
  describe_stall(zone, record, volume);
  if (const auto size = zone.activity.find_stored_bytes(VolumeId(record.volume_id()))) {
    volume.set_used_bytes(*size);
  }
  if (const auto* pair = zone.activity.find_active_pair(VolumeId(record.volume_id()))) {
    *volume.mutable_rates() = pair->rates;
  }
  volume.set_is_relayed(volume.health() == pb::Volume::HEALTHY &&
                        primary.relayed_ids.contains(VolumeId(record.volume_id())));
  for (const NodeState* member : {&primary, &mirror}) {
    if (const auto found = member->conflict_counts.find(VolumeId(record.volume_id()));
        found != member->conflict_counts.end()) {
      volume.set_conflict_count(std::max(volume.conflict_count(), found->second));
    }
    const auto count = member->bad_block_counts.find(VolumeId(record.volume_id()));
    if (count == member->bad_block_counts.end()) continue;
    volume.set_bad_block_count(std::max(volume.bad_block_count(), count->second));
  }
  volume.set_is_attached(!record.attachment_secret().empty());
  volume.set_attached_host(record.attached_host());
  volume.set_agent_id(get_agent_id(record));
  const pb::VolumeOperation* fence = find_operation(record, pb::VolumeOperation::kFence);
  if (fence != nullptr && !volume.is_attached()) {
    volume.set_is_attached(true);
    volume.set_attached_host(fence->fence().host());
  }
  volume.set_revision(compute_revision(record));
  volume.set_created_unix_seconds(record.created_unix_seconds());
  return volume;
}

pb::Volume describe_volume(const ZoneState& zone, const pb::VolumeRecord& record,
                           ClientRole caller_role) {
  pb::Volume volume = describe_pair(zone, record, caller_role);
  if (!record.has_layout() || record.is_deleted()) return volume;
  const pb::SegmentLayout& layout = record.layout();
  pb::VolumeConfig& config = *volume.mutable_config();
  config.set_size_bytes(layout.volume_size_bytes());
  config.clear_operations();
  if (layout.pending_size_bytes() != 0) {
    config.add_operations()->mutable_resize()->set_size_bytes(layout.pending_size_bytes());
  }
  if (!record.is_unconfirmed()) volume.clear_health();
  volume.clear_bad_block_count();
  volume.clear_conflict_count();
  volume.clear_rates();
  volume.clear_snapshot_bytes();
  volume.set_used_bytes(0);
  for (int index = 0; std::cmp_less(index, count_segments(layout)); ++index) {
    const pb::Volume segment = describe_segment(zone, record, index, caller_role);
    merge_segment(segment, index, volume);
    pb::Volume::Segment& entry = *volume.add_segments();
    entry.set_health(segment.health());
    *entry.mutable_config() =
        caller_role != ClientRole::kNone ? segment.config() : summarize_config(segment.config());
  }
  // A segment that a pending resize adds is not listed, but blocks all calls if it is unconfirmed.
  if (const pb::VolumeRecord* pair = find_unconfirmed_pair(zone.volumes, record);
      pair != nullptr && volume.health() != pb::Volume::UNAVAILABLE) {
    volume.set_health(pb::Volume::UNAVAILABLE);
    volume.set_health_reason(std::string(make_unconfirmed_error(zone, *pair).message()));
  }
  if (volume.client_wait_seconds() > 0) describe_claim_wait(zone, record, volume);
  return volume;
}

std::string explain_retention(const ZoneState& zone, const NodeState& node,
                              std::uint64_t unavailable_count, const SnapshotHealth& snapshots) {
  if (node.record.is_unreported()) {
    return "has not reported since the zone's records were rebuilt, and may hold volumes that they "
           "lack: start it";
  }
  if (const auto& ids = zone.volumes.get_node_usage(node.get_id()).retained_ids; !ids.empty()) {
    return fmt::format(
        "may hold the only good copy of some blocks of volume {}: keep it running until the "
        "members have fetched them",
        format_volume_id(*ids.begin()));
  }
  if (const auto supplied = snapshots.supplied_volume_ids.find(node.get_id());
      supplied != snapshots.supplied_volume_ids.end()) {
    return fmt::format(
        "holds a snapshot of volume {} that a member lacks: {}wait until `bulkhead snapshot list` "
        "shows it as healthy, or delete it",
        format_volume_id(supplied->second), node.is_up() ? "" : "start the server, and ");
  }
  if (const pb::KeptCopy* copy = node.find_former_replica()) {
    return fmt::format(
        "keeps a copy of volume {} that may have data that no member has: if that lasts, "
        "promote or discard the copy",
        format_volume_id(VolumeId(copy->volume_id())));
  }
  if (!node.unknown_ids.empty()) {
    return fmt::format(
        "holds volume {}, of which the zone has no record: stop the server, export the volume if "
        "it is needed, and force the removal",
        format_volume_id(*node.unknown_ids.begin()));
  }
  if (node.record.has_nonmember_replicas()) {
    return "last reported copies that may have data that no member has: start it";
  }
  // It may be a former member, and only a running node can tell which copies it still has.
  if (!node.is_up() && unavailable_count > 0) {
    return fmt::format(
        "is down, and may hold the last copy of one of the zone's {} unavailable volumes: start "
        "it, or recover those volumes first",
        unavailable_count);
  }
  if (!node.is_up() && !snapshots.unavailable_volume_ids.empty()) {
    return fmt::format(
        "is down, and may hold the last copy of an unavailable snapshot of volume {}: start it, or "
        "delete that snapshot",
        format_volume_id(*snapshots.unavailable_volume_ids.begin()));
  }
  if (!node.is_up() && !snapshots.unavailable_deleted_volume_ids.empty()) {
    return fmt::format(
        "is down, and may hold the last copy of the deleted volume {} or of one of its snapshots: "
        "start it, or recover or purge that volume first",
        format_volume_id(*snapshots.unavailable_deleted_volume_ids.begin()));
  }
  return "";
}

pb::ZoneStatus describe_zone(const ZoneState& zone) {
  pb::ZoneStatus status;
  status.set_revision(compute_zone_revision(zone));
  count_volumes_by_health(zone, status);
  const SnapshotHealth snapshots = summarize_snapshot_health(zone);
  describe_snapshot_health(snapshots, status);
  std::vector<pb::NodeStatus> replaced_nodes;
  for (const auto& [id, node] : zone.nodes.get_nodes()) {
    const VolumeTable::NodeUsage& usage = zone.volumes.get_node_usage(id);
    if (!zone.nodes.is_in_service(id) && usage.volume_ids.empty()) continue;
    pb::NodeStatus& entry =
        node.record.is_replaced() ? replaced_nodes.emplace_back() : *status.add_nodes();
    *entry.mutable_description() = node.record.description();
    // Until the first heartbeat of a new process, the liveness is that of its predecessor.
    entry.set_is_up(node.is_up() &&
                    node.record.mark().incarnation() >= node.record.start_incarnation());
    entry.set_is_resigning(node.is_up() && node.is_resigning());
    entry.set_incarnation(node.record.start_incarnation());
    entry.set_primary_count(usage.primary_count);
    entry.set_mirror_count(usage.volume_ids.size() - usage.primary_count);
    entry.set_provisioned_bytes(usage.size_bytes);
    entry.set_retention_reason(
        explain_retention(zone, node, status.unavailable_count(), snapshots));
  }
  add_reported_space(zone, status);
  if (zone.default_layout.segment_size_bytes() != 0)
    *status.mutable_default_layout() = zone.default_layout;
  merge_replaced_nodes(std::move(replaced_nodes), status);
  status.set_feature_level(to_number(zone.feature_level));
  if (std::string text = describe_rebuild(zone); !text.empty()) status.add_notices(std::move(text));
  if (std::string text = describe_awaited_servers(zone); !text.empty())
    status.add_notices(std::move(text));
  for (std::string& notice : zone.notices.list_notices()) status.add_notices(std::move(notice));
  return status;
}

}  // namespace bulkhead
