#include "controller/status/event_recording.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "common/volume_id.h"
#include "controller/volumes/volume_policy.h"
#include "protocol/segment_layout.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

pb::Event::Cause diagnose_member(const ZoneState& zone, const pb::VolumeRecord& pair,
                                 NodeId member_id) {
  const VolumeId id(pair.volume_id());
  const NodeState* member = zone.nodes.find(member_id);
  const NodeState* peer = zone.nodes.find(get_peer_id(pair, member_id));
  if (member == nullptr || !member->is_up()) return pb::Event::MEMBER_DOWN;
  if (!is_usable_state(member->get_condition(id))) {
    return pb::Event::REPLICA_UNUSABLE;
  }
  if (member->is_resigning()) return pb::Event::MEMBER_RESIGNED;
  const bool is_lone = peer != nullptr && peer->get_condition(id) == pb::ReplicaCondition::LONE;
  return is_lone ? pb::Event::OUT_OF_SYNC : pb::Event::PLANNED;
}

pb::Event::Cause to_event_cause(pb::WriteStall::Cause cause) {
  if (cause == pb::WriteStall::ONE_COPY) return pb::Event::OUT_OF_SYNC;
  if (cause == pb::WriteStall::SNAPSHOT_SPACE) return pb::Event::SNAPSHOT_SPACE;
  if (cause == pb::WriteStall::DISK_SPACE) return pb::Event::DISK_SPACE;
  return cause == pb::WriteStall::NEW_SESSION ? pb::Event::NEW_SESSION : pb::Event::SLOW_MEMBER;
}

}  // namespace

pb::Event make_pair_event(pb::Event::Kind kind, const pb::VolumeRecord& pair, NodeId node_id) {
  pb::Event event;
  event.set_kind(kind);
  event.set_volume_id(get_owner_id(pair));
  event.set_segment_index(get_segment_index(pair));
  event.set_node_id(node_id);
  return event;
}

pb::Event make_replacement_event(const ZoneState& zone, pb::Event::Kind kind,
                                 const pb::VolumeRecord& pair, NodeId new_id, NodeId replaced_id) {
  pb::Event event = make_pair_event(kind, pair, new_id);
  event.set_other_node_id(replaced_id);
  event.set_cause(diagnose_member(zone, pair, replaced_id));
  return event;
}

void record_pair_event(ZoneState& zone, pb::Event event, Duration age) {
  if (zone.events.try_admit_log_line()) {
    spdlog::info("volume {}: event={} cause={} server={} other_server={} duration_ms={}",
                 format_volume_id(VolumeId(event.volume_id() + event.segment_index())),
                 absl::AsciiStrToLower(pb::Event::Kind_Name(event.kind())),
                 absl::AsciiStrToLower(pb::Event::Cause_Name(event.cause())),
                 zone.nodes.get_server_name(NodeId(event.node_id())),
                 zone.nodes.get_server_name(NodeId(event.other_node_id())), event.duration_ms());
  }
  zone.events.record_event(std::move(event), age);
}

void record_server_event(ZoneState& zone, const NodeState& node) {
  pb::Event event;
  event.set_kind(node.is_up() ? pb::Event::SERVER_UP : pb::Event::SERVER_DOWN);
  event.set_node_id(node.get_id());
  zone.events.record_event(std::move(event));
}

void record_client_wait(ZoneState& zone, const pb::VolumeRecord& pair,
                        const pb::LocateVolume& report) {
  const NodeId primary_id(pair.primary_node_id());
  // The primary is the first suspect, and then the mirror.
  pb::Event event = make_replacement_event(zone, pb::Event::WAIT, pair, primary_id, primary_id);
  // A report can arrive after a failover. Its unreachable primary is then the current mirror.
  const NodeId mirror_id(pair.mirror_node_id());
  if (event.cause() == pb::Event::PLANNED && report.is_primary_unreachable() &&
      diagnose_member(zone, pair, mirror_id) != pb::Event::MEMBER_DOWN) {
    event.set_cause(pb::Event::CLIENT_CUT_OFF);
  } else if (event.cause() == pb::Event::PLANNED || event.cause() == pb::Event::OUT_OF_SYNC) {
    event = make_replacement_event(zone, pb::Event::WAIT, pair, primary_id, mirror_id);
    if (event.cause() == pb::Event::PLANNED) {
      const pb::SnapshotUsage usage = zone.snapshot_usages.get_pair_usage(pair);
      event.set_cause(pb::Event::SLOW_MEMBER);
      if (usage.is_waiting_for_space()) event.set_cause(pb::Event::SNAPSHOT_SPACE);
      if (usage.is_waiting_for_credit()) event.set_cause(pb::Event::DISK_SPACE);
    }
  }
  event.set_duration_ms(report.wait_ms());
  record_pair_event(zone, std::move(event));
}

void record_activity(ZoneState& zone, NodeId sender_id, const pb::PairActivity& report) {
  const pb::VolumeRecord* pair = zone.volumes.find(VolumeId(report.pair_id()));
  if (pair == nullptr || pair->is_deleted()) return;
  if (sender_id == pair->primary_node_id()) zone.activity.apply_report(*pair, report);
  if (!report.has_stall() || is_soft_deleted(*pair)) return;
  pb::Event event = make_pair_event(pb::Event::STALL, *pair, sender_id);
  event.set_cause(to_event_cause(report.stall().cause()));
  event.set_other_node_id(report.stall().peer_node_id());
  event.set_duration_ms(report.stall().duration_ms());
  record_pair_event(zone, std::move(event), to_duration(report.stall().age_ms()));
}

}  // namespace bulkhead
