#include "protocol/fragmenting_connection.h"

#include <google/protobuf/empty.pb.h>

#include <utility>

#include "common/check.h"

namespace bulkhead {

FragmentingConnection::FragmentingConnection(std::unique_ptr<Connection> connection,
                                             Callback on_progress)
    : connection_(std::move(connection)), on_progress_(std::move(on_progress)) {
  connection_->set_handlers({.on_frame = [this](Frame frame) { handle_frame(std::move(frame)); },
                             .on_closed = [this](const Status& status) { handle_closed(status); }});
}

void FragmentingConnection::set_handlers(ConnectionHandlers handlers) {
  handlers_ = std::make_shared<ConnectionHandlers>(std::move(handlers));
}

void FragmentingConnection::send(const google::protobuf::MessageLite& message, Buffer payload) {
  BULKHEAD_CHECK(payload.empty(), "payload size={}", payload.size());
  const std::size_t size = message.ByteSizeLong();
  if (size <= kMaxMessageSize || size > kMaxFragmentedMessageSize)
    return connection_->send(message);
  const Buffer bytes = Buffer::allocate(size);
  message.SerializeWithCachedSizesToArray(bytes.data());
  for (std::size_t offset = 0; offset < size; offset += kMaxPayloadSize) {
    connection_->send(google::protobuf::Empty(),
                      bytes.slice(offset, std::min(kMaxPayloadSize, size - offset)));
  }
  connection_->send(google::protobuf::Empty());
}

void FragmentingConnection::handle_frame(Frame frame) {
  const std::shared_ptr<ConnectionHandlers> handlers = handlers_;
  if (!handlers) return;
  if (!frame.message.empty()) return handlers->on_frame(std::move(frame));
  if (frame.payload.empty() && !received_fragments_.empty()) {
    const std::string bytes = std::exchange(received_fragments_, {});
    return handlers->on_frame(
        {.message = {reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()}});
  }
  if (received_fragments_.size() + frame.payload.size() > kMaxFragmentedMessageSize) {
    return handle_closed(make_error(StatusCode::kInvalidArgument,
                                    "a fragmented message exceeds the limit of {} bytes",
                                    kMaxFragmentedMessageSize));
  }
  if (!frame.payload.empty()) {
    received_fragments_ += frame.payload.as_string_view();
    connection_->send(google::protobuf::Empty());
  }
  if (on_progress_) on_progress_();
}

void FragmentingConnection::handle_closed(const Status& status) {
  if (const auto handlers = std::move(handlers_)) handlers->on_closed(status);
}

}  // namespace bulkhead
