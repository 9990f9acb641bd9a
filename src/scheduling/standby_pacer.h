#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/types.h"

namespace bulkhead {

// Limits the passes of a shard's yielding standbys: to a small part of the tenants' work while
// those keep a standing queue, and otherwise to what leaves their latency as it is. Costs are those
// of IoScheduler.
class StandbyPacer {
 public:
  // Their latencies are unrelated.
  enum class RequestKind { kRead, kWrite, kMirroredWrite };

  static constexpr double kShare = 0.05;
  // The mean cost that tenants' requests find running at a saturated shard: about 24 small ones.
  static constexpr std::uint64_t kSaturatedCost = 480 * kKiB;
  // Latency never holds standbys below this cost a second, or they might never be complete.
  static constexpr double kMinCostRate = 8 * kMiB;
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

  void record_tenant_request(std::uint64_t cost, std::uint64_t running_cost, Time now);
  void record_tenant_latency(RequestKind kind, Duration latency, Time now);
  // Returns the time until which the standby has to pause for this work.
  [[nodiscard]] Time charge_standby(std::uint64_t cost, Time now);

 private:
  static constexpr std::size_t kKindCount = 3;

  struct Latencies {
    std::int64_t count = 0;
    Duration total{};
  };
  struct Sample {
    Time started_at;
    std::uint64_t request_count = 0;
    std::uint64_t cost = 0;
    std::uint64_t running_cost = 0;
    std::uint64_t standby_cost = 0;
    std::array<Latencies, kKindCount> latencies = {};
  };

  void update_sample(Time now);
  void update_latency_limit(Time now);

  Sample sample_;
  // In seconds: the mean latencies while standbys do no more than their minimum.
  std::array<std::optional<double>, kKindCount> base_latencies_;
  std::optional<Time> tenants_seen_at_;
  // Costs a second. 0 means no limit.
  double latency_limit_ = 0;
  double limit_ = 0;
  double previous_rate_ = 0;
  double harmful_rate_ = 0;  // At which the latency last began to rise.
  bool is_backing_off_ = false;
  Time paused_until_;
};

}  // namespace bulkhead
