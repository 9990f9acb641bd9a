#include <absl/strings/numbers.h>

#include <set>

#include "cli/attachment.h"
#include "cli/commands.h"
#include "cli/encryption_commands.h"
#include "cli/lifecycle_commands.h"
#include "cli/output.h"
#include "cli/snapshot_resolver.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "common/units.h"
#include "common/volume_id.h"
#include "encryption/wrapped_key.h"
#include "protocol/segment_layout.h"
#include "server/replica_export.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

constexpr int kMaxIops = 100'000'000;

// A decimal size, such as 10GB, is rarely a whole number of blocks.
Result<std::uint64_t> parse_volume_size(std::string_view text) {
  BULKHEAD_ASSIGN_OR_RETURN(size, parse_size(text));
  if (size < kBlockSize || size > kMaxVolumeSize) {
    return make_error(StatusCode::kInvalidArgument,
                      "the size {} is out of range\nA volume has from {} to {}; write the unit, as "
                      "in 64MiB.",
                      format_size(size), format_size(kBlockSize), format_size(kMaxVolumeSize));
  }
  if (size % kBlockSize != 0) {
    print_note(fmt::format("note: the size is rounded up to {} bytes, a multiple of {}",
                           round_up(size, kBlockSize), kBlockSize));
  }
  return round_up(size, kBlockSize);
}

// Keeps a limit that is not given. The API takes a null field as no limit.
Status parse_limits_into(const Arguments& arguments, json& limits) {
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--iops", make_integer_parser(0, kMaxIops), limits["iops"]));
  return arguments.parse_into("--bandwidth", parse_rate, limits["bytes_per_second"]);
}

// The size defaults to the snapshot's.
Status add_clone_source(const CliSession& session, json& body) {
  BULKHEAD_ASSIGN_OR_RETURN(
      source, resolve_snapshot(session, session.arguments.get_text("--from-snapshot")));
  BULKHEAD_ASSIGN_OR_RETURN(snapshot, fetch_snapshot(session, source));
  body["source"] = {{"volume_id", source.volume.at("id")}, {"snapshot", source.name}};
  body["size_bytes"] = snapshot.at("size_bytes");
  return {};
}

Status create_volume(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  json body{{"name", arguments.get_text("NAME")}, {"limits", json::object()}};
  if (arguments.has("--from-snapshot")) BULKHEAD_RETURN_IF_ERROR(add_clone_source(session, body));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--size", parse_volume_size, body["size_bytes"]));
  if (arguments.has("--segment-size")) {
    BULKHEAD_RETURN_IF_ERROR(
        arguments.parse_into("--segment-size", parse_size, body["segment_size_bytes"]));
  }
  BULKHEAD_RETURN_IF_ERROR(parse_limits_into(arguments, body["limits"]));
  if (arguments.has("--label")) {
    BULKHEAD_RETURN_IF_ERROR(
        apply_label_assignments(arguments.get_list("--label"), body["labels"]));
  }
  if (arguments.has("--protect")) body["is_protected"] = true;
  if (arguments.has("--encrypt")) body["encrypt"] = true;
  if (arguments.has("--standby")) body["standby"] = arguments.get_text("--standby");
  if (arguments.has("--spread-group")) body["spread_group"] = arguments.get_text("--spread-group");
  BULKHEAD_ASSIGN_OR_RETURN(
      volume,
      session.api.call(
          {"POST", session.get_zone_target("/volumes" + format_tenant_query(session)), body}));
  return print_result(arguments, volume, format_volume);
}

Status list_volumes(const CliSession& session) {
  std::string target = "/v1/volumes?page_size=1000" +
                       session.format_query({"server", "host", "tenant", "search", "label"});
  if (session.arguments.has("--unhealthy")) target += "&unhealthy=true";
  if (session.arguments.has("--zone"))
    target += "&zone=" + encode_url_component(session.get_zone());
  json volumes = json::array();
  std::set<std::string> unreachable_zones;
  for (std::string page_query;;) {
    BULKHEAD_ASSIGN_OR_RETURN(page, session.api.call({"GET", target + page_query}));
    for (json& volume : page.at("volumes")) volumes.push_back(std::move(volume));
    unreachable_zones.merge(page.at("unreachable_zones").get<std::set<std::string>>());
    if (page.at("next_page_token").is_null()) break;
    page_query = "&page_token=" + encode_url_component(format_field(page, "next_page_token"));
  }
  for (const std::string& zone : unreachable_zones) {
    print_note(fmt::format(
        "warning: zone {} is unreachable or awaits `rebuild accept`, so volumes may be missing",
        zone));
  }
  if (volumes.empty() && session.arguments.has("--server")) {
    print_note("note: --server is not checked; `bulkhead server list` shows the exact names");
  }
  return print_result(session.arguments,
                      {{"volumes", std::move(volumes)}, {"unreachable_zones", unreachable_zones}},
                      format_volume_list);
}

Status show_max_size(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(result,
                            session.api.call({"GET", session.get_zone_target("/max-volume-size")}));
  return print_result(
      session.arguments, result,
      fmt::format("{} ({} bytes), limited by {}", format_size_field(result, "size_bytes"),
                  format_field(result, "size_bytes"), format_field(result, "limited_by")));
}

Status show_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(volume, fetch_volume(session, UncertainName::kAccept));
  // The forecast comes from placement, on which the API's own reply must not depend.
  const auto explanation = session.api.probe(
      {"GET", "/v1/volumes/" + volume.at("id").get<std::string>() + "/explanation"});
  for (const char* key :
       {"expected_stall_seconds", "standby_server", "standby_status", "violates_spread_group"}) {
    volume[key] = explanation.ok() ? explanation->value(key, json()) : json();
  }
  return print_result(session.arguments, volume, format_volume);
}

Status explain_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(target, resolve_volume(session, UncertainName::kAccept));
  BULKHEAD_ASSIGN_OR_RETURN(explanation, session.api.call({"GET", target + "/explanation"}));
  return print_result(session.arguments, explanation, format_explanation);
}

template <typename Number>
Result<Number> parse_copy_number(const std::string& text) {
  std::uint64_t value = 0;
  if (absl::SimpleAtoi(text, &value)) return Number(value);
  return make_error(StatusCode::kInvalidArgument, "{:?} is not a non-negative integer", text);
}

Status export_volume(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(id, parse_volume_id(arguments.get_text("ID")));
  set_logged_zone(id.zone);
  const std::string image = arguments.get_text("--output");
  std::optional<std::uint64_t> segment_index;
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into(
      "--segment", make_integer_parser(0, kMaxSegmentCount - 1), segment_index));
  ExportSelector selector{.is_set_aside = arguments.has("--set-aside")};
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--epoch", parse_copy_number<Epoch>, selector.epoch));
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--last-sequence", parse_copy_number<Sequence>, selector.last_sequence));
  json wrapped_key;
  const auto open_cipher = [&](EventLoop& loop, const pb::VolumeConfig& config) {
    wrapped_key = format_wrapped_key(config.wrapped_key());
    return open_export_cipher(arguments, loop, config);
  };
  BULKHEAD_ASSIGN_OR_RETURN(
      summary, export_replica(arguments.get_text("--disk"),
                              get_pair_id(id.number + segment_index.value_or(0)), image,
                              segment_index, selector, open_cipher));
  for (const std::string& options : summary.other_copies)
    print_note("warning: the disk has another copy of the volume; export it with " + options);
  if (summary.outdated_reason.empty()) {
    print_note("note: the image is outdated if `bulkhead volume show` no longer names this server");
  } else {
    print_note("warning: the replica may lack acknowledged writes: " + summary.outdated_reason);
  }
  BULKHEAD_RETURN_IF_ERROR(print_result(
      arguments,
      {{"size_bytes", summary.size},
       {"stored_bytes", summary.stored_bytes},
       {"epoch", std::uint64_t{summary.epoch}},
       {"last_sequence", std::uint64_t{summary.last_sequence}},
       {"may_be_outdated", !summary.outdated_reason.empty() || !summary.metadata_losses.empty()},
       {"wrapped_key", wrapped_key},
       {"metadata_losses", summary.metadata_losses},
       {"bad_block_offsets", summary.bad_blocks}},
      fmt::format("Wrote {} ({}, of which {} is data), as of epoch {} and sequence {}.", image,
                  format_size(summary.size), format_size(summary.stored_bytes), summary.epoch,
                  summary.last_sequence)));
  if (!summary.metadata_losses.empty()) {
    return make_error(StatusCode::kDataLoss,
                      "the image may have zeros or older data at unknown offsets, because "
                      "{}\nExport the other replica too. --json lists all losses.",
                      summary.metadata_losses.front());
  }
  if (summary.bad_blocks.empty()) return {};
  return make_error(StatusCode::kDataLoss,
                    "the image has zeros for {}, the first at offset {}\nExport the other replica "
                    "too. --json lists the offsets.",
                    format_count(summary.bad_blocks.size(), "unreadable block"),
                    summary.bad_blocks.front());
}

Status resize_volume(const CliSession& session) {
  json body;
  BULKHEAD_RETURN_IF_ERROR(
      session.arguments.parse_into("--size", parse_volume_size, body["size_bytes"]));
  BULKHEAD_ASSIGN_OR_RETURN(current, fetch_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(volume, change_volume(session, current, "PATCH", "", body));
  note_fixed_device_size(session, volume);
  return print_result(session.arguments, volume, format_volume);
}

Status set_volume_limits(const CliSession& session) {
  if (!session.arguments.has("--iops") && !session.arguments.has("--bandwidth")) {
    return make_error(StatusCode::kInvalidArgument,
                      "no limit is given\nPass --iops, --bandwidth or both.");
  }
  BULKHEAD_ASSIGN_OR_RETURN(current, fetch_volume(session, UncertainName::kRefuse));
  const auto build_body = [&](const json& latest) -> Result<json> {
    json body{{"limits", latest.at("limits")}};
    BULKHEAD_RETURN_IF_ERROR(parse_limits_into(session.arguments, body["limits"]));
    return body;
  };
  BULKHEAD_ASSIGN_OR_RETURN(volume, change_volume_with(session, current, "PATCH", "", build_body));
  return print_result(session.arguments, volume, format_volume);
}

}  // namespace

CommandList list_volume_commands() {
  const Parameter name = make_volume_parameter();
  const Parameter zone = make_zone_filter_parameter();
  const Parameter tenant = make_tenant_parameter();
  const Parameter size{"--size", kRequired, "SIZE", "Size, such as 64MiB or 1.5 TiB"};
  const Parameter iops{"--iops", kOptional, "COUNT",
                       "Operations per second; 0 for the most allowed"};
  const Parameter bandwidth{"--bandwidth", kOptional, "RATE",
                            "Such as 50MiB/s; 0 for the most allowed"};
  return {
      {"volume", "Create, attach, inspect and delete volumes", "volume list"},
      make_api_command({"volume create",
                        "Create a volume with two replicas in one zone",
                        "volume create db --zone a --size 10GiB",
                        {{"NAME", kRequired, "", "Unique per tenant and zone"},
                         make_zone_parameter(),
                         tenant,
                         {"--size", kOptional, "SIZE",
                          "Such as 64MiB or 1.5 TiB; optional only for a clone", "--from-snapshot"},
                         {"--from-snapshot", kOptional, "VOLUME@SNAPSHOT",
                          "Make a clone, which starts with this content"},
                         iops,
                         bandwidth,
                         {"--label", kRepeated, "KEY=VALUE", "Up to 16"},
                         {"--protect", kFlag, "", "Refuse its deletion"},
                         {"--encrypt", kFlag, "", "Encrypt it on the host that attaches it"},
                         {"--segment-size", kOptional, "SIZE",
                          "A pair per range, such as 64GiB; P2 and P3 then hold for each"},
                         {"--standby", kOptional, "auto|reserved|off",
                          "A third copy that shortens write stalls (default: auto)"},
                         {"--spread-group", kOptional, "GROUP",
                          "Share no server with your other volumes of this group"}}},
                       create_volume),
      make_api_command(
          {"volume list",
           "List the volumes of the reachable zones",
           "volume list --zone a --unhealthy",
           {zone,
            tenant,
            {"--host", kOptional, "HOST", "Only volumes that are attached to this host"},
            {"--search", kOptional, "TEXT", "Only volumes with this in their name, tenant or host"},
            {"--label", kOptional, "KEY[=VALUE]", "Only volumes with this label"},
            {"--unhealthy", kFlag, "", "Only degraded and unavailable volumes"},
            {"--server", kOptional, "SERVER", "Only volumes with a replica on this server"}}},
          list_volumes),
      make_api_command({"volume show",
                        "Show a volume's replicas and health",
                        "volume show a/db --json",
                        {name, zone, tenant}},
                       show_volume),
      make_api_command({"volume explain",
                        "Say why a volume is not writable, and what would fix it",
                        "volume explain db",
                        {name, zone, tenant}},
                       explain_volume),
      make_api_command(
          {"volume attach",
           "Attach a volume to this host's agent and print its NBD URI, socket or device",
           "volume attach db",
           {name,
            zone,
            tenant,
            {"--protocol", kOptional, "PROTOCOL", "nbd (default), vhost-user-blk or ublk"},
            {"--read-only", kFlag, "", "Attach a snapshot; NAME is then VOLUME@SNAPSHOT"},
            {"--migrate", kFlag, "",
             "Attach as a live migration's destination; its first write takes over"}}},
          attach_volume),
      make_api_command({"volume hand-back",
                        "Return a volume to this host after a failed live migration",
                        "volume hand-back db",
                        {name, zone, tenant}},
                       hand_back_volume),
      make_api_command(
          {"volume detach",
           "End a volume's attachment",
           "volume detach db",
           {name,
            zone,
            tenant,
            {"--force", kFlag, "", "Fence the attached host, without its agent"},
            {"--host", kOptional, "HOST", "With --force: fail unless HOST has the volume"}}},
          detach_volume),
      make_api_command({"volume resize",
                        "Grow a volume, attached or not",
                        "volume resize db --size 20GiB",
                        {name, zone, tenant, size}},
                       resize_volume),
      make_api_command({"volume set-limits",
                        "Limit a volume's IOPS or bandwidth",
                        "volume set-limits db --iops 3000 --bandwidth 125MiB/s",
                        {name, zone, tenant, iops, bandwidth}},
                       set_volume_limits),
      make_api_command({"volume max-size",
                        "Show the largest size that `volume create` accepts now",
                        "volume max-size --zone a",
                        {make_zone_parameter()}},
                       show_max_size),
      {"volume export",
       "Copy a replica from a stopped server's disk to a raw image",
       "volume export vol-a-0-0000000000000001 --disk /dev/nvme0n1 --output db.raw",
       {{"ID", kRequired, "", "The volume's id"},
        {"--disk", kRequired, "PATH", "The server's data_path"},
        {"--segment", kOptional, "INDEX",
         "Of a segmented volume, whose images are then concatenated"},
        {"--set-aside", kFlag, "", "The copy that the server has set aside, not its replica"},
        {"--epoch", kOptional, "NUMBER", "Of the copy to export; see `volume explain`"},
        {"--last-sequence", kOptional, "NUMBER", "Of the copy to export; see `volume explain`"},
        {"--key-file", kOptional, "FILE", "Decrypt an encrypted volume with these wrapping keys"},
        {"--api-config", kOptional, "FILE",
         "Decrypt it with the key providers of this API instance"},
        {"--ciphertext", kFlag, "", "Do not decrypt it"},
        {"--output", kRequired, "FILE", "The image, which must not exist"}},
       export_volume},
  };
}

}  // namespace bulkhead
