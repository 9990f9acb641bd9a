#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session.h"
#include "common/units.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

bool is_budget_at_minimum(const json& status) {
  return status.at("budget_bytes_per_second") <= status.at("rejoin_bytes_per_second");
}

std::string format_entries(const json& entries) {
  std::vector<Row> rows{
      {"VOLUME", "STATE", "WRITER WAITS", "DEGRADED", "REMAINING", "RATE", "SOURCE", "TARGET"}};
  for (const json& entry : entries) {
    rows.push_back(
        {format_field(entry, "volume_id"),
         entry.at("is_active") ? "copying" : format_field(entry, "reason"),
         format_field(entry, "has_waiting_writer"), format_seconds_field(entry, "degraded_seconds"),
         format_size_field(entry, "remaining_bytes"), format_rate_field(entry, "bytes_per_second"),
         format_field(entry, "source_server"), format_field(entry, "target_server")});
  }
  return format_table(rows);
}

std::string format_recovery_status(const json& status) {
  std::vector<Row> rows{{"Zone", format_field(status, "zone")},
                        {"Budget", format_field(status, "budget")},
                        {"Effective budget", format_rate_field(status, "budget_bytes_per_second")},
                        {"  for rejoin", format_rate_field(status, "rejoin_bytes_per_second")},
                        {"  granted", format_rate_field(status, "granted_bytes_per_second")},
                        {"Copying", format_field(status, "active_count")},
                        {"Queued", format_field(status, "queued_count")}};
  for (const auto& [reason, count] : status.at("queued_count_by_reason").items()) {
    if (count != 0) rows.push_back({"  " + reason, count.dump()});
  }
  rows.push_back({"Time left", format_seconds_field(status, "estimated_seconds")});
  rows.push_back({"Copied so far", format_size_field(status, "copied_bytes_total")});
  const json& entries = status.at("entries");
  return format_table(rows) + (entries.empty() ? "" : "\n" + format_entries(entries));
}

Status show_recovery_status(const Session& session) {
  int entry_limit = 20;
  BULKHEAD_RETURN_IF_ERROR(
      session.arguments.parse_into("--entries", make_integer_parser(0, 1000), entry_limit));
  const std::string target =
      session.get_zone_target(fmt::format("/recovery?entry_limit={}", entry_limit));
  BULKHEAD_ASSIGN_OR_RETURN(status, session.api.call({"GET", target}));
  return print_result(session.arguments, status, format_recovery_status);
}

Status set_recovery_budget(const Session& session) {
  const std::string budget = session.arguments.get_text("BUDGET");
  BULKHEAD_RETURN_IF_ERROR(parse_budget(budget).status());
  BULKHEAD_ASSIGN_OR_RETURN(
      status,
      session.api.call({"PUT", session.get_zone_target("/recovery/budget"), {{"budget", budget}}}));
  std::string text =
      fmt::format("The effective recovery budget of zone {} is {}.", session.get_zone(),
                  format_rate_field(status, "budget_bytes_per_second"));
  if (is_budget_at_minimum(status)) {
    const std::string note =
        "The effective budget is never below the share that rejoin needs. Nothing is copied to new "
        "replicas, so writes to a degraded volume wait until its other server returns.";
    if (session.arguments.has("--json")) print_note("note: " + note);
    text += "\n" + note;
  }
  return print_result(session.arguments, status, text);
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
           {zone, {"BUDGET", kRequired, "", "20% of the zone's bandwidth, 50MiB/s, or 0"}}},
          set_recovery_budget),
  };
}

}  // namespace bulkhead
