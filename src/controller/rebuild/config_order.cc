#include "controller/rebuild/config_order.h"

#include <algorithm>
#include <tuple>

#include "controller/rebuild/zone_rebuilder.h"

namespace bulkhead {

bool is_same_generation(std::uint64_t left_version, std::uint64_t right_version) {
  return std::max(left_version, right_version) - std::min(left_version, right_version) <=
         ZoneRebuilder::kCounterGap / 2;
}

ConfigOrder compare_config(const pb::VolumeConfig& config, const pb::VolumeRecord& record) {
  if (config.epoch() == record.epoch() && record.primary_node_id() != 0 &&
      (config.primary().node_id() != record.primary_node_id() ||
       config.mirror().node_id() != record.mirror_node_id())) {
    return ConfigOrder::kConflicting;
  }
  const auto get_key = [](const auto& state) {
    return std::tuple(state.epoch(), state.attachment_number(), state.version());
  };
  return get_key(config) > get_key(record) ? ConfigOrder::kLater : ConfigOrder::kNotLater;
}

}  // namespace bulkhead
