#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "sim/system/verdict.h"

namespace bulkhead::sim {

// What one run, or many, have exercised.
struct Statistics {
  std::uint64_t event_count = 0;
  std::uint64_t simulated_milliseconds = 0;
  std::uint64_t fault_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t failover_count = 0;
  std::uint64_t cutover_count = 0;
  std::uint64_t revert_count = 0;
  std::uint64_t clone_count = 0;
  std::uint64_t group_count = 0;
  std::uint64_t group_revert_count = 0;
  std::uint64_t overcommitted_run_count = 0;
  std::uint64_t full_disk_run_count = 0;  // A write waited for credit that no disk could give.
  std::uint64_t standby_chunk_count = 0;  // Compared with a member's.
  std::uint64_t standby_promotion_count = 0;
  std::uint64_t audit_count = 0;
  std::uint64_t restore_count = 0;

  Statistics& operator+=(const Statistics& other);
};

struct SimulationResult {
  std::optional<Violation> violation;
  std::uint64_t digest = 0;  // Equal in all runs of one seed.
  Statistics statistics;
};

struct SimulationOptions {
  // The kinds of faults, by name. If empty, the seed chooses a subset.
  std::vector<std::string> fault_kinds;
  // Injects each of `fault_kinds` once, in order, a few seconds apart.
  bool is_scripted = false;
  // One of list_scale_names(). If empty, the seed chooses.
  std::string scale_name;
  // If not 0, each run that tolerates a gray failure has one, in which every disk has this latency.
  std::int64_t gray_disk_milliseconds = 0;
  // If not empty, the failures of all other checks are ignored.
  std::string only_check;
  spdlog::level::level_enum log_level = spdlog::level::off;
};

// A scale is the sizes of the servers and volumes of a run.
std::vector<std::string> list_scale_names();

// Runs a zone, a workload and faults that are all drawn from `seed`. Then it stops the faults and
// checks that the zone recovers.
SimulationResult run_simulation(std::uint64_t seed, const SimulationOptions& options = {});

}  // namespace bulkhead::sim
