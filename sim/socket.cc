#include "sim/socket.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "io/frame_codec.h"
#include "sim/process.h"

namespace bulkhead::sim {
namespace {

class SimConnection final : public Connection {
 public:
  explicit SimConnection(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~SimConnection() override { socket_->close(); }

  void set_handlers(ConnectionHandlers handlers) override {
    socket_->set_handlers(std::move(handlers));
  }
  void send(const google::protobuf::MessageLite& message, Buffer payload) override {
    socket_->send(message, std::move(payload));
  }
  void pause_reading() override { socket_->pause_reading(); }
  void resume_reading() override { socket_->resume_reading(); }
  [[nodiscard]] std::size_t get_unsent_bytes() const override {
    return socket_->get_unsent_bytes();
  }
  [[nodiscard]] TransferCounts read_transfer_counts() const override {
    return socket_->read_transfer_counts();
  }
  [[nodiscard]] const Identity& get_peer() const override { return socket_->get_peer(); }
  [[nodiscard]] bool has_peer_exited() const override { return socket_->has_peer_exited(); }
  [[nodiscard]] std::string get_client_address() const override {
    return socket_->get_client_address();
  }

 private:
  std::shared_ptr<Socket> socket_;
};

// As from a real socket, the receiver gets its own copy, which may be unaligned.
Buffer copy_payload(const Buffer& payload, Random& random) {
  if (payload.empty()) return {};
  const std::size_t offset = random.draw_chance(0.5) ? 1 : 0;
  Buffer copy = Buffer::allocate(offset + payload.size()).slice(offset, payload.size());
  std::copy_n(payload.data(), payload.size(), copy.data());
  return copy;
}

bool is_handshake_valid(const Identity& client, const Identity& server,
                        const ConnectOptions& options) {
  return server.role == options.role && server.zone == options.zone &&
         (client.zone.empty() || client.zone == server.zone);
}

}  // namespace

std::size_t Socket::Packet::get_size() const {
  return kFrameHeaderSize + message.size() + payload.size();
}

Frame Socket::Packet::get_frame() const {
  return {{reinterpret_cast<const std::uint8_t*>(message.data()), message.size()}, payload};
}

Socket::Socket(Fabric& fabric, Process& process, std::string listen_address)
    : fabric_(fabric),
      process_(&process),
      id_(++fabric.socket_count_),
      host_(process.get_host()),
      listen_address_(std::move(listen_address)) {}

std::shared_ptr<Socket> Socket::open(Fabric& fabric, Process& process, const std::string& address) {
  auto socket = std::make_shared<Socket>(fabric, process, address);
  fabric.sockets_.emplace(socket->id_, socket);
  if (process.is_crashed()) socket->close();
  return socket;
}

std::unique_ptr<Connection> Socket::connect(Fabric& fabric, Process& process,
                                            const ConnectOptions& options) {
  auto socket = open(fabric, process, options.address);
  const auto timeout_id =
      socket->schedule_failure(options.timeout, absl::DeadlineExceededError("connect timed out"));
  fabric.scheduler_.schedule(
      2 * fabric.options_.latency.draw(fabric.random_),
      [socket, options, timeout_id] { socket->reach_listener(options, timeout_id); });
  return std::make_unique<SimConnection>(std::move(socket));
}

// The kernel's part of accepting, which also works while the listening process is paused.
void Socket::reach_listener(const ConnectOptions& options, Scheduler::EventId timeout_id) {
  if (process_ == nullptr) return;
  const auto entry = fabric_.ports_.find(options.address);
  if (entry != fabric_.ports_.end()) {
    port_ = &entry->second;
    peer_host_ = port_->host;
    if (!fabric_.is_reachable(host_, peer_host_) || !fabric_.is_reachable(peer_host_, host_)) {
      return;
    }
  }
  fabric_.scheduler_.cancel(timeout_id);
  if (port_ == nullptr || port_->process == nullptr || !*port_->on_accept) {
    schedule_failure({}, absl::UnavailableError("connection refused"));
    return;
  }
  timeout_id = schedule_failure(fabric_.options_.handshake_timeout,
                                absl::DeadlineExceededError("handshake timed out"));
  port_->process->post(
      2 * fabric_.options_.latency.draw(fabric_.random_),
      [self = shared_from_this(), options, timeout_id] { self->accept(options, timeout_id); });
}

void Socket::accept(const ConnectOptions& options, Scheduler::EventId timeout_id) {
  if (process_ == nullptr || is_reset_) return;
  fabric_.scheduler_.cancel(timeout_id);
  const auto on_accept = port_->on_accept;
  if (!*on_accept) return reset();
  if (!is_handshake_valid(process_->get_identity(), port_->process->get_identity(), options)) {
    schedule_failure({}, absl::PermissionDeniedError("the peer has the wrong role or zone"));
    return;
  }
  peer_identity_ = port_->process->get_identity();
  peer_ = open(fabric_, *port_->process, listen_address_);
  sender_ = peer_;
  peer_->is_accepted_ = true;
  peer_->port_ = port_;
  peer_->peer_host_ = host_;
  peer_->peer_identity_ = process_->get_identity();
  peer_->peer_ = shared_from_this();
  peer_->connection_id_ = connection_id_;
  peer_->sender_ = peer_->peer_;
  schedule_flush();
  (*on_accept)(std::make_unique<SimConnection>(peer_));
}

void Socket::send(const google::protobuf::MessageLite& message, Buffer payload) {
  if (process_ == nullptr) return;
  Packet packet{message.SerializeAsString(), std::move(payload)};
  BULKHEAD_CHECK(
      packet.message.size() <= kMaxMessageSize && packet.payload.size() <= kMaxPayloadSize,
      "message size={} payload size={}", packet.message.size(), packet.payload.size());
  unsent_bytes_ += packet.get_size();
  total_queued_bytes_ += packet.get_size();
  unsent_packets_.push_back(std::move(packet));
  schedule_flush();
}

void Socket::resume_reading() {
  if (!std::exchange(is_reading_paused_, false) || process_ == nullptr) return;
  process_->post({}, [self = shared_from_this()] { self->dispatch(); });
}

void Socket::close(bool is_exit) {
  if (std::exchange(process_, nullptr) == nullptr) return;
  const auto self = shared_from_this();
  fabric_.sockets_.erase(id_);
  unsent_packets_.clear();
  unsent_bytes_ = 0;
  const auto peer = std::exchange(peer_, nullptr);
  // A live process closes with a reset, which is sent once. A blocked link may delay or lose it.
  const auto is_close_lost = [&] {
    return !fabric_.hosts_[host_].is_powered ||
           (!is_exit && !fabric_.is_reachable(host_, peer_host_) &&
            fabric_.random_.draw_chance(0.5));
  };
  if (peer != nullptr && !is_close_lost()) {
    // A kernel sends a reset instead of a FIN if the socket has unread bytes.
    peer->enqueue_incoming({.is_end_of_stream = true, .is_exit = is_exit && arrived_count_ == 0});
  } else if (peer != nullptr) {
    // Nothing is retransmitted, so the connection stays half open.
    peer->schedule_failure(fabric_.options_.keepalive_timeout,
                           absl::UnavailableError("connection timed out"));
    auto& packets = peer->incoming_packets_;
    packets.resize(fabric_.random_.draw_between(peer->arrived_count_, packets.size()));
    peer->incoming_bytes_ = 0;
    for (const Packet& packet : packets) peer->incoming_bytes_ += packet.get_size();
  }
  // A handler may be running, so a later event destroys them.
  fabric_.scheduler_.schedule({}, [self] { self->handlers_ = {}; });
}

void Socket::reset() {
  for (Socket* socket : {this, peer_.get()}) {
    if (socket == nullptr) continue;
    socket->is_reset_ = true;
    socket->schedule_failure(fabric_.options_.latency.draw(fabric_.random_),
                             absl::UnavailableError("connection reset"));
  }
}

Scheduler::EventId Socket::schedule_failure(Duration delay, Status status) {
  if (process_ == nullptr) return 0;
  return process_->schedule(
      delay, [self = shared_from_this(), status = std::move(status)] { self->fail(status); });
}

void Socket::fail(const Status& status) {
  if (process_ == nullptr) return;
  close();
  if (handlers_.on_closed) handlers_.on_closed(status);
}

void Socket::schedule_flush() {
  if (peer_ == nullptr || unsent_packets_.empty() || is_flush_scheduled_) return;
  is_flush_scheduled_ = true;
  process_->post({}, [self = shared_from_this()] { self->flush(); });
}

void Socket::flush() {
  is_flush_scheduled_ = false;
  while (peer_ != nullptr && !unsent_packets_.empty() &&
         peer_->incoming_bytes_ < fabric_.options_.socket_buffer_size) {
    Packet packet = std::move(unsent_packets_.front());
    unsent_packets_.pop_front();
    unsent_bytes_ -= packet.get_size();
    port_->byte_count += packet.get_size();
    ++fabric_.frame_count_;
    fabric_.scheduler_.add_to_digest(packet.get_size());
    if (fabric_.observer_) {
      fabric_.observer_({process_->get_identity(), peer_identity_, listen_address_, is_accepted_,
                         packet.get_frame(), connection_id_});
    }
    peer_->enqueue_incoming(std::move(packet));
  }
}

void Socket::enqueue_incoming(Packet packet) {
  const Duration now = fabric_.scheduler_.get_time();
  link_idle_time_ =
      std::max(link_idle_time_, now) +
      from_seconds(static_cast<double>(packet.get_size()) / fabric_.options_.bytes_per_second);
  packet.sending_time = now;
  packet.arrival_time = link_idle_time_ + fabric_.options_.latency.draw(fabric_.random_);
  incoming_bytes_ += packet.get_size();
  if (!is_delivery_pending_) schedule_delivery(packet.arrival_time - now);
  incoming_packets_.push_back(std::move(packet));
}

void Socket::schedule_delivery(Duration delay) {
  is_delivery_pending_ = true;
  fabric_.scheduler_.schedule(delay, [self = shared_from_this()] { self->deliver(); });
}

bool Socket::can_next_packet_arrive() const {
  const bool has_packet = arrived_count_ < incoming_packets_.size();
  return fabric_.is_reachable(peer_host_, host_,
                              has_packet ? incoming_packets_[arrived_count_].get_size() : 1);
}

std::uint64_t Socket::count_arrived_bytes() const {
  if (arrived_count_ >= incoming_packets_.size() || !can_next_packet_arrive())
    return total_arrived_bytes_;
  const Packet& packet = incoming_packets_[arrived_count_];
  const auto size = static_cast<double>(packet.get_size());
  const double missing_bytes = to_seconds(packet.arrival_time - fabric_.scheduler_.get_time()) *
                               fabric_.options_.bytes_per_second;
  return total_arrived_bytes_ +
         static_cast<std::uint64_t>(std::clamp(size - missing_bytes, 0.0, size));
}

TransferCounts Socket::read_transfer_counts() const {
  const bool is_acknowledged = peer_ != nullptr && fabric_.is_reachable(peer_host_, host_);
  return {total_queued_bytes_, is_acknowledged ? peer_->count_arrived_bytes() : 0,
          count_arrived_bytes()};
}

void Socket::retry_delivery() {
  if (!can_next_packet_arrive()) return fabric_.stalled_sockets_.push_back(shared_from_this());
  schedule_delivery(fabric_.random_.draw_duration({}, fabric_.options_.max_retransmission_delay));
}

// The kernel's part of receiving.
void Socket::deliver() {
  if (!can_next_packet_arrive()) return retry_delivery();
  is_delivery_pending_ = false;
  if (process_ == nullptr) {
    incoming_packets_.clear();
    arrived_count_ = incoming_bytes_ = 0;
    const auto sender = sender_.lock();
    if (sender && sender->process_ != nullptr) sender->enqueue_incoming({.is_end_of_stream = true});
    return;
  }
  const Duration now = fabric_.scheduler_.get_time();
  const bool was_idle = arrived_count_ == 0;
  while (arrived_count_ < incoming_packets_.size()) {
    const Duration delay = incoming_packets_[arrived_count_].arrival_time - now;
    if (delay > Duration::zero() || !can_next_packet_arrive()) {
      schedule_delivery(delay);
      break;
    }
    total_arrived_bytes_ += incoming_packets_[arrived_count_++].get_size();
  }
  if (!process_->is_paused()) return dispatch();
  if (was_idle) process_->post({}, [self = shared_from_this()] { self->dispatch(); });
}

void Socket::dispatch() {
  while (process_ != nullptr && !is_reset_ && !is_reading_paused_ && arrived_count_ > 0) {
    if (process_->is_paused()) {
      process_->post({}, [self = shared_from_this()] { self->dispatch(); });
      break;
    }
    process_->enter();
    Packet packet = std::move(incoming_packets_.front());
    incoming_packets_.pop_front();
    --arrived_count_;
    incoming_bytes_ -= packet.get_size();
    has_peer_exited_ = packet.is_exit;
    if (packet.is_end_of_stream) return fail(absl::UnavailableError("connection closed by peer"));
    if (fabric_.delivery_observer_) {
      fabric_.delivery_observer_({peer_identity_, process_->get_identity(), listen_address_,
                                  !is_accepted_, packet.get_frame(), connection_id_},
                                 fabric_.scheduler_.get_time() - packet.sending_time);
    }
    packet.payload = copy_payload(packet.payload, fabric_.random_);
    if (handlers_.on_frame) handlers_.on_frame(packet.get_frame());
  }
  if (peer_ != nullptr) peer_->schedule_flush();
}

}  // namespace bulkhead::sim
