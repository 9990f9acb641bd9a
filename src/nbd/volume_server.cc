#include "nbd/volume_server.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead::nbd {
namespace {

// Only frees connection slots and memory, and splits blocked requests. The order of requests does
// not depend on it.
constexpr Duration kPeerCheckInterval = std::chrono::milliseconds(100);
// Every volume of the host pauses for an upgrade, so a stalled one must not prolong it.
constexpr Duration kSuspensionSettleTimeout = std::chrono::milliseconds(20);

}  // namespace

VolumeServer::VolumeServer(Runtime& runtime, MemoryPool& pool,
                           std::unique_ptr<ResumableVolume> volume,
                           std::vector<std::string> export_names)
    : read_memory_(pool),
      write_memory_(pool),
      volume_(std::move(volume)),
      export_names_(std::move(export_names)),
      peer_check_timer_(runtime),
      cleanup_timer_(runtime),
      suspension_timer_(runtime) {}

void VolumeServer::add_connection(std::unique_ptr<Stream> stream) {
  connections_.emplace_back(*this, std::move(stream), added_count_++);
}

void VolumeServer::start_connections(std::uint64_t count) {
  is_size_doubtful_ = false;
  for (ServerConnection& connection : connections_) {
    if (connection.get_index() < count) connection.start();
  }
}

void VolumeServer::drain(Callback on_drained) {
  on_drained_ = std::move(on_drained);
  for (ServerConnection& connection : connections_) connection.drain();
  schedule_cleanup();
}

void VolumeServer::collect_payloads(PayloadWriter& payloads) const {
  volume_->collect_payloads(payloads);
  for (const ServerConnection& connection : connections_) connection.collect_payloads(payloads);
}

// No successor may follow, so a volume without a waiting write is settled first. One with such a
// write is not, because the barrier would hold the reads of its blocks.
void VolumeServer::suspend(PayloadWriter& payloads, SuspendCallback on_suspended) {
  suspension_.payloads = &payloads;
  suspension_.on_suspended = std::move(on_suspended);
  for (ServerConnection& connection : connections_) connection.pause_for_suspension();
  if (std::ranges::any_of(connections_, &ServerConnection::has_pending_write)) {
    return suspend_volume();
  }
  suspension_timer_.start(kSuspensionSettleTimeout, [this] { suspend_volume(); });
  volume_->settle_requests([this] {
    if (suspension_timer_.is_pending()) suspend_volume();
  });
}

void VolumeServer::suspend_volume() {
  suspension_timer_.stop();
  volume_->suspend(*suspension_.payloads, [this](pb::SavedVolume saved) {
    *suspension_.state.mutable_volume() = std::move(saved);
    release_connections();
  });
}

void VolumeServer::release_connections() {
  peer_check_timer_.stop();
  cleanup_timer_.stop();
  for (ServerConnection& connection : connections_) {
    if (connection.is_closed()) continue;
    const int index = suspension_.state.connections_size();
    suspension_.sockets.emplace_back();
    ++suspension_.unreleased_count;
    *suspension_.state.add_connections() =
        connection.save_state(*suspension_.payloads, [this, index](ReleasedSocket socket) {
          pb::SavedConnection& saved = *suspension_.state.mutable_connections(index);
          saved.set_input(std::move(socket.input));
          for (const Buffer& output : socket.output) {
            *saved.add_output() = suspension_.payloads->add_payload(output);
          }
          suspension_.sockets[index] = std::move(socket.descriptor);
          if (--suspension_.unreleased_count == 0) finish_suspension();
        });
  }
  if (suspension_.unreleased_count == 0) finish_suspension();
}

void VolumeServer::finish_suspension() {
  suspension_.on_suspended(std::move(suspension_.state), std::move(suspension_.sockets));
}

void VolumeServer::resume(const pb::SavedExport& saved, const PayloadReader& payloads,
                          std::vector<std::unique_ptr<Stream>> streams) {
  BULKHEAD_CHECK(connections_.empty() && std::ssize(streams) == saved.connections_size());
  volume_->resume(saved.volume(), payloads);
  is_size_doubtful_ = !saved.has_attachment();
  for (int index = 0; index < saved.connections_size(); ++index) {
    add_connection(std::move(streams[index]));
    connections_.back().restore_state(saved.connections(index), payloads);
  }
  for (ServerConnection& connection : connections_) connection.resume_requests();
}

std::size_t VolumeServer::count_clients() {
  for (ServerConnection& connection : connections_) connection.close_if_peer_closed();
  return std::ranges::count_if(connections_, &ServerConnection::has_client);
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

void VolumeServer::detect_exited_writers() {
  verified_sender_ = nullptr;
  for (ServerConnection& connection : connections_) {
    if (connection.has_pending_write()) connection.close_if_peer_closed();
  }
}

void VolumeServer::schedule_peer_check() {
  if (peer_check_timer_.is_pending()) return;
  peer_check_timer_.start(kPeerCheckInterval, [this] {
    for (ServerConnection& connection : connections_) {
      if (!connection.is_paused()) continue;
      connection.close_if_peer_closed();
      connection.split_blocked_request();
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
