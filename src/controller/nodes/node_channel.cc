#include "controller/nodes/node_channel.h"

#include <algorithm>

#include "common/prefetch.h"
#include "controller/nodes/removed_members.h"
#include "controller/snapshots/snapshot_rules.h"
#include "controller/snapshots/snapshot_summary.h"
#include "controller/status/zone_views.h"
#include "controller/volumes/segment_rules.h"
#include "protocol/arena_message.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

constexpr std::size_t kUpdatePartSize = kMiB;
// Further configs wait as ids until the node has read these bytes.
constexpr std::size_t kMaxUnsentUpdateBytes = 8 * kMiB;
constexpr Duration kUpdateRetryDelay = std::chrono::milliseconds(5);

}  // namespace

NodeChannel::NodeChannel(Runtime& runtime, ZoneState& zone, NodeId node_id)
    : runtime_(runtime),
      zone_(zone),
      node_id_(node_id),
      flush_timer_(runtime),
      fence_timer_(runtime) {}

void NodeChannel::open(Connection& connection, const pb::Register& registration,
                       pb::Registered registered) {
  close();
  connection_ = &connection;
  add_missing_configs(registration, registered);
  for (const pb::VolumeConfig& hint : registration.hints()) zone_.hints.add_hint(node_id_, hint);
  if (const auto& unconfirmed_ids = zone_.volumes.get_unconfirmed_ids(); !unconfirmed_ids.empty()) {
    for (const VolumeId id : convert_integers<VolumeId>(registration.volume_ids())) {
      if (unconfirmed_ids.contains(id)) registered.add_unconfirmed_volume_ids(id);
    }
  }
  *registered.mutable_zone_identity() = zone_.identity;
  registered.set_feature_level(to_number(zone_.feature_level));
  registered.mutable_down_node_ids()->Add(down_peer_ids_.begin(), down_peer_ids_.end());
  pb::ControllerToNode message;
  *message.mutable_registered() = std::move(registered);
  connection.send(message);
}

void NodeChannel::add_missing_configs(const pb::Register& registration,
                                      pb::Registered& registered) {
  const VolumeTable::NodeUsage& usage = zone_.volumes.get_node_usage(node_id_);
  NodeState& node = zone_.nodes.get_node(node_id_);
  node.unknown_ids.clear();
  const bool has_moved = node.record.has_moved();
  bool has_any_peer_moved = false;
  for (const auto& [peer_id, count] : usage.volume_counts_by_peer) {
    const NodeState& peer = zone_.nodes.get_node(peer_id);
    if (peer.is_presumed_down()) add_down_peer(peer_id);
    if (auto absence = take_new_absence(peer_id))
      *registered.add_absent_peers() = *std::move(absence);
    has_any_peer_moved |= peer.record.has_moved();
  }
  // A config that a release before 0.4.0 has stored may lack its summary.
  const bool may_lack_summaries = registration.feature_level() < to_number(FeatureLevel::kLevel3);
  if (!has_moved && !has_any_peer_moved && !may_lack_summaries &&
      zone_.volumes.has_current_versions(registration)) {
    return;
  }

  zone_.volumes.prefetch_listed_records(registration);
  absl::btree_map<VolumeId, std::uint64_t> known_versions;
  for (const VolumeId id : usage.volume_ids)
    known_versions.emplace_hint(known_versions.end(), id, 0);
  for (int index = 0; index < registration.volume_ids_size(); ++index) {
    known_versions[VolumeId(registration.volume_ids(index))] =
        index < registration.versions_size() ? registration.versions(index) : 0;
  }
  for (const auto& [id, known_version] : known_versions) {
    const pb::VolumeRecord* record = zone_.volumes.find_for_node(id, node_id_);
    if (record == nullptr && zone_.volumes.find(id) == nullptr) node.unknown_ids.insert(id);
    if (record == nullptr) continue;
    if (is_member(*record, node_id_) && known_version == record->version() && !has_moved &&
        !(may_lack_summaries && record->has_snapshots()) &&
        !zone_.nodes.get_node(get_peer_id(*record, node_id_)).record.has_moved()) {
      continue;
    }
    fill_stored_config(zone_, *record, *registered.add_configs());
  }
}

void NodeChannel::close() {
  connection_ = nullptr;
  is_silent_ = false;
  last_lease_.reset();
  flush_timer_.stop();
  unsent_volume_ids_.clear();
  unsent_discarded_copies_.clear();
  unsent_conflict_choices_.clear();
  unsent_hints_.clear();
  unsent_peer_ids_.clear();
  unsent_origin_requests_.clear();
  unsent_absences_.clear();
  down_peer_ids_.clear();
  told_stopped_incarnations_.clear();
  sent_update_number_ = 0;
  acknowledged_update_number_ = 0;
  awaited_versions_.clear();
  for (Fence& fence : fences_) fence.update_number.reset();
}

void NodeChannel::push_config(VolumeId id) {
  if (connection_ == nullptr) return;
  unsent_volume_ids_.insert(id);
  schedule_flush();
}

void NodeChannel::push_conflict_choice(const pb::ConflictChoice& choice) {
  push_config(VolumeId(choice.volume_id()));
  if (connection_ != nullptr) unsent_conflict_choices_.push_back(choice);
}

void NodeChannel::push_discard(const pb::KeptCopy& copy) {
  push_config(VolumeId(copy.volume_id()));
  if (connection_ != nullptr) unsent_discarded_copies_.push_back(copy);
}

void NodeChannel::push_hint(const pb::VolumeConfig& hint) {
  if (connection_ == nullptr) return;
  unsent_hints_[VolumeId(hint.volume_id())] = hint;
  schedule_flush();
}

void NodeChannel::push_hint_release(VolumeId id) {
  if (connection_ == nullptr) return;
  unsent_hints_[id].reset();
  schedule_flush();
}

void NodeChannel::push_origin_request(pb::OriginRequest request) {
  if (connection_ == nullptr) return;
  unsent_origin_requests_.push_back(std::move(request));
  schedule_flush();
}

bool NodeChannel::add_down_peer(NodeId peer_id) {
  if (!down_peer_ids_.insert(peer_id).second) return false;
  zone_.nodes.get_node(peer_id).notified_ids.insert(node_id_);
  return true;
}

void NodeChannel::push_liveness(const NodeState& peer) {
  if (connection_ == nullptr) return;
  const bool is_news = peer.is_presumed_down() ? add_down_peer(peer.get_id())
                                               : down_peer_ids_.erase(peer.get_id()) > 0;
  if (!is_news) return;
  unsent_peer_ids_.insert(peer.get_id());
  schedule_flush();
}

std::optional<pb::AbsentNode> NodeChannel::take_new_absence(NodeId peer_id) {
  if (!zone_.has_stopped(peer_id)) return std::nullopt;
  const pb::NodeRecord& record = zone_.nodes.find(peer_id)->record;
  const std::uint64_t incarnation = record.is_replaced() ? 0 : record.exited_incarnation();
  const auto [told, is_first] = told_stopped_incarnations_.try_emplace(peer_id, incarnation);
  if (!is_first && std::exchange(told->second, incarnation) == incarnation) return std::nullopt;
  pb::AbsentNode absence;
  absence.set_node_id(peer_id);
  absence.set_stopped_incarnation(incarnation);
  absence.set_is_lost(record.is_replaced());
  return absence;
}

void NodeChannel::push_absence(NodeId peer_id) {
  if (connection_ == nullptr) return;
  if (auto absence = take_new_absence(peer_id)) {
    unsent_absences_.push_back(*std::move(absence));
    schedule_flush();
  }
}

void NodeChannel::push_feature_level() {
  if (connection_ == nullptr) return;
  send_update();
}

void NodeChannel::set_silent(bool is_silent) {
  if (std::exchange(is_silent_, is_silent) && !is_silent) schedule_flush();
}

void NodeChannel::schedule_flush() {
  if (!is_silent_ && !flush_timer_.is_pending())
    flush_timer_.start(Duration::zero(), [this] { flush(); });
}

void NodeChannel::flush() {
  if (!unsent_volume_ids_.empty() || !unsent_peer_ids_.empty() ||
      !unsent_origin_requests_.empty() || !unsent_hints_.empty() || !unsent_absences_.empty()) {
    send_update();
  }
}

std::size_t NodeChannel::add_config(VolumeId id, pb::ConfigUpdate& update) {
  const pb::VolumeRecord* record = zone_.volumes.find_for_node(id, node_id_);
  record_sent_version(id, record);
  if (record == nullptr) return 0;
  pb::VolumeConfig& config = *update.add_configs();
  fill_stored_config(zone_, *record, config);
  std::size_t size = config.ByteSizeLong();
  if (record->has_snapshots()) {
    *update.add_snapshot_plans() =
        plan_snapshots(*record, node_id_, zone_.snapshots.get_report(id, node_id_));
    size += update.snapshot_plans().rbegin()->ByteSizeLong();
  }
  if (is_member(*record, node_id_)) {
    push_liveness(zone_.nodes.get_node(get_peer_id(*record, node_id_)));
    push_absence(get_peer_id(*record, node_id_));
    if (has_reported_bad_blocks(zone_, node_id_, id)) {
      pb::FormerMembers& members = *update.add_former_members();
      members.set_volume_id(id);
      for (const NodeId holder_id : list_possible_holder_ids(zone_, *record))
        members.add_node_ids(holder_id);
    }
  } else if (!record->is_deleted() && is_volume_unavailable(zone_, *record)) {
    update.add_unavailable_volume_ids(id);
  } else if (!record->is_deleted() && !are_members_healthy(zone_, *record)) {
    update.add_degraded_volume_ids(id);
  }
  return size;
}

// Only the last part has the new number, so that a fence waits for all of them.
void NodeChannel::send_update() {
  ArenaMessage<pb::ControllerToNode, 32 * kKiB> storage;
  pb::ControllerToNode& message = *storage;
  pb::ConfigUpdate& update = *message.mutable_update();
  if (unsent_volume_ids_.size() <= kPrefetchBatchSize)
    zone_.volumes.prefetch_records(
        std::vector(unsent_volume_ids_.begin(), unsent_volume_ids_.end()));
  while (true) {
    if (connection_->get_unsent_bytes() > kMaxUnsentUpdateBytes && !unsent_volume_ids_.empty())
      return flush_timer_.start(kUpdateRetryDelay, [this] { flush(); });
    update.set_feature_level(to_number(zone_.feature_level));
    for (std::size_t size = 0; size < kUpdatePartSize && !unsent_volume_ids_.empty();)
      size += add_config(unsent_volume_ids_.extract(unsent_volume_ids_.begin()).value(), update);
    if (unsent_volume_ids_.empty()) break;
    update.set_number(sent_update_number_);
    connection_->send(message);
    update.Clear();
  }
  update.set_number(++sent_update_number_);
  for (pb::KeptCopy& copy : std::exchange(unsent_discarded_copies_, {}))
    *update.add_discarded_copies() = std::move(copy);
  for (pb::ConflictChoice& choice : std::exchange(unsent_conflict_choices_, {}))
    *update.add_conflict_choices() = std::move(choice);
  for (auto& [id, hint] : std::exchange(unsent_hints_, {})) {
    if (hint) {
      *update.add_hints() = *std::move(hint);
    } else {
      update.add_released_hint_ids(id);
    }
  }
  for (pb::OriginRequest& request : std::exchange(unsent_origin_requests_, {}))
    *update.add_origin_requests() = std::move(request);
  for (pb::AbsentNode& absence : std::exchange(unsent_absences_, {}))
    *update.add_absent_peers() = std::move(absence);
  for (const NodeId id : std::exchange(unsent_peer_ids_, {})) {
    down_peer_ids_.contains(id) ? update.add_down_node_ids(id) : update.add_up_node_ids(id);
  }
  connection_->send(message);
}

void NodeChannel::send_lease(std::uint64_t heartbeat_number, Time received_at) {
  flush();
  if (!unsent_volume_ids_.empty()) return;
  // The node times the lease from sending the heartbeat, which was earlier.
  lease_expires_at_ = std::max(lease_expires_at_, received_at + add_clock_drift(kLeaseTerm));
  last_lease_.emplace().set_heartbeat_number(heartbeat_number);
  last_lease_->set_activity_interval_ms(
      to_milliseconds(zone_.activity.update_report_interval(zone_.volumes.get_record_count())));
  send_last_lease();
}

void NodeChannel::repeat_lease(Time now) {
  if (last_lease_ && now - lease_sent_at_ >= kLeaseTerm) send_last_lease();
}

void NodeChannel::send_last_lease() {
  lease_sent_at_ = runtime_.get_time();
  pb::ControllerToNode message;
  *message.mutable_lease() = *last_lease_;
  connection_->send(message);
}

void NodeChannel::handle_acknowledgement(std::uint64_t update_number) {
  acknowledged_update_number_ = std::min(update_number, sent_update_number_);
  if (acknowledged_update_number_ == sent_update_number_ && unsent_volume_ids_.empty())
    synchronized_at_ = runtime_.get_time();
  if (!fences_.empty()) complete_fences();
}

void NodeChannel::release_lease() {
  lease_expires_at_ = Time::min();
  for (Fence& fence : fences_) fence.expires_at = Time::min();
  complete_fences();
}

void NodeChannel::fence(VolumeId id, FenceCallback callback) {
  push_config(id);
  const Time now = runtime_.get_time();
  if (lease_expires_at_ <= now) return callback(false);
  Fence& fence = fences_.emplace_back(Fence{{}, lease_expires_at_, std::move(callback)});
  if (connection_ != nullptr) fence.update_number = sent_update_number_ + 1;
  if (!fence_timer_.is_pending()) {
    fence_timer_.start(lease_expires_at_ - now, [this] { complete_fences(); });
  }
}

void NodeChannel::confirm_version(VolumeId id, std::uint64_t version, FenceCallback callback) {
  if (connection_ == nullptr) return fence(id, std::move(callback));
  AwaitedVersion& awaited = awaited_versions_[id];
  if (awaited.version != version) awaited = {.version = version};
  if (!awaited.update_number || *awaited.update_number > acknowledged_update_number_) {
    return fence(id, std::move(callback));
  }
  push_config(id);
  callback(true);
}

void NodeChannel::record_sent_version(VolumeId id, const pb::VolumeRecord* record) {
  const auto found = awaited_versions_.find(id);
  if (found == awaited_versions_.end()) return;
  AwaitedVersion& awaited = found->second;
  if (record == nullptr || record->version() != awaited.version) {
    awaited_versions_.erase(found);
  } else if (!awaited.update_number) {
    awaited.update_number = sent_update_number_ + 1;
  }
}

void NodeChannel::complete_fences() {
  const Time now = runtime_.get_time();
  while (!fences_.empty()) {
    Fence& fence = fences_.front();
    const bool is_acknowledged =
        fence.update_number && *fence.update_number <= acknowledged_update_number_;
    if (!is_acknowledged && fence.expires_at > now) {
      return fence_timer_.start(fence.expires_at - now, [this] { complete_fences(); });
    }
    FenceCallback callback = std::move(fence.callback);
    fences_.pop_front();
    callback(is_acknowledged);
  }
  fence_timer_.stop();
}

}  // namespace bulkhead
