#pragma once

#include "api/service.h"
#include "metrics/metric_set.h"

namespace bulkhead {

void collect_api_metrics(const ApiService& service, MetricSet& metrics);

}  // namespace bulkhead
