#include "backup/manifest.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "common/check.h"
#include "security/crypto.h"

namespace bulkhead::backup {
namespace {

constexpr std::size_t kSeriesNameSize = 8;
constexpr std::size_t kSuffixSize = 16;

bool is_hex_name(std::string_view text, std::size_t size) {
  return text.size() == size && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

bool is_valid_size(std::uint64_t size, std::uint64_t max_size) {
  return size != 0 && size % kBlockSize == 0 && size <= max_size;
}

// Empty if all are valid.
std::string_view find_invalid_field(const pb::BackupManifest& manifest) {
  if (!is_valid_size(manifest.source().size_bytes(), kMaxVolumeSize)) return "source.size_bytes";
  if (!is_valid_size(manifest.region_size_bytes(), kMaxRegionSize) ||
      count_regions(manifest) > kMaxVolumeSize / kMaxRegionSize)
    return "region_size_bytes";
  std::uint64_t next_number = 0;
  for (const pb::BackupManifest::Region& region : manifest.regions()) {
    if (region.number() < next_number || region.number() >= count_regions(manifest) ||
        !is_backup_suffix(region.owner()))
      return "regions";
    next_number = std::uint64_t{region.number()} + 1;
  }
  return {};
}

}  // namespace

BackupId generate_backup_id(std::string_view volume_id) {
  return {absl::BytesToHexString(compute_sha256(volume_id)).substr(0, kSeriesNameSize),
          absl::BytesToHexString(generate_random_bytes(kSuffixSize / 2))};
}

std::string format_backup_id(const BackupId& id) {
  return fmt::format("bak-{}-{}", id.series, id.suffix);
}

Result<BackupId> parse_backup_id(std::string_view text) {
  const std::vector<std::string> parts =
      absl::StrSplit(absl::AsciiStrToLower(std::string(text)), '-');
  if (parts.size() == 3 && parts[0] == "bak" && is_series_name(parts[1]) &&
      is_backup_suffix(parts[2]))
    return BackupId{parts[1], parts[2]};
  return make_error(StatusCode::kInvalidArgument,
                    "{:?} is not a backup id\n`bulkhead backup list` shows the ids.", text);
}

bool is_series_name(std::string_view text) { return is_hex_name(text, kSeriesNameSize); }

bool is_backup_suffix(std::string_view text) { return is_hex_name(text, kSuffixSize); }

std::string format_manifest(const pb::BackupManifest& manifest) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string json;
  const bool is_printed =
      google::protobuf::util::MessageToJsonString(manifest, &json, options).ok();
  BULKHEAD_CHECK(is_printed);
  return json;
}

Result<pb::BackupManifest> parse_manifest(const std::string& json) {
  pb::BackupManifest manifest;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;  // A field that readers must know needs a new version.
  if (!google::protobuf::util::JsonStringToMessage(json, &manifest, options).ok()) {
    return absl::DataLossError("the manifest is not valid JSON of its schema");
  }
  if (const std::string_view field = find_invalid_field(manifest); !field.empty()) {
    return make_error(StatusCode::kDataLoss, "the manifest's field {} is invalid", field);
  }
  return manifest;
}

ByteRange get_region_range(const pb::BackupManifest& manifest, std::uint64_t number) {
  const std::uint64_t offset = number * manifest.region_size_bytes();
  return {offset, std::min(manifest.region_size_bytes(), manifest.source().size_bytes() - offset)};
}

const pb::BackupManifest::Region* find_region(const pb::BackupManifest& manifest,
                                              std::uint64_t number) {
  const auto found =
      std::partition_point(manifest.regions().begin(), manifest.regions().end(),
                           [&](const auto& region) { return region.number() < number; });
  return found != manifest.regions().end() && found->number() == number ? &*found : nullptr;
}

std::uint64_t count_regions(const pb::BackupManifest& manifest) {
  return round_up(manifest.source().size_bytes(), manifest.region_size_bytes()) /
         manifest.region_size_bytes();
}

std::uint64_t count_data_bytes(const pb::BackupManifest& manifest) {
  std::uint64_t size = 0;
  for (const auto& region : manifest.regions()) size += region.data_bytes();
  return size;
}

std::uint64_t count_owned_bytes(const pb::BackupManifest& manifest, std::string_view suffix) {
  std::uint64_t size = 0;
  for (const auto& region : manifest.regions()) {
    if (region.owner() == suffix) size += region.owned_bytes();
  }
  return size;
}

}  // namespace bulkhead::backup
