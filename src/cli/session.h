#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "api_client/api_client.h"
#include "cli/command.h"

namespace bulkhead {

// What a command that calls the API works with.
struct CliSession {
  const Arguments& arguments;
  const ClientConfig& config;
  ApiClient& api;

  // In lower case. Empty without --zone.
  [[nodiscard]] std::string get_zone() const;
  // The target of the zone that --zone names, followed by `suffix`.
  [[nodiscard]] std::string get_zone_target(std::string_view suffix) const;
  // "&KEY=VALUE" for each option --KEY that is given.
  [[nodiscard]] std::string format_query(std::initializer_list<std::string> keys) const;
  // A GET that retries long enough for a standby to take over, and no longer: an operator asks
  // during an outage.
  [[nodiscard]] Result<nlohmann::json> query_placement(const std::string& target) const;
};

// Whether --config or BULKHEAD_CONFIG names one.
bool has_client_config(const Arguments& arguments);

// Completes `command` with the parameters that all API commands share, and with a run function
// that opens a session for `run`.
Command make_api_command(Command command, std::function<Status(const CliSession&)> run);

// Appends `remedy` to an error with `code`, whose remedy depends on the command.
Result<nlohmann::json> add_remedy(Result<nlohmann::json> result, StatusCode code,
                                  std::string_view remedy);

// Reads the revision at `pointer` in the reply of `source_target`, and sends `request` with it as
// the query parameter of the same name. It repeats both while another change gets in between.
Result<nlohmann::json> call_with_revision(const CliSession& session, const ApiRequest& request,
                                          const std::string& source_target, const char* pointer);

// The required --zone.
Parameter make_zone_parameter();

}  // namespace bulkhead
