#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

namespace bulkhead::storage {

// The index of an image in an order in which the viewers of every layer are consecutive.
using ImageRank = std::uint32_t;
inline constexpr ImageRank kNoRank = ~ImageRank{0};

// Consecutive ranks. The only empty range is {0, 0}.
struct ImageRange {
  ImageRank first = 0;
  ImageRank end = 0;

  static ImageRange make_single(ImageRank rank) { return {rank, rank + 1}; }

  [[nodiscard]] bool is_empty() const { return first == end; }
  [[nodiscard]] bool contains(ImageRank rank) const { return rank >= first && rank < end; }
  // Follows the insertion of an image after `source`, which it contains if it contains `source`.
  void insert_rank_after(ImageRank source) {
    first += first > source ? 1 : 0;
    end += end > source ? 1 : 0;
  }
  void erase_rank(ImageRank rank) {
    first -= first > rank ? 1 : 0;
    end -= end > rank ? 1 : 0;
    if (is_empty()) *this = {};
  }
  bool operator==(const ImageRange&) const = default;
};

// A union of ranges.
class ImageSet {
 public:
  static ImageSet make_complement(std::vector<ImageRank> excluded_ranks);

  [[nodiscard]] const auto& get_ranges() const { return ranges_; }
  void add_range(ImageRange range);
  // The number of ranks of `range` that are not in the set.
  [[nodiscard]] std::uint32_t count_missing(ImageRange range) const;

 private:
  absl::InlinedVector<ImageRange, 2> ranges_;  // In order, with a gap between any two.
};

}  // namespace bulkhead::storage
