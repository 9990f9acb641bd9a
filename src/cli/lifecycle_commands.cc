// Commands that rename, label, protect, delete and restore volumes.

#include "cli/lifecycle_commands.h"

#include <absl/strings/ascii.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

Status update_attributes(const CliSession& session, const BodyBuilder& build_body) {
  BULKHEAD_ASSIGN_OR_RETURN(current, fetch_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(volume, change_volume_with(session, current, "PATCH", "", build_body));
  return print_result(session.arguments, volume, format_volume);
}

Status rename_volume(const CliSession& session) {
  return update_attributes(session, [&](const json&) -> Result<json> {
    return json{{"name", session.arguments.get_text("NEW_NAME")}};
  });
}

Status protect_volume(const CliSession& session) {
  return update_attributes(session, [&](const json&) -> Result<json> {
    return json{{"is_protected", !session.arguments.has("--undo")}};
  });
}

Status label_volume(const CliSession& session) {
  return update_attributes(session, [&](const json& latest) -> Result<json> {
    json body{{"labels", latest.value("labels", json::object())}};
    BULKHEAD_RETURN_IF_ERROR(
        apply_label_assignments(session.arguments.get_list("LABEL"), body["labels"]));
    return body;
  });
}

// The API target of the deleted volume NAME, followed by `suffix` and its revision.
Result<std::string> resolve_deleted_volume(const CliSession& session, std::string_view suffix) {
  const auto make_target = [&](const json& volume) {
    return fmt::format("{}{}?revision={}", get_volume_target(volume), suffix,
                       format_field(volume, "revision"));
  };
  std::string name = session.arguments.get_text("NAME");
  std::string zone = session.get_zone();
  const auto id = parse_volume_id(name);
  if (id.ok()) {
    zone = id->zone;
  } else if (const std::size_t slash = name.find('/'); slash != std::string::npos) {
    zone = absl::AsciiStrToLower(name.substr(0, slash));
    name.erase(0, slash + 1);
  }
  if (session.arguments.has("--zone") && (zone.empty() || zone != session.get_zone())) {
    return make_error(
        StatusCode::kInvalidArgument,
        "--zone is {:?}, which is not the volume's\nCorrect the name, or leave --zone out.",
        session.get_zone());
  }
  BULKHEAD_ASSIGN_OR_RETURN(
      volumes,
      fetch_deleted_volumes(session, zone, id.ok() ? "" : "&name=" + encode_url_component(name)));
  if (id.ok()) {
    const auto volume =
        std::ranges::find(volumes, format_volume_id(zone, id->number),
                          [](const json& entry) { return format_field(entry, "id"); });
    if (volume != volumes.end()) return make_target(*volume);
    // With a revision that no volume has, a purge succeeds only for one that is already purged.
    if (suffix.empty()) return fmt::format("/v1/volumes/{}?revision=1", encode_url_component(name));
    volumes.clear();
  }
  if (volumes.empty()) {
    return make_error(StatusCode::kNotFound,
                      "no volume {:?} can be restored or purged\n`bulkhead volume list-deleted` "
                      "shows those that can.",
                      name);
  }
  const json& volume = volumes.front();
  if (volume.at("zone") != volumes.back().at("zone")) {
    return make_error(StatusCode::kInvalidArgument,
                      "several zones have a deleted volume {:?}\nName it as ZONE/NAME.", name);
  }
  return make_target(volume);
}

Status purge_deleted_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_deleted_volume(session, ""));
  BULKHEAD_ASSIGN_OR_RETURN(result, session.api.call({"DELETE", target + "&purge=true"}));
  return print_result(session.arguments, result,
                      fmt::format("Purged {}.", session.arguments.get_text("NAME")));
}

// `volume list-deleted` prints the same name for a deleted volume as for its live successor.
Status check_purge_is_unambiguous(const CliSession& session, const json& volume) {
  if (parse_volume_id(session.arguments.get_text("NAME")).ok()) return {};
  BULKHEAD_ASSIGN_OR_RETURN(
      deleted,
      fetch_deleted_volumes(session, format_field(volume, "zone"),
                            "&name=" + encode_url_component(format_field(volume, "name"))));
  if (deleted.empty()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} names a live volume and a deleted one\nPurge {} for the live one, or {} "
                    "for the deleted one.",
                    get_qualified_name(volume), format_field(volume, "id"),
                    format_field(deleted.front(), "id"));
}

Status delete_volume(const CliSession& session) {
  const bool is_purge = session.arguments.has("--purge");
  const Result<json> volume = fetch_volume(session, UncertainName::kRefuse);
  if (is_purge && absl::IsNotFound(volume.status())) return purge_deleted_volume(session);
  BULKHEAD_RETURN_IF_ERROR(volume.status());
  if (is_purge) BULKHEAD_RETURN_IF_ERROR(check_purge_is_unambiguous(session, *volume));
  const std::string id = format_field(*volume, "id");
  const std::string remedy = volume->value("is_protected", false)
                                 ? fmt::format("Run `bulkhead volume protect {} --undo`.", id)
                                 : fmt::format("Run `bulkhead volume detach {}` on that host.", id);
  BULKHEAD_ASSIGN_OR_RETURN(
      result,
      add_remedy(change_volume(session, *volume, "DELETE", is_purge ? "?purge=true" : "", nullptr),
                 StatusCode::kFailedPrecondition, remedy));
  for (const char* key : {"id", "name", "zone"}) result[key] = volume->at(key);
  std::string text = fmt::format("Deleted {}.", get_qualified_name(*volume));
  if (result["restorable_until"].is_string()) {
    text += fmt::format(
        "\n`bulkhead volume undelete {}` restores it until {}, unless its space is needed.", id,
        format_field(result, "restorable_until"));
  }
  return print_result(session.arguments, result, text);
}

Status undelete_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_deleted_volume(session, "/undelete"));
  json body = json::object();
  if (session.arguments.has("--name")) body["name"] = session.arguments.get_text("--name");
  BULKHEAD_ASSIGN_OR_RETURN(
      volume, add_remedy(session.api.call({"POST", target, body}), StatusCode::kAlreadyExists,
                         "Restore it under another --name."));
  return print_result(session.arguments, volume, format_volume);
}

Status list_deleted_volumes(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volumes, fetch_deleted_volumes(session, session.get_zone(), ""));
  std::vector<Row> rows{{"NAME", "TENANT", "SIZE", "RESTORABLE UNTIL", "ID"}};
  for (const json& volume : volumes) {
    rows.push_back({get_qualified_name(volume), format_field(volume, "tenant"),
                    format_size_field(volume, "size_bytes"),
                    format_field(volume, "restorable_until"), format_field(volume, "id")});
  }
  return print_result(session.arguments, json::object({{"volumes", volumes}}),
                      volumes.empty() ? "No deleted volumes." : format_table(rows));
}

}  // namespace

Result<json> fetch_deleted_volumes(const CliSession& session, const std::string& zone,
                                   const std::string& query) {
  std::vector<std::string> zones{zone};
  if (zone.empty()) {
    BULKHEAD_ASSIGN_OR_RETURN(zone_list, session.api.call({"GET", "/v1/zones"}));
    zones = zone_list.at("zones").get<std::vector<std::string>>();
  }
  json volumes = json::array();
  for (const std::string& name : zones) {
    std::string token;
    do {
      const std::string suffix = fmt::format("/deleted-volumes?page_token={}{}{}", token, query,
                                             session.format_query({"tenant"}));
      BULKHEAD_ASSIGN_OR_RETURN(page, session.api.call({"GET", make_zone_target(name, suffix)}));
      for (json& volume : page.at("volumes")) volumes.push_back(std::move(volume));
      token = encode_url_component(format_field(page, "next_page_token"));
    } while (!token.empty());
  }
  return volumes;
}

Status apply_label_assignments(const std::vector<std::string>& assignments, json& labels) {
  for (const std::string& text : assignments) {
    const std::size_t separator = text.find('=');
    if (separator == std::string::npos) {
      return make_error(StatusCode::kInvalidArgument,
                        "the label {:?} has no '='\nWrite KEY=VALUE{}.", text,
                        labels.contains(text) ? ", or KEY= to remove it" : "");
    }
    const std::string key(absl::StripAsciiWhitespace(text.substr(0, separator)));
    const std::string value(absl::StripAsciiWhitespace(text.substr(separator + 1)));
    labels[key] = value;
    if (value.empty()) labels.erase(key);
  }
  return {};
}

CommandList list_lifecycle_commands() {
  const Parameter name = make_volume_parameter();
  const Parameter zone = make_zone_filter_parameter();
  const Parameter tenant = make_tenant_parameter();
  return {
      make_api_command(
          {"volume rename",
           "Rename a volume, attached or not",
           "volume rename a/db orders",
           {name, {"NEW_NAME", kRequired, "", "Unique per tenant and zone"}, zone, tenant}},
          rename_volume),
      make_api_command(
          {"volume label",
           "Set or remove a volume's labels",
           "volume label a/db team=billing",
           {name, {"LABEL", kRepeated, "", "KEY=VALUE, or KEY= to remove it"}, zone, tenant}},
          label_volume),
      make_api_command({"volume protect",
                        "Make a volume refuse its deletion",
                        "volume protect a/db",
                        {name, zone, tenant, {"--undo", kFlag, "", "Allow its deletion again"}}},
                       protect_volume),
      make_api_command(
          {"volume delete",
           "Delete a detached volume, restorable for up to 24 hours",
           "volume delete a/db",
           {name,
            zone,
            tenant,
            {"--purge", kFlag, "", "Destroy its data now, also if it is already deleted"}}},
          delete_volume),
      make_api_command({"volume undelete",
                        "Restore a deleted volume",
                        "volume undelete a/db",
                        {name,
                         zone,
                         tenant,
                         {"--name", kOptional, "NEW_NAME", "If its own name has been reused"}}},
                       undelete_volume),
      make_api_command({"volume list-deleted",
                        "List the volumes that can be restored",
                        "volume list-deleted --zone a",
                        {zone, tenant}},
                       list_deleted_volumes),
  };
}

}  // namespace bulkhead
