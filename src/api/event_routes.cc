// Lists the failovers, copies and stalls of a zone or of one volume.

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "api/router.h"
#include "api/volume_request.h"
#include "common/units.h"
#include "common/volume_id.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

using Event = pb::Event;

std::string describe_cause(const pb::EventPage::Entry& entry) {
  const std::string& server = entry.other_server_name();
  switch (entry.event().cause()) {
    case Event::MEMBER_DOWN:
      return server + " was down";
    case Event::REPLICA_UNUSABLE:
      return fmt::format("the replica on {} was missing or outdated", server);
    case Event::MEMBER_RESIGNED:
      return server + " was stopping or had a slow disk";
    case Event::CLIENT_CUT_OFF:
      return "the client could not reach " + server;
    case Event::OUT_OF_SYNC:
      return server + " was out of sync";
    case Event::PLANNED:
      return "it was planned, as for a drain, maintenance or rebalancing";
    case Event::SLOW_MEMBER:
      return "a member's disk or link was slow";
    case Event::SNAPSHOT_SPACE:
      return "a member lacked the space to keep the data of a snapshot";
    case Event::DISK_SPACE:
      return "a member's disk had no room for new data";
    case Event::NEW_SESSION:
      return "the client had lost its connection to the primary";
    default:
      return "of a cause that this version does not know";
  }
}

std::string describe_event(const pb::EventPage::Entry& entry) {
  const std::string& server = entry.server_name();
  const double seconds = to_seconds(to_duration(entry.event().duration_ms()));
  switch (entry.event().kind()) {
    case Event::FAILOVER:
      return fmt::format("{} became the primary, because {}.", server, describe_cause(entry));
    case Event::COPY:
      return fmt::format("A copy on {} replaced {}, because {}.", server, entry.other_server_name(),
                         describe_cause(entry));
    case Event::STALL:
      return fmt::format("Writes stalled for {:.1f} s, because {}.", seconds,
                         describe_cause(entry));
    case Event::WAIT:
      return fmt::format("A request had waited {:.1f} s and still waited, because {}.", seconds,
                         describe_cause(entry));
    case Event::SERVER_DOWN:
      return server + " was declared down.";
    case Event::SERVER_UP:
      return server + " returned.";
    case Event::COPY_PURGED:
      return fmt::format("The purge deleted a copy on {} with writes that the members lacked.",
                         server);
    default:
      return "This version does not know the kind of event.";
  }
}

JsonView render_event(const std::string& zone, const pb::EventPage::Entry& entry) {
  const Event& event = entry.event();
  const VolumeId id(event.volume_id());
  const std::string cause = event.cause() != Event::NONE ? Event::Cause_Name(event.cause()) : "";
  return {{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(event.unix_ms()),
                                    absl::UTCTimeZone())},
          {"zone", zone},
          {"kind", absl::AsciiStrToLower(Event::Kind_Name(event.kind()))},
          {"cause", render_optional_text(absl::AsciiStrToLower(cause))},
          {"volume_id", render_optional_text(id != 0 ? format_volume_id(zone, id) : "")},
          {"volume_name", render_optional_text(entry.volume_name())},
          {"tenant", render_optional_text(entry.tenant())},
          {"segment_index", event.segment_index()},
          {"server", entry.server_name()},
          {"other_server", render_optional_text(entry.other_server_name())},
          {"duration_seconds", to_seconds(to_duration(event.duration_ms()))},
          {"description", describe_event(entry)}};
}

Status send_event_request(const CallPointer& call, VolumeRequest target) {
  pb::ListEvents& list = *target.request.mutable_list_events();
  BULKHEAD_ASSIGN_OR_RETURN(page_size, call->get_page_size());
  list.set_page_size(page_size);
  if (const auto text = call->query.find("since"); text != call->query.end()) {
    absl::Time since;
    if (!absl::ParseTime(absl::RFC3339_full, text->second, &since, nullptr)) {
      return make_error(StatusCode::kInvalidArgument,
                        "since is '{}', not a time such as 2027-01-08T14:30:00Z", text->second);
    }
    list.set_since_unix_ms(absl::ToUnixMillis(since));
  }
  std::uint64_t page_token = 0;
  if (const std::string& text = call->query["page_token"];
      !text.empty() && !absl::SimpleAtoi(text, &page_token)) {
    return absl::InvalidArgumentError("page_token is not the next_page_token of an earlier page");
  }
  list.set_page_token(page_token);
  target.zone->call_controller(
      std::move(target.request), call->make_ticket(),
      forward_errors(
          call, [zone = target.zone](const CallPointer& call, const pb::ControllerReply& reply) {
            const std::uint64_t token = reply.event_page().next_page_token();
            call->respond(render_object(
                {{"events", render_array(reply.event_page().entries(),
                                         std::bind_front(render_event, zone->get_name()))},
                 {"next_page_token", token != 0 ? JsonView(std::to_string(token)) : JsonView()}}));
          }));
  return {};
}

Status list_zone_events(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  return send_event_request(call, {zone, call->make_controller_request()});
}

Status list_volume_events(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  return send_event_request(call, std::move(target));
}

}  // namespace

void add_event_routes(Router& router) {
  const std::vector<std::string_view> keys{"since", "page_size", "page_token"};
  router.add_route({"GET", "/v1/zones/{zone}/events", Access::kOperator, list_zone_events, keys});
  for (const std::string path : kVolumePaths) {
    router.add_route({"GET", path + "/events", Access::kTenant, list_volume_events, keys});
  }
}

}  // namespace bulkhead
