#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "storage/engine/format.h"

namespace bulkhead::storage {

inline constexpr std::uint64_t kAllBlocks = ~std::uint64_t{0};

// An upper bound on the version of each block of a row. The blocks form a few classes with one
// version each, and recent classes are kept small. It is only in memory: a row that has not changed
// since its checkpoint was loaded has its own version for all blocks.
class BlockVersions {
 public:
  // The blocks of `mask` change at `version`, to which the bounds of the others may fall.
  // `old_version` is the row's before that.
  void record_change(RowIndex row, Sequence old_version, std::uint64_t mask, Sequence version);
  void copy_row(RowIndex source, RowIndex target);
  void clear_row(RowIndex row);
  // The blocks that may have changed after `base`, which is below the row's version.
  [[nodiscard]] std::uint64_t find_changed_blocks(RowIndex row, Sequence base) const;
  // Empty if it is the row's.
  [[nodiscard]] std::optional<Sequence> find_version(RowIndex row, std::size_t block_index) const;

 private:
  static constexpr std::size_t kClassCount = 5;
  struct BlockClass {
    Sequence version;
    std::uint64_t mask = 0;
  };
  // Oldest first, then the empty ones.
  using Classes = std::array<BlockClass, kClassCount>;
  using Page = std::array<Classes, kRowsPerTablePage>;

  [[nodiscard]] Classes* find_classes(RowIndex row) const;
  Classes& access_classes(RowIndex row);

  std::vector<std::unique_ptr<Page>> pages_;
};

}  // namespace bulkhead::storage
