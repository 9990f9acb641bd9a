#pragma once

#include "sim/region/scenario.h"

namespace bulkhead::region {

// Runs the production API service against three modeled controllers. That of zone "a" hangs,
// answers in 30 s, and is cut off, in turn. For every 600 servers of a zone there are one API
// instance, 1,000 calls a second to the healthy zones, and 10,000 callers that retry against the
// sick one. The API's own processor time is not modeled.
ScenarioResult run_sick_zone(const ScenarioOptions& options);

}  // namespace bulkhead::region
