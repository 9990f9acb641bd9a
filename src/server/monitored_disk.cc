#include "server/monitored_disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace bulkhead {
namespace {

// The slowest disk that is acceptable.
constexpr Duration kOperationTime = std::chrono::milliseconds(5);
constexpr double kBytesPerSecond = 20e6;
// For how long later operations may overtake one. A disk that hangs writes can go on serving reads.
constexpr Duration kMaxOvertakeTime = std::chrono::seconds(5);
// A slow disk is hung once an operation has waited twice as long as any that it has completed,
// within these bounds. With a fixed timeout, a very slow disk would alternate between the states.
constexpr Duration kMinHangTime = std::chrono::seconds(3);
constexpr Duration kMaxHangTime = std::chrono::seconds(30);
// Reads count by their offset, so the retries of one bad sector count once.
constexpr std::size_t kFailedReadLimit = 16;
constexpr Duration kFailedReadLifetime = std::chrono::seconds(30);

Duration compute_transfer_time(std::uint64_t byte_count) {
  return from_seconds(static_cast<double>(byte_count) / kBytesPerSecond);
}

}  // namespace

// Writes that share a flush complete together, so the disk may have done most of their work.
Duration MonitoredDisk::record_wait(const Operation& operation, Time now) {
  const Duration other_work =
      std::min(completed_work_ - operation.earlier_work, operation.queued_work + kMaxOvertakeTime);
  const Duration work =
      operation.own_work + other_work + outstanding_write_time_ - operation.write_time;
  slowness_.record_wait(operation.started_at + work, now);
  return now - operation.started_at - work;
}

NodeHealth MonitoredDisk::check_health() {
  const Time now = runtime_.get_time();
  const Duration wait = operations_.empty() ? Duration() : record_wait(operations_.front(), now);
  if (!slowness_.is_slow(now)) {
    longest_completed_wait_ = {};
    return now < unreadable_until_ ? NodeHealth::kSlow : NodeHealth::kHealthy;
  }
  const Duration timeout = std::clamp(2 * longest_completed_wait_, kMinHangTime, kMaxHangTime);
  return wait >= timeout ? NodeHealth::kHung : NodeHealth::kSlow;
}

void MonitoredDisk::read(std::uint64_t offset, Buffer buffer, Completion completion) {
  const std::uint64_t byte_count = buffer.size();
  disk_.read(offset, std::move(buffer),
             [this, offset, finish = start_operation(byte_count, 0, std::move(completion))](
                 Status status) mutable {
               if (!status.ok()) record_failed_read(offset);
               finish(std::move(status));
             });
}

void MonitoredDisk::record_failed_read(std::uint64_t offset) {
  const Time now = runtime_.get_time();
  std::erase_if(failed_reads_,
                [now](const auto& entry) { return now - entry.second > kFailedReadLifetime; });
  failed_reads_[offset] = now;
  if (failed_reads_.size() < kFailedReadLimit) return;
  if (now >= std::exchange(unreadable_until_, now + kFailedReadLifetime)) {
    spdlog::warn("the disk has failed reads at {} offsets within {} s, and counts as slow",
                 kFailedReadLimit, to_seconds(kFailedReadLifetime));
  }
  failed_reads_.clear();
}

void MonitoredDisk::write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
                          Completion completion) {
  std::uint64_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  disk_.write(offset, std::move(buffers), durability,
              start_operation(0, byte_count, std::move(completion)));
}

void MonitoredDisk::flush(Completion completion) {
  disk_.flush(start_operation(0, 0, std::move(completion)));
}

Disk::Completion MonitoredDisk::start_operation(std::uint64_t read_bytes,
                                                std::uint64_t written_bytes,
                                                Completion completion) {
  const Duration write_time = compute_transfer_time(written_bytes);
  const Duration work = kOperationTime + compute_transfer_time(read_bytes) + write_time;
  outstanding_write_time_ += write_time;
  // A deque keeps its elements in place as it grows and shrinks at its ends.
  Operation& operation =
      operations_.emplace_back(Operation{runtime_.get_time(), work, write_time, completed_work_,
                                         outstanding_work_, std::move(completion)});
  outstanding_work_ += work;
  return [this, &operation](Status status) {
    const Time now = runtime_.get_time();
    longest_completed_wait_ = std::max(longest_completed_wait_, record_wait(operation, now));
    completed_work_ += operation.own_work;
    outstanding_work_ -= operation.own_work;
    outstanding_write_time_ -= operation.write_time;
    durations_.record_duration(now - operation.started_at);
    Completion original = std::exchange(operation.completion, nullptr);
    while (!operations_.empty() && !operations_.front().completion) operations_.pop_front();
    original(std::move(status));
  };
}

}  // namespace bulkhead
