#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace bulkhead {

// Puts `addresses` first in `known`, unless it has them all. Returns whether it has changed. The
// earlier addresses stay, because this host may not reach the ones that a server uses.
inline bool merge_controller_addresses(std::vector<std::string>& known,
                                       std::vector<std::string> addresses) {
  constexpr std::size_t kMaxControllerCount = 8;
  const auto is_known = [&](const std::string& address) {
    return std::ranges::count(known, address) > 0;
  };
  if (std::ranges::all_of(addresses, is_known)) return false;
  for (const std::string& address : known) {
    if (addresses.size() >= kMaxControllerCount) break;
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  known = std::move(addresses);
  return true;
}

}  // namespace bulkhead
