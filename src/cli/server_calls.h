#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/session.h"

// What the commands for the servers of the zone --zone share.
namespace bulkhead {

inline constexpr Duration kServerPollInterval = std::chrono::milliseconds(250);

// Returns null if no element of the array `objects` has the field "name" with that value.
const nlohmann::json* find_by_name(const nlohmann::json& objects, const std::string& name);

std::string get_server_target(const CliSession& session, const std::string& name);
// Sends a change with the zone's settings revision, so that it cannot undo a later one if it is
// delayed. Returns the recovery status.
Result<nlohmann::json> change_zone_settings(const CliSession& session, const ApiRequest& request);
// Sends a statement about `zone`, or a setting of its controller, with the zone's revision.
Result<nlohmann::json> change_zone(const CliSession& session, const std::string& zone,
                                   const ApiRequest& request);
Status set_mode(const CliSession& session, const std::string& name, const std::string& mode);

// The recovery queue by reason, as the end of a line of progress. Empty if the queue is.
std::string describe_queue(const CliSession& session);
// For an entry of the server list.
std::uint64_t get_up_shard_count(const nlohmann::json& server);

}  // namespace bulkhead
