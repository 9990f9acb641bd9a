#pragma once

#include <span>

namespace bulkhead::region {

struct CopyJob {
  double start_seconds = 0;   // When the copy can start.
  double writer_seconds = 0;  // When its writer starts to wait.
  double bytes = 0;
};

// The total stall when `jobs` share one link of `rate` in shortest-remaining-first order, which no
// order improves on among those that start a copy only for a waiting writer.
double get_optimal_stall_seconds(std::span<CopyJob> jobs, double rate);

}  // namespace bulkhead::region
