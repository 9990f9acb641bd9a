#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "storage/engine/log_sectors.h"
#include "storage/engine/record.h"
#include "tests/unit/storage/simulated_store.h"

namespace bulkhead::storage {
namespace {

constexpr PairId kWrittenPair(7);
constexpr PairId kIdlePair(8);
constexpr Tag kTag = 0x1234'5678'9abc'def0;

// The last batch is the first after a checkpoint, in a log area that earlier batches have used.
class LogDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    ASSERT_TRUE(store_.open().ok());
    for (const PairId id : {kWrittenPair, kIdlePair}) {
      ASSERT_TRUE(store_->create_replica(id, kMiB, "").ok());
    }
    for (Tag tag = 1; tag <= kLogAreaCount; ++tag) {
      store_.write(kIdlePair, 0, {tag, tag});
      store_.run_until_idle();
    }
  }

  void write_last_batch(const Buffer& block) {
    old_blocks_ = store_.medium.get_image();
    store_->write(kWrittenPair, 0, block, {});
    ASSERT_TRUE(store_.flush());
    store_.lose_power();
    new_blocks_ = store_.medium.get_image();
    batch_offset_ = std::ranges::mismatch(new_blocks_, old_blocks_).in1->first;
  }

  // Restores the disk as the batch left it, and changes the batch's two blocks.
  void modify_batch(const std::function<void(std::span<std::uint8_t>)>& modify) {
    store_.lose_power();
    store_.medium.restore(new_blocks_);
    std::vector<std::uint8_t> bytes(2 * kBlockSize);
    ASSERT_TRUE(store_.medium.read(batch_offset_, bytes));
    modify(bytes);
    store_.medium.write(batch_offset_, bytes, /*is_durable=*/true);
  }

  void flip_bit(std::size_t bit) {
    modify_batch([bit](auto bytes) { bytes[bit / 8] ^= 1U << bit % 8; });
  }

  [[nodiscard]] bool has_write() { return store_->find_replica(kWrittenPair)->last_sequence == 1; }

  SimulatedStore store_{4 * kMiB};
  sim::Medium::Image old_blocks_;
  sim::Medium::Image new_blocks_;
  std::uint64_t batch_offset_ = 0;
};

TEST_F(LogDamageTest, NoFlippedBitIsTakenForATornWrite) {
  write_last_batch(make_content(0, {kTag}).data);
  for (std::size_t byte = 0; byte < 2 * kBlockSize; byte += byte < 200 ? 1 : 61) {
    flip_bit(8 * byte + byte % 8);
    ASSERT_TRUE(store_.open().ok()) << byte;
    const bool is_padding = byte >= kSectorSize && byte < kBlockSize;
    ASSERT_EQ(has_write(), is_padding) << byte;
    const auto& damage = store_->get_log_damage();
    ASSERT_EQ(damage && damage->affects(kWrittenPair), !is_padding) << byte;
    ASSERT_FALSE(damage && damage->affects(kIdlePair)) << byte;
  }
}

TEST_F(LogDamageTest, TwoFlippedBitsInTheHeaderOrTheRecordsSpareTheIdleReplica) {
  write_last_batch(make_content(0, {kTag}).data);
  for (std::size_t byte = 0; byte < kSectorSize; ++byte) {
    modify_batch([byte](auto bytes) { bytes[byte] ^= 0x11; });
    ASSERT_TRUE(store_.open().ok()) << byte;
    const auto& damage = store_->get_log_damage();
    ASSERT_TRUE(damage && damage->affects(kWrittenPair)) << byte;
    ASSERT_FALSE(damage->affects(kIdlePair)) << byte;
  }
}

TEST_F(LogDamageTest, OverwrittenFirstSectorAffectsAllReplicasOnlyIfTheTrailerIsDamagedToo) {
  write_last_batch(make_content(0, {kTag}).data);
  for (const bool is_trailer_damaged : {false, true}) {
    modify_batch([&](auto bytes) {
      std::ranges::fill(bytes.first(kSectorSize), 0xa5);
      if (is_trailer_damaged) bytes[kBlockSize - 1] ^= 1;
    });
    ASSERT_TRUE(store_.open().ok());
    const auto& damage = store_->get_log_damage();
    ASSERT_TRUE(damage && damage->affects(kWrittenPair));
    EXPECT_EQ(damage->affects(kIdlePair), is_trailer_damaged);
  }
}

TEST_F(LogDamageTest, DamagedHeadersOfTheLastTwoBatchesAffectTheReplicasOfBoth) {
  write_last_batch(make_content(0, {kTag}).data);
  ASSERT_TRUE(store_.open().ok());
  store_.write(kIdlePair, 0, {kTag});
  ASSERT_TRUE(store_.flush());
  store_.lose_power();
  std::vector<std::uint8_t> bytes(3 * kBlockSize);
  ASSERT_TRUE(store_.medium.read(batch_offset_, bytes));
  for (const std::uint64_t offset : {std::uint64_t{0}, 2 * kBlockSize})
    std::fill_n(&bytes[offset], kSectorSize, 0xa5);
  store_.medium.write(batch_offset_, bytes, /*is_durable=*/true);
  ASSERT_TRUE(store_.open().ok());
  const auto& damage = store_->get_log_damage();
  EXPECT_TRUE(damage && damage->affects(kWrittenPair) && damage->affects(kIdlePair));
}

TEST_F(LogDamageTest, DamagedRecordsOfABatchOfManyWritesSpareTheIdleReplica) {
  const sim::Medium::Image blocks = store_.medium.get_image();
  for (Tag write_count = 1; write_count <= 120; ++write_count) {
    store_.lose_power();
    store_.medium.restore(blocks);
    ASSERT_TRUE(store_.open().ok());
    for (Tag i = 1; i < write_count; ++i) store_.write(kWrittenPair, i * kBlockSize, {kTag + i});
    write_last_batch(make_content(0, {kTag}).data);
    modify_batch([](auto bytes) { std::ranges::fill(bytes.subspan(100, 400), 0xa5); });
    ASSERT_TRUE(store_.open().ok());
    const auto& damage = store_->get_log_damage();
    ASSERT_TRUE(damage && damage->affects(kWrittenPair)) << write_count;
    ASSERT_FALSE(damage->affects(kIdlePair)) << write_count;
  }
}

// The damage may leave no trace of the second batch.
TEST_F(LogDamageTest, NoDamagedRangeOfTheLastTwoBatchesLosesAWriteSilently) {
  write_last_batch(make_content(0, {kTag}).data);
  ASSERT_TRUE(store_.open().ok());
  store_.write(kIdlePair, 0, {kTag + 1});
  ASSERT_TRUE(store_.flush());
  store_.lose_power();
  const sim::Medium::Image blocks = store_.medium.get_image();
  for (std::uint64_t first = 0; first < 4 * kBlockSize; first += 2 * kSectorSize) {
    for (std::uint64_t end = first + 2 * kSectorSize; end <= 4 * kBlockSize;
         end += 2 * kSectorSize) {
      store_.lose_power();
      store_.medium.restore(blocks);
      std::vector<std::uint8_t> bytes(4 * kBlockSize);
      ASSERT_TRUE(store_.medium.read(batch_offset_, bytes));
      std::fill_n(&bytes[first], end - first, 0xa5);
      store_.medium.write(batch_offset_, bytes, /*is_durable=*/true);
      if (!store_.open().ok()) continue;
      const auto& damage = store_->get_log_damage();
      ASSERT_TRUE(has_write() || (damage && damage->affects(kWrittenPair))) << first << " " << end;
      ASSERT_TRUE(store_.read(kIdlePair, 0, 1) == Tags{kTag + 1} ||
                  (damage && damage->affects(kIdlePair)))
          << first << " " << end;
    }
  }
}

TEST_F(LogDamageTest, FlippedBitThatRestoresTheOldSectorIsDamage) {
  Buffer block = make_content(0, {1}).data;  // What the batch overwrites.
  block.data()[0] ^= 2;
  write_last_batch(block);
  flip_bit(8 * kBlockSize + 1);
  ASSERT_EQ(*store_.medium.get_image().at(batch_offset_ + kBlockSize),
            *old_blocks_.at(batch_offset_ + kBlockSize));
  ASSERT_TRUE(store_.open().ok());
  EXPECT_TRUE(store_->get_log_damage());
}

TEST_F(LogDamageTest, OverwrittenSectorIsDamage) {
  write_last_batch(make_content(0, {kTag}).data);
  for (const std::uint64_t offset : {std::uint64_t{0}, kBlockSize}) {
    for (const std::uint8_t value : {0, 0xa5}) {
      modify_batch(
          [&](auto bytes) { std::ranges::fill(bytes.subspan(offset, kSectorSize), value); });
      ASSERT_TRUE(store_.open().ok());
      EXPECT_TRUE(store_->get_log_damage()) << offset << " " << int{value};
    }
  }
}

TEST_F(LogDamageTest, NoUnwrittenSectorIsTakenForDamage) {
  write_last_batch(make_content(0, {kTag}).data);
  for (std::uint64_t offset = 0; offset < 2 * kBlockSize; offset += kSectorSize) {
    const auto& old_block = *old_blocks_.at(batch_offset_ + round_down(offset, kBlockSize));
    modify_batch([&](auto bytes) {
      std::copy_n(&old_block[offset % kBlockSize], kSectorSize, &bytes[offset]);
    });
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      ASSERT_TRUE(store_.restart().ok());
      EXPECT_FALSE(store_->get_log_damage()) << offset;
      EXPECT_EQ(has_write(), offset > 0 && offset < kBlockSize) << offset;
    }
  }
}

TEST_F(LogDamageTest, DamageSurvivesAPowerLossAtAnyMomentUntilItIsCleared) {
  write_last_batch(make_content(0, {kTag}).data);
  for (std::uint64_t event_count = 0; event_count < 60; ++event_count) {
    flip_bit(8 * kBlockSize);
    store_.start_opening();
    const std::uint64_t end = store_.world.get_event_count() + event_count;
    std::ignore = store_.world.run_until([&] { return store_.world.get_event_count() >= end; });
    ASSERT_TRUE(store_.restart().ok());
    ASSERT_TRUE(store_->get_log_damage()) << event_count;
  }
  store_.run_until_idle();
  ASSERT_TRUE(store_.restart().ok());
  ASSERT_TRUE(store_->get_log_damage());
  EXPECT_THAT(store_->get_log_damage()->pair_ids, testing::ElementsAre(kWrittenPair));
  store_->clear_log_damage();
  ASSERT_TRUE(store_.flush());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_FALSE(store_->get_log_damage());
}

TEST_F(LogDamageTest, UnreadableBlockCostsNothingOutsideTheLastBatch) {
  write_last_batch(make_content(0, {kTag}).data);
  for (std::uint64_t offset = 0; offset < Geometry::compute(4 * kMiB).get_manifest_offset(0);
       offset += kBlockSize) {
    // Each start reads the whole log, so only the surroundings of the batch are tested densely.
    const bool is_near =
        offset + 4 * kBlockSize > batch_offset_ && offset < batch_offset_ + 8 * kBlockSize;
    if (!is_near && offset > 4 * kBlockSize && offset % (64 * kBlockSize) != 0) continue;
    modify_batch([](auto) {});
    store_.medium.make_unreadable(offset);
    ASSERT_TRUE(store_.open().ok()) << offset;
    const bool is_in_batch = offset >= batch_offset_ && offset < batch_offset_ + 2 * kBlockSize;
    EXPECT_EQ(has_write(), !is_in_batch) << offset;
    // The block after the batch may have held another.
    const auto& damage = store_->get_log_damage();
    const bool is_first_block = offset == batch_offset_ || offset == batch_offset_ + 2 * kBlockSize;
    EXPECT_EQ(damage && damage->affects_all_replicas, is_first_block) << offset;
    EXPECT_EQ(damage && damage->affects(kWrittenPair), is_in_batch || is_first_block) << offset;
    EXPECT_EQ(store_.read(kIdlePair, 0, 1), Tags{kLogAreaCount}) << offset;
  }
}

// The next three tests are known issues: the store cannot tell that the idle replica lost nothing.
void expect_idle_replica_is_affected(SimulatedStore& store) {
  ASSERT_TRUE(store.open().ok());
  const auto& damage = store->get_log_damage();
  const bool is_idle_affected = damage && damage->affects(kIdlePair);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_idle_affected), "is_idle_affected");
}

TEST_F(LogDamageTest, UnreadableBlockAfterTheLastBatchIsExpectedToAffectTheIdleReplica) {
  write_last_batch(make_content(0, {kTag}).data);
  store_.medium.make_unreadable(batch_offset_ + 2 * kBlockSize);
  expect_idle_replica_is_affected(store_);
}

TEST_F(LogDamageTest, LostHeaderOfABatchOfManyWritesIsExpectedToAffectTheIdleReplica) {
  for (Tag i = 1; i < 60; ++i) store_.write(kWrittenPair, i * kBlockSize, {kTag + i});
  write_last_batch(make_content(0, {kTag}).data);
  modify_batch([](auto bytes) { std::ranges::fill(bytes.first(kSectorSize), 0xa5); });
  expect_idle_replica_is_affected(store_);
}

TEST(WideBatchTest, DamagedBatchOf41ReplicasIsExpectedToAffectTheIdleReplica) {
  SimulatedStore store(64 * kMiB);
  ASSERT_TRUE(store.open().ok());
  ASSERT_TRUE(store->create_replica(kIdlePair, kMiB, "").ok());
  store.run_until_idle();
  for (PairId id(100); id <= 140; ++id) {
    ASSERT_TRUE(store->create_replica(id, kMiB, "").ok());
    store.write(id, 0, {kTag + id});
  }
  ASSERT_TRUE(store.flush());
  store.lose_power();
  store.medium.corrupt_block(store.find_blocks(kTag + 140).at(0));
  expect_idle_replica_is_affected(store);
}

TEST(UnreadableDiskTest, IsNeverFormatted) {
  SimulatedStore store(4 * kMiB);
  store.medium.make_unreadable(0);
  EXPECT_FALSE(store.open().ok());
  store.kill();
  store.medium.get_options().read_error_probability = 1;
  EXPECT_FALSE(store.open().ok());
  EXPECT_EQ(store.medium.get_counters().write_count, 0);
}

TEST_F(LogDamageTest, ReadOnlyStoreReportsDamageAndKeepsTheBatch) {
  write_last_batch(make_content(0, {kTag}).data);
  flip_bit(8 * kBlockSize);
  const sim::Medium::Image blocks = store_.medium.get_image();
  ASSERT_TRUE(store_.open({.is_read_only = true}).ok());
  EXPECT_TRUE(store_->get_log_damage());
  store_.run_until_idle();
  EXPECT_EQ(store_.medium.get_image(), blocks);
}

TEST(Format2Test, UpgradesTheSuperblockAndReportsADamagedHeader) {
  const Superblock superblock{.format_version = 2,
                              .log_salt = 0x0123'4567'89ab'cdef,
                              .geometry = Geometry::compute(4 * kMiB)};
  std::string records;
  encode_record({.type = RecordType::kCreateReplica, .pair_id = kWrittenPair, .range = {0, kMiB}},
                records);
  for (const bool is_damaged : {false, true}) {
    SimulatedStore store(4 * kMiB);
    const Buffer batch = encode_batch(superblock.log_salt, 1, records, 0);
    batch.data()[3] ^= is_damaged ? 1 : 0;
    store.medium.write(0, encode_superblock(superblock).as_span());
    store.medium.write(superblock.geometry.get_log_area_offset(1), batch.as_span());
    ASSERT_TRUE(store.open().ok());
    EXPECT_EQ(store->get_log_damage().has_value(), is_damaged);
    EXPECT_EQ(store->find_replica(kWrittenPair) == nullptr, is_damaged);
    const Buffer area = Buffer::allocate(kSuperblockAreaSize);
    ASSERT_TRUE(store.medium.read(0, area.as_span()));
    EXPECT_EQ(decode_superblock(area.as_string_view())->format_version, kFormatVersion);
  }
}

}  // namespace
}  // namespace bulkhead::storage
