// Calls that prepare the stop of one server, or of all servers of a rack or a domain.

#include <absl/strings/ascii.h>

#include "api/json_reader.h"
#include "api/router.h"
#include "common/names.h"

namespace bulkhead {
namespace {

// Copies the path's server, rack or domain to `message`.
template <typename Message>
Status select_servers(const RoutedCall& call, Message& message) {
  constexpr std::size_t kMaxLength = 255;
  const auto [kind, name] =
      call.path_parameters.contains("domain") ? std::pair("domain", message.mutable_domain())
      : call.path_parameters.contains("rack") ? std::pair("rack", message.mutable_rack())
                                              : std::pair("server", message.mutable_server_name());
  *name = call.path_parameters.at(kind);
  return check_printable(fmt::format("the {} name", kind), *name, kMaxLength);
}

Status set_server_mode(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  pb::PlacementRequest request;
  pb::SetServerMode& change = *request.mutable_set_server_mode();
  BULKHEAD_RETURN_IF_ERROR(select_servers(*call, change));
  JsonReader body = JsonReader::parse(call->request.body);
  const std::string mode_name = body.get_string("mode");
  change.set_moves_written_volumes(body.get_bool("moves_written_volumes", false));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  pb::SetServerMode::Mode mode{};
  if (!pb::SetServerMode::Mode_Parse(absl::AsciiStrToUpper(mode_name), &mode)) {
    return make_error(StatusCode::kInvalidArgument,
                      "mode is '{}', not in_service, maintenance or draining", mode_name);
  }
  change.set_mode(mode);
  send_recovery_request(call, *zone, std::move(request));
  return {};
}

// Only the controller knows where the snapshots are.
void respond_with_stop_forecast(const CallPointer& call, ZoneClient* zone,
                                const pb::StopForecast& forecast) {
  pb::ControllerRequest request = call->make_controller_request();
  *request.mutable_list_nodes()->mutable_stopping_server_names() = forecast.server_names();
  request.mutable_list_nodes()->mutable_stopping_server_names()->MergeFrom(
      forecast.absent_server_names());
  zone->call_controller(
      std::move(request), call->make_short_ticket(),
      forward_errors(
          call, [zone, forecast](const CallPointer& call, const pb::ControllerReply& reply) {
            call->respond(render_stop_forecast(zone->get_name(), forecast, reply.zone_status()));
          }));
}

Status show_stop_forecast(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  pb::PlacementRequest request;
  BULKHEAD_RETURN_IF_ERROR(select_servers(*call, *request.mutable_forecast_stop()));
  zone->call_placement(
      std::move(request), call->make_short_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::PlacementReply& reply) {
        respond_with_stop_forecast(call, zone, reply.stop_forecast());
      }));
  return {};
}

}  // namespace

void add_maintenance_routes(Router& router) {
  for (const std::string path :
       {"/v1/zones/{zone}/servers/{server}", "/v1/zones/{zone}/racks/{rack}",
        "/v1/zones/{zone}/domains/{domain}"}) {
    router.add_route(
        {"PUT", path + "/mode", Access::kOperator, set_server_mode, {"settings_revision"}});
    router.add_route({"GET", path + "/stop-forecast", Access::kOperator, show_stop_forecast});
  }
}

}  // namespace bulkhead
