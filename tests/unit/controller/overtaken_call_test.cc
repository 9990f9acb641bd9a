// Calls that a later call overtakes, or that are repeated after one.
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class OvertakenCallTest : public ZoneTest {
 protected:
  static std::string format_resize(int iops) {
    return fmt::format(
        "idempotency_key: 'k' volume {{name: 'v'}} update_volume {{size_bytes: {} limits {{iops: "
        "{}}}}}",
        128 * kMiB, iops);
  }
  std::uint64_t get_iops_limit() { return get_volume("v").config().limits().iops(); }

  const VolumeId id_ = create_volume("v");
};

TEST_F(OvertakenCallTest, RepetitionOfARefusedResizeKeepsLaterLimits) {
  set_node_capacity(100 * kMiB);
  placement_status_ = absl::ResourceExhaustedError("no space");
  EXPECT_EQ(get_code(format_resize(7)), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_iops_limit(), 7);
  call_for_volume("volume {name: 'v'} update_volume {limits {iops: 9}}");
  EXPECT_EQ(get_code(format_resize(7)), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_iops_limit(), 9);

  set_node_capacity(kGiB);
  placement_status_ = {};
  EXPECT_EQ(call_for_volume(format_resize(7)).config().size_bytes(), 128 * kMiB);
  EXPECT_EQ(get_iops_limit(), 9);
}

TEST_F(OvertakenCallTest, KeyOfARefusedResizeDoesNotSuppressOtherLimits) {
  set_node_capacity(100 * kMiB);
  placement_status_ = absl::ResourceExhaustedError("no space");
  EXPECT_EQ(get_code(format_resize(7)), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_code(format_resize(8)), StatusCode::kResourceExhausted);
  EXPECT_EQ(get_iops_limit(), 8);
}

TEST_F(OvertakenCallTest, MigrationThatAHandBackHasEndedGetsNoSecretOfASourceWithItsHostName) {
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h' agent_id: 'source'}");
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).flush_time = 200ms;
  const PendingReply attach = start_call(
      "volume {name: 'v'} attach_volume {host: 'h' agent_id: 'destination' is_migration: true}");
  world_.run_for(50ms);
  ASSERT_FALSE(attach->has_value());
  call_for_volume("volume {name: 'v'} detach_volume {hand_back {host: 'h' agent_id: 'source'}}");
  const Result<pb::ControllerReply> reply = wait_for_reply(attach);
  EXPECT_EQ(reply.status().code(), StatusCode::kAborted)
      << (reply.ok() ? reply->volume().config().ShortDebugString() : "");
}

}  // namespace
}  // namespace bulkhead
