#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace bulkhead {

// "ZONE/NAME".
std::string get_qualified_name(const nlohmann::json& volume);

// The rates and the latency of an Activity's requests of `kind`, "read" or "write".
std::string format_requests(const nlohmann::json& activity, const std::string& kind);

// The API's objects as text.
bool has_replica_on(const nlohmann::json& volume, const std::string& server_name);
// The names of all servers that have a member.
std::string format_servers(const nlohmann::json& volume);
std::string format_volume(const nlohmann::json& volume);
std::string format_volume_list(const nlohmann::json& list);
// Why a KeptCopy is kept, as a phrase that follows "the copy".
std::string describe_kept_copy(const nlohmann::json& copy);
std::string format_explanation(const nlohmann::json& explanation);

}  // namespace bulkhead
