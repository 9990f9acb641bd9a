#include <thread>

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

std::string format_server_list(const json& list) {
  std::vector<Row> rows{{"NAME", "RACK", "ADDRESS", "STATE", "MODE", "PRIMARIES", "MIRRORS",
                         "PROVISIONED", "CAPACITY"}};
  for (const json& server : list.at("servers")) {
    rows.push_back({format_field(server, "name"), format_field(server, "rack"),
                    format_field(server, "address"), format_field(server, "state"),
                    format_field(server, "mode"), format_field(server, "primary_count"),
                    format_field(server, "mirror_count"),
                    format_size_field(server, "provisioned_bytes"),
                    format_size_field(server, "capacity_bytes")});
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

// As the controller sees it, so its replica counts are those of committed configurations.
Result<json> fetch_server(const CliSession& session, const std::string& name) {
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
  if (const json* server = find_by_name(list.at("servers"), name)) return *server;
  return make_error(
      StatusCode::kNotFound,
      "zone {0} has no server {1:?}\n`bulkhead server list --zone {0}` shows the names.",
      session.get_zone(), name);
}

// Reports progress until the server has no primary, and with `includes_mirrors` no data that the
// zone needs.
Result<json> wait_for_evacuation(const CliSession& session, const std::string& name,
                                 bool includes_mirrors) {
  for (std::string last_progress;; std::this_thread::sleep_for(kServerPollInterval)) {
    BULKHEAD_ASSIGN_OR_RETURN(server, fetch_server(session, name));
    std::size_t count = server.at("primary_count");
    if (includes_mirrors) count += server.at("mirror_count").get<std::size_t>();
    std::string progress;
    if (count > 0) {
      progress = fmt::format("{} left{}",
                             format_count(count, includes_mirrors ? "replica" : "primary role"),
                             describe_queue(session));
    } else if (includes_mirrors && server["retention_reason"].is_string()) {
      progress = fmt::format("{} {}", name, format_field(server, "retention_reason"));
      if (!server.at("is_up")) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{}\nKeep its disk, start the server and repeat the drain.", progress);
      }
    } else {
      return server;
    }
    if (std::exchange(last_progress, progress) != progress) print_note(progress);
  }
}

Status change_mode(const CliSession& session, const std::string& mode, const std::string& outcome) {
  const std::string name = session.arguments.get_text("SERVER");
  BULKHEAD_ASSIGN_OR_RETURN(server, fetch_server(session, name));
  BULKHEAD_RETURN_IF_ERROR(set_mode(session, name, mode));
  const bool should_wait = !session.arguments.has("--no-wait");
  if (mode != "in_service" && should_wait) {
    BULKHEAD_ASSIGN_OR_RETURN(evacuated, wait_for_evacuation(session, name, mode == "draining"));
    server = evacuated;
  }
  server["mode"] = mode;
  return print_result(session.arguments, server,
                      fmt::format("{} {}", format_field(server, "name"),
                                  should_wait ? outcome : "has the mode " + mode + "."));
}

Status drain_server(const CliSession& session) {
  return change_mode(session, "draining",
                     "has no replica left and may be stopped. Afterwards run `bulkhead server "
                     "resume` or `bulkhead server remove`.");
}

Status wait_until_prepared(const CliSession& session, const std::string& name) {
  for (std::string last_progress;; std::this_thread::sleep_for(kServerPollInterval)) {
    BULKHEAD_ASSIGN_OR_RETURN(status,
                              session.api.call({"GET", session.get_zone_target("/recovery")}));
    const json* condition = find_by_name(status.at("servers"), name);
    if (condition == nullptr || condition->at("mode") != "maintenance") {
      return make_error(StatusCode::kAborted, "{} is no longer in maintenance", name);
    }
    if (condition->at("is_prepared")) return {};
    const std::string progress =
        fmt::format("{} left{}",
                    format_count(condition->at("written_replica_count"), "recently written volume"),
                    describe_queue(session));
    if (std::exchange(last_progress, progress) != progress) print_note(progress);
  }
}

Status start_maintenance(const CliSession& session) {
  if (session.arguments.has("--restart-only")) {
    return change_mode(session, "maintenance",
                       "is the primary of no volume. While it is stopped, writes to its mirrors "
                       "wait for its return or for a copy.");
  }
  const std::string name = session.arguments.get_text("SERVER");
  BULKHEAD_ASSIGN_OR_RETURN(server, fetch_server(session, name));
  const json body{{"mode", "maintenance"}, {"moves_written_volumes", true}};
  BULKHEAD_RETURN_IF_ERROR(
      session.api.call({"PUT", get_server_target(session, name) + "/mode", body}).status());
  std::string outcome = "has the mode maintenance.";
  if (!session.arguments.has("--no-wait")) {
    BULKHEAD_RETURN_IF_ERROR(wait_until_prepared(session, name));
    BULKHEAD_ASSIGN_OR_RETURN(evacuated, wait_for_evacuation(session, name, false));
    server = evacuated;
    outcome =
        "holds no primary and no recently written volume, and may be stopped. Afterwards run "
        "`bulkhead server resume`.";
  }
  server["mode"] = "maintenance";
  return print_result(session.arguments, server,
                      fmt::format("{} {}", format_field(server, "name"), outcome));
}

Status resume_server(const CliSession& session) {
  return change_mode(session, "in_service", "is in service.");
}

Status remove_server(const CliSession& session) {
  const std::string query = session.arguments.has("--force") ? "?force=true" : "";
  const std::string name = session.arguments.get_text("SERVER");
  const std::string remedy = fmt::format(
      "Run `bulkhead server drain {} --zone {}` and stop the server. Use --force only if it is "
      "lost for good.",
      quote_for_shell(name), session.get_zone());
  BULKHEAD_RETURN_IF_ERROR(
      add_remedy(session.api.call({"DELETE", get_server_target(session, name) + query}),
                 StatusCode::kFailedPrecondition, remedy)
          .status());
  // A later server with this name would inherit the drain. Placement knows no mode if there was
  // none.
  if (const Status status = set_mode(session, name, "in_service");
      !status.ok() && !absl::IsNotFound(status)) {
    print_note(fmt::format(
        "warning: if a server named {} joins again, run `bulkhead server resume` for it", name));
  }
  return print_result(session.arguments, {{"name", name}}, fmt::format("Removed {}.", name));
}

}  // namespace

CommandList list_server_commands() {
  const Parameter zone = make_zone_parameter();
  const Parameter server{"SERVER", kRequired, "", "A name from `server list`"};
  const Parameter no_wait{"--no-wait", kFlag, "", "Return at once; the work goes on"};
  return {
      make_daemon_command("server", "Manage storage servers, or run one with --config", run_server),
      make_api_command({"server list", "List a zone's servers", "server list --zone a", {zone}},
                       list_servers),
      make_api_command({"server drain",
                        "Move all replicas off a server, within the recovery budget",
                        "server drain a-server-1 --zone a",
                        {server, zone, no_wait}},
                       drain_server),
      make_api_command(
          {"server maintenance",
           "Move a server's primary roles and written volumes away, before a reboot",
           "server maintenance a-server-1 --zone a",
           {server,
            zone,
            no_wait,
            {"--restart-only", kFlag, "", "Move no volume: the server returns in seconds"}}},
          start_maintenance),
      make_api_command({"server resume",
                        "Return a server to service after a drain or maintenance",
                        "server resume a-server-1 --zone a",
                        {server, zone}},
                       resume_server),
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
           {server, zone, {"--force", kFlag, "", "Although it may hold data that the zone needs"}}},
          remove_server),
  };
}

}  // namespace bulkhead
