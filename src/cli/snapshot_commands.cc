#include "cli/commands.h"
#include "cli/output.h"
#include "cli/snapshot_resolver.h"
#include "cli/volume_view.h"

namespace bulkhead {
namespace {

using nlohmann::json;

constexpr const char* kSnapshotArgument = "SNAPSHOT";

// `result` gains the fields that name the snapshot.
Status print_snapshot_change(const CliSession& session, const SnapshotReference& snapshot,
                             std::string_view verb, json result) {
  result.update({{"name", snapshot.name}, {"volume_id", snapshot.volume.at("id")}});
  return print_result(
      session.arguments, result,
      fmt::format("{} {}@{}.", verb, get_qualified_name(snapshot.volume), snapshot.name));
}

Status create_snapshot(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(
      snapshot, resolve_snapshot(session, session.arguments.get_text(kSnapshotArgument)));
  BULKHEAD_ASSIGN_OR_RETURN(result, change_volume(session, snapshot.volume, "POST", "/snapshots",
                                                  json::object({{"name", snapshot.name}})));
  return print_snapshot_change(session, snapshot, "Created", result);
}

Status delete_snapshot(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(
      snapshot, resolve_snapshot(session, session.arguments.get_text(kSnapshotArgument)));
  BULKHEAD_ASSIGN_OR_RETURN(
      result, change_volume(session, snapshot.volume, "DELETE", snapshot.get_suffix(), nullptr));
  return print_snapshot_change(session, snapshot, "Deleted", result);
}

Status revert_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(
      snapshot, resolve_snapshot(session, session.arguments.get_text(kSnapshotArgument)));
  BULKHEAD_ASSIGN_OR_RETURN(result, change_volume(session, snapshot.volume, "POST",
                                                  snapshot.get_suffix() + "/revert", nullptr));
  return print_snapshot_change(session, snapshot, "Reverted to", result);
}

std::string format_snapshots(const json& result) {
  if (result.at("snapshots").empty()) return "No snapshots.";
  std::vector<Row> rows{{"NAME", "SIZE", "HEALTH", "CREATED", "GROUP"}};
  for (const json& snapshot : result.at("snapshots")) {
    rows.push_back({format_field(snapshot, "name"), format_size_field(snapshot, "size_bytes"),
                    format_field(snapshot, "health"), format_field(snapshot, "created_at"),
                    format_field(snapshot, "group_id")});
  }
  return format_table(rows);
}

Status list_snapshots(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kAccept));
  BULKHEAD_ASSIGN_OR_RETURN(result, session.api.call({"GET", target + "/snapshots"}));
  return print_result(session.arguments, result, format_snapshots);
}

}  // namespace

CommandList list_snapshot_commands() {
  const std::vector<Parameter> parameters{
      {kSnapshotArgument, Parameter::Kind::kRequired, "", "VOLUME@NAME"},
      make_zone_filter_parameter(),
      make_tenant_parameter()};
  return {make_api_command(
              {"volume revert", "Replace a detached volume's content by that of its snapshot",
               "volume revert db@monday", parameters},
              revert_volume),
          {"snapshot", "Keep a volume's content as of one moment", "snapshot create db@monday"},
          make_api_command({"snapshot create", "Take a crash-consistent snapshot, attached or not",
                            "snapshot create db@monday", parameters},
                           create_snapshot),
          make_api_command(
              {"snapshot list",
               "List a volume's snapshots",
               "snapshot list db",
               {make_volume_parameter(), make_zone_filter_parameter(), make_tenant_parameter()}},
              list_snapshots),
          make_api_command({"snapshot delete", "Delete a snapshot. Its clones stay whole",
                            "snapshot delete db@monday", parameters},
                           delete_snapshot)};
}

}  // namespace bulkhead
