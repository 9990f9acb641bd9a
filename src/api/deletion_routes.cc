// Calls that delete and restore volumes.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "api/router.h"
#include "api/volume_fields.h"
#include "api/volume_request.h"
#include "common/names.h"

namespace bulkhead {
namespace {

Status delete_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  const std::string& purge = call->query.try_emplace("purge", "false").first->second;
  if (purge != "true" && purge != "false") {
    return make_error(StatusCode::kInvalidArgument, "purge is '{}', not true or false", purge);
  }
  target.request.mutable_delete_volume()->set_is_restorable(purge == "false");
  return send_volume_request(
      call, std::move(target), [](const CallPointer& call, ZoneClient&, const pb::Volume& volume) {
        call->respond(JsonView::object({{"restorable_until", render_purge_time(volume.config())}}));
      });
}

Status undelete_volume(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  pb::UndeleteVolume& undelete = *target.request.mutable_undelete_volume();
  JsonReader body = JsonReader::parse(call->request.body);
  if (body.has_field("name")) undelete.set_new_name(read_volume_name(body));
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  return send_volume_request(
      call, std::move(target),
      [](const CallPointer& call, ZoneClient& zone, const pb::Volume& volume) {
        call->respond(render_volume(zone.get_name(), volume));
      });
}

Status list_deleted_volumes(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  pb::ListDeletedVolumes& list = *request.mutable_list_deleted_volumes();
  if (call->query.contains("name"))
    BULKHEAD_RETURN_IF_ERROR(check_name("name", call->query["name"]));
  list.set_name(call->query["name"]);
  list.set_includes_all_tenants(list.name().empty() && call->query["tenant"].empty());
  if (const std::string& token = call->query["page_token"]; !token.empty()) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(token, '-');
    std::int64_t time = 0;
    std::uint64_t id = 0;
    if (!absl::SimpleAtoi(parts.first, &time) || !absl::SimpleAtoi(parts.second, &id)) {
      return absl::InvalidArgumentError("page_token is not the next_page_token of an earlier page");
    }
    list.set_last_time(time);
    list.set_last_id(id);
  }
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::ControllerReply& reply) {
        call->respond(render_object(
            {{"volumes", render_array(reply.page().volumes(),
                                      std::bind_front(render_volume, zone->get_name()))},
             {"next_page_token", render_optional_text(reply.page().next_page_token())}}));
      }));
  return {};
}

}  // namespace

void add_deletion_routes(Router& router) {
  router.add_route({"GET",
                    "/v1/zones/{zone}/deleted-volumes",
                    Access::kTenant,
                    list_deleted_volumes,
                    {"name", "tenant", "page_token"}});
  for (const std::string path : kVolumePaths) {
    router.add_route({"DELETE", path, Access::kTenant, delete_volume, {"revision", "purge"}});
    router.add_route({"POST", path + "/undelete", Access::kTenant, undelete_volume, {"revision"}});
  }
}

}  // namespace bulkhead
