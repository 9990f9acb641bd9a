#pragma once

#include <string>

#include "common/status.h"
#include "placement/policy.h"

namespace bulkhead::placement {

// `default_budget` applies while the record has none.
Result<Settings> decode_settings(const pb::PlacementRecord& record,
                                 const std::string& default_budget);

// Applies an operator's call. After an error `record` is unchanged.
Status apply_operator_call(const pb::PlacementRequest& request, pb::PlacementRecord& record);

// Identifies the sequence of operator calls that the record has taken. Never 0.
std::uint64_t get_settings_revision(const pb::PlacementRecord& record);

}  // namespace bulkhead::placement
