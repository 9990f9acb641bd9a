#include "io/busy_poll_policy.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <string_view>

#include "common/file_descriptor.h"

namespace bulkhead {

bool has_idle_processors() {
  static const FileDescriptor kLoadFile(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};  // "0.20 0.18 0.12 RUNNABLE/TOTAL PID"
  cpu_set_t processors;
  if (::pread(kLoadFile.get(), text.data(), text.size() - 1, 0) <= 0 ||
      ::sched_getaffinity(0, sizeof(processors), &processors) != 0) {
    return false;
  }
  const std::string_view line(text.data());
  int runnable_count = CPU_SETSIZE;
  std::from_chars(line.data() + line.rfind(' ', line.find('/')) + 1, line.end(), runnable_count);
  return 4 * runnable_count <= 3 * CPU_COUNT(&processors);
}

}  // namespace bulkhead
