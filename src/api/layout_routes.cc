// The layout that a zone gives to new volumes.

#include "api/layout_routes.h"

#include "api/router.h"

namespace bulkhead {
namespace {

JsonView render_default_layout(const pb::DefaultLayout& layout) {
  return {{"segment_size_bytes", layout.segment_size_bytes()},
          {"threshold_bytes", layout.threshold_bytes()}};
}

Status show_default_layout(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  pb::ControllerRequest request = call->make_controller_request();
  request.mutable_list_nodes();
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [](const CallPointer& call, const pb::ControllerReply& reply) {
        call->respond(render_default_layout(reply.zone_status().default_layout()));
      }));
  return {};
}

Status set_default_layout(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  JsonReader body = JsonReader::parse(call->request.body);
  pb::DefaultLayout layout;
  layout.set_segment_size_bytes(read_segment_size(body));
  layout.set_threshold_bytes(body.get_count("threshold_bytes", layout.segment_size_bytes()));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_zone_change_request());
  *request.mutable_set_default_layout() = layout;
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [layout](const CallPointer& call, const pb::ControllerReply&) {
        call->respond(render_default_layout(layout));
      }));
  return {};
}

}  // namespace

std::uint64_t read_segment_size(JsonReader& body) {
  const std::uint64_t size = body.get_count("segment_size_bytes");
  if (size > kMaxVolumeSize || size % kMiB != 0) {
    body.record_error(
        make_error(StatusCode::kInvalidArgument,
                   "segment_size_bytes is {}, not 0 or a multiple of {} (1 MiB) up to {}", size,
                   kMiB, kMaxVolumeSize));
  }
  return size;
}

void add_layout_routes(Router& router) {
  const std::string path = "/v1/zones/{zone}/default-layout";
  router.add_route({"GET", path, Access::kOperator, show_default_layout});
  router.add_route({"PUT", path, Access::kOperator, set_default_layout, {"revision"}});
}

}  // namespace bulkhead
