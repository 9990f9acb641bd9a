// Measures the storage engine alone: several stores, each with a thread and a file on one disk.

#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <barrier>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <map>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "common/check.h"
#include "counting_disk.h"
#include "io/file_disk.h"
#include "storage/store.h"

namespace bulkhead {
namespace {

constexpr PairId kVolume(1);

enum class Pattern { kUniform, kZipf, kSequential };

struct Job {
  Pattern pattern = Pattern::kUniform;
  std::uint64_t io_size = kBlockSize;
  double write_share = 1;
  int queue_depth = 1;         // For each store. At depth 1, only the first store runs.
  bool covers_volume = false;  // It ends after the volume's size instead of after --seconds.
};

const std::map<std::string, Job> kJobs = {
    {"age", {Pattern::kUniform, kBlockSize, 1, 128, true}},
    {"write-qd1", {Pattern::kUniform, kBlockSize, 1, 1}},
    {"read-qd1", {Pattern::kUniform, kBlockSize, 0, 1}},
    {"write", {Pattern::kUniform, kBlockSize, 1, 128}},
    {"write-zipf", {Pattern::kZipf, kBlockSize, 1, 128}},
    {"mixed-zipf", {Pattern::kZipf, 2 * kBlockSize, 0.75, 64}},
    {"write-16k", {Pattern::kUniform, 16 * kKiB, 1, 128}},
    {"write-64k", {Pattern::kUniform, 64 * kKiB, 1, 16}},
    {"read", {Pattern::kUniform, kBlockSize, 0, 64}},
    {"read-1m", {Pattern::kSequential, kMiB, 0, 4}},
    {"write-1m", {Pattern::kSequential, kMiB, 1, 8}},
};

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> jobs = {"age",       "write",    "write-zipf", "mixed-zipf", "write-16k",
                                   "write-qd1", "read-qd1", "read",       "read-1m",    "write-1m"};
  int store_count = 4;
  std::uint64_t volume_mib = 2048;
  std::uint64_t fill_percent = 67;
  double seconds = 5;
  std::optional<std::int64_t> request_cost;
  std::uint64_t snapshot_count = 0;
};

struct Measurement {
  std::vector<Duration> latencies;
  Duration elapsed{};
  Duration user_time{};
  Duration system_time{};
  DiskCounters counters;
};

std::pair<Duration, Duration> get_thread_times() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const auto convert = [](const timeval& time) {
    return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
  };
  return {convert(usage.ru_utime), convert(usage.ru_stime)};
}

// A closed-loop client of one store. Every block starts with its own offset.
class Client {
 public:
  Client(const Options& options, int index)
      : size_(options.volume_mib * kMiB),
        capacity_(size_ * 100 / options.fill_percent +
                  (options.snapshot_count > 0 ? 2 * size_ : 0)),
        request_cost_(options.request_cost),
        random_(index),
        content_(Buffer::allocate(kMaxIoSize)),
        loop_(EventLoop::create().value()) {
    std::ranges::generate(content_.as_span(), std::ref(random_));
    const auto path = options.directory / fmt::format("storage-bench-{}-{}", ::getpid(), index);
    disk_ = std::make_unique<CountingDisk>(
        open_file_disk(*loop_, {path, Store::compute_disk_size(capacity_)}).value());
    std::filesystem::remove(path);
    overwrite_disk();
    open_store();
    BULKHEAD_CHECK(store_->create_replica(kVolume, size_, "").ok());
    run_job({Pattern::kSequential, kMiB, 1, 8, true}, {});
    create_snapshots(options.snapshot_count);
  }

  Measurement run_job(const Job& job, Duration duration, std::uint64_t request_limit = ~0ULL) {
    job_ = job;
    remaining_count_ = job.covers_volume ? size_ / job.io_size : request_limit;
    disk_->take_counters();
    const Time start = loop_->get_time();
    deadline_ = start + (job.covers_volume ? Duration(std::chrono::hours(24)) : duration);
    const auto [user_time, system_time] = get_thread_times();
    for (active_count_ = 0; active_count_ < job.queue_depth; ++active_count_) start_request(start);
    loop_->run();
    const auto [user_end, system_end] = get_thread_times();
    return {std::exchange(latencies_, {}), loop_->get_time() - start, user_end - user_time,
            system_end - system_time, disk_->take_counters()};
  }

  void pause(Duration duration) {
    loop_->schedule(duration, [this] { loop_->stop(); });
    loop_->run();
  }

  Duration measure_restart() {
    store_.reset();
    pause(std::chrono::milliseconds(100));
    const Time start = loop_->get_time();
    open_store();
    return loop_->get_time() - start;
  }

 private:
  // The writes between them pin up to the volume's size, and the jobs as much again.
  void create_snapshots(std::uint64_t count) {
    for (SnapshotId id(1); id <= count; ++id) {
      run_job({Pattern::kZipf}, std::chrono::hours(1),
              std::max<std::uint64_t>(size_ / kChunkSize / count, 1));
      const Status status = store_->create_snapshot({kVolume, id}, "");
      BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
    }
  }

  void open_store() {
    const auto on_failure = [](const Status& status) {
      BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
    };
    Store::open(*loop_, *disk_,
                {.capacity = capacity_, .on_failure = on_failure, .request_cost = request_cost_},
                [&](auto store) {
                  store_ = std::move(store).value();
                  loop_->stop();
                });
    loop_->run();
  }

  // A file system's first write to a block is slower than in the steady state.
  void overwrite_disk() {
    const Buffer zeros = Buffer::allocate_zeroed(8 * kMiB);
    for (std::uint64_t offset = 0; offset < disk_->get_size(); offset += zeros.size()) {
      disk_->write(offset, {zeros.slice(0, std::min(zeros.size(), disk_->get_size() - offset))},
                   Disk::Durability::kDurable, [this](const Status& status) {
                     BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
                     loop_->stop();
                   });
      loop_->run();
    }
  }

  std::uint64_t draw_offset() {
    const std::uint64_t count = size_ / job_.io_size;
    if (job_.pattern == Pattern::kSequential) return next_index_++ % count * job_.io_size;
    if (job_.pattern == Pattern::kUniform) return random_() % count * job_.io_size;
    // A log-uniform rank approximates Zipf with exponent 1. The prime scatters the ranks.
    const double rank = std::pow(count, std::uniform_real_distribution<>()(random_));
    return static_cast<std::uint64_t>(rank) * 2'654'435'761 % count * job_.io_size;
  }

  void start_request(Time now) {
    --remaining_count_;
    const std::uint64_t offset = draw_offset();
    if (std::bernoulli_distribution(job_.write_share)(random_)) {
      Buffer data = Buffer::copy_from(content_.as_span().first(job_.io_size));
      for (std::uint64_t block = offset; block < offset + job_.io_size; block += kBlockSize) {
        std::memcpy(data.data() + (block - offset), &block, sizeof(block));
      }
      store_->write(kVolume, offset, std::move(data), {});
      store_->flush([this, now, sequence = store_->find_replica(kVolume)->last_sequence] {
        store_->commit(kVolume, sequence);
        finish_request(now);
      });
      return;
    }
    store_->read(kVolume, {offset, job_.io_size}, [this, now, offset](const ReadResult& result) {
      BULKHEAD_CHECK(result.bad_blocks.empty() &&
                         std::memcmp(result.data.data(), &offset, sizeof(offset)) == 0,
                     "wrong data at offset {}", offset);
      finish_request(now);
    });
  }

  void finish_request(Time start) {
    const Time now = loop_->get_time();
    latencies_.push_back(now - start);
    if (now < deadline_ && remaining_count_ > 0) return start_request(now);
    if (--active_count_ == 0) loop_->stop();
  }

  std::uint64_t size_;
  std::uint64_t capacity_;
  std::optional<std::int64_t> request_cost_;
  std::mt19937_64 random_;
  Buffer content_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<CountingDisk> disk_;
  std::unique_ptr<Store> store_;
  Job job_;
  Time deadline_;
  std::uint64_t remaining_count_ = 0;
  std::uint64_t next_index_ = 0;
  int active_count_ = 0;
  std::vector<Duration> latencies_;
};

void print_row(const std::string& name, const std::vector<Measurement>& measurements) {
  Measurement total;
  for (const Measurement& measurement : measurements) {
    std::ranges::copy(measurement.latencies, std::back_inserter(total.latencies));
    total.elapsed = std::max(total.elapsed, measurement.elapsed);
    total.user_time += measurement.user_time;
    total.system_time += measurement.system_time;
    total.counters.add_counters(measurement.counters);
  }
  std::ranges::sort(total.latencies);
  const auto count = static_cast<double>(total.latencies.size());
  const auto get_percentile = [&](double share) {
    return to_seconds(total.latencies[static_cast<std::size_t>(share * count)]) * 1e6;
  };
  const double rate = count / to_seconds(total.elapsed);
  fmt::print("{:<11}{:>9.0f}{:>8.0f}{:>9.0f}{:>9.0f}{:>9.0f}{:>9.1f}{:>9.1f}", name, rate,
             rate * static_cast<double>(kJobs.at(name).io_size) / kMiB, get_percentile(0.5),
             get_percentile(0.99), get_percentile(0.999), to_seconds(total.user_time) * 1e6 / count,
             to_seconds(total.system_time) * 1e6 / count);
  const DiskCounters& counters = total.counters;
  for (const std::uint64_t value : {counters.written_bytes / kBlockSize, counters.write_count,
                                    counters.read_bytes / kBlockSize, counters.read_count}) {
    fmt::print("{:>10.2f}", static_cast<double>(value) / count);
  }
  fmt::print("\n");
  std::fflush(stdout);
}

void run_benchmark(const Options& options) {
  fmt::print("{:<11}{:>9}{:>8}{:>9}{:>9}{:>9}{:>9}{:>9}{:>10}{:>10}{:>10}{:>10}\n", "job", "IOPS",
             "MiB/s", "p50 us", "p99 us", "p99.9 us", "user us", "sys us", "w blocks", "writes",
             "r blocks", "reads");
  std::vector<Measurement> measurements(options.store_count);
  std::barrier barrier(options.store_count);
  const auto run_store = [&](int index) {
    Client client(options, index);
    for (const std::string& name : options.jobs) {
      barrier.arrive_and_wait();
      const Job& job = kJobs.at(name);
      measurements[index] = job.queue_depth > 1 || index == 0
                                ? client.run_job(job, from_seconds(options.seconds))
                                : Measurement();
      barrier.arrive_and_wait();
      if (index == 0) print_row(name, measurements);
    }
    if (index == 0) fmt::print("restart: {} ms\n", to_milliseconds(client.measure_restart()));
    barrier.arrive_and_wait();  // Deleting the files keeps the disk busy.
  };
  std::vector<std::jthread> threads;
  threads.reserve(options.store_count);
  for (int index = 0; index < options.store_count; ++index) threads.emplace_back(run_store, index);
}

}  // namespace
}  // namespace bulkhead

int main(int argc, char** argv) try {
  bulkhead::Options options;
  CLI::App app("Measures the storage engine without replication or a network.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Where to create the temporary disk files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--jobs", options.jobs)->delimiter(',')->check(CLI::IsMember(bulkhead::kJobs));
  app.add_option("--stores", options.store_count)->check(CLI::Range(1, 64));
  app.add_option("--volume-mib", options.volume_mib)->check(CLI::Range(64, 1 << 24));
  app.add_option("--fill-percent", options.fill_percent)->check(CLI::Range(1, 100));
  app.add_option("--seconds", options.seconds, "For each job")->check(CLI::PositiveNumber);
  app.add_option("--snapshots", options.snapshot_count, "Taken before the jobs, in added capacity")
      ->check(CLI::Range(bulkhead::kMaxSnapshotCount));
  app.add_option("--request-cost", options.request_cost,
                 "In blocks, instead of the measured one. 0 writes no sorted runs")
      ->check(CLI::Range(0, 32));
  app.footer("The last four columns are the disk's blocks and requests for each job request.");
  CLI11_PARSE(app, argc, argv);
  bulkhead::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
