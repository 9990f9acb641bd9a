#include "storage/engine/summary.h"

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

bool SummaryReplayer::replay_summary(std::uint64_t generation, std::string_view summary) {
  Decoder decoder(summary);
  std::vector<std::uint32_t> run_locations;
  if (!decoder.read_array(run_locations)) return false;
  for (std::uint32_t& value : run_locations) value = overlay_.add_run_extent(value);

  for (std::uint64_t run_size = 0; !decoder.is_at_end();) {
    RowIndex index = 0;
    Row row;
    std::uint8_t block_count = 0;
    if (!decoder.read_value(index) || !decoder.read_value(row) ||
        !decoder.read_value(block_count)) {
      return false;
    }
    // A page that was merged later already includes this summary.
    const OverlayPage* page = overlay_.find_page(index / kRowsPerTablePage);
    const bool is_needed = page != nullptr && (page->first_generation <= generation ||
                                               is_bug_injected("replay_merged_entries"));
    if (is_needed) {
      ChangedRows& changed = changed_rows_[index / kRowsPerTablePage];
      changed.mask.set(index % kRowsPerTablePage);
      changed.rows[index % kRowsPerTablePage] = row;
    }
    for (; block_count > 0; --block_count) {
      std::uint8_t block = 0;
      OverlayEntry entry;
      if (!decoder.read_value(block) || !decoder.read_value(entry.checksum)) return false;
      if ((block & kInRunFlag) != 0) {
        if (run_size / kBlocksPerChunk == run_locations.size()) return false;
        entry.location = run_locations[run_size / kBlocksPerChunk] + run_size % kBlocksPerChunk;
        ++run_size;
      }
      if (is_needed) overlay_.set_entry(index, block % kBlocksPerChunk, entry);
    }
  }
  return true;
}

void SummaryReplayer::patch_table_page(std::uint32_t page, TablePage& rows) {
  const auto changed = changed_rows_.extract(page);
  if (!changed) return;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (changed.mapped().mask[i]) rows[i] = changed.mapped().rows[i];
  }
}

}  // namespace bulkhead::storage
