#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/volume.pb.h"

namespace bulkhead {

// `Volume` is a VolumeRecord or a VolumeConfig.

// Returns null if no operation of this kind is pending.
template <typename Volume>
const pb::VolumeOperation* find_operation(const Volume& volume,
                                          pb::VolumeOperation::KindCase kind) {
  const auto found = std::ranges::find(volume.operations(), kind, &pb::VolumeOperation::kind_case);
  return found == volume.operations().end() ? nullptr : &*found;
}

// The size for which each replica needs space. Only `size_bytes` of it may be read or written.
template <typename Volume>
std::uint64_t get_reserved_size(const Volume& volume) {
  const pb::VolumeOperation* operation = find_operation(volume, pb::VolumeOperation::kResize);
  return std::max(volume.size_bytes(), operation != nullptr ? operation->resize().size_bytes() : 0);
}

// Whether the present members of a segment have reserved the size of its pending resize.
template <typename Volume>
bool is_growth_reserved(const Volume& volume) {
  const pb::VolumeOperation* operation = find_operation(volume, pb::VolumeOperation::kResize);
  return operation != nullptr && operation->resize().reserved_epoch() == volume.epoch();
}

}  // namespace bulkhead
