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
  return call_with_revision(session, request, session.get_zone_target("/recovery?entry_limit=0"),
                            "/settings_revision");
}

Result<json> change_zone(const CliSession& session, const std::string& zone,
                         const ApiRequest& request) {
  return call_with_revision(session, request, make_zone_target(zone, "/servers"),
                            "/summary/revision");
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
