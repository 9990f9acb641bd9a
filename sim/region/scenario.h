#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/region/fluid_zone.h"

namespace bulkhead::region {

// The defaults are one of the three zones of a region with 1,800 servers and 420,000 volumes.
// Zones share nothing, so the other two do not affect a scenario.
struct ScenarioOptions {
  std::string name = "server-failure";
  ZoneOptions zone{.server_count = 600, .servers_per_rack = 20, .is_thin = true};
  std::size_t volume_count = 140'000;
  // Sizes are log-normal, up to 1 TB; equal if `size_sigma` is 0.
  double mean_volume_bytes = 4.8e9;
  double size_sigma = 1.5;
  double fill_fraction = 0.92;
  double written_fraction = 1;      // Of each volume.
  std::uint64_t segment_bytes = 0;  // If not 0, larger volumes have segments of this size.
  // If not 0, one more volume of this size is busy in every segment. "server-failures" then fails
  // only its servers, and all other volumes are idle.
  std::uint64_t large_volume_bytes = 0;
  bool has_reserved_standby = false;  // That volume.
  // This many of the volumes have the largest size, and a single failure hits the first of them.
  std::size_t largest_volume_count = 0;
  // If not 0, the bytes that each volume stores, and that each affected one with a writer does.
  std::uint64_t stored_bytes = 0;
  std::uint64_t affected_writer_stored_bytes = 0;
  // Write rates are Zipf over this fraction of the volumes. The others are idle.
  double writer_fraction = 0.2;
  double writer_skew = 1;
  double writes_per_second_per_volume = 2.2;
  Duration warm_up = std::chrono::seconds(120);
  bool is_warm_up_instant = false;  // See FluidZone::set_copies_instant().
  Duration timeout = std::chrono::seconds(1800);
  // Until the fault ends. The default depends on the scenario.
  std::optional<Duration> outage;
  // How long the zone is observed after a domain has returned. With 0, the run ends with the
  // stalls.
  Duration restoration_time = std::chrono::seconds(120);
  std::size_t failure_count = 5;  // In "server-failures".
  std::size_t job_count = 1;      // How many of those run at once.
  // In "mass-loss": when as many servers are added as were lost.
  std::optional<Duration> expansion_delay;
  // In "link-flap": how long all the links are down at first and at last, and the longest period.
  Duration cut_duration = std::chrono::seconds(10);
  Duration max_flap_period = std::chrono::seconds(30);
};

struct ScenarioResult {
  std::map<std::string, double> figures;
  std::vector<std::string> violations;
};

std::vector<std::string> list_scenario_names();
Result<ScenarioResult> run_scenario(const ScenarioOptions& options);

}  // namespace bulkhead::region
