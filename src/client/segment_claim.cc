#include "client/segment_claim.h"

#include "client/volume_session.h"

namespace bulkhead {
namespace {

// A segment with one live copy must not hold up the others. After this long without a reply, the
// client goes on, and the remaining requests stay queued until their segments can be written.
constexpr Duration kClaimReplyTimeout = std::chrono::seconds(1);

}  // namespace

// The sessions learn of their write access one by one, so it begins in the next turn.
void SegmentClaim::start() {
  if (phase_ != Phase::kIdle) return;
  enter_phase(Phase::kStarting);
  timer_.start(Duration::zero(), [this] { send_requests(Phase::kVerifying); });
}

void SegmentClaim::cancel() { enter_phase(Phase::kIdle); }

void SegmentClaim::enter_phase(Phase phase) {
  phase_ = phase;
  ++phase_number_;
  asked_sessions_.clear();
  reply_count_ = 0;
  timer_.stop();
}

void SegmentClaim::send_requests(Phase phase) {
  enter_phase(phase);
  const auto handle_reply = [this, number = phase_number_](const Status& status) {
    if (number != phase_number_) return;
    if (!status.ok()) return enter_phase(Phase::kFailed);  // The attachment has ended.
    if (++reply_count_ == asked_sessions_.size()) return finish_phase();
    timer_.start(kClaimReplyTimeout, [this] { finish_phase(); });
  };
  for (VolumeSession* session : sessions_) {
    if (!session->can_write() || session->is_claimed() != (phase == Phase::kVerifying)) continue;
    asked_sessions_.push_back(session);
    session->push_claim(handle_reply);
    session->advance();
  }
  if (asked_sessions_.empty()) return finish_phase();
  timer_.start(kClaimReplyTimeout, [this] { finish_phase(); });
}

void SegmentClaim::finish_phase() {
  if (phase_ == Phase::kVerifying) return send_requests(Phase::kClaiming);
  const std::vector<VolumeSession*> claimed = std::move(asked_sessions_);
  enter_phase(Phase::kIdle);
  for (VolumeSession* session : claimed) session->complete_claim();
  for (VolumeSession* session : sessions_) {
    session->push_snapshot_marker();
    session->advance();
  }
}

}  // namespace bulkhead
