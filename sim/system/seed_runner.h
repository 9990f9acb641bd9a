#pragma once

#include <cstdint>

#include "sim/system/simulation.h"

namespace bulkhead::sim {

struct RunnerOptions {
  SimulationOptions simulation;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  unsigned job_count = 1;
  std::uint64_t max_failure_count = 10;
  // Every seed that is a multiple of this runs twice, and both runs must be identical.
  std::uint64_t determinism_interval = 50;
};

struct RunnerResult {
  std::uint64_t seed_count = 0;
  std::uint64_t failure_count = 0;
  Statistics statistics;
};

// Runs the seeds in child processes, so that a crash fails one seed only. Prints each failure.
RunnerResult run_seeds(const RunnerOptions& options);

}  // namespace bulkhead::sim
