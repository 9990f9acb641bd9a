#pragma once

#include <map>
#include <set>

#include "placement/scheduler.h"

namespace bulkhead::placement {

// Finds the volumes that the next failure would harm, a few servers at a time.
class RiskSurvey {
 public:
  struct Findings {
    std::set<VolumeId> no_target_ids;
    std::vector<std::pair<VolumeId, double>> long_stalls;  // In seconds, the longest first.
    std::set<VolumeId> spread_violation_ids;
    std::set<VolumeId> missing_standby_ids;
    // Pairs with both members in one domain, and with a standby in a member's domain.
    std::size_t shared_domain_count = 0;
    std::size_t shared_domain_standby_count = 0;
  };

  explicit RiskSurvey(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Continues the survey or begins the next, unless it is too soon after the last step.
  void advance(Time now);
  // Surveys all remaining servers at once.
  void complete(Time now);
  [[nodiscard]] bool is_under_way() const { return surveyed_count_ > 0; }
  // Of the last complete survey.
  [[nodiscard]] const Findings& get_findings() const { return findings_; }

 private:
  // Returns the number of replicas that it examined.
  std::size_t survey_server(std::uint32_t server, Time now);
  void survey_domains(const Node& primary, const ReportedReplica& replica);

  const Scheduler& scheduler_;
  std::uint32_t surveyed_count_ = 0;
  Time next_step_at_;
  Findings partial_findings_;
  std::map<VolumeId, double> partial_long_stalls_;
  Findings findings_;
};

// The node of the pair's standby, or null.
const Node* find_standby_node(const Scheduler& scheduler, PairId pair_id);

}  // namespace bulkhead::placement
