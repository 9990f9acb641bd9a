#include "io/frame_connection.h"

#include <spdlog/spdlog.h>

namespace bulkhead {
namespace {

constexpr Duration kHelloTimeout = std::chrono::seconds(10);

bool is_admissible(const std::optional<Identity>& peer, const Identity& local) {
  return peer && (is_regional(peer->role) || peer->zone == local.zone);
}

}  // namespace

Result<std::unique_ptr<StreamListener>> listen_for_frame_connections(
    EventLoop& loop, const StreamListenOptions& options, Encryption encryption,
    absl::AnyInvocable<void(std::unique_ptr<FrameConnection>)> on_accept) {
  const std::optional<Identity> local = options.tls->get_identity();
  if (!local) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot listen on {} without a Bulkhead certificate", options.address);
  }
  return listen_for_socket_streams(
      loop, options,
      [&loop, encryption, local = *local,
       on_accept = std::move(on_accept)](SocketStreamHandle stream) mutable {
        const std::optional<Identity>& peer = stream->get_peer_identity();
        if (!is_admissible(peer, local)) {
          return spdlog::warn("refused {}, which proved {}", stream->get_peer_address(),
                              peer ? format_identity(*peer) : "no identity");
        }
        auto connection = std::make_unique<FrameConnection>(loop, std::move(stream), encryption);
        connection->send_hello();
        on_accept(std::move(connection));
      });
}

FrameConnection::FrameConnection(EventLoop& loop, SocketStreamHandle stream, Encryption encryption)
    : stream_(std::move(stream)),
      encryption_(encryption),
      hello_timer_(loop),
      failure_timer_(loop) {
  stream_->set_read_size(kHelloSize);
  stream_->set_handlers({.on_connected = [this] { send_hello(); },
                         .on_data = [this](Buffer unit) { handle_unit(std::move(unit)); },
                         .on_closed =
                             [this](const Status& status) {
                               close(status.ok() ? make_error(StatusCode::kUnavailable,
                                                              "{} closed the connection",
                                                              stream_->get_peer_address())
                                                 : status);
                             }});
}

void FrameConnection::send_hello() {
  peer_ = stream_->get_peer_identity().value_or(Identity());
  hello_.allows_plaintext = encryption_ == Encryption::kBetweenMachines && stream_->is_loopback();
  stream_->write_copy(encode_hello(hello_));
  hello_timer_.start(kHelloTimeout, [this] {
    close(make_error(StatusCode::kDeadlineExceeded, "no hello from {} within {} ms",
                     stream_->get_peer_address(), to_milliseconds(kHelloTimeout)));
  });
}

void FrameConnection::set_handlers(ConnectionHandlers handlers) {
  handlers_ = std::make_shared<ConnectionHandlers>(std::move(handlers));
}

template <typename Function>
void FrameConnection::append_frame(std::size_t message_size, const Function& write_message,
                                   Buffer payload) {
  if (!stream_->is_writable() || failure_timer_.is_pending()) return;
  if (Status status = check_frame_sizes(message_size, payload.size()); !status.ok()) {
    spdlog::error("cannot send to {}: {}", format_identity(peer_), get_message(status));
    return failure_timer_.start(Duration::zero(), [this, status] { close(status); });
  }
  const std::size_t size = kFrameHeaderSize + message_size;
  const std::span<std::uint8_t> bytes = has_peer_hello_ ? stream_->write_uninitialized(size)
                                                        : early_frames_.append_uninitialized(size);
  encode_frame_header(message_size, payload.size(), bytes.first<kFrameHeaderSize>());
  write_message(bytes.data() + kFrameHeaderSize);
  has_peer_hello_ ? stream_->write(std::move(payload)) : early_frames_.append(std::move(payload));
}

void FrameConnection::send(const google::protobuf::MessageLite& message, Buffer payload) {
  append_frame(
      message.ByteSizeLong(),
      [&](std::uint8_t* bytes) { message.SerializeWithCachedSizesToArray(bytes); },
      std::move(payload));
}

void FrameConnection::send_serialized(std::string_view message, Buffer payload) {
  append_frame(
      message.size(), [&](std::uint8_t* bytes) { std::ranges::copy(message, bytes); },
      std::move(payload));
}

std::size_t FrameConnection::get_unsent_bytes() const {
  return early_frames_.size() + stream_->get_unsent_bytes();
}

void FrameConnection::handle_unit(Buffer unit) {
  Result<std::optional<DecodedFrame>> result = std::nullopt;
  if (has_peer_hello_) {
    result = decoder_.consume_unit(std::move(unit));
  } else if (Status status = handle_hello(unit); !status.ok()) {
    result = std::move(status);
  }
  if (!result.ok()) {
    spdlog::warn("dropped the connection with {} at {}: {}", format_identity(peer_),
                 stream_->get_peer_address(), get_message(result.status()));
    return close(result.status());
  }
  stream_->set_read_size(decoder_.get_read_size());
  std::optional<DecodedFrame>& frame = *result;
  if (!frame) return;
  const std::shared_ptr<ConnectionHandlers> handlers = handlers_;
  if (handlers && handlers->on_frame) {
    handlers->on_frame({frame->message.as_span(), std::move(frame->payload)});
  }
}

Status FrameConnection::handle_hello(const Buffer& bytes) {
  BULKHEAD_ASSIGN_OR_RETURN(peer_hello, decode_hello(bytes.as_span().first<kHelloSize>()));
  BULKHEAD_RETURN_IF_ERROR(negotiate_version(hello_, peer_hello).status());
  if (hello_.allows_plaintext && peer_hello.allows_plaintext) {
    BULKHEAD_RETURN_IF_ERROR(stream_->disable_encryption());
  }
  has_peer_hello_ = true;
  hello_timer_.stop();
  for (const Buffer& slice : early_frames_.get_slices()) stream_->write(slice);
  early_frames_ = {};
  return {};
}

void FrameConnection::close(const Status& status) {
  // A peer that is refused for its version needs this end's hello to tell why.
  if (!has_peer_hello_) stream_->send_last_bytes();
  stream_->abort();
  hello_timer_.stop();
  failure_timer_.stop();
  const std::shared_ptr<ConnectionHandlers> handlers = std::move(handlers_);
  if (handlers && handlers->on_closed) handlers->on_closed(status);
}

}  // namespace bulkhead
