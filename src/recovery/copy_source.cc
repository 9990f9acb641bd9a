#include "recovery/copy_source.h"

#include "common/check.h"
#include "common/injected_bug.h"
#include "protocol/volume_operation.h"
#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

using std::chrono::milliseconds;

// If the target or the link is slower than the grants, a cutover waits behind the other windows.
constexpr Duration kMoveWindowDuration = milliseconds(5);
constexpr std::uint64_t kMinMoveWindowSize = 2 * kChunkSize;
constexpr std::uint64_t kMinReadAheadSize = 2 * kChunkSize;
constexpr std::uint64_t kMaxReadAheadSize = 4 * kMiB;
// What one turn of the event loop sends.
constexpr std::uint64_t kMaxTurnSize = kMiB;
constexpr std::uint64_t kMaxTurnPieceCount = 128;
constexpr std::size_t kMaxMarksPerPiece = 128;
constexpr Duration kNextTurnDelay(1);  // A timer without a delay may run in the same turn.
// A volume that is being written is sealed when the rest takes no longer than this.
constexpr Duration kFinalPassDuration = milliseconds(10);
// What a reserved standby may fall behind to spare tenants, as time at the server's bandwidth.
constexpr Duration kMaxReservedLag = milliseconds(500);
constexpr Duration kRepairTimeout = std::chrono::seconds(3);
constexpr Duration kStandbyRepairDelay = std::chrono::seconds(1);
constexpr Duration kRetryDelay = milliseconds(200);
constexpr Duration kPollInterval = milliseconds(100);
constexpr Duration kWriteRateInterval = milliseconds(900);

}  // namespace

CopySource::CopySource(CopyContext& context, const Replica& replica, const pb::CopyGrant& grant)
    : context_(context),
      pair_id_(replica.get_id()),
      instance_(replica.get_instance()),
      grant_(grant),
      link_(context.links.acquire_link(grant.target())),
      pacer_(context.mtu),
      step_timer_(context.runtime) {}

CopySource::~CopySource() {
  // Between two attempts, the earlier one still owns the candidate.
  if (copy_id_ != 0) {
    pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
    message.set_end_copy(true);
    link_->send(message);
  }
  if (Replica* replica = find_replica()) replica->remove_write_observer(get_write_observer());
}

void CopySource::renew_grant(const pb::CopyGrant& grant, Time expires_at) {
  grant_ = grant;
  grant_expires_at_ = expires_at;
  if (grant.purpose() == pb::CopyGrant::STANDBY) {
    usable_rate_ = {};
  } else {
    usable_rate_.set_granted_rate(grant.bytes_per_second(), context_.runtime.get_time());
  }
  assign_rate();
  sample_write_rate();
  schedule_step();
}

void CopySource::assign_rate() {
  pacer_.set_rate(is_streaming() ? 0 : grant_.bytes_per_second(), context_.runtime.get_time());
  if (stream_) stream_->set_granted_rate(has_grant() ? grant_.bytes_per_second() : 0);
}

bool CopySource::is_streaming() const {
  return stream_ && stream_->get_state() == StandbyStream::State::kSending;
}

WriteObserver* CopySource::get_write_observer() const {
  return stream_ ? static_cast<WriteObserver*>(stream_.get()) : sender_.get();
}

std::uint64_t CopySource::get_written_bytes() const {
  return (sender_ ? sender_->get_written_bytes() : 0) +
         (stream_ ? stream_->get_written_bytes() : 0);
}

void CopySource::update_stream(Replica& replica) {
  if (!stream_) {
    if (!is_begun_as_standby_ || !context_.streams.is_enabled() || !context_.can_stream()) return;
    replica.remove_write_observer(sender_.get());
    stream_ = std::make_unique<StandbyStream>(
        context_.runtime, context_.streams, replica, *sender_,
        StandbyStream::Handlers{.has_replica = [this] { return find_replica() != nullptr; },
                                // The pool may have a rate although this grant has none.
                                .can_send =
                                    [this] {
                                      return context_.runtime.get_time() < grant_expires_at_ &&
                                             !is_obsolete() &&
                                             !is_attempt_outdated(*find_replica());
                                    },
                                .send_piece = std::bind_front(&CopySource::send_piece, this),
                                .on_stopped =
                                    [this] {
                                      assign_rate();
                                      schedule_step();
                                    },
                                .on_lag = [this] { handle_stream_lag(); }});
    replica.add_write_observer(stream_.get());
  }
  stream_->update_state(next_piece_.has_value());
  assign_rate();
}

// A burst would otherwise fill the queue before the next sample shows its rate.
void CopySource::handle_stream_lag() {
  written_bytes_per_second_ =
      std::max(written_bytes_per_second_, stream_->find_lagging_write_rate().value_or(0));
  sampled_written_bytes_ = get_written_bytes();
  write_rate_sampled_at_ = context_.runtime.get_time();
  context_.on_state_change(pair_id_);
}

void CopySource::sample_write_rate() {
  const Time now = context_.runtime.get_time();
  if (now - write_rate_sampled_at_ < kWriteRateInterval) return;
  const double seconds = to_seconds(now - std::exchange(write_rate_sampled_at_, now));
  const std::uint64_t total = get_written_bytes();
  const auto bytes = static_cast<double>(total - std::exchange(sampled_written_bytes_, total));
  written_bytes_per_second_ = static_cast<std::uint64_t>(bytes / seconds);
}

void CopySource::revoke_grant() {
  grant_expires_at_ = Time::min();
  schedule_step();
}

Replica* CopySource::find_replica() const {
  Replica* replica = context_.replicas.find_replica(pair_id_);
  return replica != nullptr && replica->get_instance() == instance_ ? replica : nullptr;
}

bool CopySource::has_grant() const {
  return grant_.bytes_per_second() > 0 && context_.runtime.get_time() < grant_expires_at_;
}

Pacer* CopySource::find_remirror_pacer() {
  return has_grant() && grant_.purpose() == pb::CopyGrant::REMIRROR ? &pacer_ : nullptr;
}

bool CopySource::has_sent_everything() const {
  return !next_piece_ && sender_->is_finished() && list_unsent_marks(1).empty();
}

// Marks change until the seal, so they are sent after it.
std::vector<BadBlock> CopySource::list_unsent_marks(std::size_t limit) const {
  if (state_ < State::kSealing || find_replica() == nullptr) return {};
  // After a failed resize, the candidate would refuse a mark beyond the volume's end.
  const std::uint64_t size = get_reserved_size(find_replica()->get_config());
  if (next_mark_offset_ >= size) return {};
  return context_.store.list_bad_blocks(pair_id_, {next_mark_offset_, size - next_mark_offset_},
                                        limit);
}

bool CopySource::is_reusing_data() const {
  return is_begun_as_standby_ || sender_->get_schedule().is_reusing_data();
}

bool CopySource::is_obsolete() const {
  const Replica* replica = find_replica();
  if (replica == nullptr || !replica->has_peer(NodeId(grant_.replaced_node_id())) ||
      !context_.replicas.get_trust().is_trusted(*replica)) {
    return true;
  }
  if (replica->has_peer(get_target_node_id()) && !replica->is_peer_unusable()) return true;
  return grant_.purpose() == pb::CopyGrant::REMIRROR && replica->is_paired() &&
         !replica->is_degraded();
}

bool CopySource::is_cutting_over() const {
  // The seal's timeout is for slow progress, and writers need not wait for it on a hung target.
  if (state_ != State::kComplete && link_->is_peer_disk_slow()) return false;
  return state_ >= State::kSealing && !is_obsolete() &&
         find_replica()->get_epoch() == sealed_epoch_;
}

std::optional<pb::Proposal> CopySource::get_proposal() const {
  if (state_ != State::kComplete || !is_cutting_over()) return std::nullopt;
  pb::Proposal proposal;
  proposal.set_kind(pb::Proposal::CUTOVER);
  proposal.set_volume_id(pair_id_);
  proposal.set_epoch(sealed_epoch_);
  proposal.set_candidate_node_id(get_target_node_id());
  proposal.set_lacks_proof(find_replica()->get_integrity() != Integrity::kProven);
  // See VolumeConfig.retained_node_id.
  proposal.set_retains_removed_member(!sender_->get_bad_blocks().empty() ||
                                      find_replica()->get_bad_block_count() > 0);
  return proposal;
}

pb::CopyReport CopySource::get_report() const {
  pb::CopyReport report;
  report.set_volume_id(pair_id_);
  report.set_target_node_id(get_target_node_id());
  report.set_bytes_per_second(has_grant() ? grant_.bytes_per_second() : 0);
  report.set_written_bytes_per_second(written_bytes_per_second_);
  report.set_usable_bytes_per_second(usable_rate_.get_usable_rate());
  const bool is_listed = state_ >= State::kCopying;
  report.set_is_listed(is_listed);
  report.set_remaining_bytes(is_listed ? sender_->get_remaining_bytes()
                                       : context_.store.get_stored_bytes(pair_id_));
  if (stream_) report.set_remaining_bytes(report.remaining_bytes() + stream_->get_queued_bytes());
  report.set_is_comparing(!is_begun_as_standby_ && needs_comparison());
  if (is_streaming()) {
    report.set_stream_state(stream_->find_lagging_write_rate() ? pb::CopyReport::LAGGING
                                                               : pb::CopyReport::CURRENT);
  }
  if (state_ >= State::kSealing && has_sent_everything()) {
    report.set_state(pb::CopyReport::CUTTING_OVER);
  } else if (link_->is_failing()) {
    report.set_state(pb::CopyReport::TARGET_UNREACHABLE);
  } else if (failure_ == pb::COPY_NO_SPACE) {
    report.set_state(pb::CopyReport::TARGET_FULL);
  } else if (failure_ == pb::COPY_REFUSED) {
    report.set_state(pb::CopyReport::TARGET_REFUSED);
  } else if (is_listed && has_sent_everything() && grant_.purpose() == pb::CopyGrant::STANDBY) {
    report.set_state(pb::CopyReport::CAUGHT_UP);
  }
  return report;
}

// The earliest request wins.
void CopySource::schedule_step(Duration delay) {
  const Time due_at = context_.runtime.get_time() + delay;
  if (step_timer_.is_pending() && step_due_at_ <= due_at) return;
  step_due_at_ = due_at;
  step_timer_.start(delay, [this] { run_step(); });
}

bool CopySource::is_attempt_outdated(const Replica& replica) const {
  const bool has_lost_race = state_ >= State::kSealing && replica.get_epoch() != sealed_epoch_;
  const bool is_seal_stranded = state_ == State::kSealed && !has_grant() && !has_sent_everything();
  // A standby begins again as a candidate, so that it reserves its size before the seal.
  const bool is_standby = grant_.purpose() == pb::CopyGrant::STANDBY;
  return has_lost_race || is_seal_stranded || replica.get_stored().size != begun_size_ ||
         get_reserved_size(replica.get_config()) != begun_volume_size_ ||
         replica.get_stored().revert_sequence != begun_revert_sequence_ ||
         (is_standby != is_begun_as_standby_ && state_ < State::kSealing) ||
         (is_begun_as_standby_ &&
          replica.get_config().placement_rules().standby() != begun_standby_rule_);
}

void CopySource::run_step() {
  if (is_obsolete()) return;
  Replica& replica = *find_replica();
  if (state_ != State::kIdle && is_attempt_outdated(replica)) restart_copy(Duration::zero());
  // A target with a slow disk answers pings, which must not stop the failure detector for good.
  if (is_list_requested_ || state_ == State::kFinishing || unacknowledged_bytes_ > 0 ||
      (finder_ && finder_->is_busy()) || (comparer_ && comparer_->is_awaiting_reply())) {
    link_->expect_reply();
    schedule_step(kPollInterval);
  }
  if (state_ == State::kIdle) begin_copy(replica);
  if (state_ != State::kIdle) send_changed_config(replica);
  if (state_ >= State::kCopying && state_ <= State::kSealed &&
      !(stream_ && stream_->is_blocking_passes()))
    send_data();
  if (state_ == State::kCopying) update_stream(replica);
  if (state_ == State::kCopying) advance_comparison(replica);
  if (state_ == State::kCopying) throttle_writer(replica);
  if (state_ == State::kCopying && should_seal(replica) && !search_next_marked_block() &&
      !wait_for_repairs(replica)) {
    seal_epoch(replica);
  }
  if (state_ == State::kSealed &&
      (has_sent_everything() || is_bug_injected("promote_incomplete_copy"))) {
    finish_copy(replica);
  }
}

bool CopySource::needs_comparison() const {
  return comparer_ ? !comparer_->is_finished()
                   : compared_end_index_.value_or(kMaxChunkCount) < kMaxChunkCount;
}

void CopySource::advance_comparison(Replica& replica) {
  if (!comparer_) {
    if (!needs_comparison() || (is_begun_as_standby_ && !context_.can_compare_standbys())) return;
    comparer_ = std::make_unique<CopyComparer>(
        context_.checksum_reader, is_begun_as_standby_ ? &context_.comparison_pacer : nullptr,
        context_.store, context_.replicas, *compared_end_index_,
        CopyComparer::Handlers{
            .list_queued_ranges =
                [this] {
                  return stream_ ? stream_->list_queued_ranges() : std::vector<ByteRange>();
                },
            .resend_range =
                [this](ByteRange range) {
                  if (stream_) stream_->stop();
                  sender_->get_schedule().add_write(range,
                                                    find_replica()->get_stored().last_sequence);
                },
            .try_send_request = std::bind_front(&CopySource::try_send_checksum_request, this),
            .on_progress = [this] { schedule_step(); }});
  }
  // A dirty block differs too, and is then sent twice. The writer of a moving volume may never
  // pause.
  const bool is_sent = !next_piece_ && sender_->is_finished();
  comparer_->advance(
      replica, is_sent,
      is_sent || (!is_begun_as_standby_ && sender_->get_schedule().has_finished_pass()),
      pacer_.get_piece_size());
}

// A standby's grant is for its stream, and the ComparisonPacer has admitted its request.
bool CopySource::try_send_checksum_request(const pb::ChecksumRequest& request) {
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  *message.mutable_checksum_request() = request;
  if (is_begun_as_standby_) {
    link_->send(message);
  } else if (!has_grant()) {
    return false;
  } else if (const Duration delay = pacer_.get_delay(context_.runtime.get_time());
             delay > Duration::zero()) {
    schedule_step(std::min(delay, kPollInterval));
    return false;
  } else {
    send_message(message);
  }
  schedule_step(kPollInterval);
  return true;
}

// An export and a rebuild of etcd use a standby's config, above all its wrapped key. Any other copy
// gets the config with FinishCopy.
void CopySource::send_changed_config(const Replica& replica) {
  const pb::VolumeConfig& config = replica.get_config();
  if (!is_begun_as_standby_ || config.version() == sent_config_version_ || !context_.can_stream() ||
      is_bug_injected("standby_keeps_first_config")) {
    return;
  }
  sent_config_version_ = config.version();
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  *message.mutable_config() = config;
  link_->send(message);
}

void CopySource::finish_copy(Replica& replica) {
  BULKHEAD_CHECK(state_ == State::kSealed && replica.get_epoch() == sealed_epoch_ &&
                     (replica.is_sealed() || is_bug_injected("skip_seal")),
                 "pair {:016x}: epoch={} sealed_epoch={}", pair_id_, replica.get_epoch(),
                 sealed_epoch_);
  // A former member, which may lack these writes, is to supply their bad blocks.
  for (const UncommittedWrite& write : replica.get_stored().uncommitted_writes) {
    if (!context_.store.list_bad_blocks(pair_id_, write.range, 1).empty()) {
      context_.replicas.invalidate_uncommitted_writes(replica, write.range);
    }
  }
  context_.replicas.record_copied_marks(replica);
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  pb::FinishCopy& finish = *message.mutable_finish_copy();
  *finish.mutable_config() = replica.get_config();
  finish.set_last_sequence(replica.get_stored().last_sequence);
  *finish.mutable_cutover() = replica.get_record().pending_cutover();
  finish.set_writer_number(replica.get_record().writer_number());
  if (replica.get_record().has_snapshot_progress())
    *finish.mutable_snapshot_progress() = replica.get_record().snapshot_progress();
  if (!is_bug_injected("copy_hides_omitted_trims"))
    finish.set_last_omitted_trim(sender_->get_schedule().get_last_omitted_trim());
  finish.set_is_compared(compared_end_index_.has_value());
  finish.set_is_freshly_read(!is_reusing_data());
  send_message(message);
  set_state(State::kFinishing);
}

void CopySource::begin_copy(Replica& replica) {
  BULKHEAD_CHECK(!sender_ && context_.replicas.get_trust().is_trusted(replica), "pair {:016x}",
                 pair_id_);
  if (!has_grant() || !link_->is_connected()) return;
  const Time now = context_.runtime.get_time();
  if (now < retry_at_) return schedule_step(retry_at_ - now);
  copy_id_ = context_.runtime.get_random();
  begun_size_ = replica.get_stored().size;
  begun_volume_size_ = get_reserved_size(replica.get_config());
  begun_revert_sequence_ = replica.get_stored().revert_sequence;
  is_begun_as_standby_ = grant_.purpose() == pb::CopyGrant::STANDBY;
  begun_standby_rule_ = replica.get_config().placement_rules().standby();
  sent_config_version_ = replica.get_config().version();
  sender_ = std::make_unique<ChunkSender>(context_.runtime, context_.store, pair_id_,
                                          [this] { schedule_step(); });
  replica.add_write_observer(sender_.get());
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  pb::BeginCopy& begin = *message.mutable_begin_copy();
  *begin.mutable_config() = replica.get_config();
  begin.set_is_standby(is_begun_as_standby_);
  begin.set_can_compare(true);
  *begin.mutable_history() = replica.get_history().get_list();
  begin.set_last_sequence(replica.get_stored().last_sequence);
  begin.set_committed_sequence(replica.get_stored().committed_sequence);
  begin.set_oldest_listable_sequence(replica.get_stored().oldest_listable_sequence);
  if (grant_.purpose() == pb::CopyGrant::MOVE)
    begin.set_pinned_bytes(context_.store.compute_snapshot_sizes(pair_id_).copy_pinned_bytes);
  if (grant_.may_overcommit()) begin.set_thin_bytes(context_.store.get_stored_bytes(pair_id_));
  begin.set_has_proof(replica.get_integrity() == Integrity::kProven);
  if (grant_.purpose() == pb::CopyGrant::REMIRROR) {
    pb::BeginCopy::Remirror& remirror = *begin.mutable_remirror();
    remirror.set_writer_number(replica.get_record().writer_number());
    // An uncommitted write removes a mark here, but perhaps not on the peer.
    remirror.set_has_bad_blocks(replica.get_bad_block_count() > 0 ||
                                (replica.get_record().may_hold_missing_blocks() &&
                                 begin.last_sequence() > begin.committed_sequence()));
    remirror.set_is_peer_lost(context_.replicas.get_trust().is_peer_lost(replica));
    const std::vector<std::uint64_t> cut_ids =
        context_.replicas.get_snapshots().list_cut_ids(pair_id_, /*includes_damaged=*/false);
    remirror.mutable_cut_ids()->Add(cut_ids.begin(), cut_ids.end());
  }
  send_message(message);
  is_list_requested_ = true;
  state_ = State::kListing;
}

std::uint64_t CopySource::compute_window_size() const {
  const std::uint64_t limit = grant_.purpose() == pb::CopyGrant::MOVE && state_ < State::kSealing
                                  ? std::clamp(pacer_.get_bytes_per(kMoveWindowDuration),
                                               kMinMoveWindowSize, kMaxCopyWindowSize)
                                  : kMaxCopyWindowSize;
  return std::min(compute_copy_window(grant_.bytes_per_second()), limit);
}

// A message is paid for before it is sent, so that a finished copy leaves no debt.
void CopySource::send_data() {
  const std::uint64_t window_size = compute_window_size();
  // At a low rate, an urgent copy would otherwise wait for the read of each chunk in turn.
  const std::uint64_t read_ahead_size =
      std::clamp(window_size, grant_.purpose() == pb::CopyGrant::REMIRROR ? kMinReadAheadSize : 0,
                 kMaxReadAheadSize);
  sender_->get_schedule().list_changes();
  request_dirty_list();
  send_block_query();
  std::uint64_t turn_bytes = 0;
  for (std::uint64_t count = 0; has_grant() && unacknowledged_bytes_ < window_size; ++count) {
    if (count == kMaxTurnPieceCount || turn_bytes >= kMaxTurnSize)
      return schedule_step(kNextTurnDelay);
    const Time now = context_.runtime.get_time();
    sender_->read_ahead(read_ahead_size, get_reserved_size(find_replica()->get_config()),
                        context_.read_queues.select_queue(is_background()));
    if (!next_piece_) {
      if (search_next_sent_block()) return;
      if (defer_error_markers()) return restart_copy(kStandbyRepairDelay);
      const bool yields = should_yield();
      if (yields && now < paused_until_)
        return schedule_step(std::min(paused_until_ - now, kPollInterval));
      next_piece_ = take_piece();
      if (!next_piece_) return;
      add_origins(*next_piece_);
      next_piece_->header.set_yields_to_tenants(yields);
      if (yields) {
        paused_until_ =
            context_.read_queues.get_scheduler().charge_standby(next_piece_->payload.size(), now);
      }
      compress_piece(*next_piece_);
      pacer_.charge_message(next_piece_->get_size(), now);
      next_piece_due_at_ =
          context_.account.reserve_bytes(pacer_.compute_wire_size(next_piece_->get_size()), now);
    }
    if (const Duration delay = std::max(pacer_.get_delay(now), next_piece_due_at_ - now);
        delay > Duration::zero() && !is_bug_injected("ignore_grant_rate")) {
      if (compressor_) compressor_->note_bandwidth_wait();
      return schedule_step(std::min(delay, kPollInterval));
    }
    send_piece(*std::exchange(next_piece_, std::nullopt));
    turn_bytes += unacknowledged_sizes_.back();
  }
}

void CopySource::send_piece(ChunkSender::Piece piece) {
  unacknowledged_bytes_ += unacknowledged_sizes_.emplace_back(piece.get_cost());
  if (unacknowledged_bytes_ >= kChunkSize) {
    context_.prober.note_traffic(grant_.target(), grant_.bytes_per_second());
  }
  context_.copied_bytes += piece.payload.size();
  const std::uint64_t wire_size = pacer_.compute_wire_size(piece.get_size());
  context_.wire_bytes += wire_size;
  usable_rate_.add_sent_bytes(static_cast<double>(wire_size));
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  *message.mutable_copy_data() = std::move(piece.header);
  message.mutable_copy_data()->set_is_background(is_background());
  send_message(message, std::move(piece.payload));
  if (!is_streaming()) return;
  stream_->set_unacknowledged_bytes(unacknowledged_bytes_);
  schedule_step(kPollInterval);
}

bool CopySource::is_background() const {
  return grant_.purpose() != pb::CopyGrant::REMIRROR && state_ < State::kSealing;
}

// A standby leaves a saturated disk to the tenants. A reserved one does so only while its promotion
// would still be short.
bool CopySource::should_yield() const {
  if (!is_begun_as_standby_) return false;
  if (find_replica()->get_config().placement_rules().standby() != pb::PlacementRules::RESERVED)
    return true;
  const std::uint64_t lag_cost =
      sender_->get_remaining_bytes() +
      sender_->get_schedule().get_dirty_chunk_count() * IoScheduler::kRequestCost;
  return static_cast<double>(lag_cost) <
         to_seconds(kMaxReservedLag) * static_cast<double>(context_.account.get_bandwidth());
}

void CopySource::compress_piece(ChunkSender::Piece& piece) {
  std::optional<Buffer> compressed =
      compressor_ ? compressor_->try_compress(piece.payload) : std::nullopt;
  if (!compressed) return;
  piece.header.set_uncompressed_size(piece.payload.size());
  piece.payload = *std::move(compressed);
}

// A marker has the checksum of what was read. With the origin of a later write, the candidate would
// keep it if that write is lost too, and then repair the block with the earlier content.
void CopySource::add_origins(ChunkSender::Piece& piece) {
  for (const std::uint64_t offset : piece.header.bad_blocks()) {
    const bool is_outdated = (piece.outdated_mask &
                              compute_block_mask(offset / kChunkSize, {offset, kBlockSize})) != 0 &&
                             !is_bug_injected("marker_with_later_origin");
    *piece.header.add_origins() = encode_origin(
        is_outdated ? BlockOrigin{.sequence = kUnknownVersion, .has_uncommitted_write = true}
                    : mark_bad_block(context_.store, context_.replicas, *find_replica(), offset));
  }
}

void CopySource::request_dirty_list() {
  const std::optional<std::uint64_t> index = sender_->get_schedule().find_needed_list();
  if (!index || is_list_requested_ || !has_grant()) return;
  if (const Duration delay = pacer_.get_delay(context_.runtime.get_time());
      delay > Duration::zero()) {
    return schedule_step(std::min(delay, kPollInterval));
  }
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  message.set_list_chunks_from(*index);
  send_message(message);
  is_list_requested_ = true;
}

// The block in the reply is paid for in advance.
void CopySource::send_block_query() {
  if (!finder_ || !finder_->has_unsent_query() || !has_grant()) return;
  const Time now = context_.runtime.get_time();
  if (const Duration delay = pacer_.get_delay(now); delay > Duration::zero())
    return schedule_step(std::min(delay, kPollInterval));
  pb::PeerMessage message = make_peer_message(pair_id_, copy_id_);
  *message.mutable_block_query() = finder_->take_query();
  pacer_.charge_message(kBlockSize, now);
  send_message(message);
}

// An error marker would destroy the block if the candidate has it.
bool CopySource::search_next_sent_block() {
  const std::optional<std::uint64_t> offset = sender_->find_lost_block();
  if (!finder_ || !offset) return false;
  if (!finder_->is_busy())
    finder_->find_block(*offset, [this](const Buffer& data) { sender_->resolve_lost_block(data); });
  return true;
}

// A standby may retain an image before a marker replaces its block, and a failing disk would fill
// it with those. Once the marks stop changing, the peer lacks these blocks too.
bool CopySource::defer_error_markers() {
  const Replica& replica = *find_replica();
  const bool may_replace_block = finder_ || sender_->get_sent_watermark() != 0;
  if (!is_begun_as_standby_ || !may_replace_block || !replica.is_paired()) return false;
  const std::vector<std::uint64_t> offsets = sender_->list_next_bad_blocks();
  if (offsets.empty()) return false;
  const std::uint64_t previous_count = replica.get_bad_block_count();
  for (const std::uint64_t offset : offsets)
    mark_bad_block(context_.store, context_.replicas, replica, offset);
  const std::uint64_t count = replica.get_bad_block_count();
  const Time now = context_.runtime.get_time();
  if (std::exchange(last_mark_count_, count) != count || count != previous_count)
    marks_changed_at_ = now;
  return now < marks_changed_at_ + kRepairTimeout;
}

// A block that is repaired before the seal leaves no mark, which only a pair could remove.
bool CopySource::search_next_marked_block() {
  if (!finder_) return false;
  if (finder_->is_busy()) return true;
  const std::vector<BadBlock> blocks = context_.store.list_bad_blocks(
      pair_id_, {next_searched_offset_, kMaxVolumeSize}, kMaxMarksPerPiece);
  for (const BadBlock& block : blocks) {
    next_searched_offset_ = block.offset + kBlockSize;
    if (sender_->get_bad_blocks().contains(block.offset) || block.origin == kConflictOrigin)
      continue;
    finder_->find_block(block.offset, [](const Buffer&) {});
    return true;
  }
  if (blocks.size() < kMaxMarksPerPiece) return false;
  schedule_step(kNextTurnDelay);
  return true;
}

std::optional<ChunkSender::Piece> CopySource::take_piece() {
  if (state_ == State::kSealed && sender_->is_finished()) return take_marks();
  auto piece = sender_->take_piece(pacer_.get_piece_size());
  if (piece || grant_.purpose() != pb::CopyGrant::STANDBY || !sender_->is_finished() ||
      (stream_ && stream_->get_state() != StandbyStream::State::kStopped) ||
      sender_->get_sent_watermark() >= find_replica()->get_stored().last_sequence) {
    return piece;
  }
  // The last writes of an idle volume are committed after they have been sent.
  schedule_step(kPollInterval);
  const Time now = context_.runtime.get_time();
  if (now < next_progress_at_) return std::nullopt;
  next_progress_at_ = now + kPollInterval;
  return sender_->take_progress();
}

// The candidate gets a mark even if it has the block intact. It could otherwise return the block
// to a read, and the mark would no longer prove that nobody has.
std::optional<ChunkSender::Piece> CopySource::take_marks() {
  const std::vector<BadBlock> blocks = list_unsent_marks(kMaxMarksPerPiece);
  if (blocks.empty()) return std::nullopt;
  context_.replicas.record_copied_marks(*find_replica());
  ChunkSender::Piece piece;
  for (const BadBlock& block : blocks) {
    pb::CopiedMark& mark = *piece.header.add_marks();
    mark.set_offset(block.offset);
    *mark.mutable_origin() = encode_origin(block.origin);
  }
  next_mark_offset_ = blocks.back().offset + kBlockSize;
  return piece;
}

// Only the controller lifts a seal, so without it a seal would block a rejoin.
bool CopySource::can_seal(const Replica& replica) const {
  return grant_.purpose() != pb::CopyGrant::STANDBY && has_grant() && !replica.is_sealed() &&
         !needs_comparison() &&
         context_.lease.covers_volume(replica.get_id(), context_.runtime.get_time()) &&
         link_->get_state() == PeerLink::State::kUp && !link_->is_peer_disk_slow();
}

bool CopySource::is_final_pass_short() const {
  return sender_->get_schedule().is_listed() &&
         sender_->get_remaining_bytes() <= pacer_.get_bytes_per(kFinalPassDuration);
}

// What is written during the first pass costs at most one more, however fast the writer is.
void CopySource::throttle_writer(Replica& replica) {
  if (grant_.purpose() != pb::CopyGrant::MOVE || !sender_->get_schedule().has_finished_pass() ||
      !can_seal(replica) || sender_->is_finished() || is_bug_injected("unthrottled_move")) {
    throttle_ = {};
    return;
  }
  if (const auto limit = throttle_.update_limit({.time = context_.runtime.get_time(),
                                                 .copied_bytes = sender_->get_cleaned_bytes(),
                                                 .written_bytes = sender_->get_written_bytes()})) {
    context_.limit_writes(replica, *limit);
  }
}

bool CopySource::should_seal(const Replica& replica) {
  if (!can_seal(replica)) return false;
  // A frozen volume gains nothing from an early seal, and its peer may still rejoin.
  if (grant_.purpose() == pb::CopyGrant::REMIRROR) {
    return replica.is_degraded() && has_sent_everything();
  }
  if (!is_final_pass_short()) return false;
  // The writers would also wait for the candidate's backlog, which may be a whole window.
  if (!first_pass_count_) first_pass_count_ = acknowledged_count_ + unacknowledged_sizes_.size();
  return acknowledged_count_ >= *first_pass_count_;
}

// A repaired block is sent again, and so is readable right after the cutover.
bool CopySource::wait_for_repairs(const Replica& replica) {
  if (sender_->get_bad_blocks().empty() || replica.is_peer_unusable() ||
      replica.get_link()->is_failing()) {
    return false;
  }
  const Time now = context_.runtime.get_time();
  if (!repair_deadline_) repair_deadline_ = now + kRepairTimeout;
  if (now >= *repair_deadline_) return false;
  schedule_step(kPollInterval);
  return true;
}

void CopySource::seal_epoch(Replica& replica) {
  ++seal_count_;
  BULKHEAD_CHECK(state_ == State::kCopying && context_.replicas.get_trust().is_trusted(replica),
                 "pair {:016x}", pair_id_);
  if (is_reusing_data() && !is_bug_injected("skip_audit"))
    context_.replicas.set_audit(replica, pb::AUDIT_READING);
  sealed_epoch_ = replica.get_epoch();
  context_.replicas.seal_replica(replica, get_target_node_id());
  set_state(State::kSealing);

  flush_store([this] { state_ = State::kSealed; });
}

void CopySource::flush_store(Callback on_flushed) {
  is_flushing_ = true;
  context_.store.flush(attempt_scope_.wrap([this, on_flushed = std::move(on_flushed)]() mutable {
    is_flushing_ = false;
    on_flushed();
    schedule_step();
  }));
}

void CopySource::complete_copy() {
  BULKHEAD_CHECK(state_ == State::kFinishing, "pair {:016x}", pair_id_);
  // The marks, and the record that they are final, must be durable before the cutover is proposed.
  // A restart could otherwise let the removed member be released, or add a mark.
  flush_store([this] { set_state(State::kComplete); });
}

void CopySource::handle_message(const pb::PeerMessage& message, Buffer payload) {
  // The probe's sender takes any frame as a sign that this process runs.
  if (message.has_probe_copy()) link_->send_ping();
  if (state_ == State::kIdle || is_obsolete()) return;
  if (message.has_copy_failure()) {
    failure_ = message.copy_failure();
    context_.replicas.get_trust().weigh_evidence(
        *find_replica(), {.required_sequence = Sequence(message.required_sequence())});
    return restart_copy(kRetryDelay);
  }
  if (message.has_chunk_list() && is_list_requested_)
    return handle_chunk_list(message.chunk_list());
  if (message.has_block_reply() && finder_) finder_->handle_reply(std::move(payload));
  if (message.has_checksum_reply() && comparer_) {
    if (!is_begun_as_standby_)
      pacer_.charge_message(message.ByteSizeLong(), context_.runtime.get_time());
    comparer_->handle_reply(message.checksum_reply());
  }
  if (message.has_copy_completed() && state_ == State::kFinishing) {
    complete_copy();
  }
  for (; acknowledged_count_ < message.copied_count() && !unacknowledged_sizes_.empty();
       ++acknowledged_count_) {
    unacknowledged_bytes_ -= unacknowledged_sizes_.front();
    unacknowledged_sizes_.pop_front();
  }
  if (stream_) stream_->set_unacknowledged_bytes(unacknowledged_bytes_);
  schedule_step();
}

void CopySource::handle_chunk_list(const pb::ChunkList& list) {
  failure_.reset();
  is_list_requested_ = false;
  pacer_.charge_message(list.ByteSizeLong(), context_.runtime.get_time());
  if (!sender_->get_schedule().add_candidate_list(list)) return restart_copy(kRetryDelay);
  if (state_ == State::kListing) {
    if (context_.compresses_pieces) compressor_.emplace();
    if (list.has_compared_end_index()) compared_end_index_ = list.compared_end_index();
    if (list.accepts_block_queries()) {
      finder_ = std::make_unique<LostBlockFinder>(context_.store, context_.replicas,
                                                  *find_replica(), [this] { schedule_step(); });
    }
    set_state(State::kCopying);
  }
  schedule_step();
}

void CopySource::handle_link_change(const PeerLink& link) {
  if (&link != link_.get()) return;
  if (!link.is_connected() && state_ != State::kIdle && state_ != State::kComplete) {
    restart_copy(Duration::zero());
  }
  if (link.is_failing()) context_.on_state_change(pair_id_);
  schedule_step();
}

void CopySource::restart_copy(Duration delay) {
  if (Replica* replica = find_replica()) replica->remove_write_observer(get_write_observer());
  attempt_scope_.cancel();
  is_flushing_ = false;
  finder_.reset();
  comparer_.reset();
  compared_end_index_.reset();
  next_searched_offset_ = 0;
  stream_.reset();
  assign_rate();
  sender_.reset();
  next_piece_.reset();
  next_mark_offset_ = 0;
  paused_until_ = Time::min();
  is_list_requested_ = false;
  unacknowledged_sizes_.clear();
  unacknowledged_bytes_ = 0;
  acknowledged_count_ = 0;
  first_pass_count_.reset();
  compressor_.reset();
  throttle_ = {};
  sampled_written_bytes_ = 0;
  repair_deadline_.reset();
  retry_at_ = context_.runtime.get_time() + delay;
  set_state(State::kIdle);
  schedule_step(delay);
}

void CopySource::set_state(State state) {
  state_ = state;
  context_.on_state_change(pair_id_);
}

void CopySource::send_message(const pb::PeerMessage& message, Buffer payload) {
  if (!message.has_copy_data()) {
    pacer_.charge_message(message.ByteSizeLong(), context_.runtime.get_time());
  }
  link_->send(message, std::move(payload));
  link_->expect_reply();
}

}  // namespace bulkhead
