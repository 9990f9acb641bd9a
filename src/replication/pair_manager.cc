#include "replication/pair_manager.h"

#include "common/injected_bug.h"
#include "replication/sync_state.h"

namespace bulkhead {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(250);

const pb::SyncState& get_sync_state(const pb::PeerMessage& message) {
  if (message.has_sync_request()) return message.sync_request();
  return message.has_sync_reply() ? message.sync_reply() : message.unpaired();
}

// The first sequence number that names different writes on the two, if any. It takes a disk image
// with a write that the pair has since lost, and whose number it has used again.
std::optional<Sequence> find_disputed_sequence(const pb::SyncState& left,
                                               const pb::SyncState& right) {
  const Sequence sequence(
      std::max(left.write_origin().first_sequence(), right.write_origin().first_sequence()));
  const bool is_disputed = left.has_write_origin() && right.has_write_origin() &&
                           left.write_origin().pairing_id() != right.write_origin().pairing_id() &&
                           left.cutover_epoch() == right.cutover_epoch() &&
                           sequence <= std::min(left.last_sequence(), right.last_sequence());
  return is_disputed ? std::optional(sequence) : std::nullopt;
}

// Whether the disk of `member` has gone back to the original content of a write that it has sent
// to `peer` with a substitute.
bool has_forgotten_substitute(const pb::SyncState& member, const pb::SyncState& peer) {
  const std::uint64_t sequence = peer.received_substitute_sequence();
  return member.cutover_epoch() == peer.cutover_epoch() &&
         member.sent_substitute_sequence() < sequence &&
         sequence <= std::min(member.last_sequence(), peer.last_sequence());
}

// Whether no rejoin with `peer` can give `member` every acknowledged write.
bool is_stale(const pb::SyncState& member, const pb::SyncState& peer) {
  if (has_forgotten_substitute(member, peer)) return true;
  if (const auto disputed = find_disputed_sequence(member, peer)) {
    // Only the write that the pair has kept can be committed, or be on a disk that was never away.
    if (member.committed_sequence() >= *disputed || member.has_paired_since_start()) return false;
    if (peer.committed_sequence() >= *disputed || member.is_suspect()) return true;
    // Otherwise the one disk that is known to be old explains the dispute. Staleness is final, so
    // both give up only after the controller has checked both disks in vain.
    if (peer.is_suspect()) return false;
    return peer.has_paired_since_start() || (!member.is_unchecked() && !peer.is_unchecked());
  }
  // The sequence numbers of an old disk's uncommitted writes may have been reused since.
  const bool may_have_diverged = member.is_suspect() && !peer.is_suspect() && !peer.is_unusable() &&
                                 member.last_sequence() > member.committed_sequence();
  return may_have_diverged || read_position(member).lacks_writes_of(read_position(peer));
}

// Every writer number that a client was offered is on both members. A higher one on `other` is then
// a claim that never completed, and an old disk may bring it back after its reuse.
bool has_authoritative_number(const pb::SyncState& member, const pb::SyncState& other) {
  if (member.is_suspect() || member.is_unusable() || member.is_unverified()) {
    return false;
  }
  const bool is_other_outdated = other.is_suspect() || other.is_unusable();
  return member.has_paired_since_start() ? is_other_outdated || !other.has_paired_since_start()
                                         : is_other_outdated && !member.is_unchecked();
}

std::uint64_t merge_writer_numbers(const pb::SyncState& left, const pb::SyncState& right) {
  if (has_authoritative_number(left, right)) return left.writer_number();
  if (has_authoritative_number(right, left)) return right.writer_number();
  return std::max(left.writer_number(), right.writer_number());
}

}  // namespace

PairManager::PairManager(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                         InboundPeers& inbound, const LeaseSource& lease_source,
                         CatchUpRequest request_catch_up)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      links_(links),
      inbound_(inbound),
      lease_source_(lease_source),
      request_catch_up_(std::move(request_catch_up)),
      retry_timer_(runtime) {}

void PairManager::update_replica(PairId id) {
  const Time now = runtime_.get_time();
  Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || !replica->is_member()) {
    if (replica != nullptr) replica->set_link(nullptr, now);
    unpaired_ids_.erase(id);
    return;
  }
  if (is_disk_volatile_) replica->mark_volatile();
  replica->set_link(links_.acquire_link(replica->get_peer()), now);
  replica->update_degradation(now);

  if (replica->is_paired() && !replica->is_degraded()) {
    unpaired_ids_.erase(id);
  } else if (unpaired_ids_.insert(id); !retry_timer_.is_pending()) {
    retry_timer_.start(kRefreshInterval, [this] {
      announce_sync_flushes();
      refresh_unpaired_replicas();
    });
  }
  if (replica->is_sync_due(now)) start_sync(*replica);
}

void PairManager::refresh_unpaired_replicas() {
  for (const PairId id : unpaired_ids_) replicas_.notify_change(id);
}

// On slow disks, each cutover's sync would otherwise lose its race with the next copy.
void PairManager::announce_sync_flushes() {
  if (is_disk_hung_) return;
  for (const PairId id : unpaired_ids_) {
    Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr || !replica->is_sync_flushing() || replica->get_link() == nullptr)
      continue;
    replica->record_sync_progress(runtime_.get_time());
    pb::PeerMessage message = make_peer_message(id, 0);
    message.set_is_sync_flushing(true);
    send_to_peer(*replica, message);
  }
}

void PairManager::report_disk_health(NodeHealth health) {
  is_disk_hung_ = !is_operational(health);
  // A primary replaces a mirror on this notice, and accepts a slow target. A notice for a slow disk
  // would repeat that without end if all disks are slow.
  if (!is_disk_hung_ || runtime_.get_time() < next_disk_notice_at_) return;
  next_disk_notice_at_ = runtime_.get_time() + kRefreshInterval;
  pb::PeerMessage message;
  message.set_is_disk_slow(true);
  inbound_.broadcast_message(message);
}

void PairManager::mark_disk_volatile() {
  is_disk_volatile_ = true;
  for (auto& [id, replica] : replicas_.get_replicas()) {
    replica.mark_volatile();
    if (replica.is_member()) replicas_.unpair_replica(replica);
  }
}

void PairManager::start_sync(Replica& replica) {
  if (replica.is_primary() && !replica.get_link()->is_connected()) return;
  replica.record_sync_attempt(runtime_.get_time());
  if (!replica.is_primary() || !replica.can_pair()) {
    pb::PeerMessage message = make_peer_message(replica.get_id(), 0);
    *message.mutable_unpaired() = describe_replica(replica);
    message.set_previous_sync_id(replica.get_last_sync().pairing_id);
    return send_to_peer(replica, message);
  }
  replica.begin_sync(runtime_.get_random());
  store_.flush([this, id = replica.get_id(), pairing_id = replica.get_pairing_id()] {
    Replica* flushed = replicas_.find_pairing(id, pairing_id);
    if (flushed == nullptr) return;
    flushed->finish_sync_flush();
    pb::PeerMessage message = make_peer_message(id, pairing_id);
    *message.mutable_sync_request() = describe_replica(*flushed);
    message.set_previous_sync_id(std::exchange(flushed->get_last_sync().pairing_id, pairing_id));
    flushed->get_progress().announced_version = flushed->get_config().version();
    flushed->get_link()->send(message);
    flushed->get_link()->expect_reply();
  });
}

void PairManager::handle_message(NodeId sender, const pb::PeerMessage& message,
                                 const std::shared_ptr<PeerChannel>& relay) {
  const pb::SyncState& peer = get_sync_state(message);
  const pb::VolumeConfig& config = message.has_config() ? message.config() : peer.config();
  if (config.volume_id() == message.volume_id()) {
    replicas_.apply_config(config, ReplicaTable::ConfigSource::kPeer);
  }
  if (message.has_sync_reply()) {
    // The exchange id of a poll is the store id of the replica that asks.
    for (Replica* former : replicas_.list_former_replicas(PairId(message.volume_id()))) {
      if (former->get_store_id() == message.exchange_id())
        return handle_member_report(*former, sender, peer);
    }
  }
  Replica* replica = replicas_.find_replica(PairId(message.volume_id()));
  if (replica != nullptr && replica->is_member() && peer.has_former_member()) {
    handle_former_member(*replica, peer);
  }
  if (replica == nullptr || !replica->has_peer(sender) ||
      (message.has_sync_request() && config.epoch() != replica->get_epoch())) {
    if (message.has_sync_request()) refuse_sync(sender, message, replica, relay.get());
    return;
  }
  if (message.has_sync_request()) handle_sync_request(*replica, message, relay);
  if (message.has_expected_sync_id()) handle_misordered_sync(*replica, message);
  if (message.has_sync_reply()) handle_sync_reply(*replica, message);
  if (message.has_unpaired()) handle_unpaired(*replica, message);
  if (message.has_is_sync_flushing()) replica->record_sync_progress(runtime_.get_time());
}

// A refusal still tells the sender of a later config, and a former member what this one holds.
void PairManager::refuse_sync(NodeId sender, const pb::PeerMessage& request, const Replica* replica,
                              PeerChannel* relay) {
  pb::PeerMessage reply = make_peer_message(PairId(request.volume_id()), request.exchange_id());
  pb::SyncState& state = *reply.mutable_sync_reply();
  if (replica != nullptr) state = describe_replica_with_history(*replica);
  state.set_can_pair(false);
  state.set_is_paired(false);
  if (!request.sync_request().has_former_member()) return send_reply(sender, relay, reply);
  // A poll has no pairing id, so this pairs nobody. See MemberReport::is_whole.
  state.set_is_paired(replica != nullptr && replica->is_paired() &&
                      replica->get_bad_block_count() == 0);
  const std::vector<std::uint64_t> cut_ids = replicas_.get_snapshots().list_covered_cut_ids(
      PairId(request.volume_id()), Epoch(state.config().epoch()), sender);
  state.mutable_cut_ids()->Add(cut_ids.begin(), cut_ids.end());
  // The former member may delete itself on this answer, so a crash must not undo what it states.
  store_.flush([this, sender, reply = std::move(reply)] { inbound_.send(sender, reply); });
}

void PairManager::send_reply(NodeId sender, PeerChannel* relay, const pb::PeerMessage& reply) {
  relay != nullptr ? relay->send(reply) : inbound_.send(sender, reply);
}

void PairManager::select_relay(Replica& replica, std::shared_ptr<PeerChannel> relay) {
  replicas_.unpair_replica(replica);
  replica.set_relay(std::move(relay));
  if (!replica.get_link()->is_failing()) replica.record_reconnection(runtime_.get_time());
  replicas_.notify_change(replica.get_id());
}

void PairManager::handle_former_member(Replica& replica, const pb::SyncState& former) {
  if (std::max(former.config().epoch(), former.image_epoch()) != replica.get_epoch()) return;
  replicas_.add_former_member(replica, former.former_member());
  const ReplicaPosition position = read_position(former);
  if (replica.get_position().lacks_writes_of_ancestor(position, former.writer_number())) {
    replicas_.mark_stale(replica);
  }
}

void PairManager::handle_member_report(Replica& replica, NodeId sender,
                                       const pb::SyncState& member) {
  if (!names_member(replica.get_config(), sender)) return;
  if (member.config().epoch() != replica.get_epoch()) {
    return replicas_.forget_member_report(replica.get_id(), sender);
  }
  replicas_.record_member_report(replica, sender, read_member_report(member));
}

// The peer's state may be old, so it can prove only that this replica has lost writes, not itself.
// It is no older than this process, and no write has been acknowledged since without this replica.
void PairManager::weigh_evidence(Replica& replica, const pb::SyncState& peer) {
  TrustTracker& trust = replicas_.get_trust();
  trust.weigh_evidence(replica, {.required_sequence = Sequence(peer.required_sequence())});
  const pb::SyncState local = describe_replica(replica);
  const bool is_dispute_open =
      find_disputed_sequence(local, peer) && (is_stale(local, peer) || !is_stale(peer, local));
  if (local.is_unchecked() || is_dispute_open) return;
  if (!replica.get_position().covers_peer(read_position(peer))) {
    // A stale peer has lost data itself, and its uncommitted writes never arrive.
    return trust.weigh_evidence(replica,
                                {.is_peer_lost = peer.is_unusable() && !is_stale(local, peer)});
  }
  if (local.is_unverified() || !peer.is_unchecked()) {
    replicas_.raise_writer_number(replica, merge_writer_numbers(local, peer));
  }
  trust.weigh_evidence(replica, {.is_peer_covered = true});
}

// Each channel keeps its requests in order. One that a channel has delayed past another channel's
// would end the later pairing unnoticed, and describe a primary that has since taken writes.
void PairManager::handle_sync_request(Replica& replica, const pb::PeerMessage& message,
                                      const std::shared_ptr<PeerChannel>& relay) {
  if (replica.is_primary()) return;
  const std::uint64_t channel_id = relay ? relay->get_id() : PeerChannel::kDirectId;
  LastSync& last_sync = replica.get_last_sync();
  if (channel_id != last_sync.channel_id && message.previous_sync_id() != last_sync.pairing_id &&
      !is_bug_injected("accept_delayed_sync")) {
    pb::PeerMessage reply = make_peer_message(replica.get_id(), message.exchange_id());
    reply.set_expected_sync_id(last_sync.pairing_id);
    return send_reply(NodeId(replica.get_peer().node_id()), relay.get(), reply);
  }
  last_sync = {.pairing_id = message.exchange_id(), .channel_id = channel_id};
  if (relay != replica.get_relay()) select_relay(replica, relay);
  replicas_.unpair_replica(replica);
  replica.record_sync_attempt(runtime_.get_time());
  replica.begin_sync(message.exchange_id());
  store_.flush([this, message] {
    Replica* flushed = replicas_.find_pairing(PairId(message.volume_id()), message.exchange_id());
    if (flushed == nullptr) return;
    flushed->finish_sync_flush();
    if (reconcile_with_peer(*flushed, message.sync_request())) {
      replicas_.pair_replica(*flushed);
    } else {
      abandon_sync(*flushed);
    }
    pb::PeerMessage reply = make_peer_message(PairId(message.volume_id()), message.exchange_id());
    *reply.mutable_sync_reply() = describe_replica(*flushed);
    write_statement(replicas_.get_space().state_credits(*flushed), *reply.mutable_sync_reply());
    send_to_peer(*flushed, reply);
  });
}

void PairManager::handle_misordered_sync(Replica& replica, const pb::PeerMessage& message) {
  if (!replica.is_primary() || replica.get_pair_state() != PairState::kSyncing ||
      replica.get_pairing_id() != message.exchange_id()) {
    return;
  }
  replica.get_last_sync().pairing_id = message.expected_sync_id();
  replicas_.unpair_replica(replica);
}

void PairManager::handle_sync_reply(Replica& replica, const pb::PeerMessage& message) {
  if (!replica.is_primary() || replica.get_pair_state() != PairState::kSyncing ||
      replica.get_pairing_id() != message.exchange_id()) {
    return;
  }
  // The peer has no replica, so it has acknowledged no write or has lost them all.
  if (!message.sync_reply().has_config())
    replicas_.get_trust().weigh_evidence(replica, {.is_peer_lost = true});
  if (reconcile_with_peer(replica, message.sync_reply()) && message.sync_reply().is_paired()) {
    replicas_.pair_replica(replica);
    // Both members have flushed since their credits last changed.
    const Sequence sequence = replica.get_stored().last_sequence;
    PairCredits& credits = replica.get_progress().credits;
    credits.apply_statement(/*is_mirror=*/false, replicas_.get_space().state_credits(replica));
    credits.apply_statement(/*is_mirror=*/true, read_statement(sequence, message.sync_reply()));
  } else {
    abandon_sync(replica);
  }
}

void PairManager::handle_unpaired(Replica& replica, const pb::PeerMessage& message) {
  const pb::SyncState& peer = message.unpaired();
  if (peer.config().epoch() == replica.get_epoch()) {
    replica.set_peer_unusable(peer.is_unusable());
    weigh_evidence(replica, peer);
  }
  // A sync goes on if the mirror has yet to see its request. Otherwise the mirror has dropped it.
  const bool is_request_unseen =
      replica.is_sync_flushing() ||
      (message.previous_sync_id() != 0 && message.previous_sync_id() != replica.get_pairing_id());
  if (replica.is_primary() && replica.get_pair_state() == PairState::kSyncing &&
      is_request_unseen) {
    return replicas_.notify_change(replica.get_id());
  }
  replicas_.unpair_replica(replica);
  if (!replica.is_primary()) replica.cancel_prompt_sync();
}

bool PairManager::reconcile_with_peer(Replica& replica, const pb::SyncState& peer) {
  if (peer.config().epoch() != replica.get_epoch()) return false;
  // A server from before 0.4.0 tries to rejoin although the controller refuses it.
  if (peer.supported_feature_level() == 0 &&
      lease_source_.get_feature_level() >= FeatureLevel::kLevel4) {
    return false;
  }
  const pb::SyncState local = describe_replica(replica);
  if (is_stale(local, peer)) replicas_.mark_stale(replica);
  weigh_evidence(replica, peer);
  replica.set_peer_size_limit(peer.has_size_limit() ? std::optional(peer.size_limit())
                                                    : std::nullopt);

  replica.set_peer_unusable(peer.is_unusable() || is_stale(peer, local) ||
                            (is_bug_injected("naive_recovery") && replica.is_degraded()));
  if (!replica.can_pair() || !peer.can_pair() || find_disputed_sequence(local, peer) ||
      replica.is_peer_unusable() || (replica.get_record().is_suspect() && peer.is_suspect())) {
    return false;
  }
  if (local.last_sequence() > peer.last_sequence()) {
    request_catch_up_(replica, Sequence(peer.last_sequence()));
  }
  if (local.last_sequence() == peer.last_sequence() && !local.has_write_origin() &&
      peer.has_write_origin()) {
    replicas_.adopt_write_origin(replica, peer.write_origin());
  }
  if (local.last_sequence() != peer.last_sequence() || replica.lacks_required_writes() ||
      replica.get_pair_state() != PairState::kSyncing) {
    return false;
  }
  replicas_.set_writer_number(replica, merge_writer_numbers(local, peer));
  return true;
}

// The next attempt waits for news or for the retry interval.
void PairManager::abandon_sync(Replica& replica) {
  replica.abandon_sync();
  replicas_.notify_change(replica.get_id());
}

void PairManager::handle_link_change(const PeerLink& link) {
  for (auto& [id, replica] : replicas_.get_replicas()) {
    if (replica.get_link() != &link) continue;
    if (replica.is_primary() && !link.is_connected()) replicas_.unpair_replica(replica);
    // The grace period is for a peer that can be reached.
    if (!replica.is_paired() && replica.is_degraded() && !link.is_failing()) {
      replica.record_reconnection(runtime_.get_time());
      if (is_bug_injected("naive_recovery")) replica.set_peer_unusable(true);
    }
    replicas_.notify_change(id);
  }
}

void PairManager::handle_inbound_closed(NodeId node_id) {
  for (auto& [id, replica] : replicas_.get_replicas()) {
    if (!replica.is_primary() && !replica.is_relayed() && replica.has_peer(node_id))
      replicas_.unpair_replica(replica);
  }
}

void PairManager::send_to_peer(const Replica& replica, const pb::PeerMessage& message) {
  if (replica.is_primary()) {
    replica.get_link()->send(message);
  } else {
    send_reply(NodeId(replica.get_peer().node_id()), replica.get_relay().get(), message);
  }
}

}  // namespace bulkhead
