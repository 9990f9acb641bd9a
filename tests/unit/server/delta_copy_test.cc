#include <gtest/gtest.h>

#include "common/injected_bug.h"
#include "tests/unit/server/copy_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class DeltaCopyTest : public testing::Test, public CopyZone {
 protected:
  void copy_most_of_the_volume() {
    kill_server(1);
    world.run_for(2s);
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kMiB);
    ASSERT_TRUE(
        world.run_until([&] { return get_recovery_bytes(2) > kVolumeSize * 85 / 100; }, 10s));
  }
};

TEST_F(DeltaCopyTest, ReturnedMirrorReceivesOnlyWhatWasWrittenSince) {
  kill_server(1);
  EXPECT_GT(replace_peer(0, 2), kVolumeSize);
  ASSERT_TRUE(write_value(*volume, {kMiB, kBlockSize}, 'b'));
  start_server(1);
  world.run_for(10min);
  EXPECT_TRUE(find_replica(1)->is_cached());
  EXPECT_EQ(servers[1].report.provisioned_bytes(), 0);
  kill_server(2);
  EXPECT_LT(replace_peer(0, 1), kChunkSize + 4 * kKiB);
}

TEST_F(DeltaCopyTest, ScatteredWritesCostTheirBlocksAndNotTheirChunks) {
  replace_peer(0, 2);
  for (std::uint64_t offset = kBlockSize; offset < kVolumeSize; offset += kChunkSize)
    ASSERT_TRUE(write_value(*volume, {offset, kBlockSize}, 'b'));
  world.run_for(1min);
  EXPECT_LT(replace_peer(0, 1), kVolumeSize / kChunkSize * 2 * kBlockSize);
}

TEST_F(DeltaCopyTest, MemberThatWasMadeByACopySendsTheTrimsFromBeforeIt) {
  replace_peer(0, 2);
  trim_range({kMiB, 2 * kMiB});
  replace_peer(0, 1);
  kill_server(0);
  EXPECT_LT(replace_peer(1, 2), 8 * kKiB);
}

// Node 1 leaves before the trim, and the new member 2 never hears of the trim.
class OmittedTrimTest : public DeltaCopyTest {
 protected:
  void TearDown() override { set_injected_bugs(""); }

  bool copy_from_new_member() {
    kill_server(1);
    replace_peer(0, 3);
    trim_range({kMiB, 2 * kMiB});
    replace_peer(0, 2);
    start_server(1);
    world.run_for(1min);
    grant_copy(2, 1, pb::CopyGrant::MOVE, kGiB);
    return finish_copy(2, 1);
  }
};

TEST_F(OmittedTrimTest, VoidsTheWatermarkOfAnOlderCopy) { EXPECT_TRUE(copy_from_new_member()); }

TEST_F(OmittedTrimTest, ControlOlderCopyKeepsTrimmedData) {
  set_injected_bugs("copy_hides_omitted_trims");
  EXPECT_FALSE(copy_from_new_member());
}

TEST_F(DeltaCopyTest, TrimThatACopyOmittedLeavesALaterFormerMemberItsDelta) {
  trim_range({kMiB, 2 * kMiB});
  world.run_for(1s);
  replace_peer(0, 2);
  EXPECT_LT(replace_peer(2, 1), 8 * kKiB);
}

TEST_F(DeltaCopyTest, ResumesAfterItsSourceWasAwayForLong) {
  copy_most_of_the_volume();
  kill_server(0);
  world.run_for(10min);
  start_server(0);
  remove_peer(0);
  EXPECT_TRUE(finish_copy(0, 2));
  EXPECT_LT(get_recovery_bytes(2), kVolumeSize + 2 * kChunkSize);
}

TEST_F(DeltaCopyTest, ResumesAfterARestartOfItsTarget) {
  copy_most_of_the_volume();
  kill_server(2);
  world.run_for(1s);
  start_server(2);
  EXPECT_TRUE(finish_copy(0, 2));
  EXPECT_LT(get_recovery_bytes(2), kVolumeSize + 3 * kChunkSize);
}

TEST_F(DeltaCopyTest, UsesTheUpTimeOfAFlappingLink) {
  kill_server(1);
  world.run_for(2s);
  // It needs 11 s, which is less than four periods.
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, 400 * kKiB);
  for (int period = 0; period < 6; ++period) {
    world.run_for(3s);
    world.get_fabric().block_link(get_host(0), get_host(2));
    world.run_for(2s);
    world.get_fabric().heal();
    if (has_proposal(pb::Proposal::CUTOVER)) break;
  }
  EXPECT_TRUE(has_proposal(pb::Proposal::CUTOVER));
  EXPECT_LT(get_recovery_bytes(2), kVolumeSize * 5 / 4);
}

TEST_F(DeltaCopyTest, RefusesASourceThatHasLostACommittedWrite) {
  const auto old_disk = servers[0].medium->get_image();
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'b'));
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(2s);
  clear_grants();
  kill_server(0);
  kill_server(1);
  servers[0].medium->restore(old_disk);
  force_new_attachment({});
  start_server(0);
  remove_peer(0);
  world.run_for(3s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  EXPECT_FALSE(wait_for_proposal(pb::Proposal::CUTOVER));
  EXPECT_EQ(find_replica(0)->get_integrity(), Integrity::kSuspect);
  EXPECT_EQ(read_replica(2).front(), 'b');
}

TEST_F(DeltaCopyTest, IsCompressedWhileItWaitsForBandwidth) {
  compresses_copies = true;
  kill_server(0);
  start_server(0);
  world.run_for(2s);
  grant_copy(0, 2, pb::CopyGrant::MOVE, 64 * kKiB);
  EXPECT_TRUE(finish_copy(0, 2));
  EXPECT_LT(get_recovery_bytes(2), kVolumeSize / 4);
}

TEST_F(DeltaCopyTest, CacheYieldsItsSpaceToAMember) {
  replace_peer(0, 2);
  ASSERT_TRUE(find_replica(1)->is_cached());
  pb::VolumeConfig other = config;
  other.set_volume_id(kVolumeId + 1);
  other.set_size_bytes(get_store(1).get_capacity());
  *other.mutable_mirror() = servers[1].member;
  ReplicaTable& replicas = servers[1].shard->get_node()->get_replicas();
  replicas.apply_config(other, ReplicaTable::ConfigSource::kController);
  EXPECT_EQ(get_store(1).list_replicas(), std::vector{PairId(other.volume_id())});
}

// Node 1 has the cache of an unavailable volume.
class EvictionOrderTest : public DeltaCopyTest {
 protected:
  void SetUp() override {
    replace_peer(0, 2);
    ASSERT_TRUE(find_replica(1)->is_cached());
    pb::ControllerToNode message;
    *message.mutable_update()->add_configs() = config;
    message.mutable_update()->add_unavailable_volume_ids(kVolumeId);
    servers[1].controller_connection->send(message);
    world.run_for(10ms);
  }
  ReplicaTable& get_replicas() { return servers[1].shard->get_node()->get_replicas(); }
  void create_other_standby() {
    pb::BeginCopy standby;
    standby.set_is_standby(true);
    *standby.mutable_config() = config;
    standby.mutable_config()->set_volume_id(kVolumeId + 1);
    ASSERT_TRUE(get_replicas().prepare_candidate(NodeId(config.primary().node_id()), standby).ok());
  }
};

// Only the eviction of a reserved copy frees provisioned space.
TEST_F(EvictionOrderTest, CacheOfAnUnavailableVolumeIsEvictedLastAtRatio1) {
  ASSERT_NO_FATAL_FAILURE(create_other_standby());
  ASSERT_TRUE(get_store(1).set_replica_reserved(kVolumeId, true).ok());
  ASSERT_TRUE(get_store(1).set_replica_reserved(PairId(kVolumeId + 1), true).ok());
  pb::VolumeConfig other = config;
  other.set_volume_id(kVolumeId + 2);
  other.set_size_bytes(get_store(1).get_capacity() - kVolumeSize);
  *other.mutable_mirror() = servers[1].member;
  get_replicas().apply_config(other, ReplicaTable::ConfigSource::kController);
  EXPECT_EQ(get_store(1).list_replicas(), (std::vector{kVolumeId, PairId(other.volume_id())}));
}

// Without the provisioned limit, the eviction of either copy makes room.
TEST_F(EvictionOrderTest, CacheOfAnUnavailableVolumeIsEvictedLastAtRatio2) {
  ASSERT_NO_FATAL_FAILURE(create_other_standby());
  get_replicas().get_space().set_overcommit_ratio(2);
  ASSERT_TRUE(get_replicas().get_space().make_room(get_store(1).get_free_bytes() + kChunkSize));
  EXPECT_EQ(get_store(1).list_replicas(), std::vector{kVolumeId});
}

TEST_F(DeltaCopyTest, CacheIsDeletedWithItsVolume) {
  replace_peer(0, 2);
  config.set_is_deleted(true);
  commit_epoch(0, 2, {0, 2});
  EXPECT_TRUE(world.run_until([&] { return find_replica(1) == nullptr; }, 35s));
}

// The parameter is the source: the primary or the mirror.
class FastWriterTest : public testing::TestWithParam<std::size_t>, public CopyZone {
 protected:
  static constexpr std::uint64_t kCopyRate = 8 * kMiB;
  static constexpr std::uint64_t kWriteSize = 64 * kKiB;

  void TearDown() override { set_injected_bugs(""); }

  // Writes as fast as it may, and commits the cutover. Returns the longest wait of a write.
  std::optional<Duration> write_until_moved() {
    grant_copy(GetParam(), 2, pb::CopyGrant::MOVE, kCopyRate);
    const Duration deadline = world.get_time() + 5s;
    Duration longest_wait{};
    for (std::uint64_t count = 0; world.get_time() < deadline; ++count) {
      const Duration start = world.get_time();
      const PendingWrite write =
          start_write(*volume, {count * kWriteSize % kVolumeSize, kWriteSize},
                      static_cast<char>(count % 99 + 1));
      const auto is_sealed = [&] { return has_proposal(pb::Proposal::CUTOVER); };
      BULKHEAD_CHECK(world.run_until([&] { return write->has_value() || is_sealed(); }, 10s));
      longest_wait = std::max(longest_wait, world.get_time() - start);
      if (is_sealed()) return longest_wait;
    }
    return std::nullopt;
  }
};

TEST_P(FastWriterTest, IsSlowedUntilTheMoveConverges) {
  const std::optional<Duration> longest_wait = write_until_moved();
  ASSERT_TRUE(longest_wait);
  EXPECT_LT(*longest_wait, 100ms);
  EXPECT_TRUE(finish_copy(GetParam(), 2));
}

TEST_P(FastWriterTest, OutrunsAnUnthrottledMove) {
  set_injected_bugs("unthrottled_move");
  EXPECT_FALSE(write_until_moved());
}

INSTANTIATE_TEST_SUITE_P(Sources, FastWriterTest, testing::Values(0, 1));

TEST_F(DeltaCopyTest, WriteLimitEndsWithoutRenewal) {
  find_replica(0)->get_load().write_limit.renew(1, servers[0].process->get_time());
  ASSERT_TRUE(write_value(*volume, {0, kBlockSize}, 'b'));
  const PendingWrite write = start_write(*volume, {0, kBlockSize}, 'c');
  EXPECT_FALSE(world.run_until([&] { return write->has_value(); }, 900ms));
  EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 200ms));
}

// Writes, trims, interrupted copies from either member, and cutovers that drop a write.
class RandomCopies : public CopyZone {
 public:
  explicit RandomCopies(std::uint64_t seed) : random_(seed) {}

  bool run_round() {
    for (int count = 0; count < 8; ++count) run_operation();
    if (random_.draw_chance(0.6)) abandon_write();
    const std::size_t source = random_.draw_chance(0.5) ? primary_ : mirror_;
    const std::size_t target = get_spare();
    clear_grants();
    world.run_for(1s);
    grant_copy(source, target, pb::CopyGrant::MOVE, kGiB);
    if (!finish_copy(source, target)) return false;
    primary_ = source;
    mirror_ = target;
    return true;
  }

 private:
  [[nodiscard]] std::size_t get_spare() const { return 3 - primary_ - mirror_; }

  ByteRange draw_range(std::uint64_t max_length) {
    const std::uint64_t offset = random_.draw_below(kVolumeSize / kBlockSize) * kBlockSize;
    const std::uint64_t length = random_.draw_between(1, max_length / kBlockSize) * kBlockSize;
    return {offset, std::min(length, kVolumeSize - offset)};
  }

  // The copy is slow, and is cut off at a random byte, so most passes and many chunks are partial.
  void copy_part(std::size_t source, bool has_writes) {
    const std::size_t target = get_spare();
    grant_copy(source, target, pb::CopyGrant::STANDBY, 2 * kMiB);
    const std::uint64_t end = get_recovery_bytes(target) + random_.draw_below(kMiB);
    for (int count = 0; count < 100 && get_recovery_bytes(target) < end; ++count) {
      if (has_writes && random_.draw_chance(0.05)) change_data();
      world.run_for(15ms);
    }
    clear_grants();
    world.get_fabric().block_link(get_host(source), get_host(target));
    world.run_for(std::chrono::milliseconds(random_.draw_below(400)));
    kill_server(target);
    world.get_fabric().unblock_link(get_host(source), get_host(target));
    start_server(target);
    world.run_for(1s);
  }

  void change_data() {
    if (random_.draw_chance(0.25)) return trim_range(draw_range(2 * kMiB));
    BULKHEAD_CHECK(write_value(*volume, draw_range(64 * kKiB), draw_value()));
  }

  char draw_value() { return static_cast<char>(random_.draw_between(1, 127)); }

  void run_operation() {
    if (random_.draw_chance(0.7)) return change_data();
    copy_part(random_.draw_chance(0.5) ? primary_ : mirror_, /*has_writes=*/true);
  }

  // Only the primary gets the write, and its client is fenced.
  void abandon_write() {
    change_data();
    const auto start = [this] {
      if (random_.draw_chance(0.25)) {
        volume->write_zeros(draw_range(2 * kMiB), [](const Status&) {});
      } else {
        start_write(*volume, draw_range(kChunkSize), draw_value());
      }
    };
    strand_write(start, primary_, mirror_);
    world.run_for(10ms);
    force_new_attachment({0, 1, 2});
    volume = &open_client();
    if (random_.draw_chance(0.5)) copy_part(primary_, /*has_writes=*/false);
  }

  sim::Random random_;
  std::size_t primary_ = 0;
  std::size_t mirror_ = 1;
};

constexpr std::uint64_t kSeedCount = 60;

std::optional<std::uint64_t> find_failing_seed(std::uint64_t seed_count, const std::string& bug) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    RandomCopies copies(seed);
    set_injected_bugs(bug);
    for (int round = 0; round < 6; ++round) {
      if (!copies.run_round()) return seed;
    }
  }
  return std::nullopt;
}

TEST(RandomCopiesTest, CandidateEqualsItsSourceAtEveryCutover) {
  EXPECT_EQ(find_failing_seed(kSeedCount, ""), std::nullopt);
}

class RandomCopiesControlTest : public testing::TestWithParam<const char*> {
 protected:
  void TearDown() override { set_injected_bugs(""); }
};

TEST_P(RandomCopiesControlTest, FindsTheBug) {
  EXPECT_NE(find_failing_seed(10 * kSeedCount, GetParam()), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Bugs, RandomCopiesControlTest,
                         testing::Values("copy_ignores_dirty_chunks", "copy_omits_trim_versions",
                                         "first_piece_cleans_chunk", "watermark_at_pass_end"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace bulkhead
