#include "controller/volume_policy.h"

namespace bulkhead {
namespace {

using Condition = pb::ReplicaCondition;

bool is_usable(VolumeId id, const NodeState& member) {
  return member.is_up() && member.get_condition(id) != Condition::UNUSABLE;
}

bool is_paired(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  return primary.get_condition(id) == Condition::PAIRED &&
         mirror.get_condition(id) == Condition::PAIRED;
}

std::string explain_unusable(const char* role, const NodeState& member) {
  const char* problem = "is down";
  if (member.record.is_replaced()) {
    problem = "has lost its disk or was removed";
  } else if (member.liveness == Liveness::kUnknown) {
    problem = "has not reported to this controller yet";
  } else if (member.is_up()) {
    problem = "has a missing, stale or unconfirmed replica";
  }
  return fmt::format("{} {} {}", role, member.get_member().server_name(), problem);
}

}  // namespace

bool may_serve(VolumeId id, const NodeState& member) {
  return member.liveness != Liveness::kDown && member.get_condition(id) != Condition::UNUSABLE;
}

bool can_become_primary(VolumeId id, const NodeState& member) {
  return is_usable(id, member) && !member.is_resigning;
}

bool should_fail_over(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  if (!can_become_primary(id, mirror)) return false;
  if (primary.liveness == Liveness::kDown) return true;
  return primary.get_condition(id) == Condition::UNUSABLE ||
         (primary.is_resigning && is_paired(id, primary, mirror));
}

bool may_lose_primaries(const NodeState& node) {
  return node.liveness == Liveness::kDown || node.is_resigning || !node.conditions.empty();
}

pb::Volume::Health get_health(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  const bool is_primary_usable = is_usable(id, primary);
  const bool is_mirror_usable = is_usable(id, mirror);
  if (!is_primary_usable && !is_mirror_usable) return pb::Volume::UNAVAILABLE;
  return is_primary_usable && is_mirror_usable && is_paired(id, primary, mirror)
             ? pb::Volume::HEALTHY
             : pb::Volume::DEGRADED;
}

std::string explain_health(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  switch (get_health(id, primary, mirror)) {
    case pb::Volume::HEALTHY:
      return "";
    case pb::Volume::UNAVAILABLE:
      return explain_unusable("primary", primary) + "; " + explain_unusable("mirror", mirror);
    default:
      if (!is_usable(id, primary)) return explain_unusable("primary", primary);
      if (!is_usable(id, mirror)) return explain_unusable("mirror", mirror);
      return fmt::format("primary {} and mirror {} are up but not in sync",
                         primary.get_member().server_name(), mirror.get_member().server_name());
  }
}

}  // namespace bulkhead
