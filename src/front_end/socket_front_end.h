#pragma once

#include <filesystem>
#include <memory>

#include "front_end/front_end.h"
#include "front_end/volume_server.h"
#include "io/stream.h"

namespace bulkhead {

// A front end whose clients connect to a Unix socket.
class SocketFrontEnd : public FrontEnd {
 public:
  SocketFrontEnd(EventLoop& loop, VolumeServer& server, std::filesystem::path socket_path)
      : loop_(loop), server_(server), socket_path_(std::move(socket_path)) {}

  Status create_endpoint() final;
  void close_endpoint() final { listener_.reset(); }
  void release_endpoint(SuspendedExport& suspended) final;
  Status adopt_endpoint(SuspendedExport& suspended) final;

 protected:
  // `socket` listens on `address` already.
  virtual std::unique_ptr<StreamListener> start_accepting(std::string address,
                                                          FileDescriptor socket) = 0;

  EventLoop& loop_;
  VolumeServer& server_;
  std::unique_ptr<StreamListener> listener_;

 private:
  Status open_listener();

  std::filesystem::path socket_path_;
};

// Whether both paths name one socket, also if they spell its directory differently.
bool is_same_socket_path(const std::filesystem::path& first, const std::filesystem::path& second);

// Opens the socket to the group of its directory if that has the set-group-ID bit, which is how an
// operator admits a hypervisor that runs as another user.
Status share_with_directory_group(const std::filesystem::path& socket_path);

}  // namespace bulkhead
