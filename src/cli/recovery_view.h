#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace bulkhead {

bool has_copy_limit(const nlohmann::json& status);
// Whether the budget or the copy limit is 0, so that nothing is copied.
bool is_budget_at_minimum(const nlohmann::json& status);
// The rate that is left to rejoin and repair while nothing is copied.
std::string format_rejoin_limit(const nlohmann::json& status);

// The arguments are the API's RecoveryStatus, and an array of RecoveryEntry.
std::string format_recovery_status(const nlohmann::json& status);
std::string format_recovery_entries(const nlohmann::json& entries);

}  // namespace bulkhead
