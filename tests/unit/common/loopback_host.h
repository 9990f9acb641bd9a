#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <string>

namespace bulkhead {

// A loopback address that no other test process uses, so that a released port stays free. On
// 127.0.0.1 any process's next listener or outgoing connection can take it.
inline std::string get_private_loopback_host() {
  const pid_t pid = ::getpid();  // At most 22 bits.
  return fmt::format("127.{}.{}.{}", 1 + pid / 254 / 256, pid / 254 % 256, 1 + pid % 254);
}

}  // namespace bulkhead
