#include "recovery/marker_healer.h"

namespace bulkhead {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(500);
constexpr Duration kPeerTimeout = std::chrono::seconds(60);

}  // namespace

MarkerHealer::MarkerHealer(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                           InboundPeers& inbound, Pacer& pacer,
                           absl::AnyInvocable<void(const pb::Proposal&)> send_proposal)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      links_(links),
      inbound_(inbound),
      pacer_(pacer),
      send_proposal_(std::move(send_proposal)),
      timer_(runtime) {}

Replica* MarkerHealer::find_marked_replica(VolumeId id) {
  Replica* replica = replicas_.find_replica(id);
  const bool is_marked = replica != nullptr && replica->is_intact() &&
                         replica->record.has_markers() &&
                         replica->record.markers().removed_member().node_id() ==
                             replica->get_config().retained_node_id();
  return is_marked ? replica : nullptr;
}

void MarkerHealer::update_replica(VolumeId id) {
  if (find_marked_replica(id) == nullptr) {
    healings_.erase(id);
    return;
  }
  healings_[id].has_had_markers |= !replicas_.find_replica(id)->record.markers().offsets().empty();
  if (!timer_.is_pending()) timer_.start(kRoundInterval, [this] { run_round(); });
}

void MarkerHealer::run_round() {
  const Time now = runtime_.get_time();
  for (auto& [id, healing] : healings_) {
    Replica* replica = find_marked_replica(id);
    if (replica == nullptr) continue;
    const pb::ErrorMarkers& markers = replica->record.markers();
    if (markers.offsets().empty()) {
      healing.link.reset();
      // The next sync tells the primary that this mirror has no marker left.
      if (std::exchange(healing.has_had_markers, false) && !replica->is_primary()) {
        replicas_.unpair_replica(*replica);
      }
      propose_release(*replica);
      continue;
    }
    const pb::Member& member = markers.removed_member();
    healing.link = links_.acquire_link(member.node_id(), member.recovery_address());
    healing.request_id = runtime_.get_random();
    // The repairs that wait for these blocks keep the pacer in debt, and must not starve them.
    if (!healing.link->is_connected() || pacer_.get_delay(now) > kRoundInterval) continue;
    for (const std::uint64_t offset : markers.offsets()) {
      pb::PeerMessage message = make_peer_message(id, healing.request_id);
      pb::FetchBlock& request = *message.mutable_fetch_retained_block();
      request.set_epoch(markers.cutover_epoch());
      request.set_offset(offset);
      request.set_committed_sequence(markers.committed_sequence());
      healing.link->send(message);
      pacer_.charge_message(kBlockSize, now);
      if (pacer_.get_delay(now) > kRoundInterval / 10) break;
    }
  }
  if (!healings_.empty()) timer_.start(kRoundInterval, [this] { run_round(); });
}

// The wait for a lost peer is bounded, because the retained node may be the only possible target.
void MarkerHealer::propose_release(Replica& replica) {
  if (!replica.is_primary() || !replicas_.is_trusted(replica) ||
      replica.record.markers().is_incomplete()) {
    return;
  }
  const bool is_peer_lost =
      replica.degraded_at && runtime_.get_time() - *replica.degraded_at >= kPeerTimeout;
  if (!is_peer_lost && (!replica.is_paired() || replica.has_peer_markers)) return;
  pb::Proposal proposal;
  proposal.set_kind(pb::Proposal::RELEASE_RETAINED);
  proposal.set_volume_id(replica.id);
  proposal.set_epoch(replica.get_epoch());
  store_.flush([this, proposal] { send_proposal_(proposal); });
}

void MarkerHealer::handle_request(NodeId sender, const pb::PeerMessage& message) {
  const pb::FetchBlock& request = message.fetch_retained_block();
  const ByteRange range{request.offset(), kBlockSize};
  const Replica* replica = replicas_.find_replica(message.volume_id());
  // A retained replica never changes. It must have been in the pair that the cutover ended,
  // though it may have missed the commit of the cutover that formed that pair.
  if (replica == nullptr || replica->role != ReplicaRole::kRetained || replica->record.is_stale() ||
      replica->record.is_suspect() ||
      (replica->record.cutover_epoch() != request.epoch() &&
       replica->record.sealed_epoch() != request.epoch()) ||
      !replica->contains(range) || replica->stored->last_sequence < request.committed_sequence()) {
    return;
  }
  pb::PeerMessage reply = make_peer_message(replica->id, message.exchange_id());
  reply.set_retained_block_offset(range.offset);
  store_.read(replica->id, range,
              [this, sender, reply, instance = replica->instance](ReadResult content) {
                const Replica* current = replicas_.find_replica(reply.volume_id());
                if (current == nullptr || current->instance != instance) return;
                inbound_.send(sender, reply, content.bad_blocks.empty() ? content.data : Buffer());
              });
}

void MarkerHealer::handle_reply(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  Replica* replica = find_marked_replica(message.volume_id());
  const auto healing = healings_.find(message.volume_id());
  // Any write to the block since the cutover has removed it from the list.
  if (replica == nullptr || healing == healings_.end() ||
      healing->second.request_id != message.exchange_id() ||
      sender != replica->get_config().retained_node_id() ||
      !replica->is_block_retained(message.retained_block_offset())) {
    return;
  }
  const ByteRange block{message.retained_block_offset(), kBlockSize};
  if (payload.size() != kBlockSize) {
    replicas_.remove_markers(*replica, block);
  } else {
    replicas_.replace_bad_block(*replica, block.offset, std::move(payload));
  }
}

}  // namespace bulkhead
