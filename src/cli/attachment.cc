#include "cli/attachment.h"

#include "agent/control_client.h"
#include "cli/output.h"
#include "cli/shell.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"

namespace bulkhead {
namespace {

using nlohmann::json;

Result<std::unique_ptr<AgentClient>> connect_to_agent(const CliSession& session) {
  if (session.config.agent_socket.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the client configuration has no `agent_socket`\nSet it to control.sock in "
                      "the socket_directory of this host's agent.");
  }
  return std::make_unique<AgentClient>(session.api.get_loop(), session.config.agent_socket);
}

// `action` is "attach" or "detach".
Result<json> call_for_host(const CliSession& session, const std::string& target,
                           std::string_view action, const std::string& host) {
  return add_remedy(
      session.api.call({"POST", fmt::format("{}/{}", target, action), {{"host", host}}}),
      StatusCode::kFailedPrecondition,
      fmt::format("Run `bulkhead volume detach {}` on that host. If the host is dead, run it here "
                  "with --force.",
                  quote_for_shell(session.arguments.get_text("NAME"))));
}

// The agent goes first, so that requests in progress complete before the attachment ends.
Result<json> detach_from_this_host(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  BULKHEAD_ASSIGN_OR_RETURN(host, agent->get_host_name());
  BULKHEAD_RETURN_IF_ERROR(agent->remove_attachment(format_field(volume, "id")));
  return call_for_host(session, get_volume_target(volume), "detach", host);
}

// Involves no agent, since the attached one may be dead or hung. It learns of the end of its
// attachment from the servers.
Result<json> detach_by_force(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kRefuse));
  return session.api.call({"POST", target + "/detach", {{"force", true}}});
}

}  // namespace

Status attach_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kAccept));
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  BULKHEAD_ASSIGN_OR_RETURN(host, agent->get_host_name());
  BULKHEAD_ASSIGN_OR_RETURN(attachment, call_for_host(session, target, "attach", host));
  // No rollback after a failure: the attachment may be an earlier one that a guest is using.
  const auto exported = agent->add_attachment(attachment.dump());
  if (!exported.ok()) {
    return make_error(exported.status().code(),
                      "{}\nThe volume is now reserved for host {}. Attach it again, or detach it.",
                      get_message(exported.status()), host);
  }
  const json result{{"id", exported->id},
                    {"name", exported->name},
                    {"zone", exported->zone},
                    {"host", host},
                    {"size_bytes", attachment.at("size_bytes")},
                    {"nbd_uri", exported->nbd_uri}};
  return print_result(session.arguments, result, exported->nbd_uri);
}

Status detach_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, session.arguments.has("--force")
                                        ? detach_by_force(session)
                                        : detach_from_this_host(session));
  return print_result(session.arguments, volume,
                      fmt::format("Detached {}.", get_qualified_name(volume)));
}

}  // namespace bulkhead
