#include "client/segment_claim.h"

#include <algorithm>

#include "client/volume_session.h"

namespace bulkhead {
namespace {

// A segment with one live copy answers no claim. After this long without a reply, its claim stays
// queued, and the check asks it whether it has another writer.
constexpr Duration kClaimReplyTimeout = std::chrono::seconds(1);
constexpr Duration kClaimRetryDelay = std::chrono::milliseconds(100);

}  // namespace

// The sessions learn of their write access one by one, so it begins in the next turn.
void SegmentClaim::start() {
  if (phase_ != Phase::kIdle) return;
  enter_phase(Phase::kStarting);
  timer_.start(Duration::zero(), [this] { begin_round(); });
}

void SegmentClaim::cancel() {
  enter_phase(Phase::kIdle);
  unix_nanoseconds_ = 0;
}

void SegmentClaim::handle_claim_reply() {
  phase_ == Phase::kClaiming ? wait_for_claims() : start();
}

bool SegmentClaim::has_segment(State state) const {
  return std::ranges::find(sessions_, state, &VolumeSession::get_claim_state) != sessions_.end();
}

void SegmentClaim::enter_phase(Phase phase) {
  phase_ = phase;
  ++phase_number_;
  checked_sessions_.clear();
  reply_count_ = 0;
  may_have_other_writer_ = false;
  timer_.stop();
}

void SegmentClaim::begin_round() {
  const State state = has_segment(State::kComplete) ? State::kComplete : State::kAnswered;
  if (!has_segment(state) || !has_segment(State::kUnclaimed)) return send_claims();
  enter_phase(Phase::kVerifying);
  probe_any_segment(state, 0);
}

void SegmentClaim::send_claims() {
  enter_phase(Phase::kClaiming);
  if (unix_nanoseconds_ == 0) {
    unix_nanoseconds_ =
        std::chrono::nanoseconds(runtime_.get_wall_time().time_since_epoch()).count();
  }
  for (VolumeSession* session : sessions_) {
    if (!session->can_write() || session->get_claim_state() != State::kUnclaimed) continue;
    session->push_claim();
    session->advance();
  }
  wait_for_claims();
}

void SegmentClaim::wait_for_claims() {
  const bool is_ready = !has_segment(State::kPending) ||
                        (has_segment(State::kComplete) && has_segment(State::kAnswered));
  timer_.start(is_ready ? Duration::zero() : kClaimReplyTimeout, [this] { start_check(); });
}

// A claim may have been answered or withdrawn during the round.
void SegmentClaim::enter_idle_phase() {
  enter_phase(Phase::kIdle);
  const auto needs_round = [](const VolumeSession* session) {
    const State state = session->get_claim_state();
    return session->can_write() && (state == State::kAnswered || state == State::kUnclaimed);
  };
  if (std::ranges::any_of(sessions_, needs_round)) start();
}

void SegmentClaim::start_check() {
  if (!has_segment(State::kAnswered)) return enter_idle_phase();
  enter_phase(Phase::kChecking);
  for (VolumeSession* session : sessions_) {
    if (session->get_claim_state() == State::kAnswered) checked_sessions_.push_back(session);
  }
  has_segment(State::kComplete) ? probe_any_segment(State::kComplete, 0) : probe_all_segments();
}

// One reply suffices: a successor writes only once it has claimed every segment that is kComplete
// here. A request fails only if the attachment has ended.
void SegmentClaim::probe_any_segment(State state, std::size_t first_index) {
  std::size_t index = first_index;
  while (index < sessions_.size() && sessions_[index]->get_claim_state() != state) ++index;
  if (index == sessions_.size()) return;
  VolumeSession& session = *sessions_[index];
  session.push_probe([this, number = phase_number_](const Status& status) {
    if (number != phase_number_) return;
    if (!status.ok()) return timer_.stop();
    phase_ == Phase::kVerifying ? send_claims() : finish_round();
  });
  timer_.start(session.get_stall_start() ? Duration::zero() : kClaimRetryDelay,
               [this, state, index] { probe_any_segment(state, index + 1); });
  session.advance();
}

// A claim that takes effect during the check hides whom it has superseded, and that client may have
// claimed a segment after its probe. So the check is repeated, as it is after a resize.
void SegmentClaim::probe_all_segments() {
  for (VolumeSession* session : sessions_) {
    session->get_queue().push_probe(
        [this, session, number = phase_number_, probe_count = sessions_.size(),
         writer_number = session->get_writer_number(),
         is_checked = session->get_claim_state() == State::kAnswered](
            const Status& status, const pb::IoReply& reply, const Buffer&) {
          if (number != phase_number_ || !status.ok()) return;
          may_have_other_writer_ |= !is_checked && (!reply.has_no_other_writer() ||
                                                    session->get_writer_number() != writer_number);
          if (++reply_count_ < probe_count) return;
          if (!may_have_other_writer_ && probe_count == sessions_.size()) return finish_round();
          enter_phase(Phase::kStarting);
          timer_.start(kClaimRetryDelay, [this] { begin_round(); });
        });
    session->advance();
  }
}

void SegmentClaim::finish_round() {
  for (VolumeSession* session : checked_sessions_) session->complete_claim();
  enter_idle_phase();
  for (VolumeSession* session : sessions_) {
    session->push_snapshot_marker();
    session->advance();
  }
}

}  // namespace bulkhead
