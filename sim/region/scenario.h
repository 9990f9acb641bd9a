#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/region/fluid_zone.h"

namespace bulkhead::region {

// The defaults are one of the three zones of a region with 1,800 servers and 420,000 volumes.
// Zones share nothing, so the other two do not affect a scenario.
struct ScenarioOptions {
  std::string name = "server-failure";  // Or "link-flap" or "mass-loss".
  ZoneOptions zone{.server_count = 600, .servers_per_rack = 20};
  std::size_t volume_count = 140'000;
  // Sizes are log-normal, up to 1 TB.
  double mean_volume_bytes = 4.8e9;
  double size_sigma = 1.5;
  double fill_fraction = 0.92;
  // Write rates are Zipf over this fraction of the volumes. The others are idle.
  double writer_fraction = 0.2;
  double writes_per_second_per_volume = 2.2;
  Duration warm_up = std::chrono::seconds(120);
  Duration timeout = std::chrono::seconds(1800);
  // In "mass-loss", the servers return after this long.
  Duration outage = std::chrono::seconds(600);
};

struct ScenarioResult {
  std::map<std::string, double> figures;
  std::vector<std::string> violations;
};

Result<ScenarioResult> run_scenario(const ScenarioOptions& options);

}  // namespace bulkhead::region
