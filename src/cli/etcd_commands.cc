#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shell.h"
#include "common/config_reader.h"
#include "common/files.h"
#include "common/units.h"
#include "controller/rebuild/rebuild_rules.h"
#include "dev/polling.h"
#include "etcd_admin/backup.h"
#include "etcd_admin/maintenance.h"
#include "etcd_admin/member_replacement.h"
#include "etcd_admin/migration.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

constexpr const char* kControllerConfigPath = "/etc/bulkhead/controller/config.toml";
constexpr const char* kMemberConfigPath = "/etc/bulkhead/etcd/etcd.yaml";
constexpr const char* kStepsAfterRestore =
    " Start its controllers and placement services: they collect the later changes from the "
    "servers. Once all servers are up, run `bulkhead rebuild accept`.";

struct EtcdAccess {
  std::vector<std::string> endpoints;
  TlsFiles files;
};

Result<EtcdAccess> read_etcd_access(const Arguments& arguments) {
  const std::string path = arguments.get_text("--controller-config", kControllerConfigPath);
  auto config = ConfigReader::open(path);
  if (!config.ok() || !config->has_key("etcd")) {
    return make_error(
        StatusCode::kInvalidArgument,
        "{}\nRun this on the host of one of the zone's controllers, or pass --controller-config.",
        config.ok() ? path + " has no key 'etcd'" : get_message(config.status()));
  }
  return EtcdAccess{config->get_strings("etcd"),
                    {config->get_path("tls.ca"), config->get_path("tls.certificate"),
                     config->get_path("tls.key")}};
}

Result<BlockingEtcd> open_etcd(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(access, read_etcd_access(arguments));
  return BlockingEtcd::open(access.endpoints, access.files);
}

json describe_member(const EtcdMemberReport& report) {
  json member{{"address", report.endpoint},
              {"state", "unreachable"},
              {"database_bytes", nullptr},
              {"used_bytes", nullptr}};
  if (!report.status.ok()) return member;
  const EtcdMemberStatus& status = *report.status;
  member["state"] = status.is_leader ? "leader" : status.is_learner ? "learner" : "follower";
  if (!status.has_leader) member["state"] = "no_leader";
  member["database_bytes"] = status.database_bytes;
  member["used_bytes"] = status.used_bytes;
  return member;
}

Status check_member(const EtcdMemberReport& report) {
  if (!report.status.ok()) {
    return make_error(StatusCode::kUnavailable,
                      "{}\nStart it, or see `bulkhead etcd replace-member --help`.",
                      get_message(report.status.status()));
  }
  if (report.status->has_space_alarm) {
    return absl::ResourceExhaustedError(
        "etcd is full and refuses writes\nRun `bulkhead etcd defragment`.");
  }
  if (report.status->has_leader && !report.status->is_learner) return {};
  return make_error(StatusCode::kUnavailable,
                    "etcd member {} is not part of a quorum\nCheck its log and its network.",
                    report.endpoint);
}

Status show_etcd_status(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(access, read_etcd_access(arguments));
  json members = json::array();
  std::vector<Row> rows{{"ADDRESS", "STATE", "DATABASE", "IN USE"}};
  Status status;
  for (const EtcdMemberReport& report : survey_members(access.endpoints, access.files)) {
    const json& member = members.emplace_back(describe_member(report));
    rows.push_back({report.endpoint, format_field(member, "state"),
                    format_size_field(member, "database_bytes"),
                    format_size_field(member, "used_bytes")});
    status.Update(check_member(report));
  }
  BULKHEAD_RETURN_IF_ERROR(print_result(arguments, {{"members", members}}, format_table(rows)));
  return status;
}

Status defragment_etcd(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(access, read_etcd_access(arguments));
  BULKHEAD_RETURN_IF_ERROR(defragment_members(
      access.endpoints, access.files,
      [](const std::string& endpoint) { print_note("defragmenting " + endpoint); }));
  return show_etcd_status(arguments);
}

Status print_backup(const Arguments& arguments, const pb::ZoneBackup& backup, std::string_view verb,
                    std::string_view next_step = {}) {
  return print_result(
      arguments, {{"zone", backup.zone()}, {"record_count", backup.entries_size()}},
      fmt::format("{} {} of zone {}.{}\n", verb, format_count(backup.entries_size(), "record"),
                  backup.zone(), next_step));
}

Status back_up_etcd(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(etcd, open_etcd(arguments));
  BULKHEAD_ASSIGN_OR_RETURN(backup, read_backup(etcd));
  BULKHEAD_RETURN_IF_ERROR(save_backup(arguments.get_text("FILE"), backup));
  return print_backup(arguments, backup, "Saved");
}

// An empty backup tells the controller that the zone is not new, before any server can.
Result<pb::ZoneBackup> load_backup(const Arguments& arguments, const std::string& zone) {
  if (arguments.has("FILE") == arguments.has("--without-backup")) {
    return absl::InvalidArgumentError("pass either FILE or --without-backup");
  }
  if (arguments.has("FILE")) {
    BULKHEAD_ASSIGN_OR_RETURN(content, read_file(arguments.get_text("FILE"), kMaxBackupSize));
    return decode_backup(content);
  }
  pb::ZoneBackup backup;
  backup.set_zone(zone);
  return backup;
}

Status print_restored_settings(BlockingEtcd& etcd) {
  BULKHEAD_ASSIGN_OR_RETURN(encryption, read_zone_encryption(etcd));
  print_note(describe_restored_settings(encryption));
  return {};
}

Status restore_etcd(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(access, read_etcd_access(arguments));
  BULKHEAD_ASSIGN_OR_RETURN(identity, load_zone_identity(access.files));
  BULKHEAD_ASSIGN_OR_RETURN(etcd, BlockingEtcd::open(access.endpoints, access.files));
  BULKHEAD_ASSIGN_OR_RETURN(backup, load_backup(arguments, etcd.get_zone()));
  BULKHEAD_RETURN_IF_ERROR(restore_backup(etcd, identity, backup));
  BULKHEAD_RETURN_IF_ERROR(print_backup(arguments, backup, "Restored", kStepsAfterRestore));
  return print_restored_settings(etcd);
}

Status mark_restored(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(etcd, open_etcd(arguments));
  BULKHEAD_RETURN_IF_ERROR(mark_etcd_restored(etcd));
  BULKHEAD_RETURN_IF_ERROR(print_result(arguments, {{"zone", etcd.get_zone()}},
                                        fmt::format("Marked the etcd of zone {} as restored.{}\n",
                                                    etcd.get_zone(), kStepsAfterRestore)));
  return print_restored_settings(etcd);
}

Status migrate_etcd(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(access, read_etcd_access(arguments));
  BULKHEAD_ASSIGN_OR_RETURN(identity, load_zone_identity(access.files));
  BULKHEAD_ASSIGN_OR_RETURN(etcd, BlockingEtcd::open(access.endpoints, access.files));
  BULKHEAD_ASSIGN_OR_RETURN(levels, migrate_zone(etcd, identity));
  if (!levels) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the etcd of zone {} has no records\nIf they are lost, run `bulkhead etcd "
                      "restore`, which migrates too.",
                      etcd.get_zone());
  }
  const auto old_number = to_number(levels->old_level), new_number = to_number(levels->new_level);
  return print_result(
      arguments,
      {{"zone", etcd.get_zone()},
       {"previous_feature_level", old_number},
       {"feature_level", new_number}},
      old_number == new_number
          ? fmt::format("Zone {} has feature level {}, and needs no migration.\n", etcd.get_zone(),
                        new_number)
          : fmt::format("Raised zone {} from feature level {} to {}. Start its daemons and the "
                        "agents.\n",
                        etcd.get_zone(), old_number, new_number));
}

Status replace_member(const Arguments& arguments) {
  Duration timeout = std::chrono::minutes(10);
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--timeout", parse_duration, timeout));
  BULKHEAD_ASSIGN_OR_RETURN(
      replacement, MemberReplacement::open(arguments.get_text("--member-config", kMemberConfigPath),
                                           {arguments.get_text("--endpoint")}));
  const std::string& name = replacement.get_name();
  BULKHEAD_RETURN_IF_ERROR(replacement.add_learner(arguments.get_text("--replaces")));
  if (arguments.has("--start")) {
    BULKHEAD_RETURN_IF_ERROR(run_shell_command(arguments.get_text("--start")));
  } else {
    print_note(fmt::format("Start {} now. It gets its vote when it has caught up.", name));
  }
  Status status;
  const auto try_promotion = [&] { return (status = replacement.promote_learner()).ok(); };
  if (!wait_until(timeout, try_promotion, std::chrono::milliseconds(250))) {
    return make_error(status.code(),
                      "{} has not caught up within {}: {}\nCheck its log and repeat this command.",
                      name, format_duration(timeout), get_message(status));
  }
  return print_result(arguments, {{"name", name}},
                      fmt::format("{} has caught up and is a voting member.\n", name));
}

}  // namespace

CommandList list_etcd_commands() {
  const Parameter config{"--controller-config", kOptional, "FILE",
                         fmt::format("Default: {}", kControllerConfigPath)};
  const Parameter file{"FILE", kRequired, "", "The backup"};
  return {
      {"etcd", "Check, back up and repair a zone's etcd, on a control host", "etcd status"},
      {"etcd status",
       "Show the members; fail unless all are healthy",
       "etcd status",
       {config},
       show_etcd_status},
      {"etcd defragment",
       "Shrink the members' databases in turn, and clear a space alarm",
       "etcd defragment",
       {config},
       defragment_etcd},
      {"etcd backup",
       "Save a running zone's records",
       "etcd backup zone-a.backup",
       {file, config},
       back_up_etcd},
      {"etcd restore",
       "Load a backup into an empty etcd",
       "etcd restore zone-a.backup",
       {{"FILE", kOptional, "", "The backup"},
        {"--without-backup", kFlag, "", "Rebuild all records from the servers"},
        config},
       restore_etcd},
      {"etcd mark-restored",
       "After a restore with other tools, make the controllers rebuild the records",
       "etcd mark-restored",
       {config},
       mark_restored},
      {"etcd migrate",
       "Prepare a stopped zone of 0.2.0 or 0.3.0 for this release",
       "etcd migrate",
       {config},
       migrate_etcd},
      {"etcd replace-member",
       "Rejoin a member whose disk is empty or old, or replace a lost host",
       "etcd replace-member --endpoint 198.51.100.2:7379",
       {{"--endpoint", kRequired, "HOST:PORT", "The client address of another member"},
        {"--member-config", kOptional, "FILE", fmt::format("Default: {}", kMemberConfigPath)},
        {"--replaces", kOptional, "NAME", "The lost member, if this one has another name"},
        {"--start", kOptional, "COMMAND", "A shell command that starts the member"},
        {"--timeout", kOptional, "DURATION", "Limit for catching up (default: 10m)"}},
       replace_member},
  };
}

}  // namespace bulkhead
