#include "storage/engine/page_merger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "common/injected_bug.h"
#include "storage/engine/error_marker.h"

namespace bulkhead::storage {
namespace {

// A window ends once it has this many blocks, so it holds at most 48 MiB.
constexpr std::uint64_t kWindowBlockCount = 4096;
// A page counts as this many blocks, besides its own.
constexpr std::uint64_t kPageBlockCount = 32;
constexpr std::size_t kMaxChecksumLoadCount = 16;
// A read includes up to this many unneeded blocks to save a request.
constexpr std::uint64_t kMaxReadGap = 8;
// The progress of reading a merged block and of writing it, assuming that some share a request.
constexpr Cost kReadProgress = 1;
constexpr Cost kWriteProgress = 4;
constexpr Cost kBlockProgress = kReadProgress + kWriteProgress;
constexpr Cost kPageProgress = 2 * kNeighborRequestCost;
// The delays before the later attempts to read a block of a run. After the last one, the block
// fails its checksum in the row's extent and is repaired like any other.
constexpr std::array<Duration, 4> kRetryDelays = {Duration::zero(), std::chrono::milliseconds(10),
                                                  std::chrono::milliseconds(100),
                                                  std::chrono::milliseconds(500)};

}  // namespace

PageMerger::PageMerger(Runtime& runtime, StoreState& state, ChecksumCache& checksums,
                       BackgroundQueue& queue, Callback on_loaded)
    : runtime_(runtime),
      state_(state),
      checksums_(checksums),
      queue_(queue),
      on_loaded_(std::move(on_loaded)) {}

Cost PageMerger::start_merges(const Generation& generation, const CheckpointPlan& plan) {
  generation_ = &generation;
  request_cost_ = plan.request_cost;
  merges_.assign(plan.merges.begin(), plan.merges.end());
  Cost cost = 0;
  for (const PageMerge& merge : merges_) {
    cost += static_cast<Cost>(merge.block_count) * kBlockProgress + kPageProgress;
  }
  return cost;
}

bool PageMerger::queue_operations(std::uint64_t end_batch) {
  if (pending_count_ > 0 || is_finished()) return false;
  if (!rows_.empty()) {
    write_row(std::move(rows_.front()));
    rows_.pop_front();
  } else if (!page_writes_.empty()) {
    std::ranges::sort(page_writes_, {}, &PageWrite::offset);
    const Cost progress = unassigned_progress_ / static_cast<Cost>(page_writes_.size());
    for (PageWrite& write : std::exchange(page_writes_, {})) {
      queue_.add_write(write.offset, std::move(write.data), progress);
    }
    sources_ = std::vector<Source>();
  } else {
    load_window(end_batch);
  }
  return true;
}

void PageMerger::load_window(std::uint64_t end_batch) {
  unassigned_progress_ = 0;
  Cost skipped_progress = 0;
  for (std::uint64_t size = 0; size < kWindowBlockCount && !merges_.empty(); merges_.pop_front()) {
    add_page(merges_.front().page, end_batch);
    size += merges_.front().block_count + kPageBlockCount;
    skipped_progress += static_cast<Cost>(merges_.front().block_count) * kBlockProgress;
    unassigned_progress_ += kPageProgress;
  }
  // Blocks that need no read or no write are done at once.
  skipped_progress -= static_cast<Cost>(sources_.size()) * kBlockProgress;
  for (const MergedRow& row : rows_) {
    for (const Block& block : row.blocks)
      skipped_progress -= block.data.empty() ? 0 : kWriteProgress;
  }
  queue_.add_progress(skipped_progress);

  std::ranges::sort(sources_, {}, &Source::disk_offset);
  for (std::span<const Source> rest = sources_; !rest.empty();) {
    const std::size_t count = count_neighbors(rest, kMaxReadGap, &Source::disk_offset);
    read_sources(rest.first(count), 0);
    rest = rest.subspan(count);
  }
  next_checksum_row_ = 0;
  load_checksum_pages();
}

void PageMerger::add_page(std::uint32_t page, std::uint64_t end_batch) {
  const OverlayPage* overlay_page = state_.overlay.find_page(page);
  const auto changed = generation_->table_pages.find(page);
  const TablePage& content =
      changed != generation_->table_pages.end() ? *changed->second.content : *overlay_page->content;
  const RowEntries no_entries;
  TablePage rows;
  for (std::uint32_t i = 0; i < kRowsPerTablePage; ++i) {
    const RowIndex index = page * kRowsPerTablePage + i;
    rows[i] = state_.table.get_checkpoint_row(content, index);
    const RowEntries& entries = overlay_page == nullptr ? no_entries : (*overlay_page->rows)[i];
    if (entries.mask != 0 ||
        (changed != generation_->table_pages.end() && changed->second.has_row(i))) {
      add_row(index, rows[i], entries, end_batch);
    }
  }
  const Buffer data = Buffer::copy_from(view_bytes(rows));
  page_writes_.push_back({state_.table_directory.replace_page(page, data.as_string_view()), data});
  state_.second_copies[state_.table_directory.get_unused_slot_offset(page)] = data;
}

void PageMerger::add_row(RowIndex index, const Row& row, const RowEntries& entries,
                         std::uint64_t end_batch) {
  const auto chunk = generation_->chunks.find(index);
  std::uint64_t dirty_mask = 0;
  if (chunk != generation_->chunks.end()) {
    for (const DirtyBlock& block : chunk->second.blocks) dirty_mask |= 1ULL << block.index;
  }
  std::uint64_t mask = (dirty_mask | entries.mask) & row.written_mask;
  if (mask == 0) return;
  MergedRow& merged = rows_.emplace_back();
  merged.index = index;
  merged.extent_offset = state_.get_geometry().get_extent_offset(row.extent);
  merged.kept_mask = row.written_mask;
  merged.blocks.reserve(std::popcount(mask));  // sources_ points into it.
  for (; mask != 0; mask &= mask - 1) {
    Block& block = merged.blocks.emplace_back();
    block.index = std::countr_zero(mask);
    if ((dirty_mask >> block.index & 1U) != 0) {
      const DirtyBlock& dirty = *chunk->second.find_block(block.index);
      block.checksum = dirty.checksum;
      if (dirty.data.empty()) continue;
      if (state_.table.needs_write(index, dirty, end_batch)) block.data = dirty.data;
    } else {
      const OverlayEntry& entry = *entries.find_entry(block.index);
      block.checksum = entry.checksum;
      if (entry.location == OverlayEntry::kInPlace) continue;
      sources_.push_back({state_.overlay.get_disk_offset(entry), &block});
    }
    merged.kept_mask &= ~(1ULL << block.index);
  }
}

void PageMerger::load_checksum_pages() {
  while (next_checksum_row_ < rows_.size() && checksum_load_count_ < kMaxChecksumLoadCount) {
    const std::size_t first = next_checksum_row_;
    const std::uint32_t page = rows_[first].index / kRowsPerChecksumPage;
    std::size_t end = first + 1;
    while (end < rows_.size() && rows_[end].index / kRowsPerChecksumPage == page) ++end;
    next_checksum_row_ = end;
    if (const ChecksumPage* content = checksums_.find_page(page)) {
      replace_checksum_page(first, end, *content);
      continue;
    }
    ++checksum_load_count_;
    ++pending_count_;
    checksums_.load_page_for_update(page, [this, first, end](const ChecksumPage& content) {
      --checksum_load_count_;
      --pending_count_;
      replace_checksum_page(first, end, content);
      load_checksum_pages();
      on_loaded_();
    });
  }
}

void PageMerger::replace_checksum_page(std::size_t first_row, std::size_t end_row,
                                       ChecksumPage page) {
  for (std::size_t i = first_row; i < end_row; ++i) {
    auto& checksums = page[rows_[i].index % kRowsPerChecksumPage];
    for (const Block& block : rows_[i].blocks) checksums[block.index] = block.checksum;
    rows_[i].checksums = checksums;
  }
  const std::uint32_t page_index = rows_[first_row].index / kRowsPerChecksumPage;
  const std::uint64_t offset = checksums_.replace_page(page_index, page);
  const Buffer data = Buffer::copy_from(view_bytes(page));
  page_writes_.push_back({offset, data});
  state_.second_copies.erase(offset);  // A scrub's repair of the earlier content.
  state_.second_copies[state_.checksum_directory.get_unused_slot_offset(page_index)] = data;
}

void PageMerger::read_sources(std::span<const Source> sources, int attempt) {
  const std::uint64_t offset = sources.front().disk_offset;
  const auto on_read = [this, sources, attempt, offset](const Status& status, const Buffer& data) {
    --pending_count_;
    for (const Source& source : sources) {
      const Buffer block = data.slice(source.disk_offset - offset, kBlockSize);
      if (status.ok() && is_stored_block(block.as_string_view(), source.block->checksum)) {
        // A slice of a read with gaps would keep several times the window in memory.
        const bool is_dense = 2 * sources.size() * kBlockSize > data.size();
        source.block->data = is_dense ? block : Buffer::copy_from(block.as_span());
      } else if (attempt >= (status.ok() ? 1 : std::ssize(kRetryDelays))) {
        spdlog::warn("the block at disk offset {} is {}; it needs repair", source.disk_offset,
                     status.ok() ? "corrupt" : "unreadable");
      } else {
        ++pending_count_;
        runtime_.schedule(kRetryDelays[attempt], callbacks_.wrap([this, &source, attempt] {
          --pending_count_;
          read_sources({&source, 1}, attempt + 1);
          on_loaded_();
        }));
      }
    }
  };
  ++pending_count_;
  queue_.add_read(offset, sources.back().disk_offset + kBlockSize - offset,
                  attempt == 0 ? std::ssize(sources) * kReadProgress : 0, on_read);
}

void PageMerger::write_row(MergedRow row) {
  std::erase_if(row.blocks, [](const Block& block) { return block.data.empty(); });
  std::uint64_t mask = 0;
  for (const Block& block : row.blocks) mask |= 1ULL << block.index;
  if (mask == 0 || !should_rewrite_span(mask, request_cost_)) return write_blocks(row);
  const std::uint64_t offset = row.extent_offset + row.blocks.front().index * kBlockSize;
  const std::uint64_t size = (row.blocks.back().index + 1 - row.blocks.front().index) * kBlockSize;
  queue_.add_read(offset, size, 0,
                  [this, row = std::move(row)](const Status& status, const Buffer& span) {
                    queue_.add_urgently([&] { rewrite_span(row, status, span); });
                  });
}

void PageMerger::write_blocks(const MergedRow& row) {
  for (const Block& block : row.blocks) {
    queue_.add_write(row.extent_offset + block.index * kBlockSize, block.data, kWriteProgress);
  }
}

// A torn write leaves each sector old or new, so it cannot harm a block that it does not change.
// That requires that the block was read correctly.
void PageMerger::rewrite_span(const MergedRow& row, const Status& status, const Buffer& span) {
  if (!status.ok() && !is_bug_injected("rewrite_unverified_span")) return write_blocks(row);
  const std::uint32_t first = row.blocks.front().index;
  for (std::uint32_t index = first; index <= row.blocks.back().index; ++index) {
    if ((row.kept_mask >> index & 1U) != 0 && has_data(row.checksums[index]) &&
        !is_stored_block(span.as_string_view().substr((index - first) * kBlockSize, kBlockSize),
                         row.checksums[index]) &&
        !is_bug_injected("rewrite_unverified_span")) {
      return write_blocks(row);
    }
  }
  for (const Block& block : row.blocks) {
    std::memcpy(span.data() + (block.index - first) * kBlockSize, block.data.data(), kBlockSize);
  }
  queue_.add_write(row.extent_offset + first * kBlockSize, span,
                   std::ssize(row.blocks) * kWriteProgress);
}

}  // namespace bulkhead::storage
