#include "storage/engine/error_marker.h"

#include <cstring>

namespace bulkhead::storage {
namespace {

// A placeholder repeats one word, which has this in its upper half and the checksum in the lower.
constexpr std::uint64_t kPlaceholderTag = 0xBADB10C5;

}  // namespace

void fill_placeholder(std::uint8_t* block, Checksum lost_checksum) {
  if (!has_data(lost_checksum)) {
    std::memset(block, 0, kBlockSize);
    return;
  }
  const std::uint64_t word = kPlaceholderTag << 32U | lost_checksum;
  for (std::size_t offset = 0; offset < kBlockSize; offset += sizeof(word))
    std::memcpy(block + offset, &word, sizeof(word));
}

Buffer make_placeholder(Checksum lost_checksum) {
  Buffer block = Buffer::allocate(kBlockSize);
  fill_placeholder(block.data(), lost_checksum);
  return block;
}

Checksum decode_placeholder(std::string_view block) {
  std::uint64_t word = 0;
  std::memcpy(&word, block.data(), sizeof(word));
  const auto checksum = static_cast<Checksum>(word);
  const bool is_placeholder =
      word >> 32U == kPlaceholderTag && has_data(checksum) &&
      block.substr(sizeof(word)) == block.substr(0, kBlockSize - sizeof(word));
  return is_placeholder && !verify_block(block, checksum) ? checksum : kErrorMarker;
}

bool is_stored_block(std::string_view block, Checksum checksum) {
  return verify_block(block, checksum) ||
         (has_data(checksum) && decode_placeholder(block) == checksum);
}

}  // namespace bulkhead::storage
