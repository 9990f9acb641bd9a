#include "vhost_user/descriptor_chain.h"

#include <algorithm>
#include <functional>
#include <optional>

namespace bulkhead::vhost_user {
namespace {

// It also ends a chain that has a loop. An indirect table takes one more descriptor.
constexpr std::size_t kMaxChainLength = kMaxQueueSize + 1;

}  // namespace

void ScatterList::add_range(std::uint64_t address, std::uint32_t length) {
  if (length > 0) ranges_.push_back({address, get_size() + length});
}

bool ScatterList::is_within(const GuestMemory& memory) const {
  std::uint64_t start = 0;
  return std::ranges::all_of(ranges_, [&](const Range& range) {
    return memory.contains_range(range.address, range.end - std::exchange(start, range.end));
  });
}

template <typename Bytes, typename Function>
bool ScatterList::copy_parts(std::uint64_t offset, Bytes bytes, Function copy_part) const {
  for (auto range = std::ranges::upper_bound(ranges_, offset, {}, &Range::end); !bytes.empty();
       ++range) {
    if (range == ranges_.end()) return false;
    const std::uint64_t start = range == ranges_.begin() ? 0 : std::prev(range)->end;
    const std::size_t size = std::min(bytes.size(), range->end - offset);
    if (!copy_part(range->address + (offset - start), bytes.first(size))) return false;
    bytes = bytes.subspan(size);
    offset += size;
  }
  return true;
}

bool ScatterList::read_bytes(const GuestMemory& memory, std::uint64_t offset,
                             std::span<std::uint8_t> bytes) const {
  return copy_parts(offset, bytes, std::bind_front(&GuestMemory::read_bytes, &memory));
}

bool ScatterList::write_bytes(GuestMemory& memory, std::uint64_t offset,
                              std::span<const std::uint8_t> bytes) const {
  return copy_parts(offset, bytes, std::bind_front(&GuestMemory::write_bytes, &memory));
}

Result<DescriptorChain> read_chain(const GuestMemory& memory, std::span<Descriptor> table,
                                   std::uint16_t head) {
  const auto make_chain_error = [head](std::string_view cause) {
    return make_error(StatusCode::kInvalidArgument, "the descriptor chain at index {} {}", head,
                      cause);
  };
  DescriptorChain chain{.head = head};
  std::optional<Descriptor> indirect;
  for (std::size_t index = head; ++chain.descriptor_count <= kMaxChainLength;) {
    if (index >= (indirect ? indirect->length / sizeof(Descriptor) : table.size())) {
      return make_chain_error("leaves its table");
    }
    Descriptor descriptor;
    if (!indirect) {
      descriptor = table[index];
    } else if (!memory.read_bytes(indirect->address + index * sizeof(Descriptor),
                                  view_as_bytes(descriptor))) {
      return make_chain_error("has a table outside the guest's memory");
    }
    if (memory.has_failed()) return make_chain_error("is in memory that has failed");
    if ((descriptor.flags & kDescriptorIsIndirect) != 0) {
      if (indirect || (descriptor.flags & kDescriptorHasNext) != 0) {
        return make_chain_error("has an indirect descriptor that is nested or not the last");
      }
      indirect = descriptor;
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor.flags & kDescriptorIsWritable) != 0;
    if (!is_writable && chain.writable.get_size() > 0) {
      return make_chain_error("has a readable buffer after a writable one");
    }
    (is_writable ? chain.writable : chain.readable)
        .add_range(descriptor.address, descriptor.length);
    if ((descriptor.flags & kDescriptorHasNext) == 0) return chain;
    index = descriptor.next;
  }
  return make_chain_error("is too long or has a loop");
}

}  // namespace bulkhead::vhost_user
