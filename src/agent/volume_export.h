#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <optional>

#include "client/block_client.h"
#include "io/stream.h"
#include "nbd/server_connection.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

// One attached volume and its NBD socket.
class VolumeExport {
 public:
  VolumeExport(EventLoop& loop, BlockClient& client, const pb::AttachmentDocument& attachment,
               VolumeHandlers handlers);
  VolumeExport(const VolumeExport&) = delete;
  VolumeExport& operator=(const VolumeExport&) = delete;

  Status listen(const std::filesystem::path& socket_path);
  // Removes the socket and answers the requests in progress. `on_drained` runs when the last
  // connection has closed or `timeout` has passed, and may destroy the export.
  void drain(Duration timeout, Callback on_drained);

 private:
  void accept_connection(std::unique_ptr<Stream> stream);
  void start_connections();
  void report_if_drained();

  EventLoop& loop_;
  std::vector<std::string> export_names_;
  // Declared before volume_, whose pending callbacks refer to them.
  std::list<std::optional<nbd::ServerConnection>> connections_;
  std::unique_ptr<AttachedVolume> volume_;
  std::unique_ptr<StreamListener> listener_;
  bool is_refreshing_size_ = false;
  Timer refresh_timer_;
  Callback on_drained_;
  Timer drain_timer_;
};

}  // namespace bulkhead
