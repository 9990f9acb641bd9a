#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "storage/engine/format.h"
#include "storage/engine/index_allocator.h"

namespace bulkhead::storage {

// Also tracks the free extents that the disk may still back with space. An extent is *recent* from
// its release, and *idle* once it has stayed free until the next start_pass().
class ExtentAllocator {
 public:
  explicit ExtentAllocator(std::uint64_t limit) : limit_(limit), indexes_(limit) {}

  [[nodiscard]] bool is_full() const { return indexes_.is_full(); }
  ExtentIndex allocate() { return untrack(indexes_.allocate()); }
  [[nodiscard]] bool claim(ExtentIndex extent) {
    if (!indexes_.claim(extent)) return false;
    untrack(extent);
    return true;
  }
  void release(ExtentIndex extent) {
    indexes_.release(extent);
    if (!recent_.empty()) recent_[extent / kWordBits] |= get_mask(extent);
  }
  void release_discarded(ExtentIndex extent) { indexes_.release(extent); }

  // For SpacePool. The extents that the store does not own count as used.
  [[nodiscard]] const IndexAllocator& get_indexes() const { return indexes_; }
  void claim_rest() { indexes_.claim_rest(); }
  std::uint64_t give_extents(IndexAllocator& pool, std::uint64_t count) {
    return indexes_.move_free_indexes(pool, count, true, [&](std::size_t word, std::uint64_t mask) {
      if (recent_.empty()) return;
      recent_[word] &= ~mask;
      idle_[word] &= ~mask;
    });
  }
  std::uint64_t take_extents(IndexAllocator& pool, std::uint64_t count) {
    return pool.move_free_indexes(indexes_, count, false,
                                  [&](std::size_t word, std::uint64_t mask) {
                                    if (!recent_.empty()) recent_[word] |= mask;
                                  });
  }

  // Every free extent becomes recent, because an earlier process may have left it allocated.
  void start_tracking() {
    recent_.resize(round_up(limit_, kWordBits) / kWordBits);
    idle_.resize(recent_.size());
    for (std::size_t i = 0; i < recent_.size(); ++i) recent_[i] = ~indexes_.get_word(i);
    if (limit_ % kWordBits != 0) recent_.back() &= get_mask(limit_) - 1;
  }
  // Requires that no extent is idle.
  void start_pass() {
    idle_.swap(recent_);
    next_idle_word_ = 0;
  }
  // The lowest idle extent.
  std::optional<ExtentIndex> find_idle_extent() {
    while (next_idle_word_ < idle_.size() && idle_[next_idle_word_] == 0) ++next_idle_word_;
    if (next_idle_word_ == idle_.size()) return std::nullopt;
    return next_idle_word_ * kWordBits + std::countr_zero(idle_[next_idle_word_]);
  }
  // No extent below `end` stays idle. Call it only for those that take no space.
  void skip_idle_extents(std::uint64_t end) {
    for (; next_idle_word_ < std::min(end / kWordBits, idle_.size()); ++next_idle_word_) {
      idle_[next_idle_word_] = 0;
    }
    if (end / kWordBits < idle_.size()) idle_[end / kWordBits] &= ~(get_mask(end) - 1);
  }

 private:
  static constexpr std::uint64_t kWordBits = 64;
  static std::uint64_t get_mask(std::uint64_t extent) { return 1ULL << (extent % kWordBits); }

  ExtentIndex untrack(ExtentIndex extent) {
    if (recent_.empty()) return extent;
    recent_[extent / kWordBits] &= ~get_mask(extent);
    idle_[extent / kWordBits] &= ~get_mask(extent);
    return extent;
  }

  std::uint64_t limit_;
  IndexAllocator indexes_;
  std::vector<std::uint64_t> recent_;  // Both are empty unless the extents are tracked.
  std::vector<std::uint64_t> idle_;
  std::size_t next_idle_word_ = 0;
};

}  // namespace bulkhead::storage
