#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "placement/risk_survey.h"

namespace bulkhead::placement {

// Explains the scheduler's state: why each volume waits, and when it should finish.
class StatusReporter {
 public:
  static constexpr std::size_t kMaxEntryCount = 1000;

  explicit StatusReporter(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // The summary is reused for a time in proportion to what it costs, so callers cannot starve
  // recovery. It leaves out `budget`, the operator's text.
  pb::RecoveryStatus get_status(const pb::GetRecoveryStatus& request, Time now);
  // The replicas that get_status() has examined for forecasts since the previous call.
  std::size_t take_forecast_cost() { return std::exchange(forecast_cost_, 0); }
  // A status begins a survey, and in a large zone these calls complete it. Returns whether more
  // are needed.
  bool continue_survey(Time now) {
    if (survey_.is_under_way()) survey_.advance(now);
    return survey_.is_under_way();
  }
  void invalidate_summary() { summary_expires_at_.reset(); }

 private:
  // Successive pages cover all ids, so that entries which never leave hide no others.
  struct Rotation {
    std::vector<PairId> ids;  // Sorted.
    PairId last_id;

    void append_page(std::size_t limit, std::vector<PairId>& pair_ids);
  };

  std::vector<PairId> select_entries(const pb::GetRecoveryStatus& request);
  void summarize_queue(Time now);
  void summarize_task(const Task& task, Time now);
  void summarize_servers(Time now);
  void summarize_filling_disk(const Node& node);
  void summarize_domains();
  void summarize_settings();
  void add_findings(pb::RecoveryStatus& status) const;
  void describe_task(const Task& task, pb::RecoveryEntry& entry, Time now) const;
  [[nodiscard]] std::uint64_t get_rate(const Task& task) const;

  const Scheduler& scheduler_;
  std::optional<Time> summary_expires_at_;
  pb::RecoveryStatus summary_;
  RiskSurvey survey_{scheduler_};
  std::size_t forecast_cost_ = 0;
  std::vector<PairId> first_volume_ids_;
  Rotation writers_without_space_;
  Rotation others_without_space_;
  absl::flat_hash_set<VolumeId> waiting_volume_ids_;  // A volume's segments have one writer.
  absl::flat_hash_map<PairId, double> estimated_seconds_;
};

}  // namespace bulkhead::placement
