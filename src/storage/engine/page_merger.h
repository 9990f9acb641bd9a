#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/callback_scope.h"
#include "io/runtime.h"
#include "storage/engine/background_queue.h"
#include "storage/engine/checkpoint_planner.h"
#include "storage/engine/checksum_cache.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Brings table pages up to date on the disk: it moves their blocks from the runs and the generation
// to the rows' extents, and writes the checksum pages and the table page to their unused slots.
// It works on a window of pages at a time, so that neighbors in a run share a read.
class PageMerger {
 public:
  // `on_loaded` runs when a step that is no operation of `queue` has finished.
  PageMerger(Runtime& runtime, StoreState& state, ChecksumCache& checksums, BackgroundQueue& queue,
             Callback on_loaded);

  // Returns the progress that the merges will add to the queue.
  Cost start_merges(const Generation& generation, const CheckpointPlan& plan);
  // Queues more operations, and returns false if there are none for now. Call it when the queue
  // has run empty. Recovery is certain to replay the batches before `end_batch`.
  bool queue_operations(std::uint64_t end_batch);
  [[nodiscard]] bool is_finished() const {
    return merges_.empty() && rows_.empty() && page_writes_.empty() && pending_count_ == 0;
  }

 private:
  struct Block {
    std::uint32_t index = 0;  // In the chunk.
    Checksum checksum = 0;
    Buffer data;  // Empty if nothing is to be written.
  };
  struct MergedRow {
    RowIndex index = 0;
    std::uint64_t extent_offset = 0;
    std::uint64_t kept_mask = 0;  // The blocks whose content in the extent is still needed.
    std::vector<Block> blocks;    // Sorted.
    std::array<Checksum, kBlocksPerChunk> checksums{};
  };
  struct Source {
    std::uint64_t disk_offset = 0;
    Block* block = nullptr;
  };
  struct PageWrite {
    std::uint64_t offset = 0;
    Buffer data;
  };

  void load_window(std::uint64_t end_batch);
  void add_page(std::uint32_t page, std::uint64_t end_batch);
  void add_row(RowIndex index, const Row& row, const RowEntries& entries, std::uint64_t end_batch);
  void load_checksum_pages();
  void replace_checksum_page(std::size_t first_row, std::size_t end_row, ChecksumPage page);
  void read_sources(std::span<const Source> sources, int attempt);
  void write_row(MergedRow row);
  void write_blocks(const MergedRow& row);
  void rewrite_span(const MergedRow& row, const Status& status, const Buffer& span);

  Runtime& runtime_;
  StoreState& state_;
  ChecksumCache& checksums_;
  BackgroundQueue& queue_;
  Callback on_loaded_;

  const Generation* generation_ = nullptr;
  Cost request_cost_ = 0;
  std::deque<PageMerge> merges_;  // Those after the window.
  // The window.
  std::deque<MergedRow> rows_;
  std::vector<Source> sources_;
  std::vector<PageWrite> page_writes_;
  std::size_t next_checksum_row_ = 0;  // The checksum pages of earlier rows are requested.
  std::size_t checksum_load_count_ = 0;
  std::size_t pending_count_ = 0;  // Of the reads that precede the window's writes.
  Cost unassigned_progress_ = 0;
  CallbackScope callbacks_;
};

}  // namespace bulkhead::storage
