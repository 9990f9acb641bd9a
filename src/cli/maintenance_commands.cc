// Commands that prepare the stop of one server, or of all servers of a rack or a domain.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <thread>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/server_calls.h"
#include "cli/shell.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

// The servers that the argument SERVER, RACK or DOMAIN names.
class ServerSelection {
 public:
  explicit ServerSelection(const CliSession& session)
      : session_(session),
        kind_(session.arguments.has("DOMAIN") ? "domain"
              : session.arguments.has("RACK") ? "rack"
                                              : "server"),
        name_(session.arguments.get_text(absl::AsciiStrToUpper(kind_))) {}

  [[nodiscard]] std::string get_label() const { return is_group() ? kind_ + " " + name_ : name_; }
  [[nodiscard]] std::string get_target(std::string_view suffix) const {
    return session_.get_zone_target(
        fmt::format("/{}s/{}{}", kind_, encode_url_component(name_), suffix));
  }
  [[nodiscard]] std::string format_command(std::string_view verb) const {
    return fmt::format("`bulkhead {} {} {} --zone {}`", kind_, verb, quote_for_shell(name_),
                       session_.get_zone());
  }

  // As the controller sees them, so their replica counts are those of committed configurations.
  [[nodiscard]] Result<json> fetch_servers() const {
    BULKHEAD_ASSIGN_OR_RETURN(list,
                              session_.api.call({"GET", session_.get_zone_target("/servers")}));
    json servers = json::array();
    for (json& server : list.at("servers")) {
      if (is_group() ? server.value(kind_, json()).is_string() &&
                           absl::EqualsIgnoreCase(server.at(kind_).get<std::string>(), name_)
                     : server.at("name") == name_) {
        servers.push_back(std::move(server));
      }
    }
    if (!servers.empty()) return servers;
    return make_error(
        StatusCode::kNotFound,
        "zone {0} has no {1} {2:?}\n`bulkhead server list --zone {0}` shows the names.",
        session_.get_zone(), kind_, name_);
  }

  [[nodiscard]] json make_result(const json& servers) const {
    return is_group() ? json{{kind_, name_}, {"servers", servers}} : servers.front();
  }

 private:
  [[nodiscard]] bool is_group() const { return kind_ != "server"; }

  const CliSession& session_;
  std::string kind_;
  std::string name_;
};

// Empty if the servers have no primary, and with `includes_mirrors` no data that the zone needs.
Result<std::string> describe_evacuation(const CliSession& session, const json& servers,
                                        bool includes_mirrors) {
  std::size_t count = 0;
  for (const json& server : servers) {
    count += server.at("primary_count").get<std::size_t>();
    if (includes_mirrors) count += server.at("mirror_count").get<std::size_t>();
  }
  if (count > 0) {
    return fmt::format("{} left{}",
                       format_count(count, includes_mirrors ? "replica" : "primary role"),
                       describe_queue(session));
  }
  for (const json& server : servers) {
    if (!includes_mirrors || !server.value("retention_reason", json()).is_string()) continue;
    std::string progress = fmt::format("{} {}", format_field(server, "name"),
                                       format_field(server, "retention_reason"));
    if (server.at("is_up")) return progress;
    return make_error(StatusCode::kFailedPrecondition,
                      "{}\nKeep its disk, start the server and repeat the drain.", progress);
  }
  return std::string();
}

// Without an answer from placement, the wait goes on.
Status check_not_resumed(const CliSession& session, const json& servers) {
  const Result<json> status = session.api.probe({"GET", session.get_zone_target("/recovery")});
  if (!status.ok()) return {};
  for (const json& server : servers) {
    const json* condition = find_by_name(status->at("servers"), server.at("name"));
    if (condition != nullptr && condition->at("mode") != "in_service") continue;
    return make_error(StatusCode::kAborted, "{} was resumed, and is in service",
                      format_field(server, "name"));
  }
  return {};
}

Status wait_for_evacuation(const CliSession& session, bool includes_mirrors) {
  for (std::string last_progress;; std::this_thread::sleep_for(kServerPollInterval)) {
    BULKHEAD_ASSIGN_OR_RETURN(servers, ServerSelection(session).fetch_servers());
    BULKHEAD_ASSIGN_OR_RETURN(progress, describe_evacuation(session, servers, includes_mirrors));
    if (progress.empty()) return {};
    BULKHEAD_RETURN_IF_ERROR(check_not_resumed(session, servers));
    if (std::exchange(last_progress, progress) != progress) print_note(progress);
  }
}

Status wait_until_prepared(const CliSession& session, const json& servers) {
  for (std::string last_progress;; std::this_thread::sleep_for(kServerPollInterval)) {
    BULKHEAD_ASSIGN_OR_RETURN(status,
                              session.api.call({"GET", session.get_zone_target("/recovery")}));
    bool is_prepared = true;
    std::size_t written_count = 0;
    for (const json& server : servers) {
      const std::string name = server.at("name");
      const json* condition = find_by_name(status.at("servers"), name);
      if (condition == nullptr || condition->at("mode") != "maintenance") {
        return make_error(StatusCode::kAborted, "{} is no longer in maintenance", name);
      }
      is_prepared = is_prepared && condition->at("is_prepared").get<bool>();
      written_count += condition->at("written_replica_count").get<std::size_t>();
    }
    if (is_prepared) return {};
    const std::string progress =
        fmt::format("{} left{}", format_count(written_count, "recently written volume"),
                    describe_queue(session));
    if (std::exchange(last_progress, progress) != progress) print_note(progress);
  }
}

Status change_mode(const CliSession& session, const json& body, const std::string& outcome) {
  const ServerSelection selection(session);
  const std::string mode = body.at("mode");
  BULKHEAD_ASSIGN_OR_RETURN(servers, selection.fetch_servers());
  BULKHEAD_RETURN_IF_ERROR(
      change_zone_settings(session, {"PUT", selection.get_target("/mode"), body}).status());
  const bool should_wait = !session.arguments.has("--no-wait");
  if (mode != "in_service" && should_wait) {
    if (body.value("moves_written_volumes", false)) {
      BULKHEAD_RETURN_IF_ERROR(wait_until_prepared(session, servers));
    }
    BULKHEAD_RETURN_IF_ERROR(wait_for_evacuation(session, mode == "draining"));
    BULKHEAD_ASSIGN_OR_RETURN(evacuated, selection.fetch_servers());
    servers = evacuated;
  }
  for (json& server : servers) server["mode"] = mode;
  return print_result(session.arguments, selection.make_result(servers),
                      fmt::format("{} {}", selection.get_label(),
                                  should_wait ? outcome : "has the mode " + mode + "."));
}

Status drain_servers(const CliSession& session) {
  return change_mode(session, {{"mode", "draining"}},
                     fmt::format("has no replica left and may be stopped. Afterwards run {} or "
                                 "`bulkhead server remove`.",
                                 ServerSelection(session).format_command("resume")));
}

Status start_maintenance(const CliSession& session) {
  if (session.arguments.has("--restart-only")) {
    return change_mode(session, {{"mode", "maintenance"}},
                       "is the primary of no volume. While it is stopped, writes to its mirrors "
                       "wait for its return or for a copy.");
  }
  return change_mode(session, {{"mode", "maintenance"}, {"moves_written_volumes", true}},
                     fmt::format("holds no primary and no recently written volume, and may be "
                                 "stopped. Afterwards run {}.",
                                 ServerSelection(session).format_command("resume")));
}

Status resume_servers(const CliSession& session) {
  return change_mode(session, {{"mode", "in_service"}}, "is in service.");
}

// The cases of "The loss of a failure domain" in docs/operating/capacity-planning.md.
std::string describe_writer_outcome(const json& forecast) {
  if (forecast.at("no_target_count") != 0 || forecast.at("unavailable_count") != 0)
    return "some wait for the servers' return";
  if (forecast.at("written_count") == 0) return "none is affected";
  return forecast.value("full_copy_count", 1) == 0 ? "all resume from their standbys"
                                                   : "all resume, some after a whole copy";
}

std::string format_stop_forecast(const json& forecast) {
  const auto join_field = [&](const char* key) {
    const auto names = forecast.value(key, std::vector<std::string>());
    return names.empty() ? "none" : fmt::format("{}", fmt::join(names, " "));
  };
  return format_table(
      {{"May be stopped", format_field(forecast, "may_stop")},
       {"Servers", join_field("servers")},
       {"Down or in maintenance", join_field("absent_servers")},
       {"Volumes or segments", format_field(forecast, "pair_count")},
       {"  recently written", format_field(forecast, "written_count")},
       {"Writers", describe_writer_outcome(forecast)},
       {"Fill of the remaining servers",
        fmt::format("{:.0f}%", 100 * forecast.value("remaining_fill", 0.0))},
       {"Longest write stall", format_seconds_field(forecast, "expected_stall_seconds")},
       {"  if the leading controller stops too", "about 3 s more, for an election"},
       {"Would need a whole copy", format_field(forecast, "full_copy_count")},
       {"Would stall over 30 s", format_field(forecast, "long_stall_count")},
       {"Could not be copied", format_field(forecast, "no_target_count")},
       {"Would be unavailable", format_field(forecast, "unavailable_count")}});
}

// It keeps the whole --timeout, because a new placement leader first collects every inventory.
Status check_stop(const CliSession& session) {
  const ServerSelection selection(session);
  BULKHEAD_ASSIGN_OR_RETURN(forecast,
                            session.api.call({"GET", selection.get_target("/stop-forecast")}));
  BULKHEAD_RETURN_IF_ERROR(print_result(session.arguments, forecast, format_stop_forecast));
  if (forecast.at("may_stop")) return {};
  if (const json& ids = forecast.at("unavailable_volume_ids"); !ids.empty()) {
    const bool has_absent_server = !forecast.value("absent_servers", json::array()).empty();
    return make_error(
        StatusCode::kFailedPrecondition,
        "without {}, volume {} would have no live copy\n{}Wait until `bulkhead volume "
        "list --unhealthy` shows no volume, and `bulkhead recovery status` none with "
        "both replicas in one rack or domain. --json lists all that are affected.",
        selection.get_label(), ids.front().get<std::string>(),
        has_absent_server ? "Start and resume the servers that are down or in maintenance. " : "");
  }
  if (const json ids = forecast.value("last_snapshot_volume_ids", json::array()); !ids.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "without {0}, a snapshot of volume {1} would have no live copy\nWait until "
                      "`bulkhead snapshot list {1}` shows it as healthy. --json lists all volumes "
                      "that are affected.",
                      selection.get_label(), ids.front().get<std::string>());
  }
  if (forecast.at("no_target_count") != 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "some writers would wait until {} returns\nResume recovery or raise its "
                      "budget if it is stopped, and otherwise add servers.",
                      selection.get_label());
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "some writers would wait longer than 30 s\nRun {} first.",
                    selection.format_command("maintenance"));
}

// `group` is "server", "rack" or "domain".
CommandList list_mode_commands(const std::string& group, const std::string& parameter_name) {
  const Parameter name{parameter_name, kRequired, "", "A name from `server list`"};
  const Parameter zone = make_zone_parameter();
  const Parameter no_wait{"--no-wait", kFlag, "", "Return at once; the work goes on"};
  const Parameter restart_only{"--restart-only", kFlag, "",
                               "Move no volume: the " + group + " returns in seconds"};
  const auto make_command = [&](const char* verb, const std::string& summary,
                                std::vector<Parameter> parameters, auto run) {
    return make_api_command(
        {group + " " + verb, summary, fmt::format("{0} {1} a-{0}-1 --zone a", group, verb),
         std::move(parameters)},
        run);
  };
  return {
      make_command("check-stop",
                   "Say whether a " + group + " may be stopped now, and the stall to expect",
                   {name, zone}, check_stop),
      make_command("drain", "Move all replicas off a " + group + ", within the recovery budget",
                   {name, zone, no_wait}, drain_servers),
      make_command("maintenance",
                   "Move a " + group + "'s primary roles and written volumes away, before a reboot",
                   {name, zone, no_wait, restart_only}, start_maintenance),
      make_command("resume", "Return a " + group + " to service after a drain or maintenance",
                   {name, zone}, resume_servers)};
}

}  // namespace

CommandList list_maintenance_commands() {
  CommandList commands = list_mode_commands("server", "SERVER");
  commands.push_back(
      {"rack", "Prepare work on all servers of a rack", "rack check-stop a-rack-1 --zone a"});
  std::ranges::move(list_mode_commands("rack", "RACK"), std::back_inserter(commands));
  commands.push_back({"domain", "Prepare work on all servers of a failure domain",
                      "domain check-stop a-domain-1 --zone a"});
  std::ranges::move(list_mode_commands("domain", "DOMAIN"), std::back_inserter(commands));
  return commands;
}

}  // namespace bulkhead
