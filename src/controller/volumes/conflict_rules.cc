#include "controller/volumes/conflict_rules.h"

#include "controller/status/zone_views.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/segment_layout.h"

namespace bulkhead {

Result<pb::ConflictChoice> plan_conflict_choice(const ZoneState& zone,
                                                const pb::VolumeRecord& volume,
                                                const pb::ControllerRequest& request) {
  const pb::CopySelector& selector = request.resolve_conflicts();
  BULKHEAD_RETURN_IF_ERROR(check_revision(volume, request.revision()));
  const pb::VolumeRecord* pair =
      selector.segment_index() < (volume.has_layout() ? kMaxSegmentCount : 1)
          ? zone.volumes.find(VolumeId(volume.volume_id() + selector.segment_index()))
          : nullptr;
  if (pair == nullptr || pair->is_deleted()) {
    return make_error(StatusCode::kNotFound, "volume {} has no segment {}", volume.name(),
                      selector.segment_index());
  }
  if (zone.feature_level < FeatureLevel::kLevel5)
    return absl::FailedPreconditionError("no replicas are compared before feature level 5");
  if (selector.member_epoch() != pair->epoch()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} has epoch {}, not {}: its members may have changed", volume.name(),
                      pair->epoch(), selector.member_epoch());
  }
  if (!are_members_healthy(zone, *pair)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} needs two healthy members for this", volume.name());
  }
  for (const NodeId node_id : {NodeId(pair->primary_node_id()), NodeId(pair->mirror_node_id())}) {
    if (zone.nodes.find(node_id)->get_member().server_name() != selector.server_name()) continue;
    pb::ConflictChoice choice;
    choice.set_volume_id(pair->volume_id());
    choice.set_epoch(pair->epoch());
    choice.set_node_id(node_id);
    return choice;
  }
  return make_error(StatusCode::kFailedPrecondition, "server {:?} is no member of volume {}",
                    selector.server_name(), volume.name());
}

}  // namespace bulkhead
