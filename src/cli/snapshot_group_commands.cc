#include "cli/commands.h"
#include "cli/output.h"
#include "cli/snapshot_resolver.h"
#include "cli/volume_view.h"
#include "common/names.h"
#include "common/volume_id.h"
#include "protocol/group_limits.h"

namespace bulkhead {
namespace {

using nlohmann::json;

std::string get_group_target(const std::string& id) {
  return "/v1/snapshot-groups/" + encode_url_component(id);
}

// The argument GROUP is an id, or VOLUME@SNAPSHOT of any of the group's snapshots.
Result<std::string> resolve_group_id(const CliSession& session) {
  std::string text = session.arguments.get_text("GROUP");
  if (text.starts_with("grp-") && text.find('@') == std::string::npos) return text;
  BULKHEAD_ASSIGN_OR_RETURN(reference, resolve_snapshot(session, text));
  BULKHEAD_ASSIGN_OR_RETURN(snapshot, fetch_snapshot(session, reference));
  if (snapshot.contains("group_id")) return format_field(snapshot, "group_id");
  return make_error(StatusCode::kFailedPrecondition,
                    "snapshot {} is not part of a group\n`bulkhead snapshot list-groups` shows the "
                    "groups.",
                    text);
}

std::string format_group_volumes(const json& group) {
  std::vector<std::string> names;
  for (const json& member : group.at("members"))
    names.push_back(format_field(member, "volume_name"));
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string format_snapshot_groups(const json& result) {
  if (result.at("groups").empty()) return "No group snapshots.";
  std::vector<Row> rows{{"ID", "NAME", "HEALTH", "CREATED", "VOLUMES"}};
  for (const json& group : result.at("groups")) {
    rows.push_back({format_field(group, "id"), format_field(group, "name"),
                    format_field(group, "health"), format_field(group, "created_at"),
                    format_group_volumes(group)});
  }
  return format_table(rows);
}

// If SNAPSHOT is omitted, the first volume is parsed as SNAPSHOT and the group would lack it.
Status check_group_name(const CliSession& session, const std::string& name, const json& member,
                        const json& member_ids) {
  BULKHEAD_RETURN_IF_ERROR(check_name("snapshot name", name));
  const std::string target =
      parse_volume_id(name).ok()
          ? "/v1/volumes/" + name
          : make_zone_target(format_field(member, "zone"),
                             fmt::format("/volumes/{}?tenant={}", name,
                                         encode_url_component(format_field(member, "tenant"))));
  const Result<json> volume = session.api.call({"GET", target});
  if (!volume.ok()) return absl::IsNotFound(volume.status()) ? Status() : volume.status();
  if (std::ranges::find(member_ids, volume->at("id")) != member_ids.end()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the snapshot name {:?} names a volume that the group would not include\n"
                    "Pass the snapshot name first, and then all volumes. Use another snapshot name "
                    "to exclude that volume.",
                    name);
}

Status create_snapshot_group(const CliSession& session) {
  const std::vector<std::string> names = session.arguments.get_list("VOLUME");
  BULKHEAD_RETURN_IF_ERROR(check_group_volume_count(names.size()));
  json body{{"name", session.arguments.get_text("SNAPSHOT")}};
  json first_volume;
  for (const std::string& name : names) {
    BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_named_volume(session, name, UncertainName::kRefuse));
    if (first_volume.is_null()) first_volume = volume;
    body["volumes"].push_back(volume.at("id"));
  }
  BULKHEAD_RETURN_IF_ERROR(check_group_name(session, body["name"], first_volume, body["volumes"]));
  const std::string zone = format_field(first_volume, "zone");
  BULKHEAD_ASSIGN_OR_RETURN(
      group, session.api.call({"POST", make_zone_target(zone, "/snapshot-groups"), body}));
  return print_result(
      session.arguments, group,
      fmt::format("Created group snapshot {} ({}) of {}.", format_field(group, "name"),
                  format_field(group, "id"), format_group_volumes(group)));
}

Status list_snapshot_groups(const CliSession& session) {
  const std::string target = session.get_zone_target("/snapshot-groups?page_token=");
  json groups = json::array();
  for (json token = ""; token.is_string();) {
    BULKHEAD_ASSIGN_OR_RETURN(
        page, session.api.call({"GET", target + encode_url_component(token.get<std::string>()) +
                                           session.format_query({"tenant"})}));
    groups.insert(groups.end(), page.at("groups").begin(), page.at("groups").end());
    token = page.at("next_page_token");
  }
  std::ranges::stable_sort(groups.get_ref<json::array_t&>(), {},
                           [](const json& group) { return format_field(group, "created_at"); });
  return print_result(session.arguments, json::object({{"groups", groups}}),
                      format_snapshot_groups);
}

Status delete_snapshot_group(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(id, resolve_group_id(session));
  BULKHEAD_RETURN_IF_ERROR(session.api.call({"DELETE", get_group_target(id)}).status());
  return print_result(session.arguments, json::object({{"id", id}}),
                      fmt::format("Deleted group snapshot {}.", id));
}

Status revert_snapshot_group(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(id, resolve_group_id(session));
  BULKHEAD_RETURN_IF_ERROR(call_with_revision(session, {"POST", get_group_target(id) + "/revert"},
                                              get_group_target(id), "/revision")
                               .status());
  return print_result(session.arguments, json::object({{"id", id}}),
                      fmt::format("Reverted the volumes of group snapshot {}.", id));
}

Result<json> fetch_complete_group(const CliSession& session, const std::string& id) {
  BULKHEAD_ASSIGN_OR_RETURN(group, session.api.call({"GET", get_group_target(id)}));
  if (group.at("health") != "incomplete") return std::move(group);
  return make_error(StatusCode::kFailedPrecondition,
                    "only {} of the {} volumes of group snapshot {} still have their snapshot\n"
                    "Use another group, or clone these volumes one by one.",
                    group.at("members").size(), format_field(group, "volume_count"), id);
}

// `clones` receives each one that is created.
Status create_group_clones(const CliSession& session, const json& group, json& clones) {
  const std::string target =
      make_zone_target(format_field(group, "zone"),
                       "/volumes?tenant=" + encode_url_component(format_field(group, "tenant")));
  for (const json& member : group.at("members")) {
    const json& snapshot = member.at("snapshot");
    const json body{
        {"name", format_field(member, "volume_name") + session.arguments.get_text("--suffix")},
        {"size_bytes", snapshot.at("size_bytes")},
        {"source", {{"volume_id", member.at("volume_id")}, {"snapshot", snapshot.at("name")}}}};
    BULKHEAD_ASSIGN_OR_RETURN(clone, session.api.call({"POST", target, body}));
    clones.push_back(std::move(clone));
  }
  // A clone names its snapshot by name. If the group is still complete, no name was reused.
  return fetch_complete_group(session, format_field(group, "id")).status();
}

Status clone_snapshot_group(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(id, resolve_group_id(session));
  BULKHEAD_ASSIGN_OR_RETURN(group, fetch_complete_group(session, id));
  for (const json& member : group.at("members")) {
    BULKHEAD_RETURN_IF_ERROR(check_name("clone name", format_field(member, "volume_name") +
                                                          session.arguments.get_text("--suffix")));
  }
  json clones = json::array();
  Status status = create_group_clones(session, group, clones);
  std::vector<std::string> names;
  for (const json& clone : clones) names.push_back(get_qualified_name(clone));
  if (status.ok()) {
    return print_result(session.arguments, json::object({{"volumes", clones}}),
                        fmt::format("Created {}.", fmt::join(names, ", ")));
  }
  if (names.empty()) return status;
  return make_error(status.code(),
                    "{}\nThe clones are incomplete: delete {}, and repeat the command.",
                    get_message(status), fmt::join(names, ", "));
}

}  // namespace

CommandList list_snapshot_group_commands() {
  using enum Parameter::Kind;
  const Parameter zone = make_zone_filter_parameter();
  const Parameter tenant = make_tenant_parameter();
  const Parameter group{"GROUP", kRequired, "", "Its id, or VOLUME@SNAPSHOT of any of its volumes"};
  return {
      make_api_command(
          {"snapshot create-group",
           "Take one crash-consistent snapshot of up to 32 volumes",
           "snapshot create-group monday db-data db-wal",
           {{"SNAPSHOT", kRequired, "", "Each volume gets VOLUME@SNAPSHOT"},
            {"VOLUME", kRepeated, "", "Of one zone, and attached to one host or to none"},
            zone,
            tenant}},
          create_snapshot_group),
      make_api_command({"snapshot list-groups",
                        "List your group snapshots in a zone",
                        "snapshot list-groups --zone a",
                        {make_zone_parameter(), tenant}},
                       list_snapshot_groups),
      make_api_command(
          {"snapshot clone-group",
           "Create a clone of each volume of a group snapshot",
           "snapshot clone-group db-data@monday --suffix -test",
           {group, {"--suffix", kRequired, "TEXT", "Follows each volume's name"}, zone, tenant}},
          clone_snapshot_group),
      make_api_command({"snapshot revert-group",
                        "Revert the detached volumes of a group snapshot",
                        "snapshot revert-group db-data@monday",
                        {group, zone, tenant}},
                       revert_snapshot_group),
      make_api_command({"snapshot delete-group",
                        "Delete a group's snapshot of each volume",
                        "snapshot delete-group db-data@monday",
                        {group, zone, tenant}},
                       delete_snapshot_group)};
}

}  // namespace bulkhead
