#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>

#include "backup/manifest.h"
#include "backup/object_store.h"
#include "backup/region_index.h"

namespace bulkhead::backup {

// A backup has one record for each stage that it has reached, and never returns to an earlier one.
enum class Stage {
  kStarted,   // The manifest has the regions of the base, which keeps them from being removed.
  kPlanned,   // The manifest is final and its indexes exist. Any process can upload the packs.
  kComplete,  // The same manifest. The packs exist.
  kDeleted,   // Its record is a tombstone, which stays for ever.
};

struct BackupState {
  Stage stage = Stage::kStarted;
  bool has_manifest = false;  // For kDeleted: the deletion has not finished.

  bool operator==(const BackupState&) const = default;
};

// The objects of all backups of one volume, which share data with each other and with no others.
// Keys are relative to the tenant's directory. No key is ever written with two different contents.
class Series {
 public:
  Series(ObjectStore& store, std::string tenant, std::string name)
      : store_(&store), tenant_(std::move(tenant)), name_(std::move(name)) {}

  [[nodiscard]] const std::string& get_tenant() const { return tenant_; }
  [[nodiscard]] std::string format_id(const std::string& suffix) const {
    return format_backup_id({name_, suffix});
  }

  // By suffix. It includes every backup that was started before the call.
  [[nodiscard]] Result<std::map<std::string, BackupState>> list_states() const;
  [[nodiscard]] Result<bool> has_tombstone(const std::string& suffix) const;
  [[nodiscard]] Status write_tombstone(const std::string& suffix) const;
  // Records that the call `request_name` makes or continues the backup `suffix`.
  [[nodiscard]] Status write_request(const std::string& request_name,
                                     const std::string& suffix) const;
  // The suffixes that write_request() has recorded for `request_name`.
  [[nodiscard]] Result<std::set<std::string>> list_request_suffixes(
      const std::string& request_name) const;
  [[nodiscard]] Status remove_requests(
      absl::FunctionRef<bool(const std::string&)> is_selected_suffix) const;

  [[nodiscard]] std::string get_record_key(const std::string& suffix, Stage stage) const;
  [[nodiscard]] std::string get_data_directory(const std::string& owner) const;
  [[nodiscard]] std::string get_index_key(const pb::BackupManifest::Region& region) const;
  [[nodiscard]] std::string get_pack_key(std::uint32_t region_number, const Pack& pack) const;

  [[nodiscard]] Result<pb::BackupManifest> read_manifest(const std::string& suffix,
                                                         Stage stage) const;
  [[nodiscard]] Result<RegionIndex> read_index(const pb::BackupManifest::Region& region,
                                               ByteRange range) const;
  [[nodiscard]] Result<std::string> read_header(const std::string& key) const;
  [[nodiscard]] Result<std::string> read_trailer(const std::string& key, const Pack& pack) const;
  // The results are the header and the content.
  [[nodiscard]] Result<std::pair<std::string, std::string>> read_object(
      const std::string& key, std::size_t max_content_size) const;
  // Both return the stored size.
  [[nodiscard]] Result<std::uint64_t> write_pack(const std::string& key,
                                                 std::string_view content) const;
  [[nodiscard]] Result<std::uint64_t> write_manifest(const std::string& suffix, Stage stage,
                                                     const pb::BackupManifest& manifest) const;
  [[nodiscard]] Result<std::uint64_t> write_object(const std::string& key,
                                                   std::string_view content) const;
  [[nodiscard]] Status remove_object(const std::string& key) const;
  [[nodiscard]] Result<std::vector<std::string>> list_keys(const std::string& directory) const;
  // The suffixes of the backups that own objects.
  [[nodiscard]] Result<std::vector<std::string>> list_owners() const;

 private:
  [[nodiscard]] Result<std::uint64_t> put_encoded_object(const std::string& key,
                                                         const std::string& object) const;
  [[nodiscard]] std::string get_request_directory() const;
  [[nodiscard]] std::string get_store_key(const std::string& key) const;

  ObjectStore* store_;
  std::string tenant_;
  std::string name_;
};

// Returns `tenant` alone unless it is empty, and otherwise every tenant of the store.
Result<std::vector<std::string>> list_tenants(ObjectStore& store, const std::string& tenant);
// Of every volume if `volume_id` is empty.
Result<std::vector<Series>> list_series(ObjectStore& store, const std::string& tenant,
                                        const std::string& volume_id);

}  // namespace bulkhead::backup
