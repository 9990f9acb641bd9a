#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "storage/engine/encoding.h"
#include "storage/engine/format.h"
#include "storage/engine/manifest_array.h"

namespace bulkhead::storage {

// Locates and verifies the pages of one metadata area. Every page has two slots, and a checkpoint
// writes to the one that the previous checkpoint does not use. The checksum is here rather than in
// the page, so that a lost or misdirected write is detected.
class PageDirectory {
 public:
  // A page's checksum and slot, which changes whenever the page is replaced.
  using Entry = std::uint32_t;

  PageDirectory(std::uint64_t area_offset, std::uint64_t page_limit, std::uint64_t array_offset)
      : area_offset_(area_offset),
        page_limit_(page_limit),
        entries_(array_offset, page_limit * sizeof(Entry)) {}

  // No page at or above this index was ever written.
  [[nodiscard]] std::uint32_t get_page_count() const { return entries_.count_values<Entry>(); }
  [[nodiscard]] Entry get_entry(std::uint32_t page) const {
    return entries_.get_value<Entry>(page);
  }
  [[nodiscard]] bool contains(std::uint32_t page) const { return get_entry(page) != 0; }
  [[nodiscard]] std::uint32_t get_slot(std::uint32_t page) const { return get_entry(page) & 1U; }
  [[nodiscard]] std::uint64_t get_slot_offset(std::uint32_t page, std::uint32_t slot) const {
    return area_offset_ + (slot * page_limit_ + page) * kBlockSize;
  }
  [[nodiscard]] std::uint64_t get_unused_slot_offset(std::uint32_t page) const {
    return get_slot_offset(page, 1 - get_slot(page));
  }
  [[nodiscard]] bool verify_page(std::uint32_t page, std::string_view content) const {
    return get_entry(page) == make_entry(content, get_slot(page));
  }

  // Switches `page` to its other slot, and returns the disk offset to write `content` to. Call it
  // at most once for each page and checkpoint.
  std::uint64_t replace_page(std::uint32_t page, std::string_view content) {
    const std::uint32_t slot = contains(page) ? 1 - get_slot(page) : 0;
    entries_.set_value(page, make_entry(content, slot));
    return get_slot_offset(page, slot);
  }

  [[nodiscard]] ManifestArray& get_array() { return entries_; }
  [[nodiscard]] bool decode(Decoder& decoder) {
    if (decoder.skip_value(ManifestArray::kMarker)) return entries_.decode(decoder);
    std::vector<Entry> entries;
    if (!decoder.read_array(entries) || entries.size() > page_limit_) return false;
    for (std::size_t page = 0; page < entries.size(); ++page)
      entries_.set_value(page, entries[page]);
    return true;
  }

 private:
  static Entry make_entry(std::string_view content, std::uint32_t slot) {
    return (compute_checksum(content) & ~1U) | slot;
  }

  std::uint64_t area_offset_;
  std::uint64_t page_limit_;
  ManifestArray entries_;
};

}  // namespace bulkhead::storage
