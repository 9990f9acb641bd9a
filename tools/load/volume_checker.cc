#include "tools/load/volume_checker.h"

#include <algorithm>

#include "tools/load/block_content.h"

namespace bulkhead::load {
namespace {

constexpr std::uint32_t kFillVersion = 1;

static_assert(kMaxVolumeSize / kBlockSize - 1 <= UINT32_MAX, "a block index must fit a map key");

std::span<std::uint8_t> get_block(const Buffer& data, std::size_t index) {
  return data.as_span().subspan(index * kBlockSize, kBlockSize);
}

}  // namespace

VolumeChecker::BlockState VolumeChecker::get_state(std::uint64_t block_index) const {
  if (const auto found = blocks_.find(block_index); found != blocks_.end()) return found->second;
  const std::uint32_t version = block_index * kBlockSize < filled_size_ ? kFillVersion : 0;
  return {version, version, version};
}

Buffer VolumeChecker::extend_fill(std::uint64_t length) {
  Buffer data = Buffer::allocate(length);
  for (std::size_t index = 0; index < length / kBlockSize; ++index) {
    fill_block({volume_key_, filled_size_ / kBlockSize + index, run_id_, kFillVersion},
               get_block(data, index));
  }
  filled_size_ += length;
  return data;
}

Buffer VolumeChecker::begin_write(ByteRange range, Versions& versions) {
  Buffer data = Buffer::allocate(range.length);
  versions.resize(range.length / kBlockSize);
  for (std::size_t index = 0; index < versions.size(); ++index) {
    const std::uint64_t block_index = range.offset / kBlockSize + index;
    BlockState state = get_state(block_index);
    versions[index] = ++state.submitted;
    blocks_[block_index] = state;
    fill_block({volume_key_, block_index, run_id_, state.submitted}, get_block(data, index));
  }
  return data;
}

void VolumeChecker::end_write(ByteRange range, const Versions& versions) {
  for (std::size_t index = 0; index < versions.size(); ++index) {
    BlockState& state = blocks_[range.offset / kBlockSize + index];
    state.acknowledged = std::max(state.acknowledged, versions[index]);
    state.visible = std::max(state.visible, versions[index]);
  }
}

VolumeChecker::Versions VolumeChecker::begin_read(ByteRange range) const {
  Versions versions(range.length / kBlockSize);
  for (std::size_t index = 0; index < versions.size(); ++index) {
    versions[index] = get_state(range.offset / kBlockSize + index).visible;
  }
  return versions;
}

Status VolumeChecker::end_read(ByteRange range, const Versions& minimum_versions,
                               const Buffer& data) {
  if (data.size() != range.length) {
    return make_error(StatusCode::kDataLoss, "a read of {} bytes returned {}", range.length,
                      data.size());
  }
  for (std::size_t index = 0; index < minimum_versions.size(); ++index) {
    const std::uint64_t block_index = range.offset / kBlockSize + index;
    BULKHEAD_ASSIGN_OR_RETURN(version, read_version(block_index, get_block(data, index)));
    const BlockState state = get_state(block_index);
    if (version < minimum_versions[index] || version > state.submitted) {
      return make_error(StatusCode::kDataLoss, "block {} has version {}; expected {} to {}",
                        block_index, version, minimum_versions[index], state.submitted);
    }
    if (version > state.visible) blocks_[block_index].visible = version;
  }
  return {};
}

Result<std::uint64_t> VolumeChecker::read_version(std::uint64_t block_index,
                                                  std::span<const std::uint8_t> block) const {
  if (std::ranges::all_of(block, [](std::uint8_t byte) { return byte == 0; })) {
    if (block_index * kBlockSize >= prefilled_size_) return 0;
    return make_error(StatusCode::kDataLoss, "prefilled block {} reads as zeros", block_index);
  }
  const std::optional<BlockLabel> label = parse_block(block);
  if (!label) return make_error(StatusCode::kDataLoss, "block {} is torn or corrupt", block_index);
  if (label->volume_key != volume_key_ || label->block_index != block_index) {
    return make_error(StatusCode::kDataLoss, "block {} holds block {} of {} volume", block_index,
                      label->block_index, label->volume_key == volume_key_ ? "this" : "another");
  }
  return label->run_id == run_id_ ? label->version : 0;
}

bool VolumeChecker::has_unacknowledged_write(ByteRange range) const {
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kBlockSize) {
    const BlockState state = get_state(offset / kBlockSize);
    if (state.acknowledged != state.submitted) return true;
  }
  return false;
}

std::vector<ByteRange> VolumeChecker::list_written_ranges() const {
  const std::uint64_t prefix_size = std::max(filled_size_, prefilled_size_);
  std::vector<ByteRange> ranges;
  for (std::uint64_t offset = 0; offset < prefix_size; offset += kMaxIoSize) {
    ranges.push_back({offset, std::min(kMaxIoSize, prefix_size - offset)});
  }
  std::vector<std::uint64_t> offsets;
  for (const auto& [block_index, state] : blocks_) {
    if (block_index * kBlockSize >= prefix_size) offsets.push_back(block_index * kBlockSize);
  }
  std::ranges::sort(offsets);
  for (const std::uint64_t offset : offsets) {
    if (ranges.empty() || ranges.back().get_end() != offset || ranges.back().length == kMaxIoSize) {
      ranges.push_back({offset, 0});
    }
    ranges.back().length += kBlockSize;
  }
  return ranges;
}

}  // namespace bulkhead::load
