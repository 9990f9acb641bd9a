#pragma once

#include <filesystem>
#include <memory>

#include "agent/suspended_export.h"
#include "client/block_client.h"
#include "io/stream.h"
#include "nbd/volume_server.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

// One attached volume and its NBD socket.
class VolumeExport {
 public:
  VolumeExport(EventLoop& loop, BlockClient& client, nbd::MemoryPool& memory_pool,
               const pb::AttachmentDocument& attachment, VolumeHandlers handlers);
  VolumeExport(const VolumeExport&) = delete;
  VolumeExport& operator=(const VolumeExport&) = delete;

  Status listen(const std::filesystem::path& socket_path);
  // Instead of listen(): continues the export of the previous agent process.
  void resume(SuspendedExport suspended, const std::filesystem::path& socket_path);
  void collect_payloads(PayloadWriter& payloads) const { server_.collect_payloads(payloads); }
  // `on_suspended` must not destroy the export.
  void suspend(PayloadWriter& payloads, absl::AnyInvocable<void(SuspendedExport)> on_suspended);

  std::size_t count_clients() { return server_.count_clients(); }
  void settle_requests(Callback on_settled) {
    server_.get_volume().settle_requests(std::move(on_settled));
  }
  void refresh_attachment(const pb::VolumeConfig& config) {
    server_.get_volume().refresh_attachment(config);
  }
  void refresh_config(AttachedVolume::WriteCallback on_done) {
    server_.get_volume().refresh_config(std::move(on_done));
  }
  // Removes the socket and answers the requests in progress. `on_drained` runs when the volume is
  // settled or `timeout` has passed, and may destroy the export.
  void drain(Duration timeout, Callback on_drained);

 private:
  VolumeHandlers track_attachment(VolumeHandlers handlers);
  Status open_listener();
  void accept_connection(std::unique_ptr<Stream> stream);
  void start_connections();
  void schedule_session_check();

  EventLoop& loop_;
  pb::AttachmentDocument attachment_;  // With every config that the volume has reported.
  nbd::VolumeServer server_;
  std::filesystem::path socket_path_;
  std::unique_ptr<StreamListener> listener_;
  bool is_refreshing_ = false;
  Timer session_timer_;
  Callback on_drained_;
  Timer drain_timer_;
};

}  // namespace bulkhead
