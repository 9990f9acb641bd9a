#include "transport/relay_stream.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {
namespace {

// Short, because the sender reserves bandwidth for unacknowledged bytes.
constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(10);
constexpr std::uint64_t kMaxDelayedAcknowledgementSize = 32 * kKiB;

}  // namespace

RelayStream::RelayStream(Runtime& runtime, RelayScheduler& scheduler,
                         const CipherFactory& create_cipher, Options options)
    : scheduler_(scheduler),
      options_(std::move(options)),
      cipher_(
          create_cipher({.is_initiator = options_.is_initiator,
                         .address = options_.address,
                         .on_ciphertext = std::bind_front(&SendQueue::append_copy, &ciphertext_)})),
      input_timer_(runtime),
      acknowledgement_timer_(runtime) {
  schedule_input();  // Starts the handshake.
}

RelayStream::~RelayStream() { end_stream(); }

void RelayStream::end_stream() {
  scope_.cancel();
  input_timer_.stop();
  acknowledgement_timer_.stop();
  const std::deque<std::size_t> sizes = std::exchange(unacknowledged_piece_sizes_, {});
  for (const std::size_t size : sizes) scheduler_.abandon_piece(size);
  if (auto on_ended = std::exchange(options_.on_ended, nullptr)) on_ended(!sizes.empty());
}

void RelayStream::fail(const Status& status) {
  end_stream();
  const std::shared_ptr<ConnectionHandlers> handlers = std::move(handlers_);
  if (handlers && handlers->on_closed) handlers->on_closed(status);
}

void RelayStream::set_handlers(ConnectionHandlers handlers) {
  handlers_ = std::make_shared<ConnectionHandlers>(std::move(handlers));
}

void RelayStream::handle_message(const pb::Relay& message, Buffer payload) {
  if (message.has_consumed_bytes()) {
    acknowledge_pieces(message.consumed_bytes());
    return request_turn();
  }
  if (!message.has_data()) return fail(absl::UnavailableError("the client closed the stream"));
  received_bytes_ += payload.size();
  if (received_bytes_ - reported_bytes_ > kWindowSize) {
    return fail(make_error(StatusCode::kResourceExhausted,
                           "{} unacknowledged bytes exceed the window of {}",
                           received_bytes_ - reported_bytes_, kWindowSize));
  }
  if (payload.empty()) return;
  // A slice would pin its whole receive buffer while it waits.
  input_.push_back(is_paused_ ? Buffer::copy_from(payload.as_span()) : std::move(payload));
  process_input();
}

void RelayStream::resume_reading() {
  if (std::exchange(is_paused_, false)) schedule_input();
}

void RelayStream::schedule_input() {
  if (options_.on_ended) input_timer_.start(Duration::zero(), [this] { process_input(); });
}

void RelayStream::process_input() {
  bool is_open = true;
  auto check_open = scope_.wrap([&is_open] { is_open = true; });
  while (!is_paused_) {
    Result<std::optional<DecodedFrame>> result = read_frame();
    if (!result.ok()) return fail(result.status());
    std::optional<DecodedFrame>& frame = *result;
    if (!frame) break;
    framed_bytes_ = consumed_bytes_;
    const std::shared_ptr<ConnectionHandlers> handlers = handlers_;
    handlers->on_frame({frame->message.as_span(), std::move(frame->payload)});
    is_open = false;
    check_open();
    if (!is_open) return;
  }
  schedule_acknowledgement();
  request_turn();
}

Result<std::optional<DecodedFrame>> RelayStream::read_frame() {
  while (true) {
    // The cipher may hold plaintext of a record that it has consumed already.
    Buffer no_input;
    Buffer& input = input_.empty() ? no_input : input_.front();
    const std::size_t input_size = input.size();
    BULKHEAD_ASSIGN_OR_RETURN(has_progressed, decrypt_input(input));
    consumed_bytes_ += input_size - input.size();
    if (!input_.empty() && input.empty()) input_.pop_front();
    if (!has_progressed && input_.empty()) return std::nullopt;
    if (unit_.empty() || unit_fill_size_ < unit_.size()) continue;
    unit_fill_size_ = 0;
    BULKHEAD_ASSIGN_OR_RETURN(frame, decoder_.consume_unit(std::exchange(unit_, {})));
    if (frame) return frame;
  }
}

Result<bool> RelayStream::decrypt_input(Buffer& input) {
  if (!is_authenticated_) {
    BULKHEAD_ASSIGN_OR_RETURN(is_complete, cipher_->continue_handshake(input));
    is_authenticated_ = is_complete;
    return is_complete;
  }
  if (unit_.empty()) unit_ = Buffer::allocate(decoder_.get_read_size());
  BULKHEAD_ASSIGN_OR_RETURN(size,
                            cipher_->decrypt(input, unit_.as_span().subspan(unit_fill_size_)));
  unit_fill_size_ += size;
  return size > 0;
}

// A piece that ends inside a frame may have filled the sender's window.
void RelayStream::schedule_acknowledgement() {
  if (consumed_bytes_ == reported_bytes_) return;
  if (consumed_bytes_ > framed_bytes_ ||
      consumed_bytes_ - reported_bytes_ >= kMaxDelayedAcknowledgementSize) {
    return send_acknowledgement();
  }
  if (!acknowledgement_timer_.is_pending()) {
    acknowledgement_timer_.start(kAcknowledgementDelay, [this] { send_acknowledgement(); });
  }
}

// The peer has charged this message together with its piece.
void RelayStream::send_acknowledgement() {
  acknowledgement_timer_.stop();
  reported_bytes_ = consumed_bytes_;
  pb::Relay message;
  message.set_consumed_bytes(consumed_bytes_);
  options_.send_to_client(std::move(message), {});
}

void RelayStream::acknowledge_pieces(std::uint64_t byte_count) {
  std::deque<std::size_t>& sizes = unacknowledged_piece_sizes_;
  for (; !sizes.empty() && acknowledged_bytes_ + sizes.front() <= byte_count; sizes.pop_front()) {
    acknowledged_bytes_ += sizes.front();
    scheduler_.end_piece(sizes.front());
  }
}

void RelayStream::send(const google::protobuf::MessageLite& message, Buffer payload) {
  const std::size_t message_size = message.ByteSizeLong();
  BULKHEAD_CHECK(check_frame_sizes(message_size, payload.size()).ok(),
                 "message_size={} payload_size={}", message_size, payload.size());
  const std::span<std::uint8_t> bytes =
      plaintext_.append_uninitialized(kFrameHeaderSize + message_size);
  encode_frame_header(message_size, payload.size(), bytes.first<kFrameHeaderSize>());
  message.SerializeWithCachedSizesToArray(bytes.data() + kFrameHeaderSize);
  plaintext_.append(std::move(payload));
  request_turn();
}

void RelayStream::request_turn() {
  const bool has_output = !ciphertext_.empty() || (is_authenticated_ && !plaintext_.empty());
  if (!options_.on_ended || is_awaiting_turn_ || !has_output ||
      sent_bytes_ - acknowledged_bytes_ > std::min(kWindowSize - 1, scheduler_.get_window_size())) {
    return;
  }
  is_awaiting_turn_ = true;
  scheduler_.request_turn(scope_.wrap([this](std::size_t max_size) { send_piece(max_size); }));
}

// Frames are encrypted only now, so that one that waits shares its payload with the log.
void RelayStream::send_piece(std::size_t max_size) {
  is_awaiting_turn_ = false;
  max_size = std::min(max_size, kWindowSize - (sent_bytes_ - acknowledged_bytes_));
  while (is_authenticated_ && !plaintext_.empty() && ciphertext_.size() < max_size) {
    const std::span<const std::uint8_t> slice = plaintext_.get_slices().front().as_span();
    const std::size_t size = std::min(slice.size(), max_size);
    if (Status status = cipher_->encrypt(slice.first(size)); !status.ok()) return fail(status);
    plaintext_.remove_prefix(size);
  }
  Buffer piece = Buffer::allocate(std::min(max_size, ciphertext_.size()));
  for (std::size_t offset = 0; offset < piece.size();) {
    const Buffer& slice = ciphertext_.get_slices().front();
    const std::size_t size = std::min(slice.size(), piece.size() - offset);
    std::copy_n(slice.data(), size, piece.data() + offset);
    ciphertext_.remove_prefix(size);
    offset += size;
  }
  sent_bytes_ += piece.size();
  unacknowledged_piece_sizes_.push_back(piece.size());
  scheduler_.begin_piece(piece.size());
  if (acknowledgement_timer_.is_pending()) send_acknowledgement();  // They share a packet.
  pb::Relay message;
  message.set_data(true);
  options_.send_to_client(std::move(message), std::move(piece));
  request_turn();
}

}  // namespace bulkhead
