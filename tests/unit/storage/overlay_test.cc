#include <gtest/gtest.h>

#include <numeric>

#include "common/injected_bug.h"
#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr PairId kOverlaidPair(7);
constexpr std::uint64_t kOverlaidSize = 128 * kMiB;

// A written replica whose blocks are then overwritten at random.
class OverlayTest : public testing::Test {
 protected:
  void fill_store(std::uint64_t capacity, StoreOptions options = {}) {
    store_.emplace(capacity);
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

  void overwrite_blocks(std::uint64_t count) {
    for (std::uint64_t i = 1; i <= count; ++i) {
      const std::uint64_t block = random_.draw_below(tags_.size());
      store_->write(kOverlaidPair, block * kBlockSize, {tags_[block] += tags_.size()});
      (*store_)->commit(kOverlaidPair, (*store_)->find_replica(kOverlaidPair)->last_sequence);
      ASSERT_TRUE(i % 32 != 0 || store_->flush());
    }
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
  Tags tags_ = Tags(kOverlaidSize / kBlockSize);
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
  fill_store(kOverlaidSize * 3 / 2);
  const std::uint64_t write_count = tags_.size() / 4;
  for (int pass = 0; pass < 2; ++pass) {
    take_counters();
    for (std::uint64_t i = 1; i <= write_count; ++i) {
      Tag* first = &tags_[4 * random_.draw_below(write_count)];
      for (Tag& tag : std::span(first, 4)) tag += tags_.size();
      store_->write(kOverlaidPair, (first - tags_.data()) * kBlockSize, Tags(first, first + 4));
      (*store_)->commit(kOverlaidPair, (*store_)->find_replica(kOverlaidPair)->last_sequence);
      ASSERT_TRUE(i % 4 != 0 || store_->flush());
    }
  }
  // This includes the second copies of the metadata, which frequent checkpoints write.
  const std::uint64_t log_write_count = write_count / 4;
  EXPECT_LT(take_counters().write_count - log_write_count, write_count * 4 / 5);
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
