// An operator's decisions after a loss of a zone's etcd.

#include <absl/strings/ascii.h>

#include "api/json_reader.h"
#include "api/router.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

Result<pb::ControlRebuild> read_rebuild_request(const RoutedCall& call, const std::string& zone) {
  JsonReader body = JsonReader::parse(call.request.body);
  const std::string action_name = body.get_string("action");
  std::optional<std::string> volume_id;
  if (body.has_field("volume_id")) volume_id = body.get_string("volume_id");
  BULKHEAD_RETURN_IF_ERROR(body.finish());

  pb::ControlRebuild::Action action{};
  if (!pb::ControlRebuild::Action_Parse(absl::AsciiStrToUpper(action_name), &action)) {
    return make_error(StatusCode::kInvalidArgument, "action is '{}', not start, accept or discard",
                      action_name);
  }
  if (action == (volume_id ? pb::ControlRebuild::START : pb::ControlRebuild::DISCARD)) {
    return absl::InvalidArgumentError("discard needs a volume_id, and start takes none");
  }
  pb::ControlRebuild request;
  request.set_action(action);
  if (!volume_id) return request;
  BULKHEAD_ASSIGN_OR_RETURN(id, parse_volume_id(*volume_id));
  if (id.zone != zone || id.number == 0) {
    return make_error(StatusCode::kInvalidArgument, "volume_id {} is not of zone {}", *volume_id,
                      zone);
  }
  request.set_volume_id(id.number);
  return request;
}

Status control_rebuild(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(body, read_rebuild_request(*call, zone->get_name()));
  if (body.volume_id() != 0) {
    call->subject_id = format_volume_id(zone->get_name(), VolumeId(body.volume_id()));
  }
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_zone_change_request());
  *request.mutable_control_rebuild() = std::move(body);
  zone->call_controller(
      std::move(request), call->make_ticket(CallPriority::kHigh),
      forward_errors(call, [](const CallPointer& call, const pb::ControllerReply&) {
        call->respond(JsonView::object());
      }));
  return {};
}

}  // namespace

void add_rebuild_routes(Router& router) {
  router.add_route(
      {"POST", "/v1/zones/{zone}/rebuild", Access::kOperator, control_rebuild, {"revision"}});
}

}  // namespace bulkhead
