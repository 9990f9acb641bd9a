// Commands for the layout that a zone gives to new volumes.

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/server_calls.h"
#include "cli/session.h"
#include "common/units.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

std::string format_default_layout(const json& layout) {
  if (layout.at("segment_size_bytes") == 0)
    return "A new volume is one pair, unless it is created with --segment-size.";
  return fmt::format(
      "A new volume of more than {} has segments of {}, unless it is created with --segment-size.\n"
      "Each segment fails over and waits for a second copy by itself.",
      format_size_field(layout, "threshold_bytes"),
      format_size_field(layout, "segment_size_bytes"));
}

Status show_default_layout(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(layout,
                            session.api.call({"GET", session.get_zone_target("/default-layout")}));
  return print_result(session.arguments, layout, format_default_layout);
}

Status set_default_layout(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  json body;
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--segment-size", parse_size, body["segment_size_bytes"]));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--above", parse_size, body["threshold_bytes"]));
  BULKHEAD_ASSIGN_OR_RETURN(layout,
                            change_zone(session, session.get_zone(),
                                        {"PUT", session.get_zone_target("/default-layout"), body}));
  return print_result(arguments, layout, format_default_layout);
}

}  // namespace

CommandList list_layout_commands() {
  const Parameter zone = make_zone_parameter();
  return {
      {"layout", "Choose whether a zone divides large volumes into segments",
       "layout show --zone a"},
      make_api_command({"layout show",
                        "Show the layout of the zone's new volumes",
                        "layout show --zone a",
                        {zone}},
                       show_default_layout),
      make_api_command(
          {"layout set",
           "Segment the zone's new volumes; P2 and P3 then hold for each segment",
           "layout set --zone a --segment-size 64GiB --above 256GiB",
           {zone,
            {"--segment-size", kRequired, "SIZE", "64GiB is recommended; 0 turns it off"},
            {"--above", kOptional, "SIZE", "Only larger volumes; the segment size by default"}}},
          set_default_layout),
  };
}

}  // namespace bulkhead
