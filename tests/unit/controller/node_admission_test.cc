#include <gmock/gmock.h>

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class NodeAdmissionTest : public ZoneTest {
 protected:
  // A server whose disk has been in use, and holds a volume that is also named "v".
  FakeNode& add_foreign_node() {
    pb::VolumeConfig config = get_node(NodeId(1)).configs.at(create_volume("v"));
    config.set_volume_id(kForeignVolumeId);
    config.mutable_primary()->set_node_id(5);
    config.mutable_mirror()->set_node_id(6);
    FakeNode& node = nodes_.emplace_back(world_, NodeId(5), "server-5");
    node.mark.set_incarnation(3);
    node.configs[kForeignVolumeId] = config;
    return node;
  }

  FakeNode& add_clone(const FakeNode& original) {
    FakeNode& clone =
        nodes_.emplace_back(world_, NodeId(original.description.member().node_id()), "clone");
    clone.is_restart = true;
    clone.mark = original.mark;
    clone.configs = original.configs;
    clone.zone_identity = original.zone_identity;
    return clone;
  }

  bool has_foreign_volume() {
    return call(fmt::format("volume {{volume_id: {}}} get_volume {{}}", kForeignVolumeId)).ok();
  }

  static constexpr VolumeId kForeignVolumeId{77};
};

TEST_F(NodeAdmissionTest, DiskOfAnotherZoneIsRefusedAlsoAfterALossOfEtcd) {
  FakeNode& node = add_foreign_node();
  node.zone_identity.emplace().set_region_id(9);
  world_.run_for(15s);
  EXPECT_THAT(node.refusal, HasSubstr("zone 0000000000000009-"));
  roll_back_etcd({});
  world_.run_for(15s);
  EXPECT_FALSE(node.has_lease());
  EXPECT_FALSE(has_foreign_volume());
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(NodeAdmissionTest, DiskWithoutAnIdentityJoinsOnlyOnceItIsLabeled) {
  FakeNode& node = add_foreign_node();
  world_.run_for(15s);
  EXPECT_THAT(node.refusal, HasSubstr("disk relabel"));
  std::vector<Etcd::Entry> backup = read_all_keys();
  backup.push_back({kRebuildKey, ""});
  for (const std::vector<Etcd::Entry>& entries : {backup, {}}) {
    roll_back_etcd(entries);
    world_.run_for(15s);
    EXPECT_FALSE(has_foreign_volume());
  }
  EXPECT_EQ(get_code("is_operator: true control_rebuild {action: START}"), StatusCode::kOk);
  world_.run_for(15s);
  EXPECT_FALSE(has_foreign_volume());

  node.zone_identity = get_node(NodeId(1)).zone_identity;
  world_.run_for(15s);
  EXPECT_TRUE(has_foreign_volume());
}

TEST_F(NodeAdmissionTest, ControllerDoesNotServeTheRecordsOfAnotherZone) {
  std::vector<Etcd::Entry> backup = read_all_keys();
  pb::ZoneIdentity identity;
  identity.set_zone_id(9);
  std::ranges::find(backup, kZoneIdentityKey, &Etcd::Entry::key)->value =
      identity.SerializeAsString();
  roll_back_etcd(backup);
  world_.run_for(3s);
  EXPECT_FALSE(world_.run_until([&] { return get_leader().controller.is_serving(); }, 10s));
}

TEST_F(NodeAdmissionTest, CloneIsRefusedEvenWhileTheOriginalRestarts) {
  create_volume("v");
  FakeNode& original = get_node(NodeId(1));
  FakeNode& clone = add_clone(original);
  world_.run_for(5s);
  EXPECT_THAT(clone.refusal, HasSubstr("a copy of the disk of server server-1"));
  EXPECT_TRUE(original.has_lease());

  original.process.pause();
  world_.run_for(10s);
  EXPECT_FALSE(clone.has_lease());
  original.process.resume();
  world_.run_for(5s);
  EXPECT_TRUE(original.has_lease());
  EXPECT_FALSE(original.last_registered.is_rolled_back());
}

TEST_F(NodeAdmissionTest, CloneThatReportsFirstAfterALossOfEtcdYieldsToTheOriginal) {
  create_volume("v");
  FakeNode& original = get_node(NodeId(1));
  FakeNode& clone = add_clone(original);
  world_.run_for(5s);
  original.process.pause();
  roll_back_etcd({{kRebuildKey, ""}});
  wait_until([&] {
    const LeaderTerm* term = get_leader().controller.get_term();
    return term != nullptr && term->get_zone().needs_rebuild &&
           term->get_zone().nodes.find(NodeId(1)) != nullptr &&
           term->get_zone().nodes.is_in_service(NodeId(1));
  });
  original.process.resume();
  world_.run_for(15s);
  EXPECT_TRUE(original.has_lease());
  EXPECT_FALSE(clone.has_lease());
}

TEST_F(NodeAdmissionTest, DiskOfAStoppedServerCanMoveToAnother) {
  FakeNode& original = get_node(NodeId(1));
  original.process.crash();
  FakeNode& successor = add_clone(original);
  world_.run_for(5s);
  EXPECT_TRUE(successor.has_lease());
  EXPECT_FALSE(successor.last_registered.is_rolled_back());
}

TEST_F(NodeAdmissionTest, ServerRetiresExactlyTheNodesThatItNoLongerLists) {
  FakeNode& second = nodes_.emplace_back(world_, NodeId(5), "server-1");
  second.description.mutable_member()->set_address("server-1:2");
  for (const std::uint64_t id : {1, 5}) second.description.add_server_node_ids(id);
  world_.run_for(3s);
  const auto is_in_service = [this](NodeId id) {
    return get_leader().controller.get_term()->get_zone().nodes.is_in_service(id);
  };
  EXPECT_TRUE(is_in_service(NodeId(1)));

  get_node(NodeId(1)).process.crash();
  second.description.mutable_server_node_ids()->erase(second.description.server_node_ids().begin());
  second.reconnect();
  world_.run_for(3s);
  EXPECT_FALSE(is_in_service(NodeId(1)));
  EXPECT_TRUE(is_in_service(NodeId(5)));
}

TEST_F(NodeAdmissionTest, ListedIncarnationChangesOnlyWithARestart) {
  const auto get_incarnation = [&] { return get_zone_status().nodes(0).incarnation(); };
  const std::uint64_t incarnation = get_incarnation();
  FakeNode& node = get_node(NodeId(1));
  node.reconnect();
  replace_leader();
  world_.run_for(3s);
  EXPECT_EQ(get_incarnation(), incarnation);
  node.is_restart = true;
  node.reconnect();
  world_.run_for(3s);
  EXPECT_NE(get_incarnation(), incarnation);
}

}  // namespace
}  // namespace bulkhead
