#pragma once

#include <deque>
#include <map>

#include "common/duration_histogram.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "protocol/node_health.h"
#include "transport/slowness_detector.h"

namespace bulkhead {

// Times a disk's operations, so that a node with a slow or hung disk can give up its volumes. A
// wait counts only as far as the work that the disk completed meanwhile and the outstanding
// writes do not explain it, so a long queue alone does not make a disk slow. A disk that fails many
// reads counts as slow, because each of them waits for a repair.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  // Call a few times a second: a hung operation is noticed only here. Returns kHealthy, kSlow or
  // kHung.
  NodeHealth check_health();
  [[nodiscard]] bool is_slow(Time now) const {
    return slowness_.is_slow(now) || now < unreadable_until_;
  }
  [[nodiscard]] const DurationHistogram& get_durations() const { return durations_; }

  // Of the oldest outstanding operation. A hung disk adds nothing to get_durations().
  [[nodiscard]] Duration get_longest_wait(Time now) const {
    return operations_.empty() ? Duration::zero() : now - operations_.front().started_at;
  }

  [[nodiscard]] std::uint64_t get_size() const override { return disk_.get_size(); }
  [[nodiscard]] bool is_in_memory() const override { return disk_.is_in_memory(); }
  void read(std::uint64_t offset, Buffer buffer, Completion completion) override;
  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override;
  void flush(Completion completion) override;
  [[nodiscard]] bool can_discard() const override { return disk_.can_discard(); }
  void discard(std::vector<ByteRange> ranges, DiscardCompletion completion) override {
    disk_.discard(std::move(ranges), std::move(completion));
  }
  void enable_waiting_for_space() override { disk_.enable_waiting_for_space(); }
  [[nodiscard]] bool is_full() const override { return disk_.is_full(); }
  void read_free_bytes(FreeBytesCompletion completion) override {
    disk_.read_free_bytes(std::move(completion));
  }

 private:
  struct Operation {
    Time started_at;
    Duration own_work{};
    Duration write_time{};    // The part of own_work that transfers written bytes.
    Duration earlier_work{};  // completed_work_ at its start.
    Duration queued_work{};   // outstanding_work_ at its start.
    Completion completion;    // Null once it has completed.
  };

  Completion start_operation(std::uint64_t read_bytes, std::uint64_t written_bytes,
                             Completion completion);
  void record_failed_read(std::uint64_t offset);
  // Returns the part of the wait that no work explains.
  Duration record_wait(const Operation& operation, Time now);

  Runtime& runtime_;
  Disk& disk_;
  std::deque<Operation> operations_;  // From the oldest one that is outstanding.
  Duration completed_work_{};         // The time that the slowest acceptable disk would have taken.
  Duration outstanding_write_time_{};
  Duration outstanding_work_{};
  SlownessDetector slowness_;
  Duration longest_completed_wait_{};  // Unexplained, since the disk was last healthy.
  DurationHistogram durations_;
  std::map<std::uint64_t, Time> failed_reads_;  // The recent ones, by their offset.
  Time unreadable_until_ = Time::min();
};

}  // namespace bulkhead
