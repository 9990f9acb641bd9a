#include "placement/scheduler.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace bulkhead::placement {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Scripted reports, for what the fluid model leaves out. Node 0 reports a degraded volume whose
// peer is node 1, and node 2 is the only possible target.
class SchedulerTest : public testing::Test {
 protected:
  static constexpr PairId kVolumeId{7};
  static constexpr std::uint64_t kBandwidth = 100 * kMiB;

  void SetUp() override {
    for (NodeIndex index = 0; index < 3; ++index) {
      pb::NodeDescription& description = descriptions_.emplace_back();
      description.mutable_member()->set_node_id(index + 1);
      description.mutable_member()->set_server_name(fmt::format("server-{}", index));
      description.set_rack(fmt::format("rack-{}", index));
      description.set_capacity_bytes(kTiB);
      description.set_bandwidth_bytes_per_second(kBandwidth);
      scheduler_.add_node(description);
      reports_[index];
    }
    scheduler_.set_registered_nodes(descriptions_);
    run_for(seconds(2));
  }

  pb::ReplicaReport& degrade_volume(bool has_waiting_writer) {
    pb::ReplicaReport& replica = *reports_[0].add_degraded_replicas();
    replica.set_volume_id(kVolumeId);
    replica.set_epoch(1);
    replica.set_size_bytes(kGiB);
    replica.set_stored_bytes(kGiB);
    replica.set_peer_node_id(2);
    replica.set_has_waiting_writer(has_waiting_writer);
    return replica;
  }

  void stop_node(NodeIndex index) {
    reports_.erase(index);
    scheduler_.handle_disconnect(index, now_);
  }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += milliseconds(100)) {
      for (auto& [index, report] : reports_) {
        report.set_uptime_ms(to_milliseconds(now_ - kStartTime));
        scheduler_.handle_report(index, report, now_);
      }
      scheduler_.advance(now_, receive_delay_);
    }
  }

  std::uint64_t get_granted_rate() {
    const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
    return grants.copies().empty() ? 0 : grants.copies(0).bytes_per_second();
  }

  static constexpr Time kStartTime{seconds(1000)};
  Time now_ = kStartTime;
  Duration receive_delay_{};
  Scheduler scheduler_{Policy(), 1, now_};
  std::vector<pb::NodeDescription> descriptions_;
  std::map<NodeIndex, pb::NodeReport> reports_;
};

TEST_F(SchedulerTest, UndeliveredReportsAreNotSilence) {
  reports_.erase(2);
  receive_delay_ = seconds(3);
  run_for(seconds(3));
  EXPECT_TRUE(scheduler_.get_zone().get_node(2).is_reporting);
  receive_delay_ = {};
  run_for(milliseconds(100));
  EXPECT_FALSE(scheduler_.get_zone().get_node(2).is_reporting);
}

TEST_F(SchedulerTest, WriterWaitsTenSecondsForFirstRejoinWithReportingPeer) {
  degrade_volume(true).set_is_unpaired_since_start(true);
  run_for(seconds(7));
  EXPECT_EQ(get_granted_rate(), 0);
  run_for(seconds(2));
  EXPECT_GT(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, WriterWaitsFiveSecondsForFirstRejoinWithSilentPeer) {
  stop_node(1);
  degrade_volume(true).set_is_unpaired_since_start(true);
  run_for(seconds(2));
  EXPECT_EQ(get_granted_rate(), 0);
  run_for(seconds(2));
  EXPECT_GT(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, IdleVolumeStopsWaitingForFlappingPeerOnceItIsReplaced) {
  for (int outage = 0; outage < 2; ++outage) {
    reports_[1];
    run_for(seconds(1));
    stop_node(1);
  }
  degrade_volume(false);
  run_for(seconds(10));
  EXPECT_EQ(get_granted_rate(), 0);
  descriptions_.erase(descriptions_.begin() + 1);
  scheduler_.set_registered_nodes(descriptions_);
  run_for(seconds(1));
  EXPECT_GT(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, ProbingCopyGetsFullRateOnceItsTargetAnswers) {
  // Two reporters make the target look impaired.
  reports_[0].add_unreachable_node_ids(3);
  reports_[1].add_unreachable_node_ids(3);
  degrade_volume(true);
  run_for(seconds(1));
  EXPECT_LT(get_granted_rate(), kBandwidth / 100);

  reports_[0].set_applied_grants_number(scheduler_.issue_grants(0, 1, now_).number());
  pb::CopyReport& copy = *reports_[0].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(3);
  copy.set_remaining_bytes(kGiB);
  copy.set_is_listed(true);
  run_for(milliseconds(100));
  EXPECT_EQ(get_granted_rate(), kBandwidth / 2);
}

}  // namespace
}  // namespace bulkhead::placement
