#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <thread>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/recovery_view.h"
#include "cli/server_calls.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "common/units.h"
#include "common/volume_id.h"
#include "protocol/credit_limits.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

constexpr std::string_view kReleaseCondition =
    "relies on no server's disk having been restored from an image, which could lack acknowledged "
    "writes.";

Status show_recovery_status(const CliSession& session) {
  int entry_limit = 20;
  BULKHEAD_RETURN_IF_ERROR(
      session.arguments.parse_into("--entries", make_integer_parser(0, 1000), entry_limit));
  const std::string target =
      session.get_zone_target(fmt::format("/recovery?entry_limit={}", entry_limit));
  BULKHEAD_ASSIGN_OR_RETURN(status, session.query_placement(target));
  return print_result(session.arguments, status, format_recovery_status);
}

Status set_recovery_budget(const CliSession& session) {
  const std::string budget = session.arguments.get_text("BUDGET");
  BULKHEAD_RETURN_IF_ERROR(parse_budget(budget).status());
  json body{{"budget", budget}};
  if (session.arguments.has("--copy-limit")) {
    Budget copy_limit;
    BULKHEAD_RETURN_IF_ERROR(
        session.arguments.parse_into("--copy-limit", parse_budget, copy_limit));
    body["copy_limit"] = session.arguments.get_text("--copy-limit");
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      status,
      change_zone_settings(session, {"PUT", session.get_zone_target("/recovery/budget"), body}));
  if (body.contains("copy_limit") && !has_copy_limit(status)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the budget is set, but zone {}'s placement service ignored --copy-limit\n"
                      "Upgrade placement, and repeat the command.",
                      session.get_zone());
  }
  std::string text = fmt::format("The recovery budget of zone {} is {}.", session.get_zone(),
                                 format_rate_field(status, "budget_bytes_per_second"));
  if (has_copy_limit(status)) {
    text += fmt::format(" Copies are limited to {}.",
                        format_rate_field(status, "copy_limit_bytes_per_second"));
  }
  if (is_budget_at_minimum(status)) {
    const std::string note = fmt::format(
        "Servers keep only the share that rejoin needs, so rejoin and repair may still send {}. "
        "Nothing is copied to new replicas, so "
        "writes to a degraded volume wait until its other server returns.",
        format_rejoin_limit(status));
    if (session.arguments.has("--json")) print_note("note: " + note);
    text += "\n" + note;
  }
  return print_result(session.arguments, status, text);
}

Status change_settings(const CliSession& session, const json& settings, const std::string& text) {
  BULKHEAD_ASSIGN_OR_RETURN(
      status,
      change_zone_settings(session, {"PATCH", session.get_zone_target("/recovery"), settings}));
  return print_result(session.arguments, status, text);
}

Status pause_recovery(const CliSession& session) {
  return change_settings(
      session, {{"is_paused", true}},
      "Recovery is paused. Writes to a degraded volume wait until its other server returns.");
}

Status resume_recovery(const CliSession& session) {
  return change_settings(session, {{"is_paused", false}}, "Recovery is running.");
}

Result<bool> parse_switch(const std::string& text) {
  bool value = absl::EqualsIgnoreCase(text, "on");
  if (value || absl::EqualsIgnoreCase(text, "off") || absl::SimpleAtob(text, &value)) return value;
  return make_error(StatusCode::kInvalidArgument, "expected on or off, not {:?}", text);
}

Result<double> parse_percentage(const std::string& text) {
  const auto budget = parse_budget(text);
  if (budget.ok() && budget->is_fraction) return budget->value;
  return make_error(StatusCode::kInvalidArgument, "expected a percentage such as 50%, not {:?}",
                    text);
}

Result<double> parse_overcommit_ratio(const std::string& text) {
  double ratio = 0;
  if (absl::SimpleAtod(text, &ratio) && ratio >= 1 && ratio <= kMaxOvercommitRatio) return ratio;
  return make_error(StatusCode::kInvalidArgument,
                    "expected a ratio between 1 and {}, such as 1.5, not {:?}", kMaxOvercommitRatio,
                    text);
}

Result<double> parse_witness_timeout(const std::string& text) {
  if (absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(text), "off")) return 0;
  const Result<Duration> timeout = parse_duration(text);
  if (timeout.ok() && *timeout > Duration::zero()) return to_seconds(*timeout);
  return make_error(StatusCode::kInvalidArgument, "expected off or a time such as 30s, not {:?}",
                    text);
}

std::string format_witness_timeout(const json& settings) {
  const json seconds = settings.value("witness_timeout_seconds", json());
  if (!seconds.is_number()) return "unknown";
  if (seconds == 0) return "off";
  return format_duration(from_seconds(seconds.get<double>())) +
         ", which relies on no disk ever being restored from an image";
}

std::string format_settings(const json& status) {
  const json& settings = status.at("settings");
  return format_table(
      {{"Rebalancing", format_field(settings, "is_rebalancing_enabled")},
       {"Standby copies", format_field(settings, "is_standby_enabled")},
       {"Standby threshold", settings.value("standby_threshold_bytes", json(0)) == 0
                                 ? "none"
                                 : format_size_field(settings, "standby_threshold_bytes")},
       {"Overcommit ratio", fmt::format("{:g}", settings.value("overcommit_ratio", 1.0))},
       {"Witness timeout", format_witness_timeout(settings)},
       {"Server cap", fmt::format("{:g}%", 100 * settings.at("server_cap").get<double>())}});
}

Status configure_recovery(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  json changes;  // The API ignores a null field.
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--rebalancing", parse_switch, changes["is_rebalancing_enabled"]));
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--standby", parse_switch, changes["is_standby_enabled"]));
  if (arguments.has("--standby-threshold")) {
    BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--standby-threshold", parse_size,
                                                  changes["standby_threshold_bytes"]));
  }
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--server-cap", parse_percentage, changes["server_cap"]));
  if (arguments.has("--overcommit")) {
    BULKHEAD_RETURN_IF_ERROR(
        arguments.parse_into("--overcommit", parse_overcommit_ratio, changes["overcommit_ratio"]));
  }
  json witness_timeout;
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--witness-timeout", parse_witness_timeout, witness_timeout));
  const std::string target = session.get_zone_target("/recovery");
  BULKHEAD_ASSIGN_OR_RETURN(status,
                            std::ranges::all_of(changes, &json::is_null)
                                ? session.api.call({"GET", target})
                                : change_zone_settings(session, {"PATCH", target, changes}));
  if (arguments.has("--overcommit") &&
      status.at("settings").value("overcommit_ratio", json()) != changes["overcommit_ratio"]) {
    return make_error(StatusCode::kFailedPrecondition,
                      "zone {}'s placement service ignored --overcommit\n"
                      "Finish the zone's upgrade, and repeat the command.",
                      session.get_zone());
  }
  // The controller has this setting, and the others can be shown and changed without it.
  const std::string timeout_target = target + "/witness-timeout";
  const Result<json> timeout =
      witness_timeout.is_null()
          ? session.query_placement(timeout_target)
          : change_zone(session, session.get_zone(),
                        {"PUT", timeout_target, {{"witness_timeout_seconds", witness_timeout}}});
  if (!timeout.ok() && !witness_timeout.is_null()) return timeout.status();
  if (timeout.ok()) status["settings"].update(*timeout);
  return print_result(arguments, status, format_settings);
}

std::string format_release(const json& release) {
  const auto names = release.at("awaited_servers").get<std::vector<std::string>>();
  if (names.empty()) return "No volume waits for a server as its witness.";
  std::string text = fmt::format(
      "Released the volumes and segments that waited for {}: {}.\nThis {}", fmt::join(names, ", "),
      format_field(release, "released_count"), kReleaseCondition);
  if (release.at("refused_count") != 0) {
    text +=
        fmt::format("\n{} stay unavailable, because a standby has writes that their replica lacks.",
                    format_field(release, "refused_count"));
  }
  return text;
}

Status release_awaited(const CliSession& session) {
  if (!session.arguments.has("--force")) {
    return make_error(StatusCode::kFailedPrecondition, "the release {}\nPass --force if none was.",
                      kReleaseCondition);
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      release, change_zone(session, session.get_zone(),
                           {"POST", session.get_zone_target("/recovery/release-awaited")}));
  return print_result(session.arguments, release, format_release);
}

Status prioritize_volume(const CliSession& session) {
  const bool is_prioritized = !session.arguments.has("--undo");
  // An id needs no lookup, so the priority of a deleted volume can be removed.
  std::string id = session.arguments.get_text("NAME");
  if (!parse_volume_id(id).ok() || session.arguments.has("--tenant") ||
      session.arguments.has("--zone")) {
    BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kAccept));
    id = format_field(volume, "id");
  }
  BULKHEAD_ASSIGN_OR_RETURN(parsed_id, parse_volume_id(id));
  BULKHEAD_ASSIGN_OR_RETURN(
      status, call_with_revision(session,
                                 {"PUT",
                                  get_volume_target({{"id", id}}) + "/priority",
                                  {{"is_prioritized", is_prioritized}}},
                                 make_zone_target(parsed_id.zone, "/recovery?entry_limit=0"),
                                 "/settings_revision"));
  return print_result(session.arguments, status,
                      is_prioritized ? "The volume is recovered before all others."
                                     : "The volume has its normal priority.");
}

Status move_volume(const CliSession& session) {
  const std::string server = session.arguments.get_text("--from");
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kAccept));
  std::string last_progress;
  for (bool is_first = true;; is_first = false) {
    BULKHEAD_ASSIGN_OR_RETURN(volume, session.api.call({"GET", target}));
    const std::string members = format_servers(volume);
    if (!has_replica_on(volume, server)) {
      if (!is_first)
        return print_result(session.arguments, volume, "The volume is on " + members + ".");
      return make_error(StatusCode::kFailedPrecondition,
                        "the volume has no replica on {:?}\nIt is on {}.", server, members);
    }
    BULKHEAD_ASSIGN_OR_RETURN(status,
                              session.api.call({"POST", target + "/move", {{"from", server}}}));
    for (const json& entry : status.at("entries")) {
      const std::string progress = entry.at("is_active")
                                       ? format_size_field(entry, "remaining_bytes") + " left"
                                       : format_field(entry, "explanation");
      if (!is_first && std::exchange(last_progress, progress) != progress) print_note(progress);
    }
    std::this_thread::sleep_for(kServerPollInterval);
  }
}

}  // namespace

CommandList list_recovery_commands() {
  const Parameter zone = make_zone_parameter();
  return {
      {"recovery", "Inspect and steer a zone's recovery", "recovery status --zone a"},
      make_api_command(
          {"recovery status",
           "Show the recovery budget and queue",
           "recovery status --zone a",
           {zone, {"--entries", kOptional, "COUNT", "Queue entries to show (default: 20)"}}},
          show_recovery_status),
      make_api_command(
          {"recovery set-budget",
           "Limit the zone's recovery traffic",
           "recovery set-budget --zone a 20%",
           {zone,
            {"BUDGET", kRequired, "", "20% of the zone's bandwidth, 50MiB/s, or 0"},
            {"--copy-limit", kOptional, "RATE", "A lower limit for copies alone (default: none)"}}},
          set_recovery_budget),
      make_api_command({"recovery pause",
                        "Stop all copying, and keep the budget",
                        "recovery pause --zone a",
                        {zone}},
                       pause_recovery),
      make_api_command(
          {"recovery resume", "Continue after a pause", "recovery resume --zone a", {zone}},
          resume_recovery),
      make_api_command({"volume move",
                        "Replace a volume's replica on one server, within the recovery budget",
                        "volume move a/db --from a-server-1",
                        {make_volume_parameter(),
                         make_zone_filter_parameter(),
                         make_tenant_parameter(),
                         {"--from", kRequired, "SERVER", "Its primary or its mirror"}}},
                       move_volume),
      make_api_command({"recovery prioritize",
                        "Recover one volume before all others",
                        "recovery prioritize a/db",
                        {make_volume_parameter(),
                         make_zone_filter_parameter(),
                         make_tenant_parameter(),
                         {"--undo", kFlag, "", "Restore the volume's normal priority"}}},
                       prioritize_volume),
      make_api_command(
          {"recovery configure",
           "Show or change the zone's other recovery settings",
           "recovery configure --zone a --rebalancing off",
           {zone,
            {"--rebalancing", kOptional, "on|off", "Even out space and primaries"},
            {"--standby", kOptional, "on|off", "Keep a third copy of each volume that stores data"},
            {"--standby-threshold", kOptional, "SIZE",
             "The least data of a volume that gets one; 0 for any data"},
            {"--overcommit", kOptional, "RATIO", "Provision up to this multiple of the capacity"},
            {"--witness-timeout", kOptional, "TIME|off",
             "Wait for a dead server; only if no disk is ever restored from an image"},
            {"--server-cap", kOptional, "PERCENTAGE", "Of one server's bandwidth, for copies"}}},
          configure_recovery),
      make_api_command(
          {"recovery release-awaited",
           "After a power loss, serve the volumes whose other server stays down",
           "recovery release-awaited --force --zone a",
           {zone, {"--force", kFlag, "", "State that no disk was restored from an image"}}},
          release_awaited),
  };
}

}  // namespace bulkhead
