#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "storage/engine/background_queue.h"
#include "storage/engine/overlay_budget.h"
#include "storage/engine/recent_block_filter.h"
#include "storage/engine/store_state.h"
#include "storage/engine/summary.h"

namespace bulkhead::storage {

struct PageMerge {
  std::uint32_t page = 0;  // Of the table.
  std::uint64_t block_count = 0;
};

struct CheckpointPlan {
  std::vector<PageMerge> merges;  // Sorted.
  Cost write_cost = 0;            // Of the writes that the planner has queued.
  Cost request_cost = 0;
  bool is_urgent = false;  // Rows or another shard need extents that the overlay holds.
};

// Divides the table pages into those that a checkpoint merges and those whose changes it adds to
// the overlay, and queues the writes for the latter. Merging needs no space, so it is the fallback
// whenever the overlay has no room.
class CheckpointPlanner {
 public:
  // In a large store, each row costs about a microsecond of cache misses.
  static constexpr std::uint64_t kMaxStepRowCount = 1024;

  CheckpointPlanner(StoreState& state, BackgroundQueue& queue, std::uint64_t entry_limit);

  // Call it after ChunkTable::assign_extents(). Recovery is certain to replay the batches before
  // `end_batch`. `request_cost` is that of a scattered write request.
  void start_planning(Generation& generation, std::uint64_t end_batch, Cost request_cost);
  // Does a bounded amount of work. Call it until it returns the plan.
  std::optional<CheckpointPlan> continue_planning();

 private:
  struct PageChange {
    std::uint64_t row_count = 0;
    std::uint64_t block_count = 0;
  };

  void count_changes();
  void select_merges(const OverlayBudget& budget);
  void set_run_limits(const OverlayBudget& budget);
  [[nodiscard]] OverlayGrowth estimate_growth() const;
  void merge_page(std::uint32_t page);
  // Returns false if all of the overlay's pages are merging already.
  bool merge_next_page();
  // Returns false if pages remain.
  bool write_next_pages();
  void write_run();
  void write_row(RowIndex index, const Row& row);
  std::uint64_t select_run_blocks(RowIndex index, std::uint64_t data_mask);
  std::uint32_t add_to_run(const Buffer& block);
  void write_summary();
  void queue_write(std::uint64_t offset, const Buffer& data);

  StoreState& state_;
  Overlay& overlay_;
  BackgroundQueue& queue_;
  std::uint64_t entry_limit_;
  std::uint32_t cursor_ = 0;  // The next page to merge.
  double merge_credit_ = 0;   // In blocks.
  // From a light generation until the overlay is half full, later idle time may pay for the merges.
  bool absorbs_burst_ = true;
  double run_share_ = 1;  // Of the last generation's blocks, those that were selected for its run.
  RecentBlockFilter recent_blocks_;

  // The state of one checkpoint.
  struct Step {
    Generation* generation = nullptr;
    std::uint64_t end_batch = 0;
    CheckpointPlan plan;
    absl::btree_map<std::uint32_t, PageChange> changes;  // Of the pages that are not merged.
    PageChange total;                                    // Of `changes`.
    std::size_t merged_overlay_page_count = 0;
    std::uint32_t next_page = 0;  // Of `changes`, to be written.
    std::uint64_t run_block_limit = 0;
    // The fewest consecutive blocks that go in place, and the same for recently written ones.
    int min_in_place_count = 0;
    int min_recent_in_place_count = 0;
    std::uint64_t selected_block_count = 0;  // For the run, whether or not it has room.
    std::vector<Buffer> run_blocks;
    std::vector<ExtentIndex> run_extents;
    std::uint32_t run_location = 0;  // Of the last extent.
    std::uint64_t last_write_end = 0;
    SummaryEncoder summary;
  };
  Step step_;
};

}  // namespace bulkhead::storage
