#pragma once

#include "controller/nodes/config_manager.h"
#include "controller/space/volume_purger.h"

namespace bulkhead {

// Commits the outcome of each clone's create, whether or not its caller still waits. A success is
// reported only after that commit, so a clone that fails before it can be purged.
class CloneFinisher {
 public:
  CloneFinisher(Runtime& runtime, ZoneState& zone, ConfigManager& configs,
                const VolumePurger& purger);

  // Call when a member's report has changed. The volume must have a record.
  void check_volume(VolumeId id);
  // Of the create. Empty while it is pending.
  [[nodiscard]] std::optional<Status> find_outcome(const pb::VolumeRecord& volume) const;

 private:
  void scan_volumes();
  // Like find_clone_outcome(), but empty while a purge may yet give the members their space.
  [[nodiscard]] std::optional<Status> find_final_outcome(const pb::VolumeRecord& volume) const;

  ZoneState& zone_;
  ConfigManager& configs_;
  const VolumePurger& purger_;
  mutable std::map<VolumeId, VolumePurger::Refusal> refusals_;
  VolumeId last_scanned_id_;
  Timer timer_;
};

}  // namespace bulkhead
