#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace bulkhead {

struct HostPort {
  std::string host;  // An IPv6 address has no brackets.
  std::uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

// From "host:port" or "[IPv6]:port".
Result<HostPort> parse_host_port(std::string_view address);
std::string format_host_port(const HostPort& address);

}  // namespace bulkhead
