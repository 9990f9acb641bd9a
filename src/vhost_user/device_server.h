#pragma once

#include <string>

#include "front_end/socket_front_end.h"

namespace bulkhead::vhost_user {

// The vhost-user-blk front end.
class DeviceServer final : public SocketFrontEnd {
 public:
  DeviceServer(EventLoop& loop, VolumeServer& server, std::filesystem::path socket_path,
               std::string volume_id)
      : SocketFrontEnd(loop, server, std::move(socket_path)), volume_id_(std::move(volume_id)) {}

  void restore_connection(const pb::SavedConnection& saved, std::vector<FileDescriptor> descriptors,
                          const PayloadReader& payloads) override;

 private:
  std::unique_ptr<StreamListener> start_accepting(std::string address,
                                                  FileDescriptor socket) override;

  std::string volume_id_;
  std::uint64_t refused_count_ = 0;
};

}  // namespace bulkhead::vhost_user
