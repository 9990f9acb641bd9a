#pragma once

#include <map>

#include "controller/config_manager.h"
#include "controller/revert_rules.h"

namespace bulkhead {

// Repeats the reverts that members have refused, and knows which ones may fail instead. A new
// leader lets none fail, because its predecessor may have reported them as recorded.
class RevertRetrier {
 public:
  RevertRetrier(Runtime& runtime, ZoneState& zone, ConfigManager& configs);

  void set_policy(VolumeId id, RefusalPolicy policy);
  [[nodiscard]] RefusalPolicy get_policy(VolumeId id) const {
    return failable_ids_.contains(id) ? RefusalPolicy::kFail : RefusalPolicy::kRetry;
  }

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
  absl::btree_set<VolumeId> failable_ids_;
  std::map<VolumeId, Retry> retries_;
  CallbackScope scope_;
};

}  // namespace bulkhead
