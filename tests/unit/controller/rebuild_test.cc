#include <gmock/gmock.h>

#include "controller/rebuild/zone_rebuilder.h"
#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class RebuildTest : public ZoneTest {
 protected:
  void move_mirror(VolumeId id, NodeId source_id, NodeId candidate_id) {
    FakeNode& source = get_node(source_id);
    source.propose(pb::Proposal::CUTOVER, id, Epoch(source.configs.at(id).epoch()), candidate_id);
    world_.run_for(2s);
  }

  // Node 1 has deleted its replica, and node 3 holds a complete copy from `source_id`.
  void replace_replica_with_candidate(VolumeId id, NodeId source_id) {
    get_node(NodeId(3)).configs.insert(get_node(NodeId(1)).configs.extract(id));
    get_node(NodeId(3)).source_node_ids[id] = source_id;
  }

  // Moves the volume from nodes 1 and 2 to 3 and 4 without node 2's knowledge, and loses etcd while
  // nodes 3 and 4 are away.
  void lose_etcd_with_an_outdated_replica(VolumeId id) {
    const pb::VolumeConfig old_config = get_node(NodeId(2)).configs.at(id);
    move_mirror(id, NodeId(1), NodeId(3));
    move_mirror(id, NodeId(3), NodeId(4));
    get_node(NodeId(1)).configs.clear();
    get_node(NodeId(2)).configs[id] = old_config;
    for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.pause();
    roll_back_etcd({});
    world_.run_for(15s);
  }

  // The nodes are paused, and removed by force.
  void accept_rebuild_without(std::initializer_list<std::uint64_t> ids,
                              std::vector<Etcd::Entry> backup = {}) {
    world_.run_for(1s);
    for (const std::uint64_t id : ids) get_node(NodeId(id)).process.pause();
    lose_etcd(std::move(backup));
    for (const std::uint64_t id : ids) force_removal(NodeId(id));
    EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  }

  // Node 2 misses the forced detach and the deletion.
  VolumeId delete_attached_volume_behind_the_mirror(std::vector<Etcd::Entry>& backup) {
    const VolumeId id = create_volume("v");
    call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
    world_.run_for(1s);
    backup = read_all_keys();
    backup.push_back({kRebuildKey, ""});
    FakeNode& mirror = get_node(NodeId(2));
    const pb::VolumeConfig old_config = mirror.configs.at(id);
    call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}");
    call_for_volume("volume {name: 'v'} delete_volume {}");
    world_.run_for(1s);
    mirror.configs[id] = old_config;
    mirror.deleted_volume_ids.clear();
    return id;
  }
};

TEST_F(RebuildTest, OutdatedConfigServesNobodyWhileUnknownServersAreLate) {
  const VolumeId id = create_volume("v");
  lose_etcd_with_an_outdated_replica(id);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_THAT(get_node(NodeId(2)).last_registered.unconfirmed_volume_ids(),
              testing::ElementsAre(id));
  EXPECT_TRUE(get_node(NodeId(1)).configs.empty());

  for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.resume();
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(get_volume("v").config().primary().node_id(), 3);
  EXPECT_EQ(get_volume("v").config().mirror().node_id(), 4);
}

TEST_F(RebuildTest, ConfigThatAMemberContradictsNeedsItsOwnAcceptance) {
  const VolumeId id = create_volume("v");
  lose_etcd_with_an_outdated_replica(id);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_volume("v").health_reason(), testing::HasSubstr("accept-volume"));
  EXPECT_THAT(get_zone_status().notices(), testing::SizeIs(1));
  EXPECT_EQ(control_rebuild("ACCEPT", id), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'v'} attach_volume {host: 'h'}"), StatusCode::kOk);
  EXPECT_THAT(get_zone_status().notices(), testing::IsEmpty());
  EXPECT_EQ(control_rebuild("DISCARD", id), StatusCode::kFailedPrecondition);
}

TEST_F(RebuildTest, VolumeOfUnknownLateServersIsUnavailableUntilTheOperatorAccepts) {
  const VolumeId id = create_volume("v");
  for (const NodeId node_id : {NodeId(1), NodeId(2)}) get_node(node_id).process.pause();
  roll_back_etcd({});
  world_.run_for(15s);
  const std::string locate = fmt::format("volume {{volume_id: {}}} locate_volume {{}}", id);
  EXPECT_EQ(get_code(locate), StatusCode::kUnavailable);
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kUnavailable);
  EXPECT_THAT(get_zone_status().notices(),
              testing::ElementsAre(testing::HasSubstr("rebuild accept")));

  EXPECT_EQ(get_code("control_rebuild {action: ACCEPT}"), StatusCode::kPermissionDenied);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound);
}

TEST_F(RebuildTest, CreateDoesNotTakeTheNameOfAVolumeOnLateServers) {
  const VolumeId id = create_volume("v");
  for (const NodeId node_id : {NodeId(1), NodeId(2)}) get_node(node_id).process.pause();
  roll_back_etcd({});
  world_.run_for(15s);
  const char* create = "create_volume {name: 'v' size_bytes: 4096}";
  EXPECT_THAT(get_message(call(create).status()), testing::HasSubstr("rebuild accept"));

  for (const NodeId node_id : {NodeId(1), NodeId(2)}) get_node(node_id).process.resume();
  world_.run_for(15s);
  EXPECT_EQ(get_code(create), StatusCode::kAlreadyExists);
  EXPECT_EQ(get_volume("v").config().volume_id(), id);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  create_volume("other");
}

TEST_F(RebuildTest, FenceThatOneMemberHasStoredSurvivesARestore) {
  const VolumeId id = create_volume("v");
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  world_.run_for(1s);
  std::vector<Etcd::Entry> backup = read_all_keys();
  backup.push_back({kRebuildKey, ""});
  const pb::VolumeConfig attached_config = get_node(NodeId(2)).configs.at(id);
  call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}");
  world_.run_for(1s);
  get_node(NodeId(2)).configs[id] = attached_config;
  get_node(NodeId(1)).process.pause();
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_THAT(get_node(NodeId(2)).last_registered.unconfirmed_volume_ids(),
              testing::ElementsAre(id));

  get_node(NodeId(1)).process.resume();
  world_.run_for(15s);
  EXPECT_FALSE(get_volume("v").is_attached());
  EXPECT_EQ(get_node(NodeId(2)).configs.at(id).attachment_secret(), "");
}

TEST_F(RebuildTest, TombstoneOfAServerKeepsAVolumeDeleted) {
  std::vector<Etcd::Entry> backup;
  delete_attached_volume_behind_the_mirror(backup);
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_THAT(get_node(NodeId(2)).configs, testing::IsEmpty());
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'v'} get_volume {}"), StatusCode::kNotFound);
}

TEST_F(RebuildTest, DeletedVolumeWithoutATombstoneServesNobodyAndCanBeDiscarded) {
  std::vector<Etcd::Entry> backup;
  const VolumeId id = delete_attached_volume_behind_the_mirror(backup);
  for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_node(NodeId(2)).last_registered.unconfirmed_volume_ids(),
              testing::ElementsAre(id));
  EXPECT_EQ(control_rebuild("DISCARD", id), StatusCode::kOk);
  world_.run_for(3s);
  EXPECT_THAT(get_node(NodeId(2)).configs, testing::IsEmpty());
}

TEST_F(RebuildTest, RecoversEveryChangeSinceTheBackup) {
  const VolumeId moved_id = create_volume("moved");
  create_volume("deleted");
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume("volume {name: 'deleted'} delete_volume {}");
  const VolumeId new_id = create_volume("new");
  call_for_volume("volume {name: 'new'} attach_volume {host: 'h' agent_id: 'i'}");
  const std::uint64_t revision = get_volume("new").revision();
  get_node(NodeId(2)).propose(pb::Proposal::CUTOVER, moved_id, Epoch(1), NodeId(3));
  world_.run_for(1s);

  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(get_volume("moved").config().mirror().node_id(), 3);
  EXPECT_EQ(get_volume("new").config().volume_id(), new_id);
  EXPECT_EQ(get_volume("new").attached_host(), "h");
  EXPECT_EQ(get_volume("new").agent_id(), "i");
  EXPECT_EQ(get_volume("new").revision(), revision);
  EXPECT_EQ(get_volume("new").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'deleted'} get_volume {}"), StatusCode::kNotFound);
  EXPECT_FALSE(get_node(NodeId(1)).last_registered.is_rolled_back());
}

TEST_F(RebuildTest, StoresALargeZoneInBoundedSteps) {
  constexpr std::size_t kVolumeCount = 3 * ZoneRebuilder::kVolumesPerStep;
  pb::VolumeConfig config = get_node(NodeId(1)).configs.at(create_volume("v"));
  for (std::uint64_t id = 1; id < kVolumeCount; ++id) {
    config.set_volume_id(id);
    config.set_name(fmt::format("v{}", id));
    for (const NodeId node_id : {NodeId(1), NodeId(2)}) {
      get_node(node_id).configs[VolumeId(id)] = config;
    }
  }
  roll_back_etcd({{kRebuildKey, ""}});
  const auto get_queue_size = [this] {
    std::size_t queue_size = 0;
    for (const ControllerProcess& process : controllers_) {
      const LeaderTerm* term = process.controller.get_term();
      if (term == nullptr) continue;
      queue_size +=
          term->get_zone().writer.get_queue_size(RecordWriter::Priority::kReconfiguration);
    }
    return queue_size;
  };
  wait_until([&] { return get_queue_size() > RecordWriter::kBatchSize; });
  EXPECT_LT(get_queue_size(), 2 * ZoneRebuilder::kVolumesPerStep);
  world_.run_for(15s);
  EXPECT_EQ(get_zone_status().healthy_count(), kVolumeCount);
}

TEST_F(RebuildTest, PassesTheCountersOfAnEarlierRebuildThatNoReportShows) {
  const VolumeId id = create_volume("v");
  world_.run_for(1s);
  const pb::VolumeConfig original = get_node(NodeId(1)).configs.at(id);
  std::map<NodeId, pb::DiskMark> marks;
  for (const NodeId node_id : {NodeId(1), NodeId(2), NodeId(3), NodeId(4)}) {
    marks[node_id] = get_node(node_id).mark;
  }
  // As if no node had registered since the previous rebuild.
  const auto rebuild_from_original = [&] {
    for (const auto& [node_id, mark] : marks) get_node(node_id).mark = mark;
    for (const NodeId member_id : {NodeId(1), NodeId(2)}) {
      get_node(member_id).configs[id] = original;
    }
    roll_back_etcd({{kRebuildKey, ""}});
    world_.run_for(15s);
    return get_volume("v").config();
  };
  const pb::VolumeConfig first = rebuild_from_original();
  EXPECT_GT(first.version(), original.version());
  for (ControllerProcess& controller : controllers_) controller.process.step_wall_clock(-24h);
  const pb::VolumeConfig second = rebuild_from_original();
  EXPECT_GT(second.version(), first.version());
  EXPECT_GT(second.epoch(), first.epoch());
}

TEST_F(RebuildTest, RepeatsCallsThatARebuildAfterTheBackupHasDropped) {
  const VolumeId id = create_volume("v");
  world_.run_for(1s);
  const pb::VolumeConfig old_config = get_node(NodeId(1)).configs.at(id);
  const std::string rename = fmt::format(
      "idempotency_key: 'rename' volume {{volume_id: {}}} update_volume {{name: 'w'}}", id);
  const std::string attach = fmt::format(
      "idempotency_key: 'attach' volume {{volume_id: {}}} attach_volume {{host: 'h'}}", id);
  call_for_volume(rename);
  call_for_volume(attach);
  world_.run_for(1s);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  // As if both calls had committed and timed out, before any node stored them.
  for (const NodeId node_id : {NodeId(1), NodeId(2)}) get_node(node_id).configs[id] = old_config;
  accept_rebuild_without({});
  accept_rebuild_without({}, backup);
  ASSERT_FALSE(get_volume("v").is_attached());

  EXPECT_EQ(call_for_volume(rename).name(), "w");
  EXPECT_TRUE(call_for_volume(attach).is_attached());
}

TEST_F(RebuildTest, KeepsTheIdempotencyKeysOfABackupThatNoRebuildHasFollowed) {
  create_volume("v");
  const std::string attach = "idempotency_key: 'k' volume {name: 'v'} attach_volume {host: 'h'}";
  call_for_volume(attach);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}");
  accept_rebuild_without({}, backup);
  EXPECT_EQ(get_code(attach), StatusCode::kAborted);
}

TEST_F(RebuildTest, RedoesACutoverOfASealedSourceOfWhichOnlyTheRemovedMemberHeard) {
  const VolumeId id = create_volume("v");
  const VolumeId unsealed_id = create_volume("unsealed");
  world_.run_for(1s);
  for (const VolumeId volume_id : {id, unsealed_id}) {
    replace_replica_with_candidate(volume_id, NodeId(2));
  }
  get_node(NodeId(2)).sealed_volume_ids = {id};
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("unsealed").config().mirror().node_id(), 2);
  const pb::VolumeConfig config = get_volume("v").config();
  EXPECT_EQ(config.primary().node_id(), 2);
  EXPECT_EQ(config.mirror().node_id(), 3);
  EXPECT_TRUE(config.were_replicas_created());
}

TEST_F(RebuildTest, RedoesNoCutoverWithACandidateOfTheRemovedMember) {
  const VolumeId id = create_volume("v");
  world_.run_for(1s);
  replace_replica_with_candidate(id, NodeId(1));
  get_node(NodeId(2)).sealed_volume_ids = {id};
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").config().mirror().node_id(), 2);
}

TEST_F(RebuildTest, SealedMirrorWhoseCandidateIsLostBecomesThePrimary) {
  const VolumeId id = create_volume("v");
  get_node(NodeId(2)).sealed_volume_ids = {id};
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").config().primary().node_id(), 2);
}

TEST_F(RebuildTest, KeepsTheLiftedSealsOfAnEarlierRebuild) {
  const VolumeId id = create_volume("v");
  get_node(NodeId(2)).sealed_volume_ids = {id};
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  world_.run_for(1s);
  const auto get_seals = [&] { return get_node(NodeId(1)).configs.at(id).lifted_seals(); };
  EXPECT_THAT(get_seals().node_ids(), testing::ElementsAre(2));

  get_node(NodeId(1)).sealed_volume_ids = std::exchange(get_node(NodeId(2)).sealed_volume_ids, {});
  lose_etcd();
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  world_.run_for(1s);
  EXPECT_THAT(get_seals().node_ids(), testing::UnorderedElementsAre(1, 2));
  EXPECT_EQ(get_seals().epoch(), get_volume("v").config().epoch());
}

TEST_F(RebuildTest, VolumeWithASealedMemberWaitsForAMissingServer) {
  const VolumeId sealed_id = create_volume("sealed");
  create_volume("unsealed");
  world_.run_for(1s);
  std::vector<Etcd::Entry> backup = read_all_keys();
  backup.push_back({kRebuildKey, ""});
  get_node(NodeId(1)).sealed_volume_ids = {sealed_id};
  get_node(NodeId(3)).process.crash();
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(get_code("volume {name: 'unsealed'} attach_volume {host: 'h'}"), StatusCode::kOk);
  EXPECT_NE(get_code("volume {name: 'sealed'} attach_volume {host: 'h'}"), StatusCode::kOk);
}

TEST_F(RebuildTest, LaterVersionOfAnUnconfirmedVolumeStartsNoFurtherRebuild) {
  const VolumeId id = create_volume("v");
  world_.run_for(1s);
  get_node(NodeId(2)).process.crash();
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(15s);
  get_node(NodeId(1)).configs.at(id).set_version(100);
  world_.get_fabric().reset_connections("server-1");
  const auto is_rebuilding = [&] { return !etcd_.read_range({kRebuildKey})->entries.empty(); };
  EXPECT_FALSE(world_.run_until(is_rebuilding, 5s));
  EXPECT_TRUE(get_node(NodeId(1)).has_lease());
}

TEST_F(RebuildTest, ResumedRebuildWaitsForACandidateThatReportedOnlyEarlier) {
  const VolumeId id = create_volume("v");
  world_.run_for(1s);
  replace_replica_with_candidate(id, NodeId(2));
  get_node(NodeId(2)).sealed_volume_ids = {id};
  get_node(NodeId(1)).process.pause();
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(15s);
  get_node(NodeId(3)).process.pause();
  get_node(NodeId(1)).process.resume();
  world_.run_for(15s);
  get_node(NodeId(3)).process.resume();
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").config().mirror().node_id(), 3);
}

TEST_F(RebuildTest, DoesNotWaitForTheFormerDiskOfAServerThatHasReported) {
  create_volume("v");
  std::vector<Etcd::Entry> backup = read_all_keys();
  pb::NodeRecord former;
  *former.mutable_description() = get_node(NodeId(3)).description;
  former.mutable_description()->mutable_member()->set_node_id(9);
  backup.push_back({get_node_key(NodeId(9)), former.SerializeAsString()});
  backup.push_back({kRebuildKey, ""});
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
  EXPECT_FALSE(
      get_leader().controller.get_term()->get_zone().nodes.find(NodeId(9))->record.is_unreported());
}

TEST_F(RebuildTest, VolumeStaysDeletedIfAMemberInTheBackupHasLostItsDisk) {
  const VolumeId deleted_id = create_volume("deleted");
  const VolumeId kept_id = create_volume("kept");
  std::vector<Etcd::Entry> backup = read_all_keys();
  for (Etcd::Entry& entry : backup) {
    if (entry.key != get_volume_key(deleted_id) && entry.key != get_volume_key(kept_id)) continue;
    pb::VolumeRecord record;
    ASSERT_TRUE(record.ParseFromString(entry.value));
    record.set_mirror_node_id(9);
    entry.value = record.SerializeAsString();
  }
  pb::NodeRecord former;
  *former.mutable_description() = get_node(NodeId(2)).description;
  former.mutable_description()->mutable_member()->set_node_id(9);
  backup.push_back({get_node_key(NodeId(9)), former.SerializeAsString()});
  backup.push_back({kRebuildKey, ""});
  call_for_volume("volume {name: 'deleted'} delete_volume {}");
  world_.run_for(1s);
  for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
  roll_back_etcd(backup);
  world_.run_for(15s);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_code("volume {name: 'deleted'} get_volume {}"), StatusCode::kNotFound);
  EXPECT_EQ(get_code("volume {name: 'kept'} get_volume {}"), StatusCode::kOk);
}

TEST_F(RebuildTest, MissingServerBlocksOnlyItsVolumesUntilItsRemovalIsAccepted) {
  const VolumeId id = create_volume("v");
  const VolumeId other_id = create_volume("other");
  move_mirror(other_id, NodeId(1), NodeId(3));
  get_node(NodeId(2)).process.crash();
  world_.run_for(2s);
  const pb::VolumeConfig config = get_node(NodeId(1)).configs.at(id);
  roll_back_etcd({});
  world_.run_for(15s);
  EXPECT_TRUE(get_node(NodeId(1)).has_lease());
  EXPECT_EQ(get_volume("other").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(get_code("volume {name: 'other'} attach_volume {host: 'h'}"), StatusCode::kOk);
  const Epoch other_epoch(get_volume("other").config().epoch());

  EXPECT_THAT(get_node(NodeId(1)).last_registered.unconfirmed_volume_ids(),
              testing::ElementsAre(id));
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  const Status status = call("volume {name: 'v'} attach_volume {host: 'h'}").status();
  EXPECT_THAT(get_message(status), testing::HasSubstr("server-2"));
  EXPECT_EQ(get_code("volume {name: 'unknown'} get_volume {}"), StatusCode::kUnavailable);
  move_mirror(id, NodeId(1), NodeId(4));
  EXPECT_EQ(get_volume("v").config().version(), config.version());

  EXPECT_EQ(get_code("is_operator: true remove_server {server_name: 'server-2' is_forced: true}"),
            StatusCode::kOk);
  world_.run_for(15s);
  EXPECT_THAT(get_volume("v").health_reason(), testing::HasSubstr("rebuild accept"));
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(get_node(NodeId(1)).last_registered.unconfirmed_volume_ids(), testing::IsEmpty());
  EXPECT_EQ(get_volume("v").config().volume_id(), id);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::DEGRADED);
  EXPECT_EQ(get_volume("other").config().epoch(), other_epoch);
}

// Both recorded members report, but node 1 has no replica and node 2 an outdated one.
TEST_F(RebuildTest, VolumeThatMovedToMissingServersWaitsForThem) {
  const VolumeId id = create_volume("v");
  const std::vector<Etcd::Entry> backup = read_all_keys();
  const pb::VolumeConfig old_config = get_node(NodeId(2)).configs.at(id);
  move_mirror(id, NodeId(1), NodeId(3));
  move_mirror(id, NodeId(3), NodeId(4));
  get_node(NodeId(1)).configs.clear();
  get_node(NodeId(2)).configs[id] = old_config;
  for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.pause();
  roll_back_etcd(backup);
  ASSERT_TRUE(etcd_.commit({.operations = {{kRebuildKey, ""}}}).ok());
  world_.run_for(15s);
  EXPECT_TRUE(get_node(NodeId(1)).has_lease());
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_TRUE(get_node(NodeId(1)).configs.empty());
  EXPECT_EQ(get_node(NodeId(2)).configs.at(id).version(), old_config.version());

  for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.resume();
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
  EXPECT_EQ(get_volume("v").config().primary().node_id(), 3);
  EXPECT_EQ(get_volume("v").config().mirror().node_id(), 4);
}

TEST_F(RebuildTest, VolumeThatAServerBringsBackYieldsItsReusedName) {
  const VolumeId old_id = create_volume("v");
  const pb::VolumeConfig old_config = get_node(NodeId(2)).configs.at(old_id);
  call_for_volume("volume {name: 'v'} delete_volume {}");
  world_.run_for(2s);
  const VolumeId new_id = create_volume("v");
  get_node(NodeId(2)).configs[old_id] = old_config;
  for (FakeNode& node : nodes_) node.deleted_volume_ids.clear();
  roll_back_etcd({});
  world_.run_for(15s);
  EXPECT_EQ(get_volume("v").config().volume_id(), new_id);
  EXPECT_EQ(get_volume(fmt::format("v-{:016x}", old_id)).config().volume_id(), old_id);
}

TEST_F(RebuildTest, PairWithARestartedMemberWaitsForTheOperator) {
  const VolumeId id = create_volume("v");
  const VolumeId other_id = create_volume("other");
  move_mirror(other_id, NodeId(1), NodeId(3));
  get_node(NodeId(2)).is_restart = true;
  lose_etcd();
  EXPECT_EQ(get_volume("other").health(), pb::Volume::HEALTHY);
  EXPECT_THAT(get_volume("v").health_reason(), testing::HasSubstr("rebuild accept"));

  // The process has registered by the time that a late server resumes the rebuild.
  get_node(NodeId(2)).is_restart = false;
  get_node(NodeId(2)).unchecked_volume_ids = {id};
  nodes_.emplace_back(world_, NodeId(5), "server-5").mark.set_incarnation(1);
  nodes_.back().reconnect();
  world_.run_for(15s);
  EXPECT_GT(nodes_.back().counter_floor, 0);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::HEALTHY);
}

TEST_F(RebuildTest, WaitsForAServerThatHasRejoinedSinceItsRemovalInTheBackup) {
  get_node(NodeId(2)).process.pause();
  world_.run_for(10s);
  force_removal(NodeId(2));
  const std::vector<Etcd::Entry> backup = read_all_keys();
  get_node(NodeId(2)).process.resume();
  world_.run_for(5s);
  create_volume("v");
  get_node(NodeId(2)).process.pause();
  lose_etcd(backup);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::UNAVAILABLE);
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kFailedPrecondition);
  force_removal(NodeId(2));
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_volume("v").health(), pb::Volume::DEGRADED);
}

TEST_F(RebuildTest, DiscardsNoProtectedVolume) {
  const VolumeId id = create_volume("v");
  const pb::VolumeConfig unprotected = get_node(NodeId(1)).configs.at(id);
  call_for_volume("volume {name: 'v'} update_volume {is_protected: true}");
  world_.run_for(1s);
  // Only the rebuild that the discard resumes hears of the protection.
  const pb::VolumeConfig config = std::exchange(get_node(NodeId(1)).configs.at(id), unprotected);
  get_node(NodeId(2)).process.pause();
  lose_etcd();
  get_node(NodeId(1)).configs[id] = config;
  EXPECT_EQ(control_rebuild("DISCARD", id), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(get_node(NodeId(1)).configs.contains(id));
}

TEST_F(RebuildTest, OutdatedRecordTakesNoNameForGood) {
  const VolumeId old_id = create_volume("old");
  world_.run_for(2s);
  const VolumeId new_id = create_volume("v");
  move_mirror(new_id, NodeId(1), NodeId(3));
  move_mirror(new_id, NodeId(3), NodeId(4));
  for (const NodeId node_id : {NodeId(1), NodeId(2)}) get_node(node_id).configs.erase(new_id);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  call_for_volume("volume {name: 'v'} update_volume {name: 'bad'}");
  call_for_volume("volume {name: 'old'} update_volume {name: 'v'}");
  world_.run_for(1s);
  // With a restarted member, both records are unconfirmed at first.
  for (const bool is_restart : {false, true}) {
    get_node(NodeId(1)).is_restart = is_restart;
    for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.pause();
    lose_etcd(backup);
    for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.resume();
    world_.run_for(15s);
    EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
    EXPECT_EQ(get_volume("v").config().volume_id(), old_id);
    EXPECT_EQ(get_volume("bad").config().volume_id(), new_id);
  }
}

TEST_F(RebuildTest, RemovedServerThatReturnsNeedsNoSecondAccept) {
  create_volume("v");
  accept_rebuild_without({2});
  get_node(NodeId(2)).process.resume();
  world_.run_for(15s);
  EXPECT_TRUE(get_node(NodeId(2)).has_lease());
  create_volume("later");
}

TEST_F(RebuildTest, RemovedServersThatReturnWithAnUnknownVolumeBringItBack) {
  create_volume("v");
  const VolumeId id(
      call_for_volume("create_volume {name: 's' size_bytes: 2097152 segment_size_bytes: 1048576}")
          .config()
          .volume_id());
  world_.run_for(1s);
  // Only nodes 3 and 4 have "s", and the backup knows them.
  std::vector<Etcd::Entry> backup = read_all_keys();
  std::erase_if(backup, [](const Etcd::Entry& entry) {
    return !entry.key.starts_with(kNodePrefix) && entry.key != kFormatKey;
  });
  for (const NodeId node_id : {NodeId(1), NodeId(2)}) get_node(node_id).configs.erase(id);
  for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).reconnect();
  world_.run_for(2s);
  accept_rebuild_without({3, 4}, backup);
  EXPECT_EQ(get_code("volume {name: 's'} get_volume {}"), StatusCode::kNotFound);
  for (const NodeId node_id : {NodeId(3), NodeId(4)}) get_node(node_id).process.resume();
  world_.run_for(20s);
  EXPECT_EQ(get_volume("s").config().volume_id(), id);
}

TEST_F(RebuildTest, ForcedRemovalOfAServerThatHasJustFailedTakesAllItsDisks) {
  constexpr char kRemoval[] =
      "is_operator: true remove_server {server_name: 'server-4' is_forced: true}";
  FakeNode& second_disk = nodes_.emplace_back(world_, NodeId(5), "server-4");
  second_disk.description.set_shard_index(1);
  second_disk.description.mutable_member()->set_address("server-4:2");
  second_disk.reconnect();
  world_.run_for(2s);
  second_disk.is_stopped = true;
  world_.run_for(1s);
  get_node(NodeId(4)).process.power_off();
  EXPECT_EQ(get_code(kRemoval), StatusCode::kUnavailable);
  world_.run_for(10s);
  EXPECT_EQ(get_code(kRemoval), StatusCode::kOk);
  const NodeTable& nodes = get_leader().controller.get_term()->get_zone().nodes;
  EXPECT_THAT(nodes.list_server_nodes("server-4"), testing::IsEmpty());
}

TEST_F(RebuildTest, ForcedRemovalOfARunningServerGivesUpOnlyItsFailedDisk) {
  FakeNode& second_disk = nodes_.emplace_back(world_, NodeId(5), "server-4");
  second_disk.description.set_shard_index(1);
  second_disk.description.mutable_member()->set_address("server-4:2");
  second_disk.reconnect();
  world_.run_for(2s);
  const std::vector<Etcd::Entry> backup = read_all_keys();
  second_disk.process.crash();
  lose_etcd(backup);
  EXPECT_THAT(get_zone_status().notices(),
              testing::Contains(testing::HasSubstr("runs without one of its disks")));
  EXPECT_EQ(get_code("is_operator: true remove_server {server_name: 'server-4'}"),
            StatusCode::kFailedPrecondition);
  force_removal(NodeId(4));
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  const NodeTable& nodes = get_leader().controller.get_term()->get_zone().nodes;
  EXPECT_TRUE(nodes.is_in_service(NodeId(4)));
  EXPECT_FALSE(nodes.is_in_service(NodeId(5)));
  EXPECT_EQ(get_code("is_operator: true remove_server {server_name: 'server-4' is_forced: true}"),
            StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace bulkhead
