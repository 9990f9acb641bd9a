#include "storage/device/disk_label.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "io/config_values.h"
#include "storage/device/blocking_io.h"
#include "storage/engine/encoding.h"
#include "storage/engine/format.h"

namespace bulkhead {
namespace {

using LabelMagic = std::array<char, 8>;
constexpr LabelMagic kHeaderMagic = {'B', 'U', 'L', 'K', 'H', 'E', 'A', 'D'};
constexpr LabelMagic kCopyMagic = {'B', 'U', 'L', 'K', 'D', 'I', 'S', 'K'};
constexpr std::uint32_t kLabelVersion = 2;

// At offset 0. It is the whole label of version 1, and a migration leaves it unchanged.
struct LabelHeader {
  LabelMagic magic = kHeaderMagic;
  std::uint32_t version = kLabelVersion;
  std::uint32_t shard_count = 0;
  std::uint64_t region_size = 0;
};

// Starts a block. Every later version keeps the first three fields and the checksum's definition.
// An unfinished label is zero beyond its first sector, so it cannot be torn on a blank disk.
struct LabelCopy {
  LabelMagic magic = kCopyMagic;
  std::uint32_t version = kLabelVersion;
  storage::Checksum checksum = 0;  // Of the whole block, with this field zero.
  std::uint64_t disk_id = 0;
  ZoneIdentity zone;
  std::uint64_t region_size = 0;
  std::uint64_t shard_count = 0;  // 0 if the label is unfinished.
  std::array<char, 64> zone_name{};
  std::array<std::uint64_t, kMaxShardCount> node_ids{};
  std::uint64_t is_zone_forced = 0;
};

storage::Checksum compute_copy_checksum(std::string block) {
  std::memset(block.data() + offsetof(LabelCopy, checksum), 0, sizeof(storage::Checksum));
  return storage::compute_checksum(block);
}

Buffer encode_copy(const DiskLabel& label) {
  LabelCopy copy{.disk_id = label.disk_id,
                 .zone = label.zone,
                 .region_size = label.region_size,
                 .shard_count = label.node_ids.size(),
                 .is_zone_forced = label.is_zone_forced ? 1U : 0U};
  BULKHEAD_CHECK(copy.shard_count <= kMaxShardCount, "shard_count={}", copy.shard_count);
  label.zone_name.copy(copy.zone_name.data(), copy.zone_name.size());
  std::ranges::copy(label.node_ids, copy.node_ids.begin());
  copy.checksum = compute_copy_checksum(
      std::string(storage::pad_to_blocks(storage::view_bytes(copy)).as_string_view()));
  return storage::pad_to_blocks(storage::view_bytes(copy));
}

// Empty if the block is unreadable or its checksum is wrong.
std::optional<LabelCopy> decode_copy(const Result<Buffer>& block) {
  LabelCopy copy;
  if (block.ok() && storage::Decoder(block->as_string_view()).read_value(copy) &&
      copy.magic == kCopyMagic &&
      copy.checksum == compute_copy_checksum(std::string(block->as_string_view()))) {
    return copy;
  }
  return std::nullopt;
}

Status check_regions(const DiskFile& file, std::uint64_t shard_count, std::uint64_t region_size) {
  if (shard_count > 0 && shard_count <= kMaxShardCount && region_size > 0 &&
      region_size % kBlockSize == 0 && region_size <= (file.size - kDiskLabelSize) / shard_count) {
    return {};
  }
  return make_error(StatusCode::kDataLoss,
                    "{} is truncated or its label is damaged: {} shards of {} bytes in {} bytes",
                    file.path.string(), shard_count, region_size, file.size);
}

Result<DiskLabel> convert_copy(const DiskFile& file, const LabelCopy& copy) {
  if (copy.version != kLabelVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} has label version {}, and this program reads up to version {}; run the "
                      "release that wrote it",
                      file.path.string(), copy.version, kLabelVersion);
  }
  if (copy.shard_count == 0) return DiskLabel{.state = DiskLabel::State::kUnfinished};
  BULKHEAD_RETURN_IF_ERROR(check_regions(file, copy.shard_count, copy.region_size));
  return DiskLabel{.state = DiskLabel::State::kInitialized,
                   .disk_id = copy.disk_id,
                   .zone = copy.zone,
                   .zone_name = {copy.zone_name.begin(), std::ranges::find(copy.zone_name, '\0')},
                   .region_size = copy.region_size,
                   .node_ids = {copy.node_ids.begin(), copy.node_ids.begin() + copy.shard_count},
                   .is_zone_forced = copy.is_zone_forced != 0};
}

// For a disk without a valid copy.
Result<DiskLabel> read_header(const DiskFile& file) {
  BULKHEAD_ASSIGN_OR_RETURN(first_block, read_disk_range(file, {0, kBlockSize}));
  LabelHeader header;
  std::memcpy(&header, first_block.data(), sizeof(header));
  if (header.magic != kHeaderMagic) {
    BULKHEAD_ASSIGN_OR_RETURN(area, read_disk_range(file, {0, kDiskLabelSize}));
    if (storage::is_all_zeros(area.as_string_view())) return DiskLabel();
    return make_error(StatusCode::kFailedPrecondition,
                      "{} holds data that is not a Bulkhead disk; check the path",
                      file.path.string());
  }
  // An interrupted migration may have torn the first copy, but has not touched the second.
  // In version 1 both are padding, which may be unreadable.
  const Result<Buffer> second_copy = read_disk_range(file, {kLabelCopyOffsets[1], kBlockSize});
  if (header.version != 1 ||
      (second_copy.ok() && !storage::is_all_zeros(second_copy->as_string_view()))) {
    return make_error(StatusCode::kDataLoss, "both copies of the label of {} are damaged",
                      file.path.string());
  }
  BULKHEAD_RETURN_IF_ERROR(check_regions(file, header.shard_count, header.region_size));
  return DiskLabel{.state = DiskLabel::State::kWithoutIds,
                   .region_size = header.region_size,
                   .node_ids = std::vector<NodeId>(header.shard_count)};
}

}  // namespace

std::vector<ByteRange> DiskLabel::list_regions() const {
  std::vector<ByteRange> regions(node_ids.size());
  for (std::size_t index = 0; index < regions.size(); ++index) {
    regions[index] = {kDiskLabelSize + index * region_size, region_size};
  }
  return regions;
}

Result<DiskLabel> read_disk_label(const DiskFile& file) {
  if (file.size <= kDiskLabelSize) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} has only {} bytes, too few for a Bulkhead disk; check the path",
                      file.path.string(), file.size);
  }
  for (const std::uint64_t offset : kLabelCopyOffsets) {
    if (const auto copy = decode_copy(read_disk_range(file, {offset, kBlockSize}))) {
      return convert_copy(file, *copy);
    }
  }
  return read_header(file);
}

Status write_disk_label(const DiskFile& file, const DiskLabel& label) {
  const Buffer block = encode_copy(label);
  for (const std::uint64_t offset : kLabelCopyOffsets) {
    const Result<Buffer> stored_block = read_disk_range(file, {offset, kBlockSize});
    if (!stored_block.ok() || stored_block->as_string_view() != block.as_string_view()) {
      BULKHEAD_RETURN_IF_ERROR(write_disk_range(file, offset, block));
    }
    // Also for an equal copy, which a killed process may have left in the disk's cache.
    BULKHEAD_RETURN_IF_ERROR(flush_disk(file));
  }
  return {};
}

Status write_label_header(const DiskFile& file) {
  BULKHEAD_RETURN_IF_ERROR(
      write_disk_range(file, 0, storage::pad_to_blocks(storage::view_bytes(LabelHeader()))));
  return flush_disk(file);
}

Result<std::vector<ByteRange>> read_shard_regions(const DiskFile& file) {
  BULKHEAD_ASSIGN_OR_RETURN(label, read_disk_label(file));
  if (!label.node_ids.empty()) return label.list_regions();
  return make_error(StatusCode::kFailedPrecondition, "{} is not formatted; check the path",
                    file.path.string());
}

}  // namespace bulkhead
