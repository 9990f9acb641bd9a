#pragma once

#include "api/json_reader.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

// The fields `name` and `labels` of a request.
std::string read_volume_name(JsonReader& body);
pb::VolumeAttributes::Labels read_labels(JsonReader& body);

}  // namespace bulkhead
