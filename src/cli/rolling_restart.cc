#include "cli/rolling_restart.h"

#include <algorithm>
#include <thread>

#include "cli/output.h"
#include "cli/server_calls.h"
#include "cli/shell.h"
#include "io/address.h"

namespace bulkhead {
namespace {

using nlohmann::json;

// A server that was only delayed counts as down until its next heartbeat.
constexpr Duration kDownServerTimeout = std::chrono::seconds(5);

// Returns the first entry of `server` that has a shard up, or the last one after the timeout.
Result<json> wait_for_any_shard(const CliSession& session, json server) {
  const auto deadline = std::chrono::steady_clock::now() + kDownServerTimeout;
  while (get_up_shard_count(server) == 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kServerPollInterval);
    BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
    if (const json* entry = find_by_name(list.at("servers"), server.at("name"))) server = *entry;
  }
  return server;
}

// A disk may also start in a running server, so only a change of all of these shows a restart. The
// API is upgraded after the servers, and an earlier one has only their sum.
json list_run_ids(const json& server) {
  return server.value("shard_run_ids", json::array({server.at("incarnation")}));
}

// Reports progress until `listed_server` has as many shards up again, none of them with one of
// `old_run_ids`, and every volume of the zone has two replicas. Returns its list_run_ids().
Result<json> wait_for_redundancy(const CliSession& session, const json& listed_server,
                                 const json& old_run_ids = json::array()) {
  const auto has_old_run = [&](const json& server) {
    const json ids = list_run_ids(server);
    return std::find_first_of(ids.begin(), ids.end(), old_run_ids.begin(), old_run_ids.end()) !=
           ids.end();
  };
  const std::string name = listed_server.at("name");
  for (std::string last_progress;; std::this_thread::sleep_for(kServerPollInterval)) {
    BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
    const json* server = find_by_name(list.at("servers"), name);
    const std::size_t count = list.at("summary").at("degraded_count").get<std::size_t>() +
                              list.at("summary").at("unavailable_count").get<std::size_t>();
    std::string progress;
    if (server == nullptr ||
        (!server->at("is_up") && get_up_shard_count(*server) < get_up_shard_count(listed_server))) {
      progress = fmt::format("waiting for {} to be up", name);
    } else if (has_old_run(*server)) {
      progress = fmt::format("waiting for {} to restart", name);
    } else if (count != 0) {
      progress = fmt::format("waiting for {} to be healthy{}", format_count(count, "volume"),
                             describe_queue(session));
    } else {
      return list_run_ids(*server);
    }
    if (std::exchange(last_progress, progress) != progress) print_note(progress);
  }
}

// Leaves a mode that an operator has set as it is.
Status restart_server(const CliSession& session, const json& server) {
  const std::string name = server.at("name");
  BULKHEAD_ASSIGN_OR_RETURN(address, parse_host_port(server.at("address").get<std::string>()));
  BULKHEAD_ASSIGN_OR_RETURN(run_ids, wait_for_redundancy(session, server));
  BULKHEAD_ASSIGN_OR_RETURN(recovery,
                            session.api.call({"GET", session.get_zone_target("/recovery")}));
  const json* condition = find_by_name(recovery.at("servers"), name);
  const bool is_in_service = condition == nullptr || condition->at("mode") == "in_service";
  print_note("restarting " + name);
  if (is_in_service) BULKHEAD_RETURN_IF_ERROR(set_mode(session, name, "maintenance"));
  const Status status = run_shell_command(session.arguments.get_text("--command"),
                                          {{"SERVER", name}, {"HOST", address.host}});
  if (!status.ok()) {
    return make_error(status.code(),
                      "cannot restart {0}: {1}\nStart it, run `bulkhead server resume {0} --zone "
                      "{2}`, and repeat this command.",
                      name, get_message(status), session.get_zone());
  }
  // The controller may not have noticed yet that the old process has exited.
  BULKHEAD_RETURN_IF_ERROR(wait_for_redundancy(session, server, run_ids).status());
  return is_in_service ? set_mode(session, name, "in_service") : Status();
}

// A server that counted as down may only have been cut off, and then still runs its old process.
Status check_skipped_servers(const CliSession& session, const std::vector<std::string>& names) {
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
  for (const std::string& name : names) {
    const json* server = find_by_name(list.at("servers"), name);
    if (server == nullptr || get_up_shard_count(*server) == 0) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{} was skipped as down, and is up again\nRepeat this command.", name);
  }
  return {};
}

}  // namespace

Status restart_servers(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", session.get_zone_target("/servers")}));
  json restarted_names = json::array();
  std::vector<std::string> skipped_names;
  for (const json& listed_server : list.at("servers")) {
    BULKHEAD_ASSIGN_OR_RETURN(server, wait_for_any_shard(session, listed_server));
    if (get_up_shard_count(server) == 0) {
      print_note(fmt::format("warning: skipping {}, which is down", format_field(server, "name")));
      skipped_names.push_back(format_field(server, "name"));
      continue;
    }
    BULKHEAD_RETURN_IF_ERROR(restart_server(session, server));
    restarted_names.push_back(server.at("name"));
  }
  if (restarted_names.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "no server was restarted, because none is up in zone {}\nCheck that the "
                      "servers run, and that they list the leading controller's address.",
                      session.get_zone());
  }
  BULKHEAD_RETURN_IF_ERROR(check_skipped_servers(session, skipped_names));
  return print_result(session.arguments, {{"restarted", restarted_names}},
                      fmt::format("Restarted {}.", format_count(restarted_names.size(), "server")));
}

}  // namespace bulkhead
