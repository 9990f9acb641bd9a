#include "controller/rebuild/zone_rebuilder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "common/injected_bug.h"
#include "common/names.h"
#include "common/volume_id.h"
#include "controller/nodes/node_admission.h"
#include "controller/rebuild/config_order.h"
#include "controller/rebuild/rebuild_rules.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/state/etcd_keys.h"
#include "controller/state/shared_fields.h"
#include "controller/volumes/promotion_rules.h"
#include "controller/volumes/segment_rules.h"
#include "controller/volumes/volume_rules.h"
#include "coordination/feature_level_monitor.h"

namespace bulkhead {
namespace {

constexpr auto kPriority = RecordWriter::Priority::kReconfiguration;
// Not zero, so that the loop sends and receives between steps.
constexpr Duration kStepDelay = std::chrono::milliseconds(1);

// Keeps the record's idempotency keys, which configs lack, unless an earlier rebuild lies between
// the two versions: it may have dropped the keys' calls. Its gap began at the highest reported
// version, which may be below the record's.
void copy_config(const pb::VolumeConfig& config, pb::VolumeRecord& record) {
  if (!is_same_generation(config.version(), record.version())) {
    record.clear_request_fingerprints();
    record.clear_applied_requests();
  }
  copy_shared_fields(config, record);
  record.set_primary_node_id(config.primary().node_id());
  record.set_mirror_node_id(config.mirror().node_id());
  if (config.were_replicas_created()) record.set_were_replicas_created(true);
  record.set_clone_state(config.is_unfinished_clone() ? pb::VolumeRecord::CLONE_UNFINISHED
                                                      : pb::VolumeRecord::CLONE_UNKNOWN);
  record.set_iops_limit(config.limits().iops());
  record.set_bytes_per_second_limit(config.limits().bytes_per_second());
}

bool has_segments(const pb::VolumeRecord& record) {
  return record.has_layout() && get_segment_index(record) == 0 && !record.is_deleted();
}

void make_tombstone(pb::VolumeRecord& record) {
  record.set_is_deleted(true);
  record.clear_attachment_secret();
  record.clear_attached_host();
  record.clear_attachment();
  record.clear_operations();
}

}  // namespace

ZoneRebuilder::ZoneRebuilder(Runtime& runtime, ZoneState& zone, NodeListener& listener,
                             Callback on_done)
    : zone_(zone), listener_(listener), on_done_(std::move(on_done)), timer_(runtime) {
  spdlog::warn("rebuilding the zone's records from the servers' reports");
  const auto add_volumes = [this](const absl::btree_set<VolumeId>& ids) {
    volume_ids_.insert(volume_ids_.end(), ids.begin(), ids.end());
  };
  if (zone_.is_rebuild_resumed) {
    absl::btree_set<VolumeId> ids = zone_.volumes.get_unconfirmed_ids();
    for (const VolumeId id : zone_.volumes.get_unconfirmed_ids()) {
      const VolumeId owner_id = zone_.volumes.get_owner_id(id);
      if (zone_.volumes.find(owner_id) != nullptr) ids.insert(owner_id);
    }
    add_volumes(ids);
  } else {
    add_volumes(zone_.volumes.get_tombstone_ids());
    for (const auto& [time, id] : zone_.volumes.get_soft_deleted_volumes())
      volume_ids_.push_back(id);
    for (const auto& [tenant, usage] : zone_.volumes.get_tenants()) {
      for (const auto& [name, id] : usage.names_and_ids) volume_ids_.push_back(id);
    }
    for (const VolumeId id : zone_.volumes.list_segmented_ids()) {
      for (const pb::VolumeRecord* segment : zone_.volumes.list_segments(id)) {
        if (segment->volume_id() != id) volume_ids_.emplace_back(segment->volume_id());
      }
    }
  }
  visit_volumes(&ZoneRebuilder::load_volume, [this] { collect_reports(); });
}

// In steps, because a leader that does not renew its term for 1.6 s is replaced.
void ZoneRebuilder::visit_volumes(Visitor visitor, Callback on_visited, std::size_t first_index) {
  const std::size_t end_index = std::min(volume_ids_.size(), first_index + kVolumesPerStep);
  for (std::size_t index = first_index; index < end_index; ++index) {
    (this->*visitor)(volume_ids_[index], volumes_[volume_ids_[index]]);
  }
  if (end_index == volume_ids_.size()) return on_visited();
  timer_.start(kStepDelay,
               [this, visitor, on_visited = std::move(on_visited), end_index]() mutable {
                 visit_volumes(visitor, std::move(on_visited), end_index);
               });
}

void ZoneRebuilder::load_volume(VolumeId id, Volume& volume) {
  volume.record = *zone_.volumes.find(id);
  // The plan may have been carried out since, and a blank segment would then hide data.
  volume.record.clear_planned_segments();
  if (!volume.record.yielded_name().empty()) {
    volume.record.set_name(std::exchange(*volume.record.mutable_yielded_name(), {}));
  }
  if (volume.record.has_snapshots() && get_segment_index(volume.record) == 0)
    volume.snapshot_summary = summarize_snapshots(volume.record);
  counter_floor_ = std::max({counter_floor_, volume.record.version(), volume.record.epoch()});
}

void ZoneRebuilder::collect_reports() {
  // A resumed rebuild needs every report again: the records do not name the complete candidates.
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    zone_.nodes.get_node(id).record.set_is_unreported(true);
  }
  wait_for_reports();
  listener_.start({.admit_node = std::bind_front(admit_node, std::ref(zone_)),
                   .on_register = std::bind_front(&ZoneRebuilder::handle_register, this),
                   .on_message = [](NodeId, const pb::NodeToController&) {},
                   .on_closed = [](NodeId, bool) {},
                   .on_fragment =
                       [this] {
                         if (phase_ == Phase::kCollecting) wait_for_reports();
                       }});
}

void ZoneRebuilder::wait_for_reports() {
  timer_.start(kQuietPeriod, [this] { reserve_counters(); });
}

void ZoneRebuilder::handle_register(Connection& connection, const pb::Register& registration) {
  const NodeId id(registration.description().member().node_id());
  if (phase_ == Phase::kReservingCounters && unreserved_node_ids_.contains(id)) {
    return handle_reservation(connection, id, registration.counter_floor());
  }
  // A clone may have reported before its original, which has the higher mark.
  const bool is_original = is_registered_elsewhere(zone_, registration) &&
                           is_lower_mark(zone_.nodes.find(id)->record.mark(), registration.mark());
  if (phase_ != Phase::kCollecting || (reported_node_ids_.contains(id) && !is_original)) {
    return listener_.refuse_node(id);
  }
  if (registration.configs_size() < registration.volume_ids_size()) {
    pb::ControllerToNode message;
    message.mutable_registered()->set_needs_configs(true);
    return connection.send(message);
  }
  listener_.refuse_node(id);
  merge_report(registration);
  wait_for_reports();
}

void ZoneRebuilder::merge_report(const pb::Register& registration) {
  const NodeId id(registration.description().member().node_id());
  reported_node_ids_.insert(id);
  unreserved_node_ids_.insert(id);
  zone_.feature_level =
      std::max(zone_.feature_level, to_feature_level(registration.feature_level()));
  counter_floor_ = std::max(counter_floor_, registration.counter_floor());
  for (const std::uint64_t volume_id : registration.deleted_volume_ids())
    merge_tombstone(volume_id);
  const NodeState* node = zone_.nodes.find(id);
  const bool is_rolled_back =
      node != nullptr && is_lower_mark(registration.mark(), node->record.mark());
  merge_node(registration);
  std::map<VolumeId, NodeId> source_ids;
  for (const pb::CompleteCandidate& candidate : registration.complete_candidates()) {
    source_ids[VolumeId(candidate.volume_id())] = NodeId(candidate.source_node_id());
  }
  for (const pb::VolumeConfig& config : registration.configs()) {
    Volume* volume = merge_config(config);
    if (volume == nullptr) continue;
    volume->holder_ids.insert(id);
    if (registration.is_restart()) volume->restarted_holder_ids.insert(id);
    if (const NodeId source_id = source_ids[VolumeId(config.volume_id())];
        source_id != 0 && config.epoch() >= volume->record.epoch()) {
      volume->candidate_ids[source_id] = id;
    }
  }
  for (const pb::VolumeConfig& hint : registration.hints()) {
    if (hint.is_deleted()) {
      merge_tombstone(hint.volume_id());
    } else if (Volume* volume = merge_config(hint)) {
      volume->has_hint = true;
      volume->has_first_hint |=
          hint.version() == volume->record.version() && !hint.were_replicas_created();
    }
  }
  for (const VolumeId volume_id : convert_integers<VolumeId>(registration.unchecked_volume_ids())) {
    const auto found = volumes_.find(volume_id);
    if (found != volumes_.end()) found->second.restarted_holder_ids.insert(id);
  }
  for (const VolumeId volume_id : convert_integers<VolumeId>(
           is_rolled_back ? registration.volume_ids() : registration.sealed_volume_ids())) {
    const auto found = volumes_.find(volume_id);
    if (found != volumes_.end()) found->second.sealed_holder_ids.insert(id);
  }
  for (const VolumeId volume_id : convert_integers<VolumeId>(registration.sealed_volume_ids())) {
    const auto found = volumes_.find(volume_id);
    if (found != volumes_.end()) found->second.source_ids.insert(id);
  }
}

void ZoneRebuilder::merge_node(const pb::Register& registration) {
  for (const NodeId replaced_id : zone_.nodes.update_description(registration.description())) {
    zone_.nodes.get_node(replaced_id).record.set_is_replaced(true);
  }
  NodeState& node = zone_.nodes.get_node(NodeId(registration.description().member().node_id()));
  node.raise_mark(registration.mark());
  node.record.set_issued_incarnation(
      std::max(node.record.issued_incarnation(), registration.mark().incarnation()));
}

void ZoneRebuilder::merge_tombstone(std::uint64_t volume_id) {
  deleted_ids_.emplace(volume_id);
  deleted_segmented_ids_.insert(get_segmented_volume_id(volume_id));
}

ZoneRebuilder::Volume* ZoneRebuilder::merge_config(const pb::VolumeConfig& config) {
  if (config.volume_id() == 0 || config.primary().node_id() == 0 ||
      config.mirror().node_id() == 0 ||
      (config.has_layout() && !is_valid_layout(config.layout()))) {
    return nullptr;
  }
  const bool is_verified = !volumes_.contains(VolumeId(config.volume_id())) &&
                           zone_.volumes.find(VolumeId(config.volume_id())) != nullptr;
  if (is_verified) return nullptr;
  const auto [entry, is_new] = volumes_.try_emplace(VolumeId(config.volume_id()));
  if (is_new) volume_ids_.push_back(entry->first);
  Volume& volume = entry->second;
  counter_floor_ = std::max({counter_floor_, config.version(), config.epoch()});
  if (config.epoch() > volume.record.epoch()) volume.candidate_ids.clear();
  if (config.snapshot_summary().version() > volume.snapshot_summary.version())
    volume.snapshot_summary = config.snapshot_summary();
  const ConfigOrder order = compare_config(config, volume.record);
  const bool is_new_conflict =
      order == ConfigOrder::kConflicting && !volume.record.has_conflicting_config();
  if (is_new_conflict) volume.record.set_has_conflicting_config(true);
  // In a conflict the record is usually what a controller has made of restored records.
  if (order != ConfigOrder::kLater && !is_new_conflict) {
    if (has_later_attachment(config, volume.record)) copy_attachment(config, volume.record);
    return &volume;
  }
  for (const pb::Member* member : {&config.primary(), &config.mirror()}) {
    NodeState& node = zone_.nodes.get_node(NodeId(member->node_id()));
    // It has become a member after the backup, so its removal there may have been undone.
    if (!zone_.is_rebuild_resumed && node.record.is_removed() &&
        !is_member(volume.record, node.get_id())) {
      node.record.clear_is_replaced();
      node.record.clear_is_removed();
    }
    if (node.get_member().server_name().empty()) {
      *node.record.mutable_description()->mutable_member() = *member;
      node.record.set_is_unreported(true);
    }
  }
  std::optional<pb::VolumeRecord> attached_record;
  if (has_later_attachment(volume.record, config)) attached_record = volume.record;
  const std::uint64_t version = std::max(config.version(), volume.record.version());
  copy_config(config, volume.record);
  volume.record.set_version(version);
  if (attached_record) copy_attachment(*attached_record, volume.record);
  volume.has_first_hint = false;
  return &volume;
}

// Nobody waits for a node whose server has reported with another disk.
void ZoneRebuilder::retire_replaced_disks() {
  std::set<std::pair<std::string, std::string>> reported_shards;
  for (const NodeId id : reported_node_ids_) {
    const pb::Member& member = zone_.nodes.get_node(id).get_member();
    reported_shards.emplace(member.server_name(), member.address());
  }
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (!reported_node_ids_.contains(id) &&
        reported_shards.contains({node.get_member().server_name(), node.get_member().address()})) {
      zone_.nodes.get_node(id).record.set_is_replaced(true);
    }
  }
}

// A client or a missing node may be the only one to hear of what this rebuild commits. The nodes
// therefore store its counters first, so that a later rebuild passes them.
void ZoneRebuilder::reserve_counters() {
  phase_ = Phase::kReservingCounters;
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    counter_floor_ = std::max(counter_floor_, node.record.issued_incarnation());
  }
  counter_floor_ += kCounterGap;
  timer_.start(unreserved_node_ids_.empty() ? Duration::zero() : kQuietPeriod,
               [this] { store_records(); });
}

void ZoneRebuilder::handle_reservation(Connection& connection, NodeId id,
                                       std::uint64_t stored_floor) {
  if (stored_floor < counter_floor_) {
    pb::ControllerToNode message;
    message.mutable_registered()->set_counter_floor(counter_floor_);
    return connection.send(message);
  }
  listener_.refuse_node(id);
  unreserved_node_ids_.erase(id);
  if (unreserved_node_ids_.empty()) timer_.start(Duration::zero(), [this] { store_records(); });
}

// Nodes come first, so that an interrupted rebuild knows the members of every stored volume.
void ZoneRebuilder::store_records() {
  phase_ = Phase::kStoring;
  retire_replaced_disks();
  // A removed node that returns must not be taken for the sign of another loss of etcd.
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    if (reported_node_ids_.contains(id) ||
        (node.record.is_removed() && node.record.is_unreported()))
      zone_.nodes.get_node(id).record.set_issued_incarnation(counter_floor_);
  }
  missing_count_ = std::ranges::count_if(
      zone_.nodes.get_nodes(), [this](const auto& entry) { return is_missing(entry.second); });
  store_nodes([this] {
    visit_volumes(&ZoneRebuilder::link_segment, [this] {
      visit_volumes(&ZoneRebuilder::settle_volume, [this] {
        visit_volumes(&ZoneRebuilder::confirm_volume, [this] {
          visit_volumes(&ZoneRebuilder::fence_segment, [this] { store_volumes(); });
        });
      });
    });
  });
}

bool ZoneRebuilder::is_missing(const NodeState& node) const {
  if (node.record.is_replaced()) return false;
  return unreserved_node_ids_.contains(node.get_id()) ||
         (node.record.is_unreported() && !reported_node_ids_.contains(node.get_id()));
}

// Any later members took over from one of these two, which sealed its epoch first. It then is still
// sealed, or has heard of a later config and reported that or deleted its replica. One that has
// restarted cannot vouch for that: its disk may be old, or it may have been down for a promotion.
bool ZoneRebuilder::has_current_members(const Volume& volume) const {
  const NodeId primary_id(volume.record.primary_node_id());
  const NodeId mirror_id(volume.record.mirror_node_id());
  const auto can_vouch = [&](NodeId id) {
    return volume.is_unsealed_holder(id) && !volume.restarted_holder_ids.contains(id);
  };
  return !volume.record.has_conflicting_config() && can_vouch(primary_id) && can_vouch(mirror_id) &&
         !(unreserved_node_ids_.contains(primary_id) && unreserved_node_ids_.contains(mirror_id));
}

bool ZoneRebuilder::is_requested(pb::ControlRebuild::Action action, VolumeId id) const {
  return zone_.rebuild_request && zone_.rebuild_request->action() == action &&
         zone_.rebuild_request->volume_id() == id;
}

// This rebuild's reports may be the first to show that the volume is protected.
bool ZoneRebuilder::is_discarded(VolumeId id) const {
  const auto volume = volumes_.find(id);
  return is_requested(pb::ControlRebuild::DISCARD, id) &&
         (volume == volumes_.end() || can_discard_volume(volume->second.record));
}

// Whether an operator has declared that no server is late, and none is.
bool ZoneRebuilder::is_zone_accepted() const {
  return missing_count_ == 0 && zone_.is_rebuild_resumed &&
         (!zone_.is_rebuild_unaccepted || is_requested(pb::ControlRebuild::ACCEPT, VolumeId()));
}

bool ZoneRebuilder::is_accepted(const Volume& volume) const {
  if (is_requested(pb::ControlRebuild::ACCEPT, get_owner_id(volume.record))) return true;
  if (missing_count_ > 0 || volume.record.has_conflicting_config()) return false;
  if (is_bug_injected("accept_unconfirmed_config")) return true;
  const NodeId primary_id(volume.record.primary_node_id());
  const NodeId mirror_id(volume.record.mirror_node_id());
  // A member that has no replica is evidence that the volume was deleted or has moved.
  if (lacks_replica(volume, primary_id) || lacks_replica(volume, mirror_id)) return false;
  // The removal of a lost member is not enough: a late server may hold a hint in its place.
  if (!is_zone_accepted()) return false;
  // Nothing shows whether it has lost every replica, or was purged and its tombstone displaced.
  const auto owner = volumes_.find(get_owner_id(volume.record));
  return owner == volumes_.end() || !is_known_only_from_backup(owner->second);
}

// Whether this is the first pair of a volume of which no node has reported any pair.
bool ZoneRebuilder::is_known_only_from_backup(const Volume& volume) const {
  const VolumeId id(volume.record.volume_id());
  const auto is_unreported = [](const Volume& pair) {
    return pair.holder_ids.empty() && !pair.has_hint;
  };
  if (id != get_owner_id(volume.record) || !is_unreported(volume)) return false;
  if (!volume.record.has_layout()) return true;
  for (std::uint64_t index = 1; index < count_segments(volume.record.layout()); ++index) {
    const auto segment = volumes_.find(id + index);
    // A stored segment that is not in doubt was confirmed by an earlier rebuild.
    if (segment != volumes_.end() ? !is_unreported(segment->second)
                                  : zone_.volumes.find(id + index) != nullptr) {
      return false;
    }
  }
  return true;
}

bool ZoneRebuilder::lacks_replica(const Volume& volume, NodeId id) const {
  return reported_node_ids_.contains(id) && !volume.holder_ids.contains(id);
}

// The member that a cutover removes may be the only node that heard of it, and has then deleted its
// replica and its config. A complete candidate has every write of its epoch and takes that place.
void ZoneRebuilder::redo_lost_cutover(Volume& volume) {
  pb::VolumeRecord& record = volume.record;
  const bool is_primary_removed = lacks_replica(volume, NodeId(record.primary_node_id()));
  if (!is_primary_removed && !lacks_replica(volume, NodeId(record.mirror_node_id()))) return;
  const NodeId source_id(is_primary_removed ? record.mirror_node_id() : record.primary_node_id());
  const auto candidate = volume.candidate_ids.find(source_id);
  // A source whose old disk has lost its seal may have taken writes that its candidate lacks.
  if (candidate == volume.candidate_ids.end() || volume.is_unsealed_holder(source_id)) return;
  record.set_primary_node_id(source_id);
  record.set_mirror_node_id(candidate->second);
}

// A sealed mirror's cutover may have committed, and its lost candidate may have served writes that
// the primary lacks. The sealed member has them.
void ZoneRebuilder::make_source_primary(Volume& volume) {
  pb::VolumeRecord& record = volume.record;
  const NodeId primary_id(record.primary_node_id());
  if (!volume.source_ids.contains(NodeId(record.mirror_node_id())) ||
      volume.source_ids.contains(primary_id) || is_in_promotion_epoch(record)) {
    return;
  }
  record.set_primary_node_id(record.mirror_node_id());
  record.set_mirror_node_id(primary_id);
}

// It keeps the seals of an earlier rebuild, whose config one member may not have stored yet.
void ZoneRebuilder::record_lifted_seals(Volume& volume) const {
  pb::VolumeRecord& record = volume.record;
  const std::array member_ids{NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())};
  const auto is_source = [&](NodeId id) { return volume.source_ids.contains(id); };
  if (std::ranges::none_of(member_ids, is_source)) return;
  pb::LiftedSeals seals;
  seals.set_epoch(counter_floor_);
  for (const NodeId id : member_ids) {
    if (is_source(id) || std::ranges::count(record.lifted_seals().node_ids(), id) > 0)
      seals.add_node_ids(id);
  }
  *record.mutable_lifted_seals() = std::move(seals);
}

// Whether the members may create empty replicas of a confirmed pair: it lies beyond its volume's
// size, or an operator has accepted it although one member never had it and the other is lost.
bool ZoneRebuilder::is_blank(const Volume& volume) const {
  if (volume.has_first_hint && volume.holder_ids.empty()) return true;
  const auto owner = volumes_.find(get_owner_id(volume.record));
  return volume.record.has_layout() && owner != volumes_.end() &&
         !owner->second.record.is_unconfirmed() &&
         get_segment_offset(volume.record) >= get_volume_size(owner->second.record);
}

// Whether the pair is of a clone that nobody can have used. A create or an attach succeeds only
// once a member has stored it, so it takes members that cannot have lost a config to show that.
bool ZoneRebuilder::is_unfinished_clone(const Volume& volume) const {
  const auto owner = volumes_.find(get_owner_id(volume.record));
  if (owner == volumes_.end()) return false;
  const pb::VolumeRecord& record = owner->second.record;
  return record.clone_state() == pb::VolumeRecord::CLONE_UNFINISHED && !record.is_deleted() &&
         record.attachment_number() == 0 && has_current_members(owner->second);
}

// The volume was deleted, or has moved to missing nodes, whose reports will bring it back. Its
// record is dropped; a tombstone could destroy data.
bool ZoneRebuilder::was_deleted(const Volume& volume) const {
  const NodeId primary_id(volume.record.primary_node_id());
  const NodeId mirror_id(volume.record.mirror_node_id());
  // A replaced disk never reports, so its peer decides unless some node still has a replica, or a
  // hint shows that the peer may have been away since the create.
  const auto is_gone = [&](NodeId id) {
    const NodeState* node = zone_.nodes.find(id);
    return lacks_replica(volume, id) || (volume.holder_ids.empty() && !volume.has_first_hint &&
                                         node != nullptr && node->record.is_replaced());
  };
  return !volume.record.is_deleted() && !volume.has_live_segment &&
         !volume.record.has_conflicting_config() &&
         ((lacks_replica(volume, primary_id) && is_gone(mirror_id)) ||
          (lacks_replica(volume, mirror_id) && is_gone(primary_id)));
}

bool ZoneRebuilder::is_confirmed(const Volume& volume) const {
  return volume.record.is_deleted() || has_current_members(volume) || is_accepted(volume);
}

// A segment that is late may hold a later change of the volume than any that was reported.
bool ZoneRebuilder::are_segments_confirmed(const pb::VolumeRecord& record) const {
  const VolumeId id(record.volume_id());
  if (is_requested(pb::ControlRebuild::ACCEPT, id)) return true;
  for (std::uint64_t index = 1; index < count_segments(record.layout()); ++index) {
    const auto segment = volumes_.find(id + index);
    if (segment != volumes_.end() ? was_deleted(segment->second) || !is_confirmed(segment->second)
                                  : zone_.volumes.find(id + index) == nullptr) {
      return false;
    }
  }
  return true;
}

bool ZoneRebuilder::is_whole_volume_confirmed(const Volume& volume) const {
  const pb::VolumeRecord& record = volume.record;
  return is_confirmed(volume) && (!has_segments(record) || (record.primary_node_id() != 0 &&
                                                            are_segments_confirmed(record)));
}

// A fence completes on one member alone only while the other one has stopped. See
// OperationReconciler::is_fence_durable().
bool ZoneRebuilder::may_lack_fence(const Volume& volume) const {
  const NodeId primary_id(volume.record.primary_node_id());
  const NodeId mirror_id(volume.record.mirror_node_id());
  const auto has_every_fence = [&](NodeId id, NodeId peer_id) {
    return volume.holder_ids.contains(id) &&
           (volume.holder_ids.contains(peer_id) || !volume.restarted_holder_ids.contains(id));
  };
  return !has_every_fence(primary_id, mirror_id) && !has_every_fence(mirror_id, primary_id);
}

// A segment keeps its volume's record alive. If there is none, it gets one without members, which
// any report replaces, so that the operator can see the volume and discard it.
void ZoneRebuilder::link_segment(VolumeId id, Volume& volume) {
  if (!volume.record.has_layout()) return;
  const VolumeId owner_id = get_owner_id(volume.record);
  const pb::VolumeRecord* stored_owner = zone_.volumes.find(owner_id);
  if (volume.record.is_deleted() || (stored_owner != nullptr && stored_owner->is_deleted())) {
    deleted_segmented_ids_.insert(owner_id);
  } else if (id == owner_id) {
    for (const pb::VolumeRecord* segment : zone_.volumes.list_segments(id)) {
      volume.has_live_segment |= !volumes_.contains(VolumeId(segment->volume_id()));
    }
  } else if (!was_deleted(volume) && (volumes_.contains(owner_id) || stored_owner == nullptr)) {
    const auto [owner, is_new] = volumes_.try_emplace(owner_id);
    owner->second.has_live_segment = true;
    if (!is_new) return;
    volume_ids_.push_back(owner_id);
    owner->second.record.set_volume_id(owner_id);
    owner->second.record = update_segment(owner->second.record, volume.record);
  }
}

// The members of another segment may have stored a change that those of segment 0 have not.
void ZoneRebuilder::adopt_latest_change(pb::VolumeRecord& record) const {
  const VolumeId id(record.volume_id());
  const auto get_age_key = [](const pb::VolumeRecord& pair) {
    return std::pair(pair.change_count(), get_volume_size(pair));
  };
  const auto consider_segment = [&](const pb::VolumeRecord& segment) {
    if (get_age_key(segment) > get_age_key(record)) record = update_segment(record, segment);
  };
  for (const pb::VolumeRecord* segment : zone_.volumes.list_segments(id))
    consider_segment(*segment);
  for (auto entry = volumes_.upper_bound(id);
       entry != volumes_.end() && get_segmented_volume_id(entry->first) == id; ++entry) {
    consider_segment(entry->second.record);
  }
}

void ZoneRebuilder::settle_volume(VolumeId id, Volume& volume) {
  const VolumeId owner_id = get_owner_id(volume.record);
  if (volume.record.has_layout() && id == owner_id && !volume.record.is_deleted()) {
    volume.pending_snapshot_id = get_pending_snapshot_id(volume.record);
    adopt_latest_change(volume.record);
  }
  if ((volume.record.has_layout() ? deleted_segmented_ids_ : deleted_ids_).contains(owner_id) ||
      is_discarded(owner_id)) {
    make_tombstone(volume.record);
  } else if (is_zone_accepted() || is_bug_injected("accept_unconfirmed_config")) {
    redo_lost_cutover(volume);
  }
}

void ZoneRebuilder::confirm_volume(VolumeId id, Volume& volume) {
  pb::VolumeRecord& record = volume.record;
  record.set_is_unconfirmed(!is_whole_volume_confirmed(volume));
  if (id != get_owner_id(record) || record.is_deleted() || was_deleted(volume)) return;
  claim_name(&record);
  // A create succeeds only once these members have stored a later config. Another segment's may
  // have labeled their cut, but nothing shows that all the other cuts still exist.
  if (volume.pending_snapshot_id != 0 && !record.is_unconfirmed())
    mark_snapshot_deleted(volume.snapshot_summary, volume.pending_snapshot_id);
  if (volume.snapshot_summary.version() != 0)
    apply_snapshot_summary(volume.snapshot_summary, *record.mutable_snapshots());
  if (record.is_unconfirmed() || record.attachment_secret().empty() || !may_lack_fence(volume))
    return;
  spdlog::warn("volume {}: ending the attachment of host {}, which a lost member may have fenced",
               format_volume_id(id), record.attached_host());
  record.set_change_count(record.change_count() + 1);
  fence_attachment(record, /*is_forced=*/true);
}

// Only the first segment's fences are sure to have outlived a lost member.
void ZoneRebuilder::fence_segment(VolumeId id, Volume& volume) {
  const auto owner = volumes_.find(get_owner_id(volume.record));
  if (owner == volumes_.end() || owner->first == id || volume.record.is_deleted()) return;
  if (owner->second.record.attachment_number() > volume.record.attachment_number())
    volume.record = update_segment(volume.record, owner->second.record);
}

// A volume whose deletion or rename was lost may come back under a name that was reused. An
// unconfirmed record may only be outdated, so it takes no name from a confirmed one.
void ZoneRebuilder::claim_name(pb::VolumeRecord* record) {
  if (is_soft_deleted(*record)) return;
  const auto [entry, is_unique] =
      records_by_name_.try_emplace({record->tenant(), record->name()}, record);
  const pb::VolumeRecord* owner = zone_.volumes.find_by_name(record->tenant(), record->name());
  if (owner == nullptr || volumes_.contains(VolumeId(owner->volume_id()))) {
    if (is_unique) return;
    const auto get_rank = [](const pb::VolumeRecord* claimant) {
      return std::pair(!claimant->is_unconfirmed(), claimant->created_unix_seconds());
    };
    if (get_rank(record) > get_rank(entry->second)) std::swap(record, entry->second);
  }
  if (record->is_unconfirmed()) record->set_yielded_name(record->name());
  const std::string suffix = fmt::format("-{:016x}", record->volume_id());
  record->set_name(record->name().substr(0, kMaxNameSize - suffix.size()) + suffix);
}

void ZoneRebuilder::store_nodes(Callback on_stored) {
  CompletionCounter counter(std::move(on_stored));
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    zone_.nodes.store_record(id, counter.add_callback());
  }
  counter.finish();
}

void ZoneRebuilder::store_volumes() {
  writes_.emplace([this] { finish_rebuild(); });
  zone_.writer.write(kPriority, {kFormatKey, format_feature_level(zone_.feature_level)},
                     writes_->add_callback());
  zone_.writer.write(kPriority,
                     {.key = kUnacceptedKey,
                      .is_delete = zone_.is_rebuild_resumed &&
                                   (!zone_.is_rebuild_unaccepted || is_zone_accepted())},
                     writes_->add_callback());
  // Also if an operator or a server's report has started it, the cause may be a restore.
  if (!zone_.is_rebuild_resumed) {
    for (Etcd::Operation& operation : list_restore_mark_operations()) {
      if (operation.is_delete)
        zone_.writer.write(kPriority, std::move(operation), writes_->add_callback());
    }
  }
  visit_volumes(&ZoneRebuilder::store_volume, [this] {
    spdlog::warn("{} nodes have reported and {} are missing; {} volumes are unconfirmed",
                 reported_node_ids_.size(), missing_count_, unconfirmed_count_);
    writes_->finish();
  });
}

void ZoneRebuilder::store_volume(VolumeId id, Volume& volume) {
  Etcd::Operation operation{.key = get_volume_key(id), .is_delete = was_deleted(volume)};
  if (!operation.is_delete) {
    pb::VolumeRecord& record = volume.record;
    if (record.is_unconfirmed()) {
      ++unconfirmed_count_;
    } else {
      record.clear_has_conflicting_config();
      make_source_primary(volume);
      record_lifted_seals(volume);
      if (!is_unfinished_clone(volume)) {
        if (!is_blank(volume)) record.set_were_replicas_created(true);
        record.clear_clone_state();
      }
      // The promoted copy may not have heard of its promotion, and applies it only in its epoch.
      if (is_in_promotion_epoch(record) && !is_bug_injected("rebuild_overtakes_promotion"))
        record.set_history_id(counter_floor_);
      record.set_version(counter_floor_);
      record.set_epoch(counter_floor_);
      // Every segment then takes the volume's fields again.
      if (has_segments(record)) record.set_change_count(counter_floor_);
      if (has_segments(record) && record.has_snapshots())
        record.mutable_snapshots()->set_volume_version(counter_floor_);
    }
    // The create may have succeeded or been cancelled since, so it must not cause a later cut. The
    // evidence for the consistency of a segmented volume's cuts may also be lost.
    if (!record.is_unconfirmed() || (record.has_layout() && get_segment_index(record) != 0))
      remove_operation(record, pb::VolumeOperation::kSnapshot);
    if (record.has_snapshots()) {
      record.mutable_snapshots()->clear_first_known_id();
      record.mutable_snapshots()->clear_pending_label();
      record.mutable_snapshots()->clear_pending_group();
      record.mutable_snapshots()->clear_was_whole_before_revert();
    }
    operation.value = record.SerializeAsString();
  }
  zone_.writer.write(kPriority, std::move(operation), writes_->add_callback());
}

// A node counts as reported only once the volume records hold what it reported.
void ZoneRebuilder::finish_rebuild() {
  for (const auto& [id, node] : zone_.nodes.get_nodes()) {
    zone_.nodes.get_node(id).record.set_is_unreported(is_missing(node));
  }
  store_nodes([this] {
    zone_.writer.write(kPriority, {.key = kRebuildKey, .is_delete = true}, std::move(on_done_));
  });
}

}  // namespace bulkhead
