#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// What users see as a volume's id: "vol-ZONE-CELL-NUMBER". Every zone is one cell, number 0.
struct RegionalVolumeId {
  std::string zone;
  VolumeId number;

  bool operator==(const RegionalVolumeId&) const = default;
};

std::string format_volume_id(std::string_view zone, VolumeId number);
Result<RegionalVolumeId> parse_volume_id(std::string_view text);

// For logs and errors of code that knows no zone. The zone is that of set_logged_zone(), or "*".
std::string format_volume_id(VolumeId number);
inline std::string format_volume_id(PairId id) { return format_volume_id(get_volume_id(id)); }
// Call it before starting threads.
void set_logged_zone(std::string_view zone);

}  // namespace bulkhead
