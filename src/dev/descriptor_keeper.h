#pragma once

#include <filesystem>

#include "common/file_descriptor.h"

namespace bulkhead {

// Stands in for systemd's file descriptor store during one restart of an agent.
class DescriptorKeeper {
 public:
  // `path` is the agent's NOTIFY_SOCKET. An agent that stops while nothing listens there closes its
  // connections.
  static Result<DescriptorKeeper> listen(const std::filesystem::path& path);

  // Call it after the agent has exited. The result is not open if the agent stored nothing.
  [[nodiscard]] FileDescriptor take_descriptor() const;

 private:
  explicit DescriptorKeeper(FileDescriptor socket) : socket_(std::move(socket)) {}

  FileDescriptor socket_;
};

}  // namespace bulkhead
