#pragma once

#include <map>

#include "controller/nodes/config_manager.h"
#include "controller/snapshots/revert_rules.h"
#include "controller/space/volume_purger.h"

namespace bulkhead {

// Repeats the reverts that members have refused, and knows which ones may fail instead. A new
// leader lets none fail, because its predecessor may have reported them as recorded.
class RevertRetrier {
 public:
  RevertRetrier(Runtime& runtime, ZoneState& zone, ConfigManager& configs, VolumePurger& purger);

  void set_policy(VolumeId id, RefusalPolicy policy);
  // For the outcome of an attempt. Purges deleted volumes if that lets the next one succeed.
  RefusalPolicy decide_policy(const pb::VolumeRecord& volume, pb::SnapshotRefusal refusal);
  [[nodiscard]] bool is_awaiting_purges(VolumeId id) const { return purger_.is_making_room(id); }

 private:
  struct Retry {
    explicit Retry(Runtime& runtime) : timer(runtime) {}

    int attempt_count = 0;
    Timer timer;
  };

  void update_volume(const pb::VolumeRecord& record);
  void retry_volume(VolumeId id);

  Runtime& runtime_;
  ZoneState& zone_;
  ConfigManager& configs_;
  VolumePurger& purger_;
  absl::btree_set<VolumeId> failable_ids_;
  std::map<VolumeId, Retry> retries_;
  CallbackScope scope_;
};

}  // namespace bulkhead
