#include "controller/volumes/volume_policy.h"

namespace bulkhead {
namespace {

using Condition = pb::ReplicaCondition;

bool is_usable(VolumeId id, const NodeState& member) {
  return member.is_up() && is_usable_state(member.get_condition(id));
}

bool is_unproven(VolumeId id, const NodeState& member) {
  return member.is_up() && member.get_condition(id) == Condition::UNPROVEN;
}

bool is_paired(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  return primary.get_condition(id) == Condition::PAIRED &&
         mirror.get_condition(id) == Condition::PAIRED;
}

std::string explain_unusable(VolumeId id, const char* role, const NodeState& member) {
  const char* problem = "is down";
  if (member.record.is_replaced()) {
    problem = "has lost its disk or was removed";
  } else if (member.liveness == Liveness::kUnknown) {
    problem = "has not reported to this controller yet";
  } else if (is_unproven(id, member)) {
    problem = "has restarted and cannot show that it has every acknowledged write";
  } else if (member.is_up()) {
    problem = "has a missing, stale or unconfirmed replica";
  }
  return fmt::format("{} {} {}", role, member.get_member().server_name(), problem);
}

// Empty unless `member` waits for a witness.
std::string suggest_witness(VolumeId id, const NodeState& member, const NodeState& peer,
                            std::string_view zone_name) {
  if (!is_unproven(id, member) || peer.record.is_replaced()) return "";
  const std::string& name = peer.get_member().server_name();
  if (peer.is_up()) return fmt::format(": restore its link to {}", name);
  if (peer.liveness != Liveness::kDown) return "";
  return fmt::format(
      ": start {0}, or run `bulkhead server remove {0} --force --zone {1}` if that server is lost "
      "for good",
      name, zone_name);
}

}  // namespace

bool is_usable_state(Condition::State state) {
  return state != Condition::UNUSABLE && state != Condition::UNPROVEN;
}

bool may_serve(VolumeId id, const NodeState& member) {
  return member.liveness != Liveness::kDown && member.get_condition(id) != Condition::UNUSABLE;
}

bool can_become_primary(VolumeId id, const NodeState& member) {
  return is_usable(id, member) && !member.is_resigning;
}

bool can_take_over(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  // Only a primary can be verified by its writer, so that role is its chance to serve.
  return can_become_primary(id, mirror) ||
         (is_unproven(id, mirror) && !mirror.is_resigning && !is_usable(id, primary));
}

bool should_fail_over(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  if (!can_take_over(id, primary, mirror)) return false;
  if (!may_serve(id, primary)) return true;
  // A mirror that is paired has just verified its primary, whose report is on its way.
  if (is_unproven(id, primary)) return mirror.get_condition(id) == Condition::LONE;
  return primary.is_resigning && is_paired(id, primary, mirror);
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

std::string explain_health(VolumeId id, const NodeState& primary, const NodeState& mirror,
                           std::string_view zone_name) {
  switch (get_health(id, primary, mirror)) {
    case pb::Volume::HEALTHY:
      return "";
    case pb::Volume::UNAVAILABLE:
      return explain_unusable(id, "primary", primary) +
             suggest_witness(id, primary, mirror, zone_name) + "; " +
             explain_unusable(id, "mirror", mirror) +
             suggest_witness(id, mirror, primary, zone_name);
    default:
      if (!is_usable(id, primary)) return explain_unusable(id, "primary", primary);
      if (!is_usable(id, mirror)) return explain_unusable(id, "mirror", mirror);
      return fmt::format("primary {} and mirror {} are up but not in sync",
                         primary.get_member().server_name(), mirror.get_member().server_name());
  }
}

}  // namespace bulkhead
