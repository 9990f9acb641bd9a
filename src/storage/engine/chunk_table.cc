#include "storage/engine/chunk_table.h"

#include <algorithm>
#include <utility>

#include "common/saturating.h"

namespace bulkhead::storage {
namespace {

// Calls `function(index, sealed_row)` for each row that the sealed `generation` has changed.
template <typename Function>
void visit_changed_rows(const Generation& generation, const Function& function) {
  for (const auto& [page_index, page] : generation.table_pages) {
    const TablePage& rows = *page.content;
    page.visit_rows(page_index,
                    [&](RowIndex index) { function(index, rows[index % kRowsPerTablePage]); });
  }
}

// A mutation is at most kMaxIoSize long, and may be unaligned.
constexpr std::uint64_t kMaxRowsPerMutation = kMaxIoSize / kChunkSize + 1;

}  // namespace

ChunkTable::ChunkTable(const Geometry& geometry, std::uint64_t first_generation,
                       std::uint64_t shard_count)
    : spare_extent_count_(geometry.spare_extent_count / shard_count),
      filled_row_limit_(
          std::max(geometry.get_row_count() / shard_count / 64,
                   std::clamp<std::uint64_t>(geometry.get_row_count() / shard_count / 4, 4, 64))),
      row_limit_(geometry.get_row_count()),
      row_target_(row_limit_),
      rows_(geometry.get_row_count()),
      extents_(geometry.get_extent_count()) {
  generations_.emplace_back().number = first_generation;
}

BlockLocation ChunkTable::locate_block(RowIndex index, std::uint32_t block) const {
  BlockLocation location{.extent = get_row(index).extent};
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    const auto entry = generation->chunks.find(index);
    if (entry == generation->chunks.end()) continue;
    const DirtyChunk& chunk = entry->second;
    if (location.dirty_block == nullptr) location.dirty_block = chunk.find_block(block);
    if (chunk.is_relocated) {
      location.extent = chunk.extent;
      break;
    }
  }
  return location;
}

bool ChunkTable::load_page(const TablePage& page) {
  auto index = static_cast<RowIndex>(pages_.size() * kRowsPerTablePage);
  pages_.push_back(std::make_shared<TablePage>(page));
  for (const Row& row : page) {
    const bool is_valid =
        row.is_free()
            ? row.extent == kNoExtent
            : rows_.claim(index) &&
                  (row.extent == kNoExtent ? row.written_mask == 0 : extents_.claim(row.extent));
    if (!is_valid) return false;
    if (row.extent != kNoExtent) ++row_extent_count_;
    ++index;
  }
  assigned_extent_count_ = row_extent_count_;
  return true;
}

// The last checkpoint left this much room beside its overlay; see compute_reserved_extent_count().
std::uint64_t ChunkTable::compute_min_row_limit(std::uint64_t overlay_extent_count) const {
  std::uint64_t count = get_used_row_count();
  for (const Generation& generation : generations_)
    count = std::max(count, generation.peak_row_count);
  if (overlay_extent_count <= lent_extent_count_) return count;
  return std::max(count, count_needed_row_extents(generations_.front()) + overlay_extent_count -
                             lent_extent_count_);
}

// A log of format 2 may exceed the limit.
std::uint64_t ChunkTable::count_needed_row_extents(const Generation& next) const {
  return assigned_extent_count_ +
         std::max(next.filled_row_count, filled_row_limit_ + kMaxRowsPerMutation);
}

RowIndex ChunkTable::create_row(std::uint64_t layer_id, std::uint32_t chunk_index, bool inherits) {
  const RowIndex index = rows_.allocate();
  for (Generation& generation : generations_) generation.abandoned_rows.erase(index);
  if (index / kRowsPerTablePage == pages_.size()) pages_.push_back(std::make_shared<TablePage>());
  Row& row = modify_row(index);
  row = {
      .layer_id = layer_id, .chunk_index = chunk_index, .inherits = inherits, .extent = row.extent};
  relocate_chunk(index, kNoExtent);
  return index;
}

void ChunkTable::free_row(RowIndex index) {
  Row& row = modify_row(index);
  row = {.extent = row.extent};
  rows_.release(index);
  if (abandonment_ != Abandonment::kNever)
    get_open_generation().abandoned_rows[index] = abandonment_;
}

void ChunkTable::set_version(RowIndex index, Sequence version) {
  modify_row(index).version = version;
}

void ChunkTable::set_block(RowIndex index, DirtyBlock block) {
  auto& blocks = get_open_generation().chunks[index].blocks;
  auto* position = std::ranges::lower_bound(blocks, block.index, {}, &DirtyBlock::index);
  const bool is_dirty = position != blocks.end() && position->index == block.index;
  fill_row(index, is_dirty ? 0 : 1).written_mask |= 1ULL << block.index;
  if (is_dirty) {
    block.first_batch = std::min(block.first_batch, position->first_batch);
    *position = std::move(block);
  } else {
    blocks.insert(position, std::move(block));
  }
}

void ChunkTable::set_extent(RowIndex index, ExtentIndex extent,
                            std::span<const Checksum> checksums) {
  Row& row = fill_row(index, kBlocksPerChunk);
  row.written_mask = 0;
  DirtyChunk& chunk = relocate_chunk(index, extent);
  chunk.blocks.reserve(checksums.size());
  for (std::uint32_t block = 0; block < checksums.size(); ++block) {
    if (checksums[block] == kZeroBlock) continue;
    row.written_mask |= 1ULL << block;
    chunk.blocks.push_back({.index = block, .checksum = checksums[block]});
  }
}

std::uint64_t ChunkTable::count_held_spare_extents() const {
  std::uint64_t held_count = reserved_extent_count_;
  for (const Generation& generation : generations_) held_count += generation.direct_extent_count;
  return held_count;
}

bool ChunkTable::has_free_spare_extent() const {
  return count_held_spare_extents() < get_spare_extent_count() && !extents_.is_full();
}

std::uint64_t ChunkTable::compute_reserved_extent_count() const {
  return count_needed_row_extents(generations_[1]) - assigned_extent_count_;
}

std::uint64_t ChunkTable::compute_lendable_extent_count() const {
  return std::min(get_overlay_share(), spare_extent_count_ - count_held_spare_extents());
}

void ChunkTable::lend_spare_extents(std::uint64_t overlay_extent_count) {
  const std::uint64_t unused_count =
      subtract_saturating(row_target_, count_needed_row_extents(generations_[1]));
  lent_extent_count_ = std::clamp(subtract_saturating(overlay_extent_count, unused_count),
                                  lent_extent_count_, compute_lendable_extent_count());
}

void ChunkTable::reclaim_lent_extents(std::uint64_t overlay_extent_count) {
  const std::uint64_t unused_count =
      subtract_saturating(row_target_, count_needed_row_extents(generations_.front()));
  lent_extent_count_ =
      std::min(lent_extent_count_, subtract_saturating(overlay_extent_count, unused_count));
}

ExtentIndex ChunkTable::allocate_direct_extent() {
  if (!has_free_spare_extent()) return kNoExtent;
  ++get_open_generation().direct_extent_count;
  return extents_.allocate();
}

ExtentIndex ChunkTable::reserve_extent() {
  if (!has_free_spare_extent()) return kNoExtent;
  ++reserved_extent_count_;
  return extents_.allocate();
}

void ChunkTable::adopt_reserved_extent() {
  --reserved_extent_count_;
  ++get_open_generation().direct_extent_count;
}

void ChunkTable::release_reserved_extent(ExtentIndex extent) {
  --reserved_extent_count_;
  extents_.release(extent);
}

ExtentIndex ChunkTable::reserve_idle_extent() {
  const std::optional<ExtentIndex> extent = extents_.find_idle_extent();
  if (!extent || !has_free_spare_extent()) return kNoExtent;
  BULKHEAD_CHECK(extents_.claim(*extent), "idle extent {} is in use", *extent);
  ++reserved_extent_count_;
  return *extent;
}

void ChunkTable::release_discarded_extent(ExtentIndex extent) {
  --reserved_extent_count_;
  extents_.release_discarded(extent);
}

std::vector<ExtentIndex> ChunkTable::list_abandoned_extents(RowIndex& cursor, std::size_t limit,
                                                            Abandonment minimum) const {
  std::vector<ExtentIndex> extents;
  // Rows without an extent count too, which bounds the work.
  for (std::size_t count = 0; count < limit; ++count) {
    std::optional<std::pair<RowIndex, Abandonment>> next;
    for (const Generation& generation : generations_) {
      const auto row = generation.abandoned_rows.lower_bound(cursor);
      if (row != generation.abandoned_rows.end() && (!next || row->first < next->first))
        next = *row;
    }
    cursor = next ? next->first + 1 : 0;
    if (!next) break;
    const ExtentIndex extent = locate_block(next->first, 0).extent;
    if (extent != kNoExtent && next->second >= minimum) extents.push_back(extent);
  }
  return extents;
}

bool ChunkTable::claim_direct_extent(ExtentIndex extent) {
  if (!has_free_spare_extent()) return false;
  ++get_open_generation().direct_extent_count;
  return extents_.claim(extent);
}

void ChunkTable::seal_generation(EncodedCatalog catalog, std::uint64_t last_batch) {
  Generation& sealed = get_open_generation();
  sealed.catalog = std::move(catalog);
  sealed.last_batch = last_batch;
  for (auto& [index, page] : sealed.table_pages) page.content = pages_[index];
  generations_.emplace_back().number = sealed.number + 1;
}

void ChunkTable::release_extents() {
  Generation& generation = get_oldest_generation();
  for (const ExtentIndex extent : std::exchange(generation.superseded_extents, {})) {
    extents_.release(extent);
  }
  // The iteration order has no effect: each step changes only its own row.
  for (auto& [index, chunk] : generation.chunks) {
    if (std::exchange(chunk.is_relocated, false)) replace_extent(access_row(index), chunk.extent);
  }
  visit_changed_rows(generation, [this](RowIndex index, const Row& sealed_row) {
    if (sealed_row.written_mask == 0) replace_extent(access_row(index), kNoExtent);
  });
  generation.direct_extent_count = 0;
}

void ChunkTable::assign_extents() {
  visit_changed_rows(get_oldest_generation(), [this](RowIndex index, const Row& sealed_row) {
    Row& row = access_row(index);
    if (sealed_row.written_mask != 0 && row.extent == kNoExtent) {
      replace_extent(row, extents_.allocate());
    }
  });
  assigned_extent_count_ = row_extent_count_;
}

bool ChunkTable::needs_write(RowIndex index, const DirtyBlock& block,
                             std::uint64_t end_batch) const {
  if (block.data.empty()) return false;
  return std::none_of(generations_.begin() + 1, generations_.end(), [&](const Generation& later) {
    const auto entry = later.chunks.find(index);
    const DirtyBlock* found =
        entry == later.chunks.end() ? nullptr : entry->second.find_block(block.index);
    return found != nullptr && found->first_batch < end_batch;
  });
}

Row& ChunkTable::modify_row(RowIndex index) {
  const std::uint32_t offset = index % kRowsPerTablePage;
  Generation& generation = get_open_generation();
  ChangedPage& changed = generation.table_pages[index / kRowsPerTablePage];
  if (!changed.has_row(offset)) ++generation.changed_row_count;
  changed.row_mask[offset / 64] |= 1ULL << offset % 64;
  std::shared_ptr<TablePage>& page = pages_[index / kRowsPerTablePage];
  if (page.use_count() > 1) page = std::make_shared<TablePage>(*page);
  return access_row(index);
}

Row& ChunkTable::fill_row(RowIndex index, std::uint32_t block_count) {
  Row& row = modify_row(index);
  Generation& generation = get_open_generation();
  if (row.written_mask == 0) ++generation.filled_row_count;
  generation.stored_block_count += block_count;
  generation.table_pages[index / kRowsPerTablePage].stored_block_count += block_count;
  return row;
}

DirtyChunk& ChunkTable::relocate_chunk(RowIndex index, ExtentIndex extent) {
  Generation& generation = get_open_generation();
  DirtyChunk& chunk = generation.chunks[index];
  if (chunk.extent != kNoExtent) generation.superseded_extents.push_back(chunk.extent);
  chunk = {.is_relocated = true, .extent = extent};
  return chunk;
}

void ChunkTable::replace_extent(Row& row, ExtentIndex extent) {
  if (row.extent != kNoExtent) {
    extents_.release(row.extent);
    --row_extent_count_;
  }
  if (extent != kNoExtent) ++row_extent_count_;
  row.extent = extent;
}

}  // namespace bulkhead::storage
