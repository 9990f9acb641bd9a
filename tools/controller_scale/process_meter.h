#pragma once

#include <sys/types.h>

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "common/status.h"
#include "dev/supervisor.h"

namespace bulkhead {

// The processor time that a zone's running control processes use from start() on.
class ProcessMeter {
 public:
  static Result<ProcessMeter> start(const Supervisor& cluster);

  // By process name. It leaves out the processes that have exited since.
  [[nodiscard]] Result<nlohmann::ordered_json> read_usage() const;

 private:
  struct Sample {
    pid_t pid = 0;
    double cpu_seconds = 0;
    double main_thread_seconds = 0;
    double main_thread_wait_seconds = 0;  // Ready to run, and without a processor.
    std::uint64_t resident_bytes = 0;
  };

  static Result<Sample> read_sample(pid_t pid);

  std::chrono::steady_clock::time_point started_at_ = std::chrono::steady_clock::now();
  std::map<std::string, Sample> samples_;
};

inline double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

}  // namespace bulkhead
