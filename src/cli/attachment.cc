#include "cli/attachment.h"

#include <algorithm>
#include <optional>

#include "agent/exported_volume_json.h"
#include "agent/front_end_protocol.h"
#include "cli/output.h"
#include "cli/shell.h"
#include "cli/snapshot_resolver.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "ublk/host_devices.h"

namespace bulkhead {
namespace {

using nlohmann::json;

bool is_migrating(const json& volume) { return volume.value("migration", json()).is_object(); }

Result<std::unique_ptr<AgentClient>> connect_to_agent(const CliSession& session) {
  if (session.config.agent_socket.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the client configuration has no `agent_socket`\nSet it to control.sock in "
                      "the socket_directory of this host's agent.");
  }
  return std::make_unique<AgentClient>(session.api.get_loop(), session.config.agent_socket);
}

// Only an encrypted volume's call has the key, because an API of 0.4.0 refuses the field.
Result<json> make_key_fields(AgentClient& agent, const json& volume) {
  if (!volume.value("is_encrypted", false)) return json::object();
  const Result<std::string> key = agent.get_public_key();
  if (key.ok()) return json::object({{"public_key", *key}});
  if (!absl::IsUnimplemented(key.status())) return key.status();
  return make_error(StatusCode::kFailedPrecondition,
                    "volume {} is encrypted\nUpgrade this host's agent.",
                    get_qualified_name(volume));
}

// `suffix` is "/attach", "/detach" or "/hand-back".
Result<json> call_for_agent(const CliSession& session, const json& volume, std::string_view suffix,
                            const AgentIdentity& identity, json body = json::object()) {
  body["host"] = identity.host;
  if (!identity.agent_id.empty()) body["agent_id"] = identity.agent_id;
  const bool is_migration = suffix == "/attach" && session.arguments.has("--migrate");
  if (is_migration) body["migrate"] = true;
  Result<json> reply = change_volume(session, volume, "POST", suffix, body);
  if (is_migration || suffix == "/hand-back" || is_migrating(volume)) return reply;
  // A forced detach would abandon the restore.
  if (suffix == "/attach" && volume.value("restoring_from", json()).is_string()) return reply;
  // The conflict may concern the volume's key.
  if (volume.value("is_encrypted", false) && !volume.at("attached_host").is_string()) return reply;
  return add_remedy(
      std::move(reply), StatusCode::kFailedPrecondition,
      fmt::format("Run `bulkhead volume detach {}` on that host. If the host is dead, run it here "
                  "with --force.",
                  quote_for_shell(session.arguments.get_text("NAME"))));
}

Result<std::optional<ExportedVolume>> find_export(AgentClient& agent, const json& volume) {
  BULKHEAD_ASSIGN_OR_RETURN(exports, agent.list_attachments());
  const auto found = std::ranges::find(exports, format_field(volume, "id"), &ExportedVolume::id);
  return found != exports.end() ? std::optional(*found) : std::nullopt;
}

// Empty without --protocol.
std::string get_protocol_name(const CliSession& session) {
  return session.arguments.has("--protocol") ? session.arguments.get_text("--protocol") : "";
}

// An agent of release 0.4.0 ignores the protocol.
Status check_protocol(const CliSession& session, const ExportedVolume& exported) {
  if (!session.arguments.has("--protocol")) return {};
  FrontEndProtocol actual = pb::AttachmentDocument::NBD;
  if (!exported.vhost_user_socket.empty()) actual = pb::AttachmentDocument::VHOST_USER_BLK;
  if (!exported.device_path.empty()) actual = pb::AttachmentDocument::UBLK;
  BULKHEAD_ASSIGN_OR_RETURN(requested, parse_front_end_protocol(get_protocol_name(session)));
  if (requested == actual) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the agent serves {} through {}\nDetach it, upgrade the agent if it is older "
                    "than this program, and attach it again.",
                    exported.name, format_front_end_protocol(actual));
}

// Before the API call, so that a host without ublk does not reserve the volume.
Status check_ublk_support(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  Status status = agent->query_ublk_support().status();
  if (!absl::IsUnimplemented(status)) return status;
  return absl::FailedPreconditionError("the agent does not know ublk\nUpgrade it.");
}

Result<ExportedVolume> attach_to_agent(const CliSession& session, AgentClient& agent,
                                       const AgentIdentity& identity, const json& volume) {
  BULKHEAD_ASSIGN_OR_RETURN(key_fields, make_key_fields(agent, volume));
  const Result<json> attachment = call_for_agent(session, volume, "/attach", identity, key_fields);
  // The API cannot recognize a holder that attached without an id or has been renamed.
  const std::string holder_id =
      volume.contains("attached_agent_id") ? format_field(volume, "attached_agent_id") : "";
  if (absl::IsFailedPrecondition(attachment.status()) &&
      (holder_id.empty() ? format_field(volume, "attached_host") == identity.host
                         : holder_id == identity.agent_id)) {
    BULKHEAD_ASSIGN_OR_RETURN(exported, find_export(agent, volume));
    if (exported) return *exported;
  }
  BULKHEAD_RETURN_IF_ERROR(attachment.status());
  // No rollback after a failure: the attachment may be an earlier one that a guest is using.
  Result<ExportedVolume> exported =
      agent.add_attachment(attachment->dump(), get_protocol_name(session));
  if (exported.ok()) return exported;
  return make_error(exported.status().code(),
                    "{}\nThe volume is now reserved for host {}. Attach it again, or detach it.",
                    get_message(exported.status()), identity.host);
}

// Only the API call ends the attachment, so a failure before its commit has no effect. After it,
// the agent would also learn of the end from the servers.
Result<json> detach_from_this_host(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  BULKHEAD_ASSIGN_OR_RETURN(identity, agent->get_identity());
  BULKHEAD_ASSIGN_OR_RETURN(exported, find_export(*agent, volume));
  // The servers settle any write that remains.
  if (const Status status = exported ? agent->settle_attachment(*exported) : Status();
      !status.ok()) {
    return add_remedy(Result<json>(status), StatusCode::kFailedPrecondition,
                      "Stop the guest, unmount the device or disconnect the client first. With "
                      "--force, its requests fail.");
  }
  BULKHEAD_ASSIGN_OR_RETURN(detached, call_for_agent(session, volume, "/detach", identity));
  if (const Status status = exported ? agent->remove_attachment(*exported) : Status();
      !status.ok()) {
    print_note(fmt::format("The volume's socket or device remains, and fails all requests: {}",
                           get_message(status)));
  }
  return detached;
}

// Involves no agent, since the attached one may be dead or hung. It learns of the end of its
// attachment from the servers.
Result<json> detach_by_force(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kRefuse));
  json body{{"force", true}};
  if (session.arguments.has("--host")) {
    body["host"] = session.arguments.get_text("--host");
  } else {
    if (is_migrating(volume)) {
      json& migration = volume["migration"];
      json peer{{"force", true}, {"host", migration["read_only_host"]}};
      if (migration["read_only_agent_id"].is_string())
        peer["agent_id"] = migration["read_only_agent_id"];
      BULKHEAD_ASSIGN_OR_RETURN(remaining, change_volume(session, volume, "POST", "/detach", peer));
      volume["revision"] = remaining["revision"];
    }
    // A retry after another caller's change must not fence a later holder.
    if (volume["attached_host"].is_string()) body["host"] = volume["attached_host"];
    if (volume["attached_agent_id"].is_string()) body["agent_id"] = volume["attached_agent_id"];
  }
  return change_volume(session, volume, "POST", "/detach", body);
}

Status print_export(const CliSession& session, const ExportedVolume& exported,
                    const AgentIdentity& identity, const json& volume) {
  BULKHEAD_RETURN_IF_ERROR(check_protocol(session, exported));
  const auto [endpoint_key, endpoint] = get_endpoint_field(exported);
  const json result{{"id", exported.id},
                    {"name", exported.name},
                    {"zone", exported.zone},
                    {"host", identity.host},
                    {"size_bytes", volume.at("size_bytes")},
                    {endpoint_key, endpoint}};
  return print_result(session.arguments, result, endpoint);
}

bool names_snapshot(const CliSession& session) {
  return session.arguments.get_text("NAME").find('@') != std::string::npos;
}

// The id of a snapshot's export is VOLUME_ID, an underscore and the snapshot's id.
std::string get_snapshot_volume_id(const ExportedVolume& exported) {
  return exported.id.substr(0, exported.id.rfind('_'));
}

Status attach_snapshot(const CliSession& session) {
  if (!session.arguments.has("--read-only") || session.arguments.has("--migrate")) {
    return absl::InvalidArgumentError(
        "a snapshot cannot be written\nPass --read-only alone, or make a clone with `bulkhead "
        "volume create --from-snapshot`.");
  }
  BULKHEAD_ASSIGN_OR_RETURN(snapshot,
                            resolve_snapshot(session, session.arguments.get_text("NAME")));
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  BULKHEAD_ASSIGN_OR_RETURN(identity, agent->get_identity());
  BULKHEAD_ASSIGN_OR_RETURN(body, make_key_fields(*agent, snapshot.volume));
  BULKHEAD_ASSIGN_OR_RETURN(
      attachment,
      session.api.call(
          {"POST", get_volume_target(snapshot.volume) + snapshot.get_suffix() + "/attach", body}));
  BULKHEAD_ASSIGN_OR_RETURN(exported,
                            agent->add_attachment(attachment.dump(), get_protocol_name(session)));
  return print_export(session, exported, identity, attachment);
}

// The exports of the snapshots that `name` denotes, also if their volume has been deleted.
Result<std::vector<ExportedVolume>> list_snapshot_exports(const CliSession& session,
                                                          AgentClient& agent,
                                                          const std::string& name) {
  BULKHEAD_ASSIGN_OR_RETURN(exports, agent.list_attachments());
  const std::string suffix = name.substr(name.find('@'));
  std::erase_if(exports, [&](const ExportedVolume& exported) {
    const bool is_named =
        name == exported.name || name == exported.zone + "/" + exported.name ||
        (name == get_snapshot_volume_id(exported) + suffix && exported.name.ends_with(suffix));
    return !is_named || (!session.get_zone().empty() && session.get_zone() != exported.zone);
  });
  return exports;
}

// Only the agent knows of the attachment, which may have outlived its snapshot and its volume.
Status detach_snapshot(const CliSession& session) {
  if (session.arguments.has("--host")) {
    return absl::InvalidArgumentError(
        "--host does not apply to a snapshot\nRun the command on that host.");
  }
  const std::string name = session.arguments.get_text("NAME");
  const Result<SnapshotReference> snapshot = resolve_snapshot(session, name);
  if (!snapshot.ok() && !absl::IsNotFound(snapshot.status())) return snapshot.status();
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  const std::string export_name =
      snapshot.ok() ? format_field(snapshot->volume, "id") + "@" + snapshot->name : name;
  BULKHEAD_ASSIGN_OR_RETURN(exports, list_snapshot_exports(session, *agent, export_name));
  if (!snapshot.ok() && exports.empty()) return snapshot.status();
  const std::string volume_id = snapshot.ok() ? format_field(snapshot->volume, "id")
                                              : get_snapshot_volume_id(exports.front());
  for (const ExportedVolume& exported : exports) {
    if (get_snapshot_volume_id(exported) == volume_id) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "{:?} names snapshots of both {} and {}\nName the volume by its id.", name,
                      volume_id, get_snapshot_volume_id(exported));
  }
  for (const ExportedVolume& exported : exports) {
    if (!session.arguments.has("--force"))
      BULKHEAD_RETURN_IF_ERROR(agent->settle_attachment(exported));
    BULKHEAD_RETURN_IF_ERROR(agent->remove_attachment(exported));
  }
  const std::string snapshot_name = name.substr(name.find('@') + 1);
  return print_result(
      session.arguments, {{"volume_id", volume_id}, {"name", snapshot_name}},
      fmt::format("Detached {}@{}.",
                  snapshot.ok() ? get_qualified_name(snapshot->volume) : volume_id, snapshot_name));
}

}  // namespace

Status attach_volume(const CliSession& session) {
  if (session.arguments.has("--protocol")) {
    BULKHEAD_ASSIGN_OR_RETURN(protocol, parse_front_end_protocol(get_protocol_name(session)));
    if (protocol == pb::AttachmentDocument::UBLK)
      BULKHEAD_RETURN_IF_ERROR(check_ublk_support(session));
  }
  if (names_snapshot(session) || session.arguments.has("--read-only"))
    return attach_snapshot(session);
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kAccept));
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  BULKHEAD_ASSIGN_OR_RETURN(identity, agent->get_identity());
  BULKHEAD_ASSIGN_OR_RETURN(exported, attach_to_agent(session, *agent, identity, volume));
  return print_export(session, exported, identity, volume);
}

Status detach_volume(const CliSession& session) {
  if (names_snapshot(session)) return detach_snapshot(session);
  const bool is_forced = session.arguments.has("--force");
  if (session.arguments.has("--host") && !is_forced) {
    return absl::InvalidArgumentError(
        "--host needs --force\nWithout it, run the command on the host that has the volume.");
  }
  BULKHEAD_ASSIGN_OR_RETURN(volume,
                            is_forced ? detach_by_force(session) : detach_from_this_host(session));
  return print_result(session.arguments, volume,
                      fmt::format("Detached {}.", get_qualified_name(volume)));
}

void note_fixed_device_size(const CliSession& session, const json& volume) {
  const auto agent = connect_to_agent(session);
  if (!agent.ok() || ublk::list_device_numbers().empty()) return;
  const auto exported = find_export(**agent, volume).value_or(std::nullopt);
  if (!exported || exported->device_path.empty() || (*agent)->query_ublk_support().value_or(true))
    return;
  print_note(
      fmt::format("{} gets the new size at the next attach, because only Linux 6.16 and later can "
                  "resize a ublk device.",
                  exported->device_path));
}

Status hand_back_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(agent, connect_to_agent(session));
  BULKHEAD_ASSIGN_OR_RETURN(identity, agent->get_identity());
  BULKHEAD_ASSIGN_OR_RETURN(result, call_for_agent(session, volume, "/hand-back", identity));
  // An agent that has missed the handover would fail the next write.
  BULKHEAD_ASSIGN_OR_RETURN(exported, find_export(*agent, result));
  // An encrypted volume's attach call depends on the key service, so it is only the second choice.
  if (exported &&
      !(result.value("is_encrypted", false) && agent->refresh_attachment(*exported).ok())) {
    BULKHEAD_ASSIGN_OR_RETURN(key_fields, make_key_fields(*agent, result));
    // The API cannot recognize a holder that attached without an id or has been renamed.
    const Result<json> attachment =
        call_for_agent(session, result, "/attach", identity, key_fields);
    if (absl::IsFailedPrecondition(attachment.status())) {
      BULKHEAD_RETURN_IF_ERROR(agent->refresh_attachment(*exported));
    } else {
      BULKHEAD_RETURN_IF_ERROR(attachment.status());
      BULKHEAD_RETURN_IF_ERROR(agent->add_attachment(attachment->dump()).status());
    }
  }
  return print_result(
      session.arguments, result,
      fmt::format("{} is attached to {} alone.", get_qualified_name(result), identity.host));
}

}  // namespace bulkhead
