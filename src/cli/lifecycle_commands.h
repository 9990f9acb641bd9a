#pragma once

#include <nlohmann/json.hpp>

#include "common/status.h"

namespace bulkhead {

// Each assignment is KEY=VALUE, or KEY= to remove the label.
Status apply_label_assignments(const std::vector<std::string>& assignments, nlohmann::json& labels);

}  // namespace bulkhead
