#include "recovery/repairer.h"

#include <spdlog/spdlog.h>

namespace bulkhead {
namespace {

constexpr Duration kRepairPollInterval = std::chrono::milliseconds(10);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

pb::FetchedBlock::Outcome derive_outcome(const Replica& replica, const ReadResult& content,
                                         std::uint64_t offset) {
  if (content.bad_blocks.empty()) return pb::FetchedBlock::FOUND;
  return replica.is_block_retained(offset) ? pb::FetchedBlock::RETAINED : pb::FetchedBlock::BAD;
}

}  // namespace

Repairer::Repairer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                   InboundPeers& inbound, Pacer& pacer)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      links_(links),
      inbound_(inbound),
      pacer_(pacer),
      request_timer_(runtime) {}

Repairer::~Repairer() {
  for (auto& [address, repair] : repairs_) {
    if (Replica* replica = find_replica(address, repair)) {
      std::erase(replica->write_observers, &repair);
    }
  }
}

void Repairer::repair_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets,
                             Completion completion) {
  for (const std::uint64_t offset : offsets) {
    const auto [entry, is_new] = repairs_.try_emplace({replica.id, offset});
    if (!is_new) continue;
    Repair& repair = entry->second;
    repair.range = {offset, kBlockSize};
    repair.instance = replica.instance;
    repair.started_at = runtime_.get_time();
    replica.write_observers.push_back(&repair);
    request_timer_.start(Duration::zero(), [this] { send_requests(); });
  }
  if (completion) {
    repairs_.at({replica.id, offsets.back()}).completions.push_back(std::move(completion));
  }
}

Replica* Repairer::find_replica(const BlockAddress& address, const Repair& repair) {
  Replica* replica = replicas_.find_replica(address.first);
  return replica != nullptr && replica->instance == repair.instance ? replica : nullptr;
}

void Repairer::send_requests() {
  const Time now = runtime_.get_time();
  std::vector<BlockAddress> obsolete_addresses;
  Duration delay = kRetryInterval;
  for (auto& [address, repair] : repairs_) {
    Replica* replica = find_replica(address, repair);
    if (replica == nullptr || !replica->is_intact() || repair.is_overwritten) {
      obsolete_addresses.push_back(address);
      continue;
    }
    if (now < repair.requested_at + kRetryInterval) continue;
    const pb::Member& peer = replica->get_peer();
    repair.link = links_.acquire_link(peer.node_id(), peer.recovery_address());
    if (repair.link->is_failing()) continue;
    // In a pair, an uncommitted write is about to reach both members.
    if (!repair.link->is_connected() || pacer_.get_delay(now) > Duration::zero() ||
        (replica->is_paired() && replica->find_uncommitted_write(repair.range) != 0)) {
      delay = kRepairPollInterval;
      continue;
    }
    replicas_.disown_uncommitted_writes(*replica, repair.range);
    repair.request_id = runtime_.get_random();
    repair.requested_at = now;
    pb::PeerMessage message = make_peer_message(replica->id, repair.request_id);
    message.mutable_fetch_block()->set_epoch(replica->get_epoch());
    message.mutable_fetch_block()->set_offset(repair.range.offset);
    message.mutable_fetch_block()->set_committed_sequence(replica->stored->committed_sequence);
    repair.link->send(message);
    repair.link->expect_reply();
    pacer_.charge_message(kBlockSize, now);
  }
  if (!repairs_.empty()) request_timer_.start(delay, [this] { send_requests(); });
  for (const BlockAddress& address : obsolete_addresses) finish_repair(address, true);
}

void Repairer::handle_request(NodeId sender, const pb::PeerMessage& message) {
  const VolumeId id = message.volume_id();
  const pb::FetchBlock& request = message.fetch_block();
  const ByteRange range{request.offset(), kBlockSize};
  const auto can_vouch = [this, id, sender, request, range] {
    const Replica* replica = replicas_.find_replica(id);
    return replica != nullptr && replica->has_peer(sender) && replicas_.is_trusted(*replica) &&
           replica->get_epoch() == request.epoch() && replica->contains(range) &&
           replica->stored->last_sequence >= request.committed_sequence();
  };
  pb::PeerMessage reply = make_peer_message(id, message.exchange_id());
  reply.mutable_fetched_block()->set_offset(range.offset);
  if (!can_vouch()) return inbound_.send(sender, reply);
  store_.read(id, range, [this, sender, can_vouch, reply](ReadResult content) mutable {
    if (can_vouch()) {
      reply.mutable_fetched_block()->set_outcome(derive_outcome(
          *replicas_.find_replica(reply.volume_id()), content, reply.fetched_block().offset()));
    }
    const bool is_found = reply.fetched_block().outcome() == pb::FetchedBlock::FOUND;
    store_.flush([this, sender, reply, data = is_found ? std::move(content.data) : Buffer()] {
      inbound_.send(sender, reply, data);
    });
  });
}

void Repairer::handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const BlockAddress address{message.volume_id(), message.fetched_block().offset()};
  const auto found = repairs_.find(address);
  if (found == repairs_.end() || found->second.request_id != message.exchange_id()) return;
  Replica* replica = find_replica(address, found->second);
  if (replica == nullptr || !replica->has_peer(sender) || found->second.is_overwritten) {
    return finish_repair(address, true);
  }
  const auto [id, offset] = address;
  const bool is_retained_for_peer = message.fetched_block().outcome() == pb::FetchedBlock::RETAINED;
  if (message.fetched_block().outcome() == pb::FetchedBlock::BAD || is_retained_for_peer) {
    // MarkerHealer will replace the block, here or on the peer.
    if ((replica->is_block_retained(offset) || is_retained_for_peer) &&
        runtime_.get_time() - found->second.started_at < kLastCopyTimeout) {
      return;
    }
    ++lost_count_;
    spdlog::error("volume {}: the block at offset {} is bad on both replicas", id, offset);
    finish_repair(address, false);
  } else if (payload.size() == kBlockSize && !replica->is_sealed()) {
    // The peer's block may hold a later write, which a complete candidate would never receive. A
    // sealed replica therefore asks again in the next epoch.
    ++repaired_count_;
    spdlog::warn("volume {}: repaired the block at offset {} from the peer", id, offset);
    replicas_.replace_bad_block(*replica, offset, std::move(payload));
    finish_repair(address, true);
  }
}

void Repairer::finish_repair(const BlockAddress& address, bool is_readable) {
  auto node = repairs_.extract(address);
  Repair& repair = node.mapped();
  if (Replica* replica = find_replica(address, repair)) {
    std::erase(replica->write_observers, &repair);
  }
  for (Completion& completion : repair.completions) completion(is_readable);
}

}  // namespace bulkhead
