// Commands that show what volumes use, do and have gone through.

#include <absl/time/time.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "common/units.h"

namespace bulkhead {
namespace {

using nlohmann::json;

// Returns RFC 3339 text.
Result<std::string> parse_start_time(const std::string& text) {
  absl::Time time;
  const auto matches_format = [&](const char* format) {
    return absl::ParseTime(format, text, &time, nullptr);
  };
  if (const auto age = parse_duration(text); age.ok()) {
    time = absl::Now() - absl::FromChrono(*age);
  } else if (std::ranges::none_of(std::array{absl::RFC3339_full, "%Y-%m-%d %H:%M:%E*S",
                                             "%Y-%m-%d %H:%M", "%Y-%m-%d"},
                                  matches_format)) {
    return make_error(StatusCode::kInvalidArgument,
                      "{:?} is no time\nWrite an age such as 15m, or a time in UTC such as "
                      "2027-01-08T14:30:00Z.",
                      text);
  }
  return absl::FormatTime(time, absl::UTCTimeZone());
}

// Joins the arrays `key` of all pages. `target` has a query.
Result<json> fetch_all_pages(ApiClient& api, const std::string& target, const char* key) {
  json elements = json::array();
  for (std::string token;;) {
    BULKHEAD_ASSIGN_OR_RETURN(page,
                              api.call({"GET", fmt::format("{}&page_token={}", target, token)}));
    for (json& element : page.at(key)) elements.push_back(std::move(element));
    token = encode_url_component(format_field(page, "next_page_token"));
    if (token.empty()) return elements;
  }
}

std::string format_events(const json& result) {
  if (result.at("events").empty()) return "No events.";
  std::vector<Row> rows{{"TIME", "KIND", "VOLUME", "TENANT", "DESCRIPTION"}};
  for (const json& event : result.at("events")) {
    std::string volume =
        format_field(event, event.at("volume_name").is_null() ? "volume_id" : "volume_name");
    if (event.at("segment_index") != 0)
      volume += " segment " + format_field(event, "segment_index");
    rows.push_back({format_field(event, "time"), format_field(event, "kind"), volume,
                    format_field(event, "tenant"), format_field(event, "description")});
  }
  return format_table(rows);
}

Status list_events(const CliSession& session) {
  std::string since;
  BULKHEAD_RETURN_IF_ERROR(session.arguments.parse_into("--since", parse_start_time, since));
  std::string target = session.get_zone_target("");
  if (session.arguments.has("--volume")) {
    BULKHEAD_ASSIGN_OR_RETURN(volume,
                              fetch_named_volume(session, session.arguments.get_text("--volume"),
                                                 UncertainName::kAccept));
    target = get_volume_target(volume);
  }
  target +=
      "/events?page_size=1000" + (since.empty() ? "" : "&since=" + encode_url_component(since));
  BULKHEAD_ASSIGN_OR_RETURN(events, fetch_all_pages(session.api, target, "events"));
  // The API lists the latest report first, and a stall is reported up to seconds after its end.
  std::reverse(events.begin(), events.end());
  std::stable_sort(events.begin(), events.end(), [](const json& left, const json& right) {
    return left.at("time") < right.at("time");
  });
  return print_result(session.arguments, {{"events", std::move(events)}}, format_events);
}

std::string format_top_volumes(const json& result) {
  if (result.at("volumes").empty()) return "No volumes.";
  std::vector<Row> rows{
      {"NAME", "TENANT", "READS", "WRITES", "THROTTLED", "WAITING", "PRIMARY", "ID"}};
  for (const json& volume : result.at("volumes")) {
    const json& activity = volume.at("activity");
    rows.push_back({format_field(volume, "name"), format_field(volume, "tenant"),
                    format_requests(activity, "read"), format_requests(activity, "write"),
                    activity.at("is_throttled") ? "yes" : "",
                    volume.at("client_wait_seconds") > 0
                        ? format_seconds_field(volume, "client_wait_seconds")
                        : "",
                    format_field(volume, "primary"), format_field(volume, "id")});
  }
  return format_table(rows);
}

Status list_top_volumes(const CliSession& session) {
  const std::string target =
      session.get_zone_target("/top-volumes?") + session.format_query({"order", "limit", "server"});
  BULKHEAD_ASSIGN_OR_RETURN(result, session.api.call({"GET", target}));
  return print_result(session.arguments, result, format_top_volumes);
}

std::string format_usage(const json& result) {
  std::vector<Row> rows{{"TENANT", "VOLUMES", "PROVISIONED", "USED", "SNAPSHOTS"}};
  for (const json& totals : result.at("tenants")) {
    rows.push_back({format_field(totals, "tenant"), format_field(totals, "volume_count"),
                    format_size_field(totals, "size_bytes"),
                    (totals.at("unmeasured_pair_count") != 0 ? "at least " : "") +
                        format_size_field(totals, "used_bytes"),
                    format_size_field(totals, "snapshot_bytes")});
  }
  return format_table(rows);
}

Status show_usage(const CliSession& session) {
  const std::string target = session.get_zone_target("/usage?") + session.format_query({"tenant"});
  BULKHEAD_ASSIGN_OR_RETURN(tenants, fetch_all_pages(session.api, target, "tenants"));
  return print_result(session.arguments,
                      {{"zone", session.get_zone()}, {"tenants", std::move(tenants)}},
                      format_usage);
}

}  // namespace

CommandList list_activity_commands() {
  using enum Parameter::Kind;
  return {
      make_api_command(
          {"volume top",
           "List the busiest volumes of a zone or server",
           "volume top --zone a --order bandwidth",
           {make_zone_parameter(),
            {"--server", kOptional, "SERVER", "Only volumes with a replica on this server"},
            {"--order", kOptional, "ORDER", "iops (the default), bandwidth or wait"},
            {"--limit", kOptional, "COUNT", "Volumes to list (default: 20)"}}},
          list_top_volumes),
      make_api_command(
          {"events",
           "List the failovers, copies and stalls of a zone or volume, with their causes",
           "events --zone a --volume db --since 2h",
           {make_zone_parameter(),
            {"--volume", kOptional, "NAME", "Only this volume's; required for a tenant's token"},
            make_tenant_parameter(),
            {"--since", kOptional, "TIME", "An age such as 15m, or a time in UTC"}}},
          list_events),
      make_api_command({"usage",
                        "Show each tenant's provisioned and used bytes in a zone",
                        "usage --zone a --json",
                        {make_zone_parameter(), make_tenant_parameter()}},
                       show_usage)};
}

}  // namespace bulkhead
