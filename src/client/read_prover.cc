#include "client/read_prover.h"

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

using std::chrono::milliseconds;

// At a greater depth, many reads share the primary's confirmation, which costs the client nothing.
constexpr std::ptrdiff_t kMaxProvingDepth = 4;
// A larger read hides the primary's confirmation, and costs more to repeat.
constexpr std::uint64_t kMaxProvenReadSize = 128 * kKiB;
// How long the primary's reply waits for the mirror's. After that, the mirror is not asked for a
// while, so that a slow one delays few reads.
constexpr Duration kAnswerTimeout = milliseconds(5);
constexpr Duration kPauseAfterTimeout = milliseconds(500);
constexpr Duration kMirrorConnectInterval = std::chrono::seconds(10);

}  // namespace

bool ReadProver::should_prove(const IoQueue::Request& request) const {
  return request.kind == pb::IoRequest::READ && request.range.length <= kMaxProvenReadSize &&
         pairing_id_ != 0 && queue_.get_in_flight_count() <= kMaxProvingDepth &&
         !queue_.is_in_flight(proof_.request_id) && runtime_.get_time() >= paused_until_;
}

void ReadProver::start_proof(std::uint64_t request_id, IoQueue::Request& request,
                             MemberRoute& mirror, std::uint64_t attachment_number) {
  NodeLink& link = mirror.get_link();
  if (!link.is_responsive()) {
    if (link.is_ready() || runtime_.get_time() < next_connect_at_) return;
    next_connect_at_ = runtime_.get_time() + kMirrorConnectInterval;
    return link.connect_once();
  }
  timer_.stop();
  proof_ = {.request_id = request_id, .link = link.weak_from_this()};
  request.pairing_id = pairing_id_;
  pb::PairingCheck check;
  check.set_pairing_id(pairing_id_);
  check.set_attachment_number(attachment_number);
  mirror.send_pairing_check(request_id, std::move(check));
}

bool ReadProver::admit_reply(const pb::ServerMessage& message, const Buffer& payload) {
  if (!payload.empty()) pairing_id_ = message.io().pairing_id();
  if (!message.io().is_unproven() || is_bug_injected("skip_mirror_proof")) return true;
  if (message.request_id() != proof_.request_id) return false;
  if (!proof_.is_confirmed) {
    proof_.reply = {message, payload};
    timer_.start(kAnswerTimeout, [this] { handle_timeout(); });
    return false;
  }
  if (!*proof_.is_confirmed) resend_read();
  return *proof_.is_confirmed;
}

std::optional<ReadProver::Reply> ReadProver::handle_answer(const pb::ServerMessage& message) {
  if (message.request_id() != proof_.request_id) return std::nullopt;
  timer_.stop();
  proof_.is_confirmed = message.is_pairing_current();
  if (proof_.reply && !message.is_pairing_current()) resend_read();
  return std::exchange(proof_.reply, std::nullopt);
}

void ReadProver::handle_timeout() {
  paused_until_ = runtime_.get_time() + kPauseAfterTimeout;
  if (const auto link = proof_.link.lock()) link->check_liveness();
  resend_read();
  advance_session_();
}

// Without a pairing id, the next reads leave their proof to the primary.
void ReadProver::resend_read() {
  queue_.requeue_request(std::exchange(proof_, {}).request_id);
  pairing_id_ = 0;
}

}  // namespace bulkhead
