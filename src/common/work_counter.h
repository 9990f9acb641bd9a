#pragma once

#include <cstdint>

namespace bulkhead {

// The thread's work that could grow with a volume or a disk: one unit for each chunk visited, and
// for each kBytesPerWorkUnit checksummed. The simulator has no processor time, and bounds this.
inline constinit thread_local std::uint64_t work_unit_count = 0;

inline constexpr std::uint64_t kBytesPerWorkUnit = 64;

}  // namespace bulkhead
