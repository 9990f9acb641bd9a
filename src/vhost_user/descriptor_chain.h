#pragma once

#include <absl/container/inlined_vector.h>

#include "vhost_user/guest_memory.h"

namespace bulkhead::vhost_user {

// Ranges of a guest's memory that form one sequence of bytes.
class ScatterList {
 public:
  void add_range(std::uint64_t address, std::uint32_t length);

  [[nodiscard]] std::uint64_t get_size() const { return ranges_.empty() ? 0 : ranges_.back().end; }
  [[nodiscard]] bool is_within(const GuestMemory& memory) const;
  // Both return false if the list or the memory lacks one of the bytes.
  [[nodiscard]] bool read_bytes(const GuestMemory& memory, std::uint64_t offset,
                                std::span<std::uint8_t> bytes) const;
  [[nodiscard]] bool write_bytes(GuestMemory& memory, std::uint64_t offset,
                                 std::span<const std::uint8_t> bytes) const;

 private:
  struct Range {
    std::uint64_t address = 0;
    std::uint64_t end = 0;  // In the sequence.
  };

  template <typename Bytes, typename Function>
  bool copy_parts(std::uint64_t offset, Bytes bytes, Function copy_part) const;

  absl::InlinedVector<Range, 2> ranges_;
};

// A private copy of one request's descriptors.
struct DescriptorChain {
  std::uint16_t head = 0;
  ScatterList readable;
  ScatterList writable;
  std::size_t descriptor_count = 0;
};

// Follows the chain from `head` in a queue's descriptor `table`. It does not check the buffers'
// addresses.
Result<DescriptorChain> read_chain(const GuestMemory& memory, std::span<Descriptor> table,
                                   std::uint16_t head);

}  // namespace bulkhead::vhost_user
