#include "io/address.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

namespace bulkhead {

Result<HostPort> parse_host_port(std::string_view address) {
  constexpr std::size_t kMaxHostLength = 253;
  const std::size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const bool is_host_valid =
      !host.empty() && host.size() <= kMaxHostLength && std::ranges::all_of(host, [&](char c) {
        return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_' ||
               (has_brackets && c == ':');
      });
  if (is_host_valid && colon != std::string_view::npos) {
    std::uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + colon + 1, address.end(), port);
    if (error == std::errc() && end == address.end()) return HostPort{std::string(host), port};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "address {:?} must be HOST:PORT or [IPV6]:PORT, with a port up to 65535",
                    address);
}

std::string format_host_port(const HostPort& address) {
  if (address.host.find(':') == std::string::npos) {
    return fmt::format("{}:{}", address.host, address.port);
  }
  return fmt::format("[{}]:{}", address.host, address.port);
}

}  // namespace bulkhead
