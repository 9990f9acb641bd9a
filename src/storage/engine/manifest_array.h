#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "storage/engine/encoding.h"
#include "storage/engine/format.h"

namespace bulkhead::storage {

// An array of the manifest that grows with the stored data. Its full blocks have a fixed offset in
// each manifest slot, so a checkpoint writes only those that have changed. The manifest's root
// holds their checksums and the rest of the array.
class ManifestArray {
 public:
  struct ChangedBlock {
    std::uint64_t slot_offset = 0;
    Buffer data;
  };

  // Each slot has room at `slot_offset` for the full blocks of `size_limit` bytes.
  ManifestArray(std::uint64_t slot_offset, std::uint64_t size_limit)
      : slot_offset_(slot_offset), size_limit_(size_limit) {}

  template <Encodable Value>
  [[nodiscard]] std::uint32_t count_values() const {
    return size_ / sizeof(Value);
  }
  // A value that was never set is zero.
  template <Encodable Value>
  [[nodiscard]] Value get_value(std::uint64_t index) const {
    const std::uint64_t offset = index * sizeof(Value);
    Value value{};
    if (offset < size_) std::memcpy(&value, get_bytes(offset), sizeof(value));
    return value;
  }
  template <Encodable Value>
  void set_value(std::uint64_t index, Value value) {
    static_assert(kBlockSize % sizeof(Value) == 0);
    write_bytes(index * sizeof(Value), view_bytes(value));
  }

  // A checkpoint writes every changed block, and then calls encode().
  [[nodiscard]] bool has_changed_block() const { return !changed_blocks_.empty(); }
  ChangedBlock take_changed_block();
  void encode(std::string& output) const;

  // Of the full blocks, as the last checkpoint that wrote each found it.
  [[nodiscard]] const std::vector<Checksum>& get_block_checksums() const { return checksums_; }
  // Returns false if the next checkpoint writes the block anyway.
  bool request_rewrite(std::size_t block) { return changed_blocks_.insert(block).second; }

  // Format 2 has all values in the root, after a count that this can never be.
  static constexpr std::uint32_t kMarker = ~std::uint32_t{0};
  // Reads what follows the marker. Recovery then calls load_block() for each stored block.
  [[nodiscard]] bool decode(Decoder& decoder);
  // The blocks outside the decoded root. Format 2 has none, however many values its root holds.
  [[nodiscard]] std::size_t get_stored_block_count() const { return stored_block_count_; }
  [[nodiscard]] std::uint64_t get_slot_offset(std::size_t block) const {
    return slot_offset_ + block * kBlockSize;
  }
  // Returns the intact one of the block's two copies, or nothing if neither is.
  [[nodiscard]] std::string_view load_block(std::size_t block, std::string_view first_copy,
                                            std::string_view second_copy);

 private:
  using Block = std::array<char, kBlockSize>;

  [[nodiscard]] char* get_bytes(std::uint64_t offset) const {
    return blocks_[offset / kBlockSize]->data() + offset % kBlockSize;
  }
  void write_bytes(std::uint64_t offset, std::string_view bytes);

  std::uint64_t slot_offset_;
  std::uint64_t size_limit_;
  std::uint64_t size_ = 0;
  std::size_t stored_block_count_ = 0;
  std::vector<std::unique_ptr<Block>> blocks_;  // Growing copies none of them.
  std::vector<Checksum> checksums_;             // Of the full blocks.
  absl::btree_set<std::size_t> changed_blocks_;
};

}  // namespace bulkhead::storage
