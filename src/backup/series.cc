#include "backup/series.h"

#include <algorithm>
#include <array>

#include "backup/object_codec.h"
#include "common/names.h"

namespace bulkhead::backup {
namespace {

constexpr std::string_view kTenantPrefix = "tenant-";
// A region with one pack for each block has an index of 9 MiB.
constexpr std::size_t kMaxMetadataSize = 16 * kMiB;
constexpr std::array kManifestStages{Stage::kStarted, Stage::kPlanned, Stage::kComplete};
constexpr std::array kManifestExtensions{"started", "planned", "complete"};

std::string get_tenant_directory(const std::string& tenant) {
  return fmt::format("{}{}/", kTenantPrefix, tenant);
}

// The backup's suffix in the name of a manifest or a request.
std::string get_name_suffix(const std::string& name) { return name.substr(0, name.find('.')); }

}  // namespace

// A tombstone is written before the manifests are removed, so this order misses no backup.
Result<std::map<std::string, BackupState>> Series::list_states() const {
  BULKHEAD_ASSIGN_OR_RETURN(names, store_->list_directory(get_store_key(name_ + "/manifests/")));
  BULKHEAD_ASSIGN_OR_RETURN(tombstones, store_->list_directory(get_store_key(name_ + "/deleted/")));
  std::map<std::string, BackupState> states;
  for (const std::string& name : names) {
    const std::string suffix = get_name_suffix(name);
    if (!is_backup_suffix(suffix)) continue;
    for (const Stage stage : kManifestStages) {
      if (!get_record_key(suffix, stage).ends_with(name)) continue;
      states[suffix] = {std::max(stage, states[suffix].stage), true};
    }
  }
  for (const std::string& suffix : tombstones) {
    if (is_backup_suffix(suffix)) states[suffix].stage = Stage::kDeleted;
  }
  return states;
}

Result<bool> Series::has_tombstone(const std::string& suffix) const {
  const Status status = read_header(get_record_key(suffix, Stage::kDeleted)).status();
  if (status.ok() || absl::IsNotFound(status)) return status.ok();
  return status;
}

// It has no header, so that it needs only metadata, which a full store may still take.
Status Series::write_tombstone(const std::string& suffix) const {
  return store_->put_object(get_store_key(get_record_key(suffix, Stage::kDeleted)), "");
}

Status Series::write_request(const std::string& request_name, const std::string& suffix) const {
  return write_object(fmt::format("{}{}.{}", get_request_directory(), suffix, request_name), "")
      .status();
}

Result<std::set<std::string>> Series::list_request_suffixes(const std::string& request_name) const {
  BULKHEAD_ASSIGN_OR_RETURN(names, store_->list_directory(get_store_key(get_request_directory())));
  std::set<std::string> suffixes;
  for (const std::string& name : names) {
    if (name.ends_with('.' + request_name)) suffixes.insert(get_name_suffix(name));
  }
  return suffixes;
}

Status Series::remove_requests(
    absl::FunctionRef<bool(const std::string&)> is_selected_suffix) const {
  BULKHEAD_ASSIGN_OR_RETURN(names, store_->list_directory(get_store_key(get_request_directory())));
  for (const std::string& name : names) {
    if (is_selected_suffix(get_name_suffix(name)))
      BULKHEAD_RETURN_IF_ERROR(remove_object(get_request_directory() + name));
  }
  return {};
}

std::string Series::get_request_directory() const { return name_ + "/requests/"; }

std::string Series::get_record_key(const std::string& suffix, Stage stage) const {
  if (stage == Stage::kDeleted) return fmt::format("{}/deleted/{}", name_, suffix);
  return fmt::format("{}/manifests/{}.{}", name_, suffix,
                     kManifestExtensions.at(static_cast<std::size_t>(stage)));
}

std::string Series::get_data_directory(const std::string& owner) const {
  return fmt::format("{}/data/{}/", name_, owner);
}

std::string Series::get_index_key(const pb::BackupManifest::Region& region) const {
  return fmt::format("{}{}.index", get_data_directory(region.owner()), region.number());
}

std::string Series::get_pack_key(std::uint32_t region_number, const Pack& pack) const {
  return fmt::format("{}{}-{}.pack", get_data_directory(pack.owner), region_number, pack.number);
}

Result<pb::BackupManifest> Series::read_manifest(const std::string& suffix, Stage stage) const {
  BULKHEAD_ASSIGN_OR_RETURN(object, read_object(get_record_key(suffix, stage), kMaxMetadataSize));
  return parse_manifest(object.second);
}

Result<RegionIndex> Series::read_index(const pb::BackupManifest::Region& region,
                                       ByteRange range) const {
  BULKHEAD_ASSIGN_OR_RETURN(object, read_object(get_index_key(region), kMaxMetadataSize));
  return decode_index(object.second, range);
}

Result<std::string> Series::read_header(const std::string& key) const {
  return store_->get_object(get_store_key(key), kObjectHeaderSize);
}

Result<std::string> Series::read_trailer(const std::string& key, const Pack& pack) const {
  return store_->get_object_suffix(get_store_key(key), get_pack_trailer_size(pack.size));
}

Result<std::pair<std::string, std::string>> Series::read_object(
    const std::string& key, std::size_t max_content_size) const {
  BULKHEAD_ASSIGN_OR_RETURN(
      object, store_->get_object(get_store_key(key), get_max_object_size(max_content_size)));
  BULKHEAD_ASSIGN_OR_RETURN(content, decode_object(key, object, max_content_size));
  return std::pair(object.substr(0, kObjectHeaderSize), std::move(content));
}

Result<std::uint64_t> Series::write_manifest(const std::string& suffix, Stage stage,
                                             const pb::BackupManifest& manifest) const {
  const std::string key = get_record_key(suffix, stage);
  const ObjectVersion version = manifest.source().wrapped_key().empty()
                                    ? ObjectVersion::kBasic
                                    : ObjectVersion::kEncryptedManifest;
  return put_encoded_object(key, encode_object(key, format_manifest(manifest), version));
}

Result<std::uint64_t> Series::write_object(const std::string& key, std::string_view content) const {
  return put_encoded_object(key, encode_object(key, content));
}

Result<std::uint64_t> Series::write_pack(const std::string& key, std::string_view content) const {
  return put_encoded_object(key, encode_pack(key, content));
}

Result<std::uint64_t> Series::put_encoded_object(const std::string& key,
                                                 const std::string& object) const {
  BULKHEAD_RETURN_IF_ERROR(convert_put_error(store_->put_object(get_store_key(key), object)));
  return object.size();
}

Status Series::remove_object(const std::string& key) const {
  return store_->remove_object(get_store_key(key));
}

Result<std::vector<std::string>> Series::list_keys(const std::string& directory) const {
  BULKHEAD_ASSIGN_OR_RETURN(keys, store_->list_directory(get_store_key(directory)));
  for (std::string& key : keys) key.insert(0, directory);
  return std::move(keys);
}

Result<std::vector<std::string>> Series::list_owners() const {
  return store_->list_directory(get_store_key(name_ + "/data/"));
}

std::string Series::get_store_key(const std::string& key) const {
  return get_tenant_directory(tenant_) + key;
}

Result<std::vector<std::string>> list_tenants(ObjectStore& store, const std::string& tenant) {
  if (!tenant.empty()) {
    BULKHEAD_RETURN_IF_ERROR(check_name("tenant", tenant));
    return std::vector{tenant};
  }
  BULKHEAD_ASSIGN_OR_RETURN(names, store.list_directory(""));
  std::vector<std::string> tenants;
  for (const std::string& name : names) {
    if (name.starts_with(kTenantPrefix)) tenants.push_back(name.substr(kTenantPrefix.size()));
  }
  return tenants;
}

Result<std::vector<Series>> list_series(ObjectStore& store, const std::string& tenant,
                                        const std::string& volume_id) {
  BULKHEAD_ASSIGN_OR_RETURN(tenants, list_tenants(store, tenant));
  std::vector<Series> series;
  for (const std::string& owner : tenants) {
    if (!volume_id.empty()) {
      series.emplace_back(store, owner, generate_backup_id(volume_id).series);
      continue;
    }
    BULKHEAD_ASSIGN_OR_RETURN(names, store.list_directory(get_tenant_directory(owner)));
    for (const std::string& name : names) {
      if (is_series_name(name)) series.emplace_back(store, owner, name);
    }
  }
  return series;
}

}  // namespace bulkhead::backup
