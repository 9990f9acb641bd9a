#include "io/processor_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>
#include <vector>

#include "common/file_descriptor.h"
#include "common/files.h"

namespace bulkhead {
namespace {

// Counts the threads of the whole machine, whatever their affinity.
int read_runnable_count() {
  static const FileDescriptor kLoadFile(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};  // "0.20 0.18 0.12 RUNNABLE/TOTAL PID"
  int runnable_count = CPU_SETSIZE;
  if (::pread(kLoadFile.get(), text.data(), text.size() - 1, 0) <= 0) return runnable_count;
  const std::string_view line(text.data());
  std::from_chars(line.data() + line.rfind(' ', line.find('/')) + 1, line.end(), runnable_count);
  return runnable_count;
}

}  // namespace

bool ProcessorLoad::has_idle_processors(Time now) {
  static const int kProcessorCount = static_cast<int>(::sysconf(_SC_NPROCESSORS_ONLN));
  cpu_set_t mask;
  return ::sched_getaffinity(0, sizeof(mask), &mask) == 0 &&
         has_idle_processors(now, mask, kProcessorCount, read_runnable_count(),
                             [] { return read_file("/proc/stat").value_or(""); });
}

bool ProcessorLoad::has_idle_processors(Time now, const cpu_set_t& mask,
                                        int machine_processor_count, int machine_runnable_count,
                                        absl::AnyInvocable<std::string()> read_statistics) {
  const int processor_count = CPU_COUNT(&mask);
  const double min_idle_count = std::max(1.0, processor_count / 4.0);
  if (processor_count - machine_runnable_count >= min_idle_count) return true;
  if (processor_count >= machine_processor_count || processor_count == 1) return false;
  // The runnable threads may be on processors outside the mask.
  if (now < next_sample_time_) return was_idle_;
  next_sample_time_ = now + kSampleInterval;
  const TickCounts previous = std::exchange(sampled_ticks_, sum_ticks(read_statistics(), mask));
  const auto idle_ticks = static_cast<double>(sampled_ticks_.idle - previous.idle);
  const auto total_ticks = static_cast<double>(sampled_ticks_.total - previous.total);
  was_idle_ = previous.total > 0 && total_ticks > 0 &&
              processor_count * idle_ticks >= min_idle_count * total_ticks;
  return was_idle_;
}

// A processor's line is "cpuINDEX user nice system idle iowait irq softirq steal guest guest_nice".
// The first two counts include the last two.
ProcessorLoad::TickCounts ProcessorLoad::sum_ticks(const std::string& statistics,
                                                   const cpu_set_t& mask) {
  constexpr std::size_t kIdleField = 4;
  constexpr std::size_t kIoWaitField = 5;
  constexpr std::size_t kStealField = 8;
  TickCounts sums;
  for (absl::string_view line : absl::StrSplit(statistics, '\n')) {
    if (!absl::ConsumePrefix(&line, "cpu")) break;
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
    unsigned processor_index = 0;
    if (fields.size() <= kStealField || !absl::SimpleAtoi(fields[0], &processor_index) ||
        !CPU_ISSET(processor_index, &mask)) {
      continue;
    }
    for (std::size_t index = 1; index <= kStealField; ++index) {
      std::int64_t tick_count = 0;
      if (!absl::SimpleAtoi(fields[index], &tick_count)) return {};
      sums.total += tick_count;
      if (index == kIdleField || index == kIoWaitField) sums.idle += tick_count;
    }
  }
  return sums;
}

}  // namespace bulkhead
