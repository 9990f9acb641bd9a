#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "tests/unit/server/copy_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Node 2 holds the standby.
class StreamZone : public CopyZone {
 public:
  using CopyZone::CopyZone;

  const CopyManager& get_copies(std::size_t index = 0) {
    return servers.at(index).shard->get_node()->get_copies();
  }
  pb::CopyReport::StreamState get_stream_state(std::size_t index = 0) {
    return get_copies(index).describe_copy(kVolumeId).value_or(pb::CopyReport()).stream_state();
  }
  std::optional<pb::ConsistentPrefix> get_prefix() {
    return find_replica(2) != nullptr ? find_replica(2)->get_consistent_prefix() : std::nullopt;
  }
  bool wait_until_current() {
    return world.run_until(
        [&] {
          return get_prefix() &&
                 get_prefix()->sequence() == find_replica(0)->get_stored().last_sequence;
        },
        30s);
  }
  void start_standby(std::uint64_t bytes_per_second = kGiB) {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, bytes_per_second);
    BULKHEAD_CHECK(wait_until_current());
  }
  void set_rate(std::uint64_t bytes_per_second) {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, bytes_per_second);
    world.run_for(1s);
  }
  void write_blocks(int count, char value) {
    for (int index = 0; index < count; ++index)
      BULKHEAD_CHECK(write_value(
          *volume, {index * 3 * kBlockSize % kVolumeSize / kBlockSize * kBlockSize, kBlockSize},
          value));
  }
};

class StandbyStreamTest : public testing::Test, public StreamZone {};

TEST_F(StandbyStreamTest, SendsWritesAndTrimsFromMemoryInBatches) {
  start_standby();
  const std::uint64_t copied_bytes = get_copies().get_copied_bytes();
  const std::uint64_t position = get_store(2).get_durable_position();
  const Duration start = world.get_time();
  write_blocks(200, 'b');
  const auto round_count = (world.get_time() - start) / StreamPool::kRoundInterval + 2;
  ASSERT_TRUE(wait_until_current());
  EXPECT_LT(round_count, 100);
  EXPECT_LE(get_store(2).get_durable_position() - position, 2 * round_count);

  ASSERT_TRUE(write_value(*volume, {kMiB + kBlockSize, 3 * kChunkSize}, 'c'));
  trim_range({kChunkSize - kBlockSize, kMiB + 3 * kBlockSize});
  ASSERT_TRUE(wait_until_current());
  EXPECT_EQ(get_copies().get_streams().get_sent_bytes(), 200 * kBlockSize + 3 * kChunkSize);
  EXPECT_EQ(get_copies().get_copied_bytes() - copied_bytes, 200 * kBlockSize + 3 * kChunkSize);
  EXPECT_TRUE(read_replica(2) == read_replica(0));
  EXPECT_EQ(get_store(2).get_stored_bytes(kVolumeId), get_store(0).get_stored_bytes(kVolumeId));
  EXPECT_EQ(get_stream_state(), pb::CopyReport::CURRENT);
}

TEST_F(StandbyStreamTest, EitherSurvivorFinishesTheStandbyWithATinyDelta) {
  for (const std::size_t survivor : {0, 1}) {
    StreamZone zone;
    zone.start_standby();
    zone.write_blocks(300, 'b');
    zone.kill_server(1 - survivor);
    zone.clear_grants();
    EXPECT_LT(zone.replace_peer(survivor, 2), 50 * kBlockSize) << survivor;
  }
}

TEST_F(StandbyStreamTest, HungStandbyDelaysNoWriteAndTakesBoundedMemory) {
  stream_memory_limit = kMiB;
  kill_server(0);
  start_server(0);
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'b'));
  start_standby(16 * kMiB);
  servers[2].medium->get_options().is_hung = true;
  for (char value = 'c'; value < 'c' + 24; ++value) {
    const Duration start = world.get_time();
    ASSERT_TRUE(write_value(*volume, {value % 16 * kChunkSize, kChunkSize}, value));
    EXPECT_LT(world.get_time() - start, 50ms);
    EXPECT_LE(get_copies().get_streams().get_queued_bytes(), kMiB);
  }
  EXPECT_GT(get_copies().get_streams().get_overflow_count(), 0);
  servers[2].medium->get_options().is_hung = false;
  ASSERT_TRUE(wait_until_current());
  EXPECT_TRUE(read_replica(2) == read_replica(0));
}

TEST_F(StandbyStreamTest, KeepsToItsGrantAndReportsItsLag) {
  start_standby();
  set_rate(256 * kKiB);
  const std::uint64_t initial_bytes = get_recovery_bytes(2);
  const Duration start = world.get_time();
  ASSERT_TRUE(write_value(*volume, {0, kMiB}, 'b'));
  world.run_for(1s);
  EXPECT_LT(get_recovery_bytes(2) - initial_bytes,
            256 * kKiB * to_seconds(world.get_time() - start));
  EXPECT_EQ(get_stream_state(), pb::CopyReport::LAGGING);
  ASSERT_EQ(servers[0].report.copies_size(), 1);
  EXPECT_GT(servers[0].report.copies(0).remaining_bytes(), kMiB / 2);

  set_rate(0);
  const std::uint64_t paused_bytes = get_copies().get_copied_bytes();
  world.run_for(5s);
  EXPECT_EQ(get_copies().get_copied_bytes(), paused_bytes);
  set_rate(kGiB);
  EXPECT_TRUE(wait_until_current());
  EXPECT_EQ(get_stream_state(), pb::CopyReport::CURRENT);
}

TEST_F(StandbyStreamTest, ReportsTheLagOfASingleWriteAtOnce) {
  start_standby();
  set_rate(256 * kKiB);
  for (const char value : {'b', 'c', 'd'}) {
    world.run_for(7300ms);
    ASSERT_TRUE(write_value(*volume, {0, kMiB}, value));
    const auto is_lag_reported = [&] {
      return std::ranges::any_of(servers[0].report.copies(), [](const pb::CopyReport& copy) {
        return copy.stream_state() == pb::CopyReport::LAGGING && copy.remaining_bytes() > 0 &&
               copy.written_bytes_per_second() > 2 * kMiB;
      });
    };
    EXPECT_TRUE(world.run_until(is_lag_reported, 200ms)) << value;
  }
}

TEST_F(StandbyStreamTest, BeginsUnderAWriterThatNeverPauses) {
  grant_copy(0, 2, pb::CopyGrant::STANDBY, 32 * kMiB);
  for (int count = 0; count < 100 && !get_prefix(); ++count) write_blocks(20, 'b');
  EXPECT_TRUE(get_prefix());
}

TEST_F(StandbyStreamTest, PrefixOutlastsBothMembersAndARestart) {
  start_standby();
  write_blocks(5, 'b');
  ASSERT_TRUE(wait_until_current());
  const pb::ConsistentPrefix prefix = *get_prefix();
  const std::string content = read_replica(0);
  kill_server(0);
  kill_server(1);
  world.run_for(1s);
  kill_server(2);
  start_server(2);
  world.run_for(1min);
  ASSERT_TRUE(get_prefix());
  EXPECT_EQ(get_prefix()->SerializeAsString(), prefix.SerializeAsString());
  EXPECT_EQ(prefix.max_sequence(), prefix.sequence());
  EXPECT_TRUE(read_replica(2) == content);
}

TEST_F(StandbyStreamTest, PrefixOutlastsTheLossOfOneMemberAfterTheOther) {
  start_standby();
  write_blocks(5, 'b');
  start_write(*volume, {kMiB, kBlockSize}, 'c');
  kill_server(1);
  ASSERT_TRUE(world.run_until([&] { return !find_replica(0)->is_paired(); }, 10s));
  world.run_for(2s);
  EXPECT_TRUE(get_prefix());
  start_server(1);
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'd'));
  EXPECT_TRUE(wait_until_current());
  EXPECT_TRUE(read_replica(2) == read_replica(0));
}

// The standby may hold the last intact copy of a block.
TEST_F(StandbyStreamTest, QueuedWriteReplacesNoLaterContentThatTheLastPassHasSent) {
  for (const bool is_bug : {false, true}) {
    StreamZone zone;
    set_injected_bugs(is_bug ? "stream_replays_old_blocks" : "");
    zone.set_rate(kMiB);
    const std::uint64_t offset = kVolumeSize - kChunkSize;
    zone.trim_range({offset, kChunkSize});
    ASSERT_TRUE(zone.write_value(*zone.volume, {offset, kChunkSize}, 'b'));
    ASSERT_TRUE(zone.write_value(*zone.volume, {offset + kBlockSize, kBlockSize}, 'c'));
    bool has_had_content = false;
    bool has_lost_content = false;
    for (int count = 0; count < 1000 && !zone.get_prefix(); ++count) {
      zone.world.run_for(10ms);
      const bool has_content = zone.read_replica(2)[offset + kBlockSize] == 'c';
      has_lost_content |= has_had_content && !has_content;
      has_had_content |= has_content;
    }
    set_injected_bugs("");
    EXPECT_EQ(has_lost_content, is_bug);
    ASSERT_TRUE(zone.wait_until_current());
    EXPECT_TRUE(zone.read_replica(2) == zone.read_replica(0));
  }
}

// A source with an old disk may end at the omitted write, and sends nothing up to the watermark.
TEST_F(StandbyStreamTest, WatermarkPassesNoWriteThatWasOmittedForALaterOne) {
  set_rate(kMiB);
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'b'));
  const Sequence omitted_sequence = find_replica(0)->get_stored().last_sequence;
  ASSERT_TRUE(write_value(*volume, {kChunkSize, 2 * kChunkSize}, 'c'));
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'd'));
  ASSERT_FALSE(get_prefix());
  ASSERT_TRUE(world.run_until(
      [&] { return find_replica(2)->get_watermarks().get_highest() >= omitted_sequence; }, 30s));
  EXPECT_EQ(read_replica(2)[0], 'd');
  ASSERT_TRUE(wait_until_current());
  EXPECT_TRUE(read_replica(2) == read_replica(0));
}

// The last pass has sent the first chunks and runs for two more seconds, while the stream queues.
class LastPassTest : public StandbyStreamTest {
 public:
  static constexpr ByteRange kLongRange{0, kMaxIoSize + kChunkSize};

  void begin_last_pass() {
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kMiB);
    BULKHEAD_CHECK(world.run_until(
        [&] {
          return find_replica(2) != nullptr &&
                 find_replica(2)->get_watermarks().get_end_index() * kChunkSize >= 2 * kMiB;
        },
        30s));
  }
  void wait_until_sending() {
    BULKHEAD_CHECK(
        world.run_until([&] { return get_copies().get_streams().get_sent_bytes() > 0; }, 30s));
  }
};

// The second trim finds no data, so no member lists it.
TEST_F(LastPassTest, SurvivorSendsARepeatedTrimThatTheStreamHasNotFinished) {
  begin_last_pass();
  trim_range({0, kChunkSize});
  ASSERT_TRUE(write_value(*volume, {3 * kMiB, kMiB}, 'b'));
  trim_range({0, kChunkSize});
  wait_until_sending();
  world.run_for(100ms);
  ASSERT_FALSE(get_prefix());
  kill_server(0);
  clear_grants();
  replace_peer(1, 2);
}

TEST_F(LastPassTest, PassSendsARepeatedTrimAfterAnOverflow) {
  stream_memory_limit = 2 * kMiB;
  kill_server(0);
  start_server(0);
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'a'));
  begin_last_pass();
  trim_range(kLongRange);
  ASSERT_TRUE(write_value(*volume, {3 * kMiB, kMiB}, 'b'));
  trim_range(kLongRange);
  wait_until_sending();
  ASSERT_TRUE(write_value(*volume, {2 * kMiB, 2 * kMiB}, 'c'));
  ASSERT_GT(get_copies().get_streams().get_overflow_count(), 0);
  ASSERT_TRUE(wait_until_current());
  EXPECT_TRUE(read_replica(2) == read_replica(0));
}

// An old disk may hold the write without the trim.
TEST_F(LastPassTest, StandbyListsAWriteThatWasTrimmedAgain) {
  // In an empty chunk, and beside other data.
  const std::array<ByteRange, 2> ranges{{{0, kChunkSize}, {kChunkSize, kBlockSize}}};
  for (const ByteRange range : ranges) trim_range(range);
  begin_last_pass();
  for (const ByteRange range : ranges) ASSERT_TRUE(write_value(*volume, range, 'b'));
  const Sequence base = find_replica(0)->get_stored().last_sequence;
  for (const ByteRange range : ranges) trim_range(range);
  ASSERT_TRUE(wait_until_current());
  std::vector<ByteRange> listed_ranges;
  get_store(2).list_changes(kVolumeId, base, {0, kVolumeSize}, [&](const ChangePage& page) {
    for (const Change& change : page.changes) listed_ranges.push_back(change.range);
  });
  world.run_for(1s);
  for (const ByteRange range : ranges) {
    EXPECT_TRUE(std::ranges::any_of(listed_ranges, [&](ByteRange listed_range) {
      return listed_range.overlaps(range);
    })) << range.offset;
  }
}

TEST_F(StandbyStreamTest, PassEndsThePrefixUntilTheNextStream) {
  start_standby();
  clear_grants();
  world.run_for(1s);
  ASSERT_TRUE(write_value(*volume, {0, kMiB}, 'b'));
  EXPECT_TRUE(get_prefix());
  set_rate(256 * kKiB);
  EXPECT_FALSE(get_prefix());
  EXPECT_TRUE(wait_until_current());
}

TEST_F(StandbyStreamTest, WaitsForFeatureLevel4) {
  StreamZone zone({.feature_level = FeatureLevel::kLevel3});
  zone.set_rate(kGiB);
  zone.write_blocks(10, 'b');
  zone.world.run_for(1s);
  EXPECT_TRUE(zone.read_replica(2) == zone.read_replica(0));
  EXPECT_EQ(zone.get_copies().get_streams().get_sent_bytes(), 0);
  EXPECT_FALSE(zone.get_prefix());
  zone.set_feature_level(FeatureLevel::kLevel4);
  EXPECT_TRUE(zone.wait_until_current());
}

// Writes and trims beside a slow standby that restarts, and then a write that only the primary
// gets.
class RandomStream : public StreamZone {
 public:
  explicit RandomStream(std::uint64_t seed) : random_(seed) {
    stream_memory_limit = random_.draw_chance(0.5) ? kChunkSize : 64 * kMiB;
    kill_server(0);
    start_server(0);
    BULKHEAD_CHECK(write_value(*volume, {0, kBlockSize}, 'a'));
    first_sequence_ = find_replica(0)->get_stored().last_sequence;
    start_standby();
  }

  // Returns whether every prefix was right, and the standby equals the survivor at the cutover.
  bool run() {
    for (std::uint64_t count = random_.draw_between(3, 20); count > 0; --count) {
      if (random_.draw_chance(0.2))
        grant_copy(0, 2, pb::CopyGrant::STANDBY, 256 * kKiB << random_.draw_below(6));
      if (random_.draw_chance(count <= 2 ? 0.5 : 0.1)) {
        kill_server(2);
        clear_grants();
        start_server(2);
        world.run_for(1s);
        if (!is_prefix_right()) return false;
        grant_copy(0, 2, pb::CopyGrant::STANDBY, kMiB);
      }
      const Change change = changes_.emplace_back(draw_change());
      change.value == 0 ? trim_range(change.range)
                        : void(write_value(*volume, change.range, change.value));
      world.run_for(std::chrono::milliseconds(random_.draw_below(count <= 2 ? 400 : 100)));
    }
    if (random_.draw_chance(0.7)) strand_change();
    world.run_for(std::chrono::milliseconds(random_.draw_below(900)));
    const std::size_t survivor = random_.draw_chance(0.3) ? 0 : 1;
    kill_server(1 - survivor);
    clear_grants();
    world.run_for(2s);
    if (!is_prefix_right()) return false;
    grant_copy(survivor, 2, pb::CopyGrant::MOVE, kGiB);
    return finish_copy(survivor, 2);
  }

 private:
  struct Change {
    ByteRange range;
    char value;  // 0 for a trim.
  };

  // Few chunks, so that passes and batches meet in them.
  Change draw_change() {
    const std::uint64_t start = random_.draw_below(4) * kChunkSize;
    if (random_.draw_chance(0.25)) return {{start, random_.draw_between(1, 6) * kChunkSize}, 0};
    const std::uint64_t length = random_.draw_between(1, random_.draw_chance(0.3) ? 96 : 4);
    return {{start + random_.draw_below(64) * kBlockSize, length * kBlockSize},
            static_cast<char>(random_.draw_chance(0.1) ? 0 : random_.draw_between(1, 127))};
  }

  void strand_change() {
    const Change change = draw_change();
    strand_write([&] {
      if (change.value == 0) return volume->write_zeros(change.range, [](const Status&) {});
      start_write(*volume, change.range, change.value);
    });
    force_new_attachment({1, 2});
  }

  // The writes of the prefix, in order, of which the last may be partial.
  bool is_prefix_right() {
    const std::optional<pb::ConsistentPrefix> prefix = get_prefix();
    if (!prefix) return true;
    if (prefix->max_sequence() > first_sequence_ + changes_.size()) return false;
    const std::string actual = read_replica(2);
    std::string expected(kVolumeSize, 'a');
    for (std::size_t index = 0; first_sequence_ + index < prefix->max_sequence(); ++index) {
      const auto& [range, value] = changes_[index];
      for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kBlockSize) {
        if (first_sequence_ + index >= prefix->sequence() && expected == actual) return true;
        expected.replace(offset, kBlockSize, kBlockSize, value);
      }
    }
    return expected == actual;
  }

  sim::Random random_;
  Sequence first_sequence_;
  std::vector<Change> changes_;
};

constexpr std::uint64_t kStreamSeedCount = 150;

std::optional<std::uint64_t> find_wrong_stream(std::uint64_t seed_count, const std::string& bug) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    RandomStream stream(seed);
    set_injected_bugs(bug);
    const bool is_right = stream.run();
    set_injected_bugs("");
    if (!is_right) return seed;
  }
  return std::nullopt;
}

TEST(RandomStreamTest, PrefixIsConsistentAndTheStandbyEqualsTheSurvivorAtItsCutover) {
  EXPECT_EQ(find_wrong_stream(kStreamSeedCount, ""), std::nullopt);
}

class RandomStreamControlTest : public testing::TestWithParam<const char*> {};

TEST_P(RandomStreamControlTest, FindsTheBug) {
  EXPECT_NE(find_wrong_stream(10 * kStreamSeedCount, GetParam()), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Bugs, RandomStreamControlTest,
                         testing::Values("pass_hides_streamed_trim", "pass_keeps_prefix",
                                         "stream_drops_queue", "stream_ignores_pass_version",
                                         "stream_sends_uncommitted"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace bulkhead
