// An operator's statements that release restarted replicas whose peer stays down.

#include "api/json_reader.h"
#include "api/router.h"

namespace bulkhead {
namespace {

constexpr Duration kMinWitnessTimeout = std::chrono::seconds(1);
constexpr Duration kMaxWitnessTimeout = std::chrono::hours(24);

using Renderer = JsonView (*)(const pb::WitnessReply&);

JsonView render_timeout(const pb::WitnessReply& reply) {
  return {{"witness_timeout_seconds", static_cast<double>(reply.timeout_ms()) / 1000}};
}

JsonView render_release(const pb::WitnessReply& reply) {
  const auto& names = reply.awaited_server_names();
  return {{"awaited_servers", std::vector<std::string>(names.begin(), names.end())},
          {"released_count", reply.released_count()},
          {"refused_count", reply.refused_count()}};
}

Status forward_request(const CallPointer& call, const pb::WitnessRequest& body, Renderer render) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_zone_change_request());
  *request.mutable_witness() = body;
  zone->call_controller(
      std::move(request), call->make_ticket(CallPriority::kHigh),
      forward_errors(call, [render](const CallPointer& call, const pb::ControllerReply& reply) {
        call->respond(render(reply.witness()));
      }));
  return {};
}

Status show_witness_timeout(const CallPointer& call) {
  return forward_request(call, {}, render_timeout);
}

Status set_witness_timeout(const CallPointer& call) {
  JsonReader body = JsonReader::parse(call->request.body);
  const double seconds = body.get_number("witness_timeout_seconds");
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  if (seconds != 0 &&
      (seconds < to_seconds(kMinWitnessTimeout) || seconds > to_seconds(kMaxWitnessTimeout))) {
    return make_error(StatusCode::kInvalidArgument,
                      "witness_timeout_seconds is {}, not 0 (off) or between {} and {}", seconds,
                      to_seconds(kMinWitnessTimeout), to_seconds(kMaxWitnessTimeout));
  }
  pb::WitnessRequest request;
  request.set_timeout_ms(to_milliseconds(from_seconds(seconds)));
  return forward_request(call, request, render_timeout);
}

Status release_awaited(const CallPointer& call) {
  BULKHEAD_RETURN_IF_ERROR(JsonReader::parse(call->request.body).finish());
  pb::WitnessRequest request;
  request.set_release_awaited(true);
  return forward_request(call, request, render_release);
}

}  // namespace

void add_witness_routes(Router& router) {
  const std::string path = "/v1/zones/{zone}/recovery";
  router.add_route({"GET", path + "/witness-timeout", Access::kOperator, show_witness_timeout});
  router.add_route(
      {"PUT", path + "/witness-timeout", Access::kOperator, set_witness_timeout, {"revision"}});
  router.add_route(
      {"POST", path + "/release-awaited", Access::kOperator, release_awaited, {"revision"}});
}

}  // namespace bulkhead
