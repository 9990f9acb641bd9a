#include "tools/load/block_content.h"

#include <array>
#include <cstring>

#include "common/mix_bits.h"
#include "common/types.h"

namespace bulkhead::load {
namespace {

constexpr std::uint64_t kIncrement = 0x9e3779b97f4a7c15;
constexpr auto kWordPool = [] {
  std::array<std::uint64_t, 2 * kBlockSize / sizeof(std::uint64_t)> words{};
  for (std::size_t index = 0; index < words.size(); ++index)
    words[index] = mix_bits((index + 1) * kIncrement);
  return words;
}();

}  // namespace

void fill_block(const BlockLabel& label, std::span<std::uint8_t> block) {
  std::memcpy(block.data(), &label, sizeof(label));
  std::uint64_t state = 0;
  for (const auto field : {label.volume_key, label.block_index, label.run_id, label.version}) {
    state = mix_bits(state + kIncrement + field);
  }
  // A random window of the pool under a random mask is cheap, and does not compress.
  const std::uint64_t* words = kWordPool.data() + mix_bits(state) % (kWordPool.size() / 2);
  std::uint8_t* data = block.data();
  for (std::size_t offset = sizeof(label); offset < kBlockSize; offset += sizeof(state)) {
    const std::uint64_t word = *words++ ^ state;
    std::memcpy(data + offset, &word, sizeof(word));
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
