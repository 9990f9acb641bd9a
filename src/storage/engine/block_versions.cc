#include "storage/engine/block_versions.h"

#include <algorithm>
#include <bit>

namespace bulkhead::storage {

void BlockVersions::record_change(RowIndex row, Sequence old_version, std::uint64_t mask,
                                  Sequence version) {
  if (mask == kAllBlocks) return clear_row(row);
  Classes& classes = access_classes(row);
  if (classes[0].mask == 0) classes[0] = {old_version, kAllBlocks};
  std::size_t count = 0;
  for (const BlockClass old : classes) {
    if (old.version >= version) {
      mask |= old.mask;
    } else if ((old.mask & ~mask) != 0) {
      classes[count++] = {old.version, old.mask & ~mask};
    }
  }
  if (count == kClassCount) {
    // Joins the two neighbors for which that adds the smallest share to any listing. The new class
    // may take part, as the last.
    std::size_t best = 0;
    double best_share = kBlocksPerChunk;
    int newer_count = std::popcount(mask);
    for (std::size_t i = count; i-- > 0;) {
      const int block_count = std::popcount(classes[i].mask);
      const double share = static_cast<double>(block_count) / newer_count;
      if (share <= best_share) std::tie(best, best_share) = std::pair(i, share);
      newer_count += block_count;
    }
    (best + 1 < count ? classes[best + 1].mask : mask) |= classes[best].mask;
    std::shift_left(classes.begin() + best, classes.end(), 1);
    --count;
  }
  classes[count] = {version, mask};
  std::fill(classes.begin() + count + 1, classes.end(), BlockClass());
}

void BlockVersions::copy_row(RowIndex source, RowIndex target) {
  const Classes* classes = find_classes(source);
  if (classes == nullptr) return clear_row(target);
  access_classes(target) = *classes;
}

void BlockVersions::clear_row(RowIndex row) {
  if (Classes* classes = find_classes(row)) *classes = {};
}

std::uint64_t BlockVersions::find_changed_blocks(RowIndex row, Sequence base) const {
  const Classes* classes = find_classes(row);
  if (classes == nullptr) return kAllBlocks;
  std::uint64_t mask = 0;
  for (const BlockClass& block_class : *classes) {
    if (block_class.version > base) mask |= block_class.mask;
  }
  return mask;
}

std::optional<Sequence> BlockVersions::find_version(RowIndex row, std::size_t block_index) const {
  const Classes* classes = find_classes(row);
  if (classes == nullptr) return std::nullopt;
  for (const BlockClass& block_class : *classes) {
    if ((block_class.mask >> block_index & 1U) != 0) return block_class.version;
  }
  return std::nullopt;
}

BlockVersions::Classes* BlockVersions::find_classes(RowIndex row) const {
  const std::size_t page = row / kRowsPerTablePage;
  if (page >= pages_.size() || pages_[page] == nullptr) return nullptr;
  Classes& classes = (*pages_[page])[row % kRowsPerTablePage];
  return classes[0].mask == 0 ? nullptr : &classes;
}

BlockVersions::Classes& BlockVersions::access_classes(RowIndex row) {
  const std::size_t page = row / kRowsPerTablePage;
  if (page >= pages_.size()) pages_.resize(page + 1);
  if (pages_[page] == nullptr) pages_[page] = std::make_unique<Page>();
  return (*pages_[page])[row % kRowsPerTablePage];
}

}  // namespace bulkhead::storage
