#pragma once

#include <nlohmann/json.hpp>

#include "cli/session.h"
#include "common/status.h"

namespace bulkhead {

// Each assignment is KEY=VALUE, or KEY= to remove the label.
Status apply_label_assignments(const std::vector<std::string>& assignments, nlohmann::json& labels);

// Of every zone if `zone` is empty. Within a zone, the most recently deleted is first.
Result<nlohmann::json> fetch_deleted_volumes(const CliSession& session, const std::string& zone,
                                             const std::string& query);

}  // namespace bulkhead
