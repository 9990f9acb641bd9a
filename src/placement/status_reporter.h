#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "placement/scheduler.h"

namespace bulkhead::placement {

// Explains the scheduler's state: why each volume waits, and when it should finish.
class StatusReporter {
 public:
  static constexpr std::size_t kMaxEntryCount = 1000;

  explicit StatusReporter(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // The summary is reused for a time in proportion to what it costs, so callers cannot starve
  // recovery. It leaves out `budget`, the operator's text.
  pb::RecoveryStatus get_status(const pb::GetRecoveryStatus& request, Time now);
  void invalidate_summary() { summary_expires_at_.reset(); }

 private:
  void summarize_queue(Time now);
  void summarize_task(const Task& task, Time now);
  void summarize_servers(Time now);
  void summarize_settings();
  void forecast_stalls(Time now);
  [[nodiscard]] std::optional<double> find_expected_stall(PairId pair_id) const;
  void describe_task(const Task& task, pb::RecoveryEntry& entry, Time now) const;
  [[nodiscard]] std::uint64_t get_rate(const Task& task) const;

  const Scheduler& scheduler_;
  std::optional<Time> summary_expires_at_;
  pb::RecoveryStatus summary_;
  pb::RecoveryStatus forecasts_;
  Time forecasts_expire_at_;
  std::vector<PairId> first_volume_ids_;
  absl::flat_hash_map<PairId, double> estimated_seconds_;
};

}  // namespace bulkhead::placement
