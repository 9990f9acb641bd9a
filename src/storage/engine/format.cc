#include "storage/engine/format.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <algorithm>
#include <cstring>

#include "common/work_counter.h"
#include "storage/engine/encoding.h"

namespace bulkhead::storage {
namespace {

// A log area holds at least the largest mutation and the record that ends a generation.
constexpr std::uint64_t kMinLogAreaSize = kMaxIoSize + 4 * kBlockSize;

constexpr std::uint64_t divide_rounding_up(std::uint64_t value, std::uint64_t divisor) {
  return round_up(value, divisor) / divisor;
}

constexpr std::uint64_t kMaxReplicaCount = 65536;
// Upper bounds on a replica's entry in a manifest: for each of its chunks, and for any size.
constexpr std::uint64_t kManifestBytesPerChunk = 5 * kKiB + 512;
constexpr std::uint64_t kManifestBytesPerReplica = 17 * kKiB;
// From this size, a count of blocks takes five bytes.
constexpr std::uint64_t kHugeReplicaSize = 8 * kTiB;
constexpr std::uint64_t kManifestBytesPerHugeReplica = 19 * kKiB;

// An upper bound on the node's metadata and the three arrays.
constexpr std::uint64_t compute_fixed_manifest_size(std::uint64_t capacity) {
  return kMaxMetadataSize + kBlockSize + capacity / (512 * kKiB);
}

template <typename Header>
Checksum compute_header_checksum(Header header) {
  header.checksum = 0;
  return compute_checksum(view_bytes(header));
}

Checksum compute_superblock_checksum(Superblock superblock) {
  superblock.checksum = 0;
  static_assert(sizeof(Superblock) <= 512);
  std::size_t size = offsetof(Superblock, pool_shard_count);
  if (superblock.pool_shard_count != 0) size = offsetof(Superblock, abandoned_lineage_ids);
  if (std::ranges::max(superblock.abandoned_lineage_ids) != 0) size = sizeof(Superblock);
  return compute_checksum(view_bytes(superblock).substr(0, size));
}

constexpr Checksum avoid_reserved_values(Checksum crc) { return has_data(crc) ? crc : crc + 2; }

}  // namespace

Checksum compute_checksum(std::string_view bytes) {
  work_unit_count += bytes.size() / kBytesPerWorkUnit;
  // ISA-L does not write to its input, and leaves the final inversion to the caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return avoid_reserved_values(~crc32_iscsi(data, static_cast<int>(bytes.size()), ~0U));
}

// Formats that embed a CRC-64 use other polynomials, or this one in the reflected bit order.
Checksum compute_block_checksum(std::string_view block) {
  work_unit_count += block.size() / kBytesPerWorkUnit;
  const std::uint64_t crc =
      crc64_jones_norm(0, reinterpret_cast<const unsigned char*>(block.data()), block.size());
  return avoid_reserved_values(static_cast<Checksum>(crc ^ crc >> 32U));
}

bool verify_block(std::string_view block, Checksum checksum) {
  return compute_block_checksum(block) == checksum || compute_checksum(block) == checksum;
}

bool is_all_zeros(std::string_view bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

Geometry Geometry::compute(std::uint64_t capacity, std::uint64_t log_size_limit,
                           std::uint64_t shard_count) {
  const std::uint64_t share = capacity / shard_count;
  const std::uint64_t max_log_area_size =
      std::max(kMinLogAreaSize,
               round_down(std::min(log_size_limit, kMaxLogSize) / kLogAreaCount, kBlockSize));
  const std::uint64_t catalog_size =
      std::min(divide_rounding_up(capacity, kChunkSize) * kManifestBytesPerChunk,
               kMaxReplicaCount * kManifestBytesPerReplica);
  return {
      .capacity = capacity,
      .log_area_size =
          std::clamp(round_up(share / 128, kBlockSize), kMinLogAreaSize, max_log_area_size),
      .manifest_area_size =
          round_up(compute_fixed_manifest_size(capacity) + catalog_size, kBlockSize),
      .spare_extent_count = std::clamp(share / 16, 2 * kMiB, 512 * kMiB) / kChunkSize * shard_count,
  };
}

bool Geometry::is_valid() const {
  return capacity > 0 && capacity <= kMaxCapacity && log_area_size >= kMinLogAreaSize &&
         log_area_size <= kGiB && log_area_size % kBlockSize == 0 &&
         manifest_area_size < 4 * kGiB && manifest_area_size % kBlockSize == 0 &&
         spare_extent_count <= kTiB / kChunkSize &&
         get_manifest_layout().table_directory_offset > 0;
}

std::uint64_t Geometry::get_replica_limit() const {
  return std::min(get_row_count(), kMaxReplicaCount);
}

std::uint64_t Geometry::get_catalog_size() const {
  return manifest_area_size - std::min(manifest_area_size, compute_fixed_manifest_size(capacity));
}

std::uint64_t Geometry::compute_replica_entry_size(std::uint64_t replica_size) {
  static_assert(get_provisioned_size(kMaxVolumeSize, false) / kChunkSize * kManifestBytesPerChunk >=
                kManifestBytesPerHugeReplica);
  if (replica_size >= kHugeReplicaSize) return kManifestBytesPerHugeReplica;
  return std::min(divide_rounding_up(replica_size, kChunkSize) * kManifestBytesPerChunk,
                  kManifestBytesPerReplica);
}

std::uint64_t Geometry::get_row_count() const { return divide_rounding_up(capacity, kChunkSize); }

std::uint64_t Geometry::get_extent_count() const { return get_row_count() + spare_extent_count; }

std::uint64_t Geometry::get_table_page_count() const {
  return divide_rounding_up(get_row_count(), kRowsPerTablePage);
}

std::uint64_t Geometry::get_checksum_page_count() const {
  return divide_rounding_up(get_row_count(), kRowsPerChecksumPage);
}

std::uint64_t Geometry::get_log_area_offset(std::uint64_t generation) const {
  return kSuperblockAreaSize + generation % kLogAreaCount * log_area_size;
}

std::uint64_t Geometry::get_manifest_offset(std::uint64_t generation) const {
  return kSuperblockAreaSize + kLogAreaCount * log_area_size + generation % 2 * manifest_area_size;
}

Geometry::ManifestLayout Geometry::get_manifest_layout() const {
  ManifestLayout layout;
  std::uint64_t offset = manifest_area_size;
  const auto reserve_array = [&](std::uint64_t size) {
    return offset -= std::min(offset, round_down(size, kBlockSize));
  };
  layout.overlay_pages_offset = reserve_array(get_table_page_count() * sizeof(std::uint64_t));
  layout.checksum_directory_offset = reserve_array(get_checksum_page_count() * sizeof(Checksum));
  layout.table_directory_offset = reserve_array(get_table_page_count() * sizeof(Checksum));
  return layout;
}

std::uint64_t Geometry::get_table_offset() const {
  return get_manifest_offset(0) + 2 * manifest_area_size;
}

std::uint64_t Geometry::get_checksum_offset() const {
  return get_table_offset() + 2 * get_table_page_count() * kBlockSize;
}

std::uint64_t Geometry::get_extent_offset(std::uint64_t extent) const {
  const std::uint64_t metadata_end =
      get_checksum_offset() + 2 * get_checksum_page_count() * kBlockSize;
  return round_up(metadata_end, kChunkSize) + extent * kChunkSize;
}

std::uint64_t Geometry::get_disk_size() const { return get_extent_offset(get_extent_count()); }

Buffer encode_superblock(Superblock superblock) {
  superblock.checksum = compute_superblock_checksum(superblock);
  Buffer area = Buffer::allocate_zeroed(kSuperblockAreaSize);
  for (std::uint64_t offset = 0; offset < kSuperblockAreaSize; offset += kBlockSize) {
    std::memcpy(area.data() + offset, &superblock, sizeof(superblock));
  }
  return area;
}

Result<Superblock> decode_superblock(std::string_view area) {
  Result<Superblock> newest = make_error(
      StatusCode::kFailedPrecondition,
      "the shard has no valid superblock; keep the disk until its volumes are healthy, because it "
      "may hold a last copy");
  for (std::uint64_t offset = 0; offset < std::min(area.size(), kSuperblockAreaSize);
       offset += kBlockSize) {
    Superblock copy;
    if (!Decoder(area.substr(offset)).read_value(copy) || copy.magic != Superblock::kMagic) {
      continue;
    }
    const bool is_known_version =
        copy.format_version >= kOldestFormatVersion && copy.format_version <= kFormatVersion;
    if (is_known_version && copy.checksum == compute_superblock_checksum(copy) &&
        copy.pool_shard_count <= copy.geometry.spare_extent_count && copy.geometry.is_valid() &&
        copy.manifest_size <= copy.geometry.manifest_area_size) {
      // After a torn upgrade, the older version wins so that both copies are written again.
      if (!newest.ok() || copy.generation > newest->generation ||
          (copy.generation == newest->generation && copy.format_version < newest->format_version)) {
        newest = copy;
      }
    } else if (!newest.ok() && !is_known_version) {
      newest =
          make_error(StatusCode::kFailedPrecondition,
                     "the disk has format version {} and this program reads versions {} to {}; "
                     "run the release that wrote it",
                     copy.format_version, kOldestFormatVersion, kFormatVersion);
    } else if (!newest.ok()) {
      newest = make_error(StatusCode::kDataLoss, "the superblock is corrupt");
    }
  }
  return newest;
}

Buffer encode_batch(std::uint64_t log_salt, std::uint64_t number, std::string_view records,
                    std::size_t block_count) {
  BatchHeader header{.log_salt = log_salt,
                     .number = number,
                     .records_size = static_cast<std::uint32_t>(records.size()),
                     .records_checksum = compute_checksum(records),
                     .block_count = static_cast<std::uint32_t>(block_count)};
  header.checksum = compute_header_checksum(header);
  Buffer buffer = Buffer::allocate_zeroed(compute_batch_size(records.size(), 0));
  std::memcpy(buffer.data(), &header, sizeof(header));
  records.copy(reinterpret_cast<char*>(buffer.data()) + sizeof(header), records.size());
  return buffer;
}

std::optional<BatchHeader> decode_batch_header(std::string_view bytes, std::uint64_t log_salt) {
  BatchHeader header;
  if (!Decoder(bytes).read_value(header) || header.log_salt != log_salt ||
      header.checksum != compute_header_checksum(header)) {
    return std::nullopt;
  }
  return header;
}

Buffer pad_to_blocks(std::string_view bytes) {
  Buffer buffer = Buffer::allocate_zeroed(round_up(bytes.size(), kBlockSize));
  bytes.copy(reinterpret_cast<char*>(buffer.data()), bytes.size());
  return buffer;
}

}  // namespace bulkhead::storage
