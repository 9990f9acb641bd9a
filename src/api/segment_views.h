#pragma once

#include "api/json_views.h"

namespace bulkhead {

// The volume's pairs in order: one for the default layout.
std::vector<pb::Volume::Segment> list_segments(const pb::Volume& volume);
JsonView render_segments(const std::string& zone, const pb::Volume& volume);

// Placement knows only pairs. Each returns the volume's own id if no other pair fits.
VolumeId find_least_healthy_pair(const pb::Volume& volume);
VolumeId find_pair_on_server(const pb::Volume& volume, const std::string& server_name);

}  // namespace bulkhead
