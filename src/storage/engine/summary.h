#pragma once

// A summary lists what one checkpoint has added to the overlay: the extents of its run, and then
// each changed row with its changed blocks. The blocks that are in the run fill it in that order.

#include <absl/container/node_hash_map.h>

#include <bitset>
#include <cstdint>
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

// Rebuilds the overlay's entries, and keeps the summaries' rows until the table pages are loaded.
class SummaryReplayer {
 public:
  explicit SummaryReplayer(Overlay& overlay) : overlay_(overlay) {}

  // Call it for each summary, oldest first. Returns false if `summary` is malformed.
  [[nodiscard]] bool replay_summary(std::uint64_t generation, std::string_view summary);
  // Brings `rows`, which is table page `page` as it is on the disk, up to date.
  void patch_table_page(std::uint32_t page, TablePage& rows);

 private:
  struct ChangedRows {
    std::bitset<kRowsPerTablePage> mask;
    TablePage rows;
  };

  Overlay& overlay_;
  absl::node_hash_map<std::uint32_t, ChangedRows> changed_rows_;  // By page.
};

}  // namespace bulkhead::storage
