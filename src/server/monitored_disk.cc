#include "server/monitored_disk.h"

namespace bulkhead {

bool MonitoredDisk::check_slowness() {
  const Time now = runtime_.get_time();
  if (!operations_.empty()) slowness_.record_wait(operations_.front().started_at, now);
  return slowness_.is_slow(now);
}

void MonitoredDisk::read(std::uint64_t offset, Buffer buffer, Completion completion) {
  disk_.read(offset, std::move(buffer), start_operation(std::move(completion)));
}

void MonitoredDisk::write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
                          Completion completion) {
  disk_.write(offset, std::move(buffers), durability, start_operation(std::move(completion)));
}

void MonitoredDisk::flush(Completion completion) {
  disk_.flush(start_operation(std::move(completion)));
}

Disk::Completion MonitoredDisk::start_operation(Completion completion) {
  // A deque keeps its elements in place as it grows and shrinks at its ends.
  Operation& operation =
      operations_.emplace_back(Operation{runtime_.get_time(), std::move(completion)});
  return [this, &operation](Status status) {
    const Time now = runtime_.get_time();
    slowness_.record_wait(operation.started_at, now);
    durations_.record_duration(now - operation.started_at);
    Completion original = std::exchange(operation.completion, nullptr);
    while (!operations_.empty() && !operations_.front().completion) operations_.pop_front();
    original(std::move(status));
  };
}

}  // namespace bulkhead
