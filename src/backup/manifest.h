#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"
#include "protocol/backup.pb.h"

namespace bulkhead::backup {

inline constexpr std::uint64_t kMaxRegionSize = kGiB;

// Written as bak-SERIES-SUFFIX.
struct BackupId {
  std::string series;  // Derived from the volume's id.
  std::string suffix;  // Random.

  bool operator==(const BackupId&) const = default;
};

BackupId generate_backup_id(std::string_view volume_id);
std::string format_backup_id(const BackupId& id);
Result<BackupId> parse_backup_id(std::string_view text);
bool is_series_name(std::string_view text);
bool is_backup_suffix(std::string_view text);

std::string format_manifest(const pb::BackupManifest& manifest);
// Fails with DATA_LOSS unless all fields are valid.
Result<pb::BackupManifest> parse_manifest(const std::string& json);

ByteRange get_region_range(const pb::BackupManifest& manifest, std::uint64_t number);
// Null if the region reads as zeros.
const pb::BackupManifest::Region* find_region(const pb::BackupManifest& manifest,
                                              std::uint64_t number);
std::uint64_t count_regions(const pb::BackupManifest& manifest);
std::uint64_t count_data_bytes(const pb::BackupManifest& manifest);
// The uncompressed size of the packs that the backup with `suffix` writes.
std::uint64_t count_owned_bytes(const pb::BackupManifest& manifest, std::string_view suffix);

}  // namespace bulkhead::backup
