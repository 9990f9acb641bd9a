#include "agent/volume_export.h"

#include "agent/socket_path.h"
#include "client/attachment_document.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxConnectionCount = 128;
constexpr Duration kRefreshTimeout = std::chrono::seconds(1);

}  // namespace

VolumeExport::VolumeExport(EventLoop& loop, BlockClient& client, nbd::MemoryPool& memory_pool,
                           const pb::AttachmentDocument& attachment, VolumeHandlers handlers)
    : loop_(loop),
      server_(loop, memory_pool,
              client.open_volume(to_volume_attachment(attachment), std::move(handlers)),
              {attachment.name(), attachment.id()}),
      refresh_timer_(loop),
      drain_timer_(loop) {}

Status VolumeExport::listen(const std::filesystem::path& socket_path) {
  const auto accept_connection = [this](std::unique_ptr<Stream> stream) {
    server_.add_connection(std::move(stream));
    refresh_config();
  };
  BULKHEAD_ASSIGN_OR_RETURN(listener, listen_for_streams(loop_,
                                                         {.address = make_unix_address(socket_path),
                                                          .max_stream_count = kMaxConnectionCount},
                                                         accept_connection));
  listener_ = std::move(listener);
  // The attachment may have ended while no agent was running.
  refresh_config();
  return share_with_directory_group(socket_path);
}

// NBD states the size only in the handshake, and an idle volume does not hear of a resize. The
// handshake therefore waits for one request to the primary, unless the primary is slow to answer.
void VolumeExport::refresh_config() {
  if (std::exchange(is_refreshing_, true)) {
    if (!refresh_timer_.is_pending()) server_.start_connections();
    return;
  }
  refresh_timer_.start(kRefreshTimeout, [this] { server_.start_connections(); });
  server_.get_volume().get_block_status({0, kBlockSize}, [this](const Result<BlockStatus>& status) {
    is_refreshing_ = false;
    refresh_timer_.stop();
    // Once the attachment has ended, drain() closes the connections.
    if (!absl::IsPermissionDenied(status.status())) server_.start_connections();
  });
}

void VolumeExport::drain(Duration timeout, Callback on_drained) {
  listener_.reset();
  on_drained_ = std::move(on_drained);
  const auto report_drained = [this] { std::exchange(on_drained_, nullptr)(); };
  drain_timer_.start(timeout, report_drained);
  // A callback of the volume must not destroy it.
  server_.drain([this, report_drained] { drain_timer_.start(Duration::zero(), report_drained); });
}

}  // namespace bulkhead
