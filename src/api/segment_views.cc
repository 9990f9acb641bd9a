#include "api/segment_views.h"

#include <absl/strings/ascii.h>

#include "common/volume_id.h"
#include "protocol/segment_layout.h"

namespace bulkhead {

std::vector<pb::Volume::Segment> list_segments(const pb::Volume& volume) {
  if (!volume.segments().empty()) return {volume.segments().begin(), volume.segments().end()};
  pb::Volume::Segment segment;
  *segment.mutable_config() = volume.config();
  segment.set_health(volume.health());
  return {segment};
}

JsonView render_segments(const std::string& zone, const pb::Volume& volume) {
  JsonView segments = JsonView::array();
  for (const pb::Volume::Segment& segment : list_segments(volume)) {
    const pb::VolumeConfig& config = segment.config();
    segments.push_back(render_object(
        {{"id", format_volume_id(zone, VolumeId(config.volume_id()))},
         {"offset", segments.size() * volume.config().layout().segment_size_bytes()},
         {"epoch", config.epoch()},
         {"primary", config.primary().server_name()},
         {"mirror", config.mirror().server_name()},
         {"health", absl::AsciiStrToLower(pb::Volume::Health_Name(segment.health()))}}));
  }
  return segments;
}

VolumeId find_least_healthy_pair(const pb::Volume& volume) {
  return VolumeId(std::ranges::max(list_segments(volume), {}, &pb::Volume::Segment::health)
                      .config()
                      .volume_id());
}

}  // namespace bulkhead
