#pragma once

#include <functional>
#include <string>

#include "cli/session.h"

namespace bulkhead {

// NAME, and the optional --zone that qualifies it.
Parameter make_volume_parameter();
Parameter make_zone_filter_parameter();
Parameter make_tenant_parameter();
// The query of a target that has no other parameter. Empty without --tenant.
std::string format_tenant_query(const CliSession& session);

// What to do with a bare name that one zone has while another zone does not answer.
enum class UncertainName { kAccept, kRefuse };

// Returns the API target of the volume that the argument NAME denotes: an id, ZONE/NAME, or a name
// that only one zone has (or that --zone qualifies).
Result<std::string> resolve_volume(const CliSession& session, UncertainName uncertain_name);
Result<nlohmann::json> fetch_volume(const CliSession& session, UncertainName uncertain_name);
// As above, for `name` instead of the argument NAME.
Result<nlohmann::json> fetch_named_volume(const CliSession& session, const std::string& name,
                                          UncertainName uncertain_name);

// Sends a change to the target of `volume` followed by `suffix`. It carries the volume's revision,
// so that it cannot take effect after a later change. If another caller was first, it is sent again
// with the new revision.
Result<nlohmann::json> change_volume(const CliSession& session, const nlohmann::json& volume,
                                     const std::string& method, std::string_view suffix,
                                     const nlohmann::json& body);
// For a body that depends on the volume's state.
using BodyBuilder = std::function<Result<nlohmann::json>(const nlohmann::json& volume)>;
Result<nlohmann::json> change_volume_with(const CliSession& session, nlohmann::json volume,
                                          const std::string& method, std::string_view suffix,
                                          const BodyBuilder& build_body);

// The target and the ZONE/NAME of a Volume or Attachment object.
std::string get_volume_target(const nlohmann::json& volume);

}  // namespace bulkhead
