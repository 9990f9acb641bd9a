#include "controller/rebuild/rebuild_rules.h"

#include "controller/volumes/segment_rules.h"

namespace bulkhead {
namespace {

const char* get_remedy(const ZoneState& zone, const NodeState& node) {
  const auto is_up = [&](NodeId id) { return zone.nodes.find(id)->is_up(); };
  return std::ranges::any_of(zone.nodes.list_server_nodes(node.get_member().server_name()), is_up)
             ? "it runs without one of its disks, so repair that disk, or give it up with "
               "`bulkhead server remove --force`, which leaves the other disks in service"
             : "start it, or force its removal if it is lost";
}

std::string describe_missing_node(const ZoneState& zone, const NodeState& node) {
  return fmt::format(
      "server {} has not reported since the zone's records were rebuilt, and may hold later ones: "
      "{}",
      node.get_member().server_name(), get_remedy(zone, node));
}

// Empty if the operator has declared that all servers have reported.
std::string describe_late_servers(const ZoneState& zone) {
  if (const NodeState* node = zone.nodes.find_unreported_node()) {
    return describe_missing_node(zone, *node);
  }
  if (zone.nodes.get_nodes().empty()) return "no server has registered yet: start the servers";
  if (!zone.is_rebuild_unaccepted) return "";
  return "the zone's records were rebuilt, and a server that they do not name may hold later ones: "
         "start all servers, then run `bulkhead rebuild accept`";
}

Status check_all_nodes_can_report(const ZoneState& zone) {
  if (zone.nodes.find_unreported_node() != nullptr || zone.nodes.get_nodes().empty()) {
    return absl::FailedPreconditionError(describe_late_servers(zone));
  }
  for (const auto& [id, node] : zone.nodes.get_nodes()) {
    if (!zone.nodes.is_in_service(id) || node.is_up()) continue;
    return make_error(node.liveness == Liveness::kDown ? StatusCode::kFailedPrecondition
                                                       : StatusCode::kUnavailable,
                      "server {} must report again and is not up: {}",
                      node.get_member().server_name(), get_remedy(zone, node));
  }
  return {};
}

}  // namespace

Status make_unconfirmed_error(const ZoneState& zone, const pb::VolumeRecord& record) {
  for (const std::uint64_t id : {record.primary_node_id(), record.mirror_node_id()}) {
    const NodeState* member = zone.nodes.find(NodeId(id));
    if (member != nullptr && member->record.is_unreported()) {
      return absl::UnavailableError(describe_missing_node(zone, *member));
    }
  }
  if (zone.may_lack_volumes()) return absl::UnavailableError(describe_late_servers(zone));
  if (record.has_conflicting_config()) {
    return absl::UnavailableError(
        "the servers have reported two different pairs for one epoch, because a controller has "
        "served a restored etcd before the rebuild, so either pair may be outdated: run `bulkhead "
        "rebuild accept-volume` to serve the listed pair, and check the volume's data");
  }
  if (record.has_layout()) {
    return absl::UnavailableError(
        "a segment or one of its replicas was missing when the zone's records were rebuilt, so the "
        "volume may have been deleted, or partly moved to lost servers: run `bulkhead rebuild "
        "accept-volume` or `discard-volume`");
  }
  return absl::UnavailableError(
      "a member had no replica when the zone's records were rebuilt, so the volume may have been "
      "deleted, or moved to lost servers: run `bulkhead rebuild accept-volume` or "
      "`discard-volume`");
}

std::string describe_rebuild(const ZoneState& zone) {
  std::size_t count = 0;
  VolumeId last_id;
  for (const VolumeId pair_id : zone.volumes.get_unconfirmed_ids()) {
    const VolumeId id = zone.volumes.get_owner_id(pair_id);
    count += std::exchange(last_id, id) != id ? 1 : 0;
  }
  if (zone.is_rebuild_unaccepted) {
    return fmt::format("{}. {}", describe_late_servers(zone),
                       describe_restored_settings(zone.encryption));
  }
  if (zone.may_lack_volumes() || count == 0) return describe_late_servers(zone);
  return fmt::format(
      "the rebuild has left {} unavailable volumes that may have been deleted or moved: run "
      "`bulkhead rebuild accept-volume` or `discard-volume` for each",
      count);
}

std::string describe_restored_settings(const pb::ZoneEncryption& encryption) {
  return fmt::format(
      "The zone's settings are those of the restored records. Default encryption is {}. A rebuild "
      "turns the witness timeout off: set it again with `bulkhead recovery configure` if you use "
      "it.",
      encryption.is_default() ? "on"
                              : "OFF: if it was on, run `bulkhead encryption set-default` before "
                                "`bulkhead rebuild accept`, or new volumes are plaintext");
}

bool can_discard_volume(const pb::VolumeRecord& record) {
  return !record.attributes().is_protected() || record.primary_node_id() == 0;
}

Result<bool> plan_rebuild(const ZoneState& zone, const pb::ControlRebuild& request) {
  using Request = pb::ControlRebuild;
  if (request.action() == Request::START) return true;
  if (request.action() != Request::ACCEPT && request.action() != Request::DISCARD) {
    return absl::UnimplementedError("the controller does not know the action");
  }
  const bool is_accept = request.action() == Request::ACCEPT;
  if (is_accept && request.volume_id() == 0) {
    if (!zone.may_lack_volumes()) return false;
    BULKHEAD_RETURN_IF_ERROR(check_all_nodes_can_report(zone));
    return true;
  }
  const pb::VolumeRecord* record = zone.volumes.find(VolumeId(request.volume_id()));
  if (record == nullptr || get_segment_index(*record) != 0 || (is_accept && record->is_deleted())) {
    return absl::NotFoundError("there is no volume with this id in this zone");
  }
  if (is_accept && record->primary_node_id() == 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "no server has reported segment 0 of volume {}: start its servers, or export "
                      "the other segments and discard the volume",
                      record->name());
  }
  if (find_unconfirmed_pair(zone.volumes, *record) != nullptr) {
    if (is_accept || can_discard_volume(*record)) return true;
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} is protected: run `bulkhead rebuild accept-volume`, and then "
                      "unprotect and delete it",
                      record->name());
  }
  if (is_accept || record->is_deleted()) return false;
  return make_error(StatusCode::kFailedPrecondition,
                    "volume {} is not in doubt: use `bulkhead volume delete`", record->name());
}

}  // namespace bulkhead
