#pragma once

#include <memory>
#include <string>

#include "io/network.h"

namespace bulkhead {

// A shard's largest number of replicas, each with the largest record, takes less than half of it.
inline constexpr std::size_t kMaxFragmentedMessageSize = kGiB;

// Carries messages above kMaxMessageSize in several frames ("Fragments" in
// docs/internals/wire-format.md). For the protocols without payloads in which a message lists all
// replicas of a node. Smaller messages are sent unchanged, so the peer needs this class only for
// the larger ones.
class FragmentingConnection final : public Connection {
 public:
  // `on_progress` runs when either end has received a fragment. It must not destroy the connection.
  explicit FragmentingConnection(std::unique_ptr<Connection> connection, Callback on_progress = {});

  void set_handlers(ConnectionHandlers handlers) override;
  void send(const google::protobuf::MessageLite& message, Buffer payload) override;
  void pause_reading() override { connection_->pause_reading(); }
  void resume_reading() override { connection_->resume_reading(); }
  [[nodiscard]] std::size_t get_unsent_bytes() const override {
    return connection_->get_unsent_bytes();
  }
  [[nodiscard]] TransferCounts read_transfer_counts() const override {
    return connection_->read_transfer_counts();
  }
  [[nodiscard]] const Identity& get_peer() const override { return connection_->get_peer(); }
  [[nodiscard]] bool has_peer_exited() const override { return connection_->has_peer_exited(); }
  [[nodiscard]] std::string get_client_address() const override {
    return connection_->get_client_address();
  }

 private:
  void handle_frame(Frame frame);
  void handle_closed(const Status& status);

  std::unique_ptr<Connection> connection_;
  Callback on_progress_;
  // Shared with a running handler, which may replace the handlers or destroy the connection.
  std::shared_ptr<ConnectionHandlers> handlers_;
  std::string received_fragments_;
};

}  // namespace bulkhead
