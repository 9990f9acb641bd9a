#pragma once

#include <string>

#include "deployment/region.h"

namespace bulkhead {

// A Prometheus configuration that scrapes every process that has a metrics port. It expects a
// monitor's credentials, and the alert rules as alerts.yml, in its own directory.
std::string render_prometheus_config(const RegionSpec& region);

// The content of deploy/alerts.yml.
std::string_view get_alert_rules();

}  // namespace bulkhead
