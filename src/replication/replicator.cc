#include "replication/replicator.h"

#include "common/check.h"
#include "common/injected_bug.h"

namespace bulkhead {
namespace {

// How far the mirror's committed sequence trails when no write follows to carry it.
constexpr Duration kActivityInterval = std::chrono::milliseconds(50);
// A mirror whose disk is slow counts as lost once it has answered nothing for this long.
constexpr Duration kMirrorStallTimeout = std::chrono::seconds(3);
// Of the writes that one confirmation covers. Its answer waits for their transfer.
constexpr std::size_t kMaxForwardedWriteCount = 32;
constexpr std::uint64_t kMaxForwardedBytes = kChunkSize;

bool has_room_in_stream(const Replica& replica) {
  const std::uint64_t size =
      std::min(replica.get_writable_size(), replica.get_config().size_bytes());
  const std::size_t uncommitted_count = replica.get_stored().uncommitted_writes.size() +
                                        replica.get_progress().forwarded_writes.size();
  return replica.is_paired() && replica.get_link()->get_state() == PeerLink::State::kUp &&
         uncommitted_count < get_uncommitted_write_limit(size) &&
         !replica.get_load().write_limit.is_blocked();
}

bool is_attachment_current(const Replica& replica, std::uint64_t attachment_number) {
  return attachment_number >= replica.get_config().attachment_number();
}

// The mirror logs a credit, like a write, before it answers.
bool is_mirror_flush_awaited(const Replica& replica) {
  const StreamProgress& progress = replica.get_progress();
  return progress.mirror_durable_sequence < replica.get_stored().last_sequence ||
         std::ranges::any_of(progress.credits.members, [](const PairCredits::Member& member) {
           return member.is_mirror && member.account.is_request_pending();
         });
}

// A new pair's first write needs several of these in a row, each of which shows a working disk.
bool is_answer_after_flush(const Replica& replica, const pb::PeerMessage& message) {
  if (message.has_credit_reply()) return !message.credit_reply().is_reclaim_hint();
  return message.has_confirmed_number() && replica.get_record().writer_id() != 0 &&
         message.confirmed_number() == replica.get_progress().writer_confirmation;
}

}  // namespace

Replicator::Replicator(Runtime& runtime, Store& store, ReplicaTable& replicas,
                       InboundPeers& inbound, IoScheduler& scheduler,
                       absl::AnyInvocable<void(Replica&)> on_progress)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      inbound_(inbound),
      scheduler_(scheduler),
      on_progress_(std::move(on_progress)),
      space_(runtime, store, replicas, std::bind_front(&Replicator::send_to_peer, this)),
      credits_(runtime, store, replicas, space_, std::bind_front(&Replicator::send_to_peer, this)),
      flush_timer_(runtime),
      activity_timer_(runtime) {}

const std::shared_ptr<IoFlow>& Replicator::get_flow(Replica& replica) {
  std::shared_ptr<IoFlow>& flow = replica.get_load().flow;
  if (!flow) flow = open_flow(replica);
  return flow;
}

std::shared_ptr<IoFlow> Replicator::open_flow(const Replica& replica) {
  return scheduler_.open_flow(IoClass::kTenant, replica.get_config().tenant());
}

bool Replicator::can_submit_write(const Replica& replica) {
  return has_room_in_stream(replica) && replica.get_progress().forwarded_writes.empty();
}

// A pin credit is spent when its write is submitted, and a repair of a mark with a write needs a
// moment without forwarded writes.
bool Replicator::can_forward_write(const Replica& replica, ByteRange range) const {
  const std::vector<ForwardedWrite>& writes = replica.get_progress().forwarded_writes;
  std::uint64_t byte_count = range.length;
  for (const ForwardedWrite& write : writes) byte_count += write.range.length;
  return has_room_in_stream(replica) && !replica.is_confirmation_pending() &&
         writes.size() < kMaxForwardedWriteCount && byte_count <= kMaxForwardedBytes &&
         !replica.has_inherited_marks() && replica.get_conflict_count() == 0 &&
         store_.compute_newly_pinned_bytes(replica.get_id(), range) == 0;
}

bool Replicator::has_space_for_write(Replica& replica, ByteRange range, bool is_trim) {
  // Both requests travel together. The credit comes first, because it may take free space.
  const bool has_credit = credits_.can_write(replica, range, is_trim);
  return space_.can_write(replica, range) && has_credit;
}

pb::PeerMessage Replicator::make_next_write(Replica& replica) {
  BULKHEAD_CHECK(replica.is_primary() && has_room_in_stream(replica), "pair {:016x}",
                 replica.get_id());
  const Sequence sequence = replica.get_last_assigned_sequence() + 1;
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  pb::ReplicatedWrite& write = *message.mutable_write();
  write.set_sequence(sequence);
  write.set_committed_sequence(replica.get_stored().committed_sequence);
  write.set_attachment_number(replica.get_config().attachment_number());
  write.set_is_hot(!get_flow(replica)->is_light(runtime_.get_time()));
  replica.get_progress().announced_sequence = Sequence(write.committed_sequence());
  return message;
}

Sequence Replicator::send_write(Replica& replica, ByteRange range, const Buffer& data) {
  pb::PeerMessage message = make_next_write(replica);
  pb::ReplicatedWrite& write = *message.mutable_write();
  write.set_offset(range.offset);
  write.set_length(range.length);
  write.set_pinned_bytes(space_.compute_debit_bytes(replica, range));
  space_.consume_grant(replica, write.pinned_bytes());
  credits_.debit_write(replica, Sequence(write.sequence()), range, /*is_trim=*/data.empty());
  send_to_mirror(replica, message, data);
  return Sequence(write.sequence());
}

Sequence Replicator::submit_write(Replica& replica, ByteRange range, Buffer data) {
  BULKHEAD_CHECK(can_submit_write(replica), "pair {:016x}", replica.get_id());
  const Sequence sequence = send_write(replica, range, data);
  replicas_.append_write(replica, range, std::move(data));
  credits_.request_ahead(replica);
  add_to_flush_batch(replica);
  return sequence;
}

// A mirror that refuses a write leaves the pairing, so its next confirmation shows that it has all.
Sequence Replicator::forward_write(Replica& replica, ByteRange range, Buffer data) {
  const Sequence sequence = send_write(replica, range, data);
  replica.add_forwarded_write({range, std::move(data)});
  return sequence;
}

bool Replicator::log_forwarded_writes(Replica& replica) {
  if (replica.get_progress().forwarded_writes.empty()) return true;
  for (ForwardedWrite& write : replica.get_progress().forwarded_writes) {
    // A fetched snapshot may have begun to share the write's rows.
    if (!replicas_.get_space().make_room_for_write(replica, write.range, /*is_trim=*/false)) {
      replicas_.unpair_replica(replica);
      return false;
    }
    replicas_.append_write(replica, write.range, std::move(write.data));
  }
  replica.clear_forwarded_writes();
  credits_.serve_deferred_requests(replica);
  credits_.request_ahead(replica);
  add_to_flush_batch(replica);
  return true;
}

void Replicator::submit_snapshot_record(Replica& replica, pb::SnapshotRecord record) {
  BULKHEAD_CHECK(can_submit_write(replica), "pair {:016x}", replica.get_id());
  pb::PeerMessage message = make_next_write(replica);
  record.set_sequence(message.write().sequence());
  *message.mutable_write()->mutable_snapshot_record() = record;
  CreditManager::begin_snapshot_record(replica, record);
  send_to_mirror(replica, message, {});
  if (replicas_.append_snapshot_record(replica, record)) add_to_flush_batch(replica);
}

void Replicator::request_confirmation(Replica& replica) {
  if (replica.is_paired() && !replica.is_confirmation_pending()) {
    send_confirmation(replica, std::nullopt);
  }
}

// Earlier writes precede the change in each member's log, so neither waits for them.
bool Replicator::record_writer(Replica& replica, std::uint64_t writer_id) {
  if (!replica.is_paired()) {
    if (writer_id == 0 && replica.has_every_write() &&
        (!replica.may_lack_forwarded_writes() || is_bug_injected("forget_forwarding_writer"))) {
      replicas_.set_writer(replica, 0);
    }
    return false;
  }
  StreamProgress& progress = replica.get_progress();
  const std::uint64_t writer_number = replica.get_record().writer_number();
  if (replica.get_record().writer_id() == writer_id &&
      (writer_id == 0 || progress.writer_number == writer_number)) {
    return progress.is_writer_durable &&
           replica.get_received_confirmation() >= progress.writer_confirmation;
  }
  if (replica.is_confirmation_pending()) return false;
  progress.writer_confirmation = replica.get_next_confirmation();
  progress.writer_number = writer_number;
  progress.is_writer_durable = false;
  replicas_.set_writer(replica, writer_id);
  send_confirmation(replica, writer_id);
  store_.flush([this, id = replica.get_id(), pairing_id = replica.get_pairing_id(),
                number = progress.writer_confirmation] {
    Replica* flushed = replicas_.find_pairing(id, pairing_id);
    if (flushed == nullptr || flushed->get_progress().writer_confirmation != number) return;
    flushed->get_progress().is_writer_durable = true;
    on_progress_(*flushed);
  });
  return false;
}

void Replicator::send_confirmation(Replica& replica, std::optional<std::uint64_t> writer_id) {
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  pb::Confirmation& confirmation = *message.mutable_confirm();
  confirmation.set_number(replica.begin_confirmation());
  confirmation.set_attachment_number(replica.get_config().attachment_number());
  if (writer_id) {
    confirmation.set_writer_id(*writer_id);
    confirmation.set_writer_number(replica.get_record().writer_number());
    confirmation.set_writer_lock_id(writers_.get_lock_id(replica));
  }
  send_to_mirror(replica, message, {});
}

void Replicator::handle_confirmation(Replica& replica, const pb::Confirmation& confirmation) {
  if (!is_attachment_current(replica, confirmation.attachment_number())) {
    return replicas_.unpair_replica(replica);
  }
  auto send_reply = [this, id = replica.get_id(), pairing_id = replica.get_pairing_id(),
                     number = confirmation.number()] {
    const Replica* current = replicas_.find_pairing(id, pairing_id);
    if (current == nullptr) return;
    pb::PeerMessage reply = make_peer_message(id, pairing_id);
    reply.set_confirmed_number(number);
    send_to_primary(*current, reply);
  };
  if (confirmation.has_writer_id()) replicas_.set_writer(replica, confirmation.writer_id());
  replicas_.raise_writer_number(replica, confirmation.writer_number());
  // Without a writer_id, the number may be that of an earlier attachment.
  if (confirmation.writer_id() != 0 || confirmation.writer_lock_id() != 0)
    writers_.record_writer(replica, confirmation.writer_lock_id(),
                           confirmation.attachment_number());
  confirmation.writer_id() != 0 ? store_.flush(send_reply) : send_reply();
}

void Replicator::send_to_mirror(Replica& replica, const pb::PeerMessage& message, Buffer payload) {
  // The mirror needs the volume's size and attachment before the writes that depend on them.
  if (replica.get_progress().announced_version != replica.get_config().version()) {
    replica.get_progress().announced_version = replica.get_config().version();
    pb::PeerMessage notice = make_peer_message(replica.get_id(), replica.get_pairing_id());
    *notice.mutable_config() = replica.get_config();
    replica.get_link()->send(notice);
  }
  replica.get_link()->send(message, std::move(payload));
  replica.get_link()->expect_reply();
  if (!std::exchange(replica.get_load().is_replicating, true))
    active_ids_.push_back(replica.get_id());
  if (!activity_timer_.is_pending()) {
    activity_timer_.start(kActivityInterval, [this] { check_active_replicas(); });
  }
}

void Replicator::send_to_primary(const Replica& replica, const pb::PeerMessage& message) {
  if (replica.is_relayed()) return replica.get_relay()->send(message);
  inbound_.send(NodeId(replica.get_peer().node_id()), message);
}

void Replicator::send_to_peer(Replica& replica, const pb::PeerMessage& message) {
  replica.is_primary() ? send_to_mirror(replica, message, {}) : send_to_primary(replica, message);
}

void Replicator::handle_primary_message(const pb::PeerMessage& message, Buffer payload) {
  // Leaving a pairing tells the primary, so a message of an earlier one needs no answer.
  Replica* replica = replicas_.find_pairing(PairId(message.volume_id()), message.exchange_id());
  if (replica == nullptr || !replica->is_paired() || replica->is_primary()) return;
  if (message.has_write()) {
    const pb::ReplicatedWrite& write = message.write();
    if (!is_next_write(*replica, write, payload)) return replicas_.unpair_replica(*replica);
    replicas_.commit_writes(*replica, Sequence(write.committed_sequence()));
    if (write.has_snapshot_record()) {
      pb::SnapshotRecord record = write.snapshot_record();
      // The controller then deletes the primary's cut.
      if (record.revert_number() == 0 && !space_.admits_snapshot())
        record.set_refusal(pb::SNAPSHOT_NO_SPACE);
      if (replicas_.append_snapshot_record(*replica, record)) add_to_flush_batch(*replica);
      return;
    }
    space_.consume_grant(*replica, write.pinned_bytes());
    // Without a pin credit it may lack the space. It is then replaced like a lost member.
    if (!replicas_.get_space().make_room_for_write(*replica, {write.offset(), write.length()},
                                                   payload.empty()))
      return replicas_.unpair_replica(*replica);
    unflushed_tickets_.push_back(get_flow(*replica)->start_mirrored_write(
        payload.size(), write.is_hot(), runtime_.get_time()));
    replicas_.append_write(*replica, {write.offset(), write.length()}, std::move(payload));
    if (is_bug_injected("acknowledge_before_mirror_flush")) {
      return handle_durable(*replica, replicas_.get_space().state_credits(*replica));
    }
    add_to_flush_batch(*replica);
  } else if (message.has_space_request()) {
    space_.handle_message(*replica, message);
  } else if (message.has_credit_request()) {
    credits_.handle_message(*replica, message);
  } else if (message.has_confirm()) {
    handle_confirmation(*replica, message.confirm());
  } else {
    replicas_.commit_writes(*replica, Sequence(message.committed_sequence()));
  }
}

bool Replicator::is_next_write(const Replica& replica, const pb::ReplicatedWrite& write,
                               const Buffer& payload) {
  return write.sequence() == replica.get_stored().last_sequence + 1 &&
         (write.has_snapshot_record() ? write.snapshot_record().sequence() == write.sequence()
                                      : replica.contains({write.offset(), write.length()})) &&
         (payload.empty() || payload.size() == write.length()) &&
         is_attachment_current(replica, write.attachment_number());
}

void Replicator::handle_mirror_message(const pb::PeerMessage& message) {
  Replica* replica = replicas_.find_pairing(PairId(message.volume_id()), message.exchange_id());
  if (replica == nullptr || !replica->is_paired() || !replica->is_primary()) return;
  if (is_answer_after_flush(*replica, message))
    replica->get_progress().mirror_awaited_since.reset();
  if (message.has_confirmed_number()) {
    replica->finish_confirmation(message.confirmed_number());
    if (log_forwarded_writes(*replica)) on_progress_(*replica);
  } else if (message.has_space_grant()) {
    space_.handle_message(*replica, message);
  } else if (message.has_credit_reply()) {
    credits_.handle_message(*replica, message);
  } else {
    const Sequence sequence(message.durable_sequence());
    replica->get_progress().mirror_durable_sequence = sequence;
    replica->get_progress().credits.apply_statement(/*is_mirror=*/true,
                                                    read_statement(sequence, message));
    if (message.constrains_tenant()) get_flow(*replica)->constrain_tenant(runtime_.get_time());
    advance_commit(*replica);
  }
}

void Replicator::add_to_flush_batch(Replica& replica) {
  if (std::exchange(replica.get_load().is_in_flush_batch, true)) return;
  unflushed_ids_.push_back(replica.get_id());
  if (!flush_timer_.is_pending()) flush_timer_.start(Duration::zero(), [this] { flush_batch(); });
}

// One flush, and one acknowledgement for each volume, covers all writes of a loop iteration.
void Replicator::flush_batch() {
  struct Entry {
    PairId id;
    std::uint64_t pairing_id;
    CreditStatement statement;
  };
  std::vector<Entry> entries;
  entries.reserve(unflushed_ids_.size());
  for (const PairId id : unflushed_ids_) {
    Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr) continue;
    replica->get_load().is_in_flush_batch = false;
    entries.push_back(
        {id, replica->get_pairing_id(), replicas_.get_space().state_credits(*replica)});
  }
  unflushed_ids_.clear();
  store_.flush([this, entries = std::move(entries),
                tickets = std::exchange(unflushed_tickets_, {})]() mutable {
    const Time now = runtime_.get_time();
    for (IoTicket& ticket : tickets) ticket.finish(now);
    for (const Entry& entry : entries) {
      Replica* replica = replicas_.find_pairing(entry.id, entry.pairing_id);
      if (replica != nullptr && replica->is_paired()) handle_durable(*replica, entry.statement);
    }
  });
}

void Replicator::handle_durable(Replica& replica, const CreditStatement& statement) {
  if (replica.is_primary()) {
    replica.get_progress().local_durable_sequence = statement.sequence;
    replica.get_progress().credits.apply_statement(/*is_mirror=*/false, statement);
    return advance_commit(replica);
  }
  pb::PeerMessage message = make_peer_message(replica.get_id(), replica.get_pairing_id());
  message.set_durable_sequence(statement.sequence);
  write_statement(statement, message);
  message.set_constrains_tenant(get_flow(replica)->should_constrain_primary(runtime_.get_time()));
  send_to_primary(replica, message);
}

void Replicator::advance_commit(Replica& replica) {
  const StreamProgress& progress = replica.get_progress();
  Sequence sequence = std::min(progress.local_durable_sequence, progress.mirror_durable_sequence);
  if (is_bug_injected("acknowledge_without_mirror")) sequence = progress.local_durable_sequence;
  if (is_bug_injected("acknowledge_before_primary_flush"))
    sequence = progress.mirror_durable_sequence;
  if (sequence <= replica.get_stored().committed_sequence) return;
  replicas_.commit_writes(replica, sequence);
  on_progress_(replica);
}

// A mirror with a hung disk answers pings, and one with a long queue answers late, so it takes both
// the wait and the mirror's own report.
void Replicator::check_mirror_stall(Replica& replica, Time now) {
  StreamProgress& progress = replica.get_progress();
  const bool owes_flush = is_mirror_flush_awaited(replica);
  // Confirmations of reads need no flush, so they are no progress of a write.
  const std::pair position(progress.mirror_durable_sequence,
                           owes_flush ? 0 : replica.get_received_confirmation());
  if (!owes_flush && !replica.is_confirmation_pending()) {
    progress.mirror_awaited_since.reset();
  } else if (!progress.mirror_awaited_since || position != progress.mirror_position) {
    progress.mirror_awaited_since = now;
    progress.mirror_position = position;
  }
  const bool is_stalled = progress.mirror_awaited_since &&
                          now - *progress.mirror_awaited_since >= kMirrorStallTimeout &&
                          replica.get_direct_link()->is_peer_disk_slow();
  if (std::exchange(progress.is_mirror_stalled, is_stalled) != is_stalled) {
    replicas_.notify_change(replica.get_id());
  }
}

// Runs only while writes flow. Sends trailing watermarks and feeds the failure detectors.
void Replicator::check_active_replicas() {
  const Time now = runtime_.get_time();
  std::erase_if(active_ids_, [&](PairId id) {
    Replica* replica = replicas_.find_replica(id);
    if (replica == nullptr) return true;
    replica->get_load().is_replicating = false;
    if (!replica->is_paired() || !replica->is_primary()) return true;
    StreamProgress& progress = replica->get_progress();
    const StoredReplica& stored = replica->get_stored();
    if (progress.announced_sequence < stored.committed_sequence) {
      progress.announced_sequence = stored.committed_sequence;
      pb::PeerMessage message = make_peer_message(id, replica->get_pairing_id());
      message.set_committed_sequence(stored.committed_sequence);
      replica->get_link()->send(message);
    }
    if (progress.mirror_durable_sequence < progress.sampled_sequence) {
      replica->get_link()->get_slowness().record_wait(progress.sampled_at, now);
    } else {
      progress.sampled_sequence = stored.last_sequence;
      progress.sampled_at = now;
    }
    check_mirror_stall(*replica, now);
    const bool is_awaited = is_mirror_flush_awaited(*replica) || replica->is_confirmation_pending();
    if (is_awaited) replica->get_link()->expect_reply();
    replica->get_load().is_replicating = is_awaited || !stored.uncommitted_writes.empty();
    return !replica->get_load().is_replicating;
  });
  if (!active_ids_.empty()) {
    activity_timer_.start(kActivityInterval, [this] { check_active_replicas(); });
  }
}

}  // namespace bulkhead
