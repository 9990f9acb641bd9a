#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/network.h"
#include "io/runtime.h"
#include "protocol/backoff.h"

namespace bulkhead {

struct LeaderOptions {
  std::vector<std::string> addresses;  // The leader and its standbys, in any order.
  Role role = Role::kController;
  std::string zone;
  // The link moves to the next address if a frame is expected and none arrives for this long.
  // It waits longer for a peer that completes handshakes and has been too slow before.
  Duration silence_timeout = std::chrono::seconds(2);
  Duration maximum_backoff = std::chrono::milliseconds(500);
};

// A connection to whichever of several processes leads. It tries the addresses in turn, with
// jittered backoff, until one keeps the connection. Handlers must not destroy the link.
class LeaderLink {
 public:
  struct Handlers {
    Callback on_connecting;  // A new connection takes frames, though it may yet fail.
    absl::AnyInvocable<void(Frame)> on_frame;
    absl::AnyInvocable<void(const Status&)> on_disconnected;
  };

  LeaderLink(Runtime& runtime, Network& network, LeaderOptions options, Handlers handlers);

  // Starts connecting, unless the link is connected or backing off.
  void start();
  // Closes the connections without a callback, and stays closed until start().
  void stop();
  // Drops the connection and tries the next address.
  void reconnect(const Status& reason);
  // Like reconnect(), but keeps the connection for the next attempt at its address. The peer must
  // have ended its session and send nothing more.
  void redirect();
  // From now on keeps idle connections to the other addresses, so that a change of leader does not
  // make every link start a TLS handshake with one process at once.
  void keep_spare_connections();
  // Call when the peer has shown that it leads, so that the next failure is retried promptly.
  void reset_backoff() { backoff_.reset(); }

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] const std::string& get_address() const {
    return options_.addresses[address_index_];
  }
  // See Connection. A frame must have arrived since on_connecting.
  [[nodiscard]] std::string get_client_address() const {
    return connections_[address_index_]->get_client_address();
  }
  // Drops the message if the link is not connected.
  void send(const google::protobuf::MessageLite& message);
  // Starts the silence timeout, unless it is running. The next frame stops it.
  void expect_frame();

 private:
  void connect();
  void open_connection(std::size_t address_index);
  void end_silence();
  void handle_silence();
  void try_next_address(const Status& reason);

  Runtime& runtime_;
  Network& network_;
  LeaderOptions options_;
  Handlers handlers_;
  Backoff backoff_;
  std::size_t address_index_ = 0;
  // One for each address. All but the current one are idle.
  std::vector<std::unique_ptr<Connection>> connections_;
  bool is_connected_ = false;
  // The current connection was opened for this attempt, and no frame has been prompt since.
  bool is_connection_new_ = false;
  // Of the peers that answered a handshake and then timed out.
  std::set<std::size_t> slow_address_indexes_;
  Time expected_at_;
  Timer spare_timer_;
  Timer retry_timer_;
  Timer silence_timer_;
};

}  // namespace bulkhead
