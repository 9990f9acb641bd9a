#include "io/socket_stream.h"

#include <poll.h>

#include <algorithm>

#include "common/check.h"
#include "io/tcp_counters.h"
#include "security/tls_session.h"

namespace bulkhead {
namespace {

// Smaller writes are copied, which costs less than a slice or a TLS record of their own.
constexpr std::size_t kMinSharedWriteSize = kKiB;
constexpr std::size_t kMinSharedTlsWriteSize = TlsSession::kMaxRecordSize;
// A unit that lacks at least this much bypasses the ring's small buffers. Plaintext is received in
// place, and ciphertext in a larger buffer, which takes fewer system calls and acknowledgements.
constexpr std::size_t kMinDirectReceiveSize = 32 * kKiB;
constexpr std::size_t kCiphertextReceiveSize = 256 * kKiB;
constexpr std::size_t kMaxSendSliceCount = 256;
// The kernel copies an iteration's sends one by one. Those without a block go first, because many
// requests may wait for a confirmation or an acknowledgement (journal/confirmation-latency.md).
constexpr std::size_t kMaxPrioritySendSize = 2 * kKiB;
// Encryption runs only this far ahead of the socket, so the peer starts decrypting early.
constexpr std::size_t kMaxCiphertextBacklog = 256 * kKiB;
// With this much left to encrypt, a kernel thread sends while the loop encrypts the next part.
constexpr std::size_t kMinParallelSendBacklog = 512 * kKiB;
// TLS adds less than one byte to this many in full records.
constexpr std::size_t kTlsOverheadDivisor = 512;
constexpr std::size_t kRateSampleSize = 16 * kMiB;
// Closing with unread input resets the connection, which may destroy the last response. So an
// orderly close first discards input until the peer closes too, for at most this long.
constexpr Duration kLingerTimeout = std::chrono::seconds(2);

// The kernel cancels the operations of a thread that exits, and the loop may resume on another.
bool is_retryable(int result) {
  return result == -EINTR || result == -EAGAIN || result == -ECANCELED;
}

}  // namespace

SocketStream::SocketStream(EventLoop& loop)
    : loop_(loop), timeout_timer_(loop), resume_timer_(loop) {}

SocketStream::~SocketStream() = default;

template <typename Handler, typename... Arguments>
void SocketStream::notify(Handler StreamHandlers::*handler, Arguments&&... arguments) {
  const std::shared_ptr<StreamHandlers> handlers = handlers_;  // The callback may drop them.
  if (handlers && (*handlers).*handler)
    ((*handlers).*handler)(std::forward<Arguments>(arguments)...);
}

void SocketStream::set_handlers(StreamHandlers handlers) {
  handlers_ = std::make_shared<StreamHandlers>(std::move(handlers));
}

// Connecting

void SocketStream::connect(const StreamConnectOptions& options) {
  peer_address_ = options.address;
  sends_fin_on_exit_ = options.sends_fin_on_exit;
  if (options.role) expected_peer_ = Identity{*options.role, options.zone, ""};
  if (options.tls) create_tls_session(*options.tls);
  connector_ = std::make_shared<Connector>(
      loop_, options.address, [this, options](Result<ConnectedSocket> socket) {
        const auto self = shared_from_this();
        connector_.reset();
        if (!socket.ok()) return close(socket.status());
        if (tls_) {
          const Result<HostPort> address = parse_host_port(peer_address_);
          if (options.verify_host && !address.ok()) return close(address.status());
          tls_->start_as_client(options.session_key.empty() ? peer_address_ : options.session_key,
                                options.verify_host ? address->host : "");
        }
        adopt_socket(*std::move(socket), options.handshake_timeout);
        tls_ ? schedule_handshake_step() : finish_connecting();
      });
  connector_->start(options.timeout);
}

void SocketStream::accept(ConnectedSocket socket, const StreamListenOptions& options,
                          std::shared_ptr<void> admission) {
  admission_ = std::move(admission);
  is_accepted_ = true;
  peer_address_ = socket.peer.format();
  if (options.tls) {
    create_tls_session(*options.tls);
    tls_->start_as_server(options.address, options.require_client_certificate);
  }
  adopt_socket(std::move(socket), options.handshake_timeout);
  start_receive();
}

void SocketStream::adopt(FileDescriptor socket, std::string_view input,
                         std::shared_ptr<void> admission) {
  admission_ = std::move(admission);
  is_accepted_ = true;
  ConnectedSocket connected;
  ::getpeername(socket.get(), connected.peer.get(), &connected.peer.size);
  connected.descriptor = std::move(socket);
  peer_address_ = connected.peer.format();
  adopt_socket(std::move(connected), {});
  if (!input.empty()) received_ = Buffer::copy_from(input);
  is_paused_ = true;
  resume_reading();
}

void SocketStream::create_tls_session(const TlsContext& context) {
  tls_ = std::make_unique<TlsSession>(
      context, [this](std::span<const std::uint8_t> bytes) { unsent_.append_copy(bytes); });
}

void SocketStream::adopt_socket(ConnectedSocket socket, Duration handshake_timeout) {
  socket_ = std::move(socket.descriptor);
  if (sends_fin_on_exit_) set_reset_on_close(socket_.get(), false);
  is_loopback_ = socket.peer.is_loopback();
  state_ = tls_ ? State::kHandshaking : State::kOpen;
  if (!tls_) return;
  timeout_timer_.start(handshake_timeout, [this, handshake_timeout] {
    close(make_error(StatusCode::kDeadlineExceeded, "no TLS handshake with {} within {} ms",
                     peer_address_, to_milliseconds(handshake_timeout)));
  });
}

void SocketStream::schedule_handshake_step() {
  // A burst of accepted connections must not cut this process off from its own servers, such as
  // etcd.
  const bool is_urgent = admission_ == nullptr;
  loop_.schedule_background(
      [weak = weak_from_this()] {
        const auto self = weak.lock();
        if (self && self->state_ == State::kHandshaking) self->continue_handshake();
      },
      is_urgent);
}

void SocketStream::continue_handshake() {
  const Result<bool> is_complete = tls_->continue_handshake(received_);
  if (!is_complete.ok()) {
    send_last_bytes();  // The alert tells the peer why it was refused.
    return close(make_error(is_complete.status().code(), "{}: {}", peer_address_,
                            get_message(is_complete.status())));
  }
  if (*is_complete) {
    timeout_timer_.stop();
    peer_identity_ = tls_->get_peer_identity();
    return finish_connecting();
  }
  request_flush();
  start_receive();
}

void SocketStream::finish_connecting() {
  if (expected_peer_ && (!peer_identity_ || peer_identity_->role != expected_peer_->role ||
                         peer_identity_->zone != expected_peer_->zone)) {
    return close(make_error(StatusCode::kUnauthenticated,
                            "{} proved {}, but role {} in zone {:?} was expected", peer_address_,
                            peer_identity_ ? format_identity(*peer_identity_) : "no identity",
                            get_role_name(expected_peer_->role), expected_peer_->zone));
  }
  state_ = State::kOpen;
  request_flush();
  notify(&StreamHandlers::on_connected);
  process_input();
}

// Receiving

void SocketStream::resume_reading() {
  if (!std::exchange(is_paused_, false) || state_ != State::kOpen) return;
  resume_timer_.start(Duration::zero(), [this] { shared_from_this()->process_input(); });
}

void SocketStream::start_receive() {
  if (receive_id_ != 0 || has_input_ended_) return;
  if (state_ == State::kOpen && assembler_.get_missing_bytes().size() >= kMinDirectReceiveSize)
    return start_direct_receive(tls_ ? 0 : MSG_WAITALL);
  // One receive is a turn's batch, which shares a log write and the replies' system calls. This one
  // does not wait, or an idle connection would keep its buffer (journal/batching.md).
  if (state_ == State::kOpen && tls_ && last_receive_size_ >= ReceiveBuffers::kSize)
    return start_direct_receive(MSG_DONTWAIT);
  const bool expects_data = last_receive_size_ >= ReceiveBuffers::kSize / 2;
  receive_id_ = loop_.get_ring().start_receive(
      socket_.get(), expects_data, [self = shared_from_this()](int result, std::uint32_t flags) {
        EventLoop& loop = self->loop_;
        self->received_ = loop.get_ring().take_received_bytes(result, flags, loop.get_time());
        if (result == -ENOBUFS) {
          // More sockets are ready than the ring has buffers, and a retry would follow the timers.
          const Buffer buffer = Buffer::allocate(ReceiveBuffers::kSize);
          const ssize_t size =
              ::recv(self->socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
          result = size < 0 ? -errno : static_cast<int>(size);
          self->received_ = trim_receive_buffer(buffer, std::max(result, 0));
        }
        self->handle_receive(result);
      });
}

void SocketStream::start_direct_receive(int flags) {
  const Buffer ciphertext = Buffer::allocate(tls_ ? kCiphertextReceiveSize : 0);
  const std::span<std::uint8_t> target =
      tls_ ? ciphertext.as_span() : assembler_.get_missing_bytes();
  receive_id_ = loop_.get_ring().start_operation(
      [&](io_uring_sqe* entry) {
        io_uring_prep_recv(entry, socket_.get(), target.data(), target.size(), flags);
      },
      [self = shared_from_this(), ciphertext](int result, std::uint32_t) {
        if (result > 0 && ciphertext.empty()) self->assembler_.mark_filled(result);
        if (result > 0 && !ciphertext.empty()) self->received_ = ciphertext.slice(0, result);
        self->handle_receive(result);
      });
}

bool SocketStream::is_anonymous_caller() const { return is_accepted_ && tls_ && !peer_identity_; }

void SocketStream::handle_receive(int result) {
  if (result > 0 || result == -EAGAIN || !is_anonymous_caller() || state_ == State::kClosed)
    return process_receive(result);
  // Callers of the API can close by the thousand at once, and like their handshakes this must not
  // delay the other connections (journal/api-bulkheads.md).
  loop_.schedule_background([self = shared_from_this(), result] { self->process_receive(result); });
}

void SocketStream::process_receive(int result) {
  receive_id_ = 0;
  if (state_ == State::kClosed) return release_idle_socket();
  if (state_ == State::kReleasing) return finish_release();
  last_receive_size_ = std::max(result, 0);
  if (is_retryable(result)) return start_receive();
  if (result < 0) return state_ == State::kLingering ? close({}) : close_with_system_error(-result);
  has_input_ended_ = result == 0;
  is_fin_received_ = has_input_ended_ && has_received_fin(socket_.get());
  if (state_ != State::kHandshaking) return process_input();
  if (!has_input_ended_) return schedule_handshake_step();
  close(make_error(StatusCode::kUnavailable, "{} closed the connection during the TLS handshake",
                   peer_address_));
}

void SocketStream::process_input() {
  while (state_ == State::kOpen && !is_close_requested_) {
    if (is_paused_) return;
    Buffer unit = take_unit();
    if (unit.empty()) break;
    notify(&StreamHandlers::on_data, std::move(unit));
  }
  if (state_ >= State::kReleasing) return;
  if (is_close_requested_) received_ = {};
  if (!has_input_ended_) return start_receive();
  if (!is_anonymous_caller() || !tls_->is_closed_by_peer()) return handle_end_of_input();
  // As in handle_receive(), which takes a TLS close_notify for data.
  loop_.schedule_background([self = shared_from_this()] {
    if (self->state_ < State::kReleasing) self->handle_end_of_input();
  });
}

Buffer SocketStream::take_unit() {
  while (true) {
    Buffer unit = assembler_.take_unit(tls_ ? decrypted_ : received_, read_size_);
    if (!unit.empty() || !tls_ || tls_->is_closed_by_peer() ||
        (received_.empty() && !tls_->has_buffered_plaintext())) {
      has_input_ended_ |= tls_ && tls_->is_closed_by_peer();
      return unit;
    }
    if (const Status status = decrypt_input(); !status.ok()) {
      close(make_error(status.code(), "{}: {}", peer_address_, get_message(status)));
      return {};
    }
  }
}

// Decrypts one record at most, because plaintext may follow it; see disable_encryption().
Status SocketStream::decrypt_input() {
  const std::span<std::uint8_t> missing = assembler_.get_missing_bytes();
  if (missing.size() >= TlsSession::kMaxRecordSize) {
    BULKHEAD_ASSIGN_OR_RETURN(size, tls_->decrypt(received_, missing));
    assembler_.mark_filled(size);
    return {};
  }
  const Buffer buffer = Buffer::allocate(TlsSession::kMaxRecordSize);
  BULKHEAD_ASSIGN_OR_RETURN(size, tls_->decrypt(received_, buffer.as_span()));
  decrypted_ = trim_receive_buffer(buffer, size);
  return {};
}

void SocketStream::handle_end_of_input() {
  if (send_error_ != 0) return close_with_system_error(send_error_);
  if (state_ == State::kLingering) return close({});
  if (is_close_requested_ || std::exchange(was_end_reported_, true)) return;
  handlers_->on_end_of_input ? notify(&StreamHandlers::on_end_of_input) : close({});
}

// Sending

void SocketStream::write(Buffer bytes) {
  if (bytes.size() < (tls_ ? kMinSharedTlsWriteSize : kMinSharedWriteSize)) {
    return write_copy(bytes.as_span());
  }
  if (is_writable()) prepare_write().append(std::move(bytes));
}

void SocketStream::write_copy(std::span<const std::uint8_t> bytes) {
  if (is_writable()) prepare_write().append_copy(bytes);
}

std::span<std::uint8_t> SocketStream::write_uninitialized(std::size_t size) {
  return prepare_write().append_uninitialized(size);
}

SendQueue& SocketStream::prepare_write() {
  request_flush();
  return tls_ ? unencrypted_ : unsent_;
}

void SocketStream::request_flush() {
  // The completion of a send in flight requests the next flush.
  if (send_id_ != 0 || std::exchange(is_flush_scheduled_, true)) return;
  loop_.schedule_flush([self = shared_from_this()] {
    if (self->get_unsent_bytes() <= kMaxPrioritySendSize) return self->flush();
    self->loop_.schedule_flush([self] { self->flush(); });
  });
}

void SocketStream::flush() {
  is_flush_scheduled_ = false;
  if (state_ == State::kConnecting || state_ >= State::kLingering || send_error_ != 0) return;
  if (state_ == State::kOpen) {
    if (const Status status = encrypt_output(kMaxCiphertextBacklog); !status.ok()) {
      return close(status);
    }
    if (is_close_requested_ && unencrypted_.empty()) {
      state_ = State::kFlushing;
      if (tls_) tls_->send_close_notify();
    }
  }
  if (!unsent_.empty()) return start_send();
  if (state_ == State::kFlushing) start_lingering();
}

Status SocketStream::encrypt_output(std::size_t backlog_limit) {
  while (!unencrypted_.empty() && unsent_.size() < backlog_limit) {
    const Buffer& slice = unencrypted_.get_slices().front();
    const std::size_t size = std::min(slice.size(), kMaxCiphertextBacklog);
    BULKHEAD_RETURN_IF_ERROR(tls_->encrypt(slice.as_span().first(size)));
    unencrypted_.remove_prefix(size);
  }
  return {};
}

Status SocketStream::disable_encryption() {
  if (!decrypted_.empty() || tls_->has_buffered_plaintext()) {
    return make_error(StatusCode::kInvalidArgument, "{} sent encrypted data after its hello",
                      peer_address_);
  }
  BULKHEAD_RETURN_IF_ERROR(encrypt_output(SIZE_MAX));
  tls_.reset();
  return {};
}

void SocketStream::start_send() {
  const std::span<const Buffer> slices = unsent_.get_slices();
  send_vectors_.clear();
  for (const Buffer& slice : slices.first(std::min(slices.size(), kMaxSendSliceCount))) {
    send_vectors_.push_back({slice.data(), slice.size()});
  }
  send_message_.msg_iov = send_vectors_.data();
  send_message_.msg_iovlen = send_vectors_.size();
  const bool is_parallel = state_ == State::kOpen && unencrypted_.size() >= kMinParallelSendBacklog;
  send_id_ = loop_.get_ring().start_operation(
      [&](io_uring_sqe* entry) {
        io_uring_prep_sendmsg(entry, socket_.get(), &send_message_, MSG_NOSIGNAL);
        if (is_parallel) entry->flags |= IOSQE_ASYNC;
      },
      [self = shared_from_this()](int result, std::uint32_t) { self->handle_send(result); });
  if (!is_parallel) return;
  loop_.get_ring().submit_and_wait(Duration::zero());
  if (const Status status = encrypt_output(unsent_.size() + kMaxCiphertextBacklog); !status.ok())
    close(status);
}

void SocketStream::handle_send(int result) {
  send_id_ = 0;
  if (state_ == State::kClosed) return release_idle_socket();
  if (state_ == State::kReleasing) {
    unsent_.remove_prefix(std::max(result, 0));
    return finish_release();
  }
  if (result < 0 && !is_retryable(result)) {
    // What the peer sent before it closed may say why, so a pending receive reports the failure.
    if (receive_id_ == 0 || (result != -EPIPE && result != -ECONNRESET)) {
      return close_with_system_error(-result);
    }
    send_error_ = -result;
    return;
  }
  record_sent_bytes(std::max(result, 0));
  if (get_unsent_bytes() > 0 || is_close_requested_) return request_flush();
  if (state_ == State::kOpen) notify(&StreamHandlers::on_drained);
}

void SocketStream::record_sent_bytes(std::size_t size) {
  unsent_.remove_prefix(size);
  sample_byte_count_ += size;
  if (sample_byte_count_ < kRateSampleSize) return;
  const Time now = loop_.get_time();
  const double seconds = to_seconds(now - std::exchange(sample_start_, now));
  set_unsent_limit(socket_.get(),
                   static_cast<double>(std::exchange(sample_byte_count_, 0)) / seconds);
}

TransferCounts SocketStream::read_transfer_counts() const {
  return read_tcp_counters(socket_.get(),
                           get_unsent_bytes() + unencrypted_.size() / kTlsOverheadDivisor);
}

// Closing

void SocketStream::close_after_flush() {
  is_close_requested_ = true;
  request_flush();
  // A peer that sends before it reads must not be blocked by unread input.
  is_paused_ = true;
  resume_reading();
}

void SocketStream::release_socket(absl::AnyInvocable<void(ReleasedSocket)> on_released) {
  BULKHEAD_CHECK(!tls_ && state_ >= State::kOpen && state_ < State::kReleasing);
  state_ = State::kReleasing;
  on_released_ = std::move(on_released);
  timeout_timer_.stop();
  loop_.get_ring().cancel_operation(receive_id_);
  loop_.get_ring().cancel_operation(send_id_);
  resume_timer_.start(Duration::zero(), [this] { finish_release(); });
}

// A cancelled operation may still transfer bytes. The next owner finds any failure of the socket.
void SocketStream::finish_release() {
  if (receive_id_ != 0 || send_id_ != 0) return;
  const auto self = shared_from_this();
  ReleasedSocket released{.descriptor = std::move(socket_)};
  released.input.append(assembler_.get_filled_bytes()).append(received_.as_string_view());
  released.output = list_unsent_buffers();
  abort();
  std::exchange(on_released_, nullptr)(std::move(released));
}

bool SocketStream::has_peer_closed() const {
  return state_ == State::kClosed || has_socket_peer_closed(socket_.get());
}

void SocketStream::start_lingering() {
  state_ = State::kLingering;
  set_reset_on_close(socket_.get(), false);
  ::shutdown(socket_.get(), SHUT_WR);
  timeout_timer_.start(has_input_ended_ ? Duration::zero() : kLingerTimeout, [this] { close({}); });
}

void SocketStream::send_last_bytes() {
  if (send_id_ != 0 || state_ == State::kClosed) return;
  if (state_ == State::kOpen && !encrypt_output(kMaxCiphertextBacklog).ok()) return;
  for (const Buffer& slice : unsent_.get_slices()) {
    const ssize_t size =
        ::send(socket_.get(), slice.data(), slice.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size != static_cast<ssize_t>(slice.size())) return;
  }
}

void SocketStream::abort() {
  handlers_.reset();
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  if (socket_.is_open() && sends_fin_on_exit_) {
    set_reset_on_close(socket_.get(), true);
  } else if (socket_.is_open() && get_unsent_bytes() == 0 &&
             !has_unacknowledged_bytes(socket_.get())) {
    set_reset_on_close(socket_.get(), false);
  }
  connector_.reset();
  admission_.reset();
  timeout_timer_.stop();
  resume_timer_.stop();
  release_idle_socket();
  loop_.get_ring().cancel_operation(receive_id_);
  loop_.get_ring().cancel_operation(send_id_);
}

// A queued operation names the descriptor by number, so the number is kept until it completes.
void SocketStream::release_idle_socket() {
  if (receive_id_ == 0 && send_id_ == 0) socket_ = FileDescriptor();
}

void SocketStream::close(const Status& status) {
  const auto self = shared_from_this();
  const std::shared_ptr<StreamHandlers> handlers = handlers_;
  abort();
  if (handlers && handlers->on_closed) handlers->on_closed(status);
}

void SocketStream::close_with_system_error(int error_number) {
  close(make_error(StatusCode::kUnavailable, "the connection with {} failed: {}", peer_address_,
                   std::generic_category().message(error_number)));
}

}  // namespace bulkhead
