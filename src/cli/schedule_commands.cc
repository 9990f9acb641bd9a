// Commands for schedules of snapshots and backups.

#include <absl/strings/strip.h>

#include "cli/commands.h"
#include "cli/lifecycle_commands.h"
#include "cli/output.h"
#include "cli/volume_resolver.h"
#include "common/units.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

Result<std::uint64_t> parse_whole_seconds(std::string_view text) {
  BULKHEAD_ASSIGN_OR_RETURN(duration, parse_duration(text));
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  if (seconds == duration && seconds.count() > 0) return seconds.count();
  return make_error(StatusCode::kInvalidArgument, "{:?} is not a positive number of whole seconds",
                    text);
}

Result<std::string> parse_store_name(const std::string& text) {
  absl::string_view name = text;
  if (absl::ConsumePrefix(&name, "store://")) return std::string(absl::StripSuffix(name, "/"));
  return make_error(StatusCode::kInvalidArgument,
                    "{:?} is not a store:// URL\nSchedules use only the stores of the region.",
                    text);
}

std::string format_schedule_label(const json& schedule) {
  const auto label = schedule.at("labels").begin();
  return fmt::format("{}={}", label.key(), label->get<std::string>());
}

std::string format_schedule(const json& schedule) {
  const std::string store = format_field(schedule, "backup_store");
  return format_table({{"Name", format_field(schedule, "name")},
                       {"Tenant", format_field(schedule, "tenant")},
                       {"Label", format_schedule_label(schedule)},
                       {"Every", format_seconds_field(schedule, "interval_seconds")},
                       {"Keep", format_field(schedule, "keep_count")},
                       {"Group", schedule.at("group") == true ? "yes" : "no"},
                       {"Backups", store.empty() ? "" : "store://" + store},
                       {"State", format_field(schedule, "state")},
                       {"Volumes", format_field(schedule, "volume_count")},
                       {"Last snapshot", format_field(schedule, "last_snapshot_at")},
                       {"Last backup", format_field(schedule, "last_backup_at")},
                       {"Error", format_field(schedule, "error")}});
}

std::string format_schedules(const json& result) {
  if (result.at("schedules").empty()) return "No schedules.";
  std::vector<Row> rows{
      {"NAME", "TENANT", "LABEL", "EVERY", "KEEP", "VOLUMES", "STATE", "LAST SNAPSHOT"}};
  for (const json& schedule : result.at("schedules")) {
    rows.push_back({format_field(schedule, "name"), format_field(schedule, "tenant"),
                    format_schedule_label(schedule),
                    format_seconds_field(schedule, "interval_seconds"),
                    format_field(schedule, "keep_count"), format_field(schedule, "volume_count"),
                    format_field(schedule, "state"), format_field(schedule, "last_snapshot_at")});
  }
  return format_table(rows);
}

Result<json> read_schedule_settings(const Arguments& arguments) {
  json body = json::object();
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--every", parse_whole_seconds, body["interval_seconds"]));
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--keep", make_integer_parser(1, 100), body["keep_count"]));
  return body;
}

Status create_schedule(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  BULKHEAD_ASSIGN_OR_RETURN(body, read_schedule_settings(arguments));
  body.update({{"name", arguments.get_text("NAME")},
               {"labels", json::object()},
               {"group", arguments.has("--group")}});
  BULKHEAD_RETURN_IF_ERROR(
      apply_label_assignments({arguments.get_text("--label")}, body["labels"]));
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--backup-to", parse_store_name, body["backup_store"]));
  BULKHEAD_ASSIGN_OR_RETURN(
      schedule,
      session.api.call(
          {"POST", session.get_zone_target("/schedules" + format_tenant_query(session)), body}));
  return print_result(arguments, schedule,
                      fmt::format("Created schedule {} for the volumes with {}.",
                                  format_field(schedule, "name"), format_schedule_label(schedule)));
}

std::string get_schedule_target(const CliSession& session) {
  return session.get_zone_target("/schedules/" +
                                 encode_url_component(session.arguments.get_text("NAME")));
}

Result<json> fetch_schedule(const CliSession& session) {
  return session.api.call({"GET", get_schedule_target(session) + format_tenant_query(session)});
}

// The revision keeps a delayed request from undoing a later one.
Result<json> change_schedule(const CliSession& session, const char* method, const json& body) {
  BULKHEAD_ASSIGN_OR_RETURN(current, fetch_schedule(session));
  return session.api.call(
      {method,
       fmt::format("{}?revision={}{}", get_schedule_target(session),
                   format_field(current, "revision"), session.format_query({"tenant"})),
       body});
}

Status show_schedule(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(schedule, fetch_schedule(session));
  return print_result(session.arguments, schedule, format_schedule);
}

Status update_schedule(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(body, read_schedule_settings(session.arguments));
  BULKHEAD_ASSIGN_OR_RETURN(schedule, change_schedule(session, "PATCH", body));
  return print_result(session.arguments, schedule, format_schedule);
}

Status delete_schedule(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(schedule, change_schedule(session, "DELETE", nullptr));
  return print_result(session.arguments, schedule,
                      fmt::format("Deleted schedule {}. Its snapshots and backups stay.",
                                  format_field(schedule, "name")));
}

Status list_schedules(const CliSession& session) {
  json result{{"schedules", json::array()}};
  std::string token;
  do {
    const std::string suffix =
        fmt::format("/schedules?page_token={}{}", token, session.format_query({"tenant"}));
    BULKHEAD_ASSIGN_OR_RETURN(page, session.api.call({"GET", session.get_zone_target(suffix)}));
    for (json& schedule : page.at("schedules")) result["schedules"].push_back(std::move(schedule));
    token = encode_url_component(format_field(page, "next_page_token"));
  } while (!token.empty());
  return print_result(session.arguments, result, format_schedules);
}

}  // namespace

CommandList list_schedule_commands() {
  const Parameter name{"NAME", kRequired, "", "The schedule's name"};
  const Parameter zone = make_zone_parameter();
  const Parameter tenant = make_tenant_parameter();
  const auto make_every = [](Parameter::Kind kind) {
    return Parameter{"--every", kind, "TIME", "The interval, such as 15m, 6h or 1d"};
  };
  const auto make_keep = [](Parameter::Kind kind) {
    return Parameter{"--keep", kind, "N", "How many snapshots and backups to keep; 1 to 100"};
  };
  return {
      {"schedule", "Take snapshots and backups at intervals", "schedule list --zone a"},
      make_api_command({"schedule create",
                        "Take snapshots of the volumes with a label, and delete the old ones",
                        "schedule create nightly --zone a --label app=db --every 1d --keep 7",
                        {name,
                         zone,
                         {"--label", kRequired, "KEY=VALUE", "Selects the volumes"},
                         make_every(kRequired),
                         make_keep(kRequired),
                         {"--group", kFlag, "", "Cut all of them at one moment"},
                         {"--backup-to", kOptional, "store://NAME", "Also back up each snapshot"},
                         tenant}},
                       create_schedule),
      make_api_command(
          {"schedule list", "List a zone's schedules", "schedule list --zone a", {zone, tenant}},
          list_schedules),
      make_api_command({"schedule show",
                        "Show whether a schedule is current, and its last error",
                        "schedule show nightly --zone a",
                        {name, zone, tenant}},
                       show_schedule),
      make_api_command({"schedule update",
                        "Change a schedule's interval or retention, and renew its quota",
                        "schedule update nightly --zone a --keep 14",
                        {name, zone, make_every(kOptional), make_keep(kOptional), tenant}},
                       update_schedule),
      make_api_command({"schedule delete",
                        "Delete a schedule. Its snapshots and backups stay",
                        "schedule delete nightly --zone a",
                        {name, zone, tenant}},
                       delete_schedule)};
}

}  // namespace bulkhead
