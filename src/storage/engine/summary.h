#pragma once

// A summary lists what one checkpoint has added to the overlay: the extents of its run, and then
// each changed row with its changed blocks. The blocks that are in the run fill it in that order.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/engine/overlay.h"

namespace bulkhead::storage {

class SummaryEncoder {
 public:
  static constexpr std::uint64_t kRowSize = sizeof(RowIndex) + sizeof(Row) + 1;
  static constexpr std::uint64_t kBlockEntrySize = 1 + sizeof(Checksum);

  void add_run_extent(ExtentIndex extent) { run_extents_.push_back(extent); }
  void add_row(RowIndex index, const Row& row);
  // Adds a block to the last row.
  void add_block(std::uint32_t block, Checksum checksum, bool is_in_run);
  [[nodiscard]] std::string encode() const;

 private:
  std::vector<ExtentIndex> run_extents_;
  std::string rows_;
  std::size_t block_count_offset_ = 0;  // Of the last row.
};

// Rebuilds the overlay's entries, and brings the table pages up to date. Each summary is sorted, so
// it goes through all of them in step, for a range of pages that fits the processor's cache.
class SummaryReplayer {
 public:
  explicit SummaryReplayer(Overlay& overlay) : overlay_(overlay) {}

  // Call it for each summary, oldest first. All three return false if a summary is malformed.
  [[nodiscard]] bool add_summary(std::uint64_t generation, Buffer summary);
  // `pages` are as they are on the disk, and follow those of the previous call.
  [[nodiscard]] bool patch_table_pages(std::span<TablePage> pages);
  [[nodiscard]] bool finish_replay();

 private:
  struct Cursor {
    std::uint64_t generation = 0;
    Buffer summary;
    Decoder decoder;
    std::vector<std::uint32_t> run_locations = {};
    std::uint64_t run_size = 0;
  };

  [[nodiscard]] bool replay_row(Cursor& cursor, TablePage& rows, const OverlayPage* page);

  Overlay& overlay_;
  std::vector<Cursor> cursors_;
  std::uint32_t next_page_ = 0;
};

}  // namespace bulkhead::storage
