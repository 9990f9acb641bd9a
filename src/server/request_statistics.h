#pragma once

#include "common/duration_histogram.h"
#include "io/runtime.h"

namespace bulkhead {

// Counts a node's answered requests of one kind.
struct RequestStatistics {
  // Only one request in this many costs a clock reading. It is prime, so that a workload's period
  // is unlikely to match it.
  static constexpr std::uint64_t kSamplingInterval = 17;

  void record_reply(Runtime& runtime, Time arrived_at, std::uint64_t size) {
    bytes += size;
    if (count++ % kSamplingInterval == 0) {
      sampled_durations.record_duration(runtime.get_time() - arrived_at);
    }
  }

  std::uint64_t count = 0;
  std::uint64_t bytes = 0;
  DurationHistogram sampled_durations;
};

}  // namespace bulkhead
