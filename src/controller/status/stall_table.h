#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "io/runtime.h"
#include "protocol/admin.pb.h"
#include "protocol/controller_record.pb.h"

namespace bulkhead {

// The stalls that clients have reported to this leader. Only a client knows of its wait while it
// reaches neither member, or while both members believe that all is well.
class StallTable {
 public:
  struct Stall {
    std::uint64_t attachment_number = 0;
    Time started_at;
    Time reported_at;
    bool has_waiting_writer = false;
    bool is_primary_unreachable = false;
    bool were_members_healthy = false;  // At the time of the report.
    pb::LocateVolume::WaitCause cause = pb::LocateVolume::UNKNOWN;
  };

  explicit StallTable(Runtime& runtime) : runtime_(runtime), expiry_timer_(runtime) {}

  // Returns whether it is the first report of a stall.
  bool apply_report(const pb::VolumeRecord& record, const pb::LocateVolume& report,
                    bool are_members_healthy);
  // From a live migration's peer, whose reads count unless the holder has reported a stall.
  void apply_peer_report(const pb::VolumeRecord& record, pb::LocateVolume report,
                         bool are_members_healthy);
  // Returns null unless the volume's client is stalled, as far as can be known.
  [[nodiscard]] const Stall* find_stall(const pb::VolumeRecord& record,
                                        bool are_members_healthy) const;
  [[nodiscard]] Duration get_wait(const Stall& stall) const {
    return runtime_.get_time() - stall.started_at;
  }
  // A superset of the volumes that have a stall.
  [[nodiscard]] std::vector<VolumeId> list_reported_volumes() const;

 private:
  void remove_expired_stalls();

  Runtime& runtime_;
  absl::flat_hash_map<VolumeId, Stall> stalls_;
  Timer expiry_timer_;
};

}  // namespace bulkhead
