#include <gtest/gtest.h>

#include "storage/engine/format.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr PairId kSource(3);
constexpr std::uint64_t kSourceChunkCount = 8;
constexpr ByteRange kSourceBlocks{0, kSourceChunkCount* kChunkSize};

ImageId make_snapshot_id(std::uint64_t number) { return {kSource, SnapshotId(number)}; }

std::uint32_t read_manifest_size(SimulatedStore& store) {
  const auto& block = *store.medium.get_image().at(0);
  return decode_superblock({reinterpret_cast<const char*>(block.data()), block.size()})
      ->manifest_size;
}

// The source is full of blocks with the tag 1, and has the sequence number 8.
class SnapshotTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store_.open().ok());
    ASSERT_TRUE(store_->create_replica(kSource, kSourceBlocks.length, "").ok());
    for (std::uint64_t index = 0; index < kSourceChunkCount; ++index) {
      store_.write(kSource, index * kChunkSize, Tags(kBlocksPerChunk, 1));
    }
  }

  void create_snapshot(std::uint64_t number) {
    ASSERT_TRUE(store_->create_snapshot(make_snapshot_id(number), "").ok());
  }

  void restart_from_checkpoint() {
    store_.run_until_idle();
    ASSERT_TRUE(store_.restart().ok());
  }

  std::vector<ByteRange> list_different_ranges(ImageId id, ImageId other_id) {
    std::vector<ByteRange> ranges;
    for (const Change& change : store_.list_differences(id, other_id, kSourceBlocks).changes) {
      ranges.push_back(change.range);
    }
    return ranges;
  }

  SimulatedStore store_{256 * kMiB};
};

TEST_F(SnapshotTest, SnapshotTakesASequenceNumberAndPinsOneChunkForEachChangedOne) {
  create_snapshot(1);
  EXPECT_EQ(store_->find_snapshot(make_snapshot_id(1))->sequence, 9);
  EXPECT_EQ(store_->find_replica(kSource)->uncommitted_writes.back().range, ByteRange());
  EXPECT_EQ(store_->get_pinned_bytes(), 0);
  EXPECT_EQ(store_->compute_newly_pinned_bytes(kSource, {kBlockSize, kChunkSize}), 2 * kChunkSize);
  store_.write(kSource, 0, {2});
  store_->write_zeros(kSource, {kChunkSize, kChunkSize});
  EXPECT_EQ(store_->compute_newly_pinned_bytes(kSource, {kBlockSize, kChunkSize}), 0);
  restart_from_checkpoint();
  EXPECT_EQ(store_->get_pinned_bytes(kSource), 2 * kChunkSize);
  EXPECT_EQ(store_.read(kSource, 0, 2), (Tags{2, 1}));
  EXPECT_EQ(store_.read(make_snapshot_id(1), 0, 2), (Tags{1, 1}));
  EXPECT_EQ(store_.read(make_snapshot_id(1), kChunkSize, 1), Tags{1});

  store_->delete_snapshot(make_snapshot_id(1));
  EXPECT_EQ(store_->compute_newly_pinned_bytes(kSource, kSourceBlocks), 0);
  store_.run_until_idle();
  EXPECT_EQ(store_->get_pinned_bytes(), 0);
  EXPECT_EQ(store_.read(kSource, 0, 2), (Tags{2, 1}));
}

TEST_F(SnapshotTest, ChunksWithoutDataAreNotHeld) {
  store_->write_zeros(kSource, {0, 3 * kChunkSize});
  EXPECT_EQ(store_->compute_snapshot_sizes(kSource).unshared_bytes, 5 * kChunkSize);
  create_snapshot(1);
  store_.write(kSource, 0, {2});
  EXPECT_EQ(store_->compute_snapshot_sizes(kSource).held_bytes, 5 * kChunkSize);
  restart_from_checkpoint();
  EXPECT_EQ(store_->compute_snapshot_sizes(kSource).held_bytes, 5 * kChunkSize);
}

TEST_F(SnapshotTest, TrimmedRowsThatSnapshotsSeeAreFreedUnlessTheyHideData) {
  const auto free_trimmed_rows = [this] {
    const Sequence sequence = store_->find_replica(kSource)->last_sequence;
    store_->commit(kSource, sequence);
    store_->free_trimmed_rows(kSource, kSourceBlocks, sequence);
  };
  store_->write_zeros(kSource, {0, 2 * kChunkSize});  // The sequence number 9.
  create_snapshot(1);
  store_->write_zeros(kSource, {2 * kChunkSize, kChunkSize});  // 11.
  create_snapshot(2);
  store_.write(kSource, 0, {2});
  free_trimmed_rows();
  restart_from_checkpoint();
  EXPECT_EQ(store_->get_head_row_bytes(kSource), 7 * kChunkSize);
  EXPECT_EQ(store_->get_pinned_bytes(), kChunkSize);
  EXPECT_EQ(store_->find_replica(kSource)->oldest_listable_sequence, 9);
  EXPECT_EQ(store_->find_snapshot(make_snapshot_id(1))->oldest_listable_sequence, 9);
  EXPECT_EQ(store_.read(make_snapshot_id(1), 2 * kChunkSize, 1), Tags{1});
  EXPECT_EQ(store_.read(make_snapshot_id(2), 2 * kChunkSize, 1), Tags{0});
  // An incremental backup still finds the trim.
  EXPECT_EQ(list_different_ranges(make_snapshot_id(2), make_snapshot_id(1)),
            (std::vector<ByteRange>{{2 * kChunkSize, kChunkSize}}));

  store_->delete_snapshot(make_snapshot_id(1));
  store_.run_until_idle();
  free_trimmed_rows();
  EXPECT_EQ(store_->get_head_row_bytes(kSource), 6 * kChunkSize);
  EXPECT_EQ(store_->find_snapshot(make_snapshot_id(2))->oldest_listable_sequence, 11);
  ASSERT_TRUE(store_->revert_replica(make_snapshot_id(2)).ok());
  EXPECT_EQ(store_->get_head_row_bytes(kSource), 5 * kChunkSize);
}

TEST_F(SnapshotTest, UncommittedTrimKeepsItsFlagInACheckpoint) {
  store_->write_zeros(kSource, kSourceBlocks);
  store_.write(kSource, 0, {2});
  restart_from_checkpoint();
  const auto& writes = store_->find_replica(kSource)->uncommitted_writes;
  EXPECT_EQ(writes.at(8).range, kSourceBlocks);
  EXPECT_TRUE(writes.at(8).is_trim);
  EXPECT_FALSE(writes.at(9).is_trim);
}

TEST_F(SnapshotTest, FetchedSnapshotHoldsEachChunkOnce) {
  const ImageId id = make_snapshot_id(1);
  ASSERT_TRUE(
      store_->add_snapshot(kSource, {.id = id.snapshot_id, .size = kSourceBlocks.length}).ok());
  for (std::uint64_t index = 0; index < kSourceChunkCount; ++index)
    store_->install_blocks(id, index * kChunkSize, {Buffer::allocate_zeroed(kBlockSize), {}},
                           Sequence(1));
  EXPECT_EQ(store_->compute_snapshot_sizes(kSource).held_bytes, kSourceBlocks.length);
  restart_from_checkpoint();
  store_.run_until_idle();
  EXPECT_EQ(store_->compute_snapshot_sizes(kSource).held_bytes, kSourceBlocks.length);
  create_snapshot(2);
  store_.run_until_idle();
  EXPECT_EQ(store_->compute_snapshot_sizes(kSource).held_bytes, 2 * kSourceBlocks.length);
}

TEST_F(SnapshotTest, RevertOnAFullStoreReusesTheRowsThatOnlyTheHeadHad) {
  constexpr std::uint64_t kChunkCount = 64;
  SimulatedStore store(kChunkCount * kChunkSize);
  ASSERT_TRUE(store.open().ok());
  const std::uint64_t size = store->get_capacity();
  ASSERT_TRUE(store->create_replica(kSource, size, "").ok());
  ASSERT_TRUE(store->create_snapshot(make_snapshot_id(1), "").ok());
  for (std::uint64_t tag = 1; tag <= 3; ++tag) {
    ASSERT_TRUE(store->revert_replica(make_snapshot_id(1)).ok());
    for (std::uint64_t offset = size; offset > 0; offset -= kChunkSize)
      store.write(kSource, offset - kChunkSize, Tags(1, tag));
  }
  store.flush();
  ASSERT_TRUE(store.restart().ok());
  for (std::uint64_t offset = 0; offset < size; offset += kChunkSize)
    EXPECT_EQ(store.read(kSource, offset, 2), (Tags{3, 0}));
}

TEST_F(SnapshotTest, PinnedSpaceIsNotAdmitted) {
  create_snapshot(1);
  store_.write(kSource, 0, {2});
  const std::uint64_t unprovisioned_bytes = store_->get_capacity() - kSourceBlocks.length;
  EXPECT_TRUE(
      absl::IsResourceExhausted(store_->create_replica(PairId(4), unprovisioned_bytes, "")));
  EXPECT_TRUE(store_->create_replica(PairId(4), unprovisioned_bytes - kChunkSize, "").ok());
  EXPECT_EQ(store_->get_free_bytes(), 0);
  EXPECT_EQ(store_->compute_newly_pinned_bytes(kSource, {kChunkSize, kBlockSize}), kChunkSize);
  EXPECT_DEATH(store_.write(kSource, kChunkSize, {3}), "");
}

TEST_F(SnapshotTest, DifferencesAreExactAfterARestartARevertAndTheDeletionOfASnapshotBetween) {
  create_snapshot(1);
  store_.write(kSource, kBlockSize, {2});
  create_snapshot(2);
  store_.write(kSource, 5 * kBlockSize, {3});
  create_snapshot(3);
  ASSERT_TRUE(store_->revert_replica(make_snapshot_id(1)).ok());
  store_.write(kSource, kChunkSize, {4});
  store_->delete_snapshot(make_snapshot_id(2));
  restart_from_checkpoint();
  std::vector<ByteRange> expected{{kBlockSize, kBlockSize}, {5 * kBlockSize, kBlockSize}};
  EXPECT_EQ(list_different_ranges(make_snapshot_id(3), make_snapshot_id(1)), expected);
  EXPECT_EQ(list_different_ranges(make_snapshot_id(1), make_snapshot_id(3)), expected);
  expected.push_back({kChunkSize, kBlockSize});
  EXPECT_EQ(list_different_ranges(kSource, make_snapshot_id(3)), expected);
  EXPECT_EQ(store_->get_pinned_bytes(), 2 * kChunkSize);
}

TEST_F(SnapshotTest, RevertGivesEveryChunkANewVersion) {
  create_snapshot(1);
  store_.write(kSource, 0, {2});
  ASSERT_TRUE(store_->revert_replica(make_snapshot_id(1)).ok());
  restart_from_checkpoint();
  const StoredReplica& stored = *store_->find_replica(kSource);
  EXPECT_EQ(stored.revert_sequence, 11);
  EXPECT_EQ(stored.revert_snapshot_id, 1);
  EXPECT_EQ(stored.oldest_listable_sequence, 11);
  EXPECT_EQ(stored.uncommitted_writes.back().range, kSourceBlocks);
  EXPECT_EQ(store_.list_changes(kSource, Sequence(), kSourceBlocks).changes,
            (std::vector<Change>{{kSourceBlocks, Sequence(11)}}));
  EXPECT_EQ(store_.read(kSource, 0, 1), Tags{1});
  EXPECT_EQ(store_->get_pinned_bytes(), 0);
}

TEST_F(SnapshotTest, BlockVersionCoversARevertAfterTheReplicaHasBeenACopy) {
  create_snapshot(1);
  store_.write(kSource, 0, {2});
  ASSERT_TRUE(store_->revert_replica(make_snapshot_id(1)).ok());
  const Sequence revert_sequence = store_->find_replica(kSource)->last_sequence;
  store_->reset_sequence(kSource, Sequence(), Sequence());
  store_->reset_sequence(kSource, revert_sequence, revert_sequence);
  EXPECT_EQ(store_->get_block_version(kSource, 0), revert_sequence);
}

TEST_F(SnapshotTest, ClonesOutliveTheirSourceAndPinTheirOriginOnce) {
  create_snapshot(1);
  const PairId first(4);
  const PairId second(5);
  ASSERT_TRUE(store_->clone_replica(make_snapshot_id(1), first, 4 * kMiB, "").ok());
  store_->delete_replica(kSource);
  ASSERT_TRUE(store_->clone_replica({first, kOriginSnapshotId}, second, 2 * kMiB, "").ok());
  EXPECT_EQ(store_->compute_newly_pinned_bytes(first, kSourceBlocks), 0);
  store_.write(first, 0, {2});
  restart_from_checkpoint();
  EXPECT_EQ(store_->get_pinned_bytes(), kSourceBlocks.length);
  EXPECT_EQ(store_.read(first, 0, 2), (Tags{2, 1}));
  EXPECT_EQ(store_.read(second, 0, 2), (Tags{1, 1}));
  EXPECT_EQ(store_.list_changes(second, Sequence(), kSourceBlocks).changes,
            (std::vector<Change>{{kSourceBlocks, Sequence(1)}}));
  store_->delete_replica(first);
  EXPECT_EQ(store_->get_pinned_bytes(), kSourceBlocks.length);
  store_->delete_replica(second);
  EXPECT_EQ(store_->get_free_bytes(), store_->get_capacity());
}

TEST_F(SnapshotTest, CopyBuildsOlderSnapshotsThatShareWhatIsEqual) {
  ASSERT_TRUE(store_->add_snapshot(kSource, {.id = SnapshotId(2), .sequence = Sequence(6)}).ok());
  store_->install_blocks(make_snapshot_id(2), 0, make_content(0, {2}), Sequence(5));
  store_.write(kSource, kChunkSize, {3});
  ASSERT_TRUE(store_->add_snapshot(make_snapshot_id(2), {.id = SnapshotId(1)}).ok());
  store_->install_blocks(make_snapshot_id(1), 2 * kChunkSize, {}, Sequence());
  store_->set_snapshot_metadata(make_snapshot_id(1), "complete");
  restart_from_checkpoint();
  EXPECT_EQ(store_->get_pinned_bytes(), 3 * kChunkSize);
  EXPECT_EQ(store_.read(make_snapshot_id(1), 0, 2), (Tags{2, 1}));
  EXPECT_EQ(store_.read(make_snapshot_id(1), 2 * kChunkSize, 1), Tags{0});
  EXPECT_EQ(store_.read(make_snapshot_id(2), kChunkSize, 1), Tags{1});
  EXPECT_EQ(store_.read(kSource, 0, 1), Tags{1});
  EXPECT_EQ(store_->list_snapshots(kSource).front().metadata, "complete");
}

TEST_F(SnapshotTest, RefusesSnapshotsAndClonesBeyondTheLimits) {
  for (std::uint64_t number = 1; number <= kMaxSnapshotCount; ++number) {
    ASSERT_TRUE(store_->create_snapshot(make_snapshot_id(number), std::string(256, 'm')).ok());
    store_.write(kSource, number * kBlockSize, {number});
  }
  EXPECT_TRUE(absl::IsAlreadyExists(store_->create_snapshot(make_snapshot_id(1), "")));
  EXPECT_TRUE(absl::IsOutOfRange(store_->create_snapshot(make_snapshot_id(999), "")));
  restart_from_checkpoint();
  EXPECT_EQ(store_.read(make_snapshot_id(200), 199 * kBlockSize, 2), (Tags{199, 1}));

  ImageId origin = make_snapshot_id(1);
  for (PairId id(10); id < 10 + kMaxCloneDepth; ++id) {
    ASSERT_TRUE(store_->clone_replica(origin, id, kSourceBlocks.length, "").ok());
    origin = {id, SnapshotId(1)};
    ASSERT_TRUE(store_->create_snapshot(origin, "").ok());
  }
  EXPECT_TRUE(absl::IsResourceExhausted(store_->clone_replica(origin, PairId(9), 4 * kMiB, "")));
}

// Alternating reverts make the viewers of a layer as scattered in time as they can be.
TEST(DeletedOriginTest, ThousandsTakeNoSnapshotsFromTheVolumeAndFitTheirManifestBudget) {
  constexpr std::uint64_t kCloneCount = 3000;
  SimulatedStore store(3 * kCloneCount * kChunkSize);
  ASSERT_TRUE(store.open().ok());
  ASSERT_TRUE(store->create_replica(kSource, 2 * kBlockSize, "").ok());
  for (Tag tag = 1; tag <= 2; ++tag) {
    store.write(kSource, 0, {tag});
    ASSERT_TRUE(store->create_snapshot(make_snapshot_id(tag), "").ok());
  }
  for (Tag tag = 10; tag < 10 + kCloneCount; ++tag) {
    ASSERT_TRUE(store->revert_replica(make_snapshot_id(1 + tag % 2)).ok());
    store.write(kSource, kBlockSize, {tag});
    ASSERT_TRUE(store->create_snapshot(make_snapshot_id(tag), std::string(256, 'm')).ok()) << tag;
    ASSERT_TRUE(store->clone_replica(make_snapshot_id(tag), PairId(tag), 2 * kBlockSize, "").ok());
    store->delete_snapshot(make_snapshot_id(tag));
    store->commit(kSource, store->find_replica(kSource)->last_sequence);
  }
  for (std::uint64_t number = 3; number <= kMaxSnapshotCount; ++number)
    ASSERT_TRUE(store->create_snapshot(make_snapshot_id(100'000 + number), "").ok());
  EXPECT_TRUE(absl::IsOutOfRange(store->create_snapshot(make_snapshot_id(3), "")));
  store.run_until_idle();
  constexpr std::uint64_t kCloneEntrySize = 128;
  EXPECT_LT(read_manifest_size(store),
            kCloneCount * (Geometry::kSnapshotEntrySize + kCloneEntrySize));

  ASSERT_TRUE(store.restart().ok());
  for (Tag tag = 10; tag < 10 + kCloneCount; ++tag) {
    ASSERT_EQ(store.read(PairId(tag), 0, 2), (Tags{1 + tag % 2, tag}));
    store->delete_replica(PairId(tag));
  }
  store.run_until_idle();
  EXPECT_EQ(store->get_pinned_bytes(), 2 * kChunkSize);
  // The 255 snapshots have no metadata, and the free slots between them take no space.
  EXPECT_LT(read_manifest_size(store), kMaxSnapshotCount * 100);
  EXPECT_EQ(store.read(make_snapshot_id(1), 0, 2), (Tags{1, 0}));
}

TEST(FullTableTest, WriteThatFreesItsLineagesLastUnviewedRowTakesOneOfAnother) {
  constexpr PairId kFirst(1);
  constexpr PairId kSecond(2);
  constexpr PairId kThird(3);
  constexpr SnapshotId kEmpty(1);
  constexpr SnapshotId kFilled(2);
  SimulatedStore store(12 * kChunkSize);
  ASSERT_TRUE(store.open().ok());
  for (const PairId id : {kFirst, kSecond}) {
    ASSERT_TRUE(store->create_replica(id, 4 * kChunkSize, "").ok());
    ASSERT_TRUE(store->create_snapshot({id, kEmpty}, "").ok());
  }
  // No turn of the event loop follows, so nothing collects these ten rows.
  store.write(kFirst, 0, Tags(2 * kBlocksPerChunk, 1));
  ASSERT_TRUE(store->revert_replica({kFirst, kEmpty}).ok());
  store.write(kSecond, 0, Tags(4 * kBlocksPerChunk, 2));
  ASSERT_TRUE(store->create_snapshot({kSecond, kFilled}, "").ok());
  store.write(kSecond, 0, Tags(4 * kBlocksPerChunk, 3));
  store->delete_snapshot({kSecond, kFilled});
  ASSERT_TRUE(store->revert_replica({kSecond, kEmpty}).ok());
  ASSERT_TRUE(store->create_replica(kThird, 4 * kChunkSize, "").ok());
  store.write(kThird, 0, Tags(2 * kBlocksPerChunk, 4));

  const Tags tags(3 * kBlocksPerChunk, 5);
  store.write(kFirst, kChunkSize, tags);
  ASSERT_TRUE(store.flush());
  ASSERT_TRUE(store.restart().ok());
  EXPECT_EQ(store.read(kFirst, kChunkSize, tags.size()), tags);
}

// Layers must not accumulate, or the manifest would outgrow its slot.
TEST_F(SnapshotTest, RotatingSnapshotsKeepsTheManifestSmall) {
  const PairId id(4);
  ASSERT_TRUE(store_->create_replica(id, 200 * kChunkSize, "").ok());
  const auto get_manifest_size = [&] {
    store_.run_until_idle();
    return read_manifest_size(store_);
  };
  const std::uint32_t initial_size = get_manifest_size();
  for (std::uint64_t number = 1; number < 200; ++number) {
    ASSERT_TRUE(store_->create_snapshot({id, SnapshotId(number)}, "").ok());
    store_.write(id, number * kChunkSize, {number});
    store_->commit(id, store_->find_replica(id)->last_sequence);
    if (number > 1) store_->delete_snapshot({id, SnapshotId(number - 1)});
  }
  EXPECT_LT(get_manifest_size(), initial_size + Geometry::kSnapshotEntrySize);
}

}  // namespace
}  // namespace bulkhead::storage
