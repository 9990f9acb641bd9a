#include "nbd/volume_server.h"

namespace bulkhead::nbd {
namespace {

// Only frees connection slots and memory. The order of requests does not depend on it.
constexpr Duration kPeerCheckInterval = std::chrono::milliseconds(100);

}  // namespace

VolumeServer::VolumeServer(Runtime& runtime, MemoryPool& pool,
                           std::unique_ptr<AttachedVolume> volume,
                           std::vector<std::string> export_names)
    : read_memory_(pool),
      write_memory_(pool),
      volume_(std::move(volume)),
      export_names_(std::move(export_names)),
      peer_check_timer_(runtime),
      cleanup_timer_(runtime) {}

void VolumeServer::add_connection(std::unique_ptr<Stream> stream) {
  connections_.emplace_back(*this, std::move(stream));
}

void VolumeServer::start_connections() {
  for (ServerConnection& connection : connections_) connection.start();
}

void VolumeServer::drain(Callback on_drained) {
  on_drained_ = std::move(on_drained);
  for (ServerConnection& connection : connections_) connection.drain();
  schedule_cleanup();
}

// The event loop may report a client's exit after a request that another client sent later, so this
// asks the kernel. A write that is still unread when its client goes is then dropped, and one that
// the volume holds is put behind the barrier. A single connection pays for one check in all.
void VolumeServer::order_request(ServerConnection& sender, const Request& request) {
  if (request.is_write()) {
    if (std::exchange(verified_sender_, &sender) != &sender) sender.close_if_peer_closed();
    return;
  }
  if (verified_sender_ != &sender) verified_sender_ = nullptr;
  if (connections_.size() == 1 || !volume_->overlaps_pending_write(request.range)) return;
  for (ServerConnection& connection : connections_) {
    if (&connection != &sender && connection.has_pending_write()) connection.close_if_peer_closed();
  }
}

void VolumeServer::schedule_peer_check() {
  if (peer_check_timer_.is_pending()) return;
  peer_check_timer_.start(kPeerCheckInterval, [this] {
    for (ServerConnection& connection : connections_) {
      if (!connection.is_paused()) continue;
      connection.close_if_peer_closed();
      schedule_peer_check();
    }
  });
}

void VolumeServer::schedule_cleanup() {
  cleanup_timer_.start(Duration::zero(), [this] {
    verified_sender_ = nullptr;
    connections_.remove_if([](const ServerConnection& entry) { return entry.is_closed(); });
    if (on_drained_ && connections_.empty())
      volume_->settle_requests(std::exchange(on_drained_, {}));
  });
}

}  // namespace bulkhead::nbd
