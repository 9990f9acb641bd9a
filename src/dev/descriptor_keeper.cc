#include "dev/descriptor_keeper.h"

#include "io/descriptor_passing.h"
#include "io/socket.h"

namespace bulkhead {

Result<DescriptorKeeper> DescriptorKeeper::listen(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(address, make_unix_socket_address(path));
  FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::unlink(path.c_str());
  if (::bind(socket.get(), address.get(), address.size) != 0) {
    return make_system_error(errno, "cannot listen on {}", path.string());
  }
  return DescriptorKeeper(std::move(socket));
}

FileDescriptor DescriptorKeeper::take_descriptor() const {
  while (true) {
    Result<DescriptorMessage> message = receive_descriptors(socket_.get(), MSG_DONTWAIT);
    if (!message.ok()) return FileDescriptor();
    if (!message->descriptors.empty()) return std::move(message->descriptors.front());
  }
}

}  // namespace bulkhead
