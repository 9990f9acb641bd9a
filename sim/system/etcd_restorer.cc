#include "sim/system/etcd_restorer.h"

#include <set>

#include "controller/state/etcd_keys.h"
#include "coordination/feature_level_monitor.h"
#include "coordination/prefix_reader.h"
#include "protocol/segment_layout.h"

namespace bulkhead::sim {

EtcdRestorer::EtcdRestorer(Workload& workload, const ServerHost& victim)
    : workload_(workload), zone_(workload.zone), victim_(victim) {
  zone_.set_resurrection_observer(std::bind_front(&EtcdRestorer::delete_volume, this));
}

bool EtcdRestorer::take_backup() {
  EtcdCluster& etcd = zone_.get_etcd();
  if (zone_.is_rebuilding()) return false;
  Backup backup{
      .operations = {{kFormatKey, format_feature_level(kNewestFeatureLevel)}, {kRebuildKey, ""}},
      .rollback_count = victim_.get_rollback_count()};
  std::set<std::string> server_names;
  for (const std::string prefix : {kNodePrefix, kVolumePrefix, kPlacementPrefix}) {
    const auto reply = etcd.read_range({prefix, prefix + '\xff'});
    for (const Etcd::Entry& entry : reply->entries) {
      backup.operations.push_back({entry.key, entry.value});
      if (pb::NodeRecord node; prefix == kNodePrefix && node.ParseFromString(entry.value)) {
        server_names.insert(node.description().member().server_name());
      }
    }
  }
  if (server_names.size() != zone_.get_servers().size()) return false;
  backup_ = std::move(backup);
  return true;
}

bool EtcdRestorer::restore_backup() { return backup_ && replace_etcd(*backup_); }

bool EtcdRestorer::erase_etcd() {
  return replace_etcd(
      {.operations = {{kFormatKey, format_feature_level(kOldestFeatureLevel)}, {kRebuildKey, ""}}});
}

bool EtcdRestorer::replace_etcd(const Backup& backup) {
  if (!can_rebuild(backup)) return false;
  spdlog::debug("RESTORE etcd with {} keys", backup.operations.size());
  for (const auto& host : zone_.get_control_hosts()) host->kill();
  // A volume whose create has not returned may be lost, or lack segments.
  for (const auto& [id, history] : zone_.get_volumes()) {
    if (!workload_.created_volume_ids.contains(get_owner_id(history.back())))
      zone_.abandon_pair(id);
  }
  zone_.restore_etcd(backup.operations);
  if (zone_.get_etcd().get_erase_count() == 1) decide_rebuild();
  return true;
}

// Idempotency keys and the witness of a later rollback are lost.
bool EtcdRestorer::can_rebuild(const Backup& backup) const {
  return backup.rollback_count == victim_.get_rollback_count() && workload_.pending_call_count == 0;
}

void EtcdRestorer::decide_rebuild() {
  workload_.world.schedule(std::chrono::seconds(2), [this] { decide_rebuild(); });
  EtcdCluster& etcd = zone_.get_etcd();
  if (!etcd.read_range({kRebuildKey})->entries.empty() || !have_all_servers_reported()) return;
  if (!etcd.read_range({kUnacceptedKey})->entries.empty()) {
    return send_decision(pb::ControlRebuild::ACCEPT, VolumeId());
  }
  const auto reply = etcd.read_range({kVolumePrefix, get_prefix_end(kVolumePrefix)});
  for (const Etcd::Entry& entry : reply->entries) {
    pb::VolumeRecord record;
    if (!record.ParseFromString(entry.value) || !record.is_unconfirmed()) continue;
    const VolumeId id = get_owner_id(record);
    check_revival(id);
    return send_decision(zone_.was_deleted_before_restore(id) ? pb::ControlRebuild::DISCARD
                                                              : pb::ControlRebuild::ACCEPT,
                         id);
  }
  zone_.forget_lost_segments();
}

// The operator knows the zone's servers, and which of them are lost for good.
bool EtcdRestorer::have_all_servers_reported() const {
  std::set<NodeId> reported_ids;
  const auto reply = zone_.get_etcd().read_range({kNodePrefix, get_prefix_end(kNodePrefix)});
  for (const Etcd::Entry& entry : reply->entries) {
    pb::NodeRecord record;
    if (!record.ParseFromString(entry.value) || record.is_unreported()) return false;
    reported_ids.emplace(record.description().member().node_id());
  }
  return std::ranges::all_of(zone_.get_servers(), [&](const auto& server) {
    const auto has_reported = [&](const Shard* shard) {
      return reported_ids.contains(shard->get_store()->get_node_id());
    };
    return server->is_disabled() || (server->are_all_shards_open() &&
                                     std::ranges::all_of(server->list_shards(), has_reported));
  });
}

// Once only: after another loss of etcd, the decision would be wrong.
void EtcdRestorer::send_decision(pb::ControlRebuild::Action action, VolumeId id) {
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_control_rebuild()->set_action(action);
  request.mutable_control_rebuild()->set_volume_id(id);
  ++workload_.pending_call_count;
  zone_.get_controller_client().call(std::move(request), std::chrono::seconds(1),
                                     [this](const auto&) { --workload_.pending_call_count; });
}

void EtcdRestorer::check_revival(VolumeId id) {
  if (workload_.purged_volume_ids.contains(id))
    workload_.verdict.report("revived_volume", "volume {} was purged", id);
}

// Each call commits a record, which leads to the next call.
void EtcdRestorer::delete_volume(const pb::VolumeRecord& record) {
  if (get_segment_index(record) != 0) return;
  check_revival(VolumeId(record.volume_id()));
  pb::ControllerRequest request;
  request.set_tenant(record.tenant());
  request.mutable_volume()->set_volume_id(record.volume_id());
  if (record.attachment_secret().empty()) {
    request.mutable_delete_volume();
  } else {
    request.mutable_detach_volume()->set_is_forced(true);
  }
  zone_.call_until_answered(request);
}

}  // namespace bulkhead::sim
