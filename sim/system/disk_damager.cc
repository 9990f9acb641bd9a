#include "sim/system/disk_damager.h"

#include "common/check.h"
#include "protocol/node_state.pb.h"
#include "protocol/peer.pb.h"
#include "storage/format.h"

namespace bulkhead::sim {

DiskDamager::DiskDamager(World& world, Zone& zone)
    : random_(world.get_random().draw()),
      zone_(zone),
      victim_(*random_.draw_element(zone.get_servers())),
      log_end_offset_(
          storage::Geometry::compute(zone.get_options().server_capacity).get_snapshot_offset(0)) {
  zone.add_frame_observer([this](const SentFrame& frame) {
    pb::PeerMessage message;
    const bool involves_victim =
        frame.sender.name == victim_.get_name() || frame.receiver.name == victim_.get_name();
    if (involves_victim && is_recovery_frame(frame) && frame.frame.parse_into(message) &&
        message.has_finish_copy()) {
      const pb::VolumeConfig& config = message.finish_copy().config();
      for (const pb::Member* member : {&config.primary(), &config.mirror()}) {
        Epoch& epoch = sealed_epochs_[{message.volume_id(), member->server_name()}];
        epoch = std::max(epoch, config.epoch());
      }
    }
  });
}

bool DiskDamager::are_cutovers_witnessed() const {
  for (const auto& [member, epoch] : sealed_epochs_) {
    const auto& [id, server_name] = member;
    for (const auto& server : zone_.get_servers()) {
      if (server.get() == &victim_ || server->get_name() != server_name) continue;
      if (server->get_node() == nullptr) return false;
      const Replica* replica = server->get_node()->get_replicas().find_replica(id);
      const bool is_outdated = replica != nullptr
                                   ? replica->is_member() && replica->durable_epoch <= epoch
                                   : server->get_store()->get_pending_bytes() > 0;
      if (is_outdated) return false;
    }
  }
  return true;
}

void DiskDamager::take_snapshot() {
  const Store* store = victim_.get_store();
  if (store == nullptr || store->get_pending_bytes() > 0) return;
  pb::NodeState state;
  BULKHEAD_CHECK(state.ParseFromString(store->get_node_metadata()));
  Snapshot snapshot{store->get_node_id(), {}, victim_.get_medium().get_snapshot()};
  snapshot.mark.set_incarnation(state.incarnation());
  snapshot.mark.set_position(store->get_durable_position());
  snapshots_.push_back(std::move(snapshot));
}

void DiskDamager::install_empty_disk() {
  victim_.mark_damaged();
  victim_.power_off();
  victim_.get_medium().restore({});
}

void DiskDamager::install_old_disk() {
  victim_.power_off();
  const Snapshot* snapshot = draw_witnessed_snapshot();
  if (snapshot == nullptr || !are_cutovers_witnessed()) return;
  spdlog::debug("OLD DISK of node {} at {}", snapshot->node_id, snapshot->mark.ShortDebugString());
  victim_.mark_damaged();
  victim_.get_medium().restore(snapshot->blocks);
}

void DiskDamager::damage_blocks() {
  Medium& medium = victim_.get_medium();
  const Snapshot* snapshot = random_.draw_chance(0.2) ? draw_witnessed_snapshot() : nullptr;
  std::vector<std::uint64_t> offsets;
  for (const auto& [offset, block] : medium.get_snapshot()) {
    const bool is_old = snapshot != nullptr && snapshot->blocks.contains(offset) &&
                        snapshot->blocks.at(offset) == block;
    if (offset >= log_end_offset_ || is_old) offsets.push_back(offset);
  }
  if (offsets.empty()) return;
  victim_.mark_damaged();
  for (std::uint64_t count = 1U << random_.draw_below(5); count > 0; --count) {
    const std::uint64_t offset = random_.draw_element(offsets);
    spdlog::debug("DAMAGE {} offset {}", victim_.get_name(), offset);
    random_.draw_chance(0.7) ? medium.corrupt_block(offset) : medium.make_unreadable(offset);
  }
}

void DiskDamager::set_misdirecting(bool is_misdirecting) {
  if (is_misdirecting) victim_.mark_damaged();
  Medium::Options& options = victim_.get_medium().get_options();
  options.min_misdirected_offset = log_end_offset_;
  options.misdirected_write_probability = is_misdirecting ? 0.1 : 0;
}

const DiskDamager::Snapshot* DiskDamager::draw_witnessed_snapshot() {
  std::vector<const Snapshot*> candidates;
  for (const Snapshot& snapshot : snapshots_) {
    const pb::NodeRecord* record = zone_.find_node_record(snapshot.node_id);
    if (record != nullptr &&
        std::pair(snapshot.mark.incarnation(), snapshot.mark.position()) <
            std::pair(record->mark().incarnation(), record->mark().position())) {
      candidates.push_back(&snapshot);
    }
  }
  if (candidates.empty()) return nullptr;
  return random_.draw_chance(0.5) ? candidates.back() : random_.draw_element(candidates);
}

}  // namespace bulkhead::sim
