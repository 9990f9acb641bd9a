#pragma once

#include <string_view>

#include "protocol/admin.pb.h"

namespace bulkhead {

// The cause and the remedy, for a client's log and for `volume explain`. Empty if it is unknown.
inline std::string_view describe_wait_cause(pb::LocateVolume::WaitCause cause) {
  switch (cause) {
    case pb::LocateVolume::WRITER_NUMBER:
      return "a client's first write needs both servers, and also the controller if another client "
             "has written in this attachment: start the zone's controller and etcd if they are "
             "down";
    case pb::LocateVolume::SEGMENT_CLAIM:
      return "a write waits for its client's claim of the segments, which needs a primary for "
             "each, "
             "and after another client's writes also both servers of each and the controller: "
             "restore those, and stop any other client of this attachment";
    case pb::LocateVolume::PEER_READ:
      return "a live migration's reads wait for the agent of the host with the write access: start "
             "that agent, upgrade it if it is of an earlier release, or end its access with "
             "`bulkhead "
             "volume detach --force --host`, or after the handover with `bulkhead volume "
             "hand-back`";
    default:
      return {};
  }
}

}  // namespace bulkhead
