#include "suspension_monitor.h"

#include <sched.h>

#include <algorithm>

#include "common/check.h"

namespace bulkhead::api_load {
namespace {

constexpr Duration kWakeInterval = std::chrono::milliseconds(20);
// A busy machine delays single threads, but not those of all its processors for this long.
constexpr Duration kMinSuspension = std::chrono::milliseconds(150);

}  // namespace

SuspensionMonitor::SuspensionMonitor() : progressed_at_(std::chrono::steady_clock::now()) {
  cpu_set_t processors;
  BULKHEAD_CHECK(sched_getaffinity(0, sizeof processors, &processors) == 0, "errno {}", errno);
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (!CPU_ISSET(index, &processors)) continue;
    threads_.emplace_back([this, index](const std::stop_token& stop) {
      cpu_set_t processor{};
      CPU_SET(index, &processor);
      BULKHEAD_CHECK(sched_setaffinity(0, sizeof processor, &processor) == 0, "errno {}", errno);
      for (; !stop.stop_requested(); std::this_thread::sleep_for(kWakeInterval)) record_progress();
    });
  }
}

void SuspensionMonitor::record_progress() {
  const std::scoped_lock lock(mutex_);
  const Time now = std::chrono::steady_clock::now();
  if (now - progressed_at_ >= kMinSuspension)
    suspensions_.push_back({progressed_at_ + kWakeInterval, now});
  progressed_at_ = now;
}

Duration SuspensionMonitor::measure_suspension(Time start) {
  record_progress();
  const std::scoped_lock lock(mutex_);
  Duration total{};
  for (const Interval& suspension : suspensions_)
    total += suspension.end - std::clamp(start, suspension.start, suspension.end);
  return total;
}

}  // namespace bulkhead::api_load
