#include "protocol/leader_link.h"

#include "common/check.h"
#include "protocol/fragmenting_connection.h"

namespace bulkhead {
namespace {

// Spreads the handshakes of a zone's links with a standby that has restarted.
constexpr Duration kMaxSpareDelay = std::chrono::seconds(20);
constexpr int kSlowPeerTimeoutFactor = 5;

}  // namespace

LeaderLink::LeaderLink(Runtime& runtime, Network& network, LeaderOptions options, Handlers handlers)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      backoff_(std::chrono::milliseconds(20), options_.maximum_backoff),
      connections_(options_.addresses.size()),
      spare_timer_(runtime),
      retry_timer_(runtime),
      silence_timer_(runtime) {
  BULKHEAD_CHECK(!options_.addresses.empty());
  for (const std::string& address : options_.addresses) network_.prefetch_address(address);
}

void LeaderLink::start() {
  if (!is_connected_ && !retry_timer_.is_pending()) {
    retry_timer_.start(Duration::zero(), [this] { connect(); });
  }
}

void LeaderLink::stop() {
  for (std::unique_ptr<Connection>& connection : connections_) connection.reset();
  is_connected_ = false;
  spare_timer_.stop();
  retry_timer_.stop();
  silence_timer_.stop();
}

void LeaderLink::connect() {
  is_connection_new_ = connections_[address_index_] == nullptr;
  open_connection(address_index_);
  is_connected_ = true;
  handlers_.on_connecting();
}

void LeaderLink::open_connection(std::size_t address_index) {
  std::unique_ptr<Connection>& connection = connections_[address_index];
  if (connection) return;
  const auto is_current = [this, address_index] {
    return is_connected_ && address_index == address_index_;
  };
  connection = std::make_unique<FragmentingConnection>(
      network_.connect({.address = options_.addresses[address_index],
                        .role = options_.role,
                        .zone = options_.zone,
                        .timeout = std::chrono::milliseconds(500)}),
      [this, is_current] {
        if (!is_current() || !silence_timer_.is_pending()) return;
        silence_timer_.stop();
        expect_frame();
      });
  connection->set_handlers({.on_frame =
                                [this, &connection, is_current](Frame frame) {
                                  if (!is_current()) return connection.reset();
                                  end_silence();
                                  handlers_.on_frame(std::move(frame));
                                },
                            .on_closed =
                                [this, &connection, is_current](const Status& status) {
                                  is_current() ? reconnect(status) : connection.reset();
                                }});
}

void LeaderLink::keep_spare_connections() {
  spare_timer_.start(draw_jitter(runtime_, kMaxSpareDelay), [this] {
    for (std::size_t index = 0; is_connected_ && index < connections_.size(); ++index) {
      open_connection(index);
    }
    keep_spare_connections();
  });
}

void LeaderLink::reconnect(const Status& reason) {
  // `reason` may belong to the connection.
  const std::unique_ptr<Connection> connection = std::move(connections_[address_index_]);
  try_next_address(reason);
}

void LeaderLink::redirect() { try_next_address(absl::UnavailableError("not the leader")); }

void LeaderLink::try_next_address(const Status& reason) {
  const Status error = make_error(StatusCode::kUnavailable, "{}: {}",
                                  options_.addresses[address_index_], get_message(reason));
  is_connected_ = false;
  silence_timer_.stop();
  address_index_ = (address_index_ + 1) % options_.addresses.size();
  retry_timer_.start(backoff_.draw_delay(runtime_), [this] { connect(); });
  handlers_.on_disconnected(error);
}

void LeaderLink::send(const google::protobuf::MessageLite& message) {
  if (is_connected_) connections_[address_index_]->send(message);
}

void LeaderLink::expect_frame() {
  if (!is_connected_ || silence_timer_.is_pending()) return;
  expected_at_ = runtime_.get_time();
  silence_timer_.start(options_.silence_timeout, [this] { handle_silence(); });
}

void LeaderLink::end_silence() {
  if (silence_timer_.is_pending() &&
      runtime_.get_time() - expected_at_ < options_.silence_timeout / 2) {
    is_connection_new_ = false;
    slow_address_indexes_.erase(address_index_);
  }
  silence_timer_.stop();
}

// A paused or unreachable process answers no handshake. One that does has a backlog, to which each
// further attempt would add a handshake and a request that times out again.
void LeaderLink::handle_silence() {
  const auto timeout_count = (runtime_.get_time() - expected_at_) / options_.silence_timeout;
  const bool is_peer_running =
      is_connection_new_ && connections_[address_index_]->read_transfer_counts().received_bytes > 0;
  if (is_peer_running && !slow_address_indexes_.insert(address_index_).second &&
      timeout_count < kSlowPeerTimeoutFactor) {
    return silence_timer_.start(options_.silence_timeout, [this] { handle_silence(); });
  }
  reconnect(make_error(
      StatusCode::kUnavailable, "no reply within {} ms",
      to_milliseconds(std::max<std::int64_t>(timeout_count, 1) * options_.silence_timeout)));
}

}  // namespace bulkhead
