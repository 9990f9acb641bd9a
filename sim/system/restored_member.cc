#include "sim/system/restored_member.h"

#include <algorithm>

namespace bulkhead::sim {

bool RestoredMember::choose_peer() {
  for (const auto& [id, history] : zone_.get_volumes()) {
    if (history.back().is_deleted() || find_standby_watermark(PairId(id)) == 0) continue;
    const auto [primary, mirror] = zone_.get_members(history.back());
    if (primary == &victim_ || mirror == &victim_) peer_ = primary == &victim_ ? mirror : primary;
  }
  return peer_ != nullptr;
}

void RestoredMember::take_image() {
  for (const auto& host : zone_.get_control_hosts()) {
    if (host->get_name().starts_with("controller")) host->kill();
  }
  image_ = victim_.get_medium().get_image();
  image_sequences_ = read_last_sequences();
}

void RestoredMember::power_off_members() {
  spdlog::debug("FAULT power loss of {} and {}", victim_.get_name(), peer_->get_name());
  final_sequences_ = read_last_sequences();
  victim_.power_off();
  peer_->power_off();
}

void RestoredMember::restart_victim(bool evicts_standbys) {
  const bool is_refutable = std::ranges::all_of(final_sequences_, [this](const auto& entry) {
    const Sequence image_sequence = image_sequences_[entry.first];
    return entry.second == image_sequence || find_standby_watermark(entry.first) > image_sequence;
  });
  spdlog::debug("OLD DISK of {}: {}", victim_.get_name(), is_refutable);
  if (is_refutable) victim_.roll_back(std::move(image_));
  if (evicts_standbys) {
    for (const auto& [id, sequence] : final_sequences_) {
      for (Shard* shard : zone_.list_shards())
        shard->get_node()->get_replicas().evict_candidate(id);
    }
  }
  victim_.start();
  for (const auto& host : zone_.get_control_hosts()) host->start();
}

std::map<PairId, Sequence> RestoredMember::read_last_sequences() const {
  std::map<PairId, Sequence> sequences;
  for (const Shard* shard : victim_.list_shards()) {
    for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas()) {
      if (replica.is_member() && replica.get_peer().server_name() == peer_->get_name())
        sequences[id] = replica.get_stored().last_sequence;
    }
  }
  return sequences;
}

Sequence RestoredMember::find_standby_watermark(PairId id) const {
  for (const Shard* shard : zone_.list_shards()) {
    const Replica* replica = shard->get_node()->get_replicas().find_replica(id);
    if (replica != nullptr && replica->is_standby()) return replica->get_watermarks().get_highest();
  }
  return {};
}

}  // namespace bulkhead::sim
