#include "agent/control_client.h"
#include "api/json_views.h"
#include "backup/backup_client.h"
#include "backup/deletion.h"
#include "backup/restoration.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/snapshot_resolver.h"
#include "cli/volume_view.h"
#include "common/names.h"
#include "common/units.h"

namespace bulkhead {
namespace {

using backup::Backup;
using backup::MissingDirectory;
using backup::Stage;
using nlohmann::json;
using enum Parameter::Kind;

constexpr int kMaxTransferThreadCount = 256;
constexpr Duration kProgressInterval = std::chrono::seconds(1);

// Prints at most one line in each kProgressInterval, and the end of each phase.
class ProgressPrinter {
 public:
  void operator()(const backup::Progress& progress) {
    const Time now = std::chrono::steady_clock::now();
    if (progress.done_bytes == 0) {
      started_at_ = printed_at_ = now;
      return;
    }
    if (progress.done_bytes < progress.total_bytes && now - printed_at_ < kProgressInterval) return;
    printed_at_ = now;
    const auto rate = static_cast<std::uint64_t>(static_cast<double>(progress.done_bytes) /
                                                 to_seconds(now - started_at_ + Duration(1)));
    print_note(
        fmt::format("{}: {} of {} ({}%), {}/s", progress.phase, format_size(progress.done_bytes),
                    format_size(progress.total_bytes),
                    100 * progress.done_bytes / std::max<std::uint64_t>(progress.total_bytes, 1),
                    format_size(rate)));
  }

 private:
  Time started_at_;
  Time printed_at_;
};

Result<backup::TransferOptions> parse_transfer_options(const Arguments& arguments) {
  backup::TransferOptions options{.on_progress = ProgressPrinter()};
  BULKHEAD_RETURN_IF_ERROR(
      arguments.parse_into("--rate-limit", parse_rate, options.bytes_per_second));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into(
      "--threads", make_integer_parser(1, kMaxTransferThreadCount), options.thread_count));
  return options;
}

Result<std::unique_ptr<backup::ObjectStore>> open_selected_store(const Arguments& arguments) {
  const bool is_target = arguments.has("--to");
  return backup::open_object_store(
      arguments.get_text(is_target ? "--to" : "--from"),
      is_target ? MissingDirectory::kCreate : MissingDirectory::kRefuse,
      backup::read_s3_environment());
}

Result<TlsFiles> find_agent_credentials(const CliSession& session) {
  constexpr const char* kRemedy =
      "Run the command on a host with an agent of this release, or pass --credentials DIR with an "
      "agent's TLS files.";
  if (session.arguments.has("--credentials")) {
    const std::filesystem::path directory = session.arguments.get_text("--credentials");
    return TlsFiles{directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"};
  }
  if (session.config.agent_socket.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the client configuration has no `agent_socket`\n{}", kRemedy);
  }
  Result<TlsFiles> files =
      AgentClient(session.api.get_loop(), session.config.agent_socket).get_credential_paths();
  if (files.ok()) return files;
  return make_error(files.status().code(), "{}\n{}", get_message(files.status()), kRemedy);
}

Result<backup::BackupClient> open_backup_client(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(transfer, parse_transfer_options(session.arguments));
  BULKHEAD_ASSIGN_OR_RETURN(credentials, find_agent_credentials(session));
  return backup::BackupClient(session.api, credentials, transfer);
}

const char* get_backup_state(const Backup& backup) {
  if (backup.stage == Stage::kDeleted) return "deleting";
  if (!backup.manifest.ok()) return "unreadable";
  return backup.stage == Stage::kComplete ? "complete" : "incomplete";
}

json render_backup(const Backup& backup) {
  json result{{"id", backup.format_id()},
              {"tenant", backup.series.get_tenant()},
              {"state", get_backup_state(backup)}};
  if (!backup.manifest.ok()) {
    result["error"] = get_message(backup.manifest.status());
    return result;
  }
  const pb::BackupManifest& manifest = *backup.manifest;
  const std::chrono::microseconds created_at(manifest.created_unix_microseconds());
  result.update(
      {{"volume_id", manifest.source().volume_id()},
       {"volume_name", manifest.source().volume_name()},
       {"snapshot", manifest.source().snapshot_name()},
       {"snapshot_created_at", manifest.source().snapshot_created_at()},
       {"created_at", format_wall_time(WallTime(created_at))},
       {"size_bytes", manifest.source().size_bytes()},
       {"data_bytes", backup::count_data_bytes(manifest)},
       {"changed_bytes", backup::count_owned_bytes(manifest, backup.suffix)},
       {"base_id",
        manifest.base().empty() ? json() : json(backup.series.format_id(manifest.base()))}});
  return result;
}

Status create_snapshot_backup(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  BULKHEAD_ASSIGN_OR_RETURN(client, open_backup_client(session));
  BULKHEAD_ASSIGN_OR_RETURN(snapshot, resolve_snapshot(session, arguments.get_text("SNAPSHOT")));
  BULKHEAD_ASSIGN_OR_RETURN(store, open_selected_store(arguments));
  BULKHEAD_ASSIGN_OR_RETURN(
      created, client.back_up_snapshot(*store, format_field(snapshot.volume, "id"), snapshot.name,
                                       arguments.has("--full")));
  json result = render_backup(created.backup);
  result.update({{"uploaded_bytes", created.uploaded_bytes}, {"is_resumed", created.is_resumed}});
  return print_result(arguments, result,
                      fmt::format("Created {} backup {} of {}@{}, and uploaded {}.",
                                  result["base_id"].is_null() ? "full" : "incremental",
                                  created.backup.format_id(), get_qualified_name(snapshot.volume),
                                  snapshot.name, format_size(created.uploaded_bytes)));
}

Status restore_volume_backup(const CliSession& session) {
  const Arguments& arguments = session.arguments;
  backup::RestoreTarget target{session.get_zone(), arguments.get_text("--name"),
                               arguments.get_text("--tenant")};
  if (arguments.has("--tenant")) BULKHEAD_RETURN_IF_ERROR(check_name("tenant", target.tenant));
  BULKHEAD_RETURN_IF_ERROR(arguments.parse_into("--segment-size", parse_size, target.segment_size));
  BULKHEAD_ASSIGN_OR_RETURN(id, backup::parse_backup_id(arguments.get_text("ID")));
  BULKHEAD_ASSIGN_OR_RETURN(tenant, backup::fetch_visible_tenant(session.api, ""));
  BULKHEAD_ASSIGN_OR_RETURN(store, open_selected_store(arguments));
  BULKHEAD_ASSIGN_OR_RETURN(source, backup::find_complete_backup(*store, tenant, id));
  BULKHEAD_ASSIGN_OR_RETURN(client, open_backup_client(session));
  BULKHEAD_ASSIGN_OR_RETURN(restored, client.restore_volume(source, target));
  json result = restored.volume;
  result.update({{"backup_id", source.format_id()},
                 {"downloaded_bytes", restored.downloaded_bytes},
                 {"is_resumed", restored.is_resumed}});
  return print_result(arguments, result,
                      fmt::format("Restored {} from {}, and verified its data.",
                                  get_qualified_name(result), source.format_id()));
}

// What a command that needs no region works with.
struct StoreSession {
  const Arguments& arguments;
  backup::ObjectStore& store;
  std::string tenant;  // Empty for all.
  backup::TransferOptions transfer;
};

std::string format_backups(const json& result) {
  std::vector<Row> rows{
      {"ID", "TENANT", "VOLUME", "SNAPSHOT", "STATE", "SIZE", "DATA", "CHANGED", "CREATED"}};
  for (const char* key : {"backups", "unusable_backups"}) {
    for (const json& entry : result.at(key)) {
      rows.push_back({format_field(entry, "id"), format_field(entry, "tenant"),
                      format_field(entry, "volume_name"), format_field(entry, "snapshot"),
                      format_field(entry, "state"), format_size_field(entry, "size_bytes"),
                      format_size_field(entry, "data_bytes"),
                      format_size_field(entry, "changed_bytes"),
                      format_field(entry, "created_at")});
    }
  }
  return rows.size() > 1 ? format_table(rows) : "No backups.";
}

Status list_stored_backups(const StoreSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(
      backups, backup::list_backups(session.store, session.tenant, session.transfer.thread_count));
  json result{{"backups", json::array()}, {"unusable_backups", json::array()}};
  for (const Backup& backup : backups) {
    const bool is_usable = backup.stage == Stage::kComplete && backup.manifest.ok();
    result[is_usable ? "backups" : "unusable_backups"].push_back(render_backup(backup));
  }
  return print_result(session.arguments, result, format_backups);
}

Status verify_stored_backup(const StoreSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(id, backup::parse_backup_id(session.arguments.get_text("ID")));
  BULKHEAD_ASSIGN_OR_RETURN(found, backup::find_complete_backup(session.store, session.tenant, id));
  BULKHEAD_RETURN_IF_ERROR(backup::verify_backup(found, session.transfer));
  return print_result(session.arguments, render_backup(found),
                      fmt::format("Verified backup {}.", found.format_id()));
}

Status delete_stored_backup(const StoreSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(id, backup::parse_backup_id(session.arguments.get_text("ID")));
  BULKHEAD_ASSIGN_OR_RETURN(found, backup::find_backup(session.store, session.tenant, id));
  BULKHEAD_RETURN_IF_ERROR(
      backup::delete_backup(found.series, found.suffix, session.transfer.thread_count));
  return print_result(session.arguments, json::object({{"id", found.format_id()}}),
                      fmt::format("Deleted backup {}.", found.format_id()));
}

// The API is asked only for the token's tenant, and only if there is a client configuration.
Command make_store_command(Command command, Status (*run)(const StoreSession&)) {
  command.parameters.insert(
      command.parameters.end(),
      {{"--tenant", kOptional, "TENANT", "Only this tenant's backups"},
       {"--offline", kFlag, "", "Ignore the client configuration, as when the region is gone"}});
  const auto run_for_tenant = [run](const Arguments& arguments,
                                    const std::string& tenant) -> Status {
    if (arguments.has("--tenant"))
      BULKHEAD_RETURN_IF_ERROR(check_name("tenant", arguments.get_text("--tenant")));
    BULKHEAD_ASSIGN_OR_RETURN(transfer, parse_transfer_options(arguments));
    BULKHEAD_ASSIGN_OR_RETURN(store, open_selected_store(arguments));
    return run({arguments, *store, tenant, transfer});
  };
  command = make_api_command(std::move(command), [=](const CliSession& session) -> Status {
    const Result<std::string> tenant =
        backup::fetch_visible_tenant(session.api, session.arguments.get_text("--tenant"));
    if (tenant.ok()) return run_for_tenant(session.arguments, *tenant);
    if (!absl::IsUnavailable(tenant.status())) return tenant.status();
    return make_error(StatusCode::kUnavailable, "{}\nIf the region is gone, pass --offline.",
                      get_message(tenant.status()));
  });
  command.run = [run_online = std::move(command.run), run_for_tenant](const Arguments& arguments) {
    if (has_client_config(arguments) && !arguments.has("--offline")) return run_online(arguments);
    return run_for_tenant(arguments, arguments.get_text("--tenant"));
  };
  return command;
}

}  // namespace

CommandList list_backup_commands() {
  const std::string url_description = "file:///PATH or s3://BUCKET/PREFIX";
  const Parameter id{"ID", kRequired, "", "The backup's id"};
  const Parameter from{"--from", kRequired, "URL", url_description};
  const Parameter rate{"--rate-limit", kOptional, "RATE", "Of uncompressed data (default: none)"};
  const Parameter threads{"--threads", kOptional, "COUNT", "Parallel transfers (default: 16)"};
  const Parameter credentials{"--credentials", kOptional, "DIR",
                              "An agent's TLS files (default: those of this host's agent)"};
  return {
      {"backup", "Copy snapshots to a directory or an S3 store, and restore them",
       "backup create db@monday --to file:///srv/backups"},
      make_api_command({"backup create",
                        "Back up a snapshot, or resume its interrupted backup",
                        "backup create db@monday --to s3://backups/eu --rate-limit 100MiB/s",
                        {{"SNAPSHOT", kRequired, "", "VOLUME@NAME"},
                         {"--to", kRequired, "URL", url_description},
                         {"--full", kFlag, "", "Share no data with earlier backups"},
                         rate,
                         threads,
                         credentials,
                         make_zone_filter_parameter(),
                         make_tenant_parameter()}},
                       create_snapshot_backup),
      make_store_command({"backup list",
                          "List the backups of a store",
                          "backup list --from s3://backups/eu",
                          {from}},
                         list_stored_backups),
      make_store_command({"backup verify",
                          "Read all of a backup and check its checksums",
                          "backup verify bak-5f3a9c0e-12d4b7685be1c0a9 --from s3://backups/eu",
                          {id, from, rate, threads}},
                         verify_stored_backup),
      make_store_command({"backup delete",
                          "Delete a backup. The others stay whole",
                          "backup delete bak-5f3a9c0e-12d4b7685be1c0a9 --from s3://backups/eu",
                          {id, from, threads}},
                         delete_stored_backup),
      make_api_command(
          {"backup restore",
           "Create a volume from a backup, or resume its interrupted restore",
           "backup restore bak-5f3a9c0e-12d4b7685be1c0a9 --from s3://backups/eu --name db --zone b",
           {id,
            from,
            {"--name", kRequired, "NAME", "Of the new volume"},
            make_zone_parameter(),
            {"--segment-size", kOptional, "SIZE", "0 for one pair (default: that of the source)"},
            {"--tenant", kOptional, "TENANT", "As an operator, its owner (default: the backup's)"},
            rate,
            threads,
            credentials}},
          restore_volume_backup)};
}

}  // namespace bulkhead
