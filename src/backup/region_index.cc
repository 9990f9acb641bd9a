#include "backup/region_index.h"

#include <algorithm>

#include "backup/manifest.h"
#include "client/block_ranges.h"

namespace bulkhead::backup {
namespace {

enum class BlockOrigin : std::uint8_t { kBase, kZero, kNewPack };

void append_block(Pack& pack, std::uint64_t offset, std::uint64_t pack_offset) {
  if (!pack.extents.empty()) {
    PackExtent& last = pack.extents.back();
    if (last.range.get_end() == offset && last.pack_offset + last.range.length == pack_offset) {
      last.range.length += kBlockSize;
      return;
    }
  }
  pack.extents.push_back({{offset, kBlockSize}, pack_offset});
}

Status make_index_error() { return absl::DataLossError("a region's index is invalid"); }

}  // namespace

std::vector<ByteRange> Pack::list_ranges() const {
  std::vector<ByteRange> ranges(extents.size());
  std::ranges::transform(extents, ranges.begin(), &PackExtent::range);
  return ranges;
}

std::uint64_t Pack::count_used_bytes() const {
  std::uint64_t used_size = 0;
  for (const PackExtent& extent : extents) used_size += extent.range.length;
  return used_size;
}

std::string encode_index(const RegionIndex& index, ByteRange region) {
  pb::BackupIndex message;
  std::vector<std::pair<PackExtent, int>> rows;
  for (const Pack& pack : index) {
    for (const PackExtent& extent : pack.extents) rows.emplace_back(extent, message.packs_size());
    pb::BackupIndex::Pack& entry = *message.add_packs();
    entry.set_owner(pack.owner);
    entry.set_number(pack.number);
    entry.set_block_count(pack.size / kBlockSize);
  }
  std::ranges::sort(rows, {}, [](const auto& row) { return row.first.range.offset; });
  std::uint64_t offset = region.offset;
  for (const auto& [extent, pack_index] : rows) {
    message.add_gap_block_counts((extent.range.offset - offset) / kBlockSize);
    message.add_block_counts(extent.range.length / kBlockSize);
    message.add_pack_indexes(pack_index);
    message.add_first_pack_blocks(extent.pack_offset / kBlockSize);
    offset = extent.range.get_end();
  }
  return message.SerializeAsString();
}

Result<RegionIndex> decode_index(const std::string& content, ByteRange region) {
  pb::BackupIndex message;
  if (!message.ParseFromString(content)) return make_index_error();
  const int row_count = message.block_counts_size();
  if (message.gap_block_counts_size() != row_count || message.pack_indexes_size() != row_count ||
      message.first_pack_blocks_size() != row_count)
    return make_index_error();
  RegionIndex index;
  for (const pb::BackupIndex::Pack& entry : message.packs()) {
    index.push_back({entry.owner(), entry.number(), entry.block_count() * kBlockSize});
    if (!is_backup_suffix(entry.owner()) || index.back().size > kMaxPackSize)
      return make_index_error();
  }
  std::uint64_t offset = region.offset;
  for (int row = 0; row < row_count; ++row) {
    if (message.pack_indexes(row) >= index.size()) return make_index_error();
    Pack& pack = index[message.pack_indexes(row)];
    const PackExtent extent{{offset + message.gap_block_counts(row) * kBlockSize,
                             message.block_counts(row) * kBlockSize},
                            message.first_pack_blocks(row) * kBlockSize};
    const std::uint64_t min_pack_offset =
        pack.extents.empty() ? 0
                             : pack.extents.back().pack_offset + pack.extents.back().range.length;
    offset = extent.range.get_end();
    if (extent.range.length == 0 || offset > region.get_end() ||
        extent.pack_offset < min_pack_offset ||
        extent.pack_offset + extent.range.length > pack.size)
      return make_index_error();
    pack.extents.push_back(extent);
  }
  if (std::ranges::count(index, 0, &Pack::count_used_bytes) > 0) return make_index_error();
  return index;
}

RegionIndex plan_index(const RegionIndex& base, const RangeChanges& changes, ByteRange region,
                       const std::string& owner, std::uint64_t pack_size) {
  std::vector<BlockOrigin> origins(region.length / kBlockSize, BlockOrigin::kBase);
  const auto set_origin = [&](const std::vector<ByteRange>& ranges, BlockOrigin origin) {
    for (const ByteRange& range : ranges) {
      const ByteRange part = intersect_ranges(range, region);
      if (part.length == 0) continue;
      std::fill_n(&origins[(part.offset - region.offset) / kBlockSize], part.length / kBlockSize,
                  origin);
    }
  };
  set_origin(changes.zero_ranges, BlockOrigin::kZero);
  set_origin(changes.data_ranges, BlockOrigin::kNewPack);

  RegionIndex index;
  for (const Pack& base_pack : base) {
    Pack pack{base_pack.owner, base_pack.number, base_pack.size};
    for (const PackExtent& extent : base_pack.extents) {
      const ByteRange part = intersect_ranges(extent.range, region);
      for (std::uint64_t offset = part.offset; offset < part.get_end(); offset += kBlockSize) {
        if (origins[(offset - region.offset) / kBlockSize] != BlockOrigin::kBase) continue;
        append_block(pack, offset, extent.pack_offset + (offset - extent.range.offset));
      }
    }
    if (2 * pack.count_used_bytes() < pack.size) {
      set_origin(pack.list_ranges(), BlockOrigin::kNewPack);
    } else {
      index.push_back(std::move(pack));
    }
  }

  std::uint32_t new_pack_count = 0;
  for (std::size_t block = 0; block < origins.size(); ++block) {
    if (origins[block] != BlockOrigin::kNewPack) continue;
    if (new_pack_count == 0 || index.back().size == pack_size) {
      index.push_back({owner, new_pack_count++});
    }
    Pack& pack = index.back();
    append_block(pack, region.offset + block * kBlockSize, pack.size);
    pack.size += kBlockSize;
  }
  return index;
}

}  // namespace bulkhead::backup
