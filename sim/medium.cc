#include "sim/medium.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace bulkhead::sim {
namespace {

constexpr Medium::Block kZeroBlock{};

const Medium::Block& get_content(const Medium::BlockPointer& block) {
  return block ? *block : kZeroBlock;
}

Medium::BlockPointer make_block(const std::uint8_t* bytes) {
  if (std::memcmp(bytes, kZeroBlock.data(), kBlockSize) == 0) return nullptr;
  auto block = std::make_shared_for_overwrite<Medium::Block>();
  std::memcpy(block->data(), bytes, kBlockSize);
  return block;
}

}  // namespace

void Medium::lose_power() {
  // Losing nearly all and nearly nothing are the cases that uniform choices rarely produce.
  constexpr std::array kSurvivalProbabilities{0.0, 0.1, 0.5, 0.9, 1.0};
  const double survival_probability = random_.draw_element(kSurvivalProbabilities);
  for (const auto& [offset, versions] : std::exchange(cached_blocks_, {})) {
    BlockPointer block = get_durable_block(offset);
    for (const CachedVersion& version : versions) {
      if (!random_.draw_chance(survival_probability)) continue;
      block = random_.draw_chance(0.2) ? mix_sectors(block, version.block) : version.block;
    }
    set_durable_block(offset, std::move(block));
  }
}

void Medium::corrupt_block(std::uint64_t offset) {
  Block block = get_content(get_block(offset));
  block[random_.draw_below(kBlockSize)] ^= 1U << random_.draw_below(8);
  cached_blocks_.erase(offset);
  set_durable_block(offset, make_block(block.data()));
}

std::vector<std::uint64_t> Medium::list_written_offsets() const {
  std::vector<std::uint64_t> offsets;
  offsets.reserve(durable_blocks_.size());
  for (const auto& [offset, block] : durable_blocks_) offsets.push_back(offset);
  return offsets;
}

void Medium::restore(Image image) {
  durable_blocks_ = std::move(image);
  cached_blocks_.clear();
  unreadable_offsets_.clear();
}

bool Medium::read(std::uint64_t offset, std::span<std::uint8_t> bytes) const {
  const auto unreadable = unreadable_offsets_.lower_bound(offset);
  if (unreadable != unreadable_offsets_.end() && *unreadable < offset + bytes.size()) return false;
  for (std::size_t position = 0; position < bytes.size(); position += kBlockSize) {
    if (const BlockPointer block = get_block(offset + position)) {
      // GCC 12 compiles std::ranges::copy to a loop over bytes.
      std::memcpy(&bytes[position], block->data(), kBlockSize);
    } else {
      std::fill_n(&bytes[position], kBlockSize, 0);
    }
  }
  return true;
}

void Medium::write(std::uint64_t offset, std::span<const std::uint8_t> bytes, bool is_durable) {
  for (std::size_t position = 0; position < bytes.size(); position += kBlockSize) {
    unreadable_offsets_.erase(offset + position);
    if (is_durable) {
      cached_blocks_.erase(offset + position);
      set_durable_block(offset + position, make_block(&bytes[position]));
    } else {
      cached_blocks_[offset + position].push_back({++write_mark_, make_block(&bytes[position])});
    }
  }
}

void Medium::write_partially(std::uint64_t offset, std::span<const std::uint8_t> bytes) {
  for (std::size_t position = 0; position < bytes.size(); position += kBlockSize) {
    if (random_.draw_chance(0.3)) continue;
    BlockPointer block = make_block(&bytes[position]);
    if (random_.draw_chance(0.3)) block = mix_sectors(get_block(offset + position), block);
    cached_blocks_[offset + position].push_back({++write_mark_, std::move(block)});
  }
}

void Medium::flush(std::uint64_t write_mark) {
  for (auto entry = cached_blocks_.begin(); entry != cached_blocks_.end();) {
    auto& [offset, versions] = *entry;
    const auto end = std::ranges::upper_bound(versions, write_mark, {}, &CachedVersion::write_mark);
    if (end != versions.begin()) set_durable_block(offset, std::prev(end)->block);
    versions.erase(versions.begin(), end);
    entry = versions.empty() ? cached_blocks_.erase(entry) : std::next(entry);
  }
}

Medium::BlockPointer Medium::get_durable_block(std::uint64_t offset) const {
  const auto entry = durable_blocks_.find(offset);
  return entry == durable_blocks_.end() ? nullptr : entry->second;
}

Medium::BlockPointer Medium::get_block(std::uint64_t offset) const {
  const auto entry = cached_blocks_.find(offset);
  return entry == cached_blocks_.end() ? get_durable_block(offset) : entry->second.back().block;
}

void Medium::set_durable_block(std::uint64_t offset, BlockPointer block) {
  if (block) {
    if (observer_) observer_(*block);
    durable_blocks_[offset] = std::move(block);
  } else {
    durable_blocks_.erase(offset);
  }
}

Medium::BlockPointer Medium::mix_sectors(const BlockPointer& old_block,
                                         const BlockPointer& new_block) {
  Block block = get_content(old_block);
  for (std::size_t position = 0; position < kBlockSize; position += kSectorSize) {
    if (random_.draw_chance(0.5)) {
      std::memcpy(&block[position], &get_content(new_block)[position], kSectorSize);
    }
  }
  return make_block(block.data());
}

}  // namespace bulkhead::sim
