#include "tools/controller_scale/fleet.h"

#include <unistd.h>

#include "deployment/provisioner.h"

namespace bulkhead {

TlsFiles get_tls_files(const Supervisor& cluster, const ProcessSpec& process) {
  const auto directory = get_config_path(cluster.get_directory(), process).parent_path();
  return {directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"};
}

Result<BorrowedIdentity> BorrowedIdentity::open(const Supervisor& cluster,
                                                const ProcessSpec& process) {
  BULKHEAD_ASSIGN_OR_RETURN(tls, TlsContext::load(get_tls_files(cluster, process)));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create({.busy_poll_limit = Duration::zero()}));
  auto network = create_tcp_network(*loop, tls, Encryption::kAlways);
  return BorrowedIdentity{std::move(loop), std::move(network)};
}

LeaderOptions get_leader_options(const Supervisor& cluster, Role role) {
  return {cluster.get_layout().region.list_addresses(role, "a"), role, "a"};
}

Result<std::unique_ptr<Fleet>> Fleet::create(const Supervisor& cluster, std::size_t server_count,
                                             std::size_t thread_count) {
  auto fleet = std::make_unique<Fleet>();
  fleet->thread_count_ = static_cast<std::ptrdiff_t>(thread_count);
  fleet->running_workers_.emplace(fleet->thread_count_);
  const ProcessSpec& server = *cluster.get_layout().region.list_processes(Role::kServer).front();
  // Two to the controllers, two to placement, and one for the exit.
  constexpr std::size_t kConnectionsPerServer = 5;
  constexpr std::size_t kOtherDescriptorCount = 1000;
  fleet->has_all_connections_ = std::cmp_less(
      kConnectionsPerServer * server_count + kOtherDescriptorCount, sysconf(_SC_OPEN_MAX));
  const SyntheticServer::Options options{get_leader_options(cluster, Role::kController),
                                         get_leader_options(cluster, Role::kPlacement),
                                         fleet->has_all_connections_};
  fleet->context_.are_running = std::vector<std::atomic<bool>>(server_count);
  fleet->context_.post_to_server = [&workers = fleet->workers_, thread_count](NodeId id,
                                                                              auto function) {
    const std::size_t index = id - kFirstNodeId;
    Worker& worker = workers[index % thread_count];
    worker.io.loop->post([&server = worker.servers[index / thread_count],
                          function = std::move(function)]() mutable { function(server); });
  };
  for (std::size_t first_index = 0; first_index < thread_count; ++first_index) {
    BULKHEAD_ASSIGN_OR_RETURN(io, BorrowedIdentity::open(cluster, server));
    Worker& worker = fleet->workers_.emplace_back();
    worker.io = std::move(io);
    for (std::size_t index = first_index; index < server_count; index += thread_count) {
      worker.servers.emplace_back(*worker.io.loop, *worker.io.network, options, index,
                                  fleet->context_);
    }
    worker.thread = std::jthread([&worker, &running_workers = *fleet->running_workers_] {
      worker.io.loop->run();
      running_workers.arrive_and_wait();  // The others post to its servers.
      worker.servers.clear();
    });
  }
  return fleet;
}

Fleet::~Fleet() {
  running_workers_->count_down(thread_count_ - std::ssize(workers_));
  for (Worker& worker : workers_) worker.io.loop->stop();
}

void Fleet::visit_servers(std::size_t begin, std::size_t end,
                          const std::function<void(SyntheticServer&)>& function) {
  std::latch unfinished(static_cast<std::ptrdiff_t>(workers_.size()));
  for (std::size_t first_index = 0; first_index < workers_.size(); ++first_index) {
    workers_[first_index].io.loop->post([&, first_index] {
      for (std::size_t index = first_index; index < end; index += workers_.size()) {
        if (index >= begin) function(workers_[first_index].servers[index / workers_.size()]);
      }
      unfinished.count_down();
    });
  }
  unfinished.wait();
}

}  // namespace bulkhead
