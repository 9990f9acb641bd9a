#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace bulkhead {

enum class Role { kServer, kController, kPlacement, kApi, kAgent, kEtcd, kMonitor };

// The only host name in an agent's certificate. An agent shares its CA with the API, and perhaps a
// machine, so with the name of that machine it could pose as the API.
inline constexpr std::string_view kAgentHostName = "agent.bulkhead.invalid";

// What a peer's certificate proves. `zone` is empty for the regional roles.
struct Identity {
  Role role = Role::kServer;
  std::string zone;
  std::string name;

  bool operator==(const Identity&) const = default;
};

constexpr bool is_regional(Role role) {
  return role == Role::kApi || role == Role::kAgent || role == Role::kMonitor;
}

// "server", "controller", "placement", "api", "agent", "etcd" or "monitor".
std::string_view get_role_name(Role role);
std::optional<Role> find_role(std::string_view name);
// For messages: "server a-1 of zone a".
std::string format_identity(const Identity& identity);

}  // namespace bulkhead
