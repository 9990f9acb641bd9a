#include "cli/server_calls.h"

#include <algorithm>

#include "cli/output.h"

namespace bulkhead {

using nlohmann::json;

const json* find_by_name(const json& objects, const std::string& name) {
  const auto match =
      std::ranges::find_if(objects, [&](const json& object) { return object.at("name") == name; });
  return match == objects.end() ? nullptr : &*match;
}

std::string get_server_target(const CliSession& session, const std::string& name) {
  return session.get_zone_target("/servers/" + encode_url_component(name));
}

Result<json> change_zone_settings(const CliSession& session, const ApiRequest& request) {
  // Each mismatch means that another caller's change has succeeded, and a script may change all
  // servers of a rack at once.
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 1;; ++attempt_count) {
    BULKHEAD_ASSIGN_OR_RETURN(
        status, session.api.call({"GET", session.get_zone_target("/recovery?entry_limit=0")}));
    ApiRequest ordered = request;
    // An older API or placement service has no revision.
    if (status.value("settings_revision", json()).is_string()) {
      ordered.target += "?settings_revision=" + format_field(status, "settings_revision");
    }
    Result<json> result = session.api.call(ordered);
    if (!absl::IsAborted(result.status()) || attempt_count == kMaxAttemptCount) return result;
  }
}

Status set_mode(const CliSession& session, const std::string& name, const std::string& mode) {
  return change_zone_settings(session,
                              {"PUT", get_server_target(session, name) + "/mode", {{"mode", mode}}})
      .status();
}

std::string describe_queue(const CliSession& session) {
  const auto recovery = session.api.probe({"GET", session.get_zone_target("/recovery")});
  if (!recovery.ok()) return "; placement does not answer";
  std::string text;
  for (const auto& [reason, count] : recovery->at("queued_count_by_reason").items()) {
    if (count != 0) text += fmt::format("; {} queued ({})", count.dump(), reason);
  }
  return text;
}

std::uint64_t get_up_shard_count(const nlohmann::json& server) {
  return server.at(server.at("is_up") ? "shard_count" : "up_shard_count").get<std::uint64_t>();
}

}  // namespace bulkhead
