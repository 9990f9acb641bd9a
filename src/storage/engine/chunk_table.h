#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/work_counter.h"
#include "storage/engine/block_arena.h"
#include "storage/engine/extent_allocator.h"
#include "storage/engine/format.h"
#include "storage/engine/index_allocator.h"

namespace bulkhead::storage {

using TablePage = std::array<Row, kRowsPerTablePage>;

inline constexpr std::uint64_t kNoBatch = ~std::uint64_t{0};

struct DirtyBlock {
  std::uint32_t index = 0;  // In the chunk.
  Checksum checksum = 0;
  Buffer data;  // Empty for an error marker and for a block that was written directly.
  // The first batch of the generation that logs the block, if one does.
  std::uint64_t first_batch = kNoBatch;
};

struct DirtyChunk {
  // Whether the chunk has left its previous extent for `extent`. If that is kNoExtent, the
  // checkpoint allocates one.
  bool is_relocated = false;
  ExtentIndex extent = kNoExtent;
  absl::InlinedVector<DirtyBlock, 1> blocks;  // Sorted by index.

  [[nodiscard]] const DirtyBlock* find_block(std::uint32_t index) const {
    const auto* found = std::ranges::lower_bound(blocks, index, {}, &DirtyBlock::index);
    return found != blocks.end() && found->index == index ? found : nullptr;
  }
};

struct ChangedPage {
  std::array<std::uint64_t, kRowsPerTablePage / 64> row_mask{};
  // Set by sealing, and shared with the table until that changes the page again. Only the table
  // knows the extents.
  std::shared_ptr<const TablePage> content;
  std::uint32_t stored_block_count = 0;  // At least the number of dirty blocks.
  bool needs_rewrite = false;            // A summary does not suffice.

  [[nodiscard]] bool has_row(std::uint32_t offset) const {
    return (row_mask[offset / 64] >> offset % 64 & 1U) != 0;
  }
  // Calls `function(row_index)` for each changed row, in order. `page` is this page's index.
  template <typename Function>
  void visit_rows(std::uint32_t page, const Function& function) const {
    for (std::uint32_t word = 0; word < row_mask.size(); ++word) {
      for (std::uint64_t mask = row_mask[word]; mask != 0; mask &= mask - 1) {
        function(page * kRowsPerTablePage + word * 64 + std::countr_zero(mask));
      }
    }
  }
};

// The catalog's parts of a manifest. The page directories follow the first, and end the
// manifest of format 2.
struct EncodedCatalog {
  std::string head;
  std::string tail;
  std::string lineages;  // These follow the overlay.

  bool operator==(const EncodedCatalog&) const = default;
};

// Whether the data of a freed row may be lost before that is durable.
enum class Abandonment : std::uint8_t {
  kNever,
  kOnceRecorded,  // Once the superblock names its lineage.
  kImmediately,
};

// The mutations of one log area, which one checkpoint writes to their final locations.
struct Generation {
  std::uint64_t number = 0;
  BlockArena arena;
  absl::flat_hash_map<RowIndex, DirtyChunk> chunks;
  absl::btree_map<std::uint32_t, ChangedPage> table_pages;
  std::vector<ExtentIndex> superseded_extents;
  absl::btree_map<RowIndex, Abandonment> abandoned_rows;
  std::uint64_t direct_extent_count = 0;
  std::uint64_t stored_block_count = 0;  // At least the number of dirty blocks.
  std::uint64_t filled_row_count = 0;    // How often an empty row received data.
  std::uint64_t changed_row_count = 0;
  std::uint64_t peak_row_count = 0;  // In use or committed, before any of its records.
  // The reads that began in this generation. They may use the blocks that it overwrites or frees.
  std::uint64_t active_read_count = 0;

  // It ended for its age and has few blocks, so the disk has time for writing in place and merging.
  bool is_light = false;

  // Set by sealing.
  EncodedCatalog catalog;
  std::uint64_t last_batch = 0;
};

struct BlockLocation {
  const DirtyBlock* dirty_block = nullptr;  // Null if the last checkpoint has the block.
  ExtentIndex extent = kNoExtent;
};

// The rows of all chunks that hold data or were trimmed, the extents, and the generations that
// await a checkpoint.
//
// A row's `extent` is the one as of the current checkpoint, and its other fields are up to date.
// Only checkpoints release extents and allocate them for logged blocks, so a mutation never waits
// for space. A checkpoint always finds enough: it needs at most one extent for each row, and later
// generations and reservations hold at most the spare extents. The overlay borrows extents that no
// row uses, and each checkpoint leaves compute_reserved_extent_count() of those to the next. Beyond
// them it borrows up to half of the spare extents, so it also exists when every row is in use.
class ChunkTable {
 public:
  // The table gets its part of the spare extents of `shard_count` shards.
  ChunkTable(const Geometry& geometry, std::uint64_t first_generation,
             std::uint64_t shard_count = 1);

  [[nodiscard]] const Row& get_row(RowIndex index) const {
    ++work_unit_count;
    return (*pages_[index / kRowsPerTablePage])[index % kRowsPerTablePage];
  }
  // Requires that the block's bit is set in the row's written_mask.
  [[nodiscard]] BlockLocation locate_block(RowIndex index, std::uint32_t block) const;

  // Restores the next page of a checkpoint. Returns false if it uses an invalid extent or row.
  [[nodiscard]] bool load_page(const TablePage& page);

  // The rows that the store's extents suffice for, and the limit that a pool wants it to reach.
  [[nodiscard]] std::uint64_t get_row_limit() const { return row_limit_; }
  [[nodiscard]] std::uint64_t get_row_target() const { return row_target_; }
  void set_row_limit(std::uint64_t limit, std::uint64_t target) {
    row_limit_ = limit;
    row_target_ = target;
  }
  [[nodiscard]] std::uint64_t get_used_row_count() const { return rows_.get_used_count(); }
  // Call it before each record.
  void record_peak(std::uint64_t committed_row_count) {
    std::uint64_t& peak = get_open_generation().peak_row_count;
    peak = std::max({peak, committed_row_count, get_used_row_count()});
  }
  // Covers every state since the last checkpoint. Requires that no checkpoint is running.
  [[nodiscard]] std::uint64_t compute_min_row_limit(std::uint64_t overlay_extent_count) const;
  // Without those that are lent to the overlay.
  [[nodiscard]] std::uint64_t get_spare_extent_count() const {
    return spare_extent_count_ - lent_extent_count_;
  }

  // A generation ends with this many direct writes, well before the spare extents run out.
  [[nodiscard]] std::uint64_t get_direct_extent_limit() const {
    return std::max<std::uint64_t>(get_spare_extent_count() / 4, 1);
  }

  [[nodiscard]] bool has_free_row() const { return !rows_.is_full(); }
  RowIndex create_row(std::uint64_t layer_id, std::uint32_t chunk_index, bool inherits);
  void free_row(RowIndex index);
  // Prepares the row of a trimmed chunk for data.
  void reuse_row(RowIndex index) { relocate_chunk(index, kNoExtent); }
  void set_version(RowIndex index, Sequence version);
  void set_layer(RowIndex index, std::uint64_t layer_id) { modify_row(index).layer_id = layer_id; }
  void set_inherits(RowIndex index, bool inherits) { modify_row(index).inherits = inherits; }
  void clear_blocks(RowIndex index, std::uint64_t mask) { modify_row(index).written_mask &= ~mask; }
  void set_block(RowIndex index, DirtyBlock block);
  // Replaces the whole chunk with the content of a directly written extent.
  void set_extent(RowIndex index, ExtentIndex extent, std::span<const Checksum> checksums);

  // Has the open generation's checkpoint write both copies of the page.
  void request_rewrite(std::uint32_t page) {
    get_open_generation().table_pages[page].needs_rewrite = true;
  }

  // Returns kNoExtent if no extent is available for a direct write.
  ExtentIndex allocate_direct_extent();
  // Like allocate_direct_extent(), but the extent belongs to no generation until the open one
  // adopts it.
  ExtentIndex reserve_extent();
  void adopt_reserved_extent();
  void release_reserved_extent(ExtentIndex extent);
  // For replay. Returns false if `extent` is not available.
  [[nodiscard]] bool claim_direct_extent(ExtentIndex extent);
  [[nodiscard]] bool has_free_spare_extent() const;

  // For the Discarder. The first is like reserve_extent(), for the lowest idle extent.
  ExtentIndex reserve_idle_extent();
  void release_discarded_extent(ExtentIndex extent);
  [[nodiscard]] ExtentAllocator& get_extents() { return extents_; }
  // For the rows that are freed next.
  void set_abandonment(Abandonment abandonment) { abandonment_ = abandonment; }
  // The extents of up to `limit` rows with at least `minimum`, which no checkpoint has released.
  // Advances `cursor` in a cycle.
  std::vector<ExtentIndex> list_abandoned_extents(RowIndex& cursor, std::size_t limit,
                                                  Abandonment minimum) const;

  // The extents that rows have as of the current checkpoint.
  [[nodiscard]] std::uint64_t get_row_extent_count() const { return row_extent_count_; }
  // A generation must end once it has filled this many rows.
  [[nodiscard]] std::uint64_t get_filled_row_limit() const { return filled_row_limit_; }
  // An upper bound on the extents that the checkpoint after the current one adds to rows.
  [[nodiscard]] std::uint64_t compute_reserved_extent_count() const;
  // The spare extents that the overlay can count on, and those that it could have now.
  [[nodiscard]] std::uint64_t get_overlay_share() const { return spare_extent_count_ / 2; }
  [[nodiscard]] std::uint64_t compute_lendable_extent_count() const;
  // Lends spare extents for an overlay of `overlay_extent_count`, as far as possible.
  void lend_spare_extents(std::uint64_t overlay_extent_count);
  // Takes back those that it does not need. Requires that no checkpoint is running, and that the
  // overlay has no retired extents.
  void reclaim_lent_extents(std::uint64_t overlay_extent_count);
  // For recovery, after the replay. That is at least what the last checkpoint needs, because the
  // replayed direct writes were allocated beside it.
  void lend_all_extents() { lent_extent_count_ = compute_lendable_extent_count(); }
  ExtentIndex allocate_overlay_extent() { return extents_.allocate(); }
  [[nodiscard]] bool claim_overlay_extent(ExtentIndex extent) { return extents_.claim(extent); }
  void release_overlay_extent(ExtentIndex extent) { extents_.release(extent); }
  [[nodiscard]] std::shared_ptr<const TablePage> share_page(std::uint32_t page) const {
    return pages_[page];
  }

  [[nodiscard]] Generation& get_open_generation() { return generations_.back(); }
  [[nodiscard]] Generation& get_oldest_generation() { return generations_.front(); }
  [[nodiscard]] std::size_t get_sealed_generation_count() const { return generations_.size() - 1; }
  void seal_generation(EncodedCatalog catalog, std::uint64_t last_batch);

  // The steps of a checkpoint of the oldest generation, which must be sealed and durable in the
  // log. The first is idempotent.
  void release_extents();
  void assign_extents();
  // Whether `block` has data, and no later generation logs it in a batch before `end_batch`.
  [[nodiscard]] bool needs_write(RowIndex index, const DirtyBlock& block,
                                 std::uint64_t end_batch) const;
  [[nodiscard]] Row get_checkpoint_row(const TablePage& page, RowIndex index) const {
    Row row = page[index % kRowsPerTablePage];
    row.extent = get_row(index).extent;
    return row;
  }
  void drop_oldest_generation() { generations_.pop_front(); }

 private:
  Row& access_row(RowIndex index) {
    ++work_unit_count;
    return (*pages_[index / kRowsPerTablePage])[index % kRowsPerTablePage];
  }
  Row& modify_row(RowIndex index);
  // Like modify_row(), before blocks are stored in the row.
  Row& fill_row(RowIndex index, std::uint32_t block_count);
  DirtyChunk& relocate_chunk(RowIndex index, ExtentIndex extent);
  void replace_extent(Row& row, ExtentIndex extent);
  [[nodiscard]] std::uint64_t count_held_spare_extents() const;
  // For the rows of the last checkpoint that has begun, and those that the next one may add.
  [[nodiscard]] std::uint64_t count_needed_row_extents(const Generation& next) const;

  std::uint64_t spare_extent_count_;
  std::uint64_t lent_extent_count_ = 0;
  std::uint64_t filled_row_limit_;
  std::uint64_t row_limit_;
  std::uint64_t row_target_;
  std::uint64_t reserved_extent_count_ = 0;
  std::uint64_t assigned_extent_count_ = 0;  // row_extent_count_ at the last assign_extents().
  std::uint64_t row_extent_count_ = 0;
  std::vector<std::shared_ptr<TablePage>> pages_;
  IndexAllocator rows_;
  ExtentAllocator extents_;
  Abandonment abandonment_ = Abandonment::kImmediately;  // Whatever recovery frees is durable.
  std::deque<Generation> generations_;  // Never empty. All but the last are sealed.
};

}  // namespace bulkhead::storage
