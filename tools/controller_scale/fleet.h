#pragma once

#include <deque>
#include <functional>
#include <latch>
#include <thread>

#include "dev/supervisor.h"
#include "io/tcp_network.h"
#include "tools/controller_scale/synthetic_server.h"

namespace bulkhead {

TlsFiles get_tls_files(const Supervisor& cluster, const ProcessSpec& process);

// An event loop and a network with the credentials of one of a local cluster's processes.
struct BorrowedIdentity {
  static Result<BorrowedIdentity> open(const Supervisor& cluster, const ProcessSpec& process);

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<Network> network;
};

LeaderOptions get_leader_options(const Supervisor& cluster, Role role);

// Synthetic servers for zone "a", spread over several threads.
class Fleet {
 public:
  static Result<std::unique_ptr<Fleet>> create(const Supervisor& cluster, std::size_t server_count,
                                               std::size_t thread_count);
  ~Fleet();

  // Calls `function` for each server from index `begin` to before `end`, on the server's thread,
  // and waits for that.
  void visit_servers(std::size_t begin, std::size_t end,
                     const std::function<void(SyntheticServer&)>& function);
  [[nodiscard]] FleetCounters& get_counters() { return context_.counters; }
  // Whether the process has enough descriptors for all of a real server's connections.
  [[nodiscard]] bool has_all_connections() const { return has_all_connections_; }

 private:
  struct Worker {
    BorrowedIdentity io;
    std::deque<SyntheticServer> servers;
    std::jthread thread;
  };

  FleetContext context_;
  bool has_all_connections_ = true;
  std::ptrdiff_t thread_count_ = 0;
  std::optional<std::latch> running_workers_;
  std::deque<Worker> workers_;
};

}  // namespace bulkhead
