#pragma once

#include "api/json_reader.h"

namespace bulkhead {

// The field `segment_size_bytes`, in which 0 stands for one pair.
std::uint64_t read_segment_size(JsonReader& body);

}  // namespace bulkhead
