#pragma once

#include <vector>

#include "common/file_descriptor.h"

namespace bulkhead {

// The service manager's store of file descriptors, which outlasts a restart of this process but not
// a stop. See sd_notify(3) and sd_listen_fds(3). `dev restart` offers one too.
class DescriptorStore {
 public:
  // Fails if no service manager is listening.
  static Result<DescriptorStore> connect();
  // What the store held when this process started. Call it once, before opening any file.
  static std::vector<FileDescriptor> take_inherited_descriptors();

  // Replaces the store's content.
  [[nodiscard]] Status store_descriptor(const FileDescriptor& descriptor) const;

 private:
  explicit DescriptorStore(FileDescriptor socket) : socket_(std::move(socket)) {}

  FileDescriptor socket_;
};

}  // namespace bulkhead
