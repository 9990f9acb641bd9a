#pragma once

#include <string>
#include <vector>

#include "front_end/socket_front_end.h"

namespace bulkhead::nbd {

// The NBD front end. See Negotiation for `export_names`.
class SocketServer final : public SocketFrontEnd {
 public:
  SocketServer(EventLoop& loop, VolumeServer& server, std::filesystem::path socket_path,
               std::vector<std::string> export_names)
      : SocketFrontEnd(loop, server, std::move(socket_path)),
        export_names_(std::move(export_names)) {}

  void restore_connection(const pb::SavedConnection& saved, std::vector<FileDescriptor> descriptors,
                          const PayloadReader& payloads) override;

 private:
  std::unique_ptr<StreamListener> start_accepting(std::string address,
                                                  FileDescriptor socket) override;

  std::vector<std::string> export_names_;
};

}  // namespace bulkhead::nbd
