#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// Bytes, from "4096", "64MiB", "64M" or "1.5 GiB".
Result<std::uint64_t> parse_size(std::string_view text);
// Bytes per second, from "10Gbit" or "50MiB/s". Refuses a unit that could mean either, as in "10G".
Result<std::uint64_t> parse_rate(std::string_view text);
// From "250ms", "1.5s", "10m", "12h" or "30d".
Result<Duration> parse_duration(std::string_view text);

// A recovery budget: a fraction of the zone's bandwidth, or an absolute rate.
struct Budget {
  bool is_fraction = true;
  double value = 0.2;  // In [0, 1] if is_fraction, otherwise bytes per second.
};
// From "20%", "50MiB/s" or "0".
Result<Budget> parse_budget(std::string_view text);
// For a budget in etcd, which may have a unit that parse_budget() refuses: "50M" is 50 MiB/s.
Result<Budget> parse_stored_budget(std::string_view text);

std::string format_size(std::uint64_t bytes);
std::string format_duration(Duration duration);
// RFC 3339, in UTC.
std::string format_wall_time(WallTime time);

}  // namespace bulkhead
