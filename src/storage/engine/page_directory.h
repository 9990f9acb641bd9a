#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/engine/encoding.h"
#include "storage/engine/format.h"

namespace bulkhead::storage {

// Locates and verifies the pages of one metadata area. Every page has two slots, and a checkpoint
// writes to the one that the previous checkpoint does not use. The checksum is here rather than in
// the page, so that a lost or misdirected write is detected.
class PageDirectory {
 public:
  PageDirectory(std::uint64_t area_offset, std::uint64_t page_limit)
      : area_offset_(area_offset), page_limit_(page_limit) {}

  // No page at or above this index was ever written.
  [[nodiscard]] std::uint32_t get_page_count() const {
    return static_cast<std::uint32_t>(entries_.size());
  }
  [[nodiscard]] bool contains(std::uint32_t page) const {
    return page < entries_.size() && entries_[page] != 0;
  }
  [[nodiscard]] std::uint32_t get_slot(std::uint32_t page) const { return entries_[page] & 1U; }
  [[nodiscard]] std::uint64_t get_slot_offset(std::uint32_t page, std::uint32_t slot) const {
    return area_offset_ + (slot * page_limit_ + page) * kBlockSize;
  }
  [[nodiscard]] std::uint64_t get_unused_slot_offset(std::uint32_t page) const {
    return get_slot_offset(page, 1 - get_slot(page));
  }
  [[nodiscard]] bool verify_page(std::uint32_t page, std::string_view content) const {
    return entries_[page] == make_entry(content, get_slot(page));
  }

  // Switches `page` to its other slot, and returns the disk offset to write `content` to. Call it
  // at most once for each page and checkpoint.
  std::uint64_t replace_page(std::uint32_t page, std::string_view content) {
    const std::uint32_t slot = contains(page) ? 1 - get_slot(page) : 0;
    if (page >= entries_.size()) entries_.resize(page + 1);
    entries_[page] = make_entry(content, slot);
    return get_slot_offset(page, slot);
  }

  void encode(std::string& output) const { append_array(output, entries_); }
  [[nodiscard]] bool decode(Decoder& decoder) {
    return decoder.read_array(entries_) && entries_.size() <= page_limit_;
  }

 private:
  static std::uint32_t make_entry(std::string_view content, std::uint32_t slot) {
    return (compute_checksum(content) & ~1U) | slot;
  }

  std::uint64_t area_offset_;
  std::uint64_t page_limit_;
  std::vector<std::uint32_t> entries_;
};

}  // namespace bulkhead::storage
