#include "transport/relay_link.h"

#include <spdlog/spdlog.h>

namespace bulkhead {
namespace {

// Silence is counted in intervals, so that a pause of this process counts as one. The timeouts are
// longer than a direct link's: when a whole zone relays, new streams would add to the overload.
constexpr Duration kSilenceInterval = std::chrono::milliseconds(250);
constexpr int kSuspectIntervalCount = 4;
constexpr int kCloseIntervalCount = 24;
constexpr Duration kIdleProbeInterval = std::chrono::seconds(10);

}  // namespace

RelayLink::RelayLink(Runtime& runtime, std::unique_ptr<Connection> connection, Options options)
    : PeerChannel(options.peer_node_id, options.id),
      connection_(std::move(connection)),
      options_(std::move(options)),
      silence_timer_(runtime),
      probe_timer_(runtime) {
  connection_->set_handlers(
      {.on_frame = [this](Frame frame) { handle_frame(std::move(frame)); },
       .on_closed = [this](const Status& status) { handle_failure(status); }});
  if (options_.is_initiator) {
    pb::PeerMessage message;
    message.set_volume_id(options_.pair_id);
    message.mutable_hello()->set_from_node_id(options_.local_node_id);
    message.mutable_hello()->set_to_node_id(get_node_id());
    connection_->send(message);
  }
  expect_reply();
  schedule_probe();
}

std::size_t RelayLink::get_unsent_bytes() const {
  return connection_ ? connection_->get_unsent_bytes() : 0;
}

void RelayLink::send(const pb::PeerMessage& message, Buffer payload) {
  if (is_connected()) connection_->send(message, std::move(payload));
}

void RelayLink::expect_reply() {
  if (silent_interval_count_ || !connection_) return;
  silent_interval_count_ = 0;
  silence_timer_.start(kSilenceInterval, [this] { check_silence(); });
}

void RelayLink::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  if (is_connected() && !is_failing()) set_state(is_draining ? State::kOverdue : State::kUp);
}

void RelayLink::close() {
  connection_.reset();
  silence_timer_.stop();
  probe_timer_.stop();
  change_state(State::kDown);
}

// The client chooses where the stream leads, so the first message must name both ends and the pair.
bool RelayLink::is_expected(const pb::PeerMessage& message) const {
  if (is_connected()) {
    return message.has_ping() || message.has_pong() ||
           (message.volume_id() == options_.pair_id && !message.has_hello());
  }
  if (options_.is_initiator) return message.has_pong();
  return message.volume_id() == options_.pair_id &&
         message.hello().from_node_id() == get_node_id() &&
         message.hello().to_node_id() == options_.local_node_id;
}

void RelayLink::handle_frame(Frame frame) {
  pb::PeerMessage message;
  if (!frame.parse_into(message) || !is_expected(message)) {
    return handle_failure(absl::PermissionDeniedError("the stream does not lead to the peer"));
  }
  silent_interval_count_.reset();
  set_state(is_draining_ ? State::kOverdue : State::kUp);
  if (message.has_hello() || message.has_ping()) {
    pb::PeerMessage reply;
    reply.mutable_pong();
    send(reply);
  } else if (!message.has_pong()) {
    options_.on_message(shared_from_this(), message, std::move(frame.payload));
  }
}

void RelayLink::handle_failure(const Status& status) {
  const bool is_ordinary = absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
  spdlog::log(is_ordinary ? spdlog::level::debug : spdlog::level::warn,
              "pair {:016x}: the relay has ended: {}", options_.pair_id, get_message(status));
  close();
  options_.on_state_change();
}

void RelayLink::check_silence() {
  if (!silent_interval_count_) return;
  silence_timer_.start(kSilenceInterval, [this] { check_silence(); });
  if (options_.is_throttled()) return;
  if (*silent_interval_count_ > 0 && is_connected() &&
      transfer_monitor_.check_progress(*connection_)) {
    silent_interval_count_ = 1;
    return;
  }
  const int count = ++*silent_interval_count_;
  if (count == 1) {
    transfer_monitor_.start(*connection_);
    pb::PeerMessage message;
    message.mutable_ping();
    send(message);
  } else if (count == kSuspectIntervalCount && is_connected()) {
    set_state(State::kSuspected);
  } else if (count == kCloseIntervalCount) {
    handle_failure(absl::DeadlineExceededError("no reply from the peer"));
  }
}

void RelayLink::schedule_probe() {
  probe_timer_.start(kIdleProbeInterval, [this] {
    expect_reply();
    schedule_probe();
  });
}

void RelayLink::set_state(State state) {
  if (change_state(state)) options_.on_state_change();
}

}  // namespace bulkhead
