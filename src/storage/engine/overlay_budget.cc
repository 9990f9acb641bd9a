#include "storage/engine/overlay_budget.h"

#include <algorithm>

#include "common/injected_bug.h"
#include "common/saturating.h"

namespace bulkhead::storage {
namespace {

// Merging starts at this share of a target, and is twice as fast as the writes at the target.
constexpr double kMergeStartFullness = 0.85;
constexpr double kMaxMergeRate = 3;
constexpr std::uint64_t kMinWeightTarget = 16 * OverlayBudget::kMinSummaryWeight;

// The units to merge for each added one, when `count` of `target` are in use.
double compute_merge_rate(std::uint64_t count, std::uint64_t target) {
  const double fullness =
      static_cast<double>(count) / static_cast<double>(std::max<std::uint64_t>(target, 1));
  return std::clamp(2 * (fullness - kMergeStartFullness) / (1 - kMergeStartFullness), 0.0,
                    kMaxMergeRate);
}

// The share of the overlay to merge when `added_count` units join `count`.
double compute_merged_share(std::uint64_t count, std::uint64_t added_count, std::uint64_t target) {
  return compute_merge_rate(count, target) * static_cast<double>(added_count) /
         static_cast<double>(std::max<std::uint64_t>(count, 1));
}

}  // namespace

OverlayBudget::OverlayBudget(const StoreState& state, const Generation& generation,
                             std::uint64_t entry_limit)
    : overlay_(state.overlay), entry_limit_(entry_limit) {
  const ChunkTable& table = state.table;
  const std::uint64_t stored_count = table.get_row_extent_count();
  const std::uint64_t unused_count = subtract_saturating(table.get_row_limit(), stored_count);
  // Another shard of the pool is waiting for these.
  const std::uint64_t excess_count = table.get_row_limit() - table.get_row_target();
  const std::uint64_t borrowed_count =
      subtract_saturating(unused_count, table.compute_reserved_extent_count() + excess_count);
  const std::uint64_t unprovisioned_count =
      subtract_saturating(state.catalog.get_free_bytes() / kChunkSize, excess_count);
  // Whole chunks gain more from the spare extents than from a summary.
  const bool leaves_spare_extents =
      overlay_.get_pages().empty() &&
      generation.stored_block_count > generation.changed_row_count * kBlocksPerChunk / 2;
  const std::uint64_t spare_count =
      leaves_spare_extents ? 0 : table.compute_lendable_extent_count();
  free_extent_count_ =
      subtract_saturating(unused_count + spare_count,
                          overlay_.get_extent_count() + overlay_.get_retired_extent_count());
  max_extent_count_ = borrowed_count + spare_count;

  // A merged run's extents are free only after the checkpoint that adds the next one.
  const std::uint64_t run_extent_count = state.get_geometry().log_area_size / kChunkSize;
  const std::uint64_t usable_count = borrowed_count + table.get_overlay_share();
  const std::uint64_t slack_count =
      std::max(usable_count / 32, std::min(run_extent_count, usable_count / 8));
  // Little of the provisioned space is borrowed, because returning it quickly slows writes.
  target_extent_count_ =
      std::min({usable_count - slack_count,
                table.get_overlay_share() + std::max(unprovisioned_count, borrowed_count / 4),
                std::max(stored_count / 2, 4 * run_extent_count)});
  target_entry_count_ = entry_limit - entry_limit / 8;
  target_weight_ = std::min(target_entry_count_,
                            std::max(stored_count * kBlocksPerChunk * 5 / 4, kMinWeightTarget));
}

double OverlayBudget::compute_merge_quota(const OverlayGrowth& growth) const {
  const double size = static_cast<double>(overlay_.get_entry_count()) +
                      kPageOverheadBlockCount * static_cast<double>(overlay_.get_pages().size());
  const double extent_share =
      compute_merged_share(overlay_.get_extent_count() * kBlocksPerChunk,
                           growth.summary_extent_count * kBlocksPerChunk + growth.run_block_count,
                           target_extent_count_ * kBlocksPerChunk);
  const double weight_share =
      compute_merged_share(overlay_.get_summary_weight(), growth.summary_weight, target_weight_);
  const double entry_share =
      compute_merged_share(overlay_.get_entry_count(), growth.entry_count, target_entry_count_);
  return std::max({extent_share, weight_share, entry_share}) * size;
}

std::uint64_t OverlayBudget::compute_page_quota(const OverlayGrowth& summary) const {
  if (is_bug_injected("merge_without_deadline")) return 0;
  const std::uint64_t oldest_count = overlay_.count_oldest_pages();
  const auto compute_quota = [&](std::uint64_t count, std::uint64_t added_count,
                                 std::uint64_t limit) -> std::uint64_t {
    const std::uint64_t room =
        std::max({subtract_saturating(limit - limit / 32, count), added_count, std::uint64_t{1}});
    // It waits until the pages must be merged twice as fast as in the steady state.
    if (oldest_count * count < 2 * overlay_.get_pages().size() * room) return 0;
    return round_up(oldest_count * added_count, room) / room;
  };
  return std::max(
      compute_quota(overlay_.get_summary_weight(), summary.summary_weight, entry_limit_),
      compute_quota(overlay_.get_summary_extent_count(), summary.summary_extent_count,
                    max_extent_count_));
}

bool OverlayBudget::is_exceeded(const OverlayGrowth& summary) const {
  return overlay_.get_extent_count() + summary.summary_extent_count > max_extent_count_ ||
         overlay_.get_summary_weight() + summary.summary_weight > entry_limit_ ||
         overlay_.get_entry_count() + summary.entry_count > entry_limit_;
}

std::uint64_t OverlayBudget::compute_run_block_limit(const OverlayGrowth& summary) const {
  const std::uint64_t room =
      std::min(subtract_saturating(std::min(target_extent_count_, max_extent_count_),
                                   overlay_.get_extent_count()),
               free_extent_count_);
  return subtract_saturating(room, summary.summary_extent_count) * kBlocksPerChunk;
}

bool OverlayBudget::is_half_used() const {
  return overlay_.get_extent_count() > target_extent_count_ / 2 ||
         overlay_.get_summary_weight() > target_weight_ / 2;
}

// Half of the summaries' entries are merged already.
std::uint64_t OverlayBudget::get_block_capacity() const {
  return std::min(target_extent_count_ * kBlocksPerChunk, target_weight_ / 2);
}

}  // namespace bulkhead::storage
