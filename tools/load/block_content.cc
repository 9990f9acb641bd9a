#include "tools/load/block_content.h"

#include <array>
#include <cstring>

#include "common/mix_bits.h"
#include "common/types.h"

namespace bulkhead::load {

void fill_block(const BlockLabel& label, std::span<std::uint8_t> block) {
  constexpr std::uint64_t kIncrement = 0x9e3779b97f4a7c15;
  std::memcpy(block.data(), &label, sizeof(label));
  std::uint64_t state = 0;
  for (const auto field : {label.volume_key, label.block_index, label.run_id, label.version}) {
    state = mix_bits(state + kIncrement + field);
  }
  for (std::size_t offset = sizeof(label); offset < kBlockSize; offset += sizeof(state)) {
    const std::uint64_t word = mix_bits(state += kIncrement);
    std::memcpy(block.data() + offset, &word, sizeof(word));
  }
}

std::optional<BlockLabel> parse_block(std::span<const std::uint8_t> block) {
  BlockLabel label;
  std::memcpy(&label, block.data(), sizeof(label));
  std::array<std::uint8_t, kBlockSize> expected;
  fill_block(label, expected);
  if (std::memcmp(block.data(), expected.data(), kBlockSize) != 0) return std::nullopt;
  return label;
}

}  // namespace bulkhead::load
