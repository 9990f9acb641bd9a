#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// What the API's volume id holds: "vol-ZONE-CELL-NUMBER". Every zone is one cell, number 0.
struct RegionalVolumeId {
  std::string zone;
  VolumeId number = 0;

  bool operator==(const RegionalVolumeId&) const = default;
};

std::string format_volume_id(std::string_view zone, VolumeId number);
Result<RegionalVolumeId> parse_volume_id(std::string_view text);

// Checks the name of a volume, a tenant or a zone. `field` says which, in the error.
Status check_name(std::string_view field, std::string_view name);
// Checks for 1 to `max_length` printable ASCII characters.
Status check_printable(std::string_view field, std::string_view text, std::size_t max_length);

}  // namespace bulkhead
