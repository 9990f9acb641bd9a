#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session.h"

namespace bulkhead {
namespace {

using nlohmann::json;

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
  if (const json& recovery = zone.at("recovery"); !recovery.is_null()) {
    row.insert(row.end(),
               {format_field(recovery, "active_count"), format_field(recovery, "queued_count"),
                format_rate_field(recovery, "budget_bytes_per_second")});
  }
  row.resize(9, "?");
  return row;
}

std::string format_region_status(const json& status) {
  std::vector<Row> rows{{"ZONE", "SERVERS UP", "HEALTHY", "DEGRADED", "UNAVAILABLE", "PROVISIONED",
                         "COPYING", "QUEUED", "BUDGET"}};
  std::string errors;
  for (const json& zone : status.at("zones")) {
    rows.push_back(format_zone(zone));
    for (const json& error : zone.at("errors")) {
      errors += fmt::format("\nzone {}: {}\n  {}", format_field(zone, "zone"),
                            format_field(error, "cause"), format_field(error, "remedy"));
    }
  }
  return format_table(rows) + errors;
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
