#include "placement/standby_hold_down.h"

namespace bulkhead::placement {

void StandbyHoldDown::update(Time now) {
  if (now - elected_at_ < kReportTimeout) return;
  // By server. To a new leader, all that are silent have just failed.
  absl::flat_hash_map<std::uint32_t, Time> silent_since;
  for (const Node& node : zone_.get_nodes()) {
    if (node.is_registered && !node.is_reporting && node.mode == pb::SetServerMode::IN_SERVICE) {
      silent_since.try_emplace(node.server, node.reported_at.value_or(elected_at_));
    }
  }
  // In a large zone, a few servers fail within a minute by chance.
  const std::size_t correlated_count = std::max<std::size_t>(3, zone_.get_server_count() / 100);
  const std::size_t recent_count = std::ranges::count_if(silent_since, [&](const auto& entry) {
    return now - entry.second < policy_.correlated_hold_down;
  });
  if (recent_count >= correlated_count) {
    ends_at_ = now + policy_.standby_hold_down - policy_.correlated_hold_down;
  } else if (silent_since.size() < correlated_count ||
             (now >= ends_at_ && queue_.get_demand().waiting_writer_count == 0)) {
    ends_at_.reset();
  }
}

}  // namespace bulkhead::placement
