#include "dev/socket_probe.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "common/file_descriptor.h"

namespace bulkhead {
namespace {

sockaddr_in make_address(const std::string& host, std::uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  return address;
}

template <typename Address>
bool can_connect(int family, const Address& address) {
  const FileDescriptor probe(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_usec = 200'000};
  setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  return connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

bool is_port_free(const std::string& host, std::uint16_t port) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address = make_address(host, port);
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool is_port_listening(const std::string& host, std::uint16_t port) {
  return can_connect(AF_INET, make_address(host, port));
}

bool is_unix_socket_listening(const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.string().copy(address.sun_path, sizeof(address.sun_path) - 1);
  return can_connect(AF_UNIX, address);
}

}  // namespace bulkhead
