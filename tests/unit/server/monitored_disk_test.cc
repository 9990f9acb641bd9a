#include "server/monitored_disk.h"

#include <gtest/gtest.h>

#include "sim/process.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Completes one operation at a time, in order.
class SerialDisk final : public Disk {
 public:
  SerialDisk(Runtime& runtime, Duration service_time)
      : service_time_(service_time), timer_(runtime) {}

  [[nodiscard]] std::uint64_t get_size() const override { return kGiB; }
  void read(std::uint64_t /*offset*/, Buffer /*buffer*/, Completion completion) override {
    flush(std::move(completion));
  }
  void write(std::uint64_t /*offset*/, std::vector<Buffer> /*buffers*/, Durability /*durability*/,
             Completion completion) override {
    if (!are_writes_hung) flush(std::move(completion));
  }
  void flush(Completion completion) override {
    completions_.push_back(std::move(completion));
    if (!timer_.is_pending()) serve_next();
  }

  bool are_writes_hung = false;

 private:
  void serve_next() {
    timer_.start(service_time_, [this] {
      Completion completion = std::move(completions_.front());
      completions_.pop_front();
      if (!completions_.empty()) serve_next();
      completion(Status());
    });
  }

  Duration service_time_;
  std::deque<Completion> completions_;
  Timer timer_;
};

bool is_slow_under_load(Duration service_time, int queue_depth, bool has_hung_write = false) {
  sim::World world;
  sim::Process process(world, {Role::kServer, "a", "server"});
  SerialDisk disk(process, service_time);
  MonitoredDisk monitored(process, disk);
  std::function<void(const Status&)> start_read = [&](const Status&) {
    monitored.read(0, Buffer::allocate_zeroed(4 * kKiB), start_read);
  };
  for (int index = 0; index < queue_depth; ++index) start_read({});
  if (has_hung_write) {
    disk.are_writes_hung = true;
    monitored.write(0, {Buffer::allocate_zeroed(4 * kKiB)}, Disk::Durability::kDurable,
                    [](const Status&) {});
    return world.run_until([&] { return monitored.check_health() != NodeHealth::kHealthy; }, 10s);
  }
  world.run_for(10s);
  return monitored.check_health() != NodeHealth::kHealthy;
}

// Like a write cache without FUA: the writes that arrive during a flush share the next one.
class FlushMergingDisk final : public Disk {
 public:
  FlushMergingDisk(Runtime& runtime, Duration time_per_write)
      : time_per_write_(time_per_write), timer_(runtime) {}

  [[nodiscard]] std::uint64_t get_size() const override { return kGiB; }
  void read(std::uint64_t /*offset*/, Buffer /*buffer*/, Completion completion) override {
    flush(std::move(completion));
  }
  void write(std::uint64_t /*offset*/, std::vector<Buffer> /*buffers*/, Durability /*durability*/,
             Completion completion) override {
    flush(std::move(completion));
  }
  void flush(Completion completion) override {
    completions_.push_back(std::move(completion));
    if (!timer_.is_pending()) timer_.start(Duration::zero(), [this] { flush_batch(); });
  }

 private:
  void flush_batch() {
    const Duration duration = time_per_write_ * std::ssize(completions_);
    timer_.start(duration, [batch = std::exchange(completions_, {})]() mutable {
      for (Completion& completion : batch) completion(Status());
    });
  }

  Duration time_per_write_;
  std::vector<Completion> completions_;
  Timer timer_;
};

bool is_ever_slow_with_merged_flushes(Duration time_per_mebibyte) {
  sim::World world;
  sim::Process process(world, {Role::kServer, "a", "server"});
  FlushMergingDisk disk(process, time_per_mebibyte);
  MonitoredDisk monitored(process, disk);
  const Buffer data = Buffer::allocate_zeroed(kMiB);
  int outstanding_count = 0;
  std::function<void()> start_writes = [&] {
    for (; outstanding_count < 48; ++outstanding_count) {
      monitored.write(0, {data}, Disk::Durability::kDurable, [&](const Status&) {
        if (--outstanding_count == 0) start_writes();
      });
    }
  };
  start_writes();
  for (int round = 0; round < 120; ++round) {
    world.run_for(250ms);
    if (monitored.check_health() != NodeHealth::kHealthy) return true;
  }
  return false;
}

TEST(MonitoredDiskTest, WritesThatShareAFlushExplainEachOthersWaits) {
  EXPECT_FALSE(is_ever_slow_with_merged_flushes(7ms));
  EXPECT_FALSE(is_ever_slow_with_merged_flushes(45ms));
  EXPECT_TRUE(is_ever_slow_with_merged_flushes(200ms));
  EXPECT_TRUE(is_ever_slow_with_merged_flushes(1h));
}

TEST(MonitoredDiskTest, LongQueueDoesNotMakeAFastDiskSlow) {
  EXPECT_FALSE(is_slow_under_load(1ms, 1000));
}

TEST(MonitoredDiskTest, ReadsDoNotExplainAHungWrite) {
  EXPECT_TRUE(is_slow_under_load(1ms, 4, /*has_hung_write=*/true));
}

TEST(MonitoredDiskTest, SlowDiskIsSlowUnderAnyLoad) {
  EXPECT_TRUE(is_slow_under_load(300ms, 1));
  EXPECT_TRUE(is_slow_under_load(50ms, 100));
}

}  // namespace
}  // namespace bulkhead
