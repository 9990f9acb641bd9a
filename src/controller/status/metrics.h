#pragma once

#include "controller/controller.h"
#include "metrics/metric_set.h"

namespace bulkhead {

// Only the leader reports on the zone.
void collect_controller_metrics(const Controller& controller, MetricSet& metrics);

}  // namespace bulkhead
