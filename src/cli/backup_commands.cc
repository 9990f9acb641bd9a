#include <absl/strings/match.h>

#include "agent/control_client.h"
#include "backup/job_client.h"
#include "backup/requests.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/snapshot_resolver.h"
#include "cli/volume_view.h"
#include "common/names.h"
#include "common/units.h"
#include "common/volume_id.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using BackupAction = pb::BackupRequest::Action;
using enum Parameter::Kind;

constexpr int kMaxTransferThreadCount = 256;
constexpr Duration kTransferProgressInterval = std::chrono::seconds(1);
constexpr absl::string_view kRegionStoreScheme = "store://";

// Prints at most one line in each kTransferProgressInterval, and the end of each phase.
class ProgressPrinter {
 public:
  void operator()(const backup::Progress& progress) {
    const Time now = std::chrono::steady_clock::now();
    if (progress.phase != phase_ || progress.done_bytes < printed_bytes_) {
      phase_ = progress.phase;
      printed_bytes_ = progress.done_bytes;
      printed_at_ = now;
    }
    if (progress.done_bytes == printed_bytes_ || (progress.done_bytes < progress.total_bytes &&
                                                  now - printed_at_ < kTransferProgressInterval))
      return;
    const auto rate =
        static_cast<std::uint64_t>(static_cast<double>(progress.done_bytes - printed_bytes_) /
                                   to_seconds(now - printed_at_ + Duration(1)));
    printed_bytes_ = progress.done_bytes;
    printed_at_ = now;
    print_note(
        fmt::format("{}: {} of {} ({}%), {}/s", progress.phase, format_size(progress.done_bytes),
                    format_size(progress.total_bytes),
                    100 * progress.done_bytes / std::max<std::uint64_t>(progress.total_bytes, 1),
                    format_size(rate)));
  }

 private:
  std::string phase_;
  std::uint64_t printed_bytes_ = 0;
  Time printed_at_;
};

std::string get_store_url(const Arguments& arguments) {
  return arguments.get_text(arguments.has("--to") ? "--to" : "--from");
}

bool is_region_store(const Arguments& arguments) {
  return absl::StartsWithIgnoreCase(get_store_url(arguments), kRegionStoreScheme);
}

bool has_volume_io(BackupAction action) {
  return action == pb::BackupRequest::CREATE || action == pb::BackupRequest::RESTORE;
}

Result<TlsFiles> find_agent_credentials(const CliSession& session) {
  constexpr const char* kRemedy =
      "Use a store:// URL, run the command on a host with an agent of this release, or pass "
      "--credentials DIR with an agent's TLS files.";
  if (session.arguments.has("--credentials"))
    return backup::list_tls_files(session.arguments.get_text("--credentials"));
  if (session.config.agent_socket.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the client configuration has no `agent_socket`\n{}", kRemedy);
  }
  Result<TlsFiles> files =
      AgentClient(session.api.get_loop(), session.config.agent_socket).get_credential_paths();
  if (files.ok()) return files;
  return make_error(files.status().code(), "{}\n{}", get_message(files.status()), kRemedy);
}

// `session` is null for an action that runs without a region.
Result<pb::BackupRequest> make_backup_request(BackupAction action, const Arguments& arguments,
                                              const CliSession* session) {
  pb::BackupRequest request;
  request.set_action(action);
  request.set_tenant(arguments.get_text("--tenant"));
  if (arguments.has("--tenant")) BULKHEAD_RETURN_IF_ERROR(check_name("tenant", request.tenant()));
  request.set_is_group(arguments.has("--group"));
  std::uint64_t rate = 0;
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--rate-limit", parse_rate, rate));
  request.set_bytes_per_second(rate);
  if (arguments.has("ID")) {
    BULKHEAD_ASSIGN_OR_RETURN(id, backup::parse_backup_id(arguments.get_text("ID")));
    request.set_backup_id(backup::format_backup_id(id));
  }
  if (arguments.has("--volume-id")) {
    BULKHEAD_ASSIGN_OR_RETURN(id, parse_volume_id(arguments.get_text("--volume-id")));
    request.set_volume_id(format_volume_id(id.zone, id.number));
  }
  if (action == pb::BackupRequest::CREATE) {
    BULKHEAD_ASSIGN_OR_RETURN(snapshot, resolve_snapshot(*session, arguments.get_text("SNAPSHOT")));
    request.set_volume_id(format_field(snapshot.volume, "id"));
    request.set_snapshot_name(snapshot.name);
    request.set_is_full(arguments.has("--full"));
  } else if (action == pb::BackupRequest::RESTORE) {
    request.set_zone(session->get_zone());
    if (arguments.has(request.is_group() ? "--name" : "--suffix")) {
      return absl::InvalidArgumentError(
          "--name is for one volume, and --suffix for a group\nPass either --name, or --group.");
    }
    request.set_volume_name(arguments.get_text("--name"));
    request.set_name_suffix(arguments.get_text("--suffix"));
    request.set_requires_encryption(arguments.has("--encrypt"));
    std::optional<std::uint64_t> segment_size;
    BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--segment-size", parse_size, segment_size));
    if (segment_size) request.set_segment_size_bytes(*segment_size);
  }
  return request;
}

Result<json> run_in_region_store(const pb::BackupRequest& request, const CliSession& session) {
  for (const char* option : {"--threads", "--credentials", "--offline"}) {
    if (!session.arguments.has(option)) continue;
    return make_error(
        StatusCode::kInvalidArgument,
        "{} does not apply to a store:// URL\nOmit it, or give the store's file:// or "
        "s3:// URL.",
        option);
  }
  std::string name = get_store_url(session.arguments).substr(kRegionStoreScheme.size());
  if (name.ends_with('/')) name.pop_back();
  BULKHEAD_RETURN_IF_ERROR(check_name("backup store", name));
  return backup::run_request_in_region(session.api, name, request, ProgressPrinter());
}

Result<json> run_backup_action(BackupAction action, const Arguments& arguments,
                               const CliSession* session) {
  BULKHEAD_ASSIGN_OR_RETURN(request, make_backup_request(action, arguments, session));
  if (session != nullptr && is_region_store(arguments))
    return run_in_region_store(request, *session);
  backup::LocalContext context{.url = get_store_url(arguments),
                               .s3_options = backup::read_s3_environment(),
                               .api = session != nullptr ? &session->api : nullptr,
                               .transfer = {.on_progress = ProgressPrinter()}};
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into(
      "--threads", make_integer_parser(1, kMaxTransferThreadCount), context.transfer.thread_count));
  if (session != nullptr && has_volume_io(action)) {
    BULKHEAD_ASSIGN_OR_RETURN(credentials, find_agent_credentials(*session));
    context.agent_credentials = credentials;
  }
  return backup::run_request(request, context);
}

std::string format_backups(const json& result) {
  std::vector<Row> rows{{"ID", "TENANT", "VOLUME", "SNAPSHOT", "STATE", "SIZE", "DATA", "CHANGED",
                         "CREATED", "GROUP"}};
  for (const char* key : {"backups", "unusable_backups"}) {
    for (const json& entry : result.at(key)) {
      rows.push_back({format_field(entry, "id"), format_field(entry, "tenant"),
                      format_field(entry, "volume_name"), format_field(entry, "snapshot"),
                      format_field(entry, "state"), format_size_field(entry, "size_bytes"),
                      format_size_field(entry, "data_bytes"),
                      format_size_field(entry, "changed_bytes"), format_field(entry, "created_at"),
                      format_field(entry, "group_id")});
    }
  }
  return rows.size() > 1 ? format_table(rows) : "No backups.";
}

std::string format_backup_result(BackupAction action, const json& result) {
  if (result.contains("members")) {
    std::vector<std::string> lines;
    for (const json& member : result.at("members"))
      lines.push_back(format_backup_result(action, member));
    return fmt::format("{}", fmt::join(lines, "\n"));
  }
  switch (action) {
    case pb::BackupRequest::CREATE:
      return fmt::format("Created {} backup {} of {}@{}, and uploaded {}.",
                         result.at("base_id").is_null() ? "full" : "incremental",
                         format_field(result, "id"), format_field(result, "volume_name"),
                         format_field(result, "snapshot"),
                         format_size_field(result, "uploaded_bytes"));
    case pb::BackupRequest::RESTORE:
      return fmt::format("Restored {} from {}, and verified its data.", get_qualified_name(result),
                         format_field(result, "backup_id"));
    case pb::BackupRequest::VERIFY:
      return fmt::format("Verified backup {}.", format_field(result, "id"));
    case pb::BackupRequest::DELETE:
      return fmt::format("Deleted backup {}.", format_field(result, "id"));
    default:
      return format_backups(result);
  }
}

// An action without volume I/O asks the API only for the token's tenant, and only if there is a
// client configuration.
Command make_backup_command(BackupAction action, Command command) {
  const auto run = [action](const Arguments& arguments, const CliSession* session) -> Status {
    BULKHEAD_ASSIGN_OR_RETURN(result, run_backup_action(action, arguments, session));
    return print_result(arguments, result, format_backup_result(action, result));
  };
  const auto run_online = [run](const CliSession& session) {
    return run(session.arguments, &session);
  };
  if (has_volume_io(action)) return make_api_command(std::move(command), run_online);
  command.parameters.insert(
      command.parameters.end(),
      {{"--tenant", kOptional, "TENANT", "Only this tenant's backups"},
       {"--offline", kFlag, "", "Ignore the client configuration, as when the region is gone"}});
  command = make_api_command(std::move(command), run_online);
  command.run = [run, run_in_session = std::move(command.run)](const Arguments& arguments) {
    const bool is_offline = !has_client_config(arguments) || arguments.has("--offline");
    return is_offline && !is_region_store(arguments) ? run(arguments, nullptr)
                                                     : run_in_session(arguments);
  };
  return command;
}

}  // namespace

CommandList list_backup_commands() {
  const std::string url_description = "store://NAME, file:///PATH or s3://BUCKET/PREFIX";
  const Parameter id{"ID", kRequired, "", "The backup's id"};
  const Parameter from{"--from", kRequired, "URL", url_description};
  const Parameter rate{"--rate-limit", kOptional, "RATE", "Of uncompressed data (default: none)"};
  const Parameter group{"--group", kFlag, "", "Every volume of its group snapshot"};
  const Parameter threads{"--threads", kOptional, "COUNT", "Parallel transfers (default: 16)"};
  const Parameter credentials{"--credentials", kOptional, "DIR",
                              "An agent's TLS files (default: those of this host's agent)"};
  return {
      {"backup", "Copy snapshots to a directory or an S3 store, and restore them",
       "backup create db@monday --to file:///srv/backups"},
      make_backup_command(pb::BackupRequest::CREATE,
                          {"backup create",
                           "Back up a snapshot, or resume its interrupted backup",
                           "backup create db@monday --to s3://backups/eu --rate-limit 100MiB/s",
                           {{"SNAPSHOT", kRequired, "", "VOLUME@NAME"},
                            {"--to", kRequired, "URL", url_description},
                            {"--full", kFlag, "", "Share no data with earlier backups"},
                            group,
                            rate,
                            threads,
                            credentials,
                            make_zone_filter_parameter(),
                            make_tenant_parameter()}}),
      make_backup_command(pb::BackupRequest::LIST,
                          {"backup list",
                           "List the backups of a store",
                           "backup list --from s3://backups/eu",
                           {from, {"--volume-id", kOptional, "ID", "Only this volume's backups"}}}),
      make_backup_command(pb::BackupRequest::VERIFY,
                          {"backup verify",
                           "Read all of a backup and check its checksums",
                           "backup verify bak-5f3a9c0e-12d4b7685be1c0a9 --from s3://backups/eu",
                           {id, from, group, rate, threads}}),
      make_backup_command(pb::BackupRequest::DELETE,
                          {"backup delete",
                           "Delete a backup. The others stay whole",
                           "backup delete bak-5f3a9c0e-12d4b7685be1c0a9 --from s3://backups/eu",
                           {id, from, group, threads}}),
      make_backup_command(
          pb::BackupRequest::RESTORE,
          {"backup restore",
           "Create a volume from a backup, or resume its interrupted restore",
           "backup restore bak-5f3a9c0e-12d4b7685be1c0a9 --from s3://backups/eu --name db --zone b",
           {id,
            from,
            {"--name", kOptional, "NAME", "Of the new volume", "--group"},
            group,
            {"--suffix", kOptional, "TEXT", "With --group, follows each volume's former name"},
            make_zone_parameter(),
            {"--segment-size", kOptional, "SIZE", "0 for one pair (default: that of the source)"},
            {"--encrypt", kFlag, "", "Encrypt the volume, also if the backup is plaintext"},
            {"--tenant", kOptional, "TENANT", "As an operator, its owner (default: the backup's)"},
            rate,
            threads,
            credentials}})};
}

}  // namespace bulkhead
