#include "sim/fabric.h"

#include <utility>

#include "sim/process.h"
#include "sim/socket.h"

namespace bulkhead::sim {
namespace {

class SimListener final : public Listener {
 public:
  explicit SimListener(std::shared_ptr<Network::AcceptCallback> on_accept)
      : on_accept_(std::move(on_accept)) {}
  ~SimListener() override { *on_accept_ = nullptr; }

 private:
  std::shared_ptr<Network::AcceptCallback> on_accept_;
};

}  // namespace

void Fabric::block_link(const std::string& source_host, const std::string& destination_host,
                        std::size_t max_frame_size) {
  const HostId source = get_host(source_host);
  blocked_links_[{source, get_host(destination_host)}] = max_frame_size;
}

void Fabric::unblock_link(const std::string& source_host, const std::string& destination_host) {
  const HostId source = get_host(source_host);
  blocked_links_.erase({source, get_host(destination_host)});
  retry_stalled_sockets();
}

void Fabric::set_isolated(const std::string& host, bool is_isolated) {
  const HostId host_id = get_host(host);
  hosts_[host_id].is_isolated = is_isolated;
  if (!is_isolated) retry_stalled_sockets();
}

void Fabric::heal() {
  blocked_links_.clear();
  for (Host& host : hosts_) host.is_isolated = false;
  retry_stalled_sockets();
}

void Fabric::reset_connections(const std::string& host) {
  const HostId host_id = get_host(host);
  for (const auto& socket : list_sockets()) {
    if (socket->get_host() == host_id) socket->reset();
  }
}

void Fabric::reset_random_connection() {
  if (!sockets_.empty()) random_.draw_element(sockets_).second->reset();
}

std::uint64_t Fabric::get_byte_count(const std::string& listen_address) const {
  const auto port = ports_.find(listen_address);
  return port == ports_.end() ? 0 : port->second.byte_count;
}

HostId Fabric::get_host(const std::string& name) {
  const auto [entry, is_new] = host_ids_.try_emplace(name, hosts_.size());
  if (is_new) hosts_.emplace_back();
  return entry->second;
}

void Fabric::set_powered(HostId host, bool is_powered) {
  const bool was_powered = std::exchange(hosts_[host].is_powered, is_powered);
  if (is_powered && !was_powered) retry_stalled_sockets();
}

bool Fabric::is_reachable(HostId source, HostId destination, std::size_t frame_size) const {
  if (source == destination) return true;
  const auto link = blocked_links_.find({source, destination});
  return hosts_[destination].is_powered && !hosts_[source].is_isolated &&
         !hosts_[destination].is_isolated &&
         (link == blocked_links_.end() || frame_size <= link->second);
}

Result<std::unique_ptr<Listener>> Fabric::listen(Process& process, const std::string& address,
                                                 Network::AcceptCallback on_accept) {
  Port& port = ports_[address];
  if (port.process != nullptr && *port.on_accept) {
    return make_error(StatusCode::kAlreadyExists, "address {} is in use", address);
  }
  port.host = process.get_host();
  port.process = &process;
  port.on_accept = std::make_shared<Network::AcceptCallback>(std::move(on_accept));
  return std::make_unique<SimListener>(port.on_accept);
}

std::unique_ptr<Connection> Fabric::connect(Process& process, const ConnectOptions& options) {
  ++connect_count_;
  return Socket::connect(*this, process, options);
}

void Fabric::close_sockets(const Process& process) {
  for (auto& [address, port] : ports_) {
    if (port.process == &process) port.process = nullptr;
  }
  for (const auto& socket : list_sockets()) {
    if (socket->get_process() == &process) socket->close(true);
  }
}

void Fabric::retry_stalled_sockets() {
  for (const auto& socket : std::exchange(stalled_sockets_, {})) socket->retry_delivery();
}

std::vector<std::shared_ptr<Socket>> Fabric::list_sockets() const {
  std::vector<std::shared_ptr<Socket>> sockets;
  sockets.reserve(sockets_.size());
  for (const auto& [id, socket] : sockets_) sockets.push_back(socket);
  return sockets;
}

}  // namespace bulkhead::sim
