#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace bulkhead {

// The arguments are the API's RecoveryStatus, and an array of RecoveryEntry.
std::string format_recovery_status(const nlohmann::json& status);
std::string format_recovery_entries(const nlohmann::json& entries);

}  // namespace bulkhead
