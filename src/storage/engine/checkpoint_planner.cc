#include "storage/engine/checkpoint_planner.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

namespace bulkhead::storage {
namespace {

// See journal/overlay.md and journal/measured-disk-costs.md for these values.
// A page with this many changed blocks is written efficiently in place.
constexpr std::uint64_t kDensePageBlockCount = kRowsPerTablePage * kBlocksPerChunk / 4;
// A burst's writes of up to this many blocks go to runs even if that costs more in the end.
constexpr Cost kMaxAbsorbedBlockCount = 8;
// A further block of a row adds this much less than the row to a summary.
constexpr std::uint64_t kBlocksPerWeight = 8;
// What a light generation merges.
constexpr double kIdleMergeBlockCount = 4096;
// At most this share of uniformly written blocks passes for recently written.
constexpr std::uint64_t kRecentBlockDivisor = 16;

}  // namespace

CheckpointPlanner::CheckpointPlanner(StoreState& state, BackgroundQueue& queue,
                                     std::uint64_t entry_limit)
    : state_(state), overlay_(state.overlay), queue_(queue), entry_limit_(entry_limit) {
  // The cursor was at the oldest page before the restart.
  const auto& pages = overlay_.get_pages();
  const auto oldest = std::ranges::min_element(
      pages, {}, [](const auto& entry) { return entry.second.first_generation; });
  if (oldest != pages.end()) cursor_ = oldest->first;
}

void CheckpointPlanner::start_planning(Generation& generation, std::uint64_t end_batch,
                                       Cost request_cost) {
  step_.generation = &generation;
  step_.end_batch = end_batch;
  step_.plan.request_cost = request_cost;
  const OverlayBudget budget(state_, generation, entry_limit_);
  const std::uint64_t extent_count =
      overlay_.get_extent_count() + overlay_.get_retired_extent_count();
  count_changes();
  select_merges(budget);
  set_run_limits(budget);
  state_.table.lend_spare_extents(extent_count + estimate_growth().summary_extent_count +
                                  round_up(step_.run_block_limit, kBlocksPerChunk) /
                                      kBlocksPerChunk);
}

void CheckpointPlanner::select_merges(const OverlayBudget& budget) {
  merge_credit_ += step_.generation->is_light ? kIdleMergeBlockCount
                                              : budget.compute_merge_quota(estimate_growth());
  const std::uint64_t page_quota = budget.compute_page_quota(estimate_growth());
  while ((merge_credit_ > 0 || step_.merged_overlay_page_count < page_quota) && merge_next_page()) {
  }
  step_.plan.is_urgent = budget.is_exceeded({});
  while (budget.is_exceeded(estimate_growth()) && merge_next_page()) {
  }
  merge_credit_ = std::clamp(merge_credit_, -2 * kIdleMergeBlockCount, 0.0);
  if (budget.is_exceeded(estimate_growth()) || !budget.can_allocate(estimate_growth())) {
    while (!step_.changes.empty()) merge_page(step_.changes.begin()->first);
  }
}

void CheckpointPlanner::set_run_limits(const OverlayBudget& budget) {
  absorbs_burst_ = (absorbs_burst_ || step_.generation->is_light) && !budget.is_half_used();
  if (step_.generation->is_light) return recent_blocks_.set_capacity(0);
  if (step_.changes.empty()) return;
  const Cost request_cost = step_.plan.request_cost;
  const std::uint64_t stored_count = state_.table.get_row_extent_count() * kBlocksPerChunk;
  // A page is merged when it has twice the mean number of blocks.
  const double density = 2 * static_cast<double>(budget.get_block_capacity()) /
                         static_cast<double>(std::max<std::uint64_t>(stored_count, 1));
  const Cost absorbed_count = absorbs_burst_ ? std::min(request_cost, kMaxAbsorbedBlockCount) : 0;
  step_.min_in_place_count = std::max(compute_min_in_place_count(request_cost, density),
                                      static_cast<int>(absorbed_count) + 1);
  // These are likely to be overwritten before a merge moves them.
  step_.min_recent_in_place_count = static_cast<int>(request_cost) + 1;
  recent_blocks_.set_capacity(request_cost == 0 ? 0
                                                : std::min(2 * budget.get_block_capacity(),
                                                           stored_count / kRecentBlockDivisor));
  step_.run_block_limit =
      request_cost == 0
          ? 0
          : std::min({budget.compute_run_block_limit(estimate_growth()), step_.total.block_count,
                      state_.get_geometry().log_area_size / kBlockSize});
}

std::optional<CheckpointPlan> CheckpointPlanner::continue_planning() {
  if (!step_.changes.empty()) {
    if (!write_next_pages()) return std::nullopt;
    write_run();
    write_summary();
    if (!step_.generation->is_light) {
      run_share_ = static_cast<double>(step_.selected_block_count) /
                   static_cast<double>(std::max<std::uint64_t>(step_.total.block_count, 1));
    }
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

// The summary's extents are an upper bound, which includes the list of the run's extents.
OverlayGrowth CheckpointPlanner::estimate_growth() const {
  if (step_.changes.empty()) return {};
  const auto [row_count, block_count] = step_.total;
  return {
      .entry_count = block_count,
      .summary_weight =
          std::max(row_count + subtract_saturating(block_count, row_count) / kBlocksPerWeight,
                   OverlayBudget::kMinSummaryWeight),
      .summary_extent_count = SummaryLocation::compute_extent_count(
          2 * sizeof(ExtentIndex) + row_count * SummaryEncoder::kRowSize +
          block_count * (SummaryEncoder::kBlockEntrySize + 1)),
      .run_block_count = static_cast<std::uint64_t>(run_share_ * static_cast<double>(block_count))};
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
    merge_credit_ -= overlay_page->entry_count + OverlayBudget::kPageOverheadBlockCount;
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
  const std::uint64_t run_mask = select_run_blocks(index, data_mask);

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

std::uint64_t CheckpointPlanner::select_run_blocks(RowIndex index, std::uint64_t data_mask) {
  std::uint64_t run_mask = 0;
  while (data_mask != 0) {
    const int first = std::countr_zero(data_mask);
    const int count = std::countr_one(data_mask >> first);
    const std::uint64_t span_mask = ~0ULL >> (kBlocksPerChunk - count) << first;
    data_mask &= ~span_mask;
    bool is_selected = count < step_.min_in_place_count;
    if (!is_selected && count < step_.min_recent_in_place_count) {
      for (int block = first; block < first + count; ++block)
        is_selected = recent_blocks_.add_block(index, block);  // The last one decides.
    }
    if (is_selected) run_mask |= span_mask;
  }
  step_.selected_block_count += std::popcount(run_mask);
  return run_mask;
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
                           .weight = static_cast<std::uint32_t>(estimate_growth().summary_weight)};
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
