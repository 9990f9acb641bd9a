#pragma once

#include <sched.h>

#include <cstdint>
#include <string>

#include "common/types.h"

namespace bulkhead {

// The load of the processors in the calling thread's affinity mask.
class ProcessorLoad {
 public:
  // /proc/stat counts in ticks of 10 ms, and the kernel visits every interrupt to produce it.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(200);

  // Whether at least one of them, and at least a quarter, have nothing to run.
  bool has_idle_processors(Time now);

  // The same for any machine. `read_statistics` returns the text of /proc/stat.
  bool has_idle_processors(Time now, const cpu_set_t& mask, int machine_processor_count,
                           int machine_runnable_count,
                           absl::AnyInvocable<std::string()> read_statistics);

 private:
  struct TickCounts {
    std::int64_t idle = 0;
    std::int64_t total = 0;
  };

  static TickCounts sum_ticks(const std::string& statistics, const cpu_set_t& mask);

  TickCounts sampled_ticks_;
  Time next_sample_time_;
  bool was_idle_ = false;
};

}  // namespace bulkhead
