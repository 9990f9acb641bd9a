#include "controller/nodes/node_admission.h"

#include "controller/state/etcd_keys.h"

namespace bulkhead {
namespace {

Status check_feature_level(const ZoneState& zone, const pb::Register& registration) {
  const FeatureLevel level = to_feature_level(registration.description().supported_feature_level());
  if (level >= zone.required_feature_level) return {};
  if (level < kOldestFeatureLevel) return absl::FailedPreconditionError(kUpgradeAdvice);
  return make_error(StatusCode::kFailedPrecondition,
                    "it supports feature level {} and the zone has level {}: upgrade it",
                    to_number(level), to_number(zone.required_feature_level));
}

const NodeState* find_node(const ZoneState& zone, const pb::Register& registration) {
  return zone.nodes.find(NodeId(registration.description().member().node_id()));
}

// A disk that only 0.2.0 has used has no zone identity, and may be of any region.
Status check_origin(const ZoneState& zone, const pb::Register& registration) {
  if (registration.has_zone_identity()) {
    return check_zone_identity("its disk", registration.zone_identity(), zone.identity);
  }
  const NodeState* node = find_node(zone, registration);
  if (registration.volume_ids().empty() ||
      (node != nullptr && !node->get_member().server_name().empty()) ||
      std::ranges::any_of(registration.volume_ids(), [&](std::uint64_t id) {
        return zone.volumes.find(VolumeId(id)) != nullptr;
      })) {
    return {};
  }
  return absl::FailedPreconditionError(
      "its disk states no zone, and the zone's records name neither it nor any volume on it: check "
      "its data_path, or stop it and run `bulkhead disk relabel --force` if the disk is this "
      "zone's");
}

// A disk may move to another server or address. A clone differs from that in that the original
// still runs, or has run since.
Status check_clone(const ZoneState& zone, const pb::Register& registration) {
  if (!is_registered_elsewhere(zone, registration)) return {};
  const NodeState& node = *find_node(zone, registration);
  // A process that was admitted before is the original. A rebuild judges no node's liveness.
  const bool may_be_running =
      registration.is_restart() && node.liveness != Liveness::kDown && !zone.needs_rebuild;
  if (!may_be_running && !is_lower_mark(registration.mark(), node.record.mark())) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "its disk is a copy of the disk of server {0} at {1}: give it another disk, or "
                    "force the removal of {0} if that is lost",
                    node.get_member().server_name(), node.get_member().address());
}

}  // namespace

bool is_registered_elsewhere(const ZoneState& zone, const pb::Register& registration) {
  const pb::Member& member = registration.description().member();
  if (!zone.nodes.is_in_service(NodeId(member.node_id()))) return false;
  const pb::Member& known = find_node(zone, registration)->get_member();
  return known.server_name() != member.server_name() || !has_same_addresses(known, member);
}

Status admit_node(ZoneState& zone, const pb::Register& registration) {
  Status status = check_feature_level(zone, registration);
  status.Update(check_origin(zone, registration));
  status.Update(check_clone(zone, registration));
  if (!status.ok()) {
    const std::string& name = registration.description().member().server_name();
    zone.notices.post_notice("server " + name,
                             fmt::format("server {} is refused: {}", name, get_message(status)));
  }
  return status;
}

}  // namespace bulkhead
