#include "controller/volumes/promotion_rules.h"

#include "protocol/volume_operation.h"

namespace bulkhead {

bool is_in_promotion_epoch(const pb::VolumeRecord& pair) {
  return pair.epoch() == pair.history_id() &&
         find_operation(pair, pb::VolumeOperation::kPromotion) != nullptr;
}

std::vector<NodeId> list_former_member_ids(const pb::VolumeRecord& pair) {
  const pb::VolumeOperation* operation = find_operation(pair, pb::VolumeOperation::kPromotion);
  if (operation == nullptr || operation->promotion().former_primary_id() == 0) return {};
  return {NodeId(operation->promotion().former_primary_id()),
          NodeId(operation->promotion().former_mirror_id())};
}

// The members of a pending promotion have never had a client.
std::vector<NodeId> list_replaced_member_ids(const pb::VolumeRecord& pair) {
  if (std::vector<NodeId> ids = list_former_member_ids(pair); !ids.empty()) return ids;
  return {NodeId(pair.primary_node_id()), NodeId(pair.mirror_node_id())};
}

Status check_former_members(const ZoneState& zone, const pb::VolumeRecord& pair,
                            const std::vector<NodeId>& member_ids) {
  const auto can_be_fenced = [&](NodeId id) {
    const NodeState* node = zone.nodes.find(id);
    return zone.has_stopped(id) || (node != nullptr && node->liveness != Liveness::kDown);
  };
  if (member_ids.empty() || std::ranges::any_of(member_ids, can_be_fenced)) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} and {} may only be cut off, and still serve volume {}: start or reconnect "
                    "one of them, or power one off and run `bulkhead server remove --force` for it",
                    zone.nodes.get_server_name(member_ids.front()),
                    zone.nodes.get_server_name(member_ids.back()), pair.name());
}

}  // namespace bulkhead
