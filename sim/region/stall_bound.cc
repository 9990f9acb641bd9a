#include "sim/region/stall_bound.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <vector>

namespace bulkhead::region {

double get_optimal_stall_seconds(std::span<CopyJob> jobs, double rate) {
  std::ranges::sort(jobs, {}, &CopyJob::start_seconds);
  std::priority_queue<double, std::vector<double>, std::greater<>> remaining_seconds;
  double now = 0;
  double total_seconds = 0;
  const auto run_until = [&](double end) {
    while (!remaining_seconds.empty() && now < end) {
      const double seconds = remaining_seconds.top();
      remaining_seconds.pop();
      if (now + seconds > end) {
        remaining_seconds.push(seconds - (end - now));
        break;
      }
      now += seconds;
      total_seconds += now;
    }
    now = end;
  };
  for (const CopyJob& job : jobs) {
    run_until(job.start_seconds);
    remaining_seconds.push(job.bytes / rate);
    total_seconds -= job.writer_seconds;
  }
  run_until(HUGE_VAL);
  return total_seconds;
}

}  // namespace bulkhead::region
