#include "recovery/repairer.h"

#include <spdlog/spdlog.h>

#include "common/volume_id.h"

namespace bulkhead {
namespace {

constexpr Duration kRepairPollInterval = std::chrono::milliseconds(10);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

}  // namespace

Repairer::Repairer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                   Pacer& pacer)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      links_(links),
      pacer_(pacer),
      request_timer_(runtime) {}

Repairer::~Repairer() {
  for (auto& [address, repair] : repairs_) {
    if (Replica* replica = find_replica(address, repair)) {
      replica->remove_write_observer(&repair);
    }
  }
}

void Repairer::repair_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets,
                             Completion completion) {
  for (const std::uint64_t offset : offsets) {
    const auto [entry, is_new] = repairs_.try_emplace({replica.get_id(), offset});
    if (!is_new) continue;
    Repair& repair = entry->second;
    repair.range = {offset, kBlockSize};
    repair.instance = replica.get_instance();
    repair.started_at = runtime_.get_time();
    replica.add_write_observer(&repair);
    confirm_bad_block(entry->first, repair);
  }
  if (completion) {
    repairs_.at({replica.get_id(), offsets.back()}).completions.push_back(std::move(completion));
  }
}

// The read that found the block bad may be older than a write or a repair of it. The peer's content
// could then undo that write, or the peer's bad block pass for a loss.
void Repairer::confirm_bad_block(const BlockAddress& address, Repair& repair) {
  repair.confirmation_id = runtime_.get_random();
  store_.read(address.first, repair.range,
              [this, address, id = repair.confirmation_id](ReadResult content) {
                const auto found = repairs_.find(address);
                if (found == repairs_.end() || found->second.confirmation_id != id) return;
                Repair& current = found->second;
                Replica* replica = find_replica(address, current);
                if (replica == nullptr || current.is_overwritten)
                  return finish_repair(address, true);
                if (content.bad_blocks.empty()) {
                  // Whoever has noted the block as bad forgets that only when it is written.
                  if (!replica->is_sealed())
                    replicas_.replace_bad_block(*replica, address.second, std::move(content.data));
                  return finish_repair(address, true);
                }
                current.confirmation_id = 0;
                request_timer_.start(Duration::zero(), [this] { send_requests(); });
              });
}

Replica* Repairer::find_replica(const BlockAddress& address, const Repair& repair) {
  Replica* replica = replicas_.find_replica(address.first);
  return replica != nullptr && replica->get_instance() == repair.instance ? replica : nullptr;
}

void Repairer::send_requests() {
  std::vector<BlockAddress> obsolete_addresses;
  bool is_blocked = false;
  auto entry = repairs_.upper_bound(last_requested_address_);
  for (std::size_t count = repairs_.size(); count > 0; --count, ++entry) {
    if (entry == repairs_.end()) entry = repairs_.begin();
    auto& [address, repair] = *entry;
    Replica* replica = find_replica(address, repair);
    if (replica == nullptr || !replica->is_intact() || repair.is_overwritten) {
      obsolete_addresses.push_back(address);
      continue;
    }
    if (!repair.is_confirmed()) continue;
    const bool is_retained = replica->is_block_retained(repair.range.offset);
    if (is_retained) is_blocked |= !request_block(*replica, repair, true);
    // The peer has the same markers unless it has healed them, so it is asked only for a caller.
    if (!is_retained || !repair.completions.empty()) {
      is_blocked |= !request_block(*replica, repair, false);
    }
  }
  if (!repairs_.empty()) {
    request_timer_.start(is_blocked ? kRepairPollInterval : kRetryInterval,
                         [this] { send_requests(); });
  }
  for (const BlockAddress& address : obsolete_addresses) finish_repair(address, true);
}

bool Repairer::request_block(Replica& replica, Repair& repair, bool is_from_retained) {
  const Time now = runtime_.get_time();
  Request& request = is_from_retained ? repair.retained_request : repair.peer_request;
  if (now < request.sent_at + kRetryInterval) return true;
  const pb::ErrorMarkers& markers = replica.get_record().markers();
  const pb::Member& member = is_from_retained ? markers.removed_member() : replica.get_peer();
  request.link = links_.acquire_link(member);
  if (request.link->is_failing()) return true;
  // In a pair, an uncommitted write is about to reach both members.
  if (!request.link->is_connected() || pacer_.get_delay(now) > Duration::zero() ||
      (replica.is_paired() && replica.find_uncommitted_write(repair.range) != 0)) {
    return false;
  }
  replicas_.disown_uncommitted_writes(replica, repair.range);
  request.id = runtime_.get_random();
  request.sent_at = now;
  pb::PeerMessage message = make_peer_message(replica.get_id(), request.id);
  pb::FetchBlock& fetch =
      is_from_retained ? *message.mutable_fetch_retained_block() : *message.mutable_fetch_block();
  fetch.set_offset(repair.range.offset);
  fetch.set_epoch(is_from_retained ? Epoch(markers.cutover_epoch()) : replica.get_epoch());
  fetch.set_committed_sequence(is_from_retained ? Sequence(markers.committed_sequence())
                                                : replica.get_stored().committed_sequence);
  request.link->send(message);
  request.link->expect_reply();
  pacer_.charge_message(kBlockSize, now);
  last_requested_address_ = {replica.get_id(), repair.range.offset};
  return true;
}

void Repairer::handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const BlockAddress address{message.volume_id(), message.fetched_block().offset()};
  const auto found = repairs_.find(address);
  if (found == repairs_.end()) return;
  const Repair& repair = found->second;
  const bool is_from_retained = message.exchange_id() == repair.retained_request.id;
  if (!is_from_retained && message.exchange_id() != repair.peer_request.id) return;
  Replica* replica = find_replica(address, repair);
  if (replica == nullptr || repair.is_overwritten) return finish_repair(address, true);
  const auto [id, offset] = address;
  const bool is_retained = replica->is_block_retained(offset);
  if (is_from_retained ? !is_retained || sender != replica->get_config().retained_node_id()
                       : !replica->has_peer(sender)) {
    return;
  }
  const pb::FetchedBlock::Outcome outcome = message.fetched_block().outcome();
  if (outcome == pb::FetchedBlock::RETRY) return;
  if (outcome == pb::FetchedBlock::FOUND) {
    // The peer's block may hold a later write, which a complete candidate would never receive. A
    // sealed replica therefore asks again in the next epoch.
    if (payload.size() != kBlockSize || replica->is_sealed()) return;
    ++repaired_count_;
    spdlog::warn("volume {}: repaired the block at offset {} from the {}", format_volume_id(id),
                 offset, is_from_retained ? "retained replica" : "peer");
    replicas_.replace_bad_block(*replica, offset, std::move(payload));
    finish_repair(address, true);
  } else if (is_from_retained) {
    replicas_.remove_markers(*replica, repair.range);
  } else if ((!is_retained && outcome == pb::FetchedBlock::BAD) ||
             runtime_.get_time() - repair.started_at >= kLastCopyTimeout) {
    ++lost_count_;
    spdlog::error("volume {}: the block at offset {} is bad on both replicas", format_volume_id(id),
                  offset);
    finish_repair(address, false);
  }
}

void Repairer::finish_repair(const BlockAddress& address, bool is_readable) {
  auto node = repairs_.extract(address);
  Repair& repair = node.mapped();
  if (Replica* replica = find_replica(address, repair)) {
    replica->remove_write_observer(&repair);
  }
  for (Completion& completion : repair.completions) completion(is_readable);
}

}  // namespace bulkhead
