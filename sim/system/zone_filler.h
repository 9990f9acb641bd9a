#pragma once

#include <vector>

#include "sim/system/tenant.h"

namespace bulkhead::sim {

// Fills a new zone as time fills a real one: idle volumes leave 8% spare, and deleted volumes hold
// all that creates can take of it.
class ZoneFiller {
 public:
  explicit ZoneFiller(Workload& workload);

  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] std::uint64_t get_live_count() const { return live_count_; }

 private:
  void create_volume();
  void delete_volumes();
  void call_controller(pb::ControllerRequest request,
                       const std::function<void(const Result<pb::ControllerReply>&)>& on_reply);

  Workload& workload_;
  std::uint64_t missing_bytes_;  // Of live volumes.
  std::uint64_t live_size_;
  std::uint64_t deleted_size_;
  std::uint64_t live_count_ = 0;
  std::uint64_t request_count_ = 0;
  std::vector<VolumeId> surplus_ids_;
  bool is_complete_ = false;
};

}  // namespace bulkhead::sim
