#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/network.h"
#include "sim/random.h"
#include "sim/scheduler.h"

namespace bulkhead::sim {

class Process;
class Socket;

using HostId = std::uint32_t;

// A frame and its route. It is sent when it enters the socket buffer.
struct SentFrame {
  const Identity& sender;
  const Identity& receiver;
  const std::string& listen_address;
  bool is_from_listener;
  Frame frame;
  std::uint64_t connection_id;  // The same in both directions.
};

// The network between all hosts. A host is named by the Identity::name of its processes.
class Fabric {
 public:
  struct Options {
    Latency latency{std::chrono::microseconds(50), std::chrono::microseconds(200)};
    // For each direction of each connection.
    double bytes_per_second = 1.25e9;
    std::size_t socket_buffer_size = 256 * kKiB;
    // A healed link resumes after up to this long, like TCP's retransmission timer.
    Duration max_retransmission_delay = std::chrono::milliseconds(200);
    Duration handshake_timeout = std::chrono::seconds(10);
    // TCP's keepalive ends a connection this long after its peer has vanished.
    Duration keepalive_timeout = std::chrono::seconds(90);
  };

  Fabric(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  Options& get_options() { return options_; }

  // Frames on a blocked link stall, and arrive after it is unblocked. Connecting needs both
  // directions. With a `max_frame_size`, a connection stalls only at its first larger frame.
  void block_link(const std::string& source_host, const std::string& destination_host,
                  std::size_t max_frame_size = 0);
  void unblock_link(const std::string& source_host, const std::string& destination_host);
  // Blocks all links of `host`, in both directions.
  void set_isolated(const std::string& host, bool is_isolated);
  // Ends all blocks and isolations.
  void heal();
  // Both ends see an error, and frames in flight are lost.
  void reset_connections(const std::string& host);
  void reset_random_connection();

  // Bytes sent in either direction on connections to `listen_address`.
  [[nodiscard]] std::uint64_t get_byte_count(const std::string& listen_address) const;
  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }
  [[nodiscard]] std::uint64_t get_connect_count() const { return connect_count_; }
  void set_observer(std::function<void(const SentFrame&)> observer) {
    observer_ = std::move(observer);
  }

  // Sees each frame when the receiving process does, with the time since it was sent.
  void set_delivery_observer(std::function<void(const SentFrame&, Duration)> observer) {
    delivery_observer_ = std::move(observer);
  }

  // The rest serves the other simulated components.
  HostId get_host(const std::string& name);
  void set_powered(HostId host, bool is_powered);
  [[nodiscard]] bool is_reachable(HostId source, HostId destination,
                                  std::size_t frame_size = 1) const;
  Result<std::unique_ptr<Listener>> listen(Process& process, const std::string& address,
                                           Network::AcceptCallback on_accept);
  std::unique_ptr<Connection> connect(Process& process, const ConnectOptions& options);
  void close_sockets(const Process& process);

 private:
  friend class Socket;

  struct Host {
    bool is_powered = true;
    bool is_isolated = false;
  };
  // Outlives its listener, so that a closed port differs from an unreachable host.
  struct Port {
    HostId host = 0;
    Process* process = nullptr;
    std::shared_ptr<Network::AcceptCallback> on_accept;
    std::uint64_t byte_count = 0;
  };

  void retry_stalled_sockets();
  [[nodiscard]] std::vector<std::shared_ptr<Socket>> list_sockets() const;

  Scheduler& scheduler_;
  Random& random_;
  Options options_;
  absl::flat_hash_map<std::string, HostId> host_ids_;
  std::vector<Host> hosts_;
  // The size of the largest frame that passes.
  absl::flat_hash_map<std::pair<HostId, HostId>, std::size_t> blocked_links_;
  std::map<std::string, Port> ports_;
  // The open sockets, by order of creation.
  std::map<std::uint64_t, std::shared_ptr<Socket>> sockets_;
  std::vector<std::shared_ptr<Socket>> stalled_sockets_;
  std::function<void(const SentFrame&)> observer_;
  std::function<void(const SentFrame&, Duration)> delivery_observer_;
  std::uint64_t socket_count_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint64_t connect_count_ = 0;
};

}  // namespace bulkhead::sim
