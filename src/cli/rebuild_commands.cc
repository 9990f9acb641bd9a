#include "cli/commands.h"
#include "cli/output.h"
#include "cli/server_calls.h"
#include "cli/session.h"
#include "cli/volume_resolver.h"

namespace bulkhead {
namespace {

using nlohmann::json;

Status send_zone_action(const CliSession& session, const char* action, std::string_view outcome) {
  BULKHEAD_RETURN_IF_ERROR(
      change_zone(session, session.get_zone(),
                  {"POST", session.get_zone_target("/rebuild"), {{"action", action}}})
          .status());
  return print_result(
      session.arguments, {{"zone", session.get_zone()}},
      fmt::format("Zone {} {}. Check `bulkhead status`.\n", session.get_zone(), outcome));
}

Status send_volume_action(const CliSession& session, const char* action, std::string_view verb) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kRefuse));
  const std::string id = format_field(volume, "id");
  const std::string zone = format_field(volume, "zone");
  BULKHEAD_RETURN_IF_ERROR(
      change_zone(
          session, zone,
          {"POST", make_zone_target(zone, "/rebuild"), {{"action", action}, {"volume_id", id}}})
          .status());
  return print_result(session.arguments, {{"id", id}}, fmt::format("{} {}.\n", verb, id));
}

Status start_rebuild(const CliSession& session) {
  return send_zone_action(session, "start", "is rebuilding its records from its servers");
}

Status accept_zone(const CliSession& session) {
  BULKHEAD_RETURN_IF_ERROR(send_zone_action(session, "accept", "waits for no further server"));
  print_note(
      "After a restore, the zone's default encryption is as in the restored records, and its "
      "witness timeout is off. Check `bulkhead encryption show` and `bulkhead recovery "
      "configure`.");
  return {};
}

Status accept_volume(const CliSession& session) {
  return send_volume_action(session, "accept", "Accepted");
}

Status discard_volume(const CliSession& session) {
  return send_volume_action(session, "discard", "Deleted");
}

}  // namespace

CommandList list_rebuild_commands() {
  const Parameter zone = make_zone_parameter();
  const std::vector<Parameter> volume{make_volume_parameter(), make_zone_filter_parameter()};
  return {
      {"rebuild", "Decide what is left in doubt after a loss of etcd", "rebuild accept --zone a"},
      make_api_command({"rebuild accept",
                        "Declare that all of the zone's servers have reported",
                        "rebuild accept --zone a",
                        {zone}},
                       accept_zone),
      make_api_command(
          {"rebuild accept-volume", "Serve a volume that may have been deleted, or be outdated",
           "rebuild accept-volume a/db", volume},
          accept_volume),
      make_api_command({"rebuild discard-volume", "Delete a volume that is in doubt",
                        "rebuild discard-volume a/db", volume},
                       discard_volume),
      make_api_command({"rebuild start",
                        "Collect the zone's records from its servers again",
                        "rebuild start --zone a",
                        {zone}},
                       start_rebuild),
  };
}

}  // namespace bulkhead
