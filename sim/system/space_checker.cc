#include "sim/system/space_checker.h"

namespace bulkhead::sim {
namespace {

constexpr Duration kSpaceCheckInterval = std::chrono::milliseconds(20);

}  // namespace

void SpaceChecker::check_servers(Duration now) {
  if (now < next_check_at_) return;
  next_check_at_ = now + kSpaceCheckInterval;
  for (const auto& server : zone_.get_servers()) {
    std::uint64_t committed_bytes = 0;
    for (const Shard* shard : server->list_shards()) {
      Node& node = *shard->get_node();
      committed_bytes += shard->get_store()->get_committed_bytes();
      has_seen_overcommitment_ |= shard->get_store()->get_overcommitted_bytes() > 0;
      has_seen_full_disk_ |= node.get_replicas().get_space().get_lacking_credit_bytes() > 0;
      // A disk that has lost records may have lost a credit or a replica.
      if (!server->is_damaged()) check_members(*server, *shard);
    }
    if (committed_bytes > server->get_layout().get_capacity()) {
      verdict_.report("overfull_disk", "{} has committed {} of {} bytes", server->get_name(),
                      committed_bytes, server->get_layout().get_capacity());
    }
  }
}

void SpaceChecker::check_members(const ServerHost& server, const Shard& shard) {
  ReplicaTable& replicas = shard.get_node()->get_replicas();
  if (replicas.get_space().get_uncredited_write_count() > 0) {
    verdict_.report("uncredited_write", "{} has no credit for a write that its peer has logged",
                    server.get_name());
  }
  std::map<PairId, Epoch>& epochs = paired_epochs_[replicas.get_node_id()];
  for (const auto& [id, replica] : replicas.get_replicas()) {
    if (replica.is_paired()) epochs[id] = replica.get_epoch();
  }
  // A rebuild of etcd may go back to an earlier epoch.
  if (zone_.get_etcd().get_erase_count() > 0) return;
  for (const auto& [id, epoch] : epochs) {
    if (shard.get_store()->find_replica(id) != nullptr) continue;
    const pb::VolumeRecord& record = zone_.get_volumes().at(get_volume_id(id)).back();
    if (!record.is_deleted() && record.epoch() == epoch) {
      verdict_.report("evicted_member", "{} has deleted its member of volume {} in epoch {}",
                      server.get_name(), id, epoch);
    }
  }
}

}  // namespace bulkhead::sim
