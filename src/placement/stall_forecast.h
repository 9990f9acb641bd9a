#pragma once

#include "placement/scheduler.h"

namespace bulkhead::placement {

// What the failure of one member would mean for a healthy pair.
struct StallForecast {
  // Of a writer, if the worse of the two members fell silent now. Empty if no node has room for the
  // pair, so that it would first wait for room to be made, or if nothing may be copied.
  std::optional<double> stall_seconds;
  bool has_target = true;
};

// Assumes that the copy has the link or the budget to itself.
StallForecast forecast_stall(const Scheduler& scheduler, const Node& node,
                             const ReportedReplica& replica);

}  // namespace bulkhead::placement
