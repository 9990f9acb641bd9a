#include "io/stream.h"

#include "io/socket_stream.h"
#include "security/tls_session.h"

namespace bulkhead {
namespace {

class OwnedStream final : public Stream {
 public:
  explicit OwnedStream(SocketStreamHandle stream) : stream_(std::move(stream)) {}

  void set_handlers(StreamHandlers handlers) override {
    stream_->set_handlers(std::move(handlers));
  }
  void set_read_size(std::size_t size) override { stream_->set_read_size(size); }
  void pause_reading() override { stream_->pause_reading(); }
  void resume_reading() override { stream_->resume_reading(); }
  void write(Buffer bytes) override { stream_->write(std::move(bytes)); }
  void write_copy(std::span<const std::uint8_t> bytes) override { stream_->write_copy(bytes); }
  [[nodiscard]] std::size_t get_unsent_bytes() const override {
    return stream_->get_unsent_bytes();
  }
  [[nodiscard]] std::vector<Buffer> list_unsent_buffers() const override {
    return stream_->list_unsent_buffers();
  }
  void close_after_flush() override { stream_->close_after_flush(); }
  void release_socket(absl::AnyInvocable<void(ReleasedSocket)> on_released) override {
    stream_->release_socket(std::move(on_released));
  }
  [[nodiscard]] bool has_peer_closed() const override { return stream_->has_peer_closed(); }
  [[nodiscard]] const std::string& get_peer_address() const override {
    return stream_->get_peer_address();
  }
  [[nodiscard]] const std::optional<Identity>& get_peer_identity() const override {
    return stream_->get_peer_identity();
  }
  [[nodiscard]] std::optional<WallTime> get_peer_expiry() const override {
    const TlsSession* session = stream_->get_tls_session();
    return session != nullptr ? session->get_peer_expiry() : std::nullopt;
  }
  [[nodiscard]] std::optional<Duration> get_input_age() const override {
    return stream_->get_input_age();
  }

 private:
  SocketStreamHandle stream_;
};

}  // namespace

std::unique_ptr<Stream> wrap_socket_stream(SocketStreamHandle stream) {
  return std::make_unique<OwnedStream>(std::move(stream));
}

std::unique_ptr<Stream> connect_stream(EventLoop& loop, const StreamConnectOptions& options) {
  SocketStreamHandle stream(loop);
  stream->connect(options);
  return wrap_socket_stream(std::move(stream));
}

}  // namespace bulkhead
