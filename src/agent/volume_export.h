#pragma once

#include <filesystem>
#include <memory>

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
  void settle_requests(Callback on_settled) {
    server_.get_volume().settle_requests(std::move(on_settled));
  }
  // Removes the socket and answers the requests in progress. `on_drained` runs when the volume is
  // settled or `timeout` has passed, and may destroy the export.
  void drain(Duration timeout, Callback on_drained);

 private:
  void refresh_config();

  EventLoop& loop_;
  nbd::VolumeServer server_;
  std::unique_ptr<StreamListener> listener_;
  bool is_refreshing_ = false;
  Timer refresh_timer_;
  Callback on_drained_;
  Timer drain_timer_;
};

}  // namespace bulkhead
