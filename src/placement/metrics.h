#pragma once

#include "metrics/metric_set.h"
#include "placement/placement_service.h"

namespace bulkhead {

// Only the leader reports on the zone.
void collect_placement_metrics(PlacementService& service, MetricSet& metrics);

}  // namespace bulkhead
