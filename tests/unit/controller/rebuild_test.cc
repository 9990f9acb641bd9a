#include "controller/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class RebuildTest : public ZoneTest {
 protected:
  std::vector<Etcd::Entry> read_all_keys() {
    return etcd_.read_range({.start_key = "a", .end_key = "z"})->entries;
  }

  // Like a restore by hand, it leaves no kRebuildKey.
  void roll_back_etcd(const std::vector<Etcd::Entry>& backup) {
    for (const Etcd::Entry& entry : read_all_keys()) {
      ASSERT_TRUE(etcd_.commit({.operations = {{.key = entry.key, .is_delete = true}}}).ok());
    }
    for (const Etcd::Entry& entry : backup) {
      if (entry.key.starts_with(kControllerElectionPrefix)) continue;
      ASSERT_TRUE(etcd_.commit({.operations = {{entry.key, entry.value}}}).ok());
    }
  }
};

TEST_F(RebuildTest, RecoversEveryChangeSinceTheBackup) {
  const VolumeId moved_id = create_volume("moved");
  create_volume("deleted");
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume("volume {name: 'deleted'} delete_volume {}");
  const VolumeId new_id = create_volume("new");
  call_for_volume("volume {name: 'new'} attach_volume {host: 'h'}");
  get_node(2).propose(pb::Proposal::CUTOVER, moved_id, 1, 3);
  world_.run_for(1s);

  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(get_volume("moved").config().mirror().node_id(), 3);
  EXPECT_EQ(get_volume("new").config().volume_id(), new_id);
  EXPECT_EQ(get_volume("new").attached_host(), "h");
  EXPECT_EQ(get_volume("new").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(get_code("volume {name: 'deleted'} get_volume {}"), StatusCode::kNotFound);
  EXPECT_FALSE(get_node(1).last_registered.is_rolled_back());
}

TEST_F(RebuildTest, RedoesACutoverOfWhichOnlyTheRemovedMemberHeard) {
  const VolumeId id = create_volume("v");
  world_.run_for(1s);
  get_node(3).configs[id] = get_node(1).configs.at(id);
  get_node(3).complete_candidate_ids = {id};
  get_node(3).description.set_rack("other");
  get_node(1).configs.erase(id);
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(15s);
  const pb::VolumeConfig config = get_volume("v").config();
  EXPECT_EQ(config.primary().node_id(), 2);
  EXPECT_EQ(config.mirror().node_id(), 3);
  EXPECT_TRUE(config.were_replicas_created());
}

TEST_F(RebuildTest, DoesNotWaitForTheFormerDiskOfAServerThatHasReported) {
  create_volume("v");
  std::vector<Etcd::Entry> backup = read_all_keys();
  pb::NodeRecord former;
  *former.mutable_description() = get_node(3).description;
  former.mutable_description()->mutable_member()->set_node_id(9);
  backup.push_back({get_node_key(9), former.SerializeAsString()});
  backup.push_back({kRebuildKey, ""});
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(RebuildTest, GrantsNothingUntilEveryNamedServerReportsOrIsRemoved) {
  const VolumeId id = create_volume("v");
  get_node(2).process.crash();
  roll_back_etcd({});
  world_.run_for(2s);
  EXPECT_FALSE(world_.run_until([&] { return get_node(1).has_lease(); }, 30s));
  const Status status = call("volume {name: 'v'} get_volume {}").status();
  EXPECT_NE(get_message(status).find("server-2"), std::string::npos) << status;

  EXPECT_EQ(get_code("is_operator: true remove_server {server_name: 'server-2' is_forced: true}"),
            StatusCode::kOk);
  wait_until([&] { return get_node(1).has_lease(); });
  EXPECT_EQ(get_volume("v").config().volume_id(), id);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::DEGRADED);
}

TEST_F(RebuildTest, VolumeThatAServerBringsBackYieldsItsReusedName) {
  const VolumeId old_id = create_volume("v");
  const pb::VolumeConfig old_config = get_node(2).configs.at(old_id);
  call_for_volume("volume {name: 'v'} delete_volume {}");
  world_.run_for(2s);
  const VolumeId new_id = create_volume("v");
  get_node(2).configs[old_id] = old_config;
  roll_back_etcd({});
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").config().volume_id(), new_id);
  EXPECT_EQ(get_volume(fmt::format("v-{:016x}", old_id)).config().volume_id(), old_id);
}

}  // namespace
}  // namespace bulkhead
