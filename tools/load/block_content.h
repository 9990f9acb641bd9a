#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace bulkhead::load {

// The start of every block that the load writes. The rest is a pseudorandom function of it, so the
// block is incompressible and any reader can verify all of it.
struct BlockLabel {
  std::uint64_t volume_key = 0;
  std::uint64_t block_index = 0;
  std::uint64_t run_id = 0;
  std::uint64_t version = 0;
};

void fill_block(const BlockLabel& label, std::span<std::uint8_t> block);
// Returns nothing unless `block` is exactly the output of fill_block().
std::optional<BlockLabel> parse_block(std::span<const std::uint8_t> block);

}  // namespace bulkhead::load
