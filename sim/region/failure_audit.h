#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/region/fluid_zone.h"

namespace bulkhead::region {

// Compares the stalls after failures of single servers with placement's forecasts, and with the
// time that the links need.
class FailureAudit {
 public:
  explicit FailureAudit(const FluidZone& zone) : zone_(zone) {}

  // Call just before the server fails.
  void begin_failure(std::size_t server);
  [[nodiscard]] bool are_writers_recovered() const;
  // Call before the server returns. Pairs that are still degraded are only counted.
  void end_failure();
  void add_figures(std::map<std::string, double>& figures) const;

 private:
  struct Sample {
    double stall_seconds = 0;
    double floor_seconds = 0;
    std::optional<double> expected_seconds;
  };

  // The least time in which the other servers of the pairs' volume could copy them.
  [[nodiscard]] double compute_floor(const std::vector<PairId>& pair_ids) const;

  const FluidZone& zone_;
  Time failed_at_;
  std::map<VolumeId, std::vector<PairId>> written_ids_;  // On the failed server.
  std::map<PairId, std::optional<double>> expected_seconds_;
  std::vector<Sample> samples_;  // One for each volume and failure.
  std::size_t unfinished_count_ = 0;
};

}  // namespace bulkhead::region
