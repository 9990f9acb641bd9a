#pragma once

#include <cstdint>

#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// What a checkpoint adds to the overlay.
struct OverlayGrowth {
  std::uint64_t entry_count = 0;
  std::uint64_t summary_weight = 0;  // See SummaryLocation.
  std::uint64_t summary_extent_count = 0;
  std::uint64_t run_block_count = 0;
};

// How large the overlay may be during one checkpoint, and how much must be merged to keep it so.
// Construct it after ChunkTable::assign_extents(). Its methods see later merges.
class OverlayBudget {
 public:
  // Writing a page's metadata costs as much as merging this many blocks.
  static constexpr double kPageOverheadBlockCount = 32;
  // A summary has at least this weight, which bounds the number of summaries.
  static constexpr std::uint64_t kMinSummaryWeight = 1024;

  OverlayBudget(const StoreState& state, const Generation& generation, std::uint64_t entry_limit);

  // In entries. It is proportional to `growth`, so that merging slows all writes by one factor.
  [[nodiscard]] double compute_merge_quota(const OverlayGrowth& growth) const;
  // The pages to merge besides, so that summaries are freed before they reach a limit. At first,
  // all pages need the oldest summary, and merging them at once would stall writes.
  [[nodiscard]] std::uint64_t compute_page_quota(const OverlayGrowth& summary) const;
  // Merging can end the first condition. The second is about extents that are free now.
  [[nodiscard]] bool is_exceeded(const OverlayGrowth& summary) const;
  [[nodiscard]] bool can_allocate(const OverlayGrowth& summary) const {
    return summary.summary_extent_count <= free_extent_count_;
  }
  [[nodiscard]] std::uint64_t compute_run_block_limit(const OverlayGrowth& summary) const;
  [[nodiscard]] bool is_half_used() const;
  // The blocks in the runs of a full overlay.
  [[nodiscard]] std::uint64_t get_block_capacity() const;

 private:
  const Overlay& overlay_;
  std::uint64_t entry_limit_;
  std::uint64_t free_extent_count_;    // What the checkpoint can allocate.
  std::uint64_t max_extent_count_;     // What the overlay may hold after it.
  std::uint64_t target_extent_count_;  // What runs may fill it to.
  std::uint64_t target_entry_count_;
  std::uint64_t target_weight_;
};

}  // namespace bulkhead::storage
