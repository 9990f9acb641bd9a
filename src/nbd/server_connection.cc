#include "nbd/server_connection.h"

#include <spdlog/spdlog.h>

namespace bulkhead::nbd {
namespace {

constexpr std::size_t kMaxErrorMessageSize = 256;

ErrorCode to_error_code(Command command, const Status& status) {
  switch (status.code()) {
    case StatusCode::kOk:
      return ErrorCode::kNone;
    case StatusCode::kInvalidArgument:
      return ErrorCode::kInvalid;
    case StatusCode::kOutOfRange:
      return command == Command::kWrite || command == Command::kWriteZeroes ? ErrorCode::kNoSpace
                                                                            : ErrorCode::kInvalid;
    case StatusCode::kPermissionDenied:
      return ErrorCode::kPermission;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

ServerConnection::ServerConnection(std::unique_ptr<Stream> stream, AttachedVolume& volume,
                                   std::vector<std::string> export_names, Callback on_finished)
    : stream_(std::move(stream)),
      volume_(volume),
      on_finished_(std::move(on_finished)),
      negotiation_(std::move(export_names)) {
  stream_->set_handlers({.on_data = [this](Buffer bytes) { handle_data(std::move(bytes)); },
                         .on_drained = [this] { resume_reading_if_able(); },
                         .on_end_of_input = [this] { drain(); },
                         .on_closed = [this](const Status&) { handle_closed(); }});
  stream_->set_read_size(parser_.get_read_size());
  stream_->pause_reading();
}

void ServerConnection::start() {
  if (state_ != State::kNew) return;
  state_ = State::kServing;
  output_ = Negotiation::make_greeting();
  flush_output();
  stream_->resume_reading();
}

void ServerConnection::drain() {
  if (state_ >= State::kClosing) return;
  state_ = State::kDraining;
  stream_->pause_reading();
  if (request_count_ > 0) return;
  state_ = State::kClosing;
  stream_->close_after_flush();
}

void ServerConnection::handle_closed() {
  state_ = State::kClosed;
  if (request_count_ == 0) std::exchange(on_finished_, nullptr)();
}

bool ServerConnection::can_take_request() const {
  return state_ == State::kServing && request_count_ < kMaxRequestCount &&
         buffered_size_ + stream_->get_unsent_bytes() < kMaxBufferedSize;
}

// Call it only when a send has just shown that the client is still there. A client that died while
// reading was paused leaves writes in the socket, which must not land on those of its successor.
void ServerConnection::resume_reading_if_able() {
  if (can_take_request()) stream_->resume_reading();
}

void ServerConnection::handle_data(Buffer bytes) {
  ClientMessage message = parser_.consume(std::move(bytes));
  if (auto* request = std::get_if<Request>(&message)) {
    handle_request(*request);
  } else if (const auto* option = std::get_if<Option>(&message)) {
    handle_option(*option);
  } else if (const auto* flags = std::get_if<ClientFlags>(&message)) {
    negotiation_.handle_client_flags(*flags);
  } else if (const auto* error = std::get_if<FramingError>(&message)) {
    spdlog::warn("closing an NBD connection: {}", error->cause);
    drain();
  }
  stream_->set_read_size(parser_.get_read_size());
  if (state_ == State::kServing && !can_take_request()) stream_->pause_reading();
}

void ServerConnection::handle_option(const Option& option) {
  const auto outcome = negotiation_.handle_option(option, volume_.get_size(), output_);
  flush_output();
  if (outcome == Negotiation::Outcome::kTransmit) parser_.start_transmission();
  if (outcome == Negotiation::Outcome::kClose) drain();
}

void ServerConnection::handle_request(Request& request) {
  if (request.command == Command::kDisconnect) return drain();
  // Every answered write is already durable, so a flush has nothing to wait for.
  if (const Status status = check_request(request);
      !status.ok() || request.command == Command::kFlush) {
    return send_status(request.command, request.cookie, status);
  }
  if (request.command == Command::kRead) return start_read(request);
  if (request.command == Command::kBlockStatus) return start_block_status(request);
  start_write(request);
}

// The volume checks the range.
Status ServerConnection::check_request(const Request& request) const {
  unsigned allowed_flags = kCommandFua;
  switch (request.command) {
    case Command::kRead:
      if (negotiation_.has_structured_replies()) allowed_flags |= kCommandDontFragment;
      [[fallthrough]];
    case Command::kWrite:
      if (request.range.length > kMaxPayloadSize) {
        return make_error(StatusCode::kInvalidArgument, "length {} exceeds the maximum of {}",
                          request.range.length, kMaxPayloadSize);
      }
      break;
    case Command::kFlush:
    case Command::kTrim:
      break;
    case Command::kWriteZeroes:
      // Space is reserved for a volume's whole size, so a hole is as good as allocated zeros.
      allowed_flags |= kCommandNoHole | kCommandFastZero;
      break;
    case Command::kBlockStatus:
      if (!negotiation_.has_allocation_context()) {
        return absl::InvalidArgumentError("select the base:allocation context first");
      }
      allowed_flags |= kCommandOneExtent;
      break;
    default:
      return absl::InvalidArgumentError("unknown command");
  }
  if ((request.flags & ~allowed_flags) == 0) return {};
  return make_error(StatusCode::kInvalidArgument, "flags {:#x} are invalid for this command",
                    request.flags);
}

void ServerConnection::start_read(const Request& request) {
  begin_request(request.range.length);
  volume_.read(request.range,
               [this, cookie = request.cookie, range = request.range](Result<Buffer> data) {
                 if (data.ok()) {
                   send_data(cookie, range.offset, *std::move(data));
                 } else {
                   send_status(Command::kRead, cookie, data.status());
                 }
                 end_request(range.length);
               });
}

void ServerConnection::start_write(Request& request) {
  const auto size = static_cast<std::uint32_t>(request.payload.size());
  begin_request(size);
  auto on_done = [this, cookie = request.cookie, size,
                  command = request.command](const Status& status) {
    send_status(command, cookie, status);
    end_request(size);
  };
  if (request.command == Command::kWrite) {
    volume_.write(request.range.offset, std::move(request.payload), on_done);
  } else {
    volume_.write_zeros(request.range, on_done);
  }
}

void ServerConnection::start_block_status(const Request& request) {
  begin_request(0);
  volume_.get_block_status(request.range, [this, request](const Result<BlockStatus>& status) {
    if (status.ok()) {
      send_extents(request, *status);
    } else {
      send_status(request.command, request.cookie, status.status());
    }
    end_request(0);
  });
}

void ServerConnection::begin_request(std::uint64_t buffered_size) {
  ++request_count_;
  buffered_size_ += buffered_size;
}

// May destroy the connection.
void ServerConnection::end_request(std::uint64_t buffered_size) {
  --request_count_;
  buffered_size_ -= buffered_size;
  if (state_ == State::kClosed) return handle_closed();
  if (state_ == State::kDraining) drain();
}

void ServerConnection::send_status(Command command, std::uint64_t cookie, const Status& status) {
  const ErrorCode code = to_error_code(command, status);
  const bool needs_chunk = negotiation_.has_structured_replies() &&
                           (command == Command::kRead || command == Command::kBlockStatus);
  if (!needs_chunk) {
    append_integers(output_, kSimpleReplyMagic, code, cookie);
  } else if (status.ok()) {
    append_chunk_header(ChunkType::kNone, cookie, 0);
  } else {
    const std::string message = get_message(status).substr(0, kMaxErrorMessageSize);
    const auto message_size = static_cast<std::uint16_t>(message.size());
    append_chunk_header(ChunkType::kError, cookie,
                        sizeof(code) + sizeof(message_size) + message_size);
    append_integers(output_, code, message_size);
    output_ += message;
  }
  flush_output();
}

void ServerConnection::send_data(std::uint64_t cookie, std::uint64_t offset, Buffer data) {
  if (data.empty()) return send_status(Command::kRead, cookie, {});
  if (negotiation_.has_structured_replies()) {
    append_chunk_header(ChunkType::kData, cookie, sizeof(offset) + data.size());
    append_integers(output_, offset);
  } else {
    append_integers(output_, kSimpleReplyMagic, ErrorCode::kNone, cookie);
  }
  flush_output(std::move(data));
}

void ServerConnection::send_extents(const Request& request, const BlockStatus& status) {
  struct Extent {
    std::uint32_t length;
    std::uint32_t flags;
  };
  std::vector<Extent> extents;
  std::uint64_t position = request.range.offset;
  const auto extend_to = [&](std::uint64_t end, std::uint32_t flags) {
    if (end <= position) return;
    if (extents.empty() || extents.back().flags != flags) extents.push_back({0, flags});
    extents.back().length += static_cast<std::uint32_t>(end - std::exchange(position, end));
  };
  for (const ByteRange& range : status.data_ranges) {
    extend_to(range.offset, kExtentHoleAndZero);
    extend_to(range.get_end(), 0);
  }
  extend_to(request.range.offset + status.described_length, kExtentHoleAndZero);
  if ((request.flags & kCommandOneExtent) != 0) extents.resize(1);

  append_chunk_header(ChunkType::kBlockStatus, request.cookie,
                      sizeof(kAllocationContextId) + extents.size() * sizeof(Extent));
  append_integers(output_, kAllocationContextId);
  for (const Extent& extent : extents) append_integers(output_, extent.length, extent.flags);
  flush_output();
}

// Every reply is a single chunk.
void ServerConnection::append_chunk_header(ChunkType type, std::uint64_t cookie,
                                           std::size_t length) {
  append_integers(output_, kStructuredReplyMagic, kChunkDone, type, cookie,
                  static_cast<std::uint32_t>(length));
}

void ServerConnection::flush_output(Buffer payload) {
  if (state_ != State::kClosed) {
    if (!output_.empty()) stream_->write_copy(as_bytes(output_));
    if (!payload.empty()) stream_->write(std::move(payload));
  }
  output_.clear();
}

}  // namespace bulkhead::nbd
