// Calls about group snapshots.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "api/json_reader.h"
#include "api/router.h"
#include "api/snapshot_views.h"
#include "api/volume_request.h"
#include "common/names.h"
#include "protocol/group_limits.h"

namespace bulkhead {
namespace {

// The concatenation of its volumes' revisions.
JsonView render_group_revision(const pb::SnapshotGroup& group) {
  std::string revision;
  for (const pb::SnapshotGroup::Member& member : group.members()) {
    if (member.volume_revision() != 0) revision += fmt::format("{:016x}", member.volume_revision());
  }
  return render_optional_text(revision);
}

// Responds with the reply's group, or with an empty object if it has none.
Status send_group_request(const CallPointer& call, ZoneClient* zone, pb::ControllerRequest request,
                          int http_status = 200) {
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(
          call, [zone, http_status](const CallPointer& call, const pb::ControllerReply& reply) {
            const auto& groups = reply.snapshot_group_page().groups();
            if (groups.empty()) return call->respond(JsonView::object());
            call->subject_id = format_group_id(zone->get_name(), groups[0].group_id());
            JsonView group = render_snapshot_group(zone->get_name(), groups[0]);
            if (call->request.method == "GET") group["revision"] = render_group_revision(groups[0]);
            call->respond(group, http_status);
          }));
  return {};
}

// `text` is an id or a name.
Status add_group_volume(const std::string& zone, const std::string& text,
                        pb::SnapshotGroupRequest& create) {
  const Result<RegionalVolumeId> id = parse_volume_id(text);
  if (!id.ok()) {
    create.add_volume_names(text);
    return check_name("volume name", text);
  }
  create.add_volume_ids(id->number);
  if (id->zone == zone) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "volume {} is not in zone {}: a group's volumes must be in one zone", text,
                    zone);
}

Status create_snapshot_group(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  pb::SnapshotGroupRequest& create = *request.mutable_snapshot_group();
  create.set_action(pb::SnapshotGroupRequest::CREATE);
  JsonReader body = JsonReader::parse(call->request.body);
  create.set_name(body.get_string("name"));
  const std::vector<std::string> volumes = body.get_strings("volumes");
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_RETURN_IF_ERROR(check_name("snapshot name", create.name()));
  BULKHEAD_RETURN_IF_ERROR(check_group_volume_count(volumes.size()));
  for (const std::string& volume : volumes)
    BULKHEAD_RETURN_IF_ERROR(add_group_volume(zone->get_name(), volume, create));
  return send_group_request(call, zone, std::move(request), 201);
}

Status parse_group_revision(const std::string& text, pb::SnapshotGroupRequest& request) {
  constexpr std::size_t kDigitCount = 16;
  for (const absl::string_view digits : absl::StrSplit(text, absl::ByLength(kDigitCount))) {
    std::uint64_t revision = 0;
    if (digits.size() != kDigitCount || !absl::SimpleHexAtoi(digits, &revision)) {
      return make_error(StatusCode::kInvalidArgument,
                        "revision is '{}', not the field 'revision' of the group", text);
    }
    request.add_revisions(revision);
  }
  return {};
}

template <pb::SnapshotGroupRequest::Action kAction>
Status call_snapshot_group(const CallPointer& call) {
  BULKHEAD_RETURN_IF_ERROR(JsonReader::parse(call->request.body).finish());
  BULKHEAD_ASSIGN_OR_RETURN(id, parse_group_id(call->path_parameters.at("group_id")));
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->context.find_zone(id.zone));
  pb::ControllerRequest request = call->make_controller_request();
  request.mutable_snapshot_group()->set_action(kAction);
  request.mutable_snapshot_group()->set_group_id(id.number);
  if (const auto revision = call->query.find("revision"); revision != call->query.end())
    BULKHEAD_RETURN_IF_ERROR(
        parse_group_revision(revision->second, *request.mutable_snapshot_group()));
  call->subject_id = format_group_id(id.zone, id.number);
  return send_group_request(call, zone, std::move(request));
}

Status list_snapshot_groups(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_tenant_request());
  request.mutable_snapshot_group()->set_action(pb::SnapshotGroupRequest::LIST);
  if (const std::string& token = call->query["page_token"]; !token.empty()) {
    const Result<RegionalVolumeId> id = parse_group_id(token);
    if (!id.ok())
      return absl::InvalidArgumentError("page_token is not the next_page_token of an earlier page");
    request.mutable_snapshot_group()->set_group_id(id->number);
  }
  zone->call_controller(
      std::move(request), call->make_ticket(),
      forward_errors(call, [zone](const CallPointer& call, const pb::ControllerReply& reply) {
        const pb::SnapshotGroupPage& page = reply.snapshot_group_page();
        const std::string token = page.last_group_id() == 0
                                      ? ""
                                      : format_group_id(zone->get_name(), page.last_group_id());
        call->respond(render_object(
            {{"groups", render_array(page.groups(),
                                     std::bind_front(render_snapshot_group, zone->get_name()))},
             {"next_page_token", render_optional_text(token)}}));
      }));
  return {};
}

}  // namespace

void add_snapshot_group_routes(Router& router) {
  using Request = pb::SnapshotGroupRequest;
  const std::string groups = "/v1/zones/{zone}/snapshot-groups";
  const std::string group = "/v1/snapshot-groups/{group_id}";
  constexpr Access kAccess = Access::kTenant;
  router.add_route({"GET", groups, kAccess, list_snapshot_groups, {"tenant", "page_token"}});
  router.add_route({"POST", groups, kAccess, create_snapshot_group, {"tenant"}});
  router.add_route({"GET", group, kAccess, call_snapshot_group<Request::GET>});
  router.add_route({"DELETE", group, kAccess, call_snapshot_group<Request::DELETE>});
  router.add_route(
      {"POST", group + "/revert", kAccess, call_snapshot_group<Request::REVERT>, {"revision"}});
}

}  // namespace bulkhead
