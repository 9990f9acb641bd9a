#include "storage/store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

using testing::HasSubstr;

constexpr PairId kVolume(7);
constexpr std::uint64_t kCapacity = 64 * kMiB;
constexpr std::uint64_t kBlocksPerIo = kMaxIoSize / kBlockSize;

Tags make_tags(Tag first, std::size_t count) {
  Tags tags(count);
  std::iota(tags.begin(), tags.end(), first);
  return tags;
}

class StoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kVolume, kCapacity, "metadata").ok());
    ASSERT_TRUE(store_.flush());
  }

  sim::Medium::Counters take_counters() { return std::exchange(store_.medium.get_counters(), {}); }

  void fill_replica(Tag first_tag) {
    for (std::uint64_t offset = 0; offset < kCapacity; offset += kMaxIoSize) {
      store_.write(kVolume, offset, make_tags(first_tag + offset / kBlockSize, kBlocksPerIo));
      ASSERT_TRUE(store_.flush());
    }
  }

  SimulatedStore store_{kCapacity};
};

TEST_F(StoreTest, WriteAndCommitCostOneDiskWrite) {
  take_counters();
  for (Sequence sequence = Sequence(1); sequence <= 100; ++sequence) {
    store_.write(kVolume, sequence * 2 * kChunkSize % kCapacity, {sequence});
    ASSERT_TRUE(store_.flush());
    store_->commit(kVolume, sequence);
    store_.world.run_for(std::chrono::milliseconds(5));
  }
  const auto counters = take_counters();
  EXPECT_EQ(counters.write_count, 100);
  EXPECT_EQ(counters.flush_count + counters.read_count, 0);
}

TEST_F(StoreTest, ConcurrentWritesShareOneDiskWrite) {
  take_counters();
  for (Tag tag = 1; tag <= 32; ++tag) store_.write(kVolume, tag * kChunkSize, {tag});
  EXPECT_GE(store_->get_pending_bytes(), 32 * kBlockSize);
  ASSERT_TRUE(store_.flush());
  EXPECT_EQ(take_counters().write_count, 1);
  EXPECT_EQ(store_->get_pending_bytes(), 0);
}

TEST_F(StoreTest, CommitBecomesDurableWithoutFlush) {
  store_.write(kVolume, 0, {1});
  ASSERT_TRUE(store_.flush());
  store_->commit(kVolume, Sequence(1));
  store_.world.run_for(std::chrono::milliseconds(110));
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_EQ(store_->find_replica(kVolume)->committed_sequence, 1);
}

TEST_F(StoreTest, BlockReadCostsOneDiskReadOnceItsChecksumPageIsCached) {
  store_.write(kVolume, 0, {1, 2});
  store_.run_until_idle();
  EXPECT_EQ(store_.read(kVolume, 0, 1), Tags{1});
  take_counters();
  EXPECT_EQ(store_.read(kVolume, kBlockSize, 1), Tags{2});
  EXPECT_EQ(take_counters().read_count, 1);
}

TEST_F(StoreTest, LargeWritesAreWrittenOnceOnAFullDisk) {
  fill_replica(1);
  store_.run_until_idle();
  take_counters();
  fill_replica(1'000'000);
  store_.run_until_idle();
  EXPECT_LT(take_counters().written_bytes, kCapacity * 11 / 10);
}

TEST_F(StoreTest, SparseChunksTouchFewBlocks) {
  store_.write(kVolume, 5 * kBlockSize, {1});
  Tags sparse_chunk(kBlocksPerChunk);
  sparse_chunk[9] = 2;
  store_->install_blocks(kVolume, kChunkSize, make_content(kChunkSize, sparse_chunk), Sequence(4));
  store_.run_until_idle();
  // Two blocks are the second copies of the manifest and of the table page.
  EXPECT_LT(take_counters().written_bytes, 18 * kBlockSize);
  EXPECT_EQ(store_.read(kVolume, kChunkSize, kBlocksPerChunk), sparse_chunk);
  EXPECT_EQ(store_->get_stored_bytes(kVolume), 2 * kChunkSize);
  EXPECT_EQ(store_->get_chunk_version(kVolume, 1), 4);
}

TEST_F(StoreTest, AcceptsAnUnalignedBufferAndDoesNotRetainIt) {
  const Tags tags = make_tags(1, kBlocksPerChunk + 1);
  const Buffer data = make_content(0, tags).data;
  const Buffer frame = Buffer::allocate(data.size() + 1);
  std::ranges::copy(data.as_span(), frame.data() + 1);
  store_->write(kVolume, 0, frame.slice(1, data.size()), {});
  EXPECT_TRUE(frame.is_unique());
  store_.run_until_idle();
  EXPECT_EQ(store_.read(kVolume, 0, tags.size()), tags);
}

TEST_F(StoreTest, CheckpointSurvivesATransientReadError) {
  store_.write(kVolume, 0, {1});
  store_.run_until_idle();
  store_.medium.get_options().read_error_probability = 1;
  take_counters();
  store_.write(kVolume, kBlockSize, {2});
  ASSERT_TRUE(store_.world.run_until([&] { return store_.medium.get_counters().read_count > 0; }));
  store_.medium.get_options().read_error_probability = 0;
  store_.run_until_idle();
  EXPECT_EQ(store_.read(kVolume, 0, 2), (Tags{1, 2}));
}

TEST_F(StoreTest, CheckpointKeepsTheChecksumsWhileAllReadsFailForSeconds) {
  store_.write(kVolume, 0, {1});
  store_.run_until_idle();
  store_.medium.get_options().read_error_probability = 1;
  take_counters();
  store_.write(kVolume, kBlockSize, {2});
  ASSERT_TRUE(store_.world.run_until([&] { return store_.medium.get_counters().read_count > 0; }));
  store_.world.run_for(std::chrono::seconds(3));
  store_.medium.get_options().read_error_probability = 0;
  store_.run_until_idle();
  EXPECT_EQ(store_.read(kVolume, 0, 2), (Tags{1, 2}));
}

TEST_F(StoreTest, IdleStoreHasNoTimer) {
  store_.write(kVolume, 0, {1});
  store_->commit(kVolume, Sequence(1));
  store_.run_until_idle();
  const std::uint64_t event_count = store_.world.get_event_count();
  store_.world.run_for(std::chrono::hours(1));
  EXPECT_EQ(store_.world.get_event_count(), event_count);
}

TEST_F(StoreTest, NewReplicaOnAFullDiskShowsNoDeletedData) {
  fill_replica(1);
  store_->delete_replica(kVolume);
  ASSERT_TRUE(store_->create_replica(kVolume, kCapacity, "").ok());
  for (std::uint64_t offset = 0; offset < kCapacity; offset += kChunkSize) {
    store_.write(kVolume, offset, {9});
  }
  store_.run_until_idle();
  ASSERT_TRUE(store_.restart().ok());
  Tags expected(kBlocksPerChunk);
  expected[0] = 9;
  for (std::uint64_t offset = 0; offset < kCapacity; offset += kChunkSize) {
    ASSERT_EQ(store_.read(kVolume, offset, kBlocksPerChunk), expected);
  }
}

TEST_F(StoreTest, RestartReadsNoData) {
  fill_replica(1);
  store_.run_until_idle();
  take_counters();
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_LT(take_counters().read_bytes,
            kLogAreaCount * Geometry::compute(kCapacity).log_area_size + kMiB);
}

TEST_F(StoreTest, ReportsOnlyTheBadBlocksUntilTheyAreRepaired) {
  store_.write(kVolume, 0, {1, 2, 3, 4});
  store_.run_until_idle();
  store_.medium.corrupt_block(store_.find_blocks(2).back());
  store_.medium.make_unreadable(store_.find_blocks(3).back());
  EXPECT_EQ(store_.read(kVolume, 0, 4), (Tags{1, kBadBlock, kBadBlock, 4}));
  store_->install_blocks(kVolume, kBlockSize, make_content(kBlockSize, {2, 3}), Sequence(1));
  store_.run_until_idle();
  EXPECT_EQ(store_.read(kVolume, 0, 4), (Tags{1, 2, 3, 4}));
}

TEST_F(StoreTest, RefusesAnInvalidBatchBeforeAValidOne) {
  for (const Tag tag : {1, 2}) {
    store_.write(kVolume, 0, {tag});
    ASSERT_TRUE(store_.flush());
  }
  store_.medium.make_unreadable(store_.find_blocks(1).front() - kBlockSize);  // Its records.
  const Status status = store_.restart();
  EXPECT_EQ(status.code(), StatusCode::kDataLoss);
  EXPECT_THAT(get_message(status), HasSubstr("log batch 2 is corrupt"));
}

TEST_F(StoreTest, DiscardedBatchIsNeverCompletedByALaterTornWrite) {
  store_.write(kVolume, 0, {1});
  ASSERT_TRUE(store_.flush());
  const std::uint64_t offset = store_.find_blocks(1).front();
  store_.medium.corrupt_block(offset);
  ASSERT_TRUE(store_.restart().ok());
  store_.medium.write(offset, make_content(0, {1}).data.as_span());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_EQ(store_->find_replica(kVolume)->last_sequence, 0);
}

TEST_F(StoreTest, NoFlushCompletesAfterAFailedWrite) {
  store_.medium.get_options().write_error_probability = 1;
  store_.write(kVolume, 0, {1});
  EXPECT_FALSE(store_.flush());
  EXPECT_FALSE(store_.failure.ok());
  store_.medium.get_options().write_error_probability = 0;
  take_counters();
  store_.write(kVolume, 0, {2});
  EXPECT_FALSE(store_.flush());
  EXPECT_EQ(take_counters().write_count, 0);
}

TEST_F(StoreTest, CompletionMayDestroyTheStore) {
  store_.write(kVolume, 0, {1});
  store_->flush([&] { store_.close(); });
  store_->flush([] { ADD_FAILURE() << "a completion ran after destruction"; });
  store_.run_until_idle();
}

TEST_F(StoreTest, RefusesInvalidReplicas) {
  EXPECT_EQ(store_->create_replica(PairId(8), kBlockSize, "").code(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(store_->create_replica(kVolume, kBlockSize, "").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(store_->grow_replica(kVolume, kCapacity + kBlockSize).code(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(store_->grow_replica(kVolume, kMiB).code(), StatusCode::kInvalidArgument);
}

TEST_F(StoreTest, ShrinkingReturnsOnlyTheChunksAfterTheLastWrite) {
  store_.write(kVolume, 3 * kChunkSize, {1});
  store_->shrink_replica(kVolume, kBlockSize);
  ASSERT_TRUE(store_.flush());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_EQ(store_->get_provisioned_bytes(), 4 * kChunkSize);
  EXPECT_EQ(store_.read(kVolume, 3 * kChunkSize, 1), Tags{1});
  EXPECT_TRUE(store_->grow_replica(kVolume, kCapacity).ok());
}

TEST_F(StoreTest, ReadOnlyStoreReplaysTheLogAndWritesNothing) {
  store_.write(kVolume, 0, {1});
  ASSERT_TRUE(store_.flush());
  store_.lose_power();
  take_counters();
  ASSERT_TRUE(store_.open({.is_read_only = true}).ok());
  store_.run_until_idle();
  EXPECT_EQ(store_.read(kVolume, 0, 1), Tags{1});
  const auto counters = take_counters();
  EXPECT_EQ(counters.write_count + counters.flush_count, 0);
}

TEST_F(StoreTest, SurvivesTheLossOfOneSuperblockCopy) {
  const NodeId node_id = store_->get_node_id();
  store_.medium.write(0, make_content(0, {5}).data.as_span());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_EQ(store_->get_node_id(), node_id);
}

TEST(StoreLimitTest, CheckpointsTheLargestPossibleCatalog) {
  for (const std::uint64_t size : {kChunkSize, 2 * kChunkSize, 3 * kChunkSize, 4 * kChunkSize}) {
    SimulatedStore store(kCapacity);
    ASSERT_TRUE(store.open().ok());
    const std::string metadata(get_replica_metadata_limit(size), 'm');
    PairId replica_count;
    while (store->create_replica(replica_count + 1, size, metadata).ok()) {
      ++replica_count;
      for (std::size_t count = 0; count < get_uncommitted_write_limit(size); ++count) {
        store->write_zeros(replica_count, {0, size});
      }
    }
    EXPECT_EQ(replica_count, kCapacity / size);
    store->set_node_metadata(std::string(kMaxMetadataSize, 'n'));
    store.run_until_idle();
    store->set_node_metadata("written after the checkpoint");
    ASSERT_TRUE(store.flush());
    ASSERT_TRUE(store.restart().ok());
    const auto& writes = store->find_replica(replica_count)->uncommitted_writes;
    ASSERT_EQ(writes.size(), get_uncommitted_write_limit(size));
    EXPECT_EQ(writes.back().range, (ByteRange{0, size}));
  }
}

TEST(StoreLimitTest, LargeReplicaIsFreedOverSeveralCheckpointsAndRestarts) {
  constexpr std::uint64_t kLargeSize = 128 * kGiB;
  SimulatedStore store(kLargeSize);
  ASSERT_TRUE(store.open().ok());
  const auto create_rows = [&](PairId id) {
    ASSERT_TRUE(store->create_replica(id, kLargeSize, "").ok());
    for (std::uint64_t offset = 0; offset < kLargeSize; offset += kChunkSize) {
      store->install_blocks(id, offset, {}, Sequence(1));
    }
    store.run_until_idle();
  };
  create_rows(kVolume);
  store->delete_replica(kVolume);
  EXPECT_EQ(store->get_provisioned_bytes(), 0);
  // The table has 16 MiB, and the first checkpoint flushes a quarter of it.
  store.medium.get_counters() = {};
  ASSERT_TRUE(store.world.run_until([&] { return store.medium.get_counters().flush_count > 0; }));
  EXPECT_LT(store.medium.get_counters().written_bytes, 6 * kMiB);
  store.world.run_for(std::chrono::milliseconds(5));
  ASSERT_TRUE(store.restart().ok());
  EXPECT_TRUE(store->list_replicas().empty());
  create_rows(PairId(8));
  ASSERT_TRUE(store.restart().ok());
  EXPECT_EQ(store->list_replicas(), std::vector{PairId(8)});
}

TEST(StoreOpenTest, RefusesAnUnknownFormatVersion) {
  SimulatedStore store(kCapacity);
  store.medium.write(0, encode_superblock({.format_version = 1}).as_span());
  EXPECT_THAT(get_message(store.open()), HasSubstr("format version 1"));
}

TEST(StoreOpenTest, RefusesForeignData) {
  SimulatedStore store(kCapacity);
  store.medium.write(64 * kKiB, make_content(0, {5}).data.as_span());
  EXPECT_THAT(get_message(store.open()), HasSubstr("no valid superblock"));
  EXPECT_EQ(store.medium.get_counters().write_count, 0);
}

TEST(StoreOpenTest, TebibyteReplicaCostsOnlyWhatItStores) {
  SimulatedStore store(kTiB);
  ASSERT_TRUE(store.open().ok());
  ASSERT_TRUE(store->create_replica(kVolume, kTiB, "").ok());
  store.write(kVolume, kTiB - kBlockSize, {1});
  store.run_until_idle();
  EXPECT_EQ(store.read(kVolume, kTiB - kBlockSize, 1), Tags{1});
  store->write_zeros(kVolume, {0, kTiB});
  EXPECT_EQ(store->get_stored_bytes(kVolume), 0);
  store->delete_replica(kVolume);
  store.run_until_idle();
  EXPECT_LT(store.medium.get_counters().written_bytes, 32 * kBlockSize);
}

// Each checkpoint takes several times the age at which a generation ends.
TEST_F(StoreTest, LightWritesDoNotWaitForTheCheckpointsOfASlowDisk) {
  constexpr Duration kLatency = std::chrono::milliseconds(800);
  store_.medium.get_options().latency = {kLatency, kLatency};
  Duration longest_flush{};
  for (std::uint64_t index = 0; index < 100; ++index) {
    const Duration started_at = store_.world.get_time();
    store_.write(kVolume, index * kChunkSize, {index + 1});
    ASSERT_TRUE(store_.flush());
    longest_flush = std::max(longest_flush, store_.world.get_time() - started_at);
  }
  EXPECT_LT(to_seconds(longest_flush), to_seconds(5 * kLatency));

  // The last generation still gets its checkpoint, which copies its blocks out of the log.
  for (int round = 0; round < 5; ++round) store_.run_until_idle();
  EXPECT_GE(store_.find_blocks(100).size(), 2);
}

TEST_F(StoreTest, ReadsThatWaitForOneChecksumPageAreVerifiedInBoundedEvents) {
  const Tags tags = make_tags(1, kBlocksPerIo);
  fill_replica(1);
  store_.world.set_long_turn_handler([](const std::string&, std::uint64_t work) {
    ADD_FAILURE() << "one event did " << work << " units of work";
  });
  // The disk's latencies are random, so the page arrives after most of the data in some rounds.
  for (int round = 0; round < 20; ++round) {
    store_.run_until_idle();
    int pending_count = 32;
    for (int count = pending_count; count > 0; --count) {
      store_->read(kVolume, {0, kMaxIoSize}, [&](const ReadResult& result) {
        EXPECT_EQ(extract_tags(0, result), tags);
        --pending_count;
      });
    }
    ASSERT_TRUE(store_.world.run_until([&] { return pending_count == 0; }));
  }
}

}  // namespace
}  // namespace bulkhead::storage
