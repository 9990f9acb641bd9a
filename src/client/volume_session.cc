#include "client/volume_session.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "client/client_log.h"
#include "client/controller_addresses.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "protocol/client_config.h"
#include "protocol/volume_operation.h"
#include "protocol/wait_cause.h"

namespace bulkhead {
namespace {

using State = MemberRoute::State;

// Progress is checked at this interval plus jitter of as much again, which also spreads the
// queries of volumes that stall together.
constexpr Duration kProgressInterval = std::chrono::milliseconds(200);
// Numbers of intervals between queries to the controller. They double with each query.
constexpr std::uint64_t kUrgentLocateIntervals = 1;
constexpr std::uint64_t kBackgroundLocateIntervals = 8;
constexpr std::uint64_t kMaxLocateDoublings = 3;
// A stall is logged after this many intervals, and again whenever its length has doubled.
constexpr std::uint64_t kFirstLoggedInterval = 4;
constexpr Duration kRefusedAccessInterval = std::chrono::seconds(30);
// A primary orders claims only for a few seconds.
constexpr Duration kMaxClaimAge = std::chrono::seconds(1);
constexpr Duration kMigrationCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kIdleQueryTimeout = std::chrono::seconds(1);
constexpr std::uint64_t kEpochCheckPeriod = 8;  // In calls of restore_if_idle().

}  // namespace

VolumeSession::VolumeSession(ClientContext& context, VolumeAttachment attachment,
                             VolumeHandlers handlers, SegmentGroup* group)
    : context_(context),
      attachment_(std::move(attachment)),
      handlers_(std::move(handlers)),
      group_(group),
      writer_id_(context.runtime.get_random() | 1),
      progress_timer_(context.runtime),
      takeover_timer_(context.runtime),
      end_timer_(context.runtime) {
  if (context_.lock_id == 0) context_.lock_id = writer_id_;  // Any random value will do.
  const auto key = std::pair(attachment_.zone, VolumeId(attachment_.config.volume_id()));
  if (const auto found = context_.sessions.find(key); found != context_.sessions.end()) {
    found->second->end_attachment(
        absl::PermissionDeniedError("the volume was opened again in the same client"));
  }
  context_.sessions.emplace(key, this);
  if (!is_migration_peer()) writable_number_ = attachment_.config.attachment_number();
  // Now, so that the segment's first request does not depend on the controller.
  attachment_.config.has_primary() ? prefetch_mirror_address() : locate_members();
  keep_session_for_peer();
  if (group_ == nullptr) return;
  passed_snapshot_id_ = get_cut().poll_snapshot_id();
  group_->add_session(*this);
}

VolumeSession::~VolumeSession() {
  report_request_count(0);
  if (end_status_.ok())
    context_.sessions.erase({attachment_.zone, VolumeId(attachment_.config.volume_id())});
}

void VolumeSession::advance() {
  if (!end_status_.ok()) {
    if (!end_timer_.is_pending()) end_timer_.start(Duration::zero(), [this] { report_end(); });
    return;
  }
  if (!is_claimed() && can_write() && queue_.has_write()) group_->get_claim().start();
  if (!attachment_.config.has_primary()) return locate_members();
  if (!can_write()) request_write_access();
  keep_session_for_peer();
  link_share_.release_finished_grants();
  advance_primary();
  link_share_.finish_sending();
  report_request_count(queue_.get_in_flight_count());
  advance_mirror();
  if (!queue_.is_empty() && !progress_timer_.is_pending()) {
    const Duration delay = kProgressInterval + draw_jitter(context_.runtime, kProgressInterval);
    progress_.start_interval(sample_queue(), context_.runtime.get_time());
    progress_timer_.start(delay, [this] { check_progress(); });
  }
}

// The report is a new Open. The reply to any request shows that the Open has arrived.
void VolumeSession::report_settled(Callback on_done) {
  if (!end_status_.ok() || queue_.has_write() || is_settled()) return on_done();
  if (primary_ != nullptr) primary_->release();
  queue_.requeue_in_flight();
  push_probe([this, write_count = count_answered_writes(),
              on_done = std::move(on_done)](const Status&) mutable {
    settled_write_count_ = std::max(settled_write_count_, write_count);
    on_done();
  });
  advance();
}

void VolumeSession::push_probe(AttachedVolume::WriteCallback on_done) {
  queue_.push_probe([on_done = std::move(on_done)](const Status& status, const pb::IoReply&,
                                                   const Buffer&) mutable { on_done(status); });
}

std::shared_ptr<VolumeLocator::Query> VolumeSession::fetch_latest_config(
    AttachedVolume::WriteCallback on_done) {
  if (!end_status_.ok() || attachment_.controllers.empty()) return nullptr;
  auto query = make_query();
  query->credentials.set_requires_latest_config(true);
  query->on_done = [this,
                    on_done = std::move(on_done)](const Result<pb::VolumeConfig>& config) mutable {
    if (end_status_.ok()) apply_location(config);
    advance();
    on_done(end_status_.ok() ? config.status() : end_status_);
  };
  submit_query(query, Priority::kUrgent);
  return query;
}

bool VolumeSession::has_pending_resize() const {
  return attachment_.config.layout().pending_size_bytes() != 0 ||
         find_operation(attachment_.config, pb::VolumeOperation::kResize) != nullptr;
}

void VolumeSession::add_controllers(std::vector<std::string> addresses) {
  std::vector<std::string>& known = attachment_.controllers;
  if (!merge_controller_addresses(known, std::move(addresses))) return;
  query_.reset();
  locate_count_ = last_locate_interval_ = 0;
  if (end_status_.ok() && !attachment_.config.has_primary()) locate_members();
  if (handlers_.on_controllers_changed) handlers_.on_controllers_changed(known);
}

pb::SavedVolume VolumeSession::suspend(PayloadWriter& payloads) {
  pb::SavedVolume saved;
  // Also after the end of the attachment: a superseded client must not pass for a new one.
  pb::SavedSession& session = (*saved.mutable_sessions())[attachment_.config.volume_id()];
  session.set_attachment_number(attachment_.config.attachment_number());
  session.set_writer_id(writer_id_);
  session.set_writer_number(writer_number_);
  session.set_has_incomplete_claim(!is_claimed());
  session.set_acknowledged_sequence(acknowledged_sequence_);
  session.set_has_offered_sequence(has_offered_sequence_);
  if (end_status_.ok()) {
    queue_.save_writes(session, payloads);
    handlers_.on_ended = nullptr;
    end_attachment(
        mark_repeatable(absl::CancelledError("the volume was suspended"), may_repeat_writes()));
  }
  report_end();
  return saved;
}

void VolumeSession::resume(const pb::SavedVolume& saved, const PayloadReader& payloads) {
  const auto found = saved.sessions().find(attachment_.config.volume_id());
  if (found == saved.sessions().end()) return;
  const pb::SavedSession& session = found->second;
  attachment_.config.set_attachment_number(session.attachment_number());
  raise_size(get_end_of_writes(session));
  writer_id_ = session.writer_id();
  writer_number_ = session.writer_number();
  if (writer_number_ != 0 && !session.has_incomplete_claim()) complete_claim();
  acknowledged_sequence_ = Sequence(session.acknowledged_sequence());
  has_offered_sequence_ = session.has_offered_sequence();
  queue_.restore_writes(session, payloads);
  advance();
}

void VolumeSession::raise_size(std::uint64_t size) {
  attachment_.config.set_size_bytes(
      std::max(attachment_.config.size_bytes(), round_up(size, kBlockSize)));
}

// The request also tells a new primary that no write is outstanding, and the session follows the
// pair's moves. On an unavailable volume the request would count as a stall, so a writer sends only
// an Open, which verifies a restarted primary. If no controller answers, the last known primary
// gets an Open too, which a migration's peer may be waiting for.
void VolumeSession::restore_if_idle() {
  is_restored_when_idle_ = true;
  if (!end_status_.ok() || !queue_.is_empty() || attachment_.controllers.empty()) return;
  if (primary_ != nullptr && primary_->get_state() == State::kOpen) {
    // A session to a silent primary stays open, while the next primary holds other clients' reads.
    primary_->check_liveness();
    return check_epoch_if_due();
  }
  idle_query_timer_.start(kIdleQueryTimeout, [this] {
    needs_idle_session_ = true;
    advance();
  });
  if (idle_query_ != nullptr) return;
  idle_query_ = make_query();
  idle_query_->on_done = [this](const Result<pb::VolumeConfig>& config) {
    const bool is_available = std::exchange(idle_query_, nullptr)->is_volume_available;
    if (config.ok()) idle_query_timer_.stop();
    apply_location(config);
    if (is_available && end_status_.ok() && queue_.is_empty()) push_probe([](const Status&) {});
    needs_idle_session_ |= config.ok() && !is_available && writer_number_ != 0;
    advance();
  };
  submit_query(idle_query_, Priority::kBackground);
}

// A deposed primary that is cut off from the zone still answers pings.
void VolumeSession::check_epoch_if_due() {
  if (++idle_check_count_ % kEpochCheckPeriod != 0 || epoch_query_ != nullptr) return;
  epoch_query_ = make_query();
  epoch_query_->on_done = [this](const Result<pb::VolumeConfig>& config) {
    epoch_query_.reset();
    if (!config.ok() || config->epoch() <= attachment_.config.epoch()) return;
    apply_location(config);
    advance();
  };
  submit_query(epoch_query_, Priority::kRoutine);
}

// Only the attachment is taken from `config`, which may be another segment's. The write access
// still comes from the controller, which knows when the previous writer is fenced.
void VolumeSession::refresh_attachment(const pb::VolumeConfig& config) {
  pb::VolumeConfig& current = attachment_.config;
  if (!end_status_.ok() || config.attachment_number() <= current.attachment_number()) return;
  adopt_attachment_number(config.attachment_number(), config.attachment().is_read_only());
  if (current.has_primary()) report_config();
  advance();
}

// The destination asks with its first write. The source hears of a hand-back from the servers.
void VolumeSession::request_write_access() {
  if (access_query_ != nullptr || access_retry_timer_.is_pending() ||
      attachment_.controllers.empty() || (is_migration_peer() && !queue_.has_write())) {
    return;
  }
  access_query_ = make_query();
  access_query_->volume_id = get_volume_id();
  access_query_->credentials.set_requests_write_access(true);
  access_query_->on_done = std::bind_front(&VolumeSession::handle_write_access, this);
  submit_query(access_query_, Priority::kUrgent);
}

void VolumeSession::handle_write_access(const Result<pb::VolumeConfig>& config) {
  access_query_.reset();
  apply_location(config);
  if (!config.ok() || config->attachment().is_read_only()) {
    // A refusal holds only for its attachment number, and a hand-back may have overtaken it.
    const bool is_refused =
        config.ok() && config->attachment_number() >= attachment_.config.attachment_number();
    access_retry_timer_.start(is_refused ? kRefusedAccessInterval : kProgressInterval,
                              [this] { advance(); });
  } else if (group_ != nullptr) {
    group_->grant_write_access(config->attachment_number());
  } else {
    grant_write_access(config->attachment_number());
  }
  advance();
}

void VolumeSession::grant_write_access(std::uint64_t attachment_number) {
  if (!end_status_.ok() || attachment_number <= writable_number_) return;
  pb::VolumeConfig& config = attachment_.config;
  if (config.attachment_number() < attachment_number) {
    adopt_attachment_number(attachment_number, /*is_read_only=*/false);
  } else {
    detect_abandoned_writes();
  }
  writable_number_ = attachment_number;
  access_query_.reset();
  if (can_write()) config.mutable_attachment()->clear_is_read_only();
  if (config.has_primary()) report_config();
  advance();
}

// It may call settle_requests(), which acts on the attachment's present role.
void VolumeSession::detect_abandoned_writes() {
  if (queue_.has_write() && handlers_.on_barrier_check) handlers_.on_barrier_check();
}

void VolumeSession::adopt_attachment_number(std::uint64_t number, bool is_read_only) {
  detect_abandoned_writes();
  const bool must_withdraw = group_ != nullptr
                                 ? group_->withdraw_other_writes(*this, number, is_read_only)
                                 : has_outdated_write(number);
  restart_as_new_writer(number, is_read_only, must_withdraw);
}

bool VolumeSession::has_outdated_write(std::uint64_t number) const {
  return attachment_.config.attachment_number() < number &&
         (queue_.has_sent_write() || queue_.has_barrier());
}

void VolumeSession::withdraw_with_other_segment(std::uint64_t number, bool is_read_only) {
  if (!end_status_.ok() || !queue_.has_write()) return;
  if (attachment_.config.attachment_number() < number) {
    restart_as_new_writer(number, is_read_only, /*must_withdraw=*/true);
    if (attachment_.config.has_primary()) report_config();
    advance();
  } else if (!can_write()) {
    withdraw_writes(/*is_repeatable=*/false);
  }
}

// Another host may have written since this client's last attachment number. So what the client knew
// is no evidence any more, and a resent write could undo one of that host's.
void VolumeSession::restart_as_new_writer(std::uint64_t number, bool is_read_only,
                                          bool must_withdraw) {
  for (MemberRoute* route : {primary_.get(), mirror_.get()}) {
    if (route == nullptr) continue;
    route->release();
    route->reset_backoff();
  }
  is_primary_refusing_ = false;
  access_retry_timer_.stop();
  queue_.requeue_in_flight();
  if (writer_number_ != 0 && !queue_.has_sent_write()) {
    former_writer_.emplace().set_writer_id(writer_id_);
    former_writer_->set_acknowledged_sequence(acknowledged_sequence_);
  }
  if (must_withdraw && !is_bug_injected("resend_after_handover"))
    withdraw_writes(/*is_repeatable=*/false);
  if (group_ != nullptr) {
    claim_state_ = ClaimState::kUnclaimed;
    group_->get_claim().cancel();
  }
  writer_id_ = context_.runtime.get_random() | 1;
  writer_number_ = 0;
  acknowledged_sequence_ = Sequence();
  has_offered_sequence_ = false;
  attachment_.config.set_attachment_number(number);
  attachment_.config.mutable_attachment()->set_is_read_only(is_read_only);
}

void VolumeSession::withdraw_held_writes() {
  if (can_write() || !is_migration_peer() || !queue_.has_write() || queue_.has_sent_write()) return;
  withdraw_writes(/*is_repeatable=*/may_repeat_writes());
}

// Whether no part of the waiting writes has applied, in a state from which they may be withdrawn.
bool VolumeSession::may_repeat_writes() const {
  const pb::VolumeConfig& config = attachment_.config;
  // A former writer may have sent another piece of the same request.
  if (is_migration_peer())
    return !writable_number_ && !config.attachment().peer().is_source() && !queue_.has_sent_write();
  // See withdraw_unannounced_writes(). The client may have yet to hear of the migration.
  return writer_number_ == 0 && count_answered_writes() == 0 && !config.has_layout() &&
         config.attachment().agent_id().empty();
}

// Call before a session opens. A primary of 0.4.0 lets a migration's peer read while a
// holder without an agent_id has no session. Without a writer number, none of the writes has
// applied.
void VolumeSession::withdraw_unannounced_writes(const pb::VolumeConfig& config) {
  if (writer_number_ != 0 || !queue_.has_write() || !has_unidentified_holder(config) ||
      config.attachment().is_read_only()) {
    return;
  }
  detect_abandoned_writes();
  if (queue_.has_barrier()) withdraw_writes(/*is_repeatable=*/true);
}

void VolumeSession::withdraw_writes(bool is_repeatable) {
  queue_.withdraw_writes();
  is_withdrawal_repeatable_ = is_repeatable;
  withdrawal_timer_.start(Duration::zero(), [this] {
    queue_.fail_withdrawn_writes(is_withdrawal_repeatable_);
    advance();
  });
}

void VolumeSession::finish_withdrawal() {
  if (!withdrawal_timer_.is_pending()) return;
  withdrawal_timer_.stop();
  queue_.fail_withdrawn_writes(is_withdrawal_repeatable_);
}

// A failover must not wait for DNS.
void VolumeSession::prefetch_mirror_address() {
  context_.network.prefetch_address(attachment_.config.mirror().address());
}

void VolumeSession::report_request_count(std::ptrdiff_t count) {
  context_.runtime.add_remote_requests(count - std::exchange(reported_request_count_, count));
}

// It takes a new Open, which replaces the session without a moment in which the peer could read.
void VolumeSession::announce_abandoned_writes() {
  if (has_announced_abandoned_writes_ == has_abandoned_writes() || primary_ == nullptr ||
      (primary_->get_state() != State::kOpen && primary_->get_state() != State::kOpening)) {
    return;
  }
  queue_.requeue_in_flight();
  has_abandoned_writes() && primary_->can_send() ? primary_->mark_idle() : primary_->release();
}

// The peer's reads wait while the holder has no session, so an idle holder follows the primary too.
// It also settles, because after a hand-back it could no longer tell a lone primary that it is
// idle.
void VolumeSession::keep_session_for_peer() {
  if (!is_migration_holder() || migration_timer_.is_pending()) return;
  migration_timer_.start(kMigrationCheckInterval, [this, write_count = count_answered_writes()] {
    if (!end_status_.ok() || !is_migration_holder() || !queue_.is_empty()) return advance();
    if (!is_settled() && write_count == count_answered_writes()) {
      report_settled([] {});
    } else if (primary_ != nullptr && primary_->get_state() == State::kOpen &&
               !primary_->get_link().is_suspect()) {
      primary_->check_liveness();
    } else {
      push_probe([](const Status&) {});
    }
    advance();
  });
}

void VolumeSession::advance_primary() {
  if (throttled_count_ > 0) {
    unreported_throttled_wait_ += (context_.runtime.get_time() - throttled_at_) *
                                  static_cast<Duration::rep>(std::exchange(throttled_count_, 0));
  }
  announce_abandoned_writes();
  if (barrier_check_number_ && !queue_.has_barrier() && primary_ != nullptr &&
      primary_->get_state() == State::kOpen) {
    primary_->pass_barrier_check(*std::exchange(barrier_check_number_, std::nullopt));
  }
  if (primary_ != nullptr && primary_->get_state() == State::kOpen) needs_idle_session_ = false;
  if (queue_.is_empty() && !needs_idle_session_) {
    if (primary_ != nullptr) primary_->set_waiting(false);
    return;
  }
  if (primary_ == nullptr) primary_ = create_route(attachment_.config.primary());
  primary_->set_waiting(true);
  if (primary_->get_state() == State::kOpen) {
    send_ready_requests();
  } else if (is_primary_refusing_) {
    send_watch(*primary_, /*requests_takeover=*/false);
  } else if (primary_->get_state() != State::kOpening && primary_->can_send()) {
    has_announced_abandoned_writes_ = has_abandoned_writes();
    barrier_check_number_.reset();
    // A successor may have replaced the last session, and an old claim would supersede it.
    is_claim_outdated_ |= claim_state_ == ClaimState::kPending &&
                          context_.runtime.get_time() > claim_pushed_at_ + kMaxClaimAge;
    primary_->send_open(make_open());
  }
}

void VolumeSession::send_ready_requests() {
  const bool may_write = can_write() && is_claimed();
  while ((group_ == nullptr || admit_segment_request(may_write)) &&
         link_share_.admit_request(primary_->get_link(), may_write)) {
    const std::uint64_t request_id = context_.last_request_id + 1;
    auto request = queue_.start_next(request_id, may_write);
    if (!request) break;
    link_share_.charge_request(request_id, *request);
    if (group_ != nullptr) prepare_segment_request(*request);
    if (passed_snapshot_id_ != get_cut().poll_snapshot_id()) add_snapshot_id(*request);
    send_request(*std::move(request));
  }
}

void VolumeSession::send_request(IoQueue::Request request) {
  const std::uint64_t request_id = ++context_.last_request_id;
  if (read_prover_.should_prove(request) && is_mirror_routable()) {
    read_prover_.start_proof(request_id, request, get_mirror_route(),
                             attachment_.config.attachment_number());
  }
  primary_->send_io(request_id, std::move(request));
}

bool VolumeSession::admit_segment_request(bool may_write) {
  if (!queue_.can_start_next(may_write)) return false;
  if (group_->get_limiter().admit_request(*this)) return true;
  throttled_count_ = queue_.get_unsent_count();
  throttled_at_ = context_.runtime.get_time();
  return false;
}

void VolumeSession::prepare_segment_request(IoQueue::Request& request) {
  request.throttled_wait = std::exchange(unreported_throttled_wait_, {});
  const bool is_claim = request.kind == pb::IoRequest::BLOCK_STATUS && request.is_base_read;
  if (request.kind == pb::IoRequest::SNAPSHOT_MARKER) return;
  if (!is_claim) {
    const bool is_read = request.kind == pb::IoRequest::READ;
    // The client's own probes of all segments would take the guest's turns. A read-modify-write
    // counts once, as its write.
    if (!request.is_probe && !request.is_base_read)
      group_->get_limiter().charge_request(is_read ? request.range.length : request.payload.size());
  } else if (!can_write() || is_claim_outdated_) {
    // A live migration or a successor may have taken the write access, so a probe replaces it.
    request = make_probe_request();
  } else {
    request.claim_unix_nanoseconds = group_->get_claim().get_unix_nanoseconds();
  }
}

void VolumeSession::push_claim() {
  claim_state_ = ClaimState::kPending;
  claim_pushed_at_ = context_.runtime.get_time();
  is_claim_outdated_ = false;
  queue_.push_claim(
      [this, writer_id = writer_id_](const Status& status, const pb::IoReply&, const Buffer&) {
        if (!status.ok()) return;
        ++answered_marker_count_;
        if (writer_id != writer_id_) return;  // A live migration has voided the claim.
        claim_state_ = is_claim_outdated_ ? ClaimState::kUnclaimed : ClaimState::kAnswered;
        group_->get_claim().handle_claim_reply();
      });
}

bool VolumeSession::needs_mirror_watch() const {
  return !queue_.is_empty() &&
         (is_primary_refusing_ || stalled_interval_count_ > 0 || primary_->get_link().is_suspect());
}

// A reformatted node can have its predecessor's address, and a link has one route per volume.
bool VolumeSession::is_mirror_routable() const {
  return attachment_.config.mirror().address() != attachment_.config.primary().address();
}

MemberRoute& VolumeSession::get_mirror_route() {
  if (mirror_ == nullptr) mirror_ = create_route(attachment_.config.mirror());
  return *mirror_;
}

void VolumeSession::advance_mirror() {
  if (!needs_mirror_watch() || !is_mirror_routable()) return;
  get_mirror_route().set_waiting(true);
  send_watch(*mirror_, should_request_takeover());
}

void VolumeSession::send_watch(MemberRoute& route, bool requests_takeover) {
  if (!route.can_send() || route.has_watch(queue_.has_write(), requests_takeover)) return;
  pb::Watch watch;
  *watch.mutable_open() = make_open();
  watch.set_has_waiting_writer(queue_.has_write());
  watch.set_requests_takeover(requests_takeover);
  route.send_watch(std::move(watch));
}

// A primary that answers pings has the requests, and a takeover would not end their wait.
bool VolumeSession::should_request_takeover() {
  if (primary_->get_link().is_much_slower_than(mirror_->get_link())) return true;
  const std::optional<Time> silent_since = progress_.get_silent_since();
  if (!silent_since || !primary_->get_link().is_suspect()) return false;
  const Duration delay = std::max(takeovers_.get_due_time(*silent_since),
                                  primary_->get_link().get_congestion_deadline()) -
                         context_.runtime.get_time();
  if (delay > Duration::zero()) {
    takeover_timer_.start(delay, [this] { advance(); });
    return false;
  }
  takeovers_.record_request(*silent_since);
  return true;
}

void VolumeSession::check_progress() {
  if (progress_.finish_interval(sample_queue())) {
    ++stalled_interval_count_;
    log_stall();
    locate_if_due();
  } else {
    stalled_interval_count_ = locate_count_ = last_locate_interval_ = 0;
    query_.reset();
    if (std::exchange(has_reported_stall_, false)) report_end_of_stall();
    // Releasing here, not as soon as the primary answers, limits the messages on a flapping link.
    if (mirror_ != nullptr && !needs_mirror_watch()) {
      mirror_->release();
      mirror_->set_waiting(false);
    }
  }
  advance();
}

pb::LocateVolume::WaitCause VolumeSession::find_wait_cause() const {
  if (primary_->is_failing() || primary_->get_state() != State::kOpen)
    return pb::LocateVolume::UNKNOWN;
  if (!queue_.has_write())
    return is_migration_peer() ? pb::LocateVolume::PEER_READ : pb::LocateVolume::UNKNOWN;
  if (!can_write()) return pb::LocateVolume::UNKNOWN;
  if (!is_claimed()) return pb::LocateVolume::SEGMENT_CLAIM;
  return writer_number_ == 0 && count_answered_writes() == 0 ? pb::LocateVolume::WRITER_NUMBER
                                                             : pb::LocateVolume::UNKNOWN;
}

void VolumeSession::log_stall() const {
  const std::uint64_t count = stalled_interval_count_;
  if (count < kFirstLoggedInterval || !std::has_single_bit(count)) return;
  const std::string_view cause = describe_wait_cause(find_wait_cause());
  get_client_logger().warn(
      "volume {}: a request has waited {} ms{}; primary {}{}{}{}",
      format_volume_id(attachment_.zone, VolumeId(attachment_.config.volume_id())),
      to_milliseconds(context_.runtime.get_time() - *progress_.get_stalled_since()),
      can_write() ? "" : " in a live migration, without write access", primary_->describe_state(),
      mirror_ != nullptr ? "; mirror " + mirror_->describe_state() : "", cause.empty() ? "" : "; ",
      cause);
}

void VolumeSession::locate_if_due() {
  const bool is_urgent = primary_->is_failing() && (mirror_ == nullptr || mirror_->is_failing());
  if (attachment_.controllers.empty() || (query_ != nullptr && is_query_urgent_ >= is_urgent)) {
    return;
  }
  // A failing primary may have returned at a new address, which its mirror does not announce.
  const std::uint64_t doubling_limit =
      !is_urgent && primary_->is_failing() ? 0 : kMaxLocateDoublings;
  const std::uint64_t interval_count =
      (is_urgent ? kUrgentLocateIntervals : kBackgroundLocateIntervals)
      << std::min(locate_count_, doubling_limit);
  const bool is_due = stalled_interval_count_ >= last_locate_interval_ + interval_count;
  if (!is_due && !is_bug_injected("naive_recovery")) return;

  query_ = make_query();
  query_->credentials.set_wait_ms(
      to_milliseconds(context_.runtime.get_time() - *progress_.get_stalled_since()));
  query_->credentials.set_has_waiting_writer(queue_.has_write());
  query_->credentials.set_wait_cause(find_wait_cause());
  query_->credentials.set_is_primary_unreachable(
      primary_->get_link().is_suspect() &&
      context_.runtime.get_time() >= primary_->get_link().get_congestion_deadline());
  has_reported_stall_ = true;
  end_of_stall_report_.reset();
  submit_location_query(is_urgent);
}

void VolumeSession::locate_members() {
  // A request must not wait behind the queries of idle segments.
  if (query_ != nullptr && !query_->is_sent && !is_query_urgent_ && !queue_.is_empty()) {
    query_.reset();
    locate_count_ = 0;
  }
  if (query_ != nullptr || progress_timer_.is_pending()) return;
  const std::uint64_t interval_count = std::min(locate_count_, kBackgroundLocateIntervals);
  progress_timer_.start(draw_jitter(context_.runtime, kProgressInterval) * interval_count, [this] {
    if (attachment_.controllers.empty()) return;
    query_ = make_query();
    submit_location_query(/*is_urgent=*/!queue_.is_empty());
  });
}

void VolumeSession::submit_location_query(bool is_urgent) {
  query_->on_done = [this](const Result<pb::VolumeConfig>& config) { handle_located(config); };
  is_query_urgent_ = is_urgent;
  const Priority urgent_priority = locate_count_ == 0 ? Priority::kUrgent : Priority::kRepeated;
  submit_query(query_, is_urgent ? urgent_priority : Priority::kBackground);
}

void VolumeSession::submit_query(const std::shared_ptr<VolumeLocator::Query>& query,
                                 Priority priority) {
  context_.get_locator(attachment_.zone, attachment_.controllers).locate(query, priority);
}

std::shared_ptr<VolumeLocator::Query> VolumeSession::make_query() const {
  auto query = std::make_shared<VolumeLocator::Query>();
  query->volume_id = VolumeId(attachment_.config.volume_id());
  query->owner_id = get_volume_id();
  query->credentials.set_attachment_number(attachment_.config.attachment_number());
  query->credentials.set_attachment_secret(attachment_.config.attachment_secret());
  query->known_version = attachment_.config.version();
  return query;
}

// If this is lost, the controller's record of the stall expires.
void VolumeSession::report_end_of_stall() {
  end_of_stall_report_ = make_query();
  end_of_stall_report_->is_end_of_stall = true;
  end_of_stall_report_->on_done = [](const Result<pb::VolumeConfig>&) {};
  submit_query(end_of_stall_report_, Priority::kBackground);
}

void VolumeSession::handle_located(const Result<pb::VolumeConfig>& config) {
  query_.reset();
  ++locate_count_;
  last_locate_interval_ = stalled_interval_count_;
  apply_location(config);
  advance();
}

void VolumeSession::apply_location(const Result<pb::VolumeConfig>& config) {
  if (config.ok()) {
    apply_config(*config, /*is_from_controller=*/true);
  } else if (absl::IsPermissionDenied(config.status())) {
    end_attachment(absl::PermissionDeniedError(config.status().message()));
  }
}

void VolumeSession::handle_link_change(NodeLink& link) {
  if (!link.is_ready()) {
    MemberRoute& route = get_route(link);
    route.mark_idle();
    if (&route == primary_.get()) {
      queue_.requeue_in_flight();
      is_primary_refusing_ = needs_idle_session_ = false;
      const bool is_migrating = attachment_.config.attachment().has_peer();
      if ((is_restored_when_idle_ || is_migrating) && !is_settled()) restore_if_idle();
    }
  }
  advance();
}

void VolumeSession::handle_message(NodeLink& link, const pb::ServerMessage& message,
                                   const Buffer& payload) {
  if (message.has_io() || message.has_write_suspended() || message.has_write_resumed()) {
    if (primary_ != nullptr && &primary_->get_link() == &link) handle_io_reply(message, payload);
  } else if (message.has_is_pairing_current()) {
    if (const auto reply = read_prover_.handle_answer(message);
        reply && queue_.is_in_flight(message.request_id())) {
      handle_io_reply(reply->message, reply->payload);
    }
  } else if (message.has_relay_request()) {
    if (&get_route(link) == primary_.get()) handle_relay_request();
  } else {
    handle_control_message(get_route(link), message);
  }
  advance();
}

void VolumeSession::handle_io_reply(const pb::ServerMessage& message, const Buffer& payload) {
  if (primary_->get_state() != State::kOpen) return;
  idle_check_count_ = 0;
  if (message.has_write_suspended()) return queue_.suspend_write(message.request_id());
  if (message.has_write_resumed()) return queue_.requeue_request(message.request_id());
  if (!read_prover_.admit_reply(message, payload)) return;
  acknowledged_sequence_ = std::max(acknowledged_sequence_, Sequence(message.io().sequence()));
  const std::uint64_t write_count = queue_.get_answered_write_count();
  const bool is_valid = queue_.handle_reply(message.request_id(), message.io(), payload);
  progress_.record_reply(queue_.get_answered_write_count() != write_count);
  if (!is_valid) {
    get_client_logger().error(
        "volume {}: node {} sent a reply that does not match its request",
        format_volume_id(attachment_.zone, VolumeId(attachment_.config.volume_id())),
        attachment_.config.primary().address());
    primary_->release();
    handle_refusal(*primary_);
  } else if (primary_ != nullptr) {
    primary_->reset_backoff();
  }
}

// A message about an earlier exchange contributes only its config.
void VolumeSession::handle_control_message(MemberRoute& route, const pb::ServerMessage& message) {
  const bool is_current = route.is_about_exchange(message);
  if (message.has_opened()) {
    if (is_current && route.get_state() == State::kOpening) {
      withdraw_unannounced_writes(message.opened().config());
      if (route.is_about_exchange(message)) route.mark_open();
    }
    add_controllers({message.opened().controllers().begin(), message.opened().controllers().end()});
    apply_config(message.opened().config());
  } else if (message.has_offered_writer_number() && is_current) {
    writer_number_ = message.offered_writer_number();
    acknowledged_sequence_ = std::max(acknowledged_sequence_, Sequence(message.offered_sequence()));
    has_offered_sequence_ = message.has_offered_sequence();
    route.accept_writer_number(writer_number_);
  } else if (message.has_barrier_check_number() && is_current) {
    if (handlers_.on_barrier_check) handlers_.on_barrier_check();
    if (route.is_about_exchange(message)) barrier_check_number_ = message.barrier_check_number();
  } else if (message.has_config_changed()) {
    const pb::VolumeConfig& config = message.config_changed().config();
    if (is_current && route.get_state() == State::kWatching) {
      if (&route == primary_.get()) {
        route.mark_idle();
        is_primary_refusing_ = false;
      } else {
        handle_refusal(route);  // A later epoch resets the backoff.
      }
    }
    apply_config(config);
  } else if (message.has_closed()) {
    const pb::Closed& closed = message.closed();
    if (is_current && closed.reason() == pb::Closed::FENCED) {
      return end_attachment(make_error(StatusCode::kPermissionDenied,
                                       "the attachment has ended: {}", closed.message()));
    }
    if (is_current && closed.reason() == pb::Closed::INVALID) {
      get_client_logger().error(
          "volume {}: a node refused a request as invalid: {}",
          format_volume_id(attachment_.zone, VolumeId(attachment_.config.volume_id())),
          closed.message());
    }
    if (is_current) {
      route.set_refusal_message(closed.message());
      handle_refusal(route);
    }
    add_controllers({closed.controllers().begin(), closed.controllers().end()});
    apply_config(closed.config());
  }
}

// The primary repeats the request, so an unreachable mirror need not be tried on a second port.
void VolumeSession::handle_relay_request() {
  if (mirror_ != nullptr && mirror_->get_link().is_down()) return;
  if (relay_ == nullptr) {
    relay_ = std::make_unique<RelayForwarder>(context_, attachment_.zone,
                                              VolumeId(attachment_.config.volume_id()));
  }
  relay_->handle_request(attachment_.config);
}

void VolumeSession::handle_refusal(MemberRoute& route) {
  if (&route == primary_.get()) {
    queue_.requeue_in_flight();
    is_primary_refusing_ = true;
  }
  route.mark_refused([this] { advance(); });
}

void VolumeSession::apply_config(const pb::VolumeConfig& config, bool is_from_controller) {
  pb::VolumeConfig& current = attachment_.config;
  if (config.volume_id() != current.volume_id() || config.version() < current.version()) return;
  if (group_ != nullptr &&
      (!is_valid_layout(config.layout()) || config.layout().segment_size_bytes() != get_size()))
    return;
  // A member's address changes without a new version, and a node may still have the old one.
  const bool has_new_address = config.primary().address() != current.primary().address() ||
                               config.mirror().address() != current.mirror().address();
  if (config.version() == current.version() && !(is_from_controller && has_new_address)) return;
  if (config.is_deleted()) {
    return end_attachment(absl::PermissionDeniedError("the volume was deleted"));
  }
  if (config.attachment_number() != current.attachment_number()) {
    if (config.attachment_secret() != current.attachment_secret()) {
      return end_attachment(absl::PermissionDeniedError("the volume was detached"));
    }
    // Another segment, or the previous process, may have heard of a handover first.
    if (config.attachment_number() < current.attachment_number()) return;
    adopt_attachment_number(config.attachment_number(), config.attachment().is_read_only());
  }
  const bool is_new_epoch = config.epoch() != current.epoch();
  const bool has_new_mirror = config.mirror().node_id() != current.mirror().node_id() &&
                              config.mirror().node_id() != current.primary().node_id();
  std::string secret = std::move(*current.mutable_attachment_secret());
  current = config;
  current.set_attachment_secret(std::move(secret));
  prefetch_mirror_address();

  if (primary_ != nullptr && !primary_->leads_to(current.primary())) {
    queue_.requeue_in_flight();
    is_primary_refusing_ = false;
    takeovers_.record_new_primary(context_.runtime.get_time());
    std::swap(primary_, mirror_);
    if (primary_ != nullptr && !primary_->leads_to(current.primary())) primary_.reset();
    mirror_->release();
    mirror_->set_waiting(false);
  }
  if (has_new_mirror) takeovers_.record_new_mirror();
  if (!is_mirror_routable() || (mirror_ != nullptr && !mirror_->leads_to(current.mirror()))) {
    mirror_.reset();
  }
  if (is_new_epoch) {
    is_primary_refusing_ = false;
    if (primary_ != nullptr) primary_->reset_backoff();
    if (mirror_ != nullptr) mirror_->reset_backoff();
    stalled_interval_count_ = locate_count_ = last_locate_interval_ = 0;
  }
  report_config();
  // The report has opened the segments of a resize, which need markers too.
  get_cut().apply_config(current, context_.group_cuts);
}

void VolumeSession::report_config() {
  if (!handlers_.on_config_changed) return;
  pb::VolumeConfig config = attachment_.config;
  if (!can_write()) config.mutable_attachment()->set_is_read_only(true);
  handlers_.on_config_changed(config);
}

void VolumeSession::end_attachment(Status status) {
  if (!end_status_.ok()) return;
  end_status_ = std::move(status);
  context_.sessions.erase({attachment_.zone, VolumeId(attachment_.config.volume_id())});
  primary_.reset();
  mirror_.reset();
  relay_.reset();
  access_query_.reset();
  idle_query_.reset();
  epoch_query_.reset();
  query_.reset();
  progress_timer_.stop();
  advance();
}

void VolumeSession::report_end() {
  report_request_count(0);
  queue_.fail_all(end_status_);
  if (auto on_ended = std::exchange(handlers_.on_ended, nullptr)) on_ended(end_status_);
}

std::unique_ptr<MemberRoute> VolumeSession::create_route(const pb::Member& member) {
  NodeLink::Subscriber& subscriber = *this;
  return std::make_unique<MemberRoute>(context_, attachment_.zone, member,
                                       VolumeId(attachment_.config.volume_id()), subscriber);
}

MemberRoute& VolumeSession::get_route(const NodeLink& link) {
  return primary_ != nullptr && &primary_->get_link() == &link ? *primary_ : *mirror_;
}

pb::Open VolumeSession::make_open() const {
  pb::Open open;
  open.set_attachment_number(attachment_.config.attachment_number());
  open.set_attachment_secret(attachment_.config.attachment_secret());
  open.set_epoch(attachment_.config.epoch());
  open.set_writer_number(writer_number_);
  open.set_acknowledged_sequence(acknowledged_sequence_);
  open.set_has_offered_sequence(has_offered_sequence_);
  open.set_writer_id(writer_id_);
  open.set_lock_id(context_.lock_id);
  open.set_supports_relay(true);
  open.set_supports_barrier_checks(true);
  open.set_supports_suspension(true);
  if (is_migration_peer()) open.set_change_count(attachment_.config.change_count());
  if (former_writer_) *open.mutable_former_writer() = *former_writer_;
  open.set_has_abandoned_writes(has_abandoned_writes());
  open.set_is_settled(!queue_.has_sent_write());
  if (const std::optional<Time> since = progress_.get_write_waiting_since()) {
    open.set_writer_wait_ms(to_milliseconds(context_.runtime.get_time() - *since));
  }
  return open;
}

// A request that waits for the I/O limits is not stalled, unless its primary is silent.
ProgressTracker::Sample VolumeSession::sample_queue() const {
  const bool is_throttled =
      throttled_count_ > 0 && primary_ != nullptr && !primary_->get_link().is_suspect();
  return {is_throttled ? queue_.get_in_flight_count() > 0 : !queue_.is_empty(),
          is_throttled ? queue_.has_sent_write() : queue_.has_write(),
          queue_.get_oldest_request_id(), queue_.get_newest_request_id()};
}

}  // namespace bulkhead
