#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session.h"

namespace bulkhead {
namespace {

using nlohmann::json;

std::string format_server_list(const json& list) {
  std::vector<Row> rows{
      {"NAME", "RACK", "ADDRESS", "STATE", "PRIMARIES", "MIRRORS", "PROVISIONED", "CAPACITY"}};
  for (const json& server : list.at("servers")) {
    rows.push_back({format_field(server, "name"), format_field(server, "rack"),
                    format_field(server, "address"), server.at("is_up") ? "up" : "down",
                    format_field(server, "primary_count"), format_field(server, "mirror_count"),
                    format_size_field(server, "provisioned_bytes"),
                    format_size_field(server, "capacity_bytes")});
  }
  return format_table(rows);
}

Status list_servers(const Session& session) {
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
  return print_result(session.arguments, list, format_server_list);
}

}  // namespace

CommandList list_server_commands() {
  const Parameter zone = make_zone_parameter();
  return {
      make_api_command({"server list", "List a zone's servers", "server list --zone a", {zone}},
                       list_servers),
  };
}

}  // namespace bulkhead
