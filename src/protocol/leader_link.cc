#include "protocol/leader_link.h"

#include "common/check.h"

namespace bulkhead {

LeaderLink::LeaderLink(Runtime& runtime, Network& network, LeaderOptions options, Handlers handlers)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      backoff_(std::chrono::milliseconds(20), options_.maximum_backoff),
      retry_timer_(runtime),
      silence_timer_(runtime) {
  BULKHEAD_CHECK(!options_.addresses.empty());
}

void LeaderLink::start() {
  if (!connection_ && !retry_timer_.is_pending()) {
    retry_timer_.start(Duration::zero(), [this] { connect(); });
  }
}

void LeaderLink::stop() {
  connection_.reset();
  retry_timer_.stop();
  silence_timer_.stop();
}

void LeaderLink::connect() {
  connection_ = network_.connect({.address = options_.addresses[address_index_],
                                  .role = options_.role,
                                  .zone = options_.zone,
                                  .timeout = std::chrono::milliseconds(500)});
  connection_->set_handlers({.on_frame =
                                 [this](Frame frame) {
                                   silence_timer_.stop();
                                   handlers_.on_frame(std::move(frame));
                                 },
                             .on_closed = [this](const Status& status) { reconnect(status); }});
  handlers_.on_connecting();
}

void LeaderLink::reconnect(const Status& reason) {
  // `reason` may belong to the connection.
  const Status error = make_error(StatusCode::kUnavailable, "{}: {}",
                                  options_.addresses[address_index_], get_message(reason));
  stop();
  address_index_ = (address_index_ + 1) % options_.addresses.size();
  retry_timer_.start(backoff_.draw_delay(runtime_), [this] { connect(); });
  handlers_.on_disconnected(error);
}

void LeaderLink::send(const google::protobuf::MessageLite& message) {
  if (connection_) connection_->send(message);
}

void LeaderLink::expect_frame() {
  if (!connection_ || silence_timer_.is_pending()) return;
  silence_timer_.start(options_.silence_timeout, [this] {
    reconnect(make_error(StatusCode::kUnavailable, "no reply within {} ms",
                         to_milliseconds(options_.silence_timeout)));
  });
}

}  // namespace bulkhead
