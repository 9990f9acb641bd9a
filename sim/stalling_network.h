#pragma once

#include <deque>
#include <optional>

#include "sim/process.h"

namespace bulkhead::sim {

// A process's network, which can report that a network thread has stopped, or deliver late.
class StallingNetwork final : public Network {
 public:
  explicit StallingNetwork(Process& process) : process_(process) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override;
  std::unique_ptr<Connection> connect(const ConnectOptions& options) override {
    return process_.connect(options);
  }
  [[nodiscard]] bool is_retransmission_prompt() const override { return true; }
  [[nodiscard]] Duration get_receive_delay() const override;
  [[nodiscard]] Duration get_handshake_delay() const override {
    return are_handshakes_starved ? std::chrono::milliseconds(500) : Duration::zero();
  }

  std::optional<Time> stalled_at;
  Duration backlog{};  // Delays the events of the servers' connections, which stay in order.
  bool are_handshakes_starved = false;  // The servers' new connections time out.

 private:
  class DelayedConnection;

  void post_event(Callback event);
  void deliver_events();

  Process& process_;
  std::deque<std::pair<Time, Callback>> events_;
  Timer timer_{process_};
};

}  // namespace bulkhead::sim
