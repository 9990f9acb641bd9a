#include <gtest/gtest.h>

#include <numeric>

#include "common/injected_bug.h"
#include "storage/engine/disk_costs.h"
#include "storage/engine/format.h"
#include "tests/unit/storage/queued_disk.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

using std::chrono::microseconds;

constexpr PairId kOverlaidPair(7);
constexpr std::uint64_t kOverlaidSize = 128 * kMiB;

// A written replica whose blocks are then overwritten at random.
class OverlayTest : public testing::Test {
 protected:
  void fill_store(std::uint64_t capacity, StoreOptions options = {}) {
    store_.emplace(capacity);
    if (timing_) {
      store_->medium.get_options() = {.latency = {microseconds(40), microseconds(40)},
                                      .flush_latency = {microseconds(60), microseconds(60)}};
      store_->wrap_disk = [this](Disk& disk) -> Disk& {
        return queued_disk_.emplace(store_->world, disk, *timing_);
      };
    }
    ASSERT_TRUE(store_->open(std::move(options)).ok());
    ASSERT_TRUE((*store_)->create_replica(kOverlaidPair, kOverlaidSize, "").ok());
    std::iota(tags_.begin(), tags_.end(), Tag{1});
    for (std::uint64_t offset = 0; offset < kOverlaidSize; offset += kChunkSize) {
      store_->write(kOverlaidPair, offset, get_chunk_tags(offset));
      ASSERT_TRUE(store_->flush());
    }
    store_->run_until_idle();
    take_counters();
  }

  void write_span(std::uint64_t block, std::uint64_t block_count) {
    const auto span = std::span(tags_).subspan(block, block_count);
    for (Tag& tag : span) tag += tags_.size();
    store_->write(kOverlaidPair, block * kBlockSize, Tags(span.begin(), span.end()));
    (*store_)->commit(kOverlaidPair, (*store_)->find_replica(kOverlaidPair)->last_sequence);
  }

  void overwrite_blocks(std::uint64_t count, std::uint64_t span_length = 1,
                        std::uint64_t writes_per_batch = 32) {
    for (std::uint64_t i = 1; i <= count; ++i) {
      write_span(span_length * random_.draw_below(tags_.size() / span_length), span_length);
      ASSERT_TRUE(i % writes_per_batch != 0 || store_->flush());
    }
  }

  // Reads 1 MiB at a time from `offset`, all at once.
  void verify_large_reads(std::uint64_t offset, std::uint64_t count) {
    std::uint64_t finished_count = 0;
    for (std::uint64_t start = offset; start < offset + count * kMiB; start += kMiB) {
      (*store_)->read(kOverlaidPair, {start, kMiB}, [&, start](const ReadResult& content) {
        ++finished_count;
        wrong_read_count_ +=
            !std::ranges::equal(extract_tags(start, content),
                                std::span(tags_).subspan(start / kBlockSize, kMiB / kBlockSize));
      });
    }
    ASSERT_TRUE(store_->world.run_until([&] { return finished_count == count; }));
  }

  [[nodiscard]] Tags get_chunk_tags(std::uint64_t offset) const {
    const Tag* first = &tags_[offset / kBlockSize];
    return {first, first + kBlocksPerChunk};
  }

  void verify_content() {
    for (std::uint64_t offset = 0; offset < kOverlaidSize; offset += kChunkSize) {
      ASSERT_EQ(store_->read(kOverlaidPair, offset, kBlocksPerChunk), get_chunk_tags(offset));
    }
  }

  sim::Medium::Counters take_counters() { return std::exchange(store_->medium.get_counters(), {}); }

  sim::Random random_{1};
  std::uint64_t wrong_read_count_ = 0;
  Tags tags_ = Tags(kOverlaidSize / kBlockSize);
  std::optional<QueuedDisk::Timing> timing_;  // With it, the store must not restart.
  std::optional<QueuedDisk> queued_disk_;
  std::optional<SimulatedStore> store_;
};

TEST_F(OverlayTest, FullOverlayNeedsFewRequestsForEachWrite) {
  fill_store(kOverlaidSize * 3 / 2);
  overwrite_blocks(tags_.size());
  take_counters();
  overwrite_blocks(tags_.size());
  const auto counters = take_counters();
  EXPECT_LT(counters.write_count + counters.read_count, tags_.size() / 2);
  EXPECT_LT(counters.written_bytes, 4 * kOverlaidSize);
  verify_content();
}

TEST_F(OverlayTest, LargeOverlayTakesWritesOfSeveralBlocksInRuns) {
  fill_store(kOverlaidSize * 3 / 2, {.request_cost = kDefaultRequestCost});
  const std::uint64_t write_count = tags_.size() / 4;
  for (int pass = 0; pass < 2; ++pass) {
    take_counters();
    overwrite_blocks(write_count, 4, 4);
  }
  // This includes the second copies of the metadata, which frequent checkpoints write.
  const std::uint64_t log_write_count = write_count / 4;
  EXPECT_LT(take_counters().write_count - log_write_count, write_count * 4 / 5);
  verify_content();
}

TEST_F(OverlayTest, MeasuredRequestCostDecidesWhereWritesOfSeveralBlocksGo) {
  timing_.emplace();
  fill_store(kOverlaidSize * 3 / 2);
  // For each written block, once the store has adapted. Only merges of runs read.
  const auto count_read_blocks = [&](Duration write_request_time) {
    timing_->write_request_time = write_request_time;
    for (const Duration end = store_->world.get_time() + std::chrono::seconds(3);
         store_->world.get_time() < end;) {
      overwrite_blocks(64, 4, 16);
      store_->world.run_for(std::chrono::milliseconds(30));
    }
    overwrite_blocks(tags_.size() / 4, 4, 16);
    take_counters();
    overwrite_blocks(tags_.size() / 4, 4, 16);
    return static_cast<double>(take_counters().read_bytes) / kOverlaidSize;
  };
  EXPECT_LT(count_read_blocks(microseconds(6)), 0.2);
  EXPECT_GT(count_read_blocks(microseconds(100)), 0.6);
  verify_content();
}

TEST_F(OverlayTest, FullStoreAbsorbsRewritesOfAFewBlocks) {
  fill_store(kOverlaidSize, {.request_cost = 4});
  constexpr std::uint64_t kWriteCount = 16384;
  constexpr std::uint64_t kHotBlockCount = 64;
  for (std::uint64_t i = 1; i <= kWriteCount; ++i) {
    write_span(tags_.size() / kHotBlockCount * (i % kHotBlockCount), 1);
    ASSERT_TRUE(i % kHotBlockCount != 0 || store_->flush());
  }
  const std::uint64_t generation_count =
      kWriteCount * kBlockSize / Geometry::compute(kOverlaidSize).log_area_size;
  const std::uint64_t log_write_count = kWriteCount / kHotBlockCount;
  EXPECT_LT(take_counters().write_count - log_write_count, generation_count * kHotBlockCount / 2);
  verify_content();
}

TEST_F(OverlayTest, FullStoreKeepsScatteredAndDirectWritesThroughRestarts) {
  fill_store(kOverlaidSize);
  for (int round = 0; round < 20; ++round) {
    overwrite_blocks(random_.draw_between(500, 1500));
    overwrite_blocks(random_.draw_between(1, 60), kBlocksPerChunk, 100);
    overwrite_blocks(random_.draw_below(600));
    ASSERT_TRUE(store_->flush());
    ASSERT_TRUE(round % 2 == 0 || store_->restart().ok());
  }
  verify_content();
}

TEST_F(OverlayTest, SequentialReaderNeedsFewRequestsForAFullOverlay) {
  fill_store(kOverlaidSize * 3 / 2, {.request_cost = kDefaultRequestCost});
  overwrite_blocks(tags_.size());
  store_->world.run_for(std::chrono::milliseconds(500));
  take_counters();
  for (std::uint64_t offset = 0; offset < kOverlaidSize; offset += 8 * kMiB)
    verify_large_reads(offset, 8);
  const auto counters = take_counters();
  EXPECT_EQ(wrong_read_count_, 0);
  EXPECT_LT(counters.read_count, 12 * kOverlaidSize / kMiB);
  EXPECT_GT(counters.read_bytes, kOverlaidSize * 11 / 10) << "the overlay is not full";
  EXPECT_LT(counters.read_bytes, kOverlaidSize * 5 / 4);
}

TEST_F(OverlayTest, CheckpointEndsWhatWasReadAhead) {
  for (const bool has_bug : {false, true}) {
    set_injected_bugs(has_bug ? "keep_outdated_read_ahead" : "");
    fill_store(kOverlaidSize * 3 / 2, {.request_cost = kDefaultRequestCost});
    // Each round replaces the runs of the last, so their extents are reused at once.
    const auto rewrite_blocks = [&] {
      for (int round = 0; round < 6; ++round) {
        for (std::uint64_t block = 0; block < 16 * kMiB / kBlockSize; block += 16)
          write_span(block, 1);
        ASSERT_TRUE(store_->flush());
      }
      store_->world.run_for(std::chrono::milliseconds(100));
    };
    rewrite_blocks();
    for (std::uint64_t offset = 0; offset < 16 * kMiB; offset += 4 * kMiB) {
      verify_large_reads(offset, 4);
      rewrite_blocks();
    }
    EXPECT_EQ(std::exchange(wrong_read_count_, 0) > 0, has_bug);
  }
  set_injected_bugs("");
}

TEST_F(OverlayTest, MergesYieldToSingleWrites) {
  timing_ = {.block_time = microseconds(6)};
  fill_store(kOverlaidSize * 3 / 2);
  const auto measure_p99 = [&] {
    std::vector<Duration> latencies(4000);
    for (Duration& latency : latencies) {
      const Duration start = store_->world.get_time();
      overwrite_blocks(1, 1, 1);
      latency = store_->world.get_time() - start;
      store_->world.run_for(random_.draw_duration(microseconds(200), microseconds(600)));
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() * 99 / 100].count();
  };
  overwrite_blocks(tags_.size());
  store_->world.run_for(std::chrono::milliseconds(50));
  take_counters();
  const auto p99 = measure_p99();
  EXPECT_GT(take_counters().read_bytes, 2000 * kBlockSize) << "nothing was merged";
  set_injected_bugs("merge_without_yielding");
  EXPECT_LT(p99, measure_p99() * 3 / 4);
  set_injected_bugs("");
  verify_content();
}

TEST_F(OverlayTest, IdleStoreDrainsTheOverlayAlsoAfterARestart) {
  for (const bool restarts : {false, true}) {
    fill_store(kOverlaidSize * 3 / 2);
    overwrite_blocks(4096);
    ASSERT_TRUE(!restarts || store_->restart().ok());
    take_counters();
    verify_content();
    EXPECT_GT(take_counters().read_bytes, kOverlaidSize + 3500 * kBlockSize);
    store_->run_until_idle();
    take_counters();
    verify_content();
    const std::uint64_t chunk_count = kOverlaidSize / kChunkSize;
    EXPECT_EQ(take_counters().read_count, chunk_count + chunk_count / kRowsPerChecksumPage);
    store_->run_until_idle();
    const std::uint64_t event_count = store_->world.get_event_count();
    store_->world.run_for(std::chrono::hours(1));
    EXPECT_EQ(store_->world.get_event_count(), event_count);
  }
}

TEST_F(OverlayTest, NewReplicaTakesAllTheSpaceThatTheOverlayBorrowed) {
  constexpr PairId kOther(8);
  fill_store(kOverlaidSize * 3 / 2);
  overwrite_blocks(tags_.size());
  ASSERT_TRUE((*store_)->create_replica(kOther, kOverlaidSize / 2, "").ok());
  for (std::uint64_t offset = 0; offset < kOverlaidSize / 2; offset += kChunkSize) {
    store_->write(kOther, offset, {offset + 1});
  }
  overwrite_blocks(4096);
  ASSERT_TRUE(store_->restart().ok());
  verify_content();
  for (std::uint64_t offset = 0; offset < kOverlaidSize / 2; offset += kChunkSize) {
    ASSERT_EQ(store_->read(kOther, offset, 1), Tags{offset + 1});
  }
}

TEST_F(OverlayTest, EntryLimitBoundsWhatARestartReads) {
  std::vector<std::uint64_t> read_counts;
  for (const std::uint64_t limit : {0, 8192}) {
    fill_store(kOverlaidSize * 3 / 2, {.overlay_entry_limit = limit});
    overwrite_blocks(tags_.size());
    take_counters();
    ASSERT_TRUE(store_->restart().ok());
    read_counts.push_back(take_counters().read_count);
    verify_content();
  }
  EXPECT_LE(read_counts[1], read_counts[0] + 8);
}

// The most written blocks during 300 uniform writes to a sparse store of 64 table pages.
std::uint64_t measure_peak_block_count(std::uint64_t entry_limit, std::uint64_t capacity_percent) {
  constexpr std::uint64_t kChunkCount = 64 * kRowsPerTablePage;
  SimulatedStore store(kChunkCount * capacity_percent / 100 * kChunkSize);
  EXPECT_TRUE(
      store.open({.overlay_entry_limit = entry_limit, .request_cost = 0, .log_size_limit = 0})
          .ok());
  EXPECT_TRUE(store->create_replica(kOverlaidPair, kChunkCount * kChunkSize, "").ok());
  const auto write_block = [&](std::uint64_t chunk_index) {
    store.write(kOverlaidPair, chunk_index * kChunkSize, {1});
    const Sequence sequence = store->find_replica(kOverlaidPair)->last_sequence;
    store->commit(kOverlaidPair, sequence);
    EXPECT_TRUE(std::uint64_t{sequence} % 30 != 0 || store.flush());
  };
  for (std::uint64_t index = 0; index < kChunkCount; ++index) write_block(index);
  store.run_until_idle();
  sim::Random random(1);
  std::uint64_t peak_count = 0;
  for (int round = 0; round < 160; ++round) {
    store.medium.get_counters() = {};
    for (int i = 0; i < 300; ++i) write_block(random.draw_below(kChunkCount));
    peak_count = std::max(peak_count, store.medium.get_counters().written_bytes / kBlockSize);
  }
  return peak_count;
}

TEST(OverlayPacingTest, NoCheckpointMergesMostPagesAtOnce) {
  for (const bool has_bug : {false, true}) {
    set_injected_bugs(has_bug ? "merge_without_deadline" : "");
    // The first store reaches the limit of entries, and the second that of extents.
    EXPECT_EQ(measure_peak_block_count(100'000, 150) > 900, has_bug);
    EXPECT_EQ(measure_peak_block_count(StoreOptions().overlay_entry_limit, 100) > 900, has_bug);
  }
  set_injected_bugs("");
}

TEST_F(OverlayTest, RunOutlivesAReadThatBeganBeforeItsMerge) {
  for (const bool has_bug : {false, true}) {
    set_injected_bugs(has_bug ? "release_run_during_read" : "");
    fill_store(kOverlaidSize * 3 / 2);
    const Tags old_tags = tags_;
    overwrite_blocks(512);
    const std::uint64_t block = std::ranges::mismatch(tags_, old_tags).in1 - tags_.begin();
    store_->world.run_for(std::chrono::seconds(5));

    // The idle store's next read is the first of the merge.
    take_counters();
    ASSERT_TRUE(store_->world.run_until([&] { return take_counters().read_count > 0; }));
    auto& latency = store_->medium.get_options().latency;
    const auto usual_latency =
        std::exchange(latency, {std::chrono::seconds(2), std::chrono::seconds(2)});
    Tags result;
    (*store_)->read(
        kOverlaidPair, {block * kBlockSize, kBlockSize},
        [&](const ReadResult& content) { result = extract_tags(block * kBlockSize, content); });
    latency = usual_latency;
    store_->world.run_for(std::chrono::milliseconds(500));
    // Direct writes take the lowest free extents.
    for (std::uint64_t offset = 0; offset < 16 * kChunkSize; offset += kChunkSize) {
      store_->write(kOverlaidPair, kOverlaidSize / 2 + offset,
                    get_chunk_tags(kOverlaidSize / 2 + offset));
    }
    store_->run_until_idle();
    EXPECT_EQ(result == Tags{tags_[block]}, !has_bug);
  }
  set_injected_bugs("");
}

}  // namespace
}  // namespace bulkhead::storage
