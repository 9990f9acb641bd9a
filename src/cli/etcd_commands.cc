#include "cli/commands.h"
#include "cli/output.h"
#include "common/config_reader.h"
#include "common/units.h"
#include "dev/polling.h"
#include "dev/subprocess.h"
#include "etcd_admin/backup.h"
#include "etcd_admin/member_replacement.h"
#include "security/files.h"

namespace bulkhead {
namespace {

using Kind = Parameter::Kind;

Result<BlockingEtcd> open_etcd(const Arguments& arguments) {
  const std::string path = arguments.get_text("--controller-config");
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(path));
  if (!config.has_key("etcd")) {
    return make_error(
        StatusCode::kInvalidArgument,
        "{} has no key 'etcd'\nName the config.toml of one of the zone's controllers.", path);
  }
  return BlockingEtcd::open(
      config.get_strings("etcd"),
      {config.get_path("tls.ca"), config.get_path("tls.certificate"), config.get_path("tls.key")});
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
  BULKHEAD_RETURN_IF_ERROR(
      write_file_atomically(arguments.get_text("FILE"), encode_backup(backup)));
  return print_backup(arguments, backup, "Saved");
}

Status restore_etcd(const Arguments& arguments) {
  BULKHEAD_ASSIGN_OR_RETURN(content, read_file(arguments.get_text("FILE")));
  BULKHEAD_ASSIGN_OR_RETURN(backup, decode_backup(content));
  BULKHEAD_ASSIGN_OR_RETURN(etcd, open_etcd(arguments));
  BULKHEAD_RETURN_IF_ERROR(restore_backup(etcd, backup));
  return print_backup(arguments, backup, "Restored",
                      " Start its controllers and placement services: they collect the later "
                      "changes from the servers.");
}

Status replace_member(const Arguments& arguments) {
  Duration timeout = std::chrono::minutes(10);
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--timeout", parse_duration, timeout));
  BULKHEAD_ASSIGN_OR_RETURN(replacement,
                            MemberReplacement::open(arguments.get_text("--member-config"),
                                                    {arguments.get_text("--endpoint")}));
  const std::string& name = replacement.get_name();
  BULKHEAD_RETURN_IF_ERROR(replacement.add_learner());
  if (arguments.has("--start")) {
    BULKHEAD_RETURN_IF_ERROR(run_program({"sh", "-c", arguments.get_text("--start")}).status());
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
  const Parameter config{"--controller-config", Kind::kRequired, "FILE",
                         "The configuration of one of the zone's controllers"};
  const Parameter file{"FILE", Kind::kRequired, "", "The backup"};
  const std::string example =
      "zone-a.backup --controller-config /etc/bulkhead/controller/config.toml";
  return {
      {"etcd", "Back up, restore and repair a zone's etcd", "etcd backup " + example},
      {"etcd backup",
       "Save a running zone's records",
       "etcd backup " + example,
       {file, config},
       back_up_etcd},
      {"etcd restore",
       "Load a backup into an empty etcd",
       "etcd restore " + example,
       {file, config},
       restore_etcd},
      {"etcd replace-member",
       "Rejoin a stopped member whose disk is empty or old",
       "etcd replace-member --member-config /etc/bulkhead/etcd/etcd.yaml --endpoint 10.0.0.2:2379",
       {{"--member-config", Kind::kRequired, "FILE", "The etcd.yaml of the member to replace"},
        {"--endpoint", Kind::kRequired, "HOST:PORT", "The client address of another member"},
        {"--start", Kind::kOptional, "COMMAND", "A shell command that starts the member"},
        {"--timeout", Kind::kOptional, "DURATION", "How long to wait for it to catch up (10m)"}},
       replace_member},
  };
}

}  // namespace bulkhead
