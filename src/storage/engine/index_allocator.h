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
  [[nodiscard]] std::uint64_t get_used_count() const { return used_count_; }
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

  // Allocates the indexes that `other` uses. Returns false, and changes nothing, if one is in use.
  [[nodiscard]] bool claim_all(const IndexAllocator& other) {
    for (std::size_t i = 0; i < other.words_.size(); ++i) {
      if ((get_word(i) & other.words_[i]) != 0) return false;
    }
    words_.resize(std::max(words_.size(), other.words_.size()));
    for (std::size_t i = 0; i < other.words_.size(); ++i) words_[i] |= other.words_[i];
    used_count_ += other.used_count_;
    return true;
  }

  void claim_rest() {
    words_.resize(get_word_count());
    for (std::size_t i = 0; i < words_.size(); ++i) words_[i] = get_valid_mask(i);
    used_count_ = limit_;
  }

  // Allocates up to `count` free indexes, from the lowest or the highest, and releases them in
  // `target`. Calls `on_moved(word_index, mask)` for them, and returns their number.
  template <typename Function>
  std::uint64_t move_free_indexes(IndexAllocator& target, std::uint64_t count, bool starts_at_end,
                                  const Function& on_moved) {
    count = std::min(count, limit_ - used_count_);
    words_.resize(get_word_count());
    for (std::uint64_t rest = count, step = 0; rest > 0; ++step) {
      const std::size_t index = starts_at_end ? words_.size() - 1 - step : step;
      std::uint64_t mask = ~words_[index] & get_valid_mask(index);
      while (static_cast<std::uint64_t>(std::popcount(mask)) > rest) {
        mask &= starts_at_end ? mask - 1 : ~std::bit_floor(mask);
      }
      if (mask == 0) continue;
      BULKHEAD_CHECK((target.get_word(index) & mask) == mask, "word {} is free twice", index);
      words_[index] |= mask;
      target.words_[index] &= ~mask;
      target.first_free_word_ = std::min(target.first_free_word_, index);
      rest -= std::popcount(mask);
      on_moved(index, mask);
    }
    used_count_ += count;
    target.used_count_ -= count;
    return count;
  }

 private:
  static constexpr std::size_t kWordBits = 64;
  static std::uint64_t get_mask(std::uint32_t index) { return 1ULL << (index % kWordBits); }
  [[nodiscard]] std::size_t get_word_count() const { return (limit_ + kWordBits - 1) / kWordBits; }
  [[nodiscard]] std::uint64_t get_valid_mask(std::size_t word) const {
    return word < limit_ / kWordBits ? ~0ULL : get_mask(limit_) - 1;
  }

  std::uint64_t limit_;
  std::uint64_t used_count_ = 0;
  std::size_t first_free_word_ = 0;  // No earlier word has a free index.
  std::vector<std::uint64_t> words_;
};

}  // namespace bulkhead::storage
