#include "server/exit_connection.h"

namespace bulkhead {
namespace {

constexpr Duration kExitConnectionRetryDelay = std::chrono::milliseconds(500);

}  // namespace

void ExitConnection::bind_session(ConnectOptions leader, NodeId node_id, std::uint64_t incarnation,
                                  Duration max_delay) {
  if (leader.address != leader_.address) connection_.reset();
  leader_ = std::move(leader);
  max_delay_ = max_delay;
  has_session_ = true;
  message_.mutable_exit_watch()->set_node_id(node_id);
  message_.mutable_exit_watch()->set_incarnation(incarnation);
  connection_ != nullptr ? connection_->send(message_) : schedule_connect(Duration::zero());
}

void ExitConnection::stop_connecting() {
  has_session_ = false;
  connect_timer_.stop();
}

void ExitConnection::schedule_connect(Duration min_delay) {
  connect_timer_.start(min_delay + draw_jitter(runtime_, max_delay_), [this] { connect(); });
}

void ExitConnection::connect() {
  if (!has_lease_()) return schedule_connect(kExitConnectionRetryDelay);
  const auto send_address = [this](const Frame&) {
    message_.mutable_exit_watch()->set_client_address(connection_->get_client_address());
    // Another empty address would only ask for another reply.
    if (!message_.exit_watch().client_address().empty()) connection_->send(message_);
  };
  const auto reconnect = [this](const Status&) {
    connection_.reset();
    if (has_session_) schedule_connect(kExitConnectionRetryDelay);
  };
  connection_ = network_.connect(leader_);
  connection_->set_handlers({.on_frame = send_address, .on_closed = reconnect});
  message_.mutable_exit_watch()->clear_client_address();
  connection_->send(message_);
}

}  // namespace bulkhead
