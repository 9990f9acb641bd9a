#pragma once

#include "api/json_views.h"

namespace bulkhead {

// The volume's pairs in order: one for the default layout.
std::vector<pb::Volume::Segment> list_segments(const pb::Volume& volume);
JsonView render_segments(const std::string& zone, const pb::Volume& volume);

// Placement knows only pairs.
VolumeId find_least_healthy_pair(const pb::Volume& volume);

}  // namespace bulkhead
