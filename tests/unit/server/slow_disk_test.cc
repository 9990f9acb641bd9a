#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class SlowDiskTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kBlock{0, kBlockSize};

  void SetUp() override { ASSERT_TRUE(write_value(volume_, kBlock, 'a')); }

  void set_flush_time(std::size_t index, Duration time) {
    servers.at(index).medium->get_options().flush_latency = {time, time};
  }
  bool is_reported_degraded(std::size_t index) {
    return !servers.at(index).report.degraded_replicas().empty();
  }
  void expect_replacement_of_hung_mirror(const PendingWrite& write) {
    ASSERT_TRUE(world.run_until([&] { return is_reported_degraded(0); }, 5s));
    EXPECT_TRUE(servers[0].report.degraded_replicas(0).has_waiting_writer());
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
    EXPECT_TRUE(find_replica(0)->is_degraded());
    commit_epoch(0, 2, {0, 1, 2});
    ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 2s));
    EXPECT_TRUE((*write)->ok());
  }

  AttachedVolume& volume_ = open_client();
};

TEST_F(SlowDiskTest, PairFormsWhileThePrimaryFlushesSlowly) {
  set_flush_time(0, 2s);
  commit_epoch(0, 1, {0, 1});
  world.run_for(10ms);
  const PendingWrite write = start_write(volume_, kBlock, 'b');
  // Like other volumes' writes, this leaves something for every flush to wait for.
  Store& store = *servers[0].shard->get_store();
  for (int round = 0; round < 200; ++round) {
    store.set_node_metadata(std::string(store.get_node_metadata()));
    world.run_for(100ms);
  }
  EXPECT_TRUE(write->has_value());
}

// With one window of 25 KB for each flush, it would take over a minute.
TEST_F(SlowDiskTest, RemirrorDoesNotWaitForEachFlushOfItsTarget) {
  ASSERT_TRUE(write_value(volume_, {0, kMiB}, 'b'));
  set_flush_time(2, 1s);
  kill_server(1);
  start_write(volume_, kBlock, 'c');
  ASSERT_TRUE(world.run_until([&] { return is_reported_degraded(0); }, 5s));
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, 500 * kKiB);
  EXPECT_TRUE(world.run_until([&] { return has_proposal(pb::Proposal::CUTOVER); }, 12s));
}

TEST_F(SlowDiskTest, CopyReportsTheRateThatItsTargetPermits) {
  ASSERT_TRUE(write_value(volume_, {0, kVolumeSize}, 'b'));
  set_flush_time(2, 1s);
  grant_copy(0, 2, pb::CopyGrant::MOVE, kMiB);
  const auto has_usable_rate = [&] {
    const auto& copies = servers[0].report.copies();
    return !copies.empty() && copies[0].usable_bytes_per_second() > 0;
  };
  ASSERT_TRUE(world.run_until(has_usable_rate, 3s));
  EXPECT_LE(servers[0].report.copies(0).usable_bytes_per_second(), kMiB / 2);
  set_flush_time(2, 1ms);
  EXPECT_TRUE(world.run_until([&] { return !has_usable_rate(); }, 6s));
  EXPECT_GT(servers[0].report.copy_wire_bytes_total(), servers[0].report.copied_bytes_total());
}

TEST_F(SlowDiskTest, SyncThatWaitsForFlushesStartsNoCopy) {
  set_flush_time(0, 1200ms);
  set_flush_time(1, 1200ms);
  commit_epoch(0, 1, {0, 1});
  EXPECT_FALSE(world.run_until(
      [&] { return find_replica(0)->is_degraded() || find_replica(1)->is_degraded(); }, 10s));
  EXPECT_TRUE(find_replica(0)->is_paired());
}

TEST_F(SlowDiskTest, SyncOfDisksThatCountAsSlowStartsNoCopy) {
  set_flush_time(0, 1200ms);
  set_flush_time(1, 1200ms);
  for (int round = 0; round < 5; ++round) ASSERT_TRUE(write_value(volume_, kBlock, 'b'));
  ASSERT_EQ(decode_health(servers[1].report), NodeHealth::kSlow);
  commit_epoch(0, 1, {0, 1});
  EXPECT_FALSE(world.run_until(
      [&] { return find_replica(0)->is_degraded() || find_replica(1)->is_degraded(); }, 10s));
  EXPECT_TRUE(find_replica(0)->is_paired());
}

// The first write of a pairing waits for the writer's record, and then for its own flush.
TEST_F(SlowDiskTest, EachFlushedAnswerOfASlowMirrorCountsAsProgress) {
  set_flush_time(1, 1200ms);
  for (int round = 0; round < 5; ++round) ASSERT_TRUE(write_value(volume_, kBlock, 'b'));
  kill_server(0);
  start_server(0);
  ASSERT_TRUE(world.run_until([&] { return find_replica(0) && find_replica(0)->is_paired(); }, 9s));
  const PendingWrite write = start_write(volume_, kBlock, 'c');
  EXPECT_FALSE(
      world.run_until([&] { return find_replica(0)->get_progress().is_mirror_stalled; }, 10s));
  EXPECT_EQ(*write, Status());
}

TEST_F(SlowDiskTest, SyncThatWaitsForAHungDiskEndsInDegradation) {
  servers[0].medium->get_options().is_hung = true;
  commit_epoch(0, 1, {0, 1});
  EXPECT_TRUE(world.run_until([&] { return is_reported_degraded(1); }, 5s));
}

TEST_F(SlowDiskTest, MirrorWithAHungDiskIsReplacedLikeALostOne) {
  servers[1].medium->get_options().is_hung = true;
  expect_replacement_of_hung_mirror(start_write(volume_, kBlock, 'b'));
}

TEST_F(SlowDiskTest, FirstWriteOfAClientAlsoExposesAFullMirror) {
  force_new_attachment({0, 1});
  world.run_for(1s);
  servers[1].medium->get_options().is_full = true;
  expect_replacement_of_hung_mirror(start_write(open_client(), kBlock, 'b'));
}

TEST_F(SlowDiskTest, MirrorWhoseDiskResumesNeedsNoCopy) {
  servers[1].medium->get_options().is_hung = true;
  const PendingWrite write = start_write(volume_, kBlock, 'b');
  ASSERT_TRUE(world.run_until([&] { return is_reported_degraded(0); }, 5s));
  servers[1].medium->get_options().is_hung = false;
  world.run_for(1s);
  EXPECT_TRUE(write->has_value());
  EXPECT_FALSE(is_reported_degraded(0));
}

TEST_F(SlowDiskTest, CutoverOutlastsSlowFlushesOfItsSource) {
  kill_server(1);
  set_flush_time(0, 12s);
  world.run_for(1s);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  EXPECT_TRUE(world.run_until([&] { return has_proposal(pb::Proposal::CUTOVER); }, 100s));
  EXPECT_FALSE(has_proposal(pb::Proposal::UNSEAL));
}

TEST_F(SlowDiskTest, SlowTargetGetsTheCutover) {
  set_flush_time(2, 400ms);
  Store& store = *servers[2].shard->get_store();
  const auto keep_disk_busy = [&] {
    store.set_node_metadata(std::string(store.get_node_metadata()));
    store.flush([] {});
    world.run_for(100ms);
  };
  for (int round = 0; round < 60; ++round) keep_disk_busy();
  ASSERT_EQ(decode_health(servers[2].report), NodeHealth::kSlow);
  kill_server(1);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  for (int round = 0; round < 100; ++round) keep_disk_busy();
  EXPECT_TRUE(has_proposal(pb::Proposal::CUTOVER));
  EXPECT_FALSE(has_proposal(pb::Proposal::UNSEAL));
}

TEST_F(SlowDiskTest, CutoverToATargetWithVerySlowFlushesSucceedsAtALaterSeal) {
  set_flush_time(2, 12s);
  kill_server(1);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  for (int seal_count = 0; seal_count < 6; ++seal_count) {
    ASSERT_TRUE(world.run_until([&] { return !proposals.empty(); }, 2min));
    if (proposals.front().kind() == pb::Proposal::CUTOVER) return;
    commit_epoch(0, 1, {0, 2});
    world.run_for(100ms);
    proposals.clear();
  }
  ADD_FAILURE() << "every seal was given up";
}

TEST_F(SlowDiskTest, DiskWhoseOperationsAllTakeSecondsIsSlowUntilItHangs) {
  set_flush_time(1, 4s);
  ASSERT_TRUE(write_value(volume_, kBlock, 'b'));
  for (int round = 0; round < 10; ++round) start_write(volume_, kBlock, 'c');
  world.run_for(6s);
  const auto get_health = [&] { return decode_health(servers[1].report); };
  EXPECT_FALSE(world.run_until([&] { return get_health() != NodeHealth::kSlow; }, 15s));
  servers[1].medium->get_options().is_hung = true;
  EXPECT_TRUE(world.run_until([&] { return get_health() == NodeHealth::kHung; }, 10s));
}

// A re-mirror accepts a slow target, so it would repeat without end if all disks are slow.
TEST_F(SlowDiskTest, SlowMirrorDegradesItsPairOnlyOnceItHangs) {
  set_flush_time(1, 4s);
  ASSERT_TRUE(write_value(volume_, kBlock, 'b'));
  for (int round = 0; round < 10; ++round) start_write(volume_, kBlock, 'c');
  world.run_for(6s);
  ASSERT_EQ(decode_health(servers[1].report), NodeHealth::kSlow);
  for (int round = 0; round < 15; ++round) {
    start_write(volume_, kBlock, 'd');
    ASSERT_FALSE(world.run_until([&] { return is_reported_degraded(0); }, 1s));
  }
  servers[1].medium->get_options().is_hung = true;
  EXPECT_TRUE(world.run_until([&] { return is_reported_degraded(0); }, 10s));
}

TEST_F(SlowDiskTest, NodeThatCannotStoreACounterFloorDoesNotRegisterAgain) {
  servers[3].medium->get_options().is_hung = true;
  pb::ControllerToNode message;
  message.mutable_registered()->set_counter_floor(1000);
  servers[3].controller_connection->send(message);
  world.run_for(1s);
  const std::uint64_t incarnation = servers[3].incarnation;
  world.get_fabric().reset_connections(get_host(3));
  world.run_for(10s);
  EXPECT_EQ(servers[3].incarnation, incarnation);
  servers[3].medium->get_options().is_hung = false;
  world.run_for(3s);
  EXPECT_GT(servers[3].incarnation, incarnation);
}

TEST_F(SlowDiskTest, NodeReportsThatItHasNoLease) {
  servers[3].gets_leases = false;
  world.run_for(2s);
  EXPECT_TRUE(servers[3].report.has_no_lease());
  EXPECT_FALSE(servers[2].report.has_no_lease());
}

class HungTargetTest : public SlowDiskTest {
 protected:
  void SetUp() override {
    SlowDiskTest::SetUp();
    grant_copy(0, 2, pb::CopyGrant::MOVE, kGiB);
    ASSERT_TRUE(world.run_until([&] { return find_replica(0)->is_sealed(); }, 10s));
  }
  void expect_prompt_unseal() {
    ASSERT_TRUE(world.run_until([&] { return has_proposal(pb::Proposal::UNSEAL); }, 5s));
    commit_epoch(0, 1, {0, 1});
    const PendingWrite write = start_write(volume_, kBlock, 'b');
    EXPECT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
  }
};

TEST_F(HungTargetTest, SealIsGivenUpWhenItsProcessPauses) {
  servers[2].process->pause();
  expect_prompt_unseal();
}

TEST_F(HungTargetTest, SealIsGivenUpWhenItsDiskHangs) {
  servers[2].medium->get_options().is_hung = true;
  expect_prompt_unseal();
}

TEST_F(SlowDiskTest, RegistrationIsKeptAliveUntilTheDiskCountsAsHung) {
  int keepalive_count = 0;
  world.get_fabric().set_observer([&](const sim::SentFrame& sent) {
    pb::NodeToController message;
    if (sent.receiver.role == Role::kController && sent.frame.parse_into(message) &&
        message.has_query()) {
      ++keepalive_count;
    }
  });
  servers[3].medium->get_options().is_hung = true;
  world.get_fabric().reset_connections(get_host(3));
  world.run_for(2s);
  EXPECT_GE(keepalive_count, 5);
  world.run_for(3s);
  keepalive_count = 0;
  world.run_for(2s);
  EXPECT_EQ(keepalive_count, 0);
  world.get_fabric().set_observer({});
}

}  // namespace
}  // namespace bulkhead
