#pragma once

#include <algorithm>
#include <cstdint>

#include "common/types.h"

namespace bulkhead {

// The serving side of RpcClient's deadlines. Unlike a timeout, a deadline on the server's own clock
// counts the time that a request spent in transit.

inline std::int64_t to_clock_ms(Time time) { return to_milliseconds(time.time_since_epoch()); }

// Lowers `timeout_ms` to the time left until the request's deadline. If there is none left, it
// returns false, and the server must only reply with `is_expired`.
template <typename Request>
[[nodiscard]] bool apply_deadline(Request& request, Time now) {
  if (!request.has_deadline_ms()) return true;
  if (request.deadline_ms() <= to_clock_ms(now)) return false;
  request.set_timeout_ms(
      std::min<std::uint64_t>(request.timeout_ms(), request.deadline_ms() - to_clock_ms(now)));
  return true;
}

}  // namespace bulkhead
