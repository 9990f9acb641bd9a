#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ActivityReporterTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr ByteRange kFirstBlock{0, kBlockSize};

  void SetUp() override {
    ASSERT_TRUE(write_value(volume_, kFirstBlock, 'a'));
    take_reports(0);
  }

  // Runs until the pair has been reported as idle.
  std::vector<pb::PairActivity> take_reports(std::size_t server_index) {
    world.run_for(3 * kActivityInterval);
    return std::exchange(servers.at(server_index).activities, {});
  }

  std::vector<pb::WriteStall> take_stalls(std::size_t server_index) {
    std::vector<pb::WriteStall> stalls;
    for (const pb::PairActivity& report : take_reports(server_index)) {
      if (report.has_stall()) stalls.push_back(report.stall());
    }
    return stalls;
  }

  AttachedVolume& volume_ = open_client();
};

TEST_F(ActivityReporterTest, RatesAddUpToTheRequestsAndEndWithAnIdleReport) {
  for (int index = 0; index < 30; ++index) {
    ASSERT_TRUE(write_value(volume_, {kMiB, 2 * kBlockSize}, 'b'));
    if (index % 3 == 0) read_value(volume_, kFirstBlock);
    world.run_for(200ms);
  }
  const std::vector<pb::PairActivity> reports = take_reports(0);
  double read_count = 0;
  double written_bytes = 0;
  for (const pb::PairActivity& report : reports) {
    read_count += report.rates().read_iops() * to_seconds(kActivityInterval);
    written_bytes += report.rates().write_bytes_per_second() * to_seconds(kActivityInterval);
    EXPECT_FALSE(report.has_stall());
  }
  // A report waits for the next heartbeat, so its interval is slightly longer.
  EXPECT_NEAR(read_count, 10, 1);
  EXPECT_NEAR(written_bytes / kBlockSize, 60, 6);
  ASSERT_FALSE(reports.empty());
  EXPECT_FALSE(reports.back().has_rates());
  EXPECT_EQ(reports.back().stored_bytes(), 2 * kChunkSize);
  EXPECT_TRUE(servers[1].activities.empty());
}

TEST_F(ActivityReporterTest, IdlePairIsReportedOnceInEachControllerSession) {
  EXPECT_TRUE(take_reports(0).empty());
  world.get_fabric().block_link(get_host(0), "controller");
  world.run_for(10s);
  world.get_fabric().heal();
  world.run_for(10s);
  const std::vector<pb::PairActivity> reports = take_reports(0);
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].stored_bytes(), kChunkSize);
}

TEST_F(ActivityReporterTest, WritesThatWaitForTheMirrorAreOneStall) {
  world.get_fabric().block_link(get_host(0), get_host(1));
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  start_write(volume_, {kMiB, kBlockSize}, 'b');
  const Time started_at = get_controller().get_time();
  world.run_for(5s);
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 10s));
  const Duration wait = get_controller().get_time() - started_at;

  const std::vector<pb::WriteStall> stalls = take_stalls(0);
  ASSERT_EQ(stalls.size(), 1);
  EXPECT_NEAR(to_seconds(to_duration(stalls[0].duration_ms())), to_seconds(wait), 0.05);
  EXPECT_EQ(stalls[0].cause(), pb::WriteStall::ONE_COPY);
  EXPECT_EQ(stalls[0].peer_node_id(), servers[1].member.node_id());
}

TEST_F(ActivityReporterTest, StallIncludesTheWaitForTheFormerPrimary) {
  world.get_fabric().block_link("client-0", get_host(0));
  const PendingWrite write = start_write(volume_, kFirstBlock, 'b');
  world.run_for(3s);
  commit_epoch(1, 0, {0, 1});
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
  const std::vector<pb::WriteStall> stalls = take_stalls(1);
  ASSERT_EQ(stalls.size(), 1);
  EXPECT_GE(stalls[0].duration_ms(), 2900);
}

}  // namespace
}  // namespace bulkhead
