#include "tools/controller_scale/process_meter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

namespace bulkhead {

Result<ProcessMeter> ProcessMeter::start(const Supervisor& cluster) {
  ProcessMeter meter;
  for (const Role role : {Role::kController, Role::kPlacement, Role::kEtcd}) {
    for (const ProcessSpec* process : cluster.get_layout().region.list_processes(role)) {
      const std::optional<pid_t> pid = cluster.find_pid(*process);
      if (!pid) continue;
      BULKHEAD_ASSIGN_OR_RETURN(sample, read_sample(*pid));
      meter.samples_[process->name] = sample;
    }
  }
  BULKHEAD_ASSIGN_OR_RETURN(sample, read_sample(getpid()));
  meter.samples_["fleet"] = sample;
  return meter;
}

Result<ProcessMeter::Sample> ProcessMeter::read_sample(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return make_error(StatusCode::kNotFound, "process {} has exited", pid);
  std::int64_t running_ns = 0;
  std::int64_t waiting_ns = 0;
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> running_ns >> waiting_ns) ||
      !(std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_page_count >>
        resident_page_count)) {
    return make_error(StatusCode::kUnavailable, "cannot read schedstat and statm in /proc/{}", pid);
  }
  return Sample{pid, to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)),
                to_seconds(Duration(running_ns)), to_seconds(Duration(waiting_ns)),
                resident_page_count * sysconf(_SC_PAGESIZE)};
}

Result<nlohmann::ordered_json> ProcessMeter::read_usage() const {
  const double seconds = to_seconds(std::chrono::steady_clock::now() - started_at_);
  nlohmann::ordered_json usage{{"seconds", round_to_thousandths(seconds)}};
  for (const auto& [name, first] : samples_) {
    const Result<Sample> last = read_sample(first.pid);
    if (absl::IsNotFound(last.status())) continue;
    BULKHEAD_RETURN_IF_ERROR(last.status());
    const double main_thread_seconds = last->main_thread_seconds - first.main_thread_seconds;
    usage[name] = {
        {"cores", round_to_thousandths((last->cpu_seconds - first.cpu_seconds) / seconds)},
        {"main_thread_cores", round_to_thousandths(main_thread_seconds / seconds)},
        {"main_thread_seconds", round_to_thousandths(main_thread_seconds)},
        {"main_thread_wait_seconds",
         round_to_thousandths(last->main_thread_wait_seconds - first.main_thread_wait_seconds)},
        {"resident_mib", last->resident_bytes / kMiB}};
  }
  return usage;
}

}  // namespace bulkhead
