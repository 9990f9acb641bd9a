#include "backup/backup_client.h"

#include <absl/strings/escaping.h>

#include "backup/attached_device.h"
#include "backup/restoration.h"
#include "client/blocking_volume.h"
#include "encryption/wrapped_key.h"
#include "security/crypto.h"

namespace bulkhead::backup {
namespace {

using nlohmann::json;

constexpr const char* kRestoreHost = "backup-restore";

std::string make_volume_target(const std::string& volume_id) {
  return "/v1/volumes/" + encode_url_component(volume_id);
}

json make_restore_holder() {
  return {{"host", kRestoreHost}, {"agent_id", absl::BytesToHexString(generate_random_bytes(16))}};
}

// Empty if the field is null or absent.
std::string get_text_field(const json& object, const char* key) {
  const auto field = object.find(key);
  return field != object.end() && field->is_string() ? field->get<std::string>() : "";
}

Result<pb::BackupSource> describe_source(const json& volume, const json& snapshot_list,
                                         const json& attachment) {
  for (const json& snapshot : snapshot_list.at("snapshots")) {
    if (snapshot.value("snapshot_id", json()) != attachment.at("snapshot_id")) continue;
    pb::BackupSource source;
    source.set_volume_id(get_text_field(volume, "id"));
    source.set_volume_name(get_text_field(volume, "name"));
    source.set_snapshot_name(get_text_field(snapshot, "name"));
    source.set_snapshot_id(snapshot.at("snapshot_id").get<std::uint64_t>());
    source.set_content_id(get_text_field(snapshot, "content_id"));
    source.set_snapshot_created_at(get_text_field(snapshot, "created_at"));
    source.set_size_bytes(snapshot.at("size_bytes").get<std::uint64_t>());
    source.set_segment_size_bytes(volume.value<std::uint64_t>("segment_size_bytes", 0));
    source.set_wrapped_key(get_text_field(volume, "wrapped_key"));
    source.set_group_id(get_text_field(snapshot, "group_id"));
    source.set_group_volume_count(snapshot.value<std::uint32_t>("group_volume_count", 0));
    return source;
  }
  return absl::NotFoundError("the snapshot was deleted");
}

Result<SnapshotContents> fetch_snapshot_contents(ApiClient& api, const std::string& target) {
  BULKHEAD_ASSIGN_OR_RETURN(list, api.call({"GET", target}));
  SnapshotContents contents;
  for (const json& snapshot : list.at("snapshots")) {
    contents[snapshot.value<std::uint64_t>("snapshot_id", 0)] =
        get_text_field(snapshot, "content_id");
  }
  return contents;
}

// Returns the API's SnapshotGroup object, if it is complete.
Result<json> fetch_snapshot_group(ApiClient& api, const std::string& volume_id,
                                  const std::string& snapshot_name,
                                  const std::string& expected_content_id) {
  BULKHEAD_ASSIGN_OR_RETURN(list, api.call({"GET", make_volume_target(volume_id) + "/snapshots"}));
  for (const json& snapshot : list.at("snapshots")) {
    if (snapshot.at("name") != snapshot_name ||
        (!expected_content_id.empty() && snapshot.at("content_id") != expected_content_id)) {
      continue;
    }
    const std::string group_id = get_text_field(snapshot, "group_id");
    if (group_id.empty()) {
      return make_error(StatusCode::kFailedPrecondition, "snapshot {} is not part of a group",
                        snapshot_name);
    }
    BULKHEAD_ASSIGN_OR_RETURN(
        group, api.call({"GET", "/v1/snapshot-groups/" + encode_url_component(group_id)}));
    if (group.at("health") != "incomplete") return std::move(group);
    return make_error(StatusCode::kFailedPrecondition,
                      "group snapshot {} is incomplete, because a volume has lost its snapshot\n"
                      "Take another group snapshot.",
                      group_id);
  }
  return make_error(StatusCode::kNotFound, "the volume has no snapshot {}", snapshot_name);
}

// 0 for plaintext.
std::uint64_t get_data_key_id(const std::string& wrapped_key) {
  return parse_wrapped_key(wrapped_key).value_or(pb::WrappedKey()).data_key_id();
}

// An earlier command, with other options, may have created `volume`.
Status check_restored_key(const Backup& backup, const RestoreTarget& target, const json& volume) {
  const std::string& backup_key = backup.manifest->source().wrapped_key();
  const std::uint64_t volume_key_id = get_data_key_id(get_text_field(volume, "wrapped_key"));
  if (backup_key.empty() ? volume_key_id != 0 || !target.requires_encryption
                         : volume_key_id == get_data_key_id(backup_key)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "volume {}/{} exists, and is not encrypted as this restore needs\nDelete it, "
                    "or choose another name.",
                    target.zone, target.name);
}

}  // namespace

Result<CreateResult> BackupClient::back_up_snapshot(ObjectStore& store,
                                                    const std::string& volume_id,
                                                    const std::string& snapshot_name, bool is_full,
                                                    const std::string& expected_content_id) {
  const std::string target = make_volume_target(volume_id) + "/snapshots";
  BULKHEAD_ASSIGN_OR_RETURN(volume, api_.call({"GET", make_volume_target(volume_id)}));
  json attach_body = json::object();
  if (volume.value("is_encrypted", false)) attach_body["ciphertext"] = true;
  BULKHEAD_ASSIGN_OR_RETURN(
      attachment,
      api_.call({"POST", fmt::format("{}/{}/attach", target, encode_url_component(snapshot_name)),
                 attach_body}));
  BULKHEAD_ASSIGN_OR_RETURN(snapshot_list, api_.call({"GET", target}));
  BULKHEAD_ASSIGN_OR_RETURN(source, describe_source(volume, snapshot_list, attachment));
  if (!expected_content_id.empty() && source.content_id() != expected_content_id) {
    return make_error(StatusCode::kNotFound, "snapshot {} was replaced after the job started",
                      snapshot_name);
  }
  BULKHEAD_ASSIGN_OR_RETURN(device,
                            open_attached_device(attachment.dump(), credentials_, sealing_key_));
  source.set_schedule_id(schedule_id_);
  CreateOptions options{
      .tenant = get_text_field(volume, "tenant"), .source = source, .request_id = request_id_};
  if (!is_full) options.list_snapshots = [&] { return fetch_snapshot_contents(api_, target); };
  return create_backup(store, *device, options, transfer_);
}

Result<std::vector<CreateResult>> BackupClient::back_up_group(
    ObjectStore& store, const std::string& volume_id, const std::string& snapshot_name,
    bool is_full, const std::string& expected_content_id) {
  BULKHEAD_ASSIGN_OR_RETURN(
      group, fetch_snapshot_group(api_, volume_id, snapshot_name, expected_content_id));
  std::vector<CreateResult> results;
  for (const json& member : group.at("members")) {
    const json& snapshot = member.at("snapshot");
    BULKHEAD_ASSIGN_OR_RETURN(result, back_up_snapshot(store, get_text_field(member, "volume_id"),
                                                       get_text_field(snapshot, "name"), is_full,
                                                       get_text_field(snapshot, "content_id")));
    results.push_back(std::move(result));
  }
  return results;
}

Result<RestoreResult> BackupClient::restore_volume(const Backup& backup,
                                                   const RestoreTarget& target) {
  BULKHEAD_ASSIGN_OR_RETURN(results, restore_volumes({{&backup, target}}));
  return std::move(results.front());
}

Result<std::vector<RestoreResult>> BackupClient::restore_volumes(
    const std::vector<Restore>& restores) {
  BULKHEAD_RETURN_IF_ERROR(load_agent_tls(credentials_).status());  // Before anything is created.
  std::vector<RestoreResult> results;
  std::vector<std::size_t> unfinished_indexes;
  std::vector<std::string> unfinished_names;
  const auto add_remedy = [&](const Status& error) {
    if (unfinished_names.empty()) return error;
    return make_error(error.code(),
                      "{}\nThe restore of {} is not confirmed. Repeat the command to resume it, or "
                      "delete the {}.",
                      get_message(error), fmt::join(unfinished_names, ", "),
                      unfinished_names.size() > 1 ? "volumes" : "volume");
  };
  for (const auto& [backup, target] : restores) {
    Result<RestoreResult> result = prepare_volume(*backup, target);
    const Status status =
        result.ok() ? check_restored_key(*backup, target, result->volume) : result.status();
    if (!status.ok()) return add_remedy(status);
    if (!get_text_field(result->volume, "restoring_from").empty()) {
      unfinished_indexes.push_back(results.size());
      unfinished_names.push_back(target.zone + '/' + target.name);
    }
    results.push_back(*std::move(result));
  }
  const json holder = make_restore_holder();
  std::vector<std::string> attached_ids;
  for (const std::size_t index : unfinished_indexes) {
    attached_ids.push_back(get_text_field(results[index].volume, "id"));
    const Status status = fill_volume(*restores[index].backup, holder, results[index]);
    if (status.ok()) continue;
    // So that they can be deleted.
    for (const std::string& id : attached_ids)
      api_.call({"POST", make_volume_target(id) + "/detach", holder}).IgnoreError();
    return add_remedy(status);
  }
  for (const std::size_t index : unfinished_indexes) {
    Result<json> volume = complete_restore(get_text_field(results[index].volume, "id"), holder);
    if (!volume.ok()) return add_remedy(volume.status());
    results[index].volume = *std::move(volume);
    unfinished_names.erase(unfinished_names.begin());
  }
  return results;
}

Result<RestoreResult> BackupClient::prepare_volume(const Backup& backup,
                                                   const RestoreTarget& target) {
  const pb::BackupSource& source = backup.manifest->source();
  const std::string query =
      "?tenant=" +
      encode_url_component(target.tenant.empty() ? backup.series.get_tenant() : target.tenant);
  json body{{"name", target.name},
            {"size_bytes", source.size_bytes()},
            {"segment_size_bytes", target.segment_size.value_or(source.segment_size_bytes())},
            {"restoring_from", backup.format_id()}};
  if (target.requires_encryption) body["encrypt"] = true;
  if (!source.wrapped_key().empty()) {
    if (!target.tenant.empty() && target.tenant != backup.series.get_tenant()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "backup {} is encrypted with a key of tenant {}\nRestore it for that tenant.",
          backup.format_id(), backup.series.get_tenant());
    }
    body["wrapped_key"] = source.wrapped_key();
  }
  const Result<json> created =
      api_.call({"POST", make_zone_target(target.zone, "/volumes" + query), body});
  if (created.ok()) {
    if (get_text_field(*created, "restoring_from") == backup.format_id())
      return RestoreResult{*created};
    return make_error(StatusCode::kFailedPrecondition,
                      "the controller of zone {} does not support restores, and has created a "
                      "blank volume {}\nDelete it, and finish the zone's upgrade.",
                      target.zone, target.name);
  }
  if (!absl::IsAlreadyExists(created.status())) return created.status();
  BULKHEAD_ASSIGN_OR_RETURN(
      volume, api_.call({"GET", make_zone_target(
                                    target.zone,
                                    "/volumes/" + encode_url_component(target.name) + query)}));
  if (get_text_field(volume, "restoring_from").empty() && !request_id_.empty()) {
    // This has no effect, and succeeds only if the volume remembers the key.
    const Result<json> completed =
        complete_restore(get_text_field(volume, "id"), make_restore_holder());
    if (completed.ok()) return RestoreResult{*completed};
    if (absl::IsUnavailable(completed.status()) || absl::IsDeadlineExceeded(completed.status()))
      return completed.status();
  }
  if (get_text_field(volume, "restoring_from") != backup.format_id()) return created.status();
  // The revision keeps this from fencing a user, if the earlier restore completes meanwhile.
  BULKHEAD_ASSIGN_OR_RETURN(detached,
                            api_.call({"POST",
                                       fmt::format("{}/detach?revision={}",
                                                   make_volume_target(get_text_field(volume, "id")),
                                                   get_text_field(volume, "revision")),
                                       json::object({{"force", true}})}));
  return RestoreResult{.volume = detached, .is_resumed = true};
}

Status BackupClient::fill_volume(const Backup& backup, const json& holder, RestoreResult& result) {
  const std::string target = make_volume_target(get_text_field(result.volume, "id"));
  json attach_body = holder;
  attach_body["restoring_from"] = backup.format_id();
  if (!backup.manifest->source().wrapped_key().empty()) {
    attach_body["ciphertext"] = true;
  } else if (result.volume.value("is_encrypted", false)) {
    attach_body["public_key"] = sealing_key_.format_public_key();
  }
  BULKHEAD_ASSIGN_OR_RETURN(attachment, api_.call({"POST", target + "/attach", attach_body}));
  BULKHEAD_ASSIGN_OR_RETURN(device,
                            open_attached_device(attachment.dump(), credentials_, sealing_key_));
  BULKHEAD_ASSIGN_OR_RETURN(downloaded_bytes,
                            restore_backup(backup, *device, result.is_resumed, transfer_));
  result.downloaded_bytes = downloaded_bytes;
  return {};
}

Result<json> BackupClient::complete_restore(const std::string& volume_id, const json& holder) {
  return api_.call(
      {"POST", make_volume_target(volume_id) + "/complete-restore", holder, request_id_});
}

}  // namespace bulkhead::backup
