#include "storage/engine/summary.h"

#include <algorithm>
#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

constexpr std::uint8_t kInRunFlag = 0x80;

}  // namespace

void SummaryEncoder::add_row(RowIndex index, const Row& row) {
  append_value(rows_, index);
  append_value(rows_, row);
  block_count_offset_ = rows_.size();
  rows_.push_back(0);
}

void SummaryEncoder::add_block(std::uint32_t block, Checksum checksum, bool is_in_run) {
  ++rows_[block_count_offset_];
  append_value(rows_, static_cast<std::uint8_t>(is_in_run ? block | kInRunFlag : block));
  append_value(rows_, checksum);
}

std::string SummaryEncoder::encode() const {
  std::string output;
  append_array(output, run_extents_);
  return output + rows_;
}

bool SummaryReplayer::add_summary(std::uint64_t generation, Buffer summary) {
  const Decoder decoder(summary.as_string_view());
  cursors_.push_back({generation, std::move(summary), decoder});
  Cursor& cursor = cursors_.back();
  if (!cursor.decoder.read_array(cursor.run_locations)) return false;
  for (std::uint32_t& value : cursor.run_locations) value = overlay_.add_run_extent(value);
  return true;
}

bool SummaryReplayer::patch_table_pages(std::span<TablePage> pages) {
  const std::uint32_t first_page = next_page_;
  std::vector<const OverlayPage*> overlay_pages;
  while (overlay_pages.size() < pages.size()) {
    const OverlayPage* page = overlay_pages.emplace_back(overlay_.find_page(next_page_++));
    if (page == nullptr) continue;
    for (const RowEntries& row : *page->rows) __builtin_prefetch(&row, /*rw=*/1, /*locality=*/2);
  }
  for (Cursor& cursor : cursors_) {
    for (RowIndex index = 0; Decoder(cursor.decoder).read_value(index);) {
      const std::uint32_t page = index / kRowsPerTablePage;
      if (page >= next_page_) break;
      if (page < first_page ||
          !replay_row(cursor, pages[page - first_page], overlay_pages[page - first_page])) {
        return false;
      }
    }
  }
  return true;
}

bool SummaryReplayer::replay_row(Cursor& cursor, TablePage& rows, const OverlayPage* page) {
  Decoder& decoder = cursor.decoder;
  RowIndex index = 0;
  Row row;
  std::uint8_t block_count = 0;
  if (!decoder.read_value(index) || !decoder.read_value(row) || !decoder.read_value(block_count)) {
    return false;
  }
  // A page that was merged later already includes this summary.
  const bool is_needed = page != nullptr && (page->first_generation <= cursor.generation ||
                                             is_bug_injected("replay_merged_entries"));
  if (is_needed) rows[index % kRowsPerTablePage] = row;
  for (; block_count > 0; --block_count) {
    std::uint8_t block = 0;
    OverlayEntry entry;
    if (!decoder.read_value(block) || !decoder.read_value(entry.checksum)) return false;
    if ((block & kInRunFlag) != 0) {
      const std::uint64_t position = cursor.run_size++;
      if (position / kBlocksPerChunk == cursor.run_locations.size()) return false;
      entry.location =
          cursor.run_locations[position / kBlocksPerChunk] + position % kBlocksPerChunk;
    }
    if (is_needed) overlay_.set_entry(index, block % kBlocksPerChunk, entry);
  }
  return true;
}

bool SummaryReplayer::finish_replay() {
  return std::ranges::all_of(std::exchange(cursors_, {}),
                             [](const Cursor& cursor) { return cursor.decoder.is_at_end(); });
}

}  // namespace bulkhead::storage
