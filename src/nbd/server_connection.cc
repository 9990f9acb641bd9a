#include "nbd/server_connection.h"

#include <spdlog/spdlog.h>

#include <array>

#include "client/request_completion.h"
#include "common/check.h"
#include "front_end/request_size.h"
#include "front_end/volume_server.h"
#include "nbd/saved_request.h"
#include "protocol/error.h"

namespace bulkhead::nbd {
namespace {

constexpr std::size_t kMaxErrorMessageSize = 256;
// Only frees connection slots and memory, and splits blocked requests. The order of requests does
// not depend on it.
constexpr Duration kPeerCheckInterval = std::chrono::milliseconds(100);
// The library describes at most 1 GiB at once, in at most 4,096 extents.
constexpr std::uint64_t kMaxBlockStatusSize = 32 * kKiB;
// qemu-img asks for one extent after another, each time with the longest range.
constexpr std::uint64_t kMinExtentSearchLength = kMiB;
constexpr std::uint64_t kExtentSearchFactor = 8;
constexpr std::size_t kMaxUnsentHandshakeSize = 16 * kKiB;
// A small payload may keep a whole receive buffer alive, so it is copied once writes pile up.
constexpr std::uint64_t kMaxCopiedPayloadSize = 32 * kKiB;
constexpr std::uint64_t kMaxUncopiedBacklog = kMiB;

std::uint64_t get_buffered_size(const Request& request) {
  if (request.command == Command::kBlockStatus) return kMaxBlockStatusSize;
  const bool has_data = request.command == Command::kRead || request.command == Command::kWrite;
  return has_data && request.range.length <= kMaxPayloadSize ? request.range.length : 0;
}

std::size_t count_pieces(const Request& request) {
  const bool has_data = request.command == Command::kRead || request.command == Command::kWrite;
  return has_data ? count_io_pieces({request.range.offset, get_buffered_size(request)}) : 1;
}

std::uint64_t get_reserved_size(const Request& request) {
  if (request.is_write() && request.command != Command::kWrite) {
    return get_zeroing_memory_size(request.range);
  }
  return get_buffered_size(request) + count_pieces(request) * kRequestOverhead;
}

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

ServerConnection::ServerConnection(VolumeServer& server, std::unique_ptr<Stream> stream,
                                   std::vector<std::string> export_names)
    : FrontEndConnection(server),
      stream_(std::move(stream)),
      negotiation_(std::move(export_names)),
      peer_check_timer_(server.get_runtime()) {
  stream_->set_handlers({.on_data = [this](Buffer bytes) { handle_data(std::move(bytes)); },
                         .on_drained = [this] { advance(); },
                         .on_end_of_input = [this] { drain(); },
                         .on_closed = [this](const Status&) { close(); }});
  stream_->set_read_size(parser_.get_read_size());
  set_paused(true);
}

void ServerConnection::start() {
  if (state_ != State::kNew) return;
  state_ = State::kServing;
  output_ = Negotiation::make_greeting();
  flush_output();
  advance();
}

void ServerConnection::drain() {
  if (state_ >= State::kDraining) return;
  state_ = State::kDraining;
  drop_next_request();
  set_paused(true);
  close_if_peer_closed();
  advance();
}

void ServerConnection::split_blocked_request() {
  if (awaited_account_ == nullptr || is_suspending_ || is_splitting_) return;
  // The volume's other requests may be stalled too, so their memory need not return.
  if (awaited_account_->get_used_size() > MemoryAccount::kGuaranteedSize) return;
  const Request& request = *next_request_;
  if (request.command != Command::kRead && parser_.find_incomplete_write() == nullptr) return;
  // The data of the other reads would wait behind the reply, in the memory that its pieces need.
  if (needs_single_reply(request) && has_pending_read()) return;
  std::exchange(awaited_account_, nullptr)->cancel_wait(*this);
  is_splitting_ = true;
  checked_length_ = 0;
  piece_status_.Update(check_request_range(request.range, volume_.get_size()));
  advance();
}

void ServerConnection::handle_close() {
  state_ = State::kClosed;
  drop_next_request();
  set_paused(true);
}

void ServerConnection::pause_for_suspension() {
  is_suspending_ = true;
  set_paused(true);
}

void ServerConnection::prepare_suspension(PayloadWriter& payloads) const {
  for (const Buffer& output : stream_->list_unsent_buffers()) payloads.add_payload(output);
}

void ServerConnection::save_state(PayloadWriter& payloads, SaveCallback on_saved) {
  BULKHEAD_CHECK(is_suspending_ && pending_count_ == 0, "pending_count={}", pending_count_);
  pb::SavedConnection saved;
  if (state_ == State::kServing) saved.set_state(pb::SavedConnection::SERVING);
  if (state_ > State::kServing) saved.set_state(pb::SavedConnection::DRAINING);
  negotiation_.save_state(saved);
  *saved.mutable_parser() = parser_.save_state();
  for (const auto& [request, is_repeatable] : cancelled_requests_) {
    pb::SavedRequest& entry = *saved.add_unanswered_requests() = save_request(request);
    if (request.is_piece) saved.set_is_piece_pending(true);
    if (is_repeatable) *entry.mutable_repeatable_payload() = payloads.add_payload(request.payload);
  }
  saved.set_is_read_header_sent(is_read_header_sent_);
  saved.set_needs_last_chunk(needs_last_chunk_);
  saved.set_held_replies(held_replies_);
  if (!piece_status_.ok()) *saved.mutable_piece_error() = to_wire_error(piece_status_);
  if (next_request_) *saved.mutable_next_request() = save_request(*next_request_);
  drop_next_request();
  state_ = State::kClosed;
  stream_->release_socket([&payloads, saved = std::move(saved),
                           on_saved = std::move(on_saved)](ReleasedSocket socket) mutable {
    saved.set_input(std::move(socket.input));
    for (const Buffer& output : socket.output) *saved.add_output() = payloads.add_payload(output);
    std::vector<FileDescriptor> descriptors;
    descriptors.push_back(std::move(socket.descriptor));
    on_saved(std::move(saved), std::move(descriptors));
  });
}

void ServerConnection::restore_state(const pb::SavedConnection& saved,
                                     const PayloadReader& payloads) {
  if (saved.state() == pb::SavedConnection::SERVING) state_ = State::kServing;
  if (saved.state() == pb::SavedConnection::DRAINING) state_ = State::kDraining;
  negotiation_.restore_state(saved);
  parser_.restore_state(saved.parser());
  stream_->set_read_size(parser_.get_read_size());
  for (const pb::SavedPayload& output : saved.output()) flush_output(payloads.get_payload(output));
  if (const std::uint64_t size = output_position_; size > 0) {
    buffered_size_ += size;
    unsent_replies_.push_back(
        {output_position_, size, server_.get_account(/*is_write=*/false).grant(size)});
  }
  is_piece_pending_ = saved.is_piece_pending();
  is_read_header_sent_ = saved.is_read_header_sent();
  needs_last_chunk_ = saved.needs_last_chunk();
  held_replies_ = saved.held_replies();
  piece_status_ = to_status(saved.piece_error());
  for (const pb::SavedRequest& entry : saved.unanswered_requests()) {
    Request request = restore_request(entry);
    request.is_piece |= is_piece_pending_ && saved.unanswered_requests_size() == 1;
    request.payload = payloads.get_payload(entry.repeatable_payload());
    restore_unanswered_request(request, entry.has_repeatable_payload());
  }
  if (saved.has_next_request()) next_request_ = restore_request(saved.next_request());
}

auto ServerConnection::make_write_callback(const Request& request, MemoryReservation memory) {
  return [this, request, memory = std::move(memory)](const Status& status,
                                                     bool is_repeatable) mutable {
    --pending_count_;
    if (is_suspending_ && is_repeatable) {
      cancelled_requests_.push_back({request, /*is_repeatable=*/true});
    } else {
      send_status(request, status);
    }
    finish_request(request, std::move(memory), /*has_buffered_reply=*/false);
    advance();
  };
}

void ServerConnection::restore_unanswered_request(const Request& request, bool is_repeatable) {
  MemoryReservation memory = get_account(request).grant(get_reserved_size(request));
  buffered_size_ += get_buffered_size(request);
  ++pending_count_;
  if (request.command == Command::kRead) return start_read(request, std::move(memory));
  if (!request.is_write()) return start_block_status(request, std::move(memory));
  restore_write(request.range, request.payload, is_repeatable,
                make_write_callback(request, std::move(memory)));
}

void ServerConnection::handle_data(Buffer bytes) {
  if (bytes.size() < parser_.get_read_size()) {
    Request piece = parser_.consume_piece(std::move(bytes));
    stream_->set_read_size(parser_.get_read_size());
    return start_piece(std::move(piece));
  }
  ClientMessage message = parser_.consume(std::move(bytes));
  if (auto* request = std::get_if<Request>(&message)) {
    if (request->command == Command::kDisconnect) return drain();
    next_request_ = std::move(*request);
  } else if (const Request* write = parser_.find_incomplete_write()) {
    next_request_ = *write;
  } else if (const auto* option = std::get_if<Option>(&message)) {
    handle_option(*option);
  } else if (const auto* flags = std::get_if<ClientFlags>(&message)) {
    negotiation_.handle_client_flags(*flags);
  } else if (const auto* error = std::get_if<FramingError>(&message)) {
    spdlog::warn("closing an NBD connection: {}", error->cause);
    drain();
  }
  stream_->set_read_size(parser_.get_read_size());
  advance();
}

void ServerConnection::handle_option(const Option& option) {
  negotiation_.set_read_only(volume_.is_read_only());
  const auto outcome = negotiation_.handle_option(option, volume_.get_size(), output_);
  flush_output();
  if (outcome == Negotiation::Outcome::kTransmit) parser_.start_transmission();
  if (outcome == Negotiation::Outcome::kClose) drain();
}

void ServerConnection::handle_reservation(MemoryReservation reservation) {
  awaited_account_ = nullptr;
  next_memory_.emplace(std::move(reservation));
  advance();
}

void ServerConnection::advance() {
  release_sent_replies();
  if (is_suspending_) return;
  if (state_ == State::kDraining && pending_count_ == 0) {
    state_ = State::kClosing;
    stream_->close_after_flush();
  }
  if (state_ != State::kServing) return;
  if (!next_request_) {
    // Only the replies to options have no reservation.
    return set_paused(unsent_replies_.empty() &&
                      stream_->get_unsent_bytes() > kMaxUnsentHandshakeSize);
  }
  // No other reply may be sent between a read's header and the end of its data.
  const bool is_reply_incomplete = is_read_header_sent_ && has_pending_read();
  if (is_piece_pending_ || is_reply_incomplete) return set_paused(true);
  if (is_splitting_ && count_pieces(*next_request_) > 1) return advance_split_request();
  set_paused(!reserve_memory(*next_request_));
  if (is_paused_ || parser_.find_incomplete_write() != nullptr) return;
  Request request = *std::move(next_request_);
  MemoryReservation memory = *std::move(next_memory_);
  drop_next_request();
  is_splitting_ = false;
  start_request(std::move(request), std::move(memory));
}

// A simple reply states success before its data. Such a read therefore has two passes: the first
// discards the data and only looks for an error, and the second follows the header. A single data
// chunk is followed by a chunk with the status.
void ServerConnection::advance_split_request() {
  Request piece = *next_request_;
  if (needs_single_reply(piece) && !is_read_header_sent_ && piece_status_.ok()) {
    needs_last_chunk_ = negotiation_.has_structured_replies();
    if (!needs_last_chunk_ && checked_length_ < piece.range.length) {
      piece.range = get_first_io_piece(
          {piece.range.offset + checked_length_, piece.range.length - checked_length_});
      if (!reserve_memory(piece)) return set_paused(true);
      checked_length_ += piece.range.length;
      return submit_piece(std::move(piece));
    }
    append_read_header(piece);
    flush_output();
    is_read_header_sent_ = true;
  }
  piece.range = get_first_io_piece(piece.range);
  if (!reserve_memory(piece)) return set_paused(true);
  if (piece.command == Command::kRead) return start_piece(std::move(piece));
  stream_->set_read_size(piece.range.length);
  set_paused(false);
}

void ServerConnection::start_piece(Request piece) {
  next_request_->range = {piece.range.get_end(), next_request_->range.length - piece.range.length};
  submit_piece(std::move(piece));
}

void ServerConnection::submit_piece(Request piece) {
  MemoryReservation memory = *std::move(next_memory_);
  next_memory_.reset();
  is_piece_pending_ = piece.is_piece = true;
  start_request(std::move(piece), std::move(memory));
  advance();
}

void ServerConnection::release_sent_replies() {
  if (unsent_replies_.empty()) return;
  const std::uint64_t sent_position = output_position_ - stream_->get_unsent_bytes();
  while (!unsent_replies_.empty() && unsent_replies_.front().end_position <= sent_position) {
    buffered_size_ -= unsent_replies_.front().buffered_size;
    unsent_replies_.pop_front();
  }
}

// Returns whether next_memory_ is set.
bool ServerConnection::reserve_memory(const Request& request) {
  if (next_memory_) return true;
  const std::uint64_t size = get_buffered_size(request);
  if (awaited_account_ != nullptr || pending_count_ + unsent_replies_.size() >= kMaxRequestCount ||
      buffered_size_ + size > kMaxBufferedSize) {
    return false;
  }
  MemoryAccount& account = get_account(request);
  if (auto reservation = account.reserve(get_reserved_size(request), *this)) {
    next_memory_.emplace(*std::move(reservation));
    return true;
  }
  awaited_account_ = &account;
  return false;
}

bool ServerConnection::needs_single_reply(const Request& request) const {
  return request.command == Command::kRead &&
         (!negotiation_.has_structured_replies() || (request.flags & kCommandDontFragment) != 0);
}

void ServerConnection::drop_next_request() {
  if (awaited_account_ != nullptr) std::exchange(awaited_account_, nullptr)->cancel_wait(*this);
  next_request_.reset();
  next_memory_.reset();
}

void ServerConnection::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  if (!is_paused) return stream_->resume_reading();
  stream_->pause_reading();
  schedule_peer_check();
}

void ServerConnection::schedule_peer_check() {
  if (peer_check_timer_.is_pending()) return;
  peer_check_timer_.start(kPeerCheckInterval, [this] {
    if (!is_paused_ || is_closed()) return;
    close_if_peer_closed();
    split_blocked_request();
    schedule_peer_check();
  });
}

MemoryAccount& ServerConnection::get_account(const Request& request) const {
  return server_.get_account(request.is_write());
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

void ServerConnection::start_request(Request request, MemoryReservation memory) {
  buffered_size_ += get_buffered_size(request);
  const Status status =
      piece_status_.ok() ? check_request(request) : std::exchange(piece_status_, {});
  // Every answered write is already durable, so a flush has nothing to wait for.
  if (!status.ok() || request.command == Command::kFlush) {
    send_status(request, status);
    return finish_request(request, std::move(memory), /*has_buffered_reply=*/false);
  }
  if (!order_request(request.range, request.is_write())) return;
  ++pending_count_;
  if (request.command == Command::kRead) return start_read(request, std::move(memory));
  if (request.is_write()) return start_write(std::move(request), std::move(memory));
  start_block_status(request, std::move(memory));
}

// A reservation in a callback lasts as long as the volume holds the request, even if the connection
// does not.
void ServerConnection::start_read(const Request& request, MemoryReservation memory) {
  const std::size_t piece_count = count_pieces(request);
  const auto read = pending_reads_.insert(
      pending_reads_.end(),
      {.request = request, .memory = std::move(memory), .missing_count = piece_count});
  read->pieces.resize(piece_count);
  ByteRange rest = request.range;
  for (Buffer& data : read->pieces) {
    const ByteRange piece = get_first_io_piece(rest);
    rest = {piece.get_end(), rest.length - piece.length};
    volume_.read(
        piece, scope_.wrap([this, read, &data, overhead = read->memory.split_off(kRequestOverhead)](
                               Result<Buffer> result) mutable {
          read->status.Update(result.status());
          if (result.ok()) data = *std::move(result);
          if (--read->missing_count > 0) return;
          --pending_count_;
          read->status.ok() ? send_data(read->request, {read->pieces.data(), read->pieces.size()})
                            : send_status(read->request, read->status);
          read->memory.merge(std::move(overhead));
          finish_request(read->request, std::move(read->memory), /*has_buffered_reply=*/true);
          pending_reads_.erase(read);
          advance();
        }));
  }
}

void ServerConnection::start_write(Request request, MemoryReservation memory) {
  if (request.command == Command::kWrite && request.payload.size() < kMaxCopiedPayloadSize &&
      get_account(request).get_used_size() > kMaxUncopiedBacklog) {
    request.payload = Buffer::copy_from(request.payload.as_span());
  }
  submit_write(request.range, request.payload, make_write_callback(request, std::move(memory)));
}

void ServerConnection::start_block_status(const Request& request, MemoryReservation memory) {
  ByteRange range = request.range;
  // The reply may describe less than was requested. The volume reports a range past its end.
  if ((request.flags & kCommandOneExtent) != 0 &&
      check_request_range(range, volume_.get_size()).ok()) {
    range.length = std::min(range.length, extent_search_length_);
  }
  volume_.get_block_status(range, scope_.wrap([this, request, memory = std::move(memory)](
                                                  const Result<BlockStatus>& status) mutable {
    --pending_count_;
    status.ok() ? send_extents(request, *status) : send_status(request, status.status());
    finish_request(request, std::move(memory), /*has_buffered_reply=*/true);
    advance();
  }));
}

void ServerConnection::finish_request(const Request& request, MemoryReservation memory,
                                      bool has_buffered_reply) {
  if (request.is_piece) is_piece_pending_ = false;
  const std::uint64_t reply_size = has_buffered_reply ? get_buffered_size(request) : 0;
  buffered_size_ -= get_buffered_size(request) - reply_size;
  memory.shrink_to(reply_size + kRequestOverhead);
  unsent_replies_.push_back({output_position_, reply_size, std::move(memory)});
}

void ServerConnection::send_status(const Request& request, const Status& status) {
  if (is_suspending_ && absl::IsCancelled(status)) return cancelled_requests_.push_back({request});
  if (is_read_header_sent_ && !request.is_write()) return send_read_failure(request, status);
  if (request.is_piece) return piece_status_.Update(status);
  append_status(request, status);
  if (is_read_header_sent_) held_replies_ += std::exchange(output_, {});
  flush_output();
}

// The read's reply has begun.
void ServerConnection::send_read_failure(const Request& request, const Status& status) {
  if (!needs_last_chunk_) {
    // The protocol has no other way to report it.
    spdlog::warn("closing an NBD connection: a read failed at offset {} after its reply began: {}",
                 request.range.offset, get_message(status));
    return drain();
  }
  static std::array<std::uint8_t, kMaxIoSize> zeros;
  for (std::uint64_t offset = 0; offset < request.range.length; offset += zeros.size()) {
    flush_output(Buffer({zeros.data(), [](std::uint8_t*) {}},
                        std::min(zeros.size(), request.range.length - offset)));
  }
  request.is_piece ? piece_status_.Update(status) : finish_single_reply(request, status);
}

void ServerConnection::finish_single_reply(const Request& request, const Status& status) {
  is_read_header_sent_ = false;
  if (std::exchange(needs_last_chunk_, false)) append_status(request, status);
  output_ += std::exchange(held_replies_, {});
  flush_output();
}

void ServerConnection::append_status(const Request& request, const Status& status) {
  const Command command = request.command;
  const ErrorCode code = to_error_code(command, status);
  const bool needs_chunk = negotiation_.has_structured_replies() &&
                           (command == Command::kRead || command == Command::kBlockStatus);
  if (!needs_chunk) {
    append_integers(output_, kSimpleReplyMagic, code, request.cookie);
  } else if (status.ok()) {
    append_chunk_header(ChunkType::kNone, request, 0);
  } else {
    const std::string message = get_message(status).substr(0, kMaxErrorMessageSize);
    const auto message_size = static_cast<std::uint16_t>(message.size());
    append_chunk_header(ChunkType::kError, request,
                        sizeof(code) + sizeof(message_size) + message_size);
    append_integers(output_, code, message_size);
    output_ += message;
  }
}

void ServerConnection::send_data(const Request& request, std::span<Buffer> pieces) {
  if (request.range.length == 0) return send_status(request, {});
  if (!is_read_header_sent_) {
    if (request.is_piece && needs_single_reply(request)) return;  // The first pass.
    append_read_header(request);
  }
  for (Buffer& piece : pieces) flush_output(std::move(piece));
  if (is_read_header_sent_ && !request.is_piece) finish_single_reply(request, {});
}

void ServerConnection::append_read_header(const Request& request) {
  if (negotiation_.has_structured_replies()) {
    append_chunk_header(ChunkType::kData, request,
                        sizeof(request.range.offset) + request.range.length);
    append_integers(output_, request.range.offset);
  } else {
    append_integers(output_, kSimpleReplyMagic, ErrorCode::kNone, request.cookie);
  }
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
  if ((request.flags & kCommandOneExtent) != 0) {
    const std::uint64_t next_length = kExtentSearchFactor * extents.front().length;
    extent_search_length_ =
        std::max(next_length, extents.size() > 1 ? kMinExtentSearchLength : extent_search_length_);
    extents.resize(1);
  }

  append_chunk_header(ChunkType::kBlockStatus, request,
                      sizeof(kAllocationContextId) + extents.size() * sizeof(Extent));
  append_integers(output_, kAllocationContextId);
  for (const Extent& extent : extents) append_integers(output_, extent.length, extent.flags);
  flush_output();
}

// Every reply is a single chunk, except that of a split read.
void ServerConnection::append_chunk_header(ChunkType type, const Request& request,
                                           std::size_t length) {
  const std::uint16_t flags = request.is_piece || needs_last_chunk_ ? 0 : kChunkDone;
  append_integers(output_, kStructuredReplyMagic, flags, type, request.cookie,
                  static_cast<std::uint32_t>(length));
}

void ServerConnection::flush_output(Buffer payload) {
  output_position_ += output_.size() + payload.size();
  if (!output_.empty()) stream_->write_copy(as_bytes(output_));
  if (!payload.empty()) stream_->write(std::move(payload));
  output_.clear();
}

}  // namespace bulkhead::nbd
