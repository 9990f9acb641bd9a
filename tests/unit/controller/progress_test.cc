// What the controller does about a client that makes no progress.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ProgressTest : public ZoneTest {
 protected:
  void SetUp() override {
    config_ = call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}").config();
  }

  void report_wait(const std::string& fields) {
    call_for_volume(fmt::format(
        "volume {{volume_id: {}}} locate_volume {{attachment_number: {} attachment_secret: '{}' "
        "{}}}",
        id_, config_.attachment_number(), absl::CEscape(config_.attachment_secret()), fields));
  }
  pb::ZoneStatus get_zone_status() {
    return call("is_operator: true list_nodes {}")->zone_status();
  }
  Epoch propose(FakeNode& sender, pb::Proposal::Kind kind) {
    sender.propose(kind, id_, Epoch(get_volume("v").config().epoch()));
    world_.run_for(100ms);
    return Epoch(get_volume("v").config().epoch());
  }

  VolumeId id_ = create_volume("v");
  pb::VolumeConfig config_;
  FakeNode& first_ = get_node(NodeId(1));
  FakeNode& second_ = get_node(NodeId(2));
};

TEST_F(ProgressTest, VolumeIsNotHealthyWhileItsClientWaits) {
  report_wait("wait_ms: 3000 has_waiting_writer: true is_primary_unreachable: true");
  world_.run_for(2s);
  const pb::Volume volume = get_volume("v");
  EXPECT_EQ(volume.health(), pb::Volume::DEGRADED);
  EXPECT_THAT(volume.health_reason(), testing::HasSubstr("host h cannot reach primary server-1"));
  EXPECT_NEAR(volume.client_wait_seconds(), 5, 0.1);
  EXPECT_EQ(get_zone_status().healthy_count(), 0);
  EXPECT_EQ(get_zone_status().degraded_count(), 1);

  report_wait("");
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(get_zone_status().stalled_count(), 0);
}

TEST_F(ProgressTest, CountsWriterWhoseServersAreBothDownUntilTheyRecover) {
  for (FakeNode* node : {&first_, &second_}) node->process.pause();
  wait_until([&] { return get_zone_status().unavailable_count() == 1; });
  report_wait("wait_ms: 3000 has_waiting_writer: true");
  EXPECT_EQ(get_zone_status().stalled_count(), 1);
  EXPECT_EQ(get_zone_status().degraded_count(), 0);
  for (FakeNode* node : {&first_, &second_}) node->process.resume();
  world_.run_for(5s);
  EXPECT_EQ(get_zone_status().healthy_count(), 1);
  EXPECT_EQ(get_zone_status().stalled_count(), 0);
}

TEST_F(ProgressTest, WaitReportedAfterAFailoverNamesTheFormerPrimary) {
  first_.process.pause();
  wait_until([&] { return get_volume("v").config().primary().server_name() == "server-2"; });
  report_wait("wait_ms: 3000 has_waiting_writer: true is_primary_unreachable: true");
  world_.run_for(3s);
  const auto reply = call("volume {name: 'v'} list_events {page_size: 1}");
  ASSERT_EQ(reply.status(), Status());
  ASSERT_EQ(reply->event_page().entries_size(), 1);
  const pb::EventPage::Entry& entry = reply->event_page().entries(0);
  EXPECT_EQ(entry.event().kind(), pb::Event::WAIT);
  EXPECT_EQ(entry.event().cause(), pb::Event::MEMBER_DOWN);
  EXPECT_EQ(entry.other_server_name(), "server-1");
}

TEST_F(ProgressTest, StallOfClientThatHasGoneExpires) {
  report_wait("wait_ms: 3000");
  world_.run_for(31s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(ProgressTest, WaitForIoLimitIsNoStall) {
  call_for_volume("volume {name: 'v'} update_volume {limits {iops: 1}}");
  report_wait("wait_ms: 3000");
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(ProgressTest, PlannedSwapDoesNotUndoTakeoverUntilGrowingHoldDownEnds) {
  EXPECT_EQ(propose(first_, pb::Proposal::TAKE_OVER), 1);
  EXPECT_EQ(propose(second_, pb::Proposal::TAKE_OVER), 2);
  EXPECT_TRUE(second_.is_primary(id_));
  EXPECT_EQ(propose(second_, pb::Proposal::SWAP_ROLES), 2);
  world_.run_for(60s);
  EXPECT_EQ(propose(second_, pb::Proposal::SWAP_ROLES), 3);
  EXPECT_EQ(propose(second_, pb::Proposal::TAKE_OVER), 4);
  world_.run_for(100s);
  EXPECT_EQ(propose(second_, pb::Proposal::SWAP_ROLES), 4);
}

TEST_F(ProgressTest, UnusableMirrorCannotTakeOver) {
  second_.set_condition(id_, pb::ReplicaCondition::UNUSABLE);
  world_.run_for(1s);
  EXPECT_EQ(propose(second_, pb::Proposal::TAKE_OVER), 1);
}

}  // namespace
}  // namespace bulkhead
