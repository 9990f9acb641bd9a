#include "security/identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace bulkhead {
namespace {

constexpr std::array<std::string_view, 7> kRoleNames = {"server", "controller", "placement", "api",
                                                        "agent",  "etcd",       "monitor"};

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<Role> find_role(std::string_view name) {
  const auto* match = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (match == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(match - kRoleNames.begin());
}

std::string format_identity(const Identity& identity) {
  return fmt::format("{} {}{}{}", get_role_name(identity.role), identity.name,
                     identity.zone.empty() ? "" : " of zone ", identity.zone);
}

}  // namespace bulkhead
