#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "common/types.h"

namespace bulkhead::api_load {

// Finds the intervals in which this process ran on none of its processors, as when a hypervisor
// suspends the whole machine. A caller that does not run observes no latency of the API.
class SuspensionMonitor {
 public:
  SuspensionMonitor();

  // The suspended part of the time from `start` until now.
  Duration measure_suspension(Time start);

 private:
  struct Interval {
    Time start;
    Time end;
  };

  void record_progress();

  std::mutex mutex_;
  Time progressed_at_;
  std::vector<Interval> suspensions_;
  std::vector<std::jthread> threads_;  // Last, so that they end first.
};

}  // namespace bulkhead::api_load
