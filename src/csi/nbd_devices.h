#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "common/status.h"

namespace bulkhead::csi {

// Turns the agent's NBD sockets into block devices. The kernel knows each device's volume, so a
// crash at any step leaves no device that the next plugin cannot find.
class NbdConnector {
 public:
  virtual ~NbdConnector() = default;

  virtual Status check_support() = 0;
  // The device may have lost its connection.
  virtual std::optional<std::filesystem::path> find_device(const std::string& volume_id) = 0;
  virtual Status connect(const std::string& volume_id, const std::string& nbd_uri) = 0;
  // Also undoes a partial connect(). The device remains until its last user has closed it.
  virtual Status disconnect(const std::string& volume_id) = 0;
};

// The kernel's NBD client.
std::unique_ptr<NbdConnector> create_kernel_connector();
// A loop device on a file of nbdfuse, which is mounted in `directory`.
std::unique_ptr<NbdConnector> create_fuse_connector(const std::filesystem::path& directory);

}  // namespace bulkhead::csi
