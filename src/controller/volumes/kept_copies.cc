#include "controller/volumes/kept_copies.h"

#include <algorithm>
#include <tuple>

#include "common/volume_id.h"
#include "controller/nodes/removed_members.h"
#include "controller/status/event_recording.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/promotion_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_policy.h"
#include "controller/volumes/volume_rules.h"
#include "protocol/kept_copy.h"

namespace bulkhead {
namespace {

Result<const NodeState*> find_holder(const ZoneState& zone, VolumeId id,
                                     const pb::CopySelector& selector) {
  // A server's shards may each have a copy.
  const NodeState* holder = nullptr;
  for (const NodeId node_id : zone.nodes.list_server_nodes(selector.server_name())) {
    const NodeState& node = *zone.nodes.find(node_id);
    const auto copy = node.kept_copies.find(id);
    if (copy == node.kept_copies.end() ||
        copy->second.last_sequence() != selector.last_sequence() ||
        (selector.has_is_set_aside() && copy->second.is_set_aside() != selector.is_set_aside()) ||
        (selector.member_epoch() != 0 && copy->second.member_epoch() != selector.member_epoch())) {
      continue;
    }
    if (holder == nullptr) holder = &node;
    if (holder->kept_copies.at(id).member_epoch() != copy->second.member_epoch()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "server {} keeps several copies of volume {} with last_sequence {}: select "
                        "one by its member_epoch",
                        selector.server_name(), format_volume_id(id), selector.last_sequence());
    }
  }
  if (holder != nullptr && holder->is_up()) return holder;
  if (holder != nullptr) {
    return make_error(StatusCode::kFailedPrecondition, "server {} is down: start it",
                      selector.server_name());
  }
  return make_error(StatusCode::kNotFound,
                    "server {} has reported no kept copy of volume {} with last_sequence {}{}",
                    selector.server_name(), format_volume_id(id), selector.last_sequence(),
                    selector.member_epoch() != 0
                        ? fmt::format(" and member_epoch {}", selector.member_epoch())
                        : "");
}

bool has_kept_writes(const pb::KeptCopy& copy) {
  return copy.reason() == pb::KeptCopy::LATER_WRITES ||
         copy.reason() == pb::KeptCopy::OTHER_HISTORY;
}

bool is_unconfirmed(const pb::KeptCopy& copy) { return copy.reason() == pb::KeptCopy::UNCONFIRMED; }

std::size_t count_copies_with_kept_writes(const pb::KeptCopy& copy) {
  return (has_kept_writes(copy) ? 1 : 0) +
         std::ranges::count_if(copy.hidden_copies(), has_kept_writes);
}

// Returns whether the node's record has changed.
bool update_kept_write_ids(NodeState& node) {
  auto& recorded_ids = *node.record.mutable_kept_write_volume_ids();
  std::vector<std::uint64_t> ids;
  for (const auto& [id, copy] : node.kept_copies) {
    // After a restart, a former member is unconfirmed until the members have answered again.
    if (count_copies_with_kept_writes(copy) > 0 ||
        ((is_unconfirmed(copy) || std::ranges::any_of(copy.hidden_copies(), is_unconfirmed)) &&
         std::ranges::binary_search(recorded_ids, copy.volume_id()))) {
      ids.push_back(id);
    }
  }
  if (std::ranges::equal(ids, recorded_ids)) return false;
  recorded_ids.Assign(ids.begin(), ids.end());
  return true;
}

}  // namespace

bool update_kept_copies(NodeState& node, const pb::Heartbeat& heartbeat, bool is_first) {
  if (!is_first && heartbeat.kept_copies().empty() && heartbeat.unkept_volume_ids().empty()) {
    return false;
  }
  if (is_first) node.kept_copies.clear();
  for (const VolumeId id : convert_integers<VolumeId>(heartbeat.unkept_volume_ids())) {
    const auto copy = node.kept_copies.extract(id);
    // A former member has been deleted. A member has only become trusted, and a standby's volume
    // available.
    if (copy && copy.mapped().reason() != pb::KeptCopy::UNTRUSTED_MEMBER &&
        copy.mapped().reason() != pb::KeptCopy::STANDBY) {
      node.unknown_ids.erase(id);
    }
  }
  for (const pb::KeptCopy& copy : heartbeat.kept_copies()) {
    node.kept_copies[VolumeId(copy.volume_id())] = copy;
  }
  const bool has_replicas = node.find_former_replica() != nullptr || !node.unknown_ids.empty();
  const bool have_ids_changed = update_kept_write_ids(node);
  if (has_replicas == node.record.has_nonmember_replicas()) return have_ids_changed;
  node.record.set_has_nonmember_replicas(has_replicas);
  return true;
}

void record_purged_copies(ZoneState& zone, const NodeState& node, const pb::Heartbeat& heartbeat) {
  for (const VolumeId id : convert_integers<VolumeId>(heartbeat.unkept_volume_ids())) {
    const auto copy = node.kept_copies.find(id);
    const pb::VolumeRecord* pair = zone.volumes.find(id);
    if (copy == node.kept_copies.end() || pair == nullptr || !pair->is_deleted()) continue;
    for (std::size_t count = count_copies_with_kept_writes(copy->second); count > 0; --count)
      record_pair_event(zone, make_pair_event(pb::Event::COPY_PURGED, *pair, node.get_id()));
  }
}

std::set<VolumeId> list_volumes_with_kept_writes(const ZoneState& zone) {
  std::set<VolumeId> ids;
  for (const auto& [node_id, node] : zone.nodes.get_nodes()) {
    if (node.record.is_replaced()) continue;
    for (const std::uint64_t id : node.record.kept_write_volume_ids()) {
      const pb::VolumeRecord* pair = zone.volumes.find(VolumeId(id));
      if (pair != nullptr) ids.insert(get_owner_id(*pair));
    }
  }
  return ids;
}

bool may_have_unreported_writes(const ZoneState& zone, const pb::VolumeRecord& volume) {
  return std::ranges::any_of(list_pairs(zone.volumes, volume), [&](const pb::VolumeRecord* pair) {
    return has_absent_unproven_member(zone, *pair);
  });
}

void add_kept_copies(const ZoneState& zone, VolumeId id, pb::Volume& volume) {
  const VolumeId end_id = id + (zone.volumes.count_segment_records(id) > 0 ? kMaxSegmentCount : 1);
  for (const auto& [node_id, node] : zone.nodes.get_nodes()) {
    if (node.record.is_replaced()) continue;
    for (auto copy = node.kept_copies.lower_bound(id);
         copy != node.kept_copies.end() && copy->first < end_id; ++copy) {
      pb::KeptCopyStatus& status = *volume.add_kept_copies();
      status.set_server_name(node.get_member().server_name());
      status.set_is_up(node.is_up());
      status.set_segment_index(copy->first - std::uint64_t{id});
      *status.mutable_copy() = copy->second;
    }
  }
  add_absent_former_members(zone, id, end_id, volume);
  const auto get_age_key = [](const pb::KeptCopyStatus* status) {
    const pb::KeptCopy& copy = status->copy();
    return std::tuple(copy.history_id(), copy.cutover_epoch(), copy.last_sequence());
  };
  std::stable_sort(
      volume.mutable_kept_copies()->pointer_begin(), volume.mutable_kept_copies()->pointer_end(),
      [&](const auto* left, const auto* right) { return get_age_key(left) > get_age_key(right); });
}

Status apply_promotion(const ZoneState& zone, const pb::CopySelector& selector,
                       pb::VolumeRecord& record) {
  const std::uint64_t index = selector.segment_index();
  const VolumeId id(record.volume_id() + index);
  const bool has_segment = index < (record.has_layout() ? count_segments(record.layout()) : 1);
  const pb::VolumeRecord* pair = has_segment ? zone.volumes.find(id) : nullptr;
  if (pair == nullptr) {
    return make_error(StatusCode::kNotFound, "volume {} has no segment {}", record.name(), index);
  }
  for (const std::uint64_t member_id : {pair->primary_node_id(), pair->mirror_node_id()}) {
    const NodeState* member = zone.nodes.find(NodeId(member_id));
    if (member == nullptr || !may_serve(id, *member) ||
        !is_usable_state(member->get_condition(id))) {
      continue;
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "server {} may have a usable replica of volume {}, and a promotion would "
                      "lose its writes: wait for the volume's recovery",
                      member->get_member().server_name(), record.name());
  }
  BULKHEAD_RETURN_IF_ERROR(check_former_members(zone, *pair, list_replaced_member_ids(*pair)));
  BULKHEAD_ASSIGN_OR_RETURN(holder, find_holder(zone, id, selector));
  if (holder->kept_copies.at(id).reason() == pb::KeptCopy::SNAPSHOTS_ONLY) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the copy on server {} has only snapshots of volume {}: promote another copy",
                      selector.server_name(), record.name());
  }
  if (holder->kept_copies.at(id).reason() == pb::KeptCopy::STANDBY && record.has_layout()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the standbys of the segments of volume {} are of different times: save the "
                      "one on server {} with `bulkhead volume export --segment {}`",
                      record.name(), selector.server_name(), index);
  }
  if (holder->kept_copies.at(id).is_set_aside()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the copy of volume {} on server {} was set aside: promote another copy, or "
                      "save this one with `bulkhead volume export --set-aside`",
                      record.name(), selector.server_name());
  }
  if (index == 0) {
    start_history(record, holder->get_id());
    return {};
  }
  pb::PlannedSegment& plan = *record.add_planned_segments();
  plan.set_index(index);
  plan.set_primary_node_id(holder->get_id());
  plan.set_is_promotion(true);
  return {};
}

Result<NodeId> plan_discard(const ZoneState& zone, VolumeId id, const pb::VolumeRecord* record,
                            const pb::CopySelector& selector) {
  BULKHEAD_ASSIGN_OR_RETURN(holder, find_holder(zone, id, selector));
  // A copy of a later history can have the same last_sequence as one that was discarded.
  if (holder->kept_copies.at(id).member_epoch() != selector.member_epoch()) {
    return make_error(StatusCode::kInvalidArgument,
                      "a discard needs the copy's member_epoch, as it is listed");
  }
  const bool is_unavailable =
      record != nullptr && !record->is_deleted() &&
      describe_pair(zone, *record, ClientRole::kNone).health() == pb::Volume::UNAVAILABLE;
  // Beside a usable peer, such a member rejoins or becomes stale. Only a stale one obeys.
  if (holder->kept_copies.at(id).reason() == pb::KeptCopy::UNTRUSTED_MEMBER && is_unavailable) {
    return make_error(StatusCode::kFailedPrecondition,
                      "server {} is a member of volume {}: wait until a copy has replaced it",
                      selector.server_name(), format_volume_id(id));
  }
  if (is_unavailable) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume {} is unavailable, so this may be its last copy: promote it, or "
                      "delete the volume",
                      record->name());
  }
  if (holder->kept_copies.at(id).reason() == pb::KeptCopy::STANDBY) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the copy of volume {} on server {} is a standby, which needs no discard",
                      format_volume_id(id), selector.server_name());
  }
  if (record == nullptr || record->is_deleted()) return holder->get_id();
  if (const auto* snapshot = find_last_snapshot_copy(zone, *record, {holder->get_id()})) {
    return make_error(StatusCode::kFailedPrecondition,
                      "server {} has the last copy of snapshot {} of volume {}: wait until the "
                      "members have fetched it, or delete the snapshot",
                      selector.server_name(), snapshot->label().name(), record->name());
  }
  return holder->get_id();
}

std::size_t count_matching_copies(const NodeState& node, const pb::KeptCopy& copy) {
  const auto listed = node.kept_copies.find(VolumeId(copy.volume_id()));
  if (listed == node.kept_copies.end()) return 0;
  // A node has only one copy that is not set aside.
  const auto is_match = [&](const pb::KeptCopy& other) {
    return have_same_position(other, copy) || (!other.is_set_aside() && !copy.is_set_aside());
  };
  return (is_match(listed->second) ? 1 : 0) +
         std::ranges::count_if(listed->second.hidden_copies(), is_match);
}

}  // namespace bulkhead
