#pragma once

#include <deque>
#include <memory>
#include <string>

#include "sim/fabric.h"

namespace bulkhead::sim {

// One end of a simulated TCP connection. It outlives its Connection while packets are in flight.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  static std::unique_ptr<Connection> connect(Fabric& fabric, Process& process,
                                             const ConnectOptions& options);

  Socket(Fabric& fabric, Process& process, std::string listen_address);

  void set_handlers(ConnectionHandlers handlers) { handlers_ = std::move(handlers); }
  void send(const google::protobuf::MessageLite& message, Buffer payload);
  void pause_reading() { is_reading_paused_ = true; }
  void resume_reading();
  // Stops the callbacks. The peer receives what is in flight, then the end of the stream.
  void close(bool is_exit = false);
  void reset();
  void retry_delivery();

  [[nodiscard]] HostId get_host() const { return host_; }
  [[nodiscard]] const Process* get_process() const { return process_; }
  [[nodiscard]] std::size_t get_unsent_bytes() const { return unsent_bytes_; }
  [[nodiscard]] TransferCounts read_transfer_counts() const;
  [[nodiscard]] const Identity& get_peer() const { return peer_identity_; }
  [[nodiscard]] bool has_peer_exited() const { return has_peer_exited_; }
  [[nodiscard]] std::string get_client_address() const {
    return std::to_string(is_accepted_ ? peer_host_ : host_);
  }

 private:
  struct Packet {
    std::string message;
    Buffer payload;
    Duration sending_time{};
    Duration arrival_time{};
    bool is_end_of_stream = false;
    bool is_exit = false;

    [[nodiscard]] std::size_t get_size() const;
    [[nodiscard]] Frame get_frame() const;
  };

  static std::shared_ptr<Socket> open(Fabric& fabric, Process& process, const std::string& address);

  void reach_listener(const ConnectOptions& options, Scheduler::EventId timeout_id);
  void accept(const ConnectOptions& options, Scheduler::EventId timeout_id);
  Scheduler::EventId schedule_failure(Duration delay, Status status);
  void schedule_flush();
  void flush();
  void enqueue_incoming(Packet packet);
  void schedule_delivery(Duration delay);
  [[nodiscard]] bool can_next_packet_arrive() const;
  // Including the part of a packet that is arriving.
  [[nodiscard]] std::uint64_t count_arrived_bytes() const;
  void deliver();
  void dispatch();
  void fail(const Status& status);

  Fabric& fabric_;
  Process* process_;  // Null once closed.
  std::uint64_t id_;
  std::uint64_t connection_id_ = id_;  // The id_ of the end that has connected.
  HostId host_;
  HostId peer_host_ = 0;
  std::string listen_address_;
  Fabric::Port* port_ = nullptr;
  Identity peer_identity_;
  std::shared_ptr<Socket> peer_;  // Null while connecting and once closed.
  std::weak_ptr<Socket> sender_;  // The peer, also after close().
  ConnectionHandlers handlers_;
  bool is_accepted_ = false;
  bool is_reset_ = false;
  bool has_peer_exited_ = false;
  bool is_reading_paused_ = false;

  std::deque<Packet> unsent_packets_;
  std::size_t unsent_bytes_ = 0;
  std::uint64_t total_queued_bytes_ = 0;
  bool is_flush_scheduled_ = false;

  // In flight towards this socket; the first `arrived_count_` wait for the process.
  std::deque<Packet> incoming_packets_;
  std::size_t arrived_count_ = 0;
  std::size_t incoming_bytes_ = 0;
  std::uint64_t total_arrived_bytes_ = 0;
  Duration link_idle_time_{};
  bool is_delivery_pending_ = false;
};

}  // namespace bulkhead::sim
