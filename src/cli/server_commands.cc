#include "cli/commands.h"
#include "cli/output.h"
#include "cli/rolling_restart.h"
#include "cli/server_calls.h"
#include "cli/session.h"
#include "cli/shell.h"
#include "server/daemon.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

// The record of a server that last ran 0.2.0 has no version.
std::string format_server_version(const json& server) {
  const std::string version = format_field(server, "version");
  return fmt::format("{} (level {})", version.empty() ? "unknown" : version,
                     format_field(server, "feature_level"));
}

std::string format_server_list(const json& list) {
  std::vector<Row> rows{{"NAME", "RACK", "DOMAIN", "ADDRESS", "STATE", "MODE", "PRIMARIES",
                         "MIRRORS", "PROVISIONED", "STORED", "CAPACITY", "VERSION"}};
  for (const json& server : list.at("servers")) {
    rows.push_back({format_field(server, "name"), format_field(server, "rack"),
                    format_field(server, "domain"), format_field(server, "address"),
                    format_field(server, "state"), format_field(server, "mode"),
                    format_field(server, "primary_count"), format_field(server, "mirror_count"),
                    format_size_field(server, "provisioned_bytes"),
                    format_size_field(server, "stored_bytes"),
                    format_size_field(server, "capacity_bytes"), format_server_version(server)});
  }
  return format_table(rows);
}

// `condition` is null for a server that is plainly in service.
std::string get_server_state(const json& server, const json* condition) {
  if (!server.at("is_up")) return get_up_shard_count(server) == 0 ? "down" : "partial";
  if (condition != nullptr && condition->at("is_slow")) return "slow";
  return condition != nullptr && condition->at("is_flapping") ? "flapping" : "up";
}

// The modes come from placement, and are null while it does not answer.
Status list_servers(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
  const auto recovery = session.api.probe({"GET", session.get_zone_target("/recovery")});
  for (json& server : list.at("servers")) {
    const json* condition =
        recovery.ok() ? find_by_name(recovery->at("servers"), server.at("name")) : nullptr;
    server["state"] = get_server_state(server, condition);
    server["mode"] = nullptr;
    if (recovery.ok()) server["mode"] = condition != nullptr ? condition->at("mode") : "in_service";
  }
  return print_result(session.arguments, list, format_server_list);
}

Status remove_server(const CliSession& session) {
  const std::string query = session.arguments.has("--force") ? "?force=true" : "";
  const std::string name = session.arguments.get_text("SERVER");
  const std::string remedy = fmt::format(
      "If the server runs, empty it with `bulkhead server drain {} --zone {}` and stop it. If it "
      "is down and still needed, start it. Use --force only if it is "
      "powered off and lost for good.",
      quote_for_shell(name), session.get_zone());
  // Before the removal, which may resume a rebuild and so suspend all calls.
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
  BULKHEAD_RETURN_IF_ERROR(
      add_remedy(change_zone(session, session.get_zone(),
                             {"DELETE", get_server_target(session, name) + query}),
                 StatusCode::kFailedPrecondition, remedy)
          .status());
  const json* server = find_by_name(list.at("servers"), name);
  if (server != nullptr && !server->at("is_up") && get_up_shard_count(*server) > 0) {
    return print_result(session.arguments, {{"name", name}},
                        fmt::format("Removed the failed disks of {}, which keeps running.", name));
  }
  if (session.arguments.has("--force")) {
    print_note(fmt::format(
        "warning: {} must be powered off. If it is only cut off, it may still serve old data.",
        name));
  }
  // A later server with this name would inherit the drain. Placement knows no mode if there was
  // none.
  if (const Status status = set_mode(session, name, "in_service");
      !status.ok() && !absl::IsNotFound(status)) {
    print_note(fmt::format(
        "warning: if a server named {} joins again, run `bulkhead server resume` for it", name));
  }
  std::string text = fmt::format("Removed {}.", name);
  if (server != nullptr && (server->at("primary_count") != 0 || server->at("mirror_count") != 0)) {
    text += " `bulkhead server list` shows it as down until its replicas are replaced.";
  }
  return print_result(session.arguments, {{"name", name}}, text);
}

}  // namespace

CommandList list_server_commands() {
  const Parameter zone = make_zone_parameter();
  const Parameter server{"SERVER", kRequired, "", "A name from `server list`"};
  return {
      make_daemon_command("server", "Manage storage servers, or run one with --config", run_server),
      make_api_command({"server list", "List a zone's servers", "server list --zone a", {zone}},
                       list_servers),
      make_api_command(
          {"server restart-all",
           "Restart a zone's servers in turn, each while all volumes are healthy",
           "server restart-all --zone a --command 'ssh root@$HOST systemctl restart "
           "bulkhead@server'",
           {zone, {"--command", kRequired, "SHELL", "A command that restarts $SERVER on $HOST"}}},
          restart_servers),
      make_api_command(
          {"server remove",
           "Forget a server that is drained and stopped",
           "server remove a-server-1 --zone a",
           {server,
            zone,
            {"--force", kFlag, "", "Although it may hold needed data; it must be powered off"}}},
          remove_server),
  };
}

}  // namespace bulkhead
