#include "storage/engine/checkpoint_planner.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

namespace bulkhead::storage {
namespace {

// See journal/overlay.md for these values.
// A page with this many changed blocks is written efficiently in place.
constexpr std::uint64_t kDensePageBlockCount = kRowsPerTablePage * kBlocksPerChunk / 4;
// So is a contiguous write of this many blocks.
constexpr int kMinInPlaceBlockCount = 4;
// A large overlay holds enough of each chunk that such writes share their requests in a merge. It
// saves requests at the price of bytes, because bandwidth varies far less between disks.
constexpr std::uint64_t kLargeOverlayDivisor = 5;
constexpr int kLargeOverlayMinInPlaceBlockCount = 32;
constexpr Cost kLargeOverlayRequestCost = 16;
// Merging starts at this share of the overlay's target, and is twice as fast as the writes at the
// target.
constexpr double kMergeStartFullness = 0.85;
constexpr double kMaxMergedBlocksPerBlock = 3;
// What a light generation merges.
constexpr double kIdleMergeBlockCount = 4096;
// Writing a page's metadata costs as much as merging this many blocks.
constexpr double kPageOverheadBlockCount = 32;
// An overlay below this share of the stored blocks merges too few neighbors to save requests.
constexpr std::uint64_t kSparseOverlayDivisor = 32;
// A summary counts as at least this many entries, which bounds the number of summaries.
constexpr std::uint64_t kMinSummaryEntryCount = 1024;
constexpr std::uint64_t kMinEntryTarget = 16 * kMinSummaryEntryCount;

// The blocks to merge for each added one, when `count` of `target` units are in use.
double compute_merge_rate(std::uint64_t count, std::uint64_t target) {
  const double fullness =
      static_cast<double>(count) / static_cast<double>(std::max<std::uint64_t>(target, 1));
  return std::clamp(2 * (fullness - kMergeStartFullness) / (1 - kMergeStartFullness), 0.0,
                    kMaxMergedBlocksPerBlock);
}

// The bits of `mask` that are part of `length` consecutive bits.
std::uint64_t find_long_spans(std::uint64_t mask, int length) {
  std::uint64_t starts = mask;
  for (int i = 1; i < length && starts != 0; ++i) starts &= mask >> i;
  std::uint64_t spans = 0;
  for (int i = 0; i < length && starts != 0; ++i) spans |= starts << i;
  return spans;
}

}  // namespace

CheckpointPlanner::CheckpointPlanner(StoreState& state, BackgroundQueue& queue,
                                     OverlayOptions options)
    : state_(state), overlay_(state.overlay), queue_(queue), options_(options) {
  // The cursor was at the oldest page before the restart.
  const auto& pages = overlay_.get_pages();
  const auto oldest = std::ranges::min_element(
      pages, {}, [](const auto& entry) { return entry.second.first_generation; });
  if (oldest != pages.end()) cursor_ = oldest->first;
}

void CheckpointPlanner::start_planning(Generation& generation, std::uint64_t end_batch) {
  step_.generation = &generation;
  step_.end_batch = end_batch;
  count_changes();
  const Limits limits = compute_limits();
  const bool is_large = options_.writes_runs && compute_block_capacity(limits) >=
                                                    get_stored_block_count() / kLargeOverlayDivisor;
  step_.plan.request_cost = is_large ? kLargeOverlayRequestCost : kRequestCost;
  step_.min_in_place_count = is_large ? kLargeOverlayMinInPlaceBlockCount : kMinInPlaceBlockCount;
  merge_credit_ += generation.is_light ? kIdleMergeBlockCount : compute_merge_quota(limits);
  while (merge_credit_ > 0 && merge_next_page()) {
  }
  while (exceeds_limits(limits) && merge_next_page()) {
  }
  merge_credit_ = std::clamp(merge_credit_, -2 * kIdleMergeBlockCount, 0.0);
  if (exceeds_limits(limits) || compute_summary_extent_count() > limits.free_extent_count) {
    while (!step_.changes.empty()) merge_page(step_.changes.begin()->first);
  }

  if (!step_.changes.empty()) {
    const std::uint64_t room =
        std::min(subtract_saturating(limits.target_extent_count, overlay_.get_extent_count()),
                 limits.free_extent_count);
    if (options_.writes_runs && !generation.is_light) {
      step_.run_block_limit =
          subtract_saturating(room, compute_summary_extent_count()) * kBlocksPerChunk;
    }
    step_.adds_only_rewritten_blocks = is_overlay_sparse(limits);
  }
}

std::optional<CheckpointPlan> CheckpointPlanner::continue_planning() {
  if (!step_.changes.empty()) {
    if (!write_next_pages()) return std::nullopt;
    write_run();
    write_summary();
  }
  std::ranges::sort(step_.plan.merges, {}, &PageMerge::page);
  return std::exchange(step_, {}).plan;
}

void CheckpointPlanner::count_changes() {
  const Generation& generation = *step_.generation;
  for (const auto& [page, changed] : generation.table_pages) {
    PageChange& change = step_.changes[page];
    for (const std::uint64_t mask : changed.row_mask) change.row_count += std::popcount(mask);
    change.block_count = changed.stored_block_count;
    step_.total.row_count += change.row_count;
    step_.total.block_count += change.block_count;
    const OverlayPage* overlay_page = overlay_.find_page(page);
    const bool is_dense = change.block_count >= kDensePageBlockCount;
    // Recovery applies summaries to pages that are on the disk, so a new page is always written.
    if (changed.needs_rewrite ||
        (overlay_page == nullptr ? is_dense || generation.is_light || change.block_count == 0 ||
                                       !state_.table_directory.contains(page)
                                 : is_dense && change.block_count >= overlay_page->entry_count)) {
      merge_page(page);
    }
  }
}

CheckpointPlanner::Limits CheckpointPlanner::compute_limits() const {
  const Geometry& geometry = state_.get_geometry();
  const std::uint64_t stored_count = state_.table.get_row_extent_count();
  const std::uint64_t unused_count =
      subtract_saturating(state_.table.get_row_limit(), stored_count);
  const std::uint64_t max_count =
      subtract_saturating(unused_count, state_.table.compute_reserved_extent_count());
  // Another shard of the pool is waiting for these.
  const std::uint64_t excess_count = state_.table.get_row_limit() - state_.table.get_row_target();
  const std::uint64_t kept_count = subtract_saturating(max_count, excess_count);
  const std::uint64_t unprovisioned_count =
      subtract_saturating(state_.catalog.get_free_bytes() / kChunkSize, excess_count);
  const std::uint64_t min_useful_count = 4 * geometry.log_area_size / kChunkSize;
  return {
      .free_extent_count = subtract_saturating(
          unused_count, overlay_.get_extent_count() + overlay_.get_retired_extent_count()),
      .max_extent_count = kept_count,
      // Little of the provisioned space is borrowed, because returning it quickly slows writes.
      .target_extent_count =
          std::min({kept_count - kept_count / 16, std::max(unprovisioned_count, kept_count / 4),
                    std::max(stored_count / 2, min_useful_count)}),
      .target_entry_count =
          std::min(options_.entry_limit - options_.entry_limit / 8,
                   std::max(stored_count * kBlocksPerChunk * 5 / 4, kMinEntryTarget)),
  };
}

// Proportional to what the generation adds, so that merging slows all writes by the same factor.
double CheckpointPlanner::compute_merge_quota(const Limits& limits) const {
  const std::uint64_t entry_count = compute_summary_entry_count();
  return std::max(
      compute_merge_rate(overlay_.get_extent_count(), limits.target_extent_count) *
          static_cast<double>(std::min(entry_count, compute_added_block_count())),
      compute_merge_rate(overlay_.get_summary_entry_count(), limits.target_entry_count) *
          static_cast<double>(entry_count));
}

// Blocks that are written in place take entries, but no room in a run.
std::uint64_t CheckpointPlanner::compute_added_block_count() const {
  std::uint64_t count = compute_summary_extent_count() * kBlocksPerChunk;
  if (!options_.writes_runs) return count;
  for (const auto& [index, chunk] : step_.generation->chunks) {
    if (!step_.changes.contains(index / kRowsPerTablePage)) continue;
    std::uint64_t mask = 0;
    for (const DirtyBlock& block : chunk.blocks) {
      if (!block.data.empty()) mask |= 1ULL << block.index;
    }
    count += std::popcount(mask & ~find_long_spans(mask, step_.min_in_place_count));
  }
  return count;
}

std::uint64_t CheckpointPlanner::get_stored_block_count() const {
  return state_.table.get_row_extent_count() * kBlocksPerChunk;
}

// Half of the summaries' entries are merged already.
std::uint64_t CheckpointPlanner::compute_block_capacity(const Limits& limits) {
  return std::min(limits.target_extent_count * kBlocksPerChunk, limits.target_entry_count / 2);
}

// A small overlay absorbs bursts. Once it is half full, a block gains from a run only if it is
// written again before its merge.
bool CheckpointPlanner::is_overlay_sparse(const Limits& limits) const {
  return compute_block_capacity(limits) < get_stored_block_count() / kSparseOverlayDivisor &&
         (overlay_.get_extent_count() > limits.target_extent_count / 2 ||
          overlay_.get_summary_entry_count() > limits.target_entry_count / 2);
}

// An upper bound, which includes the list of the run's extents.
std::uint64_t CheckpointPlanner::compute_summary_extent_count() const {
  if (step_.changes.empty()) return 0;
  return SummaryLocation::compute_extent_count(
      2 * sizeof(ExtentIndex) + step_.total.row_count * SummaryEncoder::kRowSize +
      step_.total.block_count * (SummaryEncoder::kBlockEntrySize + 1));
}

std::uint64_t CheckpointPlanner::compute_summary_entry_count() const {
  return step_.changes.empty() ? 0 : std::max(step_.total.row_count, step_.total.block_count);
}

bool CheckpointPlanner::exceeds_limits(const Limits& limits) const {
  return overlay_.get_extent_count() + compute_summary_extent_count() > limits.max_extent_count ||
         overlay_.get_summary_entry_count() + compute_summary_entry_count() > options_.entry_limit;
}

void CheckpointPlanner::merge_page(std::uint32_t page) {
  PageMerge& merge = step_.plan.merges.emplace_back();
  merge.page = page;
  if (const auto change = step_.changes.extract(page)) {
    step_.total.row_count -= change.mapped().row_count;
    step_.total.block_count -= change.mapped().block_count;
    merge.block_count = change.mapped().block_count;
  }
  if (const OverlayPage* overlay_page = overlay_.find_page(page)) {
    merge.block_count += overlay_page->entry_count;
    merge_credit_ -= overlay_page->entry_count + kPageOverheadBlockCount;
    ++step_.merged_overlay_page_count;
    overlay_.start_merge(page);
  }
}

bool CheckpointPlanner::merge_next_page() {
  const Overlay::Pages& pages = overlay_.get_pages();
  if (step_.merged_overlay_page_count == pages.size()) return false;
  auto next = pages.lower_bound(cursor_);
  while (next == pages.end() || next->second.is_merging) {
    next = next == pages.end() ? pages.begin() : std::next(next);
  }
  cursor_ = next->first + 1;
  merge_page(next->first);
  return true;
}

bool CheckpointPlanner::write_next_pages() {
  std::uint64_t row_count = 0;
  for (auto entry = step_.changes.lower_bound(step_.next_page); entry != step_.changes.end();
       ++entry) {
    const std::uint32_t page = step_.next_page = entry->first;
    if (row_count >= kMaxStepRowCount) return false;
    row_count += entry->second.row_count;
    const ChangedPage& changed = step_.generation->table_pages.at(page);
    overlay_.update_page(page, step_.generation->number, changed.content);
    // Replicas that were filled together share their pages, but are read one at a time.
    absl::InlinedVector<std::pair<RowIndex, Row>, kRowsPerTablePage> rows;
    changed.visit_rows(page, [&](RowIndex index) {
      rows.emplace_back(index, state_.table.get_checkpoint_row(*changed.content, index));
    });
    std::ranges::sort(rows, {}, [](const auto& pair) {
      return std::tuple(pair.second.layer_id, std::uint32_t{pair.second.chunk_index}, pair.first);
    });
    for (const auto& [index, row] : rows) write_row(index, row);
  }
  return true;
}

void CheckpointPlanner::write_run() {
  for (std::size_t i = 0; i < step_.run_blocks.size(); ++i) {
    queue_write(state_.get_geometry().get_extent_offset(step_.run_extents[i / kBlocksPerChunk]) +
                    i % kBlocksPerChunk * kBlockSize,
                step_.run_blocks[i]);
  }
}

void CheckpointPlanner::write_row(RowIndex index, const Row& row) {
  step_.summary.add_row(index, row);
  const auto chunk = step_.generation->chunks.find(index);
  if (chunk == step_.generation->chunks.end()) return;
  std::uint64_t data_mask = 0;
  for (const DirtyBlock& block : chunk->second.blocks) {
    if (state_.table.needs_write(index, block, step_.end_batch)) data_mask |= 1ULL << block.index;
  }
  std::uint64_t run_mask = data_mask & ~find_long_spans(data_mask, step_.min_in_place_count);
  if (step_.adds_only_rewritten_blocks) run_mask &= overlay_.find_row(index)->mask;

  for (const DirtyBlock& block : chunk->second.blocks) {
    if ((row.written_mask >> block.index & 1U) == 0) continue;
    OverlayEntry entry{.checksum = block.checksum};
    if ((run_mask >> block.index & 1U) != 0 && step_.run_blocks.size() < step_.run_block_limit) {
      entry.location = add_to_run(block.data);
    } else if ((data_mask >> block.index & 1U) != 0) {
      queue_write(state_.get_geometry().get_extent_offset(row.extent) + block.index * kBlockSize,
                  block.data);
    }
    step_.summary.add_block(block.index, block.checksum, entry.location != OverlayEntry::kInPlace);
    overlay_.set_entry(index, block.index, entry);
  }
}

std::uint32_t CheckpointPlanner::add_to_run(const Buffer& block) {
  const auto index = static_cast<std::uint32_t>(step_.run_blocks.size() % kBlocksPerChunk);
  if (index == 0) {
    const ExtentIndex extent = state_.table.allocate_overlay_extent();
    step_.run_extents.push_back(extent);
    step_.summary.add_run_extent(extent);
    step_.run_location = overlay_.add_run_extent(extent);
  }
  step_.run_blocks.push_back(block);
  return step_.run_location + index;
}

void CheckpointPlanner::write_summary() {
  const std::string encoded = step_.summary.encode();
  SummaryLocation location{.size = static_cast<std::uint32_t>(encoded.size()),
                           .checksum = compute_checksum(encoded),
                           .entry_count = static_cast<std::uint32_t>(
                               std::max(compute_summary_entry_count(), kMinSummaryEntryCount))};
  const Buffer copy = pad_to_blocks(encoded);
  for (int copy_index = 0; copy_index < 2; ++copy_index) {
    for (std::uint64_t offset = 0; offset < copy.size(); offset += kBlockSize) {
      if (offset % kChunkSize == 0) {
        location.extents.push_back(state_.table.allocate_overlay_extent());
      }
      queue_write(
          state_.get_geometry().get_extent_offset(location.extents.back()) + offset % kChunkSize,
          copy.slice(offset, kBlockSize));
    }
  }
  overlay_.add_summary(step_.generation->number, std::move(location));
}

void CheckpointPlanner::queue_write(std::uint64_t offset, const Buffer& data) {
  const Cost cost = offset == step_.last_write_end ? 1 : 1 + step_.plan.request_cost;
  step_.last_write_end = offset + kBlockSize;
  step_.plan.write_cost += cost;
  queue_.add_write(offset, data, cost);
}

}  // namespace bulkhead::storage
