#pragma once

// The fixed-size structures of docs/internals/disk-format.md.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"
#include "storage/store.h"

namespace bulkhead::storage {

inline constexpr std::uint32_t kFormatVersion = 5;
inline constexpr std::uint32_t kOldestFormatVersion = 2;
inline constexpr std::uint64_t kBlocksPerChunk = kChunkSize / kBlockSize;
inline constexpr std::uint64_t kSuperblockAreaSize = 2 * kBlockSize;
inline constexpr std::uint64_t kLogAreaCount = 3;
inline constexpr std::uint64_t kMaxMetadataSize = 256 * kKiB;
inline constexpr std::uint64_t kMaxCapacity = 512 * kTiB;

// Two values are reserved for blocks that have no data on disk. The first is that of an error
// marker whose lost checksum is unknown.
using Checksum = std::uint32_t;
inline constexpr Checksum kErrorMarker = 0;
inline constexpr Checksum kZeroBlock = 1;
constexpr bool has_data(Checksum checksum) { return checksum > kZeroBlock; }
// Neither returns a reserved value. The first is CRC32C, for the store's own structures.
Checksum compute_checksum(std::string_view bytes);
// For tenants' blocks, which often end in their own CRC32C and then all have the same one. This
// checksum tells their contents apart, so it also identifies a lost block on another replica.
Checksum compute_block_checksum(std::string_view block);
// Also accepts the CRC32C that formats 2 and 3 stored.
bool verify_block(std::string_view block, Checksum checksum);
bool is_all_zeros(std::string_view bytes);

// An extent is kChunkSize bytes of the data area.
using ExtentIndex = std::uint32_t;
inline constexpr ExtentIndex kNoExtent = ~ExtentIndex{0};

// One row of the chunk table.
using RowIndex = std::uint32_t;
struct Row {
  static constexpr std::uint32_t kFree = ~std::uint32_t{0} >> 1U;

  std::uint64_t layer_id = 0;  // In format 2, the pair's id.
  Sequence version;
  std::uint64_t written_mask = 0;
  std::uint32_t chunk_index : 31 = kFree;
  // Whether a block that is not written is that of the next older row. Otherwise it is zeros.
  std::uint32_t inherits : 1 = 1;
  ExtentIndex extent = kNoExtent;

  [[nodiscard]] bool is_free() const { return chunk_index == kFree; }
};
inline constexpr std::uint32_t kRowsPerTablePage = kBlockSize / sizeof(Row);
inline constexpr std::uint32_t kRowsPerChecksumPage =
    kBlockSize / (kBlocksPerChunk * sizeof(Checksum));

// The sizes of the disk's areas, fixed when it is formatted.
struct Geometry {
  std::uint64_t capacity = 0;
  std::uint64_t log_area_size = 0;
  std::uint64_t manifest_area_size = 0;
  std::uint64_t spare_extent_count = 0;

  // The shards of a pool each have the capacity and the spare extents of all.
  static Geometry compute(std::uint64_t capacity, std::uint64_t log_size_limit = kMaxLogSize,
                          std::uint64_t shard_count = 1);
  bool operator==(const Geometry&) const = default;

  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] std::uint64_t get_replica_limit() const;
  // What a manifest slot has for replicas and snapshots, and upper bounds on the size of each.
  [[nodiscard]] std::uint64_t get_catalog_size() const;
  static std::uint64_t compute_replica_entry_size(std::uint64_t replica_size);
  static constexpr std::uint64_t kSnapshotEntrySize = 512;
  [[nodiscard]] std::uint64_t get_row_count() const;
  [[nodiscard]] std::uint64_t get_extent_count() const;
  [[nodiscard]] std::uint64_t get_table_page_count() const;
  [[nodiscard]] std::uint64_t get_checksum_page_count() const;

  [[nodiscard]] std::uint64_t get_log_area_offset(std::uint64_t generation) const;
  [[nodiscard]] std::uint64_t get_manifest_offset(std::uint64_t generation) const;
  // A manifest slot starts with the root, and ends with the full blocks of three arrays.
  struct ManifestLayout {
    std::uint64_t table_directory_offset = 0;  // Also the size limit of the root.
    std::uint64_t checksum_directory_offset = 0;
    std::uint64_t overlay_pages_offset = 0;
  };
  [[nodiscard]] ManifestLayout get_manifest_layout() const;
  [[nodiscard]] std::uint64_t get_table_offset() const;
  [[nodiscard]] std::uint64_t get_checksum_offset() const;
  [[nodiscard]] std::uint64_t get_extent_offset(std::uint64_t extent) const;
  [[nodiscard]] std::uint64_t get_disk_size() const;
};

// The root of the last checkpoint. It fits one sector, so a write replaces it atomically.
struct Superblock {
  static constexpr std::uint64_t kMagic = 0x4441'4548'4b4c'5542;  // "BULKHEAD"

  std::uint64_t magic = kMagic;
  std::uint32_t format_version = kFormatVersion;
  Checksum checksum = 0;
  NodeId node_id;
  // A secret in every batch header, so that tenant data in the log cannot pass for one.
  std::uint64_t log_salt = 0;
  Geometry geometry;
  std::uint64_t generation = 0;
  std::uint64_t last_batch = 0;
  std::uint32_t manifest_size = 0;
  Checksum manifest_checksum = 0;
  // 0 if the shard has a data area of its own. The checksum then omits it, as in format 2.
  std::uint64_t pool_shard_count = 0;
  // The lineages of evicted replicas whose data may be gone although the log lacks their deletion.
  // Zeros follow them. The checksum omits an empty list, as in format 3.
  using LineageIds = std::array<std::uint64_t, 48>;
  LineageIds abandoned_lineage_ids{};

  [[nodiscard]] std::uint64_t get_nominal_capacity() const {
    return pool_shard_count == 0 ? geometry.capacity : geometry.capacity / pool_shard_count;
  }
};

// Returns the superblock area: two identical copies.
Buffer encode_superblock(Superblock superblock);
// Returns the newest valid copy in `area`.
Result<Superblock> decode_superblock(std::string_view area);

// Starts a log batch. The records follow it, then padding to a block, then the data blocks.
struct BatchHeader {
  std::uint64_t log_salt = 0;
  std::uint64_t number = 0;
  std::uint32_t records_size = 0;
  Checksum records_checksum = 0;
  std::uint32_t block_count = 0;
  Checksum checksum = 0;
};

constexpr std::uint64_t compute_batch_size(std::uint64_t records_size, std::uint64_t block_count) {
  return round_up(sizeof(BatchHeader) + records_size, kBlockSize) + block_count * kBlockSize;
}
// Returns the part of a batch that precedes its data blocks.
Buffer encode_batch(std::uint64_t log_salt, std::uint64_t number, std::string_view records,
                    std::size_t block_count);
std::optional<BatchHeader> decode_batch_header(std::string_view bytes, std::uint64_t log_salt);

// Copies `bytes` and pads them with zeros to a multiple of kBlockSize.
Buffer pad_to_blocks(std::string_view bytes);

}  // namespace bulkhead::storage
