// Measures what grows with a store's size: its memory, its restart and its longest turn.

#include <malloc.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <random>

#include "common/check.h"
#include "counting_disk.h"
#include "eliding_disk.h"
#include "io/file_disk.h"
#include "storage/store.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kVolumeSize = 64 * kGiB;
constexpr std::uint64_t kBatchWriteCount = 128;

double get_resident_mib() {
  std::uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return static_cast<double>(page_count * ::getpagesize()) / kMiB;
}

Duration get_thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class LargeStore {
 public:
  LargeStore(const std::filesystem::path& directory, std::uint64_t size, std::uint64_t fill_percent)
      : size_(size),
        capacity_(size * 100 / fill_percent),
        block_(Buffer::copy_from(std::string(kBlockSize, 'x'))),
        loop_(EventLoop::create().value()) {
    const auto path = directory / fmt::format("large-store-bench-{}", ::getpid());
    disk_ = std::make_unique<CountingDisk>(std::make_unique<ElidingDisk>(
        *loop_,
        open_file_disk(*loop_, {path, Store::compute_disk_size(capacity_), /*preallocate=*/false})
            .value(),
        block_));
    std::filesystem::remove(path);
    initial_mib_ = get_resident_mib();
    open_store();
    for (std::uint64_t index = 0; index < size / kVolumeSize; ++index) {
      BULKHEAD_CHECK(store_->create_replica(PairId(index + 1), kVolumeSize, "").ok());
    }
  }

  // Gives each chunk a row. An error marker takes an extent, but no data.
  void fill_chunks(bool is_sequential) {
    const std::uint64_t stride = is_sequential ? 1 : 2'654'435'761;  // A prime.
    const std::uint64_t chunk_count = size_ / kChunkSize;
    const Buffer zeros = Buffer::allocate_zeroed(kBlockSize);
    for (std::uint64_t index = 0; index < chunk_count; ++index) {
      const std::uint64_t offset = index * stride % chunk_count * kChunkSize;
      write_block(offset, zeros, {offset % kVolumeSize});
      if (index % 4096 == 0) wait_for_flush();
    }
    wait_for_flush();
    wait_for(std::chrono::seconds(5));
  }

  void measure_writes(std::uint64_t write_count) {
    disk_->take_counters();
    Timer timer(*loop_);
    std::vector<Duration> turns;
    record_turns(timer, turns);
    double peak_mib = 0;
    Duration longest_flush{};
    for (std::uint64_t index = 0; index < write_count; ++index) {
      write_block(random_() % (size_ / kBlockSize) * kBlockSize, block_, {});
      if (index % kBatchWriteCount == 0) longest_flush = std::max(longest_flush, wait_for_flush());
      if (index % 8192 == 0) peak_mib = std::max(peak_mib, get_resident_mib() - initial_mib_);
    }
    wait_for_flush();
    std::ranges::sort(turns);
    const DiskCounters counters = disk_->take_counters();
    const auto count = static_cast<double>(write_count);
    fmt::print(
        "{} writes: {:.2f} blocks and {:.2f} requests each, {:.0f} MiB for each TiB, "
        "turn p99.9 {:.1f} ms, longest {:.1f} ms, longest flush {} ms\n",
        write_count, static_cast<double>(counters.written_bytes) / kBlockSize / count,
        static_cast<double>(counters.write_count + counters.read_count) / count,
        peak_mib * kTiB / static_cast<double>(size_),
        1000 * to_seconds(turns[turns.size() * 999 / 1000]), 1000 * to_seconds(turns.back()),
        to_milliseconds(longest_flush));
  }

  void measure_restart() {
    store_.reset();
    ::malloc_trim(0);  // A new process has no pages to reuse.
    wait_for(std::chrono::seconds(1));
    disk_->take_counters();
    const Time start = loop_->get_time();
    const Duration start_thread_time = get_thread_time();
    open_store();
    fmt::print("restart: {} ms, {} ms of processor time, {} MiB read, {:.0f} MiB for each TiB\n",
               to_milliseconds(loop_->get_time() - start),
               to_milliseconds(get_thread_time() - start_thread_time),
               disk_->take_counters().read_bytes / kMiB,
               (get_resident_mib() - initial_mib_) * kTiB / static_cast<double>(size_));
  }

 private:
  void open_store() {
    const auto on_failure = [](const Status& status) {
      BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
    };
    Store::open(*loop_, *disk_, {.capacity = capacity_, .on_failure = on_failure},
                [this](auto store) {
                  store_ = std::move(store).value();
                  loop_->stop();
                });
    loop_->run();
  }

  void write_block(std::uint64_t offset, const Buffer& data,
                   std::vector<std::uint64_t> bad_blocks) {
    const PairId id(offset / kVolumeSize + 1);
    store_->write(id, offset % kVolumeSize, data, std::move(bad_blocks));
    store_->commit(id, store_->find_replica(id)->last_sequence);
  }

  // A turn is measured as the processor time between the expirations of a timer of 0.1 ms, so that
  // other processes do not count.
  void record_turns(Timer& timer, std::vector<Duration>& turns) {
    timer.start(std::chrono::microseconds(100), [this, &timer, &turns, start = get_thread_time()] {
      turns.push_back(get_thread_time() - start);
      record_turns(timer, turns);
    });
  }

  Duration wait_for_flush() {
    const Time start = loop_->get_time();
    store_->flush([this] { loop_->stop(); });
    loop_->run();
    return loop_->get_time() - start;
  }

  void wait_for(Duration duration) {
    loop_->schedule(duration, [this] { loop_->stop(); });
    loop_->run();
  }

  std::uint64_t size_;
  std::uint64_t capacity_;
  Buffer block_;
  std::mt19937_64 random_;
  double initial_mib_ = 0;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<CountingDisk> disk_;
  std::unique_ptr<Store> store_;
};

}  // namespace
}  // namespace bulkhead

int main(int argc, char** argv) try {
  std::filesystem::path directory;
  std::uint64_t volume_count = 32;
  std::vector<std::uint64_t> write_counts = {3'200'000, 500'000};
  CLI::App app("Measures a store of terabytes, whose data blocks take no space.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", directory, "Needs about 2.5 GiB for each TiB")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--volumes", volume_count, "Of 64 GiB each")->check(CLI::Range(1, 1024));
  app.add_option("--writes", write_counts, "Uniform 4 KiB writes before each restart")
      ->delimiter(',')
      ->check(CLI::Range(10'000, 1'000'000'000));
  std::uint64_t fill_percent = 92;
  app.add_option("--fill-percent", fill_percent)->check(CLI::Range(1, 100));
  bool is_sequential = false;
  app.add_flag("--sequential", is_sequential, "Fills the volumes in order, which takes less time");
  CLI11_PARSE(app, argc, argv);
  bulkhead::LargeStore store(directory, volume_count * bulkhead::kVolumeSize, fill_percent);
  store.fill_chunks(is_sequential);
  for (const std::uint64_t write_count : write_counts) {
    store.measure_writes(write_count);
    store.measure_restart();
    std::fflush(stdout);
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
