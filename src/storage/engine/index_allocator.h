#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "common/check.h"

namespace bulkhead::storage {

// Allocates the lowest free index below a limit, so that a sparse file stays small.
class IndexAllocator {
 public:
  explicit IndexAllocator(std::uint64_t limit) : limit_(limit) {}

  [[nodiscard]] bool is_full() const { return used_count_ == limit_; }
  // One bit for each of 64 indexes, set if it is in use.
  [[nodiscard]] std::uint64_t get_word(std::size_t index) const {
    return index < words_.size() ? words_[index] : 0;
  }

  std::uint32_t allocate() {
    while (first_free_word_ < words_.size() && ~words_[first_free_word_] == 0) ++first_free_word_;
    const int bit =
        first_free_word_ < words_.size() ? std::countr_one(words_[first_free_word_]) : 0;
    const auto index = static_cast<std::uint32_t>(first_free_word_ * kWordBits + bit);
    BULKHEAD_CHECK(claim(index), "all {} indexes are in use", limit_);
    return index;
  }

  // Allocates `index`. Returns false if it is in use or beyond the limit.
  [[nodiscard]] bool claim(std::uint32_t index) {
    if (index >= limit_) return false;
    if (index / kWordBits >= words_.size()) words_.resize(index / kWordBits + 1);
    std::uint64_t& word = words_[index / kWordBits];
    if ((word & get_mask(index)) != 0) return false;
    word |= get_mask(index);
    ++used_count_;
    return true;
  }

  void release(std::uint32_t index) {
    std::uint64_t& word = words_.at(index / kWordBits);
    BULKHEAD_CHECK((word & get_mask(index)) != 0, "index {} is already free", index);
    word &= ~get_mask(index);
    --used_count_;
    first_free_word_ = std::min(first_free_word_, index / kWordBits);
  }

 private:
  static constexpr std::size_t kWordBits = 64;
  static std::uint64_t get_mask(std::uint32_t index) { return 1ULL << (index % kWordBits); }

  std::uint64_t limit_;
  std::uint64_t used_count_ = 0;
  std::size_t first_free_word_ = 0;  // No earlier word has a free index.
  std::vector<std::uint64_t> words_;
};

}  // namespace bulkhead::storage
