#include "storage/engine/image_set.h"

#include <algorithm>

namespace bulkhead::storage {

ImageSet ImageSet::make_complement(std::vector<ImageRank> excluded_ranks) {
  std::ranges::sort(excluded_ranks);
  ImageSet set;
  ImageRank first = 0;
  for (const ImageRank rank : excluded_ranks) {
    set.add_range({first, rank});
    first = rank + 1;
  }
  set.add_range({first, kNoRank});
  return set;
}

void ImageSet::add_range(ImageRange range) {
  if (range.is_empty()) return;
  auto* first = std::ranges::lower_bound(ranges_, range.first, {}, &ImageRange::end);
  const auto* end = std::ranges::upper_bound(ranges_, range.end, {}, &ImageRange::first);
  if (first == end) return static_cast<void>(ranges_.insert(first, range));
  *first = {std::min(first->first, range.first), std::max((end - 1)->end, range.end)};
  ranges_.erase(first + 1, end);
}

std::uint32_t ImageSet::count_missing(ImageRange range) const {
  std::uint32_t count = range.end - range.first;
  for (const auto* entry = std::ranges::upper_bound(ranges_, range.first, {}, &ImageRange::end);
       entry != ranges_.end() && entry->first < range.end; ++entry) {
    count -= std::min(entry->end, range.end) - std::max(entry->first, range.first);
  }
  return count;
}

}  // namespace bulkhead::storage
