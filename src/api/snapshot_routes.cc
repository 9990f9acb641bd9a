// Calls about the snapshots of one volume.

#include "api/encryption_routes.h"
#include "api/json_reader.h"
#include "api/router.h"
#include "api/snapshot_views.h"
#include "api/volume_request.h"
#include "common/names.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

// Responds with the result of `render_list`, which receives the zone and the reply's SnapshotList.
template <typename Function>
Status send_snapshot_request(const CallPointer& call, VolumeRequest&& target, Function render_list,
                             int http_status = 200) {
  target.zone->call_controller(
      std::move(target.request), call->make_ticket(),
      forward_errors(call, [zone = target.zone, render_list, http_status](
                               const CallPointer& call, const pb::ControllerReply& reply) {
        const Result<JsonView> body = render_list(*zone, reply.snapshot_list());
        body.ok() ? call->respond(*body, http_status) : call->fail(body.status());
      }));
  return {};
}

Result<VolumeRequest> make_snapshot_change(const RoutedCall& call,
                                           pb::ChangeSnapshot::Action action,
                                           const std::string& name) {
  BULKHEAD_RETURN_IF_ERROR(check_name("snapshot name", name));
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(call));
  target.request.mutable_change_snapshot()->set_action(action);
  target.request.mutable_change_snapshot()->set_name(name);
  return target;
}

Status create_snapshot(const CallPointer& call) {
  JsonReader body = JsonReader::parse(call->request.body);
  const std::string name = body.get_string("name");
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_ASSIGN_OR_RETURN(target, make_snapshot_change(*call, pb::ChangeSnapshot::CREATE, name));
  const auto render_created = [name](const ZoneClient& zone,
                                     const pb::SnapshotList& list) -> Result<JsonView> {
    BULKHEAD_ASSIGN_OR_RETURN(snapshot, find_created_snapshot(list, name));
    return render_snapshot(zone.get_name(), snapshot);
  };
  return send_snapshot_request(call, std::move(target), render_created, 201);
}

template <pb::ChangeSnapshot::Action kAction>
Status change_snapshot(const CallPointer& call) {
  BULKHEAD_RETURN_IF_ERROR(JsonReader::parse(call->request.body).finish());
  BULKHEAD_ASSIGN_OR_RETURN(
      target, make_snapshot_change(*call, kAction, call->path_parameters.at("snapshot")));
  return send_snapshot_request(
      call, std::move(target),
      [](const ZoneClient&, const pb::SnapshotList&) { return JsonView::object(); });
}

Status list_snapshots(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.set_list_snapshots(true);
  return send_snapshot_request(
      call, std::move(target), [](const ZoneClient& zone, const pb::SnapshotList& list) {
        return JsonView::object(
            {{"snapshots",
              render_array(list.snapshots(), std::bind_front(render_snapshot, zone.get_name()))}});
      });
}

void add_snapshot_segments(const pb::SnapshotList& list, pb::Volume& reader) {
  pb::SegmentLayout& layout = *reader.mutable_config()->mutable_layout();
  layout.set_segment_size_bytes(list.config().layout().segment_size_bytes());
  layout.set_volume_size_bytes(reader.config().size_bytes());
  for (const pb::VolumeConfig& members : list.segments()) {
    pb::VolumeConfig config = reader.config();
    config.set_volume_id(members.volume_id());
    config.set_epoch(members.epoch());
    *config.mutable_primary() = members.primary();
    *config.mutable_mirror() = members.mirror();
    if (get_segment_index(config) < count_segments(layout))
      *reader.add_segments()->mutable_config() = std::move(config);
  }
}

Result<JsonView> render_snapshot_attachment(const ZoneClient& zone, const pb::SnapshotList& list,
                                            const std::string& name) {
  BULKHEAD_ASSIGN_OR_RETURN(snapshot, find_created_snapshot(list, name));
  pb::Volume volume;
  volume.set_name(list.config().name() + "@" + name);
  pb::VolumeConfig& config = *volume.mutable_config();
  config.set_volume_id(list.config().volume_id());
  config.set_version(list.config().version());
  config.set_epoch(list.config().epoch());
  config.set_tenant(list.config().tenant());
  config.set_attachment_number(1);
  *config.mutable_primary() = list.config().primary();
  *config.mutable_mirror() = list.config().mirror();
  config.set_size_bytes(snapshot.label().volume_size_bytes());
  config.set_attachment_secret(snapshot.label().secret());
  if (list.config().has_wrapped_key()) *config.mutable_wrapped_key() = list.config().wrapped_key();
  if (list.config().has_layout()) add_snapshot_segments(list, volume);
  JsonView attachment = render_attachment(zone.get_addresses(), volume);
  attachment["id"] =
      fmt::format("{}_{}", attachment["id"].get<std::string>(), snapshot.snapshot_id());
  attachment["snapshot_id"] = snapshot.snapshot_id();
  attachment["format_version"] = kExtendedAttachmentVersion;
  return attachment;
}

// Changes nothing, so any number of hosts may read a snapshot.
Status attach_snapshot(const CallPointer& call) {
  JsonReader body = JsonReader::parse(call->request.body);
  const AttachKeyOptions key_options = read_attach_key_options(body);
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  target.request.set_list_snapshots(true);
  target.zone->call_controller(
      std::move(target.request), call->make_ticket(),
      forward_errors(call, [zone = target.zone, key_options](const CallPointer& call,
                                                             const pb::ControllerReply& reply) {
        const pb::SnapshotList& list = reply.snapshot_list();
        Result<JsonView> attachment =
            render_snapshot_attachment(*zone, list, call->path_parameters.at("snapshot"));
        if (!attachment.ok()) return call->fail(attachment.status());
        respond_with_snapshot_attachment(call, list.config(), *std::move(attachment), key_options);
      }));
  return {};
}

}  // namespace

void add_snapshot_routes(Router& router) {
  for (const std::string volume_path : kVolumePaths) {
    const std::string path = volume_path + "/snapshots";
    router.add_route({"GET", path, Access::kTenant, list_snapshots});
    router.add_route({"POST", path, Access::kTenant, create_snapshot, {"revision"}});
    router.add_route({"DELETE",
                      path + "/{snapshot}",
                      Access::kTenant,
                      change_snapshot<pb::ChangeSnapshot::DELETE>,
                      {"revision"}});
    router.add_route({"POST",
                      path + "/{snapshot}/revert",
                      Access::kTenant,
                      change_snapshot<pb::ChangeSnapshot::REVERT>,
                      {"revision"}});
    router.add_route({"POST", path + "/{snapshot}/attach", Access::kTenant, attach_snapshot});
  }
}

}  // namespace bulkhead
