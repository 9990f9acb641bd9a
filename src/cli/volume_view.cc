#include "cli/volume_view.h"

#include <set>
#include <span>

#include "cli/output.h"
#include "cli/recovery_view.h"
#include "encryption/wrapped_key.h"

namespace bulkhead {
namespace {

using nlohmann::json;

std::string format_limits(const json& limits) {
  std::vector<std::string> parts;
  if (limits.value("iops", json(0)) != 0) parts.push_back(format_field(limits, "iops") + " IOPS");
  if (limits.value("bytes_per_second", json(0)) != 0) {
    parts.push_back(format_rate_field(limits, "bytes_per_second"));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_labels(const json& labels) {
  std::vector<std::string> parts;
  for (const auto& [key, value] : labels.items())
    parts.push_back(key + "=" + value.get<std::string>());
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_operations(const json& volume) {
  std::vector<std::string> parts;
  for (const json& operation : volume.value("pending_operations", json::array())) {
    parts.push_back(format_field(operation, "kind"));
    if (operation.contains("size_bytes")) {
      parts.back() += " to " + format_size_field(operation, "size_bytes");
    }
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_standby(const json& volume) {
  const json server = volume.value("standby_server", json());
  const json status = volume.value("standby_status", json());
  return volume.value("standby", "") +
         (server.is_null() ? "" : ", on " + format_field(volume, "standby_server")) +
         (status.is_null() ? "" : ", " + format_field(status, "state"));
}

// Nothing while the standby is current.
std::string explain_standby(const json& explanation) {
  const json status = explanation.value("standby_status", json());
  if (status.is_null() || status.at("state") == "current") return "";
  return fmt::format(
      "Its standby on {} lacks {}, which a failure would have to copy first. It catches up\n"
      "within the recovery budget, and yields to tenants' I/O:\n"
      "  bulkhead recovery status --zone {}\n",
      format_field(explanation, "standby_server"), format_size_field(status, "missing_bytes"),
      format_field(explanation.at("volume"), "zone"));
}

std::string format_spread_group(const json& volume) {
  if (!volume.contains("spread_group")) return "";
  const bool is_violated = volume.value("violates_spread_group", json()) == json(true);
  return format_field(volume, "spread_group") +
         (is_violated ? " (shares a server with another of its volumes)" : "");
}

// Empty if there are none.
std::string format_bad_blocks(const json& volume) {
  const auto count = volume.value("bad_block_count", std::uint64_t{0});
  return count == 0 ? "" : fmt::format(" with {} bad block{}", count, count == 1 ? "" : "s");
}

bool is_segmented(const json& volume) { return volume.value("segment_size_bytes", json(0)) != 0; }

std::span<const json> list_pairs(const json& volume) {
  return volume.at("segments").get_ref<const json::array_t&>();
}

// `role` is "primary" or "mirror".
std::string format_members(const json& volume, const char* role) {
  std::set<std::string> names;
  for (const json& pair : list_pairs(volume)) names.insert(format_field(pair, role));
  return names.size() == 1 ? *names.begin() : format_count(names.size(), "server");
}

// Empty for the default layout.
std::string format_segments(const json& volume) {
  if (!is_segmented(volume)) return "";
  std::vector<Row> rows{{"SEGMENT", "OFFSET", "HEALTH", "PRIMARY", "MIRROR", "EPOCH"}};
  for (const json& segment : volume.at("segments")) {
    rows.push_back({std::to_string(rows.size() - 1), format_size_field(segment, "offset"),
                    format_field(segment, "health"), format_field(segment, "primary"),
                    format_field(segment, "mirror"), format_field(segment, "epoch")});
  }
  return fmt::format("\nSegments of {}:\n{}", format_size_field(volume, "segment_size_bytes"),
                     format_table(rows));
}

std::string format_lost_members(const json& volume) {
  std::set<std::string> names;
  for (const json& pair : list_pairs(volume)) {
    if (pair.at("health") != "unavailable") continue;
    names.insert({format_field(pair, "primary"), format_field(pair, "mirror")});
  }
  if (names.empty()) return "";
  return fmt::format(
      "Reads wait too. No member can serve alone. Start those of {} that are down.\n",
      fmt::join(names, ", "));
}

std::string format_health(const json& volume) {
  const std::string name = get_qualified_name(volume);
  if (volume.at("health") == "healthy") {
    return fmt::format("{} is healthy and writable, {}.\n{}", name,
                       is_segmented(volume)
                           ? "in " + format_count(volume.at("segments").size(), "segment")
                           : fmt::format("on {} and {}", format_field(volume, "primary"),
                                         format_field(volume, "mirror")),
                       volume.value("is_relayed", false)
                           ? "Their link has failed, so they replicate through the client.\n"
                           : "");
  }
  return fmt::format("{} is {} and not writable: {}.\n", name, format_field(volume, "health"),
                     format_field(volume, "health_reason"));
}

std::string format_recovery(const json& entry) {
  std::string text = format_field(entry, "explanation") + "\n";
  const std::string command = format_field(entry, "suggested_command");
  if (!command.empty()) text += fmt::format("  {}\n", command);
  // The table's columns describe the replacement of a member.
  if (entry.at("purpose") == "standby") {
    return entry.at("is_active") ? fmt::format("Its standby on {} receives data.\n",
                                               format_field(entry, "target_server"))
                                 : "The copy to its standby waits. " + text;
  }
  return text + "\n" + format_recovery_entries(json::array({entry}));
}

std::string format_kept_copies(const json& volume, const json& copies) {
  std::string text;
  for (const json& copy : copies) {
    if (is_segmented(volume)) text += fmt::format("Segment {}: ", format_field(copy, "segment"));
    text += fmt::format("{}{} {} a copy as of epoch {} and sequence number {}. It {}.\n",
                        format_field(copy, "server"), copy.at("is_up") ? "" : " (down)",
                        copy.value("is_set_aside", false) ? "has set aside" : "keeps",
                        format_field(copy, "member_epoch"), format_field(copy, "last_sequence"),
                        describe_kept_copy(copy));
    if (copy.value("is_set_aside", false) &&
        (copy.at("server") == volume.at("primary") || copy.at("server") == volume.at("mirror"))) {
      text +=
          "  Writes take space twice while that copy lasts, and wait if its server is full. Free\n"
          "  space there, or export the copy and run `bulkhead volume discard-copy`.\n";
    }
    if (const int count = copy.value("hidden_copy_count", 0); count > 0) {
      text += fmt::format("  Copies that it has set aside, and lists after this one: {}.\n", count);
    }
  }
  const auto newest = std::ranges::find_if(copies, [&](const json& copy) {
    return copy.at("reason") != "snapshots_only" &&
           (copy.at("reason") != "standby" || !is_segmented(volume)) &&
           !copy.value("is_set_aside", false);
  });
  if (newest == copies.end() || volume.at("health") != "unavailable") return text;
  return text +
         fmt::format(
             "If no member can be brought into service, this says what a promotion loses:\n"
             "  bulkhead volume promote {} --from {}\n",
             format_field(volume, "id"),
             is_segmented(volume) ? "SERVER --segment INDEX" : format_field(*newest, "server"));
}

// Empty for a plaintext volume.
std::string format_encryption(const json& volume) {
  const Result<pb::WrappedKey> key = parse_wrapped_key(format_field(volume, "wrapped_key"));
  return key.ok() ? "yes, under wrapping key " + format_wrapping_key(*key) : "";
}

std::string format_attached_hosts(const json& volume) {
  std::string host = format_field(volume, "attached_host");
  const json migration = volume.value("migration", json());
  if (migration.is_null()) return host;
  return fmt::format("{}, migrating {} {}", host,
                     migration.at("is_handed_over") == true ? "from" : "to",
                     format_field(migration, "read_only_host"));
}

}  // namespace

std::string describe_kept_copy(const json& copy) {
  const std::string reason = format_field(copy, "reason");
  if (reason == "later_writes") return "has writes that the members lack";
  if (reason == "other_history") return "belongs to another history than the members";
  if (reason == "missing_blocks") return "may have blocks that a member cannot read";
  if (reason == "snapshots_only") return "has only snapshots or blocks, which a member may lack";
  if (reason == "standby") {
    return fmt::format(
        "is a standby with the writes that were acknowledged until {}, and without snapshots",
        format_field(copy, "current_at"));
  }
  if (reason == "untrusted_member")
    return "is a member's replica that may lack acknowledged writes";
  return "is kept until both members have shown that they hold its data";
}

std::string get_qualified_name(const json& volume) {
  return format_field(volume, "zone") + "/" + format_field(volume, "name");
}

bool has_replica_on(const json& volume, const std::string& server_name) {
  return std::ranges::any_of(list_pairs(volume), [&](const json& pair) {
    return pair.at("primary") == server_name || pair.at("mirror") == server_name;
  });
}

std::string format_servers(const json& volume) {
  std::set<std::string> names;
  for (const json& pair : list_pairs(volume))
    names.insert({format_field(pair, "primary"), format_field(pair, "mirror")});
  return fmt::format("{}", fmt::join(names, names.size() == 2 ? " and " : ", "));
}

std::string format_requests(const json& activity, const std::string& kind) {
  const double iops = activity.value(kind + "_iops", 0.0);
  if (iops == 0) return "";
  return fmt::format("{:.0f} IOPS, {}, {:.2f} ms", iops,
                     format_rate_field(activity, (kind + "_bytes_per_second").c_str()),
                     1000 * activity.value(kind + "_latency_seconds", 0.0));
}

std::string format_volume(const json& volume) {
  const json activity = volume.value("activity", json::object());
  std::string health = format_field(volume, "health") + format_bad_blocks(volume);
  const std::string reason = format_field(volume, "health_reason");
  if (!reason.empty()) health += fmt::format(" ({})", reason);
  if (volume.value("is_relayed", false)) health += " (relayed through its client)";
  const std::string table = format_table(
      {{"Name", get_qualified_name(volume)},
       {"Id", format_field(volume, "id")},
       {"Tenant", format_field(volume, "tenant")},
       {"Size", format_size_field(volume, "size_bytes")},
       {"Used", format_size_field(volume, "used_bytes")},
       {"Snapshots", volume.value("snapshot_bytes", json(0)) != 0
                         ? format_size_field(volume, "snapshot_bytes")
                         : ""},
       {"Reads", format_requests(activity, "read")},
       {"Writes", format_requests(activity, "write")},
       {"Health", health},
       {"Primary", format_members(volume, "primary")},
       {"Mirror", format_members(volume, "mirror")},
       {"Standby", format_standby(volume)},
       {"Spread group", format_spread_group(volume)},
       {"Epoch", format_field(volume, "epoch")},
       {"Stall on failure", volume.contains("expected_stall_seconds")
                                ? format_seconds_field(volume, "expected_stall_seconds")
                                : ""},
       {"Attached to", format_attached_hosts(volume)},
       {"Labels", format_labels(volume.value("labels", json::object()))},
       {"Protected", volume.value("is_protected", false) ? "yes" : "no"},
       {"Encrypted", format_encryption(volume)},
       {"Restoring from", format_field(volume, "restoring_from")},
       {"Pending", format_operations(volume)},
       {"Limits", format_limits(volume.at("limits"))},
       {"Limit ceilings", format_limits(volume.value("limit_ceilings", json::object()))},
       {"Created", format_field(volume, "created_at")}});
  return table + format_segments(volume);
}

std::string format_volume_list(const json& list) {
  if (list.at("volumes").empty()) return "No volumes.";
  std::vector<Row> rows{
      {"ZONE", "NAME", "TENANT", "SIZE", "HEALTH", "PRIMARY", "MIRROR", "ATTACHED TO", "ID"}};
  for (const json& volume : list.at("volumes")) {
    rows.push_back({format_field(volume, "zone"), format_field(volume, "name"),
                    format_field(volume, "tenant"), format_size_field(volume, "size_bytes"),
                    format_field(volume, "health") + format_bad_blocks(volume),
                    format_members(volume, "primary"), format_members(volume, "mirror"),
                    format_field(volume, "attached_host"), format_field(volume, "id")});
  }
  return format_table(rows);
}

std::string format_explanation(const json& explanation) {
  const json& volume = explanation.at("volume");
  std::string text = format_health(volume);
  if (const json activity = volume.value("activity", json::object());
      activity.value("is_throttled", false) && !format_limits(volume.at("limits")).empty()) {
    text += fmt::format(
        "Its I/O limits hold it back ({}): a request waits {:.0f} ms for them on average.\n"
        "  bulkhead volume set-limits {} --iops COUNT --bandwidth RATE\n",
        format_limits(volume.at("limits")), 1000 * activity.value("throttled_seconds", 0.0),
        format_field(volume, "id"));
  }
  if (const json error = explanation.value("key_service_error", json()); error.is_object()) {
    text += fmt::format(
        "An attach waits for the key service, whose last call has failed: {}.\n"
        "An existing attachment does not need it.\n",
        format_field(error, "cause"));
  }
  if (volume.value("is_waiting_for_disk_space", false)) {
    text += fmt::format(
        "A write waits for disk space: it needs a new chunk, and {} or {} is full.\n"
        "That server holds more volumes than fit, or keeps the last copy of an unavailable "
        "volume.\nReads and overwrites go on, and placement moves volumes off it if another has "
        "room.\nStart the servers that are down, add servers, or delete volumes:\n"
        "  bulkhead server list --zone {}\n"
        "  bulkhead volume list --zone {} --unhealthy\n",
        format_field(volume, "primary"), format_field(volume, "mirror"),
        format_field(volume, "zone"), format_field(volume, "zone"));
  }
  if (volume.value("is_waiting_for_snapshot_space", false)) {
    text += fmt::format(
        "A write waits for snapshot space: it would replace data that a snapshot, or a clone of a\n"
        "deleted one, still needs, and {} or {} has no unreserved space to keep both.\n"
        "Placement moves volumes off that server if another has room. To go on at once, delete "
        "snapshots:\n  bulkhead snapshot list {}\n",
        format_field(volume, "primary"), format_field(volume, "mirror"),
        format_field(volume, "id"));
  }
  text += explain_standby(explanation);
  if (const std::string bad_blocks = format_bad_blocks(volume); !bad_blocks.empty()) {
    text += fmt::format(
        "It has a replica{}. Each is repaired if a running member or former member holds it "
        "intact.\nOtherwise a read of it waits or fails until it is overwritten. The servers "
        "log\n`bad on both replicas` for one that is lost.\n",
        bad_blocks);
  }
  if (const auto count = volume.value("conflict_count", std::uint64_t{0}); count > 0) {
    text += fmt::format(
        "Its members differ in {} blocks or snapshots. Reads of those fail and new snapshots are\n"
        "refused, until the blocks are overwritten or an operator chooses a version. Both servers\n"
        "log `the members differ`.\n  bulkhead volume resolve-conflicts {} --keep SERVER\n",
        count, format_field(volume, "id"));
  }
  for (const json& server : explanation.value("absent_former_members", json::array())) {
    text += fmt::format(
        "{0} is down, and may hold the last copy of a bad block as a former member. Reads of such\n"
        "a block wait for it, so start it. If it is lost for good, they fail within 10 minutes "
        "of:\n  bulkhead server remove {0} --force --zone {1}\n",
        server.get<std::string>(), format_field(volume, "zone"));
  }
  if (explanation.value("may_have_unknown_former_member", false)) {
    text += fmt::format(
        "The zone's records were rebuilt, and a server that they do not name may hold the last\n"
        "copy of a bad block. Reads of such a block wait for it, so start all servers. If none\n"
        "has the block, they fail within 10 minutes of:\n  bulkhead rebuild accept --zone {}\n",
        format_field(volume, "zone"));
  }
  if (volume.value("client_wait_seconds", 0.0) > 0) {
    text += fmt::format("Its client has waited {}.\n",
                        format_seconds_field(volume, "client_wait_seconds"));
  }
  if (volume.at("health") == "unavailable") {
    text += format_lost_members(volume);
  } else if (volume.at("health") == "degraded" && explanation.at("is_last_detach_forced")) {
    text +=
        "Its last detach was forced. If the missing member may hold a write of the fenced host,\n"
        "reads wait too until it rejoins or the volume is copied.\n";
  } else if (volume.at("health") == "degraded" && volume.at("attached_host").is_string()) {
    text +=
        "If an agent was killed or a host was detached while a member was away, reads may wait "
        "too:\nthat member may hold a write that the other lacks.\n";
  }
  if (const json& error = explanation.at("recovery_error"); !error.is_null()) {
    text +=
        fmt::format("The state of its recovery is unknown: {}.\n", format_field(error, "cause"));
  } else if (const json& entry = explanation.at("recovery"); !entry.is_null()) {
    const json standby = explanation.value("standby_status", json());
    const bool is_standby_current = !standby.is_null() && standby.at("state") == "current";
    if (entry.at("purpose") != "standby" || !is_standby_current) text += format_recovery(entry);
  }
  if (std::ranges::any_of(
          volume.value("pending_operations", json::array()),
          [](const json& operation) { return operation.value("is_waiting", false); })) {
    text +=
        "Its revert waits until both members have the snapshot and the space, and so does an "
        "attach.\nIf `bulkhead snapshot list` shows the snapshot as healthy, delete other "
        "snapshots "
        "or volumes.\nDeleting the snapshot cancels the revert.\n";
  }
  if (std::ranges::any_of(
          volume.value("pending_operations", json::array()),
          [](const json& operation) { return operation.at("kind") == "group_snapshot"; })) {
    text += fmt::format(
        "Its group snapshot waits until every volume of the group has two replicas. No write "
        "waits\nfor it, but further snapshots and reverts do. To see its volumes:\n"
        "  bulkhead snapshot list-groups --zone {}\n",
        format_field(volume, "zone"));
  }
  return text + format_kept_copies(volume, explanation.value("kept_copies", json::array()));
}

}  // namespace bulkhead
