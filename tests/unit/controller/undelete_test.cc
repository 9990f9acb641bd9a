#include "controller/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using UndeleteTest = ZoneTest;

constexpr char kSoftDelete[] = "volume {name: 'v'} delete_volume {is_restorable: true}";
constexpr char kUndelete[] =
    "volume {name: 'v'} idempotency_key: 'u' undelete_volume {new_name: 'w'}";

TEST_F(UndeleteTest, NextLeaderPurgesAtTheEndOfThePeriod) {
  const VolumeId id = create_volume("v");
  call_for_volume(kSoftDelete);
  pb::VolumeRecord record = *get_leader().controller.get_term()->get_zone().volumes.find(id);
  record.mutable_attributes()->set_deleted_unix_microseconds(
      record.attributes().deleted_unix_microseconds() - (kUndeletePeriod - 16min) / 1us);
  for (ControllerProcess& controller : controllers_) controller.process.crash();
  controllers_.clear();
  ASSERT_TRUE(
      etcd_.commit({.operations = {{get_volume_key(id), record.SerializeAsString()}}}).ok());
  controllers_.emplace_back(world_, etcd_, "controller-1");
  world_.run_for(16min - 2s);
  EXPECT_TRUE(get_node(NodeId(1)).configs.contains(id));
  world_.run_for(4s);
  EXPECT_FALSE(get_node(NodeId(1)).configs.contains(id));
  EXPECT_EQ(get_code(kUndelete), StatusCode::kNotFound);
}

TEST_F(UndeleteTest, WrongClocksExpireNothingAtOnce) {
  create_volume("v");
  get_leader().process.step_wall_clock(-48h);
  call_for_volume(kSoftDelete);
  get_leader().process.step_wall_clock(48h);
  world_.run_for(16min);
  for (ControllerProcess& controller : controllers_) controller.process.step_wall_clock(48h);
  replace_leader();
  world_.run_for(1min);
  EXPECT_EQ(get_code(kUndelete), StatusCode::kOk);
}

TEST_F(UndeleteTest, RebuildKeepsTheDeletionAndTheReusedName) {
  const VolumeId deleted_id = create_volume("v");
  call_for_volume(kSoftDelete);
  const VolumeId id = create_volume("v");
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(20s);
  get_code("is_operator: true control_rebuild {action: ACCEPT}");
  world_.run_for(20s);
  EXPECT_EQ(get_volume("v").config().volume_id(), id);
  EXPECT_EQ(get_zone_status().healthy_count(), 1);
  EXPECT_EQ(call_for_volume(kUndelete).config().volume_id(), deleted_id);
}

TEST_F(UndeleteTest, UndeleteNeedsAMemberAndKeepsAPendingFence) {
  create_volume("v");
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  for (const NodeId id : {NodeId(1), NodeId(2)}) get_node(id).process.pause();
  EXPECT_FALSE(call("volume {name: 'v'} detach_volume {is_forced: true}").ok());
  call_for_volume(kSoftDelete);
  EXPECT_EQ(get_reason(call(kUndelete).status()), pb::Error::OPERATION_PENDING);
  EXPECT_TRUE(get_volume("w").is_attached());
  get_node(NodeId(1)).process.resume();
  world_.run_for(5s);
  EXPECT_FALSE(call_for_volume(kUndelete).is_attached());
}

TEST_F(UndeleteTest, OneOfThreeConcurrentClaimsGetsTheName) {
  create_volume("v");
  create_volume("x");
  call_for_volume(kSoftDelete);
  const std::array replies{start_call(kUndelete),
                           start_call("volume {name: 'x'} update_volume {name: 'w'}"),
                           start_call("create_volume {name: 'w' size_bytes: 4096}")};
  EXPECT_EQ(
      std::ranges::count_if(replies, [&](const auto& reply) { return wait_for_reply(reply).ok(); }),
      1);
}

}  // namespace
}  // namespace bulkhead
