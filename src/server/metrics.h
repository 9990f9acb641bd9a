#pragma once

#include "metrics/metric_set.h"
#include "server/shard.h"

namespace bulkhead {

// Call on the shard's thread. Visits each replica once.
void collect_shard_metrics(Shard& shard, Time now, MetricSet& metrics);

}  // namespace bulkhead
