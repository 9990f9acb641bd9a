#include "controller/volumes/volume_policy.h"

#include "common/injected_bug.h"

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
      "for good, or `bulkhead recovery release-awaited --force --zone {1}` if no disk was restored "
      "from an image",
      name, zone_name);
}

}  // namespace

bool is_usable_state(Condition::State state) {
  return state != Condition::UNUSABLE && state != Condition::UNPROVEN;
}

bool may_serve(VolumeId id, const NodeState& member) {
  return member.liveness != Liveness::kDown && member.get_condition(id) != Condition::UNUSABLE;
}

bool can_accept_planned_swap(VolumeId id, const NodeState& member) {
  return is_usable(id, member) && !member.is_resigning();
}

bool can_take_over(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  if (!is_operational(mirror.reported_health)) return false;
  if (mirror.is_resigning() && is_bug_injected("exclude_slow_primary")) return false;
  // Only a primary can be verified by its writer, so that role is its chance to serve.
  return is_usable(id, mirror) || (is_unproven(id, mirror) && !is_usable(id, primary));
}

Failover decide_failover(VolumeId id, const NodeState& primary, const NodeState& mirror) {
  if (!can_take_over(id, primary, mirror)) return Failover::kNone;
  if (!may_serve(id, primary) || primary.reported_health == NodeHealth::kHung)
    return Failover::kRequired;
  // A mirror that is paired has just verified its primary, whose report is on its way.
  if (is_unproven(id, primary))
    return mirror.get_condition(id) == Condition::LONE ? Failover::kRequired : Failover::kNone;
  if (mirror.reported_health >= primary.reported_health || !is_paired(id, primary, mirror))
    return Failover::kNone;
  return is_operational(primary.reported_health) ? Failover::kPreferred : Failover::kRequired;
}

bool may_lose_primaries(const NodeState& node) {
  return node.liveness == Liveness::kDown || node.is_resigning() || !node.conditions.empty();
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
