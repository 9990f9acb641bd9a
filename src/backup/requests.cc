#include "backup/requests.h"

#include "backup/backup_client.h"
#include "backup/deletion.h"
#include "backup/restoration.h"
#include "common/check.h"
#include "common/names.h"
#include "common/units.h"

namespace bulkhead::backup {
namespace {

using nlohmann::json;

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
       {"is_encrypted", !manifest.source().wrapped_key().empty()},
       {"wrapped_key",
        manifest.source().wrapped_key().empty() ? json() : json(manifest.source().wrapped_key())},
       {"data_bytes", count_data_bytes(manifest)},
       {"changed_bytes", count_owned_bytes(manifest, backup.suffix)},
       {"base_id",
        manifest.base().empty() ? json() : json(backup.series.format_id(manifest.base()))}});
  return result;
}

// The `tenant` argument of catalog.h. An operator gets `requested_tenant`, and a tenant itself.
Result<std::string> fetch_visible_tenant(ApiClient* api, const std::string& requested_tenant) {
  if (api == nullptr) return requested_tenant;
  const Result<json> reply = api->call({"GET", "/v1/tokens/self"});
  if (absl::IsUnavailable(reply.status())) {
    return make_error(StatusCode::kUnavailable,
                      "{}\nIf the region is gone, list, verify and delete take --offline.",
                      get_message(reply.status()));
  }
  BULKHEAD_ASSIGN_OR_RETURN(claims, reply);
  if (claims.value("role", "") == "operator") return requested_tenant;
  std::string tenant = claims.value("tenant", "");
  if (!tenant.empty() && (requested_tenant.empty() || requested_tenant == tenant)) return tenant;
  return make_error(StatusCode::kPermissionDenied,
                    "the token of tenant {} cannot act for tenant {}\nUse an operator's token.",
                    tenant, requested_tenant);
}

class RequestRunner {
 public:
  RequestRunner(const pb::BackupRequest& request, const LocalContext& context, ObjectStore& store)
      : request_(request), context_(context), store_(store), transfer_(context.transfer) {
    transfer_.bytes_per_second = request.bytes_per_second();
  }

  Result<json> run_action() {
    if (request_.action() == pb::BackupRequest::CREATE) return back_up_snapshot();
    const bool is_restore = request_.action() == pb::BackupRequest::RESTORE;
    BULKHEAD_ASSIGN_OR_RETURN(
        tenant, fetch_visible_tenant(context_.api, is_restore ? "" : request_.tenant()));
    if (request_.action() == pb::BackupRequest::LIST) return render_backup_list(tenant);
    BULKHEAD_ASSIGN_OR_RETURN(id, parse_backup_id(request_.backup_id()));
    if (request_.action() == pb::BackupRequest::DELETE) {
      BULKHEAD_ASSIGN_OR_RETURN(found, find_backup(store_, tenant, id));
      BULKHEAD_RETURN_IF_ERROR(delete_backup(found.series, found.suffix, transfer_.thread_count));
      return json::object({{"id", found.format_id()}});
    }
    BULKHEAD_ASSIGN_OR_RETURN(backup, find_complete_backup(store_, tenant, id));
    if (is_restore) return restore_volume(backup);
    BULKHEAD_RETURN_IF_ERROR(verify_backup(backup, transfer_));
    return render_backup(backup);
  }

 private:
  [[nodiscard]] BackupClient make_client() const {
    BULKHEAD_CHECK(context_.api != nullptr);
    return {*context_.api, context_.agent_credentials, transfer_, request_.request_id()};
  }

  Result<json> back_up_snapshot() {
    BULKHEAD_ASSIGN_OR_RETURN(created, make_client().back_up_snapshot(
                                           store_, request_.volume_id(), request_.snapshot_name(),
                                           request_.is_full(), request_.content_id()));
    json result = render_backup(created.backup);
    result.update({{"uploaded_bytes", created.uploaded_bytes}, {"is_resumed", created.is_resumed}});
    return result;
  }

  Result<json> restore_volume(const Backup& backup) {
    RestoreTarget target{request_.zone(), request_.volume_name(), request_.tenant()};
    if (request_.has_segment_size_bytes()) target.segment_size = request_.segment_size_bytes();
    target.requires_encryption = request_.requires_encryption();
    BULKHEAD_ASSIGN_OR_RETURN(restored, make_client().restore_volume(backup, target));
    json result = restored.volume;
    result.update({{"backup_id", backup.format_id()},
                   {"downloaded_bytes", restored.downloaded_bytes},
                   {"is_resumed", restored.is_resumed}});
    return result;
  }

  Result<json> render_backup_list(const std::string& tenant) {
    BULKHEAD_ASSIGN_OR_RETURN(
        backups, list_backups(store_, tenant, transfer_.thread_count, request_.volume_id()));
    json result{{"backups", json::array()}, {"unusable_backups", json::array()}};
    for (const Backup& backup : backups) {
      const bool is_usable = backup.stage == Stage::kComplete && backup.manifest.ok();
      result[is_usable ? "backups" : "unusable_backups"].push_back(render_backup(backup));
    }
    return result;
  }

  const pb::BackupRequest& request_;
  const LocalContext& context_;
  ObjectStore& store_;
  TransferOptions transfer_;
};

}  // namespace

Result<json> run_request(const pb::BackupRequest& request, const LocalContext& context) {
  if (!request.tenant().empty()) BULKHEAD_RETURN_IF_ERROR(check_name("tenant", request.tenant()));
  const MissingDirectory missing_directory =
      request.action() == pb::BackupRequest::CREATE && context.may_create_store
          ? MissingDirectory::kCreate
          : MissingDirectory::kRefuse;
  BULKHEAD_ASSIGN_OR_RETURN(store,
                            open_object_store(context.url, missing_directory, context.s3_options));
  return RequestRunner(request, context, *store).run_action();
}

}  // namespace bulkhead::backup
