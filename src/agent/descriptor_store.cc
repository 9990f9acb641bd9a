#include "agent/descriptor_store.h"

#include <absl/strings/numbers.h>

#include <array>
#include <cstdlib>

#include "io/descriptor_passing.h"
#include "io/socket.h"

namespace bulkhead {
namespace {

constexpr int kFirstInheritedDescriptor = 3;

std::string get_variable(const char* name) {
  const char* value = ::secure_getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

Result<DescriptorStore> DescriptorStore::connect() {
  const std::string path = get_variable("NOTIFY_SOCKET");
  if (!path.starts_with('/')) return absl::NotFoundError("NOTIFY_SOCKET is not a path");
  BULKHEAD_ASSIGN_OR_RETURN(address, make_unix_socket_address(path));
  FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), address.get(), address.size) != 0) {
    return make_system_error(errno, "cannot connect to {}", path);
  }
  return DescriptorStore(std::move(socket));
}

// posix_spawn cannot tell a child its pid, so `dev restart` omits LISTEN_PID.
std::vector<FileDescriptor> DescriptorStore::take_inherited_descriptors() {
  std::vector<FileDescriptor> descriptors;
  const std::string pid = get_variable("LISTEN_PID");
  int count = 0;
  if ((pid.empty() || pid == std::to_string(::getpid())) &&
      absl::SimpleAtoi(get_variable("LISTEN_FDS"), &count)) {
    for (int index = 0; index < count; ++index) {
      descriptors.emplace_back(kFirstInheritedDescriptor + index);
    }
  }
  return descriptors;
}

// Without FDPOLL=0, systemd would drop a socket whose peer has closed.
Status DescriptorStore::store_descriptor(const FileDescriptor& descriptor) const {
  BULKHEAD_RETURN_IF_ERROR(send_descriptors(socket_.get(), "FDSTOREREMOVE=1\nFDNAME=exports", {}));
  return send_descriptors(socket_.get(), "FDSTORE=1\nFDNAME=exports\nFDPOLL=0",
                          std::array{descriptor.get()});
}

}  // namespace bulkhead
