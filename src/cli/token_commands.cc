#include <absl/strings/str_join.h>

#include <limits>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session.h"
#include "common/units.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

std::string format_claims(const json& claims) {
  const json& quota = claims.at("quota");
  const auto volume_count = quota.value<std::uint64_t>("volume_count", 0);
  const auto size = quota.value<std::uint64_t>("size_bytes", 0);
  const auto iops = quota.value<std::uint64_t>("iops", 0);
  const bool has_bandwidth = quota.value<std::uint64_t>("bytes_per_second", 0) != 0;
  return format_table({{"Id", format_field(claims, "id")},
                       {"Tenant", format_field(claims, "tenant")},
                       {"Role", format_field(claims, "role")},
                       {"Expires", format_field(claims, "expires_at")},
                       {"Volumes per zone", volume_count == 0 ? "" : std::to_string(volume_count)},
                       {"Size per zone", size == 0 ? "" : format_size(size)},
                       {"IOPS per volume", iops == 0 ? "" : std::to_string(iops)},
                       {"Bandwidth per volume",
                        has_bandwidth ? format_rate_field(quota, "bytes_per_second") : ""}});
}

Status issue_token(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  Duration lifetime = std::chrono::days(30);
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--lifetime", parse_duration, lifetime));
  json quota;  // A null field selects the API's default.
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--max-volumes", make_integer_parser(0, std::numeric_limits<int>::max()),
                           quota["volume_count"]));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--max-size", parse_size, quota["size_bytes"]));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into(
      "--max-iops", make_integer_parser(0, std::numeric_limits<int>::max()), quota["iops"]));
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--max-bandwidth", parse_rate, quota["bytes_per_second"]));
  const json body{{"tenant", arguments.get_text("TENANT")},
                  {"role", arguments.has("--operator") ? "operator" : "tenant"},
                  {"lifetime_seconds", std::chrono::ceil<std::chrono::seconds>(lifetime).count()},
                  {"quota", quota}};
  BULKHEAD_ASSIGN_OR_RETURN(issued, session.api.call({"POST", "/v1/tokens", body}));
  // Standard output has only the token, for $(bulkhead token issue ...).
  if (!arguments.has("--json")) print_note(format_claims(issued.at("claims")));
  return print_result(arguments, issued, format_field(issued, "token"));
}

Status show_token(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(claims, session.api.call({"GET", "/v1/tokens/self"}));
  return print_result(session.arguments, claims, format_claims);
}

Status revoke_token(const CliSession& session) {
  const std::string id = session.arguments.get_text("ID");
  BULKHEAD_ASSIGN_OR_RETURN(revocation,
                            session.api.call({"DELETE", "/v1/tokens/" + encode_url_component(id)}));
  const std::vector<std::string> pending_zones = revocation.at("pending_zones");
  if (!pending_zones.empty()) {
    print_note(fmt::format("note: zone {} has not stored the revocation yet; the API keeps trying",
                           absl::StrJoin(pending_zones, " and ")));
  }
  return print_result(session.arguments, revocation, fmt::format("Revoked token {}.", id));
}

}  // namespace

CommandList list_token_commands() {
  return {
      {"token", "Issue and revoke API tokens", "token issue acme"},
      make_api_command(
          {"token issue",
           "Print a new token, which cannot be shown again",
           "token issue acme --lifetime 90d --max-size 10TiB",
           {{"TENANT", kRequired, "", "The tenant whose volumes the token manages"},
            {"--operator", kFlag, "",
             "Also manage zones and all tenants' volumes; no default quota"},
            {"--lifetime", kOptional, "DURATION", "Such as 12h (default: 30d)"},
            {"--max-volumes", kOptional, "COUNT", "In each zone; 0 for no limit (default: 5000)"},
            {"--max-size", kOptional, "SIZE", "In each zone; 0 for no limit (default: 32TiB)"},
            {"--max-iops", kOptional, "COUNT",
             "The ceiling of each volume's --iops (default: none)"},
            {"--max-bandwidth", kOptional, "RATE",
             "The ceiling of each volume's --bandwidth (default: none)"}}},
          issue_token),
      make_api_command({"token show", "Show the claims of the configured token", "token show"},
                       show_token),
      make_api_command({"token revoke",
                        "Make the API refuse a token",
                        "token revoke 0123456789abcdef01234567",
                        {{"ID", kRequired, "", "From `token issue`, or from the audit log"}}},
                       revoke_token),
  };
}

}  // namespace bulkhead
