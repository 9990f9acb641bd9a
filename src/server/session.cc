#include "server/session.h"

#include "common/check.h"
#include "common/injected_bug.h"
#include "protocol/error.h"
#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

// Of the writes that wait for snapshot space. The kept ones take half of a client's write window.
constexpr std::size_t kMaxKeptPinningWriteCount = 256;
constexpr std::size_t kMaxSuspendedWriteCount = 4096;
// The limits that data.proto states.
constexpr std::size_t kMaxOutstandingCount = 1024;
constexpr std::uint64_t kMaxOutstandingBytes = 32 * kMiB;
// Far above any real sum, and low enough that the totals cannot overflow.
constexpr std::uint64_t kMaxClientWaitMicroseconds = std::uint64_t{1} << 36;
// An idle volume saves up this much of its I/O limits.
constexpr Duration kLimitBurst = std::chrono::seconds(1);
constexpr Duration kSuccessionRetryInterval = std::chrono::milliseconds(500);
constexpr Duration kEarlySuccessionRetryInterval = std::chrono::seconds(4);
// Within this time, a client whose claim has lost notices that in another segment.
constexpr Duration kOvertakenClaimDelay = std::chrono::seconds(5);

// A failing disk may lose a repaired block again before the read's other blocks are repaired. Puts
// each of `repaired_blocks` that has the lost checksum into `content`, which was read from `range`.
// Returns the offsets of the remaining bad blocks.
std::vector<std::uint64_t> restore_repaired_blocks(const Repairer::RepairedBlocks& repaired_blocks,
                                                   ByteRange range, ReadResult& content) {
  std::vector<std::uint64_t> remaining_offsets;
  for (std::size_t i = 0; i < content.bad_blocks.size(); ++i) {
    const std::uint64_t offset = content.bad_blocks[i];
    const auto block = repaired_blocks.find(offset);
    if (block != repaired_blocks.end() && is_lost_content(block->second, content.lost_checksums[i]))
      std::ranges::copy(block->second.as_span(), content.data.data() + (offset - range.offset));
    else
      remaining_offsets.push_back(offset);
  }
  return remaining_offsets;
}

}  // namespace

Session::Session(SessionContext& context, Replica& replica, Connection& connection,
                 std::uint64_t session_id, const pb::Open& open)
    : context_(context),
      connection_(connection),
      id_(session_id),
      writer_id_(get_writer_id(open)),
      claim_(context.replicator.get_writers(), replica, open),
      has_abandoned_writes_(open.has_abandoned_writes()),
      pair_id_(replica.get_id()),
      instance_(replica.get_instance()),
      generation_(replica.get_session_generation()),
      attachment_number_(replica.get_config().attachment_number()),
      secret_(open.attachment_secret()),
      role_(find_client_role(replica.get_config(), secret_)),
      config_version_(replica.get_config().version()),
      inherited_sequence_(replica.get_last_assigned_sequence()),
      first_pairing_id_(replica.get_pairing_id()),
      volume_flow_(context.replicator.get_flow(replica)),
      flow_(role_ == ClientRole::kHolder ? volume_flow_ : context.replicator.open_flow(replica)),
      totals_(context.activity.get_totals(pair_id_)),
      prover_(context.runtime, context.proofs, [this] { advance_if_current(); }),
      throttle_timer_(context.runtime) {
  BULKHEAD_CHECK(find_replica() == &replica && replica.is_epoch_durable() &&
                     open.attachment_number() == attachment_number_ &&
                     open.acknowledged_sequence() <= inherited_sequence_,
                 "pair {:016x}: attachment_number={} acknowledged_sequence={}", pair_id_,
                 open.attachment_number(), open.acknowledged_sequence());
  flow_->set_ready_handler(scope_.wrap([this](Time) { advance_if_current(); }));
  update_config(replica);
}

Session::~Session() {
  context_.free_stalled_bytes += stalled_bytes_;
  flow_->set_demand(0, 0, context_.runtime.get_time());
  // The change lets ClientService clear the replica's writer.
  context_.replicas.notify_change(pair_id_);
}

Replica* Session::find_replica() const {
  Replica* replica = context_.replicas.find_replica(pair_id_);
  const bool is_current =
      replica != nullptr && replica->get_instance() == instance_ &&
      replica->get_session_generation() == generation_ && replica->is_primary() &&
      context_.replicas.get_trust().is_trusted(*replica) && !claim_.is_superseded(*replica) &&
      (role_ == ClientRole::kHolder ||
       replica->get_config().attachment().peer().secret() == secret_) &&
      (replica->get_config().attachment_number() == attachment_number_ ||
       is_bug_injected("keep_fenced_session"));
  return is_current ? replica : nullptr;
}

void Session::update_config(Replica& replica) {
  const pb::VolumeConfig& config = replica.get_config();
  volume_flow_->set_limits(config.limits().iops(), config.limits().bytes_per_second(), kLimitBurst,
                           context_.runtime.get_time());
  if (std::exchange(config_version_, config.version()) == config.version()) return;
  pb::ServerMessage message = make_message(0);
  *message.mutable_config_changed()->mutable_config() = make_client_config(config, role_);
  connection_.send(message);
}

Status Session::submit_request(Replica& replica, std::uint64_t request_id, const pb::IoRequest& io,
                               Buffer payload) {
  Request request{.id = request_id,
                  .kind = io.kind(),
                  .range = {io.offset(), io.length()},
                  .data = std::move(payload),
                  .arrived_at = context_.runtime.get_time(),
                  .is_base_read = io.is_base_read(),
                  .is_probe = io.is_probe() && io.kind() == pb::IoRequest::BLOCK_STATUS,
                  .pairing_id = io.pairing_id(),
                  .barrier_check_number = context_.last_barrier_check_number + 1,
                  .cut = {SnapshotId(io.snapshot_id()), io.snapshot_client_id()}};
  if (!pb::IoRequest::Kind_IsValid(io.kind()) ||
      (io.kind() == pb::IoRequest::SNAPSHOT_MARKER
           ? request.range != ByteRange()
           : !is_block_range(request.range, replica.get_config().size_bytes())) ||
      request.get_transfer_size() > kMaxIoSize ||
      request.data.size() != (io.kind() == pb::IoRequest::WRITE ? io.length() : 0)) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid request: kind={} offset={} length={} payload={} volume size={}",
                      static_cast<int>(io.kind()), io.offset(), io.length(), request.data.size(),
                      replica.get_config().size_bytes());
  }
  if (role_ != ClientRole::kHolder &&
      (request.is_base_read ||
       (io.kind() != pb::IoRequest::READ && io.kind() != pb::IoRequest::BLOCK_STATUS))) {
    return absl::PermissionDeniedError("the other host of the live migration has the write access");
  }
  outstanding_bytes_ += request.get_transfer_size();
  if (++outstanding_count_ > kMaxOutstandingCount || outstanding_bytes_ > kMaxOutstandingBytes) {
    return make_error(StatusCode::kResourceExhausted,
                      "more than {} requests or {} bytes are outstanding", kMaxOutstandingCount,
                      kMaxOutstandingBytes);
  }
  if (request.is_base_read && request.kind == pb::IoRequest::BLOCK_STATUS)
    claim_unix_nanoseconds_ = io.claim_unix_nanoseconds();
  // No server sees a segment's wait for the limits of its whole volume.
  const std::chrono::microseconds client_wait(
      std::min(io.throttled_microseconds(), kMaxClientWaitMicroseconds));
  (request.is_write() ? totals_->writes : totals_->reads).wait += client_wait;
  totals_->throttled_wait += client_wait;
  const Time now = request.arrived_at;
  outstanding_work_size_ += request.get_work_size();
  flow_->set_demand(outstanding_count_, outstanding_work_size_, now);
  // Placement serves the volumes with a waiting writer first.
  if (replica.is_degraded() && request.is_write() && !get_writer_arrival(replica)) {
    context_.replicas.notify_change(pair_id_);
  }
  if (request.kind == pb::IoRequest::WRITE && std::erase(charged_ranges_, request.range) > 0) {
    admit_request(replica, std::move(request), now);
  } else {
    throttled_requests_.push_back(std::move(request));
  }
  start_requests(replica, now);
  // It stays in the client's window, so no more writes than before can precede a read.
  if (!throttled_requests_.empty() && throttled_requests_.back().id == request_id) {
    Request& waiting = throttled_requests_.back();
    if (!waiting.data.empty() && !try_keep_payload(waiting)) {
      waiting.is_suspended = true;
      waiting.data = {};
    }
  }
  return {};
}

void Session::admit_requests(Replica& replica, Time now) {
  while (!throttled_requests_.empty()) {
    Request& next = throttled_requests_.front();
    if (const Duration delay = volume_flow_->charge_limits(next.get_transfer_size(), now);
        delay > Duration::zero()) {
      return throttle_timer_.start(delay, [this] { advance_if_current(); });
    }
    if (next.is_suspended) {
      resume_throttled_write(next, now);
    } else {
      // A read-modify-write counts once.
      if (next.is_base_read && next.kind == pb::IoRequest::READ) add_charged_range(next.range);
      admit_request(replica, std::move(next), now);
    }
    throttled_requests_.pop_front();
  }
}

void Session::admit_request(Replica& replica, Request request, Time now) {
  request.admitted_at = now;
  has_submitted_write_ |=
      request.is_write() || (request.is_base_read && request.kind == pb::IoRequest::READ);
  if (request.is_write()) {
    request.challenge = prover_.start_write(replica);
    unsequenced_writes_.push_back(std::move(request));
  } else {
    unstarted_reads_.push_back(std::move(request));
  }
}

// The I/O limits have been charged for the next write of `range`, which does not wait for them.
void Session::add_charged_range(ByteRange range) {
  if (charged_ranges_.size() == kMaxOutstandingCount) charged_ranges_.pop_front();
  charged_ranges_.push_back(range);
}

void Session::resume_throttled_write(const Request& write, Time now) {
  add_charged_range(write.range);
  totals_->writes.wait += now - write.arrived_at;
  totals_->throttled_wait += now - write.arrived_at;
  remove_outstanding(write, now);
  send_resumption(write);
}

void Session::start_admitted_reads(Replica& replica, Time now) {
  for (; !unstarted_reads_.empty(); unstarted_reads_.pop_front()) {
    Request& next = unstarted_reads_.front();
    if (!can_start_read(replica, next)) {
      deferred_reads_.push_back(std::move(next));
      context_.replicas.notify_change(pair_id_);
      continue;
    }
    // Only the reads of other sessions can cause this.
    if (replica.get_load().reading_bytes + next.get_transfer_size() > kMaxOutstandingBytes) return;
    next.ticket = flow_->try_start(IoKind::kRead, next.get_work_size(), now);
    if (!next.ticket) return;
    start_read(replica, std::move(next));
  }
}

ByteRange Session::Request::get_next_range() const {
  const ByteRange rest{range.offset + split_length, range.length - split_length};
  const bool is_long_trim = kind == pb::IoRequest::WRITE_ZEROS && rest.length > kMaxTrimSize &&
                            !is_bug_injected("unsplit_trim");
  return is_long_trim ? ByteRange{rest.offset, kMaxTrimSize - rest.offset % kMaxTrimSize} : rest;
}

bool Session::has_space_for(Replica& replica, const Request& write) {
  return context_.replicator.has_space_for_write(replica, write.get_next_range(),
                                                 write.kind == pb::IoRequest::WRITE_ZEROS);
}

// A neighbor's write waits for all that precedes it in the log, so a constrained volume's large
// write enters the log one chunk at a time.
bool Session::try_sequence_write(Replica& replica, Time now, bool is_proven) {
  Request& next = unsequenced_writes_.front();
  if (std::exchange(next.is_stalled, false)) {
    stalled_bytes_ -= next.get_transfer_size();
    context_.free_stalled_bytes += next.get_transfer_size();
  }
  if (next.is_suspended) {
    send_resumption(next);
    unsequenced_writes_.pop_front();
    return true;
  }
  if (!sequence_snapshot_records(context_.runtime, context_.replicator, replica, next.cut))
    return false;
  const bool is_marker = next.kind == pb::IoRequest::SNAPSHOT_MARKER;
  if (is_marker) {
    next.sequence = replica.get_stored().last_sequence;
    context_.replicas.notify_change(pair_id_);  // That may be committed already.
  }
  if (is_marker || !has_space_for(replica, next)) {
    (is_marker ? sequenced_writes_ : pinning_writes_).push_back(std::move(next));
    unsequenced_writes_.pop_front();
    return true;
  }
  const bool is_zeros = next.kind == pb::IoRequest::WRITE_ZEROS;
  ByteRange range = next.get_next_range();
  if (!is_zeros && range.length > kChunkSize && flow_->is_constrained(now))
    range.length = kChunkSize - range.offset % kChunkSize;
  const bool is_split = range.get_end() < next.range.get_end();
  IoTicket ticket = flow_->try_start(IoKind::kWrite,
                                     next.data.empty() ? next.get_work_size() : range.length, now);
  if (!ticket) return false;
  if (is_split) {
    sequenced_writes_.push_back({.kind = next.kind,
                                 .range = range,
                                 .data = is_zeros ? Buffer() : next.data.slice(0, range.length),
                                 .arrived_at = next.arrived_at,
                                 .is_piece = true});
    if (!is_zeros) next.data.remove_prefix(range.length);
    next.split_length += range.length;
  } else {
    sequenced_writes_.push_back(std::move(next));
    unsequenced_writes_.pop_front();
  }
  Request& write = sequenced_writes_.back();
  write.ticket = std::move(ticket);
  if (is_proven) {
    write.sequence =
        context_.replicator.submit_write(replica, range, std::exchange(write.data, {}));
    return true;
  }
  write.sequence = context_.replicator.forward_write(replica, range, write.data);
  forwarding_pairing_id_ = replica.get_pairing_id();
  ++forwarded_count_;
  return true;
}

// The mirror refuses a fenced client's write, so it may get one before the proof. A client's cut
// would be logged here first.
void Session::forward_writes(Replica& replica, Time now) {
  const auto can_forward = [&](const Request& write) {
    return write.data.size() == write.range.length && !write.data.empty() &&
           write.cut.snapshot_id == 0 &&
           sequence_snapshot_records(context_.runtime, context_.replicator, replica) &&
           context_.replicator.can_forward_write(replica, write.range);
  };
  while (!unsequenced_writes_.empty() && can_forward(unsequenced_writes_.front())) {
    if (!try_sequence_write(replica, now, /*is_proven=*/false)) break;
  }
  prover_.request_confirmation(replica);
}

// A rejoin may or may not bring the writes of an ended pairing. They are sequenced again, like the
// writes that a client resends.
void Session::update_forwarded_writes(const Replica& replica) {
  if (replica.get_pairing_id() != forwarding_pairing_id_ &&
      !is_bug_injected("keep_forwarded_sequence")) {
    for (; forwarded_count_ > 0; --forwarded_count_, sequenced_writes_.pop_back()) {
      sequenced_writes_.back().ticket = {};
      unsequenced_writes_.push_front(std::move(sequenced_writes_.back()));
    }
  } else if (replica.get_progress().forwarded_writes.empty()) {
    for (; forwarded_count_ > 0; --forwarded_count_)
      sequenced_writes_[sequenced_writes_.size() - forwarded_count_].data = {};
  }
}

// Requires a paired replica. A later pairing has begun with every write committed, and may lack the
// forwarded ones.
bool Session::has_committed_earlier_writes(const Replica& replica) const {
  return replica.get_stored().committed_sequence >= inherited_sequence_ ||
         replica.get_pairing_id() != first_pairing_id_;
}

void Session::advance(Replica& replica) {
  start_requests(replica, context_.runtime.get_time());
  prover_.request_confirmation(replica);
  if (unproven_reads_.empty()) return;
  const Time now = context_.runtime.get_time();
  unproven_reads_.remove_if([&](Request& read) { return try_reply_to_read(replica, read, now); });
}

void Session::advance_if_current() {
  if (Replica* replica = find_replica()) advance(*replica);
}

void Session::start_requests(Replica& replica, Time now) {
  BULKHEAD_CHECK(replica.is_primary() && replica.get_instance() == instance_ &&
                     replica.get_session_generation() == generation_,
                 "pair {:016x}: session {} has ended", pair_id_, id_);
  if (outstanding_count_ > 0 && replica.is_degraded())
    awaited_peer_id_ = NodeId(replica.get_peer().node_id());
  admit_requests(replica, now);
  deferred_reads_.remove_if([&](Request& read) {
    if (!can_start_read(replica, read)) return false;
    unstarted_reads_.push_back(std::move(read));
    return true;
  });
  start_admitted_reads(replica, now);
  if (forwarded_count_ > 0) update_forwarded_writes(replica);
  while (!sequenced_writes_.empty() &&
         sequenced_writes_.front().sequence <= replica.get_stored().committed_sequence) {
    Request& write = sequenced_writes_.front();
    write.ticket.finish(now);
    write.reply.emplace().set_sequence(write.sequence);
    if (!write.is_piece) send_reply(write, now);
    sequenced_writes_.pop_front();
  }
  resume_pinning_writes(replica);
  if (replica.get_writable_size() < replica.get_config().size_bytes() || !oversized_writes_.empty())
    sort_oversized_writes(replica);
  const bool is_writer_established = role_ == ClientRole::kHolder && establish_writer(replica);
  if (replica.is_degraded() && !replica.is_paired()) suspend_stalled_writes();
  // A write follows the commit of earlier sessions' writes, so that those cannot pile up in memory.
  if (unsequenced_writes_.empty() || !is_writer_established || !replica.is_paired() ||
      !has_committed_earlier_writes(replica)) {
    return;
  }
  BULKHEAD_CHECK(replica.get_record().writer_id() == writer_id_ && replica.has_every_write() &&
                     !claim_.is_superseded(replica),
                 "pair {:016x}: writer {:016x} is not the recorded one", pair_id_, writer_id_);
  now = context_.runtime.get_time();  // A lease must be checked against the present.
  // A write needs proof too: once it is logged, a rejoin applies it even if its client is fenced.
  while (!unsequenced_writes_.empty() && Replicator::can_submit_write(replica) &&
         prover_.check_write(replica, unsequenced_writes_.front().challenge, now)) {
    if (!try_sequence_write(replica, now, /*is_proven=*/true)) return;
  }
  if (prover_.can_forward_writes(replica)) forward_writes(replica, now);
}

bool Session::establish_writer(Replica& replica) {
  // A hand-back can fence this client before it has told a new primary that it is idle. So until
  // the migration ends, the members forget its id whenever it has no write.
  if (replica.get_config().attachment().peer().is_source() && claim_.is_accepted() &&
      unsequenced_writes_.empty() && oversized_writes_.empty() && pinning_writes_.empty() &&
      sequenced_writes_.empty()) {
    has_submitted_write_ = false;
  }
  // A claim leaves no write behind, so the members forget its client's id as soon as it has a
  // number.
  const bool is_writer =
      has_submitted_write_ || (claim_unix_nanoseconds_.has_value() && !claim_.is_accepted());
  if (is_writer && !claim_.is_accepted()) {
    if (!prepare_succession(replica)) return false;
    claim_.reserve_number(context_.replicas, replica);
  } else if (!claim_.is_accepted()) {
    propose_early_succession(replica);
  } else if (replica.get_config().min_witness_number() == 0) {
    propose_current_writer(replica);
  }
  if (!context_.replicator.record_writer(replica, is_writer ? writer_id_ : 0)) return false;
  // The offer tells the client of every earlier writer's writes, which makes it a witness.
  const Sequence committed_sequence = replica.get_stored().committed_sequence;
  if (!has_committed_earlier_writes(replica)) return claim_.is_accepted();
  if (const std::optional<std::uint64_t> number = claim_.take_offer()) {
    pb::ServerMessage message = make_message(0);
    message.set_offered_writer_number(*number);
    message.set_offered_sequence(committed_sequence);
    connection_.send(message);
  }
  return claim_.is_accepted();
}

// Returns whether the client may take its number now. An old disk can forget a succession, so the
// controller must know of one before it happens, unless the predecessor is known to have exited.
bool Session::prepare_succession(Replica& replica) {
  const std::uint64_t number = claim_.find_new_number(replica);
  if (number == 0) return true;
  const Time now = context_.runtime.get_time();
  WriterTable::LastClaim& last_claim = context_.replicator.get_writers().get_last_claim(pair_id_);
  const bool is_unrecorded = is_succession_unrecorded(replica, number);
  // Without a common order, two clients that claim the segments at once would end each other.
  const bool is_earlier = claim_.has_rival(replica) && claim_unix_nanoseconds_.has_value() &&
                          *claim_unix_nanoseconds_ < last_claim.unix_nanoseconds;
  // The later client's claims of other segments may have waited for the controller just as long.
  if (is_earlier && std::exchange(last_claim.has_delayed_rival, is_unrecorded) && !is_unrecorded)
    last_claim.reserved_at = now;
  const bool is_overtaken = is_earlier && now < last_claim.reserved_at + kOvertakenClaimDelay;
  if (!is_overtaken && !is_unrecorded) {
    last_claim = {claim_unix_nanoseconds_.value_or(0), now};
    return true;
  }
  if (succession_timer_.is_pending()) return false;
  succession_timer_.start(kSuccessionRetryInterval, [this] { advance_if_current(); });
  if (!is_overtaken) propose_succession(replica, number);
  return false;
}

// A restarted or new member does not know whether the last writer can still run. The controller is
// asked before the client writes, so that a later outage does not delay that write. A writer that
// does run keeps its number, and only ceases to be a witness.
void Session::propose_early_succession(const Replica& replica) {
  const std::uint64_t number = claim_.find_new_number(replica);
  if (early_succession_timer_.is_pending() || !is_succession_unrecorded(replica, number) ||
      context_.replicator.get_writers().get_lock_id(replica) != 0) {
    return;
  }
  early_succession_timer_.start(kEarlySuccessionRetryInterval, [this] { advance_if_current(); });
  propose_succession(replica, number);
}

// A pair from before feature level 3 may have had successions that the controller does not know,
// so its writer is no witness until the controller has recorded the current number.
void Session::propose_current_writer(const Replica& replica) {
  const std::uint64_t number = replica.get_record().writer_number();
  if (number == 0 || early_succession_timer_.is_pending()) return;
  early_succession_timer_.start(kEarlySuccessionRetryInterval, [this] { advance_if_current(); });
  propose_succession(replica, number);
}

bool Session::is_succession_unrecorded(const Replica& replica, std::uint64_t number) const {
  return replica.get_config().min_witness_number() < number && claim_.has_rival(replica);
}

void Session::propose_succession(const Replica& replica, std::uint64_t number) {
  pb::Proposal proposal;
  proposal.set_kind(pb::Proposal::SUPERSEDE_WRITER);
  proposal.set_volume_id(pair_id_);
  proposal.set_epoch(replica.get_epoch());
  proposal.set_writer_number(number);
  context_.send_proposal(proposal);
}

Status Session::accept_writer_number(Replica& replica, std::uint64_t number) {
  if (!claim_.accept_offer(replica, number)) {
    return make_error(StatusCode::kInvalidArgument, "writer number {} is not on offer", number);
  }
  advance(replica);
  return {};
}

void Session::resume_pinning_writes(Replica& replica) {
  const std::uint64_t generation = context_.replicator.get_space_generation();
  if (pinning_writes_.empty() ||
      (std::exchange(space_generation_, generation) == generation && replica.is_paired())) {
    return;
  }
  std::deque<Request> resumed_writes;
  for (Request& write : std::exchange(pinning_writes_, {})) {
    const bool must_wait = replica.is_paired() && !has_space_for(replica, write);
    if (must_wait || !write.is_suspended) {
      (must_wait ? pinning_writes_ : resumed_writes).push_back(std::move(write));
      continue;
    }
    send_resumption(write);
  }
  const bool lacks_credit = context_.replicator.get_credits().is_waiting_for_space(replica);
  if (lacks_credit || context_.replicator.get_space().is_waiting_for_space(pair_id_)) {
    space_wait_cause_ = lacks_credit ? pb::WriteStall::DISK_SPACE : pb::WriteStall::SNAPSHOT_SPACE;
    suspend_pinning_writes();
  }
  for (; !resumed_writes.empty(); resumed_writes.pop_back())
    unsequenced_writes_.push_front(std::move(resumed_writes.back()));
}

// The first writes keep their payloads, so that they need no round trip once there is space.
void Session::suspend_pinning_writes() {
  std::size_t kept_count = 0;
  std::uint64_t kept_bytes = 0;
  for (std::size_t i = 0; i < std::min(pinning_writes_.size(), kMaxSuspendedWriteCount); ++i) {
    Request& write = pinning_writes_[i];
    if (write.is_suspended) continue;
    kept_bytes += write.get_transfer_size();
    if ((++kept_count <= kMaxKeptPinningWriteCount && kept_bytes <= kMaxIoSize) ||
        write.split_length > 0) {
      continue;
    }
    suspend_write(write);
  }
}

// The suspended ones keep their positions, so the session still has a waiting writer.
void Session::suspend_stalled_writes() {
  const std::size_t count = std::min(unsequenced_writes_.size(), kMaxSuspendedWriteCount);
  for (std::size_t i = 0; i < count; ++i) {
    Request& write = unsequenced_writes_[i];
    if (!write.data.empty() && write.split_length == 0 && !try_keep_payload(write))
      suspend_write(write);
  }
}

bool Session::try_keep_payload(Request& write) {
  if (write.is_stalled) return true;
  if (write.get_transfer_size() > context_.free_stalled_bytes) return false;
  write.is_stalled = true;
  stalled_bytes_ += write.get_transfer_size();
  context_.free_stalled_bytes -= write.get_transfer_size();
  return true;
}

void Session::suspend_write(Request& write) {
  remove_outstanding(write, context_.runtime.get_time());
  write.is_suspended = true;
  write.data = {};
  pb::ServerMessage message = make_message(write.id);
  message.set_write_suspended(true);
  connection_.send(message);
}

void Session::send_resumption(const Request& write) {
  pb::ServerMessage message = make_message(write.id);
  message.set_write_resumed(true);
  connection_.send(message);
}

// A write that a member has no space for waits until it has, and lets the others pass.
void Session::sort_oversized_writes(const Replica& replica) {
  std::ranges::move(unsequenced_writes_, std::back_inserter(oversized_writes_));
  unsequenced_writes_.clear();
  for (Request& write : std::exchange(oversized_writes_, {})) {
    const bool fits = write.range.get_end() <= replica.get_writable_size();
    (fits ? unsequenced_writes_ : oversized_writes_).push_back(std::move(write));
  }
}

// Whether a write that has no sequence number yet, and whose caller may have gone, can change
// `range`. A write that arrived after `read_arrived_at` is concurrent with the read.
bool Session::may_sequence_write_to(ByteRange range, Time read_arrived_at) const {
  const auto is_overlapping = [&](const Request& request) {
    return request.is_write() && request.arrived_at <= read_arrived_at &&
           request.range.offset < range.get_end() && range.offset < request.range.get_end();
  };
  return has_abandoned_writes_ ||
         std::ranges::any_of(
             std::array{&throttled_requests_, &unsequenced_writes_, &oversized_writes_,
                        &pinning_writes_},
             [&](const auto* requests) { return std::ranges::any_of(*requests, is_overlapping); });
}

// Only the holder's client knows of the writes that it has not sent, and whether anybody waits.
bool Session::admit_peer_read(const Request& read) {
  if (may_sequence_write_to(read.range, read.arrived_at)) return false;
  if (passed_check_number_ >= read.barrier_check_number) return true;
  if (sent_check_number_ == passed_check_number_) {
    sent_check_number_ = ++context_.last_barrier_check_number;
    pb::ServerMessage message = make_message(0);
    message.set_barrier_check_number(sent_check_number_);
    connection_.send(message);
  }
  return false;
}

Status Session::pass_barrier_check(std::uint64_t number) {
  if (number != sent_check_number_)
    return make_error(StatusCode::kInvalidArgument, "barrier check {} is not outstanding", number);
  passed_check_number_ = number;
  context_.replicas.notify_change(pair_id_);
  return {};
}

// A client without a writer_id shares its predecessor's, so a base read needs its own rule.
bool Session::can_start_read(const Replica& replica, const Request& request) const {
  if (request.is_probe) return replica.contains(request.range);
  if (find_holder_) {
    Session* holder = find_holder_();
    if (holder == nullptr || !holder->admit_peer_read(request)) return false;
  }
  // Only its own writer knows that a forwarded write may yet apply.
  if (replica.may_lack_forwarded_write(request.range) &&
      (replica.get_record().writer_id() != writer_id_ || request.is_base_read) &&
      !is_bug_injected("read_forwarded_write")) {
    return false;
  }
  return replica.contains(request.range) &&
         (!replica.may_lack_writes_of_others(writer_id_) || is_bug_injected("read_unsettled")) &&
         (!request.is_base_read || (replica.has_every_write() && claim_.is_accepted()));
}

void Session::start_read(Replica& replica, Request request) {
  if (request.pairing_id != prover_.find_provable_pairing(replica) &&
      !is_bug_injected("delegate_unpaired_read")) {
    request.pairing_id = 0;
  }
  if (request.pairing_id == 0)
    request.challenge = prover_.start_read(replica, context_.runtime.get_time());
  if (request.kind == pb::IoRequest::BLOCK_STATUS) {
    const ByteRange range = request.range;
    return context_.store.list_changes(
        pair_id_, Sequence(), range,
        scope_.wrap([this, request = std::move(request)](const ChangePage& page) mutable {
          describe_blocks(std::move(request), page);
        }));
  }
  const ByteRange range = request.range;
  if (const auto offset = find_conflict(context_.store, replica, range))
    return repair_and_reread(replica, std::move(request), {*offset});
  if (const auto offsets = list_inherited_blocks(context_.store, replica, range);
      !offsets.empty()) {
    return repair_and_reread(replica, std::move(request), offsets);
  }
  replica.get_load().reading_bytes += range.length;
  auto on_content = scope_.wrap([this, request = std::move(request)](ReadResult content) mutable {
    handle_content(std::move(request), std::move(content));
  });
  context_.store.read(
      pair_id_, range,
      replica.get_scope().wrap([&replicas = context_.replicas, &replica, range,
                                on_content = std::move(on_content)](ReadResult content) mutable {
        // Another session may be waiting for these bytes.
        if (replica.get_load().reading_bytes + kMaxIoSize > kMaxOutstandingBytes)
          replicas.notify_change(replica.get_id());
        replica.get_load().reading_bytes -= range.length;
        on_content(std::move(content));
      }));
}

void Session::handle_content(Request request, ReadResult content) {
  Replica* replica = find_replica();
  if (replica == nullptr) return;
  if (!unstarted_reads_.empty()) start_admitted_reads(*replica, context_.runtime.get_time());
  const std::vector<std::uint64_t> bad_blocks =
      request.repaired_blocks
          ? restore_repaired_blocks(*request.repaired_blocks, request.range, content)
          : content.bad_blocks;
  if (!bad_blocks.empty()) return repair_and_reread(*replica, std::move(request), bad_blocks);
  request.repaired_blocks.reset();
  request.data = std::move(content.data);
  request.reply.emplace();
  finish_read(*replica, std::move(request));
}

void Session::repair_and_reread(Replica& replica, Request request,
                                const std::vector<std::uint64_t>& bad_blocks) {
  const std::uint64_t offset = bad_blocks.back();
  request.ticket = {};
  if (!request.repaired_blocks)
    request.repaired_blocks = std::make_shared<Repairer::RepairedBlocks>();
  const auto repaired_blocks = request.repaired_blocks;
  context_.repairer.repair_blocks(
      replica, bad_blocks,
      scope_.wrap([this, offset, request = std::move(request)](bool is_readable) mutable {
        Replica* current = find_replica();
        if (current == nullptr) return;
        if (is_readable) {
          unstarted_reads_.push_back(std::move(request));
          return start_admitted_reads(*current, context_.runtime.get_time());
        }
        const bool is_conflict =
            find_conflict(context_.store, *current, {offset, kBlockSize}).has_value();
        *request.reply.emplace().mutable_error() = to_wire_error(
            make_error(StatusCode::kDataLoss, "the block at offset {} {}", offset,
                       is_conflict ? "differs between the replicas" : "is bad on both replicas"));
        finish_read(*current, std::move(request));
      }),
      /*on_substitute=*/{}, repaired_blocks);
}

void Session::describe_blocks(Request request, const ChangePage& page) {
  Replica* replica = find_replica();
  if (replica == nullptr) return;
  pb::IoReply& reply = request.reply.emplace();
  reply.set_described_length(page.end_offset - request.range.offset);
  pb::DataRange* last = nullptr;
  // A client would take a hole for zeros, although the peer has data there.
  const ByteRange range{request.range.offset, reply.described_length()};
  const std::vector<Change> all_data{{.range = range}};
  for (const Change& change :
       find_conflict(context_.store, *replica, range) ? all_data : page.changes) {
    if (change.is_zero) continue;
    if (last == nullptr || last->offset() + last->length() != change.range.offset) {
      last = reply.add_data_ranges();
      last->set_offset(change.range.offset);
    }
    last->set_length(change.range.get_end() - last->offset());
  }
  finish_read(*replica, std::move(request));
}

void Session::finish_read(Replica& replica, Request request) {
  if (!request.is_probe && !is_bug_injected("read_uncommitted")) {
    request.sequence = replica.find_uncommitted_write(request.range);
  }
  if (try_reply_to_read(replica, request, context_.runtime.get_time())) return;
  // A read stays charged until the mirror's confirmation, or each would release a burst of replies.
  // Any other wait may be long.
  if (!replica.is_paired() || request.sequence > replica.get_stored().committed_sequence)
    request.ticket = {};
  unproven_reads_.push_back(std::move(request));
  if (replica.is_degraded()) context_.replicas.notify_change(pair_id_);
}

bool Session::try_reply_to_read(Replica& replica, Request& request, Time now) {
  if (request.sequence > replica.get_stored().committed_sequence ||
      (request.pairing_id == 0 && !prover_.check_read(replica, request.challenge, now))) {
    return false;
  }
  // In a pair this covers every acknowledged write, so a client that only reads is a witness too.
  // A witness also vouches that any later write is its own, so earlier sessions' must be covered.
  const Sequence committed_sequence = replica.get_stored().committed_sequence;
  if (replica.is_paired() && has_committed_earlier_writes(replica)) {
    request.reply->set_sequence(committed_sequence);
  }
  request.reply->set_is_unproven(request.pairing_id != 0);
  request.reply->set_pairing_id(prover_.find_provable_pairing(replica));
  if (request.is_probe) request.reply->set_has_no_other_writer(!claim_.has_rival(replica));
  request.ticket.finish(now);
  send_reply(request, now);
  return true;
}

void Session::remove_outstanding(const Request& request, Time now) {
  BULKHEAD_CHECK(outstanding_count_ > 0 && outstanding_bytes_ >= request.get_transfer_size(),
                 "pair {:016x}: request {} is not outstanding", pair_id_, request.id);
  --outstanding_count_;
  outstanding_bytes_ -= request.get_transfer_size();
  outstanding_work_size_ -= request.get_work_size();
  flow_->set_demand(outstanding_count_, outstanding_work_size_, now);
}

void Session::send_reply(Request& request, Time now) {
  BULKHEAD_CHECK(request.reply, "pair {:016x}: request {} has no reply", pair_id_, request.id);
  record_activity(request, now);
  remove_outstanding(request, now);
  pb::ServerMessage message = make_message(request.id);
  *message.mutable_io() = std::move(*request.reply);
  connection_.send(message, std::move(request.data));
}

void Session::record_activity(const Request& request, Time now) {
  (request.is_write() ? context_.writes : context_.reads)
      .record_reply(context_.runtime, request.arrived_at, request.get_transfer_size());
  ActivityReporter::RequestTotals& totals = request.is_write() ? totals_->writes : totals_->reads;
  ++totals.count;
  totals.bytes += request.get_transfer_size();
  totals.wait += now - request.arrived_at;
  totals_->throttled_wait += request.admitted_at - request.arrived_at;
  if (!request.is_write()) return;

  const Time started_at =
      inherited_wait_since_.value_or(std::max(request.admitted_at, write_acknowledged_at_));
  if (now - started_at >= ActivityReporter::kMinStall) {
    const auto cause = awaited_peer_id_ != 0   ? pb::WriteStall::ONE_COPY
                       : space_wait_cause_     ? *space_wait_cause_
                       : inherited_wait_since_ ? pb::WriteStall::NEW_SESSION
                                               : pb::WriteStall::SLOW_MEMBER;
    context_.activity.record_stall(*totals_, {started_at, now, cause, awaited_peer_id_});
  }
  write_acknowledged_at_ = now;
  inherited_wait_since_.reset();
  awaited_peer_id_ = NodeId();
  space_wait_cause_.reset();
}

pb::ServerMessage Session::make_message(std::uint64_t request_id) const {
  pb::ServerMessage message;
  message.set_volume_id(pair_id_);
  message.set_session_id(id_);
  message.set_request_id(request_id);
  return message;
}

std::optional<Time> Session::get_writer_arrival(const Replica& replica) const {
  const std::optional<Time> arrival = find_oldest_arrival(replica);
  return arrival && inherited_wait_since_ ? inherited_wait_since_ : arrival;
}

std::optional<Time> Session::find_oldest_arrival(const Replica& replica) const {
  if (!sequenced_writes_.empty()) return sequenced_writes_.front().arrived_at;
  if (!unsequenced_writes_.empty()) return unsequenced_writes_.front().arrived_at;
  if (!oversized_writes_.empty()) return oversized_writes_.front().arrived_at;
  // A mirror whose disk hangs stays paired, and never grants the credit.
  if (!pinning_writes_.empty() && replica.is_degraded()) return pinning_writes_.front().arrived_at;
  if (!deferred_reads_.empty()) return deferred_reads_.front().arrived_at;
  for (const Request& read : unproven_reads_) {
    if (read.sequence > replica.get_stored().committed_sequence) return read.arrived_at;
  }
  return std::nullopt;
}

}  // namespace bulkhead
