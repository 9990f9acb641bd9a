#include "controller/volumes/kept_copies.h"

#include <gmock/gmock.h>

#include "controller/nodes/removed_members.h"
#include "controller/snapshots/snapshot_rules.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr char kPromote[] =
    "is_operator: true idempotency_key: 'p' volume {name: 'v'} "
    "promote_copy {server_name: 'server-3' last_sequence: 7}";
constexpr char kDiscard[] =
    "is_operator: true volume {name: 'v'} discard_copy {server_name: 'server-3' last_sequence: 7}";

class KeptCopiesTest : public ZoneTest {
 protected:
  void keep_copy(NodeId node_id, VolumeId id, std::uint64_t last_sequence) {
    pb::KeptCopy& copy = get_node(node_id).kept_copies[id];
    copy.set_volume_id(id);
    copy.set_last_sequence(last_sequence);
    world_.run_for(1s);
  }
  void crash_nodes(std::initializer_list<std::uint64_t> ids) {
    for (const std::uint64_t id : ids) get_node(NodeId(id)).process.crash();
    world_.run_for(5s);
  }
  std::vector<NodeId> list_holder_ids() {
    const ZoneState& zone = get_leader().controller.get_term()->get_zone();
    return list_possible_holder_ids(zone, *zone.volumes.find(id_));
  }
  std::set<VolumeId> list_unpurgeable_ids() {
    return list_volumes_with_kept_writes(get_leader().controller.get_term()->get_zone());
  }
  // Empty if the removal succeeds.
  std::string try_remove_server(const std::string& name) {
    const auto reply =
        call(fmt::format("is_operator: true remove_server {{server_name: '{}'}}", name));
    return reply.ok() ? "" : get_message(reply.status());
  }

  const VolumeId id_ = create_volume("v");
};

TEST_F(KeptCopiesTest, ListsTheNewestCopyFirst) {
  keep_copy(NodeId(3), id_, 7);
  keep_copy(NodeId(4), id_, 9);
  const pb::Volume volume =
      call_for_volume("volume {name: 'v'} get_volume {includes_kept_copies: true}");
  ASSERT_EQ(volume.kept_copies_size(), 2);
  EXPECT_EQ(volume.kept_copies(0).server_name(), "server-4");
}

TEST_F(KeptCopiesTest, RemovedMemberMayHoldACopyWhileItIsAwayOrReportsOne) {
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(1s);
  EXPECT_THAT(list_holder_ids(), testing::IsEmpty());
  keep_copy(NodeId(2), id_, 7);
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(2)));
  crash_nodes({2});
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id_, Epoch(2), NodeId(4));
  world_.run_for(1s);
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(2)));
  force_removal(NodeId(2));
  EXPECT_THAT(list_holder_ids(), testing::IsEmpty());
}

TEST_F(KeptCopiesTest, NodeThatIsAwaySinceARebuildMayHoldACopy) {
  const std::vector<Etcd::Entry> backup = read_all_keys();
  crash_nodes({2});
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(1s);
  ASSERT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(2)));
  lose_etcd(backup);
  const pb::Volume volume = get_volume("v");
  ASSERT_EQ(volume.health(), pb::Volume::HEALTHY);
  ASSERT_EQ(volume.config().mirror().node_id(), 3);
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(2), kUnknownNodeId));
  force_removal(NodeId(2));
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(kUnknownNodeId));
  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(list_holder_ids(), testing::IsEmpty());
}

// No cutover has recorded any of these nodes, as under an earlier release.
TEST_F(KeptCopiesTest, AbsentNodeMayHoldACopyIfItIsNotUpgradedOrHasReportedOne) {
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  keep_copy(NodeId(4), id_, 7);
  crash_nodes({4});
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(4)));
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(4)));

  ZoneState& zone = const_cast<ZoneState&>(get_leader().controller.get_term()->get_zone());
  pb::NodeRecord& record = zone.nodes.get_node(NodeId(4)).record;
  record.clear_has_nonmember_replicas();
  EXPECT_THAT(list_holder_ids(), testing::IsEmpty());
  record.mutable_description()->set_supported_feature_level(2);
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(NodeId(4)));
}

// A read of a bad block waits only 10 minutes unless this list has a node that has not answered.
TEST_F(KeptCopiesTest, UnknownNodeMayHoldACopyUntilTheRebuildIsAccepted) {
  get_node(NodeId(2)).process.pause();
  world_.run_for(5s);
  get_node(NodeId(1)).propose(pb::Proposal::CUTOVER, id_, Epoch(1), NodeId(3));
  world_.run_for(1s);
  lose_etcd({});
  ASSERT_EQ(get_volume("v").config().mirror().node_id(), 3);
  EXPECT_THAT(list_holder_ids(), testing::ElementsAre(kUnknownNodeId));
  ZoneState& zone = const_cast<ZoneState&>(get_leader().controller.get_term()->get_zone());
  zone.nodes.get_node(NodeId(1)).bad_block_counts[id_] = 1;
  pb::Volume volume;
  add_kept_copies(zone, id_, volume);
  EXPECT_THAT(volume.absent_former_members(), testing::ElementsAre(""));

  ASSERT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_THAT(list_holder_ids(), testing::IsEmpty());
}

TEST_F(KeptCopiesTest, MemberEpochSelectsOneOfTwoCopiesWithTheSameLastSequence) {
  FakeNode& second_shard = nodes_.emplace_back(world_, NodeId(5), "server-3");
  second_shard.description.set_shard_index(1);
  second_shard.description.mutable_member()->set_address("server-3:2");
  second_shard.reconnect();
  for (const std::uint64_t node_id : {3, 5}) {
    get_node(NodeId(node_id)).kept_copies[id_].set_member_epoch(node_id);
    keep_copy(NodeId(node_id), id_, 7);
  }
  const auto select_epoch = [](std::string request, int epoch) {
    return request.insert(request.size() - 1, fmt::format(" member_epoch: {}", epoch));
  };
  EXPECT_THAT(get_message(call(kDiscard).status()), HasSubstr("member_epoch"));
  EXPECT_EQ(get_code(select_epoch(kDiscard, 4)), StatusCode::kNotFound);
  EXPECT_EQ(get_code(select_epoch(kDiscard, 5)), StatusCode::kOk);
  EXPECT_TRUE(second_shard.kept_copies.empty());
  ASSERT_EQ(get_node(NodeId(3)).kept_copies.size(), 1);

  second_shard.kept_copies[id_].set_member_epoch(6);
  keep_copy(NodeId(5), id_, 7);
  crash_nodes({1, 2});
  EXPECT_THAT(get_message(call(kPromote).status()), HasSubstr("member_epoch"));
  EXPECT_EQ(call_for_volume(select_epoch(kPromote, 6)).config().primary().node_id(), 5);
}

TEST_F(KeptCopiesTest, PromotionStartsANewHistoryAndEndsTheAttachment) {
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  keep_copy(NodeId(3), id_, 7);
  crash_nodes({1, 2});
  const pb::Volume volume = call_for_volume(kPromote);
  EXPECT_EQ(volume.config().primary().node_id(), 3);
  EXPECT_EQ(volume.config().history_id(), volume.config().epoch());
  EXPECT_EQ(volume.health(), pb::Volume::DEGRADED);
  EXPECT_FALSE(volume.is_attached());
  EXPECT_TRUE(get_node(NodeId(3)).kept_copies.empty());
  EXPECT_EQ(call_for_volume(kPromote).config().epoch(), volume.config().epoch());
}

TEST_F(KeptCopiesTest, PromotionIsRefusedWhileAMemberMayServeOrForAnotherCopy) {
  keep_copy(NodeId(3), id_, 7);
  crash_nodes({1});
  EXPECT_EQ(get_code(kPromote), StatusCode::kFailedPrecondition);
  crash_nodes({2});
  EXPECT_EQ(get_code("volume {name: 'v'} promote_copy {server_name: 'server-3' last_sequence: 7}"),
            StatusCode::kPermissionDenied);
  keep_copy(NodeId(3), id_, 8);
  EXPECT_EQ(get_code(kPromote), StatusCode::kNotFound);
}

TEST_F(KeptCopiesTest, CopyWithOnlySnapshotsIsNeitherPromotedNorRemoved) {
  get_node(NodeId(3)).kept_copies[id_].set_reason(pb::KeptCopy::SNAPSHOTS_ONLY);
  keep_copy(NodeId(3), id_, 7);
  crash_nodes({1, 2});
  EXPECT_THAT(get_message(call(kPromote).status()), HasSubstr("has only snapshots"));
  crash_nodes({3});
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("keeps a copy"));
}

TEST_F(KeptCopiesTest, DiscardsACopyUnlessItMayBeTheLast) {
  keep_copy(NodeId(3), id_, 7);
  EXPECT_EQ(get_code(kDiscard), StatusCode::kOk);
  EXPECT_TRUE(get_node(NodeId(3)).kept_copies.empty());
  keep_copy(NodeId(3), id_, 7);
  crash_nodes({1, 2});
  EXPECT_EQ(get_code(kDiscard), StatusCode::kFailedPrecondition);
}

TEST_F(KeptCopiesTest, DiscardWaitsForAServerWithoutALease) {
  keep_copy(NodeId(3), id_, 7);
  FakeNode& node = get_node(NodeId(3));
  etcd_.get_options().is_available = false;  // The controller then grants no lease.
  world_.run_for(1500ms);
  ASSERT_FALSE(node.has_lease());
  Timer timer(node.process);
  timer.start(100ms, [this] { etcd_.get_options().is_available = true; });
  EXPECT_EQ(get_code(kDiscard), StatusCode::kOk);
  EXPECT_TRUE(node.kept_copies.empty());
}

// A client would repeat the call after "unavailable", and so discard the older copy too.
TEST_F(KeptCopiesTest, DiscardSucceedsIfTheServerThenListsAnOlderCopy) {
  keep_copy(NodeId(3), id_, 7);
  auto& node = get_node(NodeId(3));
  node.older_copies = node.kept_copies;
  node.older_copies[id_].set_is_set_aside(true);
  node.kept_copies[id_].set_history_id(5);
  world_.run_for(1s);
  EXPECT_EQ(get_code(kDiscard), StatusCode::kOk);
  ASSERT_TRUE(node.kept_copies.contains(id_));
  EXPECT_EQ(node.kept_copies[id_].history_id(), 0);
}

TEST_F(KeptCopiesTest, RepeatedDiscardLeavesTheOlderCopy) {
  keep_copy(NodeId(3), id_, 2);
  FakeNode& node = get_node(NodeId(3));
  node.older_copies = node.kept_copies;
  node.older_copies[id_].set_is_set_aside(true);
  keep_copy(NodeId(3), id_, 7);
  node.process.pause();
  start_call(kDiscard);
  world_.run_for(50ms);
  world_.schedule(50ms, [&node] { node.process.resume(); });
  EXPECT_EQ(get_code(kDiscard), StatusCode::kOk);
  world_.run_for(1s);
  ASSERT_TRUE(node.kept_copies.contains(id_));
  EXPECT_EQ(node.kept_copies[id_].last_sequence(), 2);
}

TEST_F(KeptCopiesTest, RepeatedDiscardLeavesASetAsideCopyThatDiffersOnlyInItsEpoch) {
  FakeNode& node = get_node(NodeId(3));
  node.kept_copies[id_].set_is_set_aside(true);
  node.kept_copies[id_].set_member_epoch(2);
  keep_copy(NodeId(3), id_, 0);
  node.older_copies = node.kept_copies;
  node.kept_copies[id_].set_member_epoch(4);
  world_.run_for(1s);
  const std::string discard =
      "is_operator: true volume {name: 'v'} "
      "discard_copy {server_name: 'server-3' member_epoch: 4 is_set_aside: true}";
  node.process.pause();
  start_call(discard);
  world_.run_for(50ms);
  world_.schedule(50ms, [&node] { node.process.resume(); });
  EXPECT_EQ(get_code(discard), StatusCode::kOk);
  world_.run_for(1s);
  ASSERT_TRUE(node.kept_copies.contains(id_));
  EXPECT_EQ(node.kept_copies[id_].member_epoch(), 2);
}

TEST_F(KeptCopiesTest, LateRepetitionOfADiscardDoesNotSelectACopyThatIsSetAside) {
  get_node(NodeId(3)).kept_copies[id_].set_is_set_aside(true);
  keep_copy(NodeId(3), id_, 7);
  const auto discard_copy = [&](bool is_set_aside) {
    return get_code(
        fmt::format("is_operator: true volume {{name: 'v'}} discard_copy {{server_name: 'server-3' "
                    "last_sequence: 7 is_set_aside: {}}}",
                    is_set_aside));
  };
  EXPECT_EQ(discard_copy(false), StatusCode::kNotFound);
  EXPECT_EQ(discard_copy(true), StatusCode::kOk);
}

TEST_F(KeptCopiesTest, DiscardFailsIfAnotherCopyHasHiddenTheSelectedOne) {
  pb::KeptCopy& listed = get_node(NodeId(3)).kept_copies[id_];
  listed.set_is_set_aside(true);
  keep_copy(NodeId(3), id_, 7);
  const pb::KeptCopy set_aside = listed;
  *listed.add_hidden_copies() = set_aside;
  listed.set_is_set_aside(false);
  listed.set_last_sequence(9);
  EXPECT_NE(get_code(kDiscard), StatusCode::kOk);
  EXPECT_TRUE(get_node(NodeId(3)).kept_copies.contains(id_));
}

TEST_F(KeptCopiesTest, HiddenCopyPreventsAnAutomaticPurge) {
  keep_copy(NodeId(3), id_, 7);
  EXPECT_THAT(list_unpurgeable_ids(), testing::IsEmpty());
  get_node(NodeId(3)).kept_copies[id_].add_hidden_copies()->set_reason(pb::KeptCopy::OTHER_HISTORY);
  world_.run_for(1s);
  EXPECT_THAT(list_unpurgeable_ids(), testing::ElementsAre(id_));
}

TEST_F(KeptCopiesTest, CopyOnAServerThatIsDownPreventsAnAutomaticPurgeInTheNextTerm) {
  get_node(NodeId(3)).kept_copies[id_].set_reason(pb::KeptCopy::LATER_WRITES);
  keep_copy(NodeId(3), id_, 7);
  get_node(NodeId(3)).kept_copies[id_].set_reason(pb::KeptCopy::UNCONFIRMED);  // After a restart.
  world_.run_for(1s);
  crash_nodes({3});
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(list_unpurgeable_ids(), testing::ElementsAre(id_));
  force_removal(NodeId(3));
  EXPECT_THAT(list_unpurgeable_ids(), testing::IsEmpty());
}

class UnreportedCopyTest : public KeptCopiesTest {
 protected:
  // Deletes the volume, and has a write on `node_id` wait for its space.
  bool is_purged_for_space(NodeId node_id) {
    get_code("volume {name: 'v'} delete_volume {is_restorable: true}");
    get_node(node_id).space_report.emplace().set_lacking_bytes(1);
    world_.run_for(5s);
    return !get_node(node_id).configs.contains(id_);
  }
  void replace_mirror(bool lacks_proof) {
    crash_nodes({2});
    pb::NodeToController message;
    pb::Proposal& proposal = *message.mutable_proposal();
    proposal.set_volume_id(id_);
    proposal.set_epoch(get_volume("v").config().epoch());
    proposal.set_candidate_node_id(3);
    proposal.set_lacks_proof(lacks_proof);
    get_node(NodeId(1)).send(message);
    world_.run_for(1s);
    ASSERT_EQ(get_volume("v").config().mirror().node_id(), 3);
  }
};

TEST_F(UnreportedCopyTest, MemberThatAProvenCutoverHasRemovedDelaysNoPurge) {
  replace_mirror(/*lacks_proof=*/false);
  EXPECT_TRUE(is_purged_for_space(NodeId(1)));
}

TEST_F(UnreportedCopyTest, MemberThatWasRemovedWithoutAProofPreventsAPurgeWhileItIsDown) {
  replace_mirror(/*lacks_proof=*/true);
  EXPECT_FALSE(is_purged_for_space(NodeId(1)));
  force_removal(NodeId(2));
  EXPECT_TRUE(is_purged_for_space(NodeId(1)));
}

TEST_F(UnreportedCopyTest, MembersThatAPromotionHasReplacedPreventAPurgeWhileTheyAreDown) {
  keep_copy(NodeId(3), id_, 7);
  crash_nodes({1, 2});
  get_node(NodeId(3)).propose(pb::Proposal::CUTOVER, id_,
                              Epoch(call_for_volume(kPromote).config().epoch()), NodeId(4));
  world_.run_for(1s);
  EXPECT_FALSE(is_purged_for_space(NodeId(3)));
}

TEST_F(KeptCopiesTest, DiscardAllowsAnAutomaticPurgeAgain) {
  get_node(NodeId(3)).kept_copies[id_].set_reason(pb::KeptCopy::LATER_WRITES);
  keep_copy(NodeId(3), id_, 7);
  ASSERT_THAT(list_unpurgeable_ids(), testing::ElementsAre(id_));
  ASSERT_EQ(get_code(kDiscard), StatusCode::kOk);
  EXPECT_THAT(list_unpurgeable_ids(), testing::IsEmpty());
}

TEST_F(KeptCopiesTest, ServerThatKeptACopyOfAnUnknownVolumeIsNotRemoved) {
  keep_copy(NodeId(3), VolumeId(id_ + 1), 7);
  crash_nodes({3, 4});
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("last reported copies"));
  EXPECT_EQ(try_remove_server("server-4"), "");
}

TEST_F(KeptCopiesTest, ServerWithAReplicaThatHasNoRecordIsNotEmpty) {
  const VolumeId unknown_id(id_ + 1);
  get_node(NodeId(3)).configs[unknown_id].set_volume_id(unknown_id);
  get_node(NodeId(3)).reconnect();
  world_.run_for(2s);
  const pb::ZoneStatus status = call("is_operator: true list_nodes {}")->zone_status();
  EXPECT_THAT(status.nodes(2).retention_reason(), HasSubstr("no record"));
  EXPECT_EQ(status.nodes(3).retention_reason(), "");
  crash_nodes({3});
  replace_leader();
  world_.run_for(5s);
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("last reported copies"));
}

TEST_F(KeptCopiesTest, ServerWithARetainedReplicaIsNotRemoved) {
  crash_nodes({2});
  pb::NodeToController message;
  pb::Proposal& cutover = *message.mutable_proposal();
  cutover.set_volume_id(id_);
  cutover.set_epoch(1);
  cutover.set_candidate_node_id(3);
  cutover.set_retains_removed_member(true);
  get_node(NodeId(1)).send(message);
  world_.run_for(1s);
  EXPECT_THAT(try_remove_server("server-2"), HasSubstr("only good copy"));
  get_node(NodeId(1)).propose(pb::Proposal::RELEASE_RETAINED, id_, Epoch(2));
  world_.run_for(1s);
  EXPECT_EQ(try_remove_server("server-2"), "");
}

TEST_F(KeptCopiesTest, CreateOfACloneFailsIfItsFirstCutoverCarriesBadBlocks) {
  const ZoneState& zone = get_leader().controller.get_term()->get_zone();
  pb::VolumeRecord clone = *zone.volumes.find(id_);
  clone.mutable_origin()->set_cut_id(5);
  clone.set_were_replicas_created(true);
  EXPECT_EQ(find_clone_outcome(zone, clone), Status());
  clone.set_retained_node_id(3);
  EXPECT_TRUE(absl::IsAborted(find_clone_outcome(zone, clone).value_or(Status())));
  // A repeated create must not advise deleting a clone that may have writes.
  clone.set_attachment_number(1);
  EXPECT_EQ(find_clone_outcome(zone, clone), Status());
}

TEST_F(KeptCopiesTest, StoppedServerIsNotRemovedWhileAVolumeIsUnavailable) {
  crash_nodes({1, 2, 3});
  EXPECT_THAT(try_remove_server("server-3"), HasSubstr("last copy"));
}

TEST_F(KeptCopiesTest, DiscardWithoutTheEpochSelectsNoCopy) {
  get_node(NodeId(3)).kept_copies[id_].set_member_epoch(4);
  keep_copy(NodeId(3), id_, 7);
  EXPECT_EQ(get_code(kDiscard), StatusCode::kInvalidArgument);
  EXPECT_TRUE(get_node(NodeId(3)).kept_copies.contains(id_));
}

}  // namespace
}  // namespace bulkhead
