#pragma once

#include "common/status.h"

namespace bulkhead {

inline constexpr std::size_t kMaxGroupVolumeCount = 32;

inline Status check_group_volume_count(std::size_t count) {
  if (count > 0 && count <= kMaxGroupVolumeCount) return {};
  return make_error(StatusCode::kInvalidArgument, "a group snapshot has 1 to {} volumes, not {}",
                    kMaxGroupVolumeCount, count);
}

}  // namespace bulkhead
