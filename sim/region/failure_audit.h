#pragma once

#include <sys/types.h>

#include <cstdio>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sim/region/fluid_zone.h"

namespace bulkhead::region {

// Pools the stalls of many failures of one server, and compares them with placement's forecasts and
// with the time that the links need.
class FailureAudit {
 public:
  // Runs up to `job_count` failures at once.
  FailureAudit(FluidZone& zone, std::size_t job_count) : zone_(zone), job_count_(job_count) {}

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
    bool has_prompt_writer = false;  // A write was waiting when the failure was detected.
  };
  struct Job {
    pid_t process_id;
    std::unique_ptr<std::FILE, int (*)(std::FILE*)> sample_file;
  };

  void collect_job();

  std::vector<Sample> run_failure(std::size_t server, Duration timeout);
  // The least time in which the other servers of the pairs' volume could copy them.
  [[nodiscard]] double compute_floor(const std::vector<PairId>& pair_ids) const;

  FluidZone& zone_;
  std::size_t job_count_;
  std::deque<Job> jobs_;
  std::vector<Sample> samples_;
};

}  // namespace bulkhead::region
