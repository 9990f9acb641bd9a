#pragma once

#include <array>

#include "api/call.h"
#include "common/volume_id.h"

namespace bulkhead {

// The two ways in which a path names a volume.
inline constexpr std::array kVolumePaths{"/v1/volumes/{volume_id}",
                                         "/v1/zones/{zone}/volumes/{name}"};

// A request, and the zone that it goes to.
struct VolumeRequest {
  ZoneClient* zone = nullptr;
  pb::ControllerRequest request;
};

// For the volume of the call's path.
Result<VolumeRequest> make_volume_request(const RoutedCall& call);
Result<pb::SnapshotList::Snapshot> find_created_snapshot(const pb::SnapshotList& list,
                                                         const std::string& name);
std::string format_content_id(const pb::SnapshotList::Snapshot& snapshot);
// For the audit log.
void record_subject(RoutedCall& call, const ZoneClient& zone, const pb::Volume& volume);
void respond_with_volume(const CallPointer& call, ZoneClient& zone, const pb::Volume& volume);

// Passes the volume of the reply to `on_volume`.
template <typename Function>
Status send_volume_request(const CallPointer& call, VolumeRequest&& target, Function on_volume) {
  const bool frees_resources =
      target.request.has_detach_volume() || target.request.has_delete_volume();
  target.zone->call_controller(
      std::move(target.request),
      call->make_ticket(frees_resources ? CallPriority::kHigh : CallPriority::kNormal),
      forward_errors(call, [zone = target.zone, on_volume](const CallPointer& call,
                                                           const pb::ControllerReply& reply) {
        record_subject(*call, *zone, reply.volume());
        on_volume(call, *zone, reply.volume());
      }));
  return {};
}

}  // namespace bulkhead
