#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace bulkhead {

// "ZONE/NAME".
std::string get_qualified_name(const nlohmann::json& volume);

// The API's objects as text.
std::string format_volume(const nlohmann::json& volume);
std::string format_volume_list(const nlohmann::json& list);
// Why a KeptCopy is kept, as a phrase that follows "the copy".
std::string describe_kept_copy(const nlohmann::json& copy);
std::string format_explanation(const nlohmann::json& explanation);

}  // namespace bulkhead
