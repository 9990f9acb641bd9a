#include "server/write_gate.h"

#include <utility>

namespace bulkhead {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(1);
// Well below the silence after which a client or a peer suspects a node.
constexpr Duration kPongInterval = std::chrono::milliseconds(25);

}  // namespace

class WriteGate::GatedConnection final : public Connection {
 public:
  GatedConnection(WriteGate& gate, std::unique_ptr<Connection> connection,
                  std::unique_ptr<google::protobuf::MessageLite> pong)
      : gate_(gate),
        id_(++gate.last_connection_id_),
        connection_(std::move(connection)),
        pong_(std::move(pong)) {}
  ~GatedConnection() override { gate_.paused_connections_.erase(id_); }

  void set_handlers(ConnectionHandlers handlers) override {
    // The check comes first, because the handler may destroy this object.
    handlers.on_frame = [this, on_frame = std::move(handlers.on_frame)](Frame frame) mutable {
      if (!frame.payload.empty() && gate_.is_over_limit()) gate_.pause_connection(*this);
      on_frame(std::move(frame));
    };
    connection_->set_handlers(std::move(handlers));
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

  [[nodiscard]] std::uint64_t get_id() const { return id_; }

  void send_pong_if_due(Time now) {
    if (now < next_pong_time_ || get_unsent_bytes() > 0) return;
    next_pong_time_ = now + kPongInterval;
    connection_->send(*pong_);
  }

 private:
  WriteGate& gate_;
  std::uint64_t id_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<google::protobuf::MessageLite> pong_;
  Time next_pong_time_;
};

std::unique_ptr<Connection> WriteGate::wrap_connection(
    std::unique_ptr<Connection> connection, std::unique_ptr<google::protobuf::MessageLite> pong) {
  return std::make_unique<GatedConnection>(*this, std::move(connection), std::move(pong));
}

void WriteGate::pause_connection(GatedConnection& connection) {
  connection.pause_reading();
  paused_connections_.emplace(connection.get_id(), &connection);
  if (!timer_.is_pending()) timer_.start(kCheckInterval, [this] { check_paused_connections(); });
}

// All resume together, so each delivers at least one write in every round.
void WriteGate::check_paused_connections() {
  const Time now = runtime_.get_time();
  for (const auto& [id, connection] : paused_connections_) connection->send_pong_if_due(now);
  if (is_over_limit()) return timer_.start(kCheckInterval, [this] { check_paused_connections(); });
  for (const auto& [id, connection] : std::exchange(paused_connections_, {})) {
    connection->resume_reading();
  }
}

}  // namespace bulkhead
