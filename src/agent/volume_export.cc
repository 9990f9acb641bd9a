#include "agent/volume_export.h"

#include "agent/socket_path.h"
#include "client/attachment_document.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxConnectionCount = 128;
constexpr Duration kSizeRefreshTimeout = std::chrono::seconds(1);

}  // namespace

VolumeExport::VolumeExport(EventLoop& loop, BlockClient& client,
                           const pb::AttachmentDocument& attachment, VolumeHandlers handlers)
    : loop_(loop),
      export_names_{attachment.name(), attachment.id()},
      volume_(client.open_volume(to_volume_attachment(attachment), std::move(handlers))),
      refresh_timer_(loop),
      drain_timer_(loop) {}

Status VolumeExport::listen(const std::filesystem::path& socket_path) {
  BULKHEAD_ASSIGN_OR_RETURN(
      listener,
      listen_for_streams(
          loop_,
          {.address = make_unix_address(socket_path), .max_stream_count = kMaxConnectionCount},
          [this](std::unique_ptr<Stream> stream) { accept_connection(std::move(stream)); }));
  listener_ = std::move(listener);
  return share_with_directory_group(socket_path);
}

// NBD states the size only in the handshake, and an idle volume does not hear of a resize. The
// handshake therefore waits for one request to the primary, unless the primary is slow to answer.
void VolumeExport::accept_connection(std::unique_ptr<Stream> stream) {
  const auto connection = connections_.emplace(connections_.end());
  connection->emplace(std::move(stream), *volume_, export_names_, [this, connection] {
    connections_.erase(connection);
    report_if_drained();
  });
  if (is_refreshing_size_) {
    if (!refresh_timer_.is_pending()) start_connections();
    return;
  }
  is_refreshing_size_ = true;
  refresh_timer_.start(kSizeRefreshTimeout, [this] { start_connections(); });
  volume_->get_block_status({0, kBlockSize}, [this](const Result<BlockStatus>& status) {
    is_refreshing_size_ = false;
    refresh_timer_.stop();
    // Once the attachment has ended, drain() closes the connections.
    if (!absl::IsPermissionDenied(status.status())) start_connections();
  });
}

void VolumeExport::start_connections() {
  for (auto& connection : connections_) connection->start();
}

void VolumeExport::drain(Duration timeout, Callback on_drained) {
  listener_.reset();
  on_drained_ = std::move(on_drained);
  drain_timer_.start(timeout, [this] { std::exchange(on_drained_, nullptr)(); });
  for (auto& connection : connections_) connection->drain();
  report_if_drained();
}

// Uses the timer because the caller may be a callback of the volume, which must not destroy it.
void VolumeExport::report_if_drained() {
  if (!on_drained_ || !connections_.empty()) return;
  drain_timer_.start(Duration::zero(), [this] { std::exchange(on_drained_, nullptr)(); });
}

}  // namespace bulkhead
