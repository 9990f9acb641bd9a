#include "sim/stalling_network.h"

#include "common/callback_scope.h"

namespace bulkhead::sim {

class StallingNetwork::DelayedConnection final : public Connection {
 public:
  DelayedConnection(StallingNetwork& network, std::unique_ptr<Connection> connection)
      : network_(network), connection_(std::move(connection)) {}

  void set_handlers(ConnectionHandlers handlers) override {
    const auto shared = std::make_shared<ConnectionHandlers>(std::move(handlers));
    auto on_frame = [this, shared](const Frame& frame) {
      network_.post_event(
          scope_.wrap([shared, message = std::vector(frame.message.begin(), frame.message.end()),
                       payload = frame.payload] {
            shared->on_frame({message, payload});
          }));
    };
    auto on_closed = [this, shared](const Status& status) {
      network_.post_event(scope_.wrap([shared, status] { shared->on_closed(status); }));
    };
    connection_->set_handlers({.on_frame = on_frame, .on_closed = on_closed});
  }
  void send(const google::protobuf::MessageLite& message, Buffer payload) override {
    connection_->send(message, std::move(payload));
  }
  void pause_reading() override { connection_->pause_reading(); }
  void resume_reading() override { connection_->resume_reading(); }
  [[nodiscard]] std::size_t get_unsent_bytes() const override {
    return connection_->get_unsent_bytes();
  }
  [[nodiscard]] const Identity& get_peer() const override { return connection_->get_peer(); }
  [[nodiscard]] bool has_peer_exited() const override { return connection_->has_peer_exited(); }
  [[nodiscard]] std::string get_client_address() const override {
    return connection_->get_client_address();
  }

 private:
  StallingNetwork& network_;
  std::unique_ptr<Connection> connection_;
  CallbackScope scope_;
};

Result<std::unique_ptr<Listener>> StallingNetwork::listen(const std::string& address,
                                                          AcceptCallback on_accept) {
  return process_.listen(address, [this, on_accept = std::move(on_accept)](
                                      std::unique_ptr<Connection> connection) mutable {
    if (connection->get_peer().role != Role::kServer) return on_accept(std::move(connection));
    if (are_handshakes_starved) return;
    on_accept(std::make_unique<DelayedConnection>(*this, std::move(connection)));
  });
}

Duration StallingNetwork::get_receive_delay() const {
  if (stalled_at) return process_.get_time() - *stalled_at;
  return events_.empty() ? Duration::zero() : process_.get_time() - events_.front().first;
}

void StallingNetwork::post_event(Callback event) {
  events_.emplace_back(process_.get_time(), std::move(event));
  deliver_events();
}

void StallingNetwork::deliver_events() {
  while (!events_.empty() && process_.get_time() - events_.front().first >= backlog) {
    Callback event = std::move(events_.front().second);
    events_.pop_front();
    event();
  }
  if (!events_.empty()) timer_.start(std::chrono::milliseconds(5), [this] { deliver_events(); });
}

}  // namespace bulkhead::sim
