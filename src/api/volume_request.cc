#include "api/volume_request.h"

#include "common/names.h"
#include "protocol/pending_snapshot.h"

namespace bulkhead {

Result<VolumeRequest> make_volume_request(const RoutedCall& call) {
  BULKHEAD_ASSIGN_OR_RETURN(request, call.make_tenant_request());
  BULKHEAD_ASSIGN_OR_RETURN(revision, call.get_query_revision("revision"));
  if (revision != 0) request.set_revision(revision);
  Result<ZoneClient*> zone;
  if (const auto text = call.path_parameters.find("volume_id");
      text != call.path_parameters.end()) {
    BULKHEAD_ASSIGN_OR_RETURN(id, parse_volume_id(text->second));
    request.mutable_volume()->set_volume_id(id.number);
    zone = call.context.find_zone(id.zone);
    // Another instance may know a new zone, and a 404 would pass for a deleted volume.
    if (absl::IsNotFound(zone.status())) {
      return make_error(StatusCode::kUnavailable, "for this API instance, {}",
                        get_message(zone.status()));
    }
  } else {
    const std::string& name = call.path_parameters.at("name");
    BULKHEAD_RETURN_IF_ERROR(check_name("volume name", name));
    request.mutable_volume()->set_name(name);
    zone = call.find_path_zone();
  }
  if (!zone.ok()) return zone.status();
  return VolumeRequest{*zone, std::move(request)};
}

Result<pb::SnapshotList::Snapshot> find_created_snapshot(const pb::SnapshotList& list,
                                                         const std::string& name) {
  for (const pb::SnapshotList::Snapshot& snapshot : list.snapshots()) {
    if (snapshot.label().name() != name) continue;
    if (snapshot.cut_id() == 0) return make_pending_snapshot_error(name);
    return snapshot;
  }
  return make_error(StatusCode::kNotFound, "the volume has no snapshot {}", name);
}

std::string format_content_id(const pb::SnapshotList::Snapshot& snapshot) {
  return fmt::format("{:016x}", snapshot.cut_id());
}

void record_subject(RoutedCall& call, const ZoneClient& zone, const pb::Volume& volume) {
  if (const VolumeId number(volume.config().volume_id()); number != 0)
    call.subject_id = format_volume_id(zone.get_name(), number);
}

void respond_with_volume(const CallPointer& call, ZoneClient& zone, const pb::Volume& volume) {
  call->respond(render_volume(zone.get_name(), volume));
}

}  // namespace bulkhead
