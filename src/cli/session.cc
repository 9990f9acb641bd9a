#include "cli/session.h"

#include <absl/strings/ascii.h>

#include <cstdlib>

#include "common/units.h"
#include "dev/namespaces.h"

namespace bulkhead {
namespace {

Result<ClientConfig> load_selected_config(const Arguments& arguments) {
  if (arguments.has("--config")) return load_client_config(arguments.get_text("--config"));
  if (has_client_config(arguments)) return load_client_config(std::getenv("BULKHEAD_CONFIG"));
  return make_error(StatusCode::kInvalidArgument,
                    "no client configuration is given\nPass --config FILE or set BULKHEAD_CONFIG. "
                    "`bulkhead dev up --dir DIR` writes DIR/client.toml.");
}

Status run_in_session(const Arguments& arguments,
                      const std::function<Status(const CliSession&)>& run) {
  RetryLimits limits;
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--timeout", parse_duration, limits.timeout));
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--retries", make_integer_parser(0, 100), limits.retry_count));
  BULKHEAD_ASSIGN_OR_RETURN(config, load_selected_config(arguments));
  const auto scope = NamespaceScope::enter(config.network_namespace);
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  BULKHEAD_ASSIGN_OR_RETURN(api, ApiClient::create(config, limits));
  return run({.arguments = arguments, .config = config, .api = *api});
}

}  // namespace

bool has_client_config(const Arguments& arguments) {
  const char* path = std::getenv("BULKHEAD_CONFIG");
  return arguments.has("--config") || (path != nullptr && *path != '\0');
}

Result<nlohmann::json> CliSession::query_placement(const std::string& target) const {
  RetryLimits limits = api.get_limits();
  limits.timeout = std::min<Duration>(limits.timeout, std::chrono::seconds(4));
  return std::move(api.call_in_parallel({{"GET", target}}, limits).front());
}

std::string CliSession::get_zone() const {
  return absl::AsciiStrToLower(arguments.get_text("--zone"));
}

std::string CliSession::get_zone_target(std::string_view suffix) const {
  return make_zone_target(get_zone(), suffix);
}

std::string CliSession::format_query(std::initializer_list<std::string> keys) const {
  std::string query;
  for (const std::string& key : keys) {
    if (!arguments.has("--" + key)) continue;
    query += fmt::format("&{}={}", key, encode_url_component(arguments.get_text("--" + key)));
  }
  return query;
}

Command make_api_command(Command command, std::function<Status(const CliSession&)> run) {
  using enum Parameter::Kind;
  command.parameters.insert(
      command.parameters.end(),
      {{"--config", kOptional, "FILE", "Client configuration (default: $BULKHEAD_CONFIG)"},
       {"--timeout", kOptional, "DURATION", "Limit for one call and its retries (default: 30s)"},
       {"--retries", kOptional, "COUNT", "While a zone is unavailable (default: 5)"}});
  command.run = [run = std::move(run)](const Arguments& arguments) {
    return run_in_session(arguments, run);
  };
  return command;
}

Result<nlohmann::json> add_remedy(Result<nlohmann::json> result, StatusCode code,
                                  std::string_view remedy) {
  if (result.status().code() != code) return result;
  return make_error(code, "{}\n{}", get_message(result.status()), remedy);
}

Result<nlohmann::json> call_with_revision(const CliSession& session, const ApiRequest& request,
                                          const std::string& source_target, const char* pointer) {
  // A script may change all servers of a rack at once.
  constexpr int kMaxAttemptCount = 100;
  const nlohmann::json::json_pointer path(pointer);
  for (int attempt_count = 1;; ++attempt_count) {
    BULKHEAD_ASSIGN_OR_RETURN(source, session.api.call({"GET", source_target}));
    ApiRequest ordered = request;
    // An API instance or a service of an earlier release may have no revision.
    if (source.contains(path) && source[path].is_string()) {
      ordered.target +=
          fmt::format("{}{}={}", ordered.target.find('?') == std::string::npos ? '?' : '&',
                      path.back(), source[path].get<std::string>());
    }
    Result<nlohmann::json> result = session.api.call(ordered);
    if (!absl::IsAborted(result.status()) || attempt_count == kMaxAttemptCount) return result;
  }
}

Parameter make_zone_parameter() {
  return {"--zone", Parameter::Kind::kRequired, "ZONE", "The zone's name"};
}

}  // namespace bulkhead
