// Commands that promote or discard a copy that a server has kept, or choose between the members'.

#include <fmt/format.h>

#include <set>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

std::string format_copy_options(const json& copy) {
  return fmt::format("--epoch {} --last-sequence {}", format_field(copy, "member_epoch"),
                     format_field(copy, "last_sequence"));
}

bool is_set_aside(const json& copy) { return copy.value("is_set_aside", false); }

std::string format_discard_options(const json& copy) {
  return (is_set_aside(copy) ? "--set-aside " : "") + format_copy_options(copy);
}

// The kept copy of --segment on the server --from. Each of its shards may have one. Among those
// that match the options, it selects by `prefers_set_aside`.
Result<json> select_copy(const CliSession& session, const json& document, bool prefers_set_aside) {
  const std::string server = session.arguments.get_text("--from");
  int segment_index = 0;
  std::set<int> listed_segments;
  BULKHEAD_RETURN_IF_ERROR(session.arguments.parse_into(
      "--segment", make_integer_parser(0, kMaxSegmentCount - 1), segment_index));
  std::vector<json> copies;
  for (const json& copy : document.value("kept_copies", json::array())) {
    if (copy.at("server") == server) listed_segments.insert(copy.value("segment", 0));
    const auto matches_option = [&](const char* option, const char* field) {
      return !session.arguments.has(option) ||
             session.arguments.get_text(option) == format_field(copy, field);
    };
    if (copy.at("server") == server && copy.value("segment", 0) == segment_index &&
        matches_option("--epoch", "member_epoch") &&
        matches_option("--last-sequence", "last_sequence")) {
      copies.push_back(copy);
    }
  }
  if (!session.arguments.has("--segment") && listed_segments.size() > listed_segments.count(0)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "server {:?} keeps copies of segments of {}\nSelect one with --segment {}.",
                      server, session.arguments.get_text("NAME"),
                      fmt::join(listed_segments, " or --segment "));
  }
  std::set<std::string> options;
  for (const json& copy : copies) options.insert(format_copy_options(copy));
  if (options.size() > 1) {
    return make_error(
        StatusCode::kFailedPrecondition, "server {:?} keeps {} copies of {}\nSelect one with {}.",
        server, copies.size(), session.arguments.get_text("NAME"), fmt::join(options, " or "));
  }
  const auto preferred = std::ranges::find(copies, prefers_set_aside, is_set_aside);
  if (!copies.empty()) return preferred != copies.end() ? *preferred : copies.front();
  return make_error(StatusCode::kNotFound,
                    "server {:?} has reported no kept copy of {}{}\nStart the server. `bulkhead "
                    "volume explain` lists the copies, and their --segment if there is one.",
                    server, session.arguments.get_text("NAME"),
                    session.arguments.has("--epoch") || session.arguments.has("--last-sequence")
                        ? " that matches the options"
                        : "");
}

// It is complete, so that a retry selects no other copy.
json make_selector(const json& copy) {
  return {{"server", copy.at("server")},
          {"segment", copy.value("segment", 0)},
          {"member_epoch", copy.at("member_epoch")},
          {"last_sequence", copy.at("last_sequence")},
          {"is_set_aside", is_set_aside(copy)}};
}

std::string describe_promotion_loss(const json& explanation, const json& copy) {
  const json& segment =
      explanation.at("volume").at("segments").at(copy.at("segment").get<std::size_t>());
  std::string text = fmt::format(
      "every write after sequence number {}, the last that {} stored as a member in epoch {} (the "
      "volume has reached epoch {})",
      format_field(copy, "last_sequence"), format_field(copy, "server"),
      format_field(copy, "member_epoch"), format_field(segment, "epoch"));
  if (copy.at("reason") == "standby") {
    text = fmt::format(
        "every write that was acknowledged after {} (sequence number {}), and the snapshots unless "
        "a member returns",
        format_field(copy, "current_at"), format_field(copy, "last_sequence"));
  }
  if (copy.at("reason") == "standby" && copy.value("is_compared", json()) != true) {
    text +=
        "; this standby has not been compared with a member, so if release 0.5.0 built it, a "
        "range that was zeroed may have its earlier data";
  }
  const json& newest = *std::ranges::find(explanation.at("kept_copies"), copy.at("segment"),
                                          [](const json& other) { return other.at("segment"); });
  if (newest != copy) {
    text += fmt::format("; the copy on {} is at least as new", format_field(newest, "server"));
  }
  return text;
}

Status promote_copy(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(explanation, session.api.call({"GET", target + "/explanation"}));
  BULKHEAD_ASSIGN_OR_RETURN(copy, select_copy(session, explanation, /*prefers_set_aside=*/false));
  const std::string loss = describe_promotion_loss(explanation, copy);
  if (!session.arguments.has("--accept-data-loss")) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the promotion would end the attachment and lose {}\nStart a member if you "
                      "can. If both are lost for good, repeat this with --accept-data-loss.",
                      loss);
  }
  BULKHEAD_ASSIGN_OR_RETURN(volume, change_volume(session, explanation.at("volume"), "POST",
                                                  "/promote", make_selector(copy)));
  volume["lost_writes_after_sequence"] = copy.at("last_sequence");
  return print_result(session.arguments, volume,
                      fmt::format("Promoted the copy of {} on {}. The volume has lost {}.\nAttach "
                                  "it again, and check its file system.",
                                  get_qualified_name(volume), format_field(copy, "server"), loss));
}

// The server may list another copy when the same command line runs again, so that must name the
// copy completely.
Status check_discard_options(const Arguments& arguments, const json& copy) {
  if (arguments.has("--set-aside") && !is_set_aside(copy)) {
    return make_error(StatusCode::kNotFound,
                      "server {:?} has reported no kept copy of {} that is set aside and matches "
                      "the options\n`bulkhead volume explain` lists the copies.",
                      arguments.get_text("--from"), arguments.get_text("NAME"));
  }
  if (!arguments.has("--accept-data-loss") ||
      (arguments.has("--set-aside") == is_set_aside(copy) && arguments.has("--epoch") &&
       arguments.has("--last-sequence"))) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the options do not identify one copy of {} on server {:?}\nIf this command "
                    "has run before, the server now lists another copy: save it with `bulkhead "
                    "volume export` first. To discard it, select it with {}.",
                    arguments.get_text("NAME"), arguments.get_text("--from"),
                    format_discard_options(copy));
}

// The volume may have no record, and then has no explanation.
Status discard_copy(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(list, session.api.call({"GET", target + "/kept-copies"}));
  BULKHEAD_ASSIGN_OR_RETURN(copy, select_copy(session, list, session.arguments.has("--set-aside")));
  BULKHEAD_RETURN_IF_ERROR(check_discard_options(session.arguments, copy));
  if (!session.arguments.has("--accept-data-loss")) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the copy on {} {}\nIf `bulkhead volume export` with {}{} has saved it, or "
                      "it is not needed, repeat this with those options and --accept-data-loss.",
                      format_field(copy, "server"), describe_kept_copy(copy),
                      session.arguments.has("--segment")
                          ? fmt::format("--segment {} ", format_field(copy, "segment"))
                          : "",
                      format_discard_options(copy));
  }
  BULKHEAD_RETURN_IF_ERROR(
      session.api.call({"POST", target + "/discard-copy", make_selector(copy)}).status());
  return print_result(session.arguments, copy,
                      fmt::format("Discarded the copy on {}.", format_field(copy, "server")));
}

Status resolve_conflicts(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(volume, session.api.call({"GET", target}));
  const json& segments = volume.at("segments");
  int segment_index = 0;
  BULKHEAD_RETURN_IF_ERROR(session.arguments.parse_into(
      "--segment", make_integer_parser(0, static_cast<int>(segments.size()) - 1), segment_index));
  if (segments.size() > 1 && !session.arguments.has("--segment")) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "{} has {} segments\nSelect one with --segment. Its servers log `the members differ`.",
        get_qualified_name(volume), segments.size());
  }
  const std::string server = session.arguments.get_text("--keep");
  if (!session.arguments.has("--accept-data-loss")) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the version on {} would replace the other member's in every block and "
                      "snapshot of {} in which they differ\nRepeat this with --accept-data-loss.",
                      server, get_qualified_name(volume));
  }
  const json choice{{"server", server},
                    {"segment", segment_index},
                    {"epoch", segments.at(segment_index).at("epoch")}};
  BULKHEAD_RETURN_IF_ERROR(
      change_volume(session, volume, "POST", "/resolve-conflicts", choice).status());
  return print_result(session.arguments, choice,
                      fmt::format("Both members of {} now have the version of {}.",
                                  get_qualified_name(volume), server));
}

}  // namespace

CommandList list_kept_copy_commands() {
  const std::vector<Parameter> parameters{
      make_volume_parameter(),
      make_zone_filter_parameter(),
      make_tenant_parameter(),
      {"--from", kRequired, "SERVER", "The server that keeps the copy; see `volume explain`"},
      {"--segment", kOptional, "INDEX", "Required if the server keeps a copy of a later segment"},
      {"--epoch", kOptional, "NUMBER", "Of the copy, as `volume explain` lists it"},
      {"--last-sequence", kOptional, "NUMBER", "Of the copy, as `volume explain` lists it"},
      {"--accept-data-loss", kFlag, "", "Without it, only say what would be lost"}};
  std::vector<Parameter> discard_parameters = parameters;
  discard_parameters.push_back({"--set-aside", kFlag, "", "Required for a copy that is set aside"});
  return {
      make_api_command(
          {"volume promote",
           "Continue a volume that has lost both replicas from its standby or a kept copy",
           "volume promote a/db --from a-server-2 --accept-data-loss", parameters},
          promote_copy),
      make_api_command({"volume discard-copy", "Delete a copy that a former member has kept",
                        "volume discard-copy db --from a-server-2 --epoch 3 --last-sequence 9 "
                        "--accept-data-loss",
                        discard_parameters},
                       discard_copy),
      make_api_command(
          {"volume resolve-conflicts",
           "Keep one member's version where the two differ",
           "volume resolve-conflicts a/db --keep a-server-2 --accept-data-loss",
           {make_volume_parameter(),
            make_zone_filter_parameter(),
            make_tenant_parameter(),
            {"--keep", kRequired, "SERVER", "The member whose version stays"},
            {"--segment", kOptional, "INDEX", "Required for a segmented volume"},
            {"--accept-data-loss", kFlag, "", "Without it, only say what would be lost"}}},
          resolve_conflicts),
  };
}

}  // namespace bulkhead
