#include "cli/commands.h"
#include "cli/output.h"
#include "cli/recovery_view.h"
#include "cli/session.h"

namespace bulkhead {
namespace {

using nlohmann::json;

std::string format_budget(const json& recovery) {
  if (recovery.at("settings").at("is_paused")) return "paused";
  if (is_budget_at_minimum(recovery)) return "rejoin only, " + format_rejoin_limit(recovery);
  return format_rate_field(recovery, "budget_bytes_per_second");
}

// Placement hears of a waiting writer from a live member within a second. The controller hears of
// every stall from the client, but seconds later.
std::string format_stalled_count(const json& zone) {
  const json& summary = zone.at("summary");
  const json& recovery = zone.at("recovery");
  if (summary.is_null() && recovery.is_null()) return "?";
  return std::to_string(
      std::max(summary.is_null() ? 0 : summary.value("stalled_count", 0),
               recovery.is_null() ? 0 : recovery.value("waiting_writer_count", 0)));
}

Row format_zone(const json& zone) {
  Row row{format_field(zone, "zone")};
  if (const json& summary = zone.at("summary"); !summary.is_null()) {
    row.insert(
        row.end(),
        {format_field(summary, "up_server_count") + "/" + format_field(summary, "server_count"),
         format_field(summary, "healthy_count"), format_field(summary, "degraded_count"),
         format_field(summary, "unavailable_count"),
         format_size_field(summary, "provisioned_bytes") + " of " +
             format_size_field(summary, "capacity_bytes")});
  }
  row.resize(6, "?");
  row.push_back(format_stalled_count(zone));
  if (const json& recovery = zone.at("recovery"); !recovery.is_null()) {
    row.insert(row.end(), {format_field(recovery, "active_count"),
                           format_field(recovery, "queued_count"), format_budget(recovery)});
  }
  row.resize(10, "?");
  const json::json_pointer level("/summary/feature_level");
  row.push_back(zone.contains(level) ? zone.at(level).dump() : "?");
  return row;
}

// Empty for a zone in order.
std::string format_next_steps(const json& zone) {
  std::string text;
  for (const json& error : zone.at("errors")) text += format_field(error, "cause") + "\n";
  const json& summary = zone.at("summary");
  if (summary.is_null()) return text;
  const std::string name = format_field(zone, "zone");
  for (const json& notice : summary.value("notices", json::array())) {
    text += fmt::format("Zone {}: {}\n", name, notice.get<std::string>());
  }
  if (summary.at("up_server_count") != summary.at("server_count")) {
    text += fmt::format("Zone {0} has servers down:       bulkhead server list --zone {0}\n", name);
  }
  if (summary.at("degraded_count") != 0 || summary.at("unavailable_count") != 0) {
    text += fmt::format(
        "Zone {0} has unhealthy volumes:  bulkhead volume list --zone {0} --unhealthy\n", name);
  }
  if (const auto count = summary.value("degraded_snapshot_volume_count", 0U); count != 0) {
    text += fmt::format("Zone {} is fetching snapshots of {}: keep the disks of stopped servers\n",
                        name, format_count(count, "volume"));
  }
  return text;
}

std::string format_region_status(const json& status) {
  std::vector<Row> rows{{"ZONE", "SERVERS UP", "HEALTHY", "DEGRADED", "UNAVAILABLE", "PROVISIONED",
                         "STALLED", "COPYING", "QUEUED", "BUDGET", "FEATURE LEVEL"}};
  std::string notes;
  for (const json& zone : status.at("zones")) {
    rows.push_back(format_zone(zone));
    notes += format_next_steps(zone);
  }
  return format_table(rows) + (notes.empty() ? "" : "\n" + notes);
}

Status show_region_status(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(status, session.api.call({"GET", "/v1/status"}));
  return print_result(session.arguments, status, format_region_status);
}

}  // namespace

CommandList list_status_commands() {
  return {make_api_command({"status", "Show every zone's servers, volumes and recovery", "status"},
                           show_region_status)};
}

}  // namespace bulkhead
