#pragma once

#include <memory>

#include "io/frame_codec.h"
#include "io/network.h"
#include "io/socket_stream.h"
#include "io/tcp_network.h"

namespace bulkhead {

// Frames over a TLS stream. Until the hellos are exchanged, frames wait in a queue, because the
// hellos decide whether they are encrypted.
class FrameConnection final : public Connection {
 public:
  FrameConnection(EventLoop& loop, SocketStreamHandle stream, Encryption encryption);

  // Call once the stream has finished its handshake; an outgoing stream does so by itself.
  void send_hello();

  void set_handlers(ConnectionHandlers handlers) override;
  void send(const google::protobuf::MessageLite& message, Buffer payload) override;
  void send_serialized(std::string_view message, Buffer payload);
  void pause_reading() override { stream_->pause_reading(); }
  void resume_reading() override { stream_->resume_reading(); }
  [[nodiscard]] std::size_t get_unsent_bytes() const override;
  [[nodiscard]] TransferCounts read_transfer_counts() const override {
    return stream_->read_transfer_counts();
  }
  [[nodiscard]] const Identity& get_peer() const override { return peer_; }
  [[nodiscard]] bool has_peer_exited() const override { return stream_->is_fin_received(); }
  [[nodiscard]] std::string get_client_address() const override {
    return stream_->get_client_address();
  }

 private:
  template <typename Function>
  void append_frame(std::size_t message_size, const Function& write_message, Buffer payload);
  void handle_unit(Buffer unit);
  Status handle_hello(const Buffer& bytes);
  void close(const Status& status);

  SocketStreamHandle stream_;
  Encryption encryption_;
  // Shared, because a callback may destroy the connection.
  std::shared_ptr<ConnectionHandlers> handlers_;
  Identity peer_;
  Hello hello_;
  bool has_peer_hello_ = false;
  SendQueue early_frames_;
  FrameDecoder decoder_;
  Timer hello_timer_;
  Timer failure_timer_;
};

// Implements Network::listen().
Result<std::unique_ptr<StreamListener>> listen_for_frame_connections(
    EventLoop& loop, const StreamListenOptions& options, Encryption encryption,
    absl::AnyInvocable<void(std::unique_ptr<FrameConnection>)> on_accept);

}  // namespace bulkhead
