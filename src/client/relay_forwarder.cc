#include "client/relay_forwarder.h"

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
      advance_timer_(context.runtime) {}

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
  set_waiting(initiator_, true);
  set_waiting(acceptor_, true);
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
    if (!end->link->is_ready()) return;
  }
  is_requested_ = false;
  stream_id_ = ++context_.last_request_id;
  for (const End* end : {&acceptor_, &initiator_}) {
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
  set_waiting(end, true);
}

void RelayForwarder::set_waiting(End& end, bool is_waiting) {
  if (end.link == nullptr || std::exchange(end.is_waiting, is_waiting) == is_waiting) return;
  is_waiting ? end.link->add_waiter() : end.link->remove_waiter();
}

// The members' window bounds what waits here.
void RelayForwarder::handle_message(NodeLink& link, const pb::ServerMessage& message,
                                    const Buffer& payload) {
  if (stream_id_ == 0 || message.session_id() != stream_id_ || !message.has_relay()) return;
  if (message.relay().has_close()) return close_stream();
  const bool is_from_initiator = &link == initiator_.link.get();
  set_waiting(is_from_initiator ? initiator_ : acceptor_, false);
  send_message(is_from_initiator ? acceptor_ : initiator_, message.relay(), payload);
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
  for (End* end : {&acceptor_, &initiator_}) {
    send_message(*end, relay);
    set_waiting(*end, false);
  }
  stream_id_ = 0;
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
