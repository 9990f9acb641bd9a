#pragma once

#include <cstddef>
#include <optional>

#include "protocol/timing.h"

namespace bulkhead::placement {

// Between the runs of anything that polls.
inline constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// Whatever happens on a running node shows in a report within this time.
inline constexpr Duration kReportTimeout = kReportInterval * 3 / 2;
// Likewise for an inventory.
inline constexpr Duration kInventoryTimeout = std::chrono::seconds(5);

// Work over `item_count` tasks, nodes or replicas is repeated no sooner than this, so that it takes
// a bounded share of the processor in a zone of any size.
constexpr Duration get_work_interval(std::size_t item_count) {
  constexpr Duration kIntervalPerItem = std::chrono::microseconds(8);
  return kIntervalPerItem * static_cast<std::int64_t>(item_count);
}

// One turn of the event loop handles about this many, so that the leader can renew its term.
inline constexpr std::size_t kMaxItemsPerTurn = 20'000;

inline bool is_recent(const std::optional<Time>& time, Duration limit, Time now) {
  return time && now - *time < limit;
}

}  // namespace bulkhead::placement
