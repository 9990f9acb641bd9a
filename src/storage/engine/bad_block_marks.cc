#include "storage/engine/bad_block_marks.h"

#include <algorithm>
#include <bit>

#include "storage/engine/format.h"

namespace bulkhead::storage {

MarkGroup MarkGroup::create(std::uint64_t chunk_index, std::uint64_t block_mask,
                            const BlockOrigin& origin) {
  return {block_mask, origin.cutover_epoch, origin.sequence, origin.has_uncommitted_write ? 1U : 0U,
          static_cast<std::uint32_t>(chunk_index)};
}

void BadBlockMarks::add_group(const MarkGroup& group) {
  if (group.block_mask == 0) return;
  Groups& groups = chunks_[group.chunk_index];
  erase_blocks(groups, group.block_mask);
  counts_[Epoch(group.cutover_epoch)] += std::popcount(group.block_mask);
  auto* const same = std::ranges::find(groups, group.get_origin(), &MarkGroup::get_origin);
  if (same == groups.end()) return groups.push_back(group);
  same->block_mask |= group.block_mask;
}

void BadBlockMarks::add_marks(const BadBlockMarks& other) {
  for (const auto& [index, groups] : other.chunks_) {
    for (const MarkGroup& group : groups) add_group(group);
  }
}

void BadBlockMarks::erase_marks(ByteRange range) {
  if (chunks_.empty() || range.length == 0) return;
  auto entry = chunks_.lower_bound(range.offset / kChunkSize);
  while (entry != chunks_.end() && entry->first * kChunkSize < range.get_end()) {
    erase_blocks(entry->second, compute_block_mask(entry->first, range));
    entry = entry->second.empty() ? chunks_.erase(entry) : std::next(entry);
  }
}

void BadBlockMarks::erase_blocks(Groups& groups, std::uint64_t block_mask) {
  for (MarkGroup& group : groups) {
    const auto count = counts_.find(Epoch(group.cutover_epoch));
    const int erased_count = std::popcount(group.block_mask & block_mask);
    if (erased_count == 0) continue;
    count->second -= erased_count;
    if (count->second == 0) counts_.erase(count);
    group.block_mask &= ~block_mask;
  }
  const auto is_empty = [](const MarkGroup& group) { return group.block_mask == 0; };
  groups.erase(std::remove_if(groups.begin(), groups.end(), is_empty), groups.end());
}

std::vector<BadBlock> BadBlockMarks::list_marks(ByteRange range, std::size_t limit) const {
  std::vector<BadBlock> blocks;
  for (auto entry = chunks_.lower_bound(range.offset / kChunkSize);
       entry != chunks_.end() && entry->first * kChunkSize < range.get_end(); ++entry) {
    for (std::uint64_t block = 0; block < kBlocksPerChunk; ++block) {
      const std::uint64_t offset = entry->first * kChunkSize + block * kBlockSize;
      if (blocks.size() == limit) return blocks;
      if (!range.overlaps({offset, kBlockSize})) continue;
      for (const MarkGroup& group : entry->second) {
        if ((group.block_mask >> block & 1U) != 0) blocks.push_back({offset, group.get_origin()});
      }
    }
  }
  return blocks;
}

void BadBlockMarks::encode(std::string& output) const {
  std::vector<MarkGroup> all_groups;
  for (const auto& [index, groups] : chunks_) {
    all_groups.insert(all_groups.end(), groups.begin(), groups.end());
  }
  append_array(output, all_groups);
}

bool BadBlockMarks::decode(Decoder& decoder) {
  std::vector<MarkGroup> all_groups;
  if (!decoder.read_array(all_groups)) return false;
  for (const MarkGroup& group : all_groups) add_group(group);
  return true;
}

}  // namespace bulkhead::storage
