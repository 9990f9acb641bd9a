#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/engine/chunk_table.h"
#include "storage/engine/encoding.h"
#include "storage/engine/manifest_array.h"

namespace bulkhead::storage {

// A block that has changed since its checksum page was written.
struct OverlayEntry {
  static constexpr std::uint32_t kInPlace = ~std::uint32_t{0};

  Checksum checksum = 0;
  // kBlocksPerChunk * (the slot of a run's extent) + (the index in that extent). Slots keep this at
  // 32 bits on a disk of any size.
  std::uint32_t location = kInPlace;
};

// How many of the first `blocks`, which are sorted by disk offset, one request should read.
template <typename Block, typename Projection = std::identity>
std::size_t count_neighbors(std::span<const Block> blocks, std::uint64_t max_gap_block_count,
                            Projection projection = {}) {
  const auto get_offset = [&](std::size_t index) { return std::invoke(projection, blocks[index]); };
  std::size_t count = 1;
  while (count < blocks.size() && get_offset(count) < get_offset(0) + kChunkSize &&
         get_offset(count) <= get_offset(count - 1) + (max_gap_block_count + 1) * kBlockSize) {
    ++count;
  }
  return count;
}

// An entry counts only while its block's bit is set in the row's written_mask.
struct RowEntries {
  std::uint64_t mask = 0;
  absl::InlinedVector<OverlayEntry, 2> entries;  // One for each bit of `mask`, in order.

  [[nodiscard]] std::size_t get_rank(std::uint32_t block) const {
    return std::popcount(mask & ((1ULL << block) - 1));
  }
  [[nodiscard]] const OverlayEntry* find_entry(std::uint32_t block) const {
    return (mask >> block & 1U) == 0 ? nullptr : &entries[get_rank(block)];
  }
};

// A table page whose rows and checksums on the disk are older than the last checkpoint.
struct OverlayPage {
  using Rows = std::array<RowEntries, kRowsPerTablePage>;

  std::uint64_t first_generation = 0;  // Of the oldest summary that the disk's pages lack.
  std::uint32_t entry_count = 0;
  bool is_merging = false;                   // The running checkpoint merges it.
  std::shared_ptr<const TablePage> content;  // As of the checkpoint that last changed it.
  std::unique_ptr<Rows> rows = std::make_unique<Rows>();
};

// Where the changes of one checkpoint are. Each half of the extents holds one copy.
struct SummaryLocation {
  std::uint32_t size = 0;
  Checksum checksum = 0;
  // The work of replaying it, in rows with one block. Before format 5, every block counted fully.
  std::uint32_t weight = 0;
  std::vector<ExtentIndex> extents;

  static std::uint64_t compute_extent_count(std::uint64_t size) {
    return 2 * round_up(size, kChunkSize) / kChunkSize;
  }
};

// The index of what checkpoints have written to summaries and sorted runs instead of the table
// pages, the checksum pages and the rows' extents ("The overlay" in docs/internals/disk-format.md).
//
// An extent that a checkpoint stops using is retired. It is released once that checkpoint is
// durable and the reads that began earlier have finished.
class Overlay {
 public:
  using Pages = absl::btree_map<std::uint32_t, OverlayPage>;

  Overlay(const Geometry& geometry, ChunkTable& table)
      : geometry_(geometry),
        table_(table),
        first_generations_(geometry.get_manifest_layout().overlay_pages_offset,
                           geometry.get_table_page_count() * sizeof(std::uint64_t)) {}

  [[nodiscard]] const Pages& get_pages() const { return pages_; }
  [[nodiscard]] const OverlayPage* find_page(std::uint32_t page) const;
  // Null or empty if the row has no entry.
  [[nodiscard]] const RowEntries* find_row(RowIndex index) const;
  // Requires that `entry` is not in place.
  [[nodiscard]] std::uint64_t get_disk_offset(const OverlayEntry& entry) const;
  // Without the retired extents.
  [[nodiscard]] std::uint64_t get_extent_count() const { return extent_count_; }
  [[nodiscard]] std::uint64_t get_retired_extent_count() const { return retired_extents_.size(); }
  [[nodiscard]] std::uint64_t get_summary_extent_count() const { return summary_extent_count_; }
  // Of the pages that are not merging.
  [[nodiscard]] std::uint64_t get_entry_count() const { return entry_count_; }
  // Of all summaries that a restart would read.
  [[nodiscard]] std::uint64_t get_summary_weight() const { return summary_weight_; }
  [[nodiscard]] const std::map<std::uint64_t, SummaryLocation>& get_summaries() const {
    return summaries_;
  }

  // The pages that must be merged before the oldest eighth of the summaries is freed.
  [[nodiscard]] std::uint64_t count_oldest_pages() const;
  // Since the start. The extents that a read finds are not reused before this has changed.
  [[nodiscard]] std::uint64_t get_checkpoint_count() const { return checkpoint_count_; }

  // A read passes the result of the first to the second, which returns whether the next checkpoint
  // was waiting for it.
  std::size_t begin_read();
  bool end_read(std::size_t epoch);

  // The steps of a checkpoint, in order. A merging page serves reads until finish_checkpoint().
  [[nodiscard]] bool try_release_extents();
  void start_merge(std::uint32_t page);
  void update_page(std::uint32_t page, std::uint64_t generation,
                   std::shared_ptr<const TablePage> content);
  // Returns the location of the extent's first block.
  std::uint32_t add_run_extent(ExtentIndex extent);
  void set_entry(RowIndex index, std::uint32_t block, OverlayEntry entry);
  void add_summary(std::uint64_t generation, SummaryLocation summary);
  [[nodiscard]] ManifestArray& get_array() { return first_generations_; }
  void encode(std::string& output) const;
  void finish_checkpoint();

  // The steps of recovery, which loads the array before load_pages(), calls add_run_extent() and
  // set_entry() after it, and update_page() last. False means that the checkpoint is inconsistent.
  [[nodiscard]] bool decode(Decoder& decoder);
  void load_pages();
  [[nodiscard]] bool claim_extents();

 private:
  struct Slot {
    ExtentIndex extent = kNoExtent;
    std::uint32_t reference_count = 0;
  };

  [[nodiscard]] std::size_t get_read_epoch() const { return checkpoint_count_ % 2; }
  void add_page(std::uint32_t page, std::uint64_t first_generation);
  void release_location(std::uint32_t location);
  void retire_extent(ExtentIndex extent);

  Geometry geometry_;
  ChunkTable& table_;
  Pages pages_;
  ManifestArray first_generations_;  // By page. 0 for one that is merging or not in `pages_`.
  std::vector<std::uint32_t> merging_pages_;
  std::map<std::uint64_t, SummaryLocation> summaries_;  // By generation.
  // How many pages that are not merging have each first_generation.
  std::map<std::uint64_t, std::uint32_t> page_counts_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<std::uint32_t> retired_slots_;
  std::vector<ExtentIndex> retired_extents_;
  std::uint64_t extent_count_ = 0;
  std::uint64_t entry_count_ = 0;
  std::uint64_t summary_extent_count_ = 0;
  std::uint64_t summary_weight_ = 0;
  std::uint64_t checkpoint_count_ = 0;
  std::array<std::uint64_t, 2> read_counts_{};  // By epoch, which each checkpoint switches.
};

}  // namespace bulkhead::storage
