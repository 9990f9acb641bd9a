#pragma once

#include <sys/uio.h>

#include <memory>
#include <vector>

#include "io/connector.h"
#include "io/read_assembler.h"
#include "io/send_queue.h"
#include "io/stream.h"

namespace bulkhead {

class TlsSession;

// Implements the methods of Stream. Operations in flight share its ownership, so the socket and the
// buffers stay valid until the kernel is done with them. Its user holds it through a
// SocketStreamHandle.
class SocketStream : public std::enable_shared_from_this<SocketStream> {
 public:
  explicit SocketStream(EventLoop& loop);
  ~SocketStream();

  void connect(const StreamConnectOptions& options);
  // Holds `admission` until closed. With TLS, on_connected follows the handshake.
  void accept(ConnectedSocket socket, const StreamListenOptions& options,
              std::shared_ptr<void> admission);
  // Like accept(), for a plaintext socket of which `input` was received already.
  void adopt(FileDescriptor socket, std::string_view input, std::shared_ptr<void> admission);
  // Before abort(): sends a short queued refusal, if the socket takes it without waiting.
  void send_last_bytes();
  // Closes without a callback.
  void abort();

  void set_handlers(StreamHandlers handlers);
  void set_read_size(std::size_t size) { read_size_ = size; }
  void pause_reading() { is_paused_ = true; }
  void resume_reading();
  void write(Buffer bytes);
  void write_copy(std::span<const std::uint8_t> bytes);
  [[nodiscard]] std::vector<Buffer> list_unsent_buffers() const {
    return {unsent_.get_slices().begin(), unsent_.get_slices().end()};
  }
  [[nodiscard]] std::size_t get_unsent_bytes() const {
    return unencrypted_.size() + unsent_.size();
  }
  [[nodiscard]] TransferCounts read_transfer_counts() const;
  void close_after_flush();
  void release_socket(absl::AnyInvocable<void(ReleasedSocket)> on_released);
  [[nodiscard]] bool has_peer_closed() const;
  [[nodiscard]] const std::string& get_peer_address() const { return peer_address_; }
  [[nodiscard]] const std::optional<Identity>& get_peer_identity() const { return peer_identity_; }
  [[nodiscard]] const TlsSession* get_tls_session() const { return tls_.get(); }

  [[nodiscard]] std::optional<Duration> get_input_age() const {
    return bulkhead::get_input_age(socket_.get());
  }

  [[nodiscard]] bool is_writable() const {
    return state_ != State::kClosed && !is_close_requested_;
  }
  // Queues `size` bytes, which the caller fills at once. Requires is_writable().
  std::span<std::uint8_t> write_uninitialized(std::size_t size);
  [[nodiscard]] bool is_loopback() const { return is_loopback_; }
  [[nodiscard]] bool is_fin_received() const { return is_fin_received_; }
  [[nodiscard]] std::string get_client_address() const {
    return is_accepted_ ? peer_address_ : get_local_address(socket_.get());
  }
  // Continues in plaintext after what was written and delivered so far. Call it from on_data.
  Status disable_encryption();

 private:
  enum class State { kConnecting, kHandshaking, kOpen, kFlushing, kLingering, kReleasing, kClosed };

  void adopt_socket(ConnectedSocket socket, Duration handshake_timeout);
  void create_tls_session(const TlsContext& context);
  void schedule_handshake_step();
  void continue_handshake();
  void finish_connecting();

  void start_receive();
  void start_direct_receive(int flags);
  [[nodiscard]] bool is_anonymous_caller() const;
  void handle_receive(int result);
  void process_receive(int result);
  void process_input();
  Buffer take_unit();
  Status decrypt_input();
  void handle_end_of_input();

  SendQueue& prepare_write();
  void request_flush();
  void flush();
  Status encrypt_output(std::size_t backlog_limit);
  void start_send();
  void handle_send(int result);
  void record_sent_bytes(std::size_t size);
  void start_lingering();

  void finish_release();
  void release_idle_socket();
  void close(const Status& status);
  void close_with_system_error(int error_number);
  template <typename Handler, typename... Arguments>
  void notify(Handler StreamHandlers::*handler, Arguments&&... arguments);

  EventLoop& loop_;
  State state_ = State::kConnecting;
  std::shared_ptr<StreamHandlers> handlers_ = std::make_shared<StreamHandlers>();
  std::shared_ptr<Connector> connector_;
  std::shared_ptr<void> admission_;
  FileDescriptor socket_;
  std::string peer_address_;
  bool is_accepted_ = false;
  bool is_loopback_ = false;
  Timer timeout_timer_;
  Timer resume_timer_;

  std::unique_ptr<TlsSession> tls_;
  std::optional<Identity> expected_peer_;  // Its name is ignored.
  std::optional<Identity> peer_identity_;

  Buffer received_;   // From the socket.
  Buffer decrypted_;  // From received_, with TLS.
  ReadAssembler assembler_;
  std::size_t read_size_ = 0;
  Ring::OperationId receive_id_ = 0;
  bool is_paused_ = false;
  std::size_t last_receive_size_ = 0;
  bool has_input_ended_ = false;
  bool is_fin_received_ = false;
  bool sends_fin_on_exit_ = false;
  bool was_end_reported_ = false;

  SendQueue unencrypted_;  // With TLS, writes wait here and then move to unsent_.
  SendQueue unsent_;
  std::vector<iovec> send_vectors_;
  msghdr send_message_{};
  Ring::OperationId send_id_ = 0;
  int send_error_ = 0;
  std::size_t sample_byte_count_ = 0;  // Sent since sample_start_.
  Time sample_start_;
  bool is_flush_scheduled_ = false;
  bool is_close_requested_ = false;
  absl::AnyInvocable<void(ReleasedSocket)> on_released_;
};

// Aborts its stream when destroyed.
class SocketStreamHandle {
 public:
  explicit SocketStreamHandle(EventLoop& loop) : stream_(std::make_shared<SocketStream>(loop)) {}
  SocketStreamHandle(SocketStreamHandle&&) noexcept = default;
  ~SocketStreamHandle() {
    if (stream_) stream_->abort();
  }

  SocketStream* operator->() const { return stream_.get(); }

 private:
  std::shared_ptr<SocketStream> stream_;
};

std::unique_ptr<Stream> wrap_socket_stream(SocketStreamHandle stream);

// listen_for_streams(), with the concrete type.
Result<std::unique_ptr<StreamListener>> listen_for_socket_streams(
    EventLoop& loop, const StreamListenOptions& options,
    absl::AnyInvocable<void(SocketStreamHandle)> on_accept);

}  // namespace bulkhead
