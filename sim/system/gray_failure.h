#pragma once

#include <optional>
#include <vector>

#include "sim/system/disk_damager.h"
#include "sim/system/tenant.h"

namespace bulkhead::sim {

// Makes some disks of a recovered zone slow, and then one server hung or dead. Unlike other faults,
// these last until the guests have made progress. The destructor ends them.
class GrayFailure {
 public:
  // Whether the zone's other servers can take the volumes of any one, in a few seconds.
  [[nodiscard]] static bool is_tolerable(const Workload& workload, const DiskDamager& damager);

  // Every disk gets `disk_latency`, unless it is 0 and the seed chooses.
  GrayFailure(Workload& workload, std::vector<Guest*> guests, Duration disk_latency);
  GrayFailure(const GrayFailure&) = delete;
  GrayFailure& operator=(const GrayFailure&) = delete;
  ~GrayFailure();

  void fail_server();
  // Empty once every operation from before the failure, or from just after it, has completed.
  [[nodiscard]] std::optional<Violation> find_stall() const;

 private:
  Workload& workload_;
  std::vector<Guest*> guests_;
  std::vector<std::pair<ServerHost*, Latency>> original_latencies_;
  ServerHost* failed_server_ = nullptr;
  Duration failed_at_{};
};

}  // namespace bulkhead::sim
