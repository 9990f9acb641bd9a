#include "client/relay_forwarder.h"

#include "common/injected_bug.h"
#include "protocol/relay_timing.h"

namespace bulkhead {
namespace {

// Without another request, an attempt and the check of the links end after this long.
constexpr Duration kRequestLifetime = std::chrono::seconds(2);

}  // namespace

RelayForwarder::RelayForwarder(ClientContext& context, std::string zone, VolumeId volume_id)
    : context_(context),
      zone_(std::move(zone)),
      volume_id_(volume_id),
      request_timer_(context.runtime),
      advance_timer_(context.runtime),
      check_timer_(context.runtime) {}

void RelayForwarder::handle_request(const pb::VolumeConfig& config) {
  const std::string& primary_address = config.primary().recovery_address();
  const std::string& mirror_address = config.mirror().recovery_address();
  if (primary_address == mirror_address) return;
  if (initiator_.member.recovery_address() != primary_address ||
      acceptor_.member.recovery_address() != mirror_address) {
    release_links();
    initiator_.member = config.primary();
    acceptor_.member = config.mirror();
  }
  credentials_.set_attachment_number(config.attachment_number());
  credentials_.set_attachment_secret(config.attachment_secret());
  is_requested_ = stream_id_ == 0;
  if (!is_requested_) {
    for (const End* end : {&acceptor_, &initiator_})
      end->link->check_delivery(kRelayDeliveryTimeout);
  }
  request_timer_.start(kRequestLifetime, [this] {
    is_requested_ = false;
    set_waiting(initiator_, false);
    set_waiting(acceptor_, false);
    advance();
  });
  advance();
}

// The mirror is the likelier one to be unreachable, and then the primary is spared a handshake.
void RelayForwarder::advance() {
  if (stream_id_ == 0 && !request_timer_.is_pending()) return release_links();
  if (!is_requested_) return;
  for (End* end : {&acceptor_, &initiator_}) {
    connect_end(*end);
    set_waiting(*end, !end->link->is_ready());
    if (end->is_waiting) return;
  }
  is_requested_ = false;
  stream_id_ = ++context_.last_request_id;
  schedule_delivery_check();
  for (End* end : {&acceptor_, &initiator_}) {
    end->forwarded_bytes = end->acknowledged_bytes = end->due_bytes = end->pinged_bytes = 0;
    pb::Relay relay;
    *relay.mutable_open() = credentials_;
    relay.set_is_initiator(end == &initiator_);
    send_message(*end, std::move(relay));
  }
}

void RelayForwarder::connect_end(End& end) {
  if (end.link != nullptr) return;
  end.link = context_.get_link(zone_, end.member, ClientContext::LinkPurpose::kRelay);
  end.link->subscribe(volume_id_, *this);
}

void RelayForwarder::set_waiting(End& end, bool is_waiting) {
  if (end.link == nullptr || std::exchange(end.is_waiting, is_waiting) == is_waiting) return;
  is_waiting ? end.link->add_waiter() : end.link->remove_waiter();
}

// The members' window bounds what waits here.
void RelayForwarder::handle_message(NodeLink& link, const pb::ServerMessage& message,
                                    const Buffer& payload) {
  if (stream_id_ == 0 || message.session_id() != stream_id_ || !message.has_relay()) return;
  const bool was_paused = context_.runtime.get_time() - checked_at_ > kRelayPauseLimit &&
                          !is_bug_injected("relay_forwards_late");
  if (message.relay().has_close() || was_paused) return close_stream();
  End& source = &link == initiator_.link.get() ? initiator_ : acceptor_;
  End& destination = &source == &initiator_ ? acceptor_ : initiator_;
  if (message.relay().has_consumed_bytes())
    source.acknowledged_bytes = message.relay().consumed_bytes();
  destination.forwarded_bytes += payload.size();
  send_message(destination, message.relay(), payload);
}

// The sender reserves bandwidth for a piece only until kRelayPieceLifetime after the stream's end.
void RelayForwarder::schedule_delivery_check() {
  checked_at_ = context_.runtime.get_time();
  check_timer_.start(kRelayDeliveryCheckInterval, [this] {
    if (is_bug_injected("relay_forwards_late")) return;
    if (context_.runtime.get_time() - checked_at_ > kRelayPauseLimit) return close_stream();
    for (End* end : {&acceptor_, &initiator_}) {
      if (std::exchange(end->due_bytes, end->forwarded_bytes) >
          std::max(end->acknowledged_bytes, end->pinged_bytes)) {
        end->pinged_bytes = end->forwarded_bytes;
        end->link->check_delivery(kRelayDeliveryTimeout);
      }
    }
    schedule_delivery_check();
  });
}

void RelayForwarder::handle_link_change(NodeLink& link) {
  if (!link.is_ready()) close_stream();
  advance_timer_.start(Duration::zero(), [this] { advance(); });
}

void RelayForwarder::send_message(const End& end, pb::Relay relay, Buffer payload) {
  if (!end.link->is_ready()) return;
  pb::ClientMessage message;
  message.set_volume_id(volume_id_);
  message.set_session_id(stream_id_);
  *message.mutable_relay() = std::move(relay);
  end.link->send(message, std::move(payload));
}

void RelayForwarder::close_stream() {
  if (stream_id_ == 0) return;
  pb::Relay relay;
  relay.set_close(true);
  for (const End* end : {&acceptor_, &initiator_}) {
    send_message(*end, relay);
    end->link->check_delivery(kRelayDeliveryTimeout);
  }
  stream_id_ = 0;
  check_timer_.stop();
  advance_timer_.start(Duration::zero(), [this] { advance(); });
}

void RelayForwarder::release_links() {
  close_stream();
  for (End* end : {&acceptor_, &initiator_}) {
    if (end->link == nullptr) continue;
    set_waiting(*end, false);
    std::exchange(end->link, nullptr)->unsubscribe(volume_id_);
  }
}

}  // namespace bulkhead
