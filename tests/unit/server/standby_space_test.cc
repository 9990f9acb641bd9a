#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

// Node 2 holds the standby.
class StandbySpaceTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr PairId kOtherId{8};

  StandbySpaceTest() = default;
  explicit StandbySpaceTest(const Options& options) : ScriptedZone(options) {}

  void complete_standby() {
    for (std::uint64_t offset = 0; offset < kVolumeSize; offset += kMiB) {
      ASSERT_TRUE(write_value(volume_, {offset, kMiB}, 'a'));
    }
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(5s);
    ASSERT_EQ(get_store().get_stored_bytes(kVolumeId), kVolumeSize);
  }

  pb::VolumeConfig make_other_config(std::uint64_t unprovisioned_bytes) {
    pb::VolumeConfig other = config;
    other.set_volume_id(kOtherId);
    other.set_size_bytes(get_store().get_nominal_capacity() - unprovisioned_bytes);
    other.mutable_primary()->set_node_id(get_store().get_node_id());
    other.mutable_mirror()->set_node_id(1);
    other.mutable_mirror()->set_address("absent:1");
    return other;
  }

  void add_other_member(std::uint64_t unprovisioned_bytes = kVolumeSize / 2) {
    get_replicas().apply_config(make_other_config(unprovisioned_bytes),
                                ReplicaTable::ConfigSource::kController);
    ASSERT_NE(get_store().find_replica(kOtherId), nullptr);
    world.run_for(1s);
  }

  void fill_other_member() {
    for (std::uint64_t offset = 0; offset < get_store().find_replica(kOtherId)->size;
         offset += kChunkSize) {
      get_store().write(kOtherId, offset, Buffer::copy_from(std::string(kBlockSize, 'b')), {});
    }
  }

  // Returns whether the member has been written in full.
  bool write_credited_chunks(Duration timeout) {
    const Replica& member = *get_replicas().find_replica(kOtherId);
    pb::CreditRequest request;
    request.set_needed_bytes(kChunkSize);
    const Time deadline = servers[2].process->get_time() + timeout;
    while (get_store().get_head_row_bytes(kOtherId) < member.get_stored().size) {
      get_replicas().get_space().adjust_credit(member, request);
      if (get_store().get_credit(kOtherId) != 0) {
        get_store().write(kOtherId, get_store().get_head_row_bytes(kOtherId),
                          Buffer::copy_from(std::string(kBlockSize, 'b')), {});
      } else if (world.run_for(100ms); servers[2].process->get_time() > deadline) {
        return false;
      }
    }
    return true;
  }

  void lose_members() {
    for (const std::size_t index : {0, 1}) kill_server(index);
    queried_health = pb::Volume::UNAVAILABLE;
    world.run_for(5s);
  }

  Store& get_store() { return *servers[2].shard->get_store(); }
  ReplicaTable& get_replicas() { return servers[2].shard->get_node()->get_replicas(); }

  AttachedVolume& volume_ = open_client();
};

TEST_F(StandbySpaceTest, StaysInUnwrittenSpaceUntilAMemberWritesThere) {
  complete_standby();
  add_other_member();
  EXPECT_EQ(get_store().get_stored_bytes(kVolumeId), kVolumeSize);
  EXPECT_EQ(servers[2].report.thin_room_bytes(),
            get_store().get_nominal_capacity() - *get_store().get_credit(kOtherId));
  fill_other_member();
  EXPECT_EQ(find_replica(2), nullptr);
  EXPECT_TRUE(write_value(volume_, {0, kBlockSize}, 'c'));
}

TEST_F(StandbySpaceTest, StaysOnAFullyProvisionedDiskUntilAMemberWritesThere) {
  complete_standby();
  add_other_member(/*unprovisioned_bytes=*/0);
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_EQ(get_store().get_stored_bytes(kVolumeId), kVolumeSize);
  fill_other_member();
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, RemirrorForAWaitingWriterStartsOnAFullyProvisionedDisk) {
  add_other_member(/*unprovisioned_bytes=*/0);
  kill_server(1);
  world.run_for(100ms);
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  servers[0].grants.mutable_copies(0)->set_may_overcommit(true);
  EXPECT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
}

TEST_F(StandbySpaceTest, IsNotEvictedForAnAllocationThatLacksProvisionedSpace) {
  complete_standby();
  add_other_member();
  EXPECT_FALSE(get_replicas().get_space().make_room(kVolumeSize / 2 + kChunkSize));
  EXPECT_NE(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, ReservationNeedsProvisionedSpaceForTheWholeSize) {
  complete_standby();
  add_other_member(/*unprovisioned_bytes=*/kVolumeSize - kChunkSize);
  EXPECT_TRUE(absl::IsResourceExhausted(get_store().set_replica_reserved(kVolumeId, true)));
}

TEST_F(StandbySpaceTest, CopyBeginsAgainIfItsCandidateIsEvictedBeforeTheFirstReply) {
  ASSERT_TRUE(write_value(volume_, {0, kMiB}, 'a'));
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr; }, 5s));
  get_replicas().evict_candidate(kVolumeId);
  ASSERT_EQ(find_replica(2), nullptr);
  world.run_for(5s);
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_EQ(get_store().get_stored_bytes(kVolumeId), kMiB);
}

TEST_F(StandbySpaceTest, SourceDoesNotSealUntilTheStandbyHasReservedItsSize) {
  complete_standby();
  add_other_member();
  kill_server(1);
  world.run_for(100ms);
  servers[0].grants.clear_copies();
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(3s);
  EXPECT_FALSE(find_replica(0)->is_sealed());
  ASSERT_EQ(servers[0].report.copies_size(), 1);
  EXPECT_EQ(servers[0].report.copies(0).state(), pb::CopyReport::TARGET_FULL);

  pb::VolumeConfig tombstone = get_replicas().find_replica(kOtherId)->get_config();
  tombstone.set_version(tombstone.version() + 1);
  tombstone.set_is_deleted(true);
  get_replicas().apply_config(tombstone, ReplicaTable::ConfigSource::kController);
  EXPECT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
}

TEST_F(StandbySpaceTest, YieldsToAMembersWriteAfterItsPromotionHasFailed) {
  complete_standby();
  add_other_member();
  kill_server(1);
  world.run_for(100ms);
  servers[0].grants.clear_copies();
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  world.run_for(2s);
  ASSERT_FALSE(get_store().find_replica(kVolumeId)->is_reserved);
  fill_other_member();
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, YieldsToAMembersWriteIfItsRuleChangesToReserved) {
  complete_standby();
  add_other_member();
  pb::VolumeConfig reserved = config;
  reserved.set_version(config.version() + 1);
  reserved.mutable_placement_rules()->set_standby(pb::PlacementRules::RESERVED);
  get_replicas().apply_config(reserved, ReplicaTable::ConfigSource::kController);
  ASSERT_FALSE(get_store().find_replica(kVolumeId)->is_reserved);
  fill_other_member();
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, NeverBecomesAMemberWithoutAReservation) {
  complete_standby();
  add_other_member();
  commit_epoch(0, 2, {2});
  world.run_for(1s);
  EXPECT_EQ(find_replica(2), nullptr);
  EXPECT_NE(get_replicas().get_space().find_missing_replica(kVolumeId), nullptr);
}

// An old disk holds a standby of a volume whose member it has been since.
TEST_F(StandbySpaceTest, YieldsToAMembersWriteOnARetainedNode) {
  complete_standby();
  servers[0].grants.clear_copies();
  world.run_for(1s);
  add_other_member();
  config.set_retained_node_id(get_store().get_node_id());
  commit_epoch(0, 1, {2});
  world.run_for(100ms);
  ASSERT_EQ(find_replica(2)->get_epoch(), config.epoch());
  fill_other_member();
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, StoredFormerMemberWithoutAReservationYieldsToAMembersWrite) {
  complete_standby();
  servers[0].grants.clear_copies();
  world.run_for(1s);
  add_other_member();
  pb::ReplicaRecord record = find_replica(2)->get_record();
  record.mutable_config()->set_retained_node_id(get_store().get_node_id());
  record.clear_copy_progress();
  encode_state(ReplicaState::kPartialFormerMember, record);
  get_store().set_replica_metadata(kVolumeId, record.SerializeAsString());
  world.run_for(100ms);
  for (const std::size_t index : {0, 1, 2}) kill_server(index);
  start_server(2);
  ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr; }, 10s));
  fill_other_member();
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, ReservedStandbyOutlastsItsGrantAndYieldsToNoCopy) {
  config.mutable_placement_rules()->set_standby(pb::PlacementRules::RESERVED);
  commit_epoch(0, 1, {0, 1});
  complete_standby();
  servers[0].grants.clear_copies();
  world.run_for(60s);

  pb::BeginCopy begin;
  *begin.mutable_config() = config;
  begin.mutable_config()->set_volume_id(kOtherId);
  begin.mutable_config()->set_size_bytes(get_store().get_capacity() - kVolumeSize / 2);
  EXPECT_TRUE(absl::IsResourceExhausted(
      get_replicas().prepare_candidate(NodeId(config.primary().node_id()), begin).status()));
  ASSERT_EQ(servers[2].report.candidates_size(), 1);
  EXPECT_TRUE(servers[2].report.candidates(0).is_reserved_standby());
}

TEST_F(StandbySpaceTest, CopyOfAnUnavailableVolumeIsEvictedOnlyIfThatMakesRoom) {
  complete_standby();
  get_replicas().set_consistent_prefix(*find_replica(2), std::nullopt);
  get_replicas().get_space().set_volume_health(kVolumeId, VolumeHealth::kUnavailable);
  EXPECT_FALSE(get_replicas().get_space().make_room(get_store().get_capacity() + kChunkSize));
  ASSERT_NE(find_replica(2), nullptr);
  get_replicas().get_space().set_file_system_free_bytes(0);
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_TRUE(get_replicas().get_space().make_room(get_store().get_capacity()));
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, IsNotEvictedForAnAllocationThatExceedsThePhysicalSpace) {
  complete_standby();
  get_replicas().set_consistent_prefix(*find_replica(2), std::nullopt);
  SpaceManager& space = get_replicas().get_space();
  space.set_overcommit_ratio(4);
  EXPECT_FALSE(space.make_room(get_store().get_nominal_capacity() + kChunkSize));
  EXPECT_NE(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, IsNotEvictedForAMemberThatExceedsTheCapacity) {
  grant_copy(0, 2, pb::CopyGrant::MOVE, kKiB);
  ASSERT_TRUE(write_value(volume_, {0, kMiB}, 'a'));
  ASSERT_TRUE(world.run_until([&] { return find_replica(2) != nullptr; }, 5s));
  pb::VolumeConfig other = config;
  other.set_volume_id(kOtherId);
  other.set_size_bytes(get_store().get_nominal_capacity() + kChunkSize);
  other.mutable_primary()->set_node_id(get_store().get_node_id());
  get_replicas().apply_config(other, ReplicaTable::ConfigSource::kController);
  EXPECT_NE(get_replicas().get_space().find_missing_replica(kOtherId), nullptr);
  EXPECT_NE(find_replica(2), nullptr);
}

// Node 2 also holds a member that takes its whole capacity, and asks for one chunk at a time.
class LastCopyTest : public StandbySpaceTest {
 protected:
  void SetUp() override {
    complete_standby();
    add_other_member(/*unprovisioned_bytes=*/0);
    ASSERT_TRUE(find_replica(2)->is_promotable_standby());
    world.run_for(5s);
  }
};

TEST_F(LastCopyTest, OutlastsAnotherVolumesWritesUntilAMemberReturns) {
  lose_members();
  EXPECT_FALSE(write_credited_chunks(5s));
  ASSERT_NE(find_replica(2), nullptr);
  EXPECT_GT(get_replicas().get_space().get_lacking_credit_bytes(), 0);
  EXPECT_EQ(servers[2].report.thin_room_bytes(), 0);
  queried_health = pb::Volume::DEGRADED;
  EXPECT_TRUE(write_credited_chunks(5s));
  EXPECT_EQ(find_replica(2), nullptr);
}

TEST_F(LastCopyTest, OutlastsAnotherVolumesWritesWhileTheMembersAndTheControllerAreSilent) {
  for (const std::size_t index : {0, 1}) servers[index].process->pause();
  EXPECT_FALSE(write_credited_chunks(10s));
  EXPECT_NE(find_replica(2), nullptr);
}

// After a restore of etcd, the controller may call a volume unavailable whose members stream on.
TEST_F(LastCopyTest, StreamingStandbyAsksAgainWhetherItsVolumeIsUnavailable) {
  SpaceManager& space = get_replicas().get_space();
  space.set_volume_health(kVolumeId, VolumeHealth::kUnavailable);
  ASSERT_TRUE(space.is_last_standby(*find_replica(2)));
  queried_health = pb::Volume::HEALTHY;
  world.run_for(5s);
  EXPECT_FALSE(space.is_last_standby(*find_replica(2)));
}

TEST_F(LastCopyTest, MembersAnswerPermitsTheEvictionWithoutAController) {
  get_controller().pause();
  kill_server(0);
  EXPECT_TRUE(write_credited_chunks(1s));
  EXPECT_EQ(find_replica(2), nullptr);
  EXPECT_TRUE(find_replica(1)->is_intact());
}

// Placement moves volumes off a disk that exceeds its limit.
TEST_F(LastCopyTest, IsReportedAsProvisioned) {
  const std::uint64_t old_bytes = servers[2].report.provisioned_bytes();
  lose_members();
  EXPECT_EQ(servers[2].report.provisioned_bytes(), old_bytes + kVolumeSize);
}

TEST_F(StandbySpaceTest, LastCopyOutlastsTheWritesOfAResizedMemberThatHadNoCredit) {
  complete_standby();
  add_other_member(get_store().get_nominal_capacity() - kMiB);
  ASSERT_EQ(get_store().get_credit(kOtherId), std::nullopt);
  lose_members();
  pb::VolumeConfig resized = make_other_config(/*unprovisioned_bytes=*/kMiB);
  resized.set_version(resized.version() + 1);
  get_replicas().apply_config(resized, ReplicaTable::ConfigSource::kController);
  ASSERT_EQ(get_store().find_replica(kOtherId)->size, resized.size_bytes());
  EXPECT_FALSE(write_credited_chunks(5s));
  EXPECT_NE(find_replica(2), nullptr);
}

TEST_F(StandbySpaceTest, LastCopyOutlastsTheWritesOfAMemberThatAMoveHasAdded) {
  complete_standby();
  pb::VolumeConfig moved = make_other_config(/*unprovisioned_bytes=*/kMiB);
  pb::BeginCopy begin;
  *begin.mutable_config() = moved;
  *begin.mutable_config()->mutable_primary() = config.primary();
  ASSERT_TRUE(get_replicas().prepare_candidate(NodeId(config.primary().node_id()), begin).ok());
  lose_members();
  moved.set_version(moved.version() + 1);
  moved.set_epoch(moved.epoch() + 1);
  get_replicas().apply_config(moved, ReplicaTable::ConfigSource::kController);
  ASSERT_TRUE(get_replicas().find_replica(kOtherId)->is_member());
  EXPECT_FALSE(write_credited_chunks(5s));
  EXPECT_NE(find_replica(2), nullptr);
}

// A known issue: journal/earlier-grants-evict-a-last-copy.md.
TEST_F(StandbySpaceTest, LastCopyOutlastsTheFirstCreditOfAMemberThatWasCreatedOverIt) {
  constexpr PairId kNewId{9};
  complete_standby();
  add_other_member(/*unprovisioned_bytes=*/kVolumeSize);
  ASSERT_TRUE(write_credited_chunks(5s));
  pb::VolumeConfig created = make_other_config(get_store().get_nominal_capacity() - kVolumeSize);
  created.set_volume_id(kNewId);
  get_replicas().apply_config(created, ReplicaTable::ConfigSource::kController);
  ASSERT_NE(get_store().find_replica(kNewId), nullptr);
  lose_members();
  ASSERT_NE(find_replica(2), nullptr);
  for (std::uint64_t offset = 0; get_store().get_credit(kNewId) > 0; offset += kChunkSize)
    get_store().write(kNewId, offset, Buffer::copy_from(std::string(kBlockSize, 'b')), {});
  const bool has_last_copy = find_replica(2) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_last_copy), "has_last_copy");
}

class StandbyWithoutCreditsTest : public StandbySpaceTest {
 protected:
  StandbyWithoutCreditsTest() : StandbySpaceTest({.feature_level = FeatureLevel::kLevel3}) {}
};

// A known issue: journal/earlier-grants-evict-a-last-copy.md.
TEST_F(StandbyWithoutCreditsTest, LastCopyOutlastsTheWritesOfAMember) {
  complete_standby();
  add_other_member();
  lose_members();
  ASSERT_NE(find_replica(2), nullptr);
  write_credited_chunks(5s);
  const bool has_last_copy = find_replica(2) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_last_copy), "has_last_copy");
}

// A known issue: journal/only-pairs-free-trimmed-space.md.
TEST_F(StandbySpaceTest, TrimmedRowsOfAStandbyAreFreedForAnotherStandby) {
  complete_standby();
  add_other_member(/*unprovisioned_bytes=*/kVolumeSize);
  volume_.write_zeros({0, kVolumeSize}, [](const Status& status) { EXPECT_TRUE(status.ok()); });
  world.run_for(5s);
  fill_other_member();
  ASSERT_NE(find_replica(2), nullptr);
  bool has_room = false;
  for (int attempt = 0; attempt < 10 && !has_room; ++attempt) {
    has_room = get_replicas().get_space().make_room_for_standby();
    world.run_for(1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_room), "has_room");
}

TEST_F(StandbySpaceTest, CachedCopyOfAnUnavailableVolumeYieldsToNoStandby) {
  complete_standby();
  servers[0].grants.clear_copies();
  ASSERT_TRUE(world.run_until([&] { return find_replica(2)->is_cached(); }, 60s));
  add_other_member();
  for (std::uint64_t offset = 0; get_store().get_unused_bytes() >= 2 * kChunkSize;
       offset += kChunkSize) {
    get_store().write(kOtherId, offset, Buffer::copy_from(std::string(kBlockSize, 'b')), {});
  }
  SpaceManager& space = get_replicas().get_space();
  space.set_volume_health(kVolumeId, VolumeHealth::kUnavailable);
  EXPECT_FALSE(space.make_room_for_standby());
  ASSERT_NE(find_replica(2), nullptr);
  space.set_volume_health(kVolumeId, VolumeHealth::kHealthy);
  EXPECT_TRUE(space.make_room_for_standby());
}

TEST_F(StandbySpaceTest, TargetWithoutRoomForTheChunksThatACloneSharesReportsThatItIsFull) {
  config.mutable_placement_rules()->set_standby(pb::PlacementRules::RESERVED);
  commit_epoch(0, 1, {0, 1});
  complete_standby();
  const ImageId origin(kVolumeId, SnapshotId(1));
  ASSERT_TRUE(get_store().add_snapshot(kVolumeId, {.id = SnapshotId(1), .size = kVolumeSize}).ok());
  ASSERT_TRUE(get_store().clone_replica(origin, kOtherId, get_store().get_free_bytes(), "").ok());
  get_store().delete_snapshot(origin);
  ASSERT_TRUE(write_value(volume_, {0, kMiB}, 'b'));
  EXPECT_TRUE(world.run_until(
      [&] { return servers[0].report.copies(0).state() == pb::CopyReport::TARGET_FULL; }, 20s));
}

}  // namespace
}  // namespace bulkhead
