#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/region/fluid_zone.h"

namespace bulkhead::region {

// Pools the stalls of many failures of one server, and compares them with placement's forecasts and
// with the time that the links need.
class FailureAudit {
 public:
  explicit FailureAudit(FluidZone& zone) : zone_(zone) {}

  // Fails the server in a child process, so that the zone stays settled for the next failure.
  // Stalls are cut off at `timeout`.
  void add_failure(std::size_t server, Duration timeout);
  void add_figures(std::map<std::string, double>& figures);

 private:
  // Of one written volume in one failure.
  struct Sample {
    double stall_seconds = 0;
    double floor_seconds = 0;
    std::optional<double> expected_seconds;
    bool is_cut_off = false;
  };

  std::vector<Sample> run_failure(std::size_t server, Duration timeout);
  // The least time in which the other servers of the pairs' volume could copy them.
  [[nodiscard]] double compute_floor(const std::vector<PairId>& pair_ids) const;

  FluidZone& zone_;
  std::vector<Sample> samples_;
};

}  // namespace bulkhead::region
