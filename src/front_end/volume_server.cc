#include "front_end/volume_server.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {
namespace {

// Every volume of the host pauses for an upgrade, so a stalled one must not prolong it.
constexpr Duration kSuspensionSettleTimeout = std::chrono::milliseconds(20);

}  // namespace

VolumeServer::VolumeServer(Runtime& runtime, MemoryPool& pool,
                           std::unique_ptr<ResumableVolume> volume)
    : runtime_(runtime),
      read_memory_(pool),
      write_memory_(pool),
      volume_(std::move(volume)),
      reported_size_(volume_->get_size()),
      cleanup_timer_(runtime),
      suspension_timer_(runtime) {}

// An idle volume may not have heard of a resize. So a connection waits for a refresh that began
// after it was added.
void VolumeServer::start_connections_after_refresh() {
  if (std::exchange(is_refreshing_, true)) return;
  volume_->refresh_config([this, count = added_count_](const Status& status) {
    is_refreshing_ = false;
    if (!status.ok()) return;  // The attachment has ended, and drain() closes the connections.
    start_connections(count);
    if (added_count_ > count) start_connections_after_refresh();
  });
}

void VolumeServer::start_connections(std::uint64_t count) {
  for (const auto& connection : connections_) {
    if (connection->get_index() < count) connection->start();
  }
}

void VolumeServer::detect_resize() {
  const std::uint64_t size = volume_->get_size();
  if (std::exchange(reported_size_, size) == size) return;
  for (const auto& connection : connections_) connection->handle_resize();
}

void VolumeServer::drain(Callback on_drained) {
  on_drained_ = std::move(on_drained);
  for (const auto& connection : connections_) connection->drain();
  schedule_cleanup();
}

void VolumeServer::collect_payloads(PayloadWriter& payloads) const {
  volume_->collect_payloads(payloads);
  for (const auto& connection : connections_) connection->prepare_suspension(payloads);
}

// No successor may follow, so a volume without a waiting write is settled first. One with such a
// write is not, because the barrier would hold the reads of its blocks.
void VolumeServer::suspend(SuspendedExport suspended, PayloadWriter& payloads,
                           SuspendCallback on_suspended) {
  suspension_ = {.payloads = &payloads,
                 .result = std::move(suspended),
                 .on_suspended = std::move(on_suspended)};
  for (const auto& connection : connections_) connection->pause_for_suspension();
  if (std::ranges::any_of(connections_, &FrontEndConnection::has_pending_write)) {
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
    *suspension_.result.state.mutable_volume() = std::move(saved);
    save_connections();
  });
}

void VolumeServer::save_connections() {
  cleanup_timer_.stop();
  SuspendedExport& result = suspension_.result;
  suspension_.unsaved_count = 1;  // Until the end of the loop.
  for (const auto& connection : connections_) {
    if (std::exchange(connection->is_closed_, true)) continue;
    ++suspension_.unsaved_count;
    result.descriptors.emplace_back();
    connection->save_state(*suspension_.payloads,
                           [this, &result, entry = result.state.add_connections(),
                            index = result.descriptors.size() - 1](
                               pb::SavedConnection saved, std::vector<FileDescriptor> descriptors) {
                             *entry = std::move(saved);
                             result.descriptors[index] = std::move(descriptors);
                             count_saved_part();
                           });
  }
  count_saved_part();
}

void VolumeServer::count_saved_part() {
  if (--suspension_.unsaved_count == 0) suspension_.on_suspended(std::move(suspension_.result));
}

void VolumeServer::resume(SuspendedExport suspended, FrontEnd& front_end) {
  const pb::SavedExport& saved = suspended.state;
  BULKHEAD_CHECK(connections_.empty() &&
                 std::ssize(suspended.descriptors) == saved.connections_size());
  volume_->resume(saved.volume(), suspended.payloads);
  for (int index = 0; index < saved.connections_size(); ++index) {
    front_end.restore_connection(saved.connections(index), std::move(suspended.descriptors[index]),
                                 suspended.payloads);
  }
  for (const auto& connection : connections_) connection->resume_requests();
}

std::size_t VolumeServer::count_clients() {
  for (const auto& connection : connections_) connection->close_if_peer_closed();
  return std::ranges::count_if(connections_, &FrontEndConnection::has_client);
}

// The event loop may report a client's exit after a request that another client sent later, so this
// asks the kernel. A write that is still unread when its client goes is then dropped, and one that
// the volume holds is put behind the barrier. A single connection pays for one check in all.
void VolumeServer::order_request(FrontEndConnection& sender, ByteRange range, bool is_write) {
  if (is_write) {
    if (std::exchange(verified_sender_, &sender) != &sender) sender.close_if_peer_closed();
    return;
  }
  if (verified_sender_ != &sender) verified_sender_ = nullptr;
  if (connections_.size() == 1 || !volume_->overlaps_pending_write(range)) return;
  for (const auto& connection : connections_) {
    if (connection.get() != &sender && connection->has_pending_write()) {
      connection->close_if_peer_closed();
    }
  }
}

void VolumeServer::detect_exited_writers() {
  verified_sender_ = nullptr;
  for (const auto& connection : connections_) {
    if (connection->has_pending_write()) connection->close_if_peer_closed();
  }
}

void VolumeServer::schedule_cleanup() {
  cleanup_timer_.start(Duration::zero(), [this] {
    verified_sender_ = nullptr;
    connections_.remove_if([](const auto& connection) { return connection->is_closed(); });
    if (on_drained_ && connections_.empty())
      volume_->settle_requests(std::exchange(on_drained_, {}));
  });
}

}  // namespace bulkhead
