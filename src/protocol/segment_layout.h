#pragma once

#include <algorithm>
#include <cstdint>

#include "common/types.h"
#include "protocol/volume.pb.h"

// The arithmetic of SegmentLayout. `Pair` is a VolumeRecord or a VolumeConfig.
namespace bulkhead {

// A segmented volume's id is a multiple of this, and segment N has that id plus N.
inline constexpr std::uint64_t kMaxSegmentCount = 1024;

// AttachmentDocument.format_version of a segmented volume or a snapshot. It makes a client that
// knows neither refuse the attachment.
inline constexpr std::uint32_t kExtendedAttachmentVersion = 3;
// Release 0.4.0 refuses it. It would bypass the cipher, or serve NBD in place of another protocol.
inline constexpr std::uint32_t kNewestAttachmentVersion = 4;

// The volume that `pair_id` belongs to, provided that it is a segment.
constexpr VolumeId get_segmented_volume_id(std::uint64_t pair_id) {
  return VolumeId(round_down(pair_id, kMaxSegmentCount));
}

template <typename Pair>
VolumeId get_owner_id(const Pair& pair) {
  return pair.has_layout() ? get_segmented_volume_id(pair.volume_id()) : VolumeId(pair.volume_id());
}

// 0 for a volume of the default layout.
template <typename Pair>
std::uint64_t get_segment_index(const Pair& pair) {
  return pair.volume_id() - get_owner_id(pair);
}

template <typename Pair>
std::uint64_t get_segment_offset(const Pair& pair) {
  return get_segment_index(pair) * pair.layout().segment_size_bytes();
}

template <typename Pair>
std::uint64_t get_volume_size(const Pair& pair) {
  return pair.has_layout() ? pair.layout().volume_size_bytes() : pair.size_bytes();
}

// The volume's size once its pending resize, if any, has completed.
inline std::uint64_t get_target_size(const pb::SegmentLayout& layout) {
  return std::max(layout.volume_size_bytes(), layout.pending_size_bytes());
}

inline std::uint64_t count_segments(const pb::SegmentLayout& layout, std::uint64_t volume_size) {
  return round_up(volume_size, layout.segment_size_bytes()) / layout.segment_size_bytes();
}

inline std::uint64_t count_segments(const pb::SegmentLayout& layout) {
  return count_segments(layout, layout.volume_size_bytes());
}

// 0 if the segment lies beyond `volume_size`.
inline std::uint64_t get_segment_size(const pb::SegmentLayout& layout, std::uint64_t index,
                                      std::uint64_t volume_size) {
  const std::uint64_t offset = std::min(index * layout.segment_size_bytes(), volume_size);
  return std::min(layout.segment_size_bytes(), volume_size - offset);
}

// The other functions require this.
inline bool is_valid_layout(const pb::SegmentLayout& layout) {
  const auto is_valid_size = [](std::uint64_t size) {
    return size != 0 && size % kBlockSize == 0 && size <= kMaxVolumeSize;
  };
  return is_valid_size(layout.segment_size_bytes()) && is_valid_size(layout.volume_size_bytes()) &&
         is_valid_size(get_target_size(layout)) &&
         count_segments(layout, get_target_size(layout)) <= kMaxSegmentCount;
}

}  // namespace bulkhead
