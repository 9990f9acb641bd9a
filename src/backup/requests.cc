#include "backup/requests.h"

#include "backup/backup_client.h"
#include "backup/deletion.h"
#include "backup/restoration.h"
#include "backup/retention.h"
#include "common/check.h"
#include "common/names.h"
#include "common/retention.h"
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
  if (!manifest.source().group_id().empty()) {
    result.update({{"group_id", manifest.source().group_id()},
                   {"group_volume_count", manifest.source().group_volume_count()}});
  }
  return result;
}

json render_created_backup(const CreateResult& created) {
  json result = render_backup(created.backup);
  result.update({{"uploaded_bytes", created.uploaded_bytes}, {"is_resumed", created.is_resumed}});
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
    if (request_.action() == pb::BackupRequest::LIST) {
      BULKHEAD_ASSIGN_OR_RETURN(tenant, fetch_visible_tenant(context_.api, request_.tenant()));
      return render_backup_list(tenant);
    }
    BULKHEAD_ASSIGN_OR_RETURN(results, run_for_each_volume());
    return request_.is_group() ? json::object({{"members", results}}) : results.front();
  }

 private:
  [[nodiscard]] BackupClient make_client() const {
    BULKHEAD_CHECK(context_.api != nullptr);
    return {*context_.api, context_.agent_credentials, transfer_, request_.request_id(),
            request_.schedule_id()};
  }

  // Returns an array with one result for each volume or backup.
  Result<json> run_for_each_volume() {
    if (request_.action() == pb::BackupRequest::CREATE) return back_up_snapshots();
    BULKHEAD_ASSIGN_OR_RETURN(backups, select_backups());
    if (request_.action() == pb::BackupRequest::RESTORE) return restore_volumes(backups);
    json results = json::array();
    for (const Backup& backup : backups) {
      const bool is_deletion = request_.action() == pb::BackupRequest::DELETE;
      BULKHEAD_RETURN_IF_ERROR(
          is_deletion ? delete_backup(backup.series, backup.suffix, transfer_.thread_count)
                      : verify_backup(backup, transfer_));
      results.push_back(is_deletion ? json::object({{"id", backup.format_id()}})
                                    : render_backup(backup));
    }
    return results;
  }

  Result<std::vector<Backup>> select_backups() {
    const bool is_restore = request_.action() == pb::BackupRequest::RESTORE;
    const bool is_deletion = request_.action() == pb::BackupRequest::DELETE;
    BULKHEAD_ASSIGN_OR_RETURN(
        tenant, fetch_visible_tenant(context_.api, is_restore ? "" : request_.tenant()));
    BULKHEAD_ASSIGN_OR_RETURN(id, parse_backup_id(request_.backup_id()));
    BULKHEAD_ASSIGN_OR_RETURN(named, is_deletion ? find_backup(store_, tenant, id)
                                                 : find_complete_backup(store_, tenant, id));
    if (!request_.is_group() || named.stage == Stage::kDeleted)
      return std::vector{std::move(named)};
    if (!is_deletion) return find_complete_group(store_, named, transfer_.thread_count);
    BULKHEAD_ASSIGN_OR_RETURN(backups, list_group_backups(store_, named, transfer_.thread_count));
    std::set<std::string> volume_ids;
    for (const Backup& backup : backups) {
      if (volume_ids.insert(backup.manifest->source().volume_id()).second) continue;
      return make_error(StatusCode::kFailedPrecondition,
                        "the group snapshot has several backups of volume {}, and one may replace "
                        "another\nDelete the backups one by one, without --group.",
                        backup.manifest->source().volume_name());
    }
    // The named one is the last, so that an interrupted deletion can be repeated.
    std::stable_partition(backups.begin(), backups.end(), [&](const Backup& backup) {
      return backup.format_id() != named.format_id();
    });
    return std::move(backups);
  }

  Result<std::vector<CreateResult>> create_backups() {
    if (request_.is_group()) {
      return make_client().back_up_group(store_, request_.volume_id(), request_.snapshot_name(),
                                         request_.is_full(), request_.content_id());
    }
    BULKHEAD_ASSIGN_OR_RETURN(created, make_client().back_up_snapshot(
                                           store_, request_.volume_id(), request_.snapshot_name(),
                                           request_.is_full(), request_.content_id()));
    return std::vector{std::move(created)};
  }

  Result<json> back_up_snapshots() {
    BULKHEAD_ASSIGN_OR_RETURN(backups, create_backups());
    if (!request_.schedule_id().empty()) {
      // The backup may have taken hours.
      BULKHEAD_ASSIGN_OR_RETURN(schedule, context_.api->call({"GET", request_.schedule_target()}));
      if (schedule.value("revision", "") != request_.schedule_revision())
        return absl::AbortedError("the schedule has changed meanwhile, so its job is repeated");
      const Status status =
          delete_expired_backups(backups, request_.keep_count(), transfer_.thread_count);
      if (!status.ok())
        return make_error(status.code(), "{}{}", kRetentionErrorPrefix, get_message(status));
    }
    json results = json::array();
    for (const CreateResult& created : backups) results.push_back(render_created_backup(created));
    return results;
  }

  Result<json> restore_volumes(const std::vector<Backup>& backups) {
    std::vector<BackupClient::Restore> restores;
    std::set<std::string> names;
    for (const Backup& backup : backups) {
      RestoreTarget target{request_.zone(), request_.volume_name(), request_.tenant()};
      if (request_.is_group()) {
        target.name = backup.manifest->source().volume_name() + request_.name_suffix();
        BULKHEAD_RETURN_IF_ERROR(check_name("volume name", target.name));
      }
      if (!names.insert(target.name).second) {
        return make_error(StatusCode::kFailedPrecondition,
                          "two of the group's volumes were named {}\nRestore them one by one.",
                          backup.manifest->source().volume_name());
      }
      if (request_.has_segment_size_bytes()) target.segment_size = request_.segment_size_bytes();
      target.requires_encryption = request_.requires_encryption();
      restores.push_back({&backup, std::move(target)});
    }
    BULKHEAD_ASSIGN_OR_RETURN(restored, make_client().restore_volumes(restores));
    json results = json::array();
    for (std::size_t index = 0; index < restored.size(); ++index) {
      results.push_back(restored[index].volume);
      results.back().update({{"backup_id", backups[index].format_id()},
                             {"downloaded_bytes", restored[index].downloaded_bytes},
                             {"is_resumed", restored[index].is_resumed}});
    }
    return results;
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
