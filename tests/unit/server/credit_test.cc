#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class CreditTest : public testing::Test, public ScriptedZone {
 protected:
  static constexpr std::uint64_t kThinSize = 64 * kMiB;
  static constexpr PairId kFillerId{8};

  explicit CreditTest(FeatureLevel level = FeatureLevel::kLevel4)
      : ScriptedZone({.feature_level = level, .volume_size = kThinSize}) {
    world.run_for(2s);
  }

  static ByteRange get_block(std::uint64_t chunk_index) {
    return {chunk_index * kChunkSize, kBlockSize};
  }
  Store& get_store(std::size_t index) { return *servers.at(index).shard->get_store(); }
  Node& get_node(std::size_t index) { return *servers.at(index).shard->get_node(); }
  std::optional<std::uint64_t> get_credit(std::size_t index) {
    return get_store(index).get_credit(kVolumeId);
  }

  // Adds an overcommitted replica whose credit takes all physical space but `kept_bytes`.
  void fill_disk(std::size_t index, std::uint64_t kept_bytes = 0) {
    Store& store = get_store(index);
    pb::ReplicaRecord record;
    record.mutable_config()->set_volume_id(kFillerId);
    record.set_is_staged_origin(true);
    ASSERT_TRUE(store.create_replica(kFillerId, kMiB, record.SerializeAsString()).ok());
    ASSERT_TRUE(store.set_replica_reserved(kFillerId, false).ok());
    ASSERT_TRUE(store.grow_replica(kFillerId, kGiB).ok());
    ASSERT_TRUE(
        store.set_credit(kFillerId, store.get_physical_free_bytes() + kMiB - kept_bytes, true)
            .ok());
  }

  void write_chunks(std::uint64_t first_index, std::uint64_t count, char value) {
    for (std::uint64_t index = first_index; index < first_index + count; ++index)
      ASSERT_TRUE(write_value(volume_, get_block(index), value)) << "index=" << index;
  }

  static PendingWrite start_trim(AttachedVolume& volume, ByteRange range) {
    auto result = std::make_shared<PendingWrite::element_type>();
    volume.write_zeros(range, [result](const Status& status) { *result = status; });
    return result;
  }

  void restart_server(std::size_t index) {
    kill_server(index);
    start_server(index);
    world.run_for(2s);
  }

  void create_snapshot(std::uint64_t id) {
    config.add_operations()->mutable_snapshot()->set_snapshot_id(id);
    publish_config({0, 1});
    ASSERT_TRUE(
        world.run_until([&] { return get_store(1).list_snapshots(kVolumeId).size() == id; }, 5s));
    config.clear_operations();
    publish_config({0, 1});
  }

  // Replaces the mirror by node 2.
  void promote_copy(bool may_overcommit) {
    kill_server(1);
    world.run_for(2s);
    grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
    servers[0].grants.mutable_copies(0)->set_may_overcommit(may_overcommit);
    if (!wait_for_proposal(pb::Proposal::CUTOVER)) return;
    servers[0].grants.clear_copies();
    commit_epoch(0, 2, {0, 2});
    world.run_for(2s);
  }

  void expect_no_uncredited_write(std::size_t index) {
    EXPECT_EQ(get_node(index).get_replicas().get_space().get_uncredited_write_count(), 0);
  }

  AttachedVolume& volume_ = open_client();
};

class Level3CreditTest : public CreditTest {
 protected:
  Level3CreditTest() : CreditTest(FeatureLevel::kLevel3) {}
};

TEST_F(Level3CreditTest, MembersReserveTheirSizeUntilTheLevelRises) {
  write_chunks(0, 20, 'a');
  world.run_for(3s);
  EXPECT_EQ(get_credit(0), std::nullopt);
  EXPECT_EQ(get_credit(1), std::nullopt);
  EXPECT_EQ(get_node(0).get_credits().get_request_count(), 0);
  set_feature_level(FeatureLevel::kLevel4);
  world.run_for(5s);
  EXPECT_EQ(get_store(0).get_committed_bytes(), 6 * kMiB);
  EXPECT_EQ(get_store(1).get_committed_bytes(), 6 * kMiB);
}

TEST_F(Level3CreditTest, PinCreditsReplaceTheGrantWithinAPairing) {
  write_chunks(0, 40, 'a');
  config.add_operations()->mutable_snapshot()->set_snapshot_id(1);
  publish_config({0, 1});
  ASSERT_TRUE(world.run_until([&] { return !get_store(1).list_snapshots(kVolumeId).empty(); }, 5s));
  write_chunks(0, 10, 'b');
  EXPECT_EQ(find_replica(1)->get_record().pin_credit_count(), 0);
  const std::uint64_t pairing_id = find_replica(1)->get_pairing_id();
  set_feature_level(FeatureLevel::kLevel4);
  write_chunks(10, 30, 'b');
  EXPECT_GT(find_replica(1)->get_record().pin_credit_count(), 0);
  EXPECT_EQ(find_replica(1)->get_pairing_id(), pairing_id);
  world.run_for(4s);
  EXPECT_EQ(get_store(1).get_set_aside_bytes() + get_store(1).get_pin_credit(), 0);
}

TEST_F(CreditTest, CreditIsFetchedAheadAndReturnsToTheFloor) {
  EXPECT_EQ(get_credit(1), kMiB);
  write_chunks(0, 100, 'a');
  EXPECT_EQ(get_node(0).get_credits().get_awaited_request_count(), 0);
  EXPECT_LE(get_node(0).get_credits().get_request_count(), 10);
  world.run_for(4s);
  EXPECT_LE(get_credit(0).value_or(kThinSize), 2 * kMiB);
  EXPECT_LE(get_credit(1).value_or(kThinSize), 2 * kMiB);
}

TEST_F(CreditTest, OverwritesSendNoRequest) {
  write_chunks(0, 100, 'a');
  world.run_for(4s);
  const std::uint64_t request_count = get_node(0).get_credits().get_request_count();
  std::vector<PendingWrite> writes;
  writes.reserve(100);
  for (std::uint64_t index = 0; index < 100; ++index)
    writes.push_back(start_write(volume_, get_block(index), 'b'));
  world.run_for(2s);
  for (const PendingWrite& write : writes) EXPECT_EQ(*write, Status());
  EXPECT_EQ(get_node(0).get_credits().get_request_count(), request_count);
}

TEST_F(CreditTest, DiskWhoseSizesFitGrantsTheWholeSizeWithoutAControlPlane) {
  for (const std::size_t index : {0, 1})
    ASSERT_TRUE(get_store(index).create_replica(kFillerId, 3 * kThinSize, "").ok());
  ASSERT_EQ(get_store(1).get_free_bytes(), 0);
  write_chunks(0, 1, 'a');
  for (Server& server : servers) server.gets_leases = false;
  write_chunks(0, kThinSize / kChunkSize, 'a');
}

class FullDiskCreditTest : public CreditTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(FullDiskCreditTest, OnlyWritesToNewChunksWait) {
  const std::size_t full_index = GetParam();
  write_chunks(0, 40, 'a');
  world.run_for(4s);
  fill_disk(full_index);
  const std::uint64_t end_index = 40 + *get_credit(full_index) / kChunkSize;
  write_chunks(40, end_index - 40, 'a');
  // The new pairing knows none of the mirror's rows.
  restart_server(full_index);
  const PendingWrite write = start_write(volume_, get_block(end_index), 'b');
  world.run_for(2s);
  write_chunks(0, end_index, 'c');
  EXPECT_EQ(read_value(volume_, get_block(0)), 'c');
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(find_replica(0)->is_paired());
  EXPECT_TRUE(servers[0].snapshot_usage.is_waiting_for_credit());

  get_store(full_index).delete_replica(kFillerId);
  world.run_for(2s);
  EXPECT_EQ(*write, Status());
  EXPECT_FALSE(servers[0].snapshot_usage.is_waiting_for_credit());
  expect_no_uncredited_write(1);
}

INSTANTIATE_TEST_SUITE_P(EitherMember, FullDiskCreditTest, testing::Values(0, 1));

TEST_F(CreditTest, RestartedMirrorOnAFullDiskStoresTheWriteThatItMissed) {
  write_chunks(0, 1, 'a');
  world.run_for(4s);
  fill_disk(1);
  world.run_for(1s);
  const PendingWrite write = strand_write(volume_, {kMiB, 3 * kChunkSize}, 'b');
  restart_server(1);
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 20s));
  EXPECT_EQ(get_store(1).get_stored_bytes(kVolumeId), kMiB);
  expect_no_uncredited_write(1);
}

TEST_F(CreditTest, PrimaryReturnsCreditOnlyAfterItHasLoggedItsForwardedWrites) {
  write_chunks(0, 100, 'a');
  world.run_for(1200ms);  // The second review returns the credit.
  const std::optional<std::uint64_t> credit_bytes = get_credit(0);
  world.get_fabric().block_link(get_host(1), get_host(0));
  const PendingWrite write = start_write(volume_, get_block(200), 'b');
  world.run_for(1200ms);
  ASSERT_EQ(find_replica(0)->get_progress().forwarded_writes.size(), 1);
  EXPECT_EQ(get_credit(0), credit_bytes);
  world.get_fabric().heal();
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 1s));
  EXPECT_LE(get_credit(0).value_or(kThinSize), 2 * kMiB);
}

TEST_P(FullDiskCreditTest, TrimOfAnyLengthNeedsNoCredit) {
  write_chunks(0, 1, 'a');
  world.run_for(4s);
  fill_disk(GetParam());
  write_chunks(100, *get_credit(GetParam()) / kChunkSize, 'a');
  const PendingWrite long_trim = start_trim(volume_, {8 * kMiB, 8 * kMiB});
  const PendingWrite short_trim = start_trim(volume_, {kBlockSize, kMiB});
  world.run_for(2s);
  EXPECT_EQ(*long_trim, Status());
  EXPECT_EQ(*short_trim, Status());
  expect_no_uncredited_write(1);
}

// The trim's present content includes the later write, and would take a row in all of its chunks.
TEST_F(CreditTest, CatchUpSendsATrimAsZerosAlsoAfterARestart) {
  write_chunks(0, 1, 'a');
  world.run_for(4s);
  fill_disk(1);
  write_chunks(100, *get_credit(1) / kChunkSize, 'a');
  write_chunks(0, 1, 'a');
  strand_write([&] { start_trim(volume_, {kBlockSize, kMiB}); });
  get_node(0).get_replicas().append_write(*find_replica(0), {kBlockSize, kBlockSize},
                                          Buffer::copy_from(std::string(kBlockSize, 'b')));
  const Sequence sequence = find_replica(0)->get_stored().last_sequence;
  world.run_for(2s);
  restart_server(0);
  world.get_fabric().heal();
  EXPECT_TRUE(world.run_until(
      [&] { return find_replica(1)->get_stored().last_sequence >= sequence; }, 20s));
  expect_no_uncredited_write(1);
}

TEST_F(CreditTest, NewMirrorWithoutTheRowsOfTrimmedChunksIsDebitedForThem) {
  write_chunks(0, 40, 'a');
  volume_.write_zeros({0, 30 * kChunkSize}, [](const Status&) {});
  world.run_for(1s);
  promote_copy(/*may_overcommit=*/true);
  ASSERT_LT(get_store(2).get_head_row_bytes(kVolumeId), get_store(0).get_head_row_bytes(kVolumeId));
  fill_disk(2);
  std::vector<PendingWrite> writes;
  writes.reserve(30);
  for (std::uint64_t index = 0; index < 30; ++index)
    writes.push_back(start_write(volume_, get_block(index), 'b'));
  world.run_for(2s);
  write_chunks(30, 10, 'c');
  EXPECT_FALSE(writes.back()->has_value());
  expect_no_uncredited_write(2);
}

TEST_F(CreditTest, RemirrorThatMayOvercommitAlsoTakesATargetThatItFillsExactly) {
  write_chunks(0, kThinSize / kChunkSize, 'a');
  ASSERT_TRUE(get_store(2).create_replica(kFillerId, 3 * kThinSize, "").ok());
  promote_copy(/*may_overcommit=*/true);
  EXPECT_TRUE(find_replica(2) != nullptr && find_replica(2)->is_paired());
}

TEST_F(CreditTest, MirrorWhoseDiskHangsBeforeItLogsACreditIsReplaced) {
  write_chunks(0, 1, 'a');
  world.run_for(4s);
  servers[1].medium->get_options().is_hung = true;
  const Sequence last_sequence = find_replica(0)->get_stored().last_sequence;
  const PendingWrite write = start_write(volume_, {8 * kMiB, kMaxIoSize}, 'b');
  ASSERT_TRUE(world.run_until([&] { return !servers[0].report.degraded_replicas().empty(); }, 6s));
  EXPECT_EQ(find_replica(0)->get_stored().last_sequence, last_sequence);
  world.run_for(1s);
  EXPECT_TRUE(servers[0].report.degraded_replicas().at(0).has_waiting_writer());
  grant_copy(0, 2, pb::CopyGrant::REMIRROR, kGiB);
  ASSERT_TRUE(wait_for_proposal(pb::Proposal::CUTOVER));
  commit_epoch(0, 2, {0, 1, 2});
  ASSERT_TRUE(world.run_until([&] { return write->has_value(); }, 2s));
  EXPECT_EQ(*write, Status());
}

TEST_F(CreditTest, WaitForTheSpaceThatARetainedImagePinsIsReported) {
  write_chunks(0, 1, 'a');
  ASSERT_TRUE(get_node(0).get_replicas().get_images().retain_replica(*find_replica(0), 0).ok());
  ASSERT_TRUE(get_store(0).create_replica(kFillerId, get_store(0).get_free_bytes(), "").ok());
  const PendingWrite write = start_write(volume_, get_block(0), 'b');
  world.run_for(2s);
  EXPECT_FALSE(write->has_value());
  EXPECT_TRUE(servers[0].snapshot_usage.is_waiting_for_space());
  get_store(0).delete_replica(kFillerId);
  world.run_for(2s);
  EXPECT_EQ(*write, Status());
  EXPECT_FALSE(servers[0].snapshot_usage.is_waiting_for_space());
}

class PinCreditTest : public CreditTest {
 protected:
  void SetUp() override { write_chunks(0, 40, 'a'); }

  void take_free_space(std::size_t index) {
    pb::ReplicaRecord record;
    record.mutable_config()->set_volume_id(kFillerId);
    record.set_is_staged_origin(true);
    Store& store = get_store(index);
    ASSERT_TRUE(
        store.create_replica(kFillerId, store.get_free_bytes(), record.SerializeAsString()).ok());
  }
  void expect_wait_within_the_pair(std::uint64_t chunk_index) {
    const std::uint64_t pairing_id = find_replica(1)->get_pairing_id();
    const PendingWrite write = start_write(volume_, get_block(chunk_index), 'w');
    world.run_for(2s);
    EXPECT_FALSE(write->has_value());
    EXPECT_TRUE(find_replica(1)->is_paired() && find_replica(1)->get_pairing_id() == pairing_id);
    EXPECT_TRUE(servers[0].snapshot_usage.is_waiting_for_space());
    get_store(1).delete_replica(kFillerId);
    world.run_for(2s);
    EXPECT_EQ(*write, Status());
  }
};

TEST_F(PinCreditTest, IsFetchedAheadAndReturnedWhenIdle) {
  create_snapshot(1);
  const std::uint64_t awaited_count = get_node(0).get_credits().get_awaited_request_count();
  write_chunks(0, 40, 'b');
  EXPECT_LE(get_node(0).get_credits().get_awaited_request_count() - awaited_count, 8);
  world.run_for(4s);
  for (const std::size_t index : {0, 1}) {
    EXPECT_EQ(get_store(index).get_pin_credit(), 0);
    EXPECT_EQ(get_store(index).get_pinned_bytes(), 40 * kChunkSize);
  }
  const std::uint64_t request_count = get_node(0).get_credits().get_request_count();
  write_chunks(0, 40, 'c');
  EXPECT_EQ(get_node(0).get_credits().get_request_count(), request_count);
}

TEST_F(PinCreditTest, WriteWaitsForTheRowThatOnlyTheMirrorWouldPin) {
  ASSERT_TRUE(get_node(1).get_replicas().get_images().retain_replica(*find_replica(1), 0).ok());
  // An image is retained only outside a pairing.
  get_node(1).get_replicas().unpair_replica(*find_replica(1));
  world.run_for(2s);
  ASSERT_EQ(list_images(1).size(), 1);
  take_free_space(1);
  write_chunks(50, 2, 'b');
  expect_wait_within_the_pair(0);
}

TEST_F(PinCreditTest, NextSnapshotSharesTheWrittenRowsAgain) {
  create_snapshot(1);
  write_chunks(0, 1, 'b');
  create_snapshot(2);
  world.run_for(4s);
  take_free_space(1);
  expect_wait_within_the_pair(0);
}

TEST_F(PinCreditTest, WriteToATrimmedChunkNeedsNone) {
  create_snapshot(1);
  volume_.write_zeros({0, 8 * kChunkSize}, [](const Status&) {});
  world.run_for(4s);
  take_free_space(1);
  write_chunks(0, 8, 'b');
  expect_wait_within_the_pair(8);
}

TEST_F(PinCreditTest, RestartedMirrorKeepsTheSpaceForTheWriteThatItMissed) {
  create_snapshot(1);
  write_chunks(0, 1, 'b');
  const PendingWrite write = strand_write(volume_, get_block(1), 'b');
  ASSERT_EQ(find_replica(0)->get_stored().uncommitted_writes.size(), 1);
  restart_server(1);
  take_free_space(1);
  world.get_fabric().heal();
  EXPECT_TRUE(world.run_until([&] { return find_replica(1)->is_paired(); }, 20s));
  EXPECT_EQ(get_store(1).get_pinned_bytes(), 2 * kChunkSize);
}

// A restarted node does not know yet that its disk is exempt from the provisioned limit.
TEST_F(PinCreditTest, RestartedMirrorRestoresItsCreditOnADiskThatIsProvisionedBeyondItsCapacity) {
  create_snapshot(1);
  for (Server& server : servers) server.grants.set_overcommit_ratio(4);
  world.run_for(2s);
  pb::ReplicaRecord record;
  record.mutable_config()->set_volume_id(kFillerId);
  record.set_is_staged_origin(true);
  ASSERT_TRUE(
      get_store(1).create_replica(kFillerId, 8 * kThinSize, record.SerializeAsString(), kMiB).ok());
  write_chunks(0, 1, 'b');
  strand_write(volume_, get_block(1), 'b');
  restart_server(1);
  Store& store = get_store(1);
  ASSERT_TRUE(store.set_credit(kFillerId, store.get_physical_free_bytes() + kMiB, false).ok());
  ASSERT_EQ(store.get_physical_free_bytes(), 0);
  world.get_fabric().heal();
  EXPECT_TRUE(world.run_until([&] { return find_replica(1)->is_paired(); }, 20s));
}

// The logged count is the highest that the credit has had.
TEST_F(PinCreditTest, RestoredCreditThatTheDiskLacksTakesNoOtherMembersSpace) {
  create_snapshot(1);
  world.run_for(4s);
  world.get_fabric().block_link(get_host(0), get_host(1));
  world.get_fabric().block_link(get_host(1), get_host(0));
  get_node(1).get_replicas().log_pin_credit(*find_replica(1), /*chunk_count=*/8);
  fill_disk(1, /*kept_bytes=*/2 * kChunkSize);
  world.run_for(1s);
  restart_server(1);
  SpaceManager& space = get_node(1).get_replicas().get_space();
  EXPECT_EQ(space.get_pins().get_credit(kVolumeId), get_store(1).get_pin_credit());
  // Space that becomes free goes to that credit first.
  get_store(1).delete_replica(kFillerId);
  EXPECT_FALSE(space.make_room(get_store(1).get_free_bytes()));
  EXPECT_EQ(get_store(1).get_pin_credit(), 8 * kChunkSize);
}

TEST_F(PinCreditTest, RemirrorLeavesTheLastProvisionedBytesToWritesThatPin) {
  ASSERT_TRUE(get_store(2).create_replica(kFillerId, 3 * kThinSize, "", kMiB).ok());
  promote_copy(/*may_overcommit=*/false);
  ASSERT_TRUE(find_replica(2)->is_paired());
  ASSERT_TRUE(get_node(2).get_replicas().get_images().retain_replica(*find_replica(2), 0).ok());
  get_node(2).get_replicas().unpair_replica(*find_replica(2));
  write_chunks(0, 40, 'b');
  EXPECT_EQ(get_store(2).get_pinned_bytes(), 40 * kChunkSize);
}

// Node 1 mirrors a volume that was written in full and then trimmed, and its disk has no other
// room.
class TrimmedSpaceTest : public CreditTest {
 protected:
  static constexpr PairId kOtherId{9};

  void SetUp() override {
    write_chunks(0, kThinSize / kChunkSize, 'a');
    start_trim(volume_, {0, kThinSize});
    world.run_for(4s);
    ASSERT_TRUE(get_store(1).create_replica(kFillerId, 3 * kThinSize, "").ok());
    world.run_for(4s);
  }
};

TEST_F(TrimmedSpaceTest, IsReportedAsRoomAndKeptWhileNothingNeedsIt) {
  EXPECT_EQ(servers[1].report.thin_room_bytes(), kThinSize - kMiB);
  EXPECT_EQ(servers[1].report.committed_bytes(), 3 * kThinSize + kMiB);
  EXPECT_EQ(get_store(1).get_head_row_bytes(kVolumeId), kThinSize);
}

TEST_F(TrimmedSpaceTest, IsFreedForARemirror) {
  pb::BeginCopy begin;
  *begin.mutable_config() = config;
  begin.mutable_config()->set_volume_id(kOtherId);
  begin.mutable_config()->mutable_mirror()->set_node_id(1);
  begin.set_thin_bytes(kThinSize / 2);
  ReplicaTable& replicas = get_node(1).get_replicas();
  const auto begin_copy = [&] {
    return replicas.prepare_candidate(NodeId(config.primary().node_id()), begin).ok();
  };
  ASSERT_FALSE(replicas.get_space().retry_without_provisioning_limit(begin_copy));
  EXPECT_TRUE(replicas.get_space().is_awaiting_space());
  world.run_for(3s);
  EXPECT_TRUE(replicas.get_space().retry_without_provisioning_limit(begin_copy));
}

// A known issue: journal/only-pairs-free-trimmed-space.md.
TEST_F(TrimmedSpaceTest, IsReportedAsRoomWhileItsVolumeIsDegraded) {
  kill_server(0);
  world.run_for(10s);
  const std::uint64_t room_bytes = servers[1].report.thin_room_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(room_bytes, kThinSize - kMiB), "room_bytes");
}

class ThinPromotionTest : public CreditTest {
 protected:
  // Node 2 gets a standby, and a member that leaves no provisioned space and stores nothing.
  void SetUp() override {
    write_chunks(0, 100, 'a');
    grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
    world.run_for(5s);
    Store& store = get_store(2);
    ASSERT_EQ(store.get_stored_bytes(kVolumeId), 100 * kChunkSize);
    ASSERT_TRUE(store.create_replica(kFillerId, store.get_free_bytes(), "").ok());
    ASSERT_TRUE(store.set_credit(kFillerId, kMiB, /*is_overcommitted=*/false).ok());
  }
};

TEST_F(ThinPromotionTest, NeedsPlacementsPermission) {
  promote_copy(/*may_overcommit=*/false);
  EXPECT_FALSE(find_replica(2) != nullptr && find_replica(2)->is_member());
}

TEST_F(ThinPromotionTest, StandbyBecomesAMemberAndIsProvisionedOnceThereIsRoom) {
  promote_copy(/*may_overcommit=*/true);
  ASSERT_TRUE(find_replica(2)->is_paired());
  EXPECT_GT(servers[2].report.provisioned_bytes(), 4 * kThinSize);
  write_chunks(100, 100, 'b');
  get_store(2).delete_replica(kFillerId);
  world.run_for(2s);
  EXPECT_EQ(get_store(2).get_provisioned_bytes(), kThinSize);
}

TEST_F(ThinPromotionTest, NeedsNoRoomBeyondTheRowsOfTheStandby) {
  ASSERT_TRUE(get_store(2).set_credit(kFillerId, 4 * kThinSize - 25 * kMiB, false).ok());
  promote_copy(/*may_overcommit=*/true);
  ASSERT_TRUE(find_replica(2) != nullptr && find_replica(2)->is_paired());
  write_chunks(0, 100, 'b');
  expect_no_uncredited_write(2);
}

// The next standby of the disk may need that room.
TEST_F(ThinPromotionTest, OverwritesTakeNoCreditFromTheLastRoom) {
  ASSERT_TRUE(get_store(2).set_credit(kFillerId, 4 * kThinSize - 28 * kMiB, false).ok());
  promote_copy(/*may_overcommit=*/true);
  write_chunks(0, 1, 'b');
  EXPECT_EQ(get_credit(2), 0);
}

TEST_F(ThinPromotionTest, IsRefusedWithoutRoomForTheRows) {
  ASSERT_TRUE(
      get_store(2).set_credit(kFillerId, 4 * kThinSize - 25 * kMiB + kChunkSize, false).ok());
  promote_copy(/*may_overcommit=*/true);
  EXPECT_FALSE(find_replica(2) != nullptr && find_replica(2)->is_member());
}

TEST_F(ThinPromotionTest, ImageOnAStandbyReservesOnlyItsRows) {
  ASSERT_TRUE(get_store(2).set_credit(kFillerId, kMiB, /*is_overcommitted=*/true).ok());
  ReplicaTable& replicas = get_node(2).get_replicas();
  ASSERT_TRUE(replicas.get_images().retain_block(*find_replica(2), 0).ok());
  EXPECT_EQ(get_store(2).find_replica(kVolumeId)->get_committed_bytes(), 100 * kChunkSize);
}

TEST_F(CreditTest, StandbyOfADegradedVolumeIsEvictedLast) {
  write_chunks(0, 8, 'a');
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(5s);
  ReplicaTable& replicas = get_node(2).get_replicas();
  pb::BeginCopy begin;
  *begin.mutable_config() = config;
  begin.mutable_config()->set_volume_id(kFillerId);
  begin.set_is_standby(true);
  ASSERT_TRUE(replicas.prepare_candidate(NodeId(config.primary().node_id()), begin).ok());
  replicas.cache_candidate(kVolumeId);
  ASSERT_TRUE(find_replica(2)->is_cached());
  replicas.get_space().set_volume_health(kVolumeId, VolumeHealth::kDegraded);
  EXPECT_TRUE(replicas.get_space().make_room(get_store(2).get_free_bytes() + kChunkSize));
  EXPECT_NE(find_replica(2), nullptr);
  EXPECT_EQ(replicas.find_replica(kFillerId), nullptr);
}

TEST_P(FullDiskCreditTest, TrimmedRowsAreFreedForOtherChunks) {
  const std::size_t full_index = GetParam();
  write_chunks(0, 40, 'a');
  volume_.write_zeros({0, 20 * kChunkSize}, [](const Status&) {});
  world.run_for(4s);
  ASSERT_EQ(get_store(full_index).get_head_row_bytes(kVolumeId), 40 * kChunkSize);
  fill_disk(full_index);
  const std::uint64_t end_index = 100 + 20 + *get_credit(full_index) / kChunkSize;
  write_chunks(100, end_index - 100, 'b');
  EXPECT_EQ(get_store(1 - full_index).get_head_row_bytes(kVolumeId),
            get_store(full_index).get_head_row_bytes(kVolumeId) + 20 * kChunkSize);

  // The trimmed chunks need credit again.
  const PendingWrite write = start_write(volume_, get_block(0), 'c');
  world.run_for(2s);
  EXPECT_FALSE(write->has_value());
  expect_no_uncredited_write(1);
  restart_server(full_index);
  get_store(full_index).delete_replica(kFillerId);
  world.run_for(2s);
  EXPECT_EQ(*write, Status());
  EXPECT_EQ(read_value(volume_, get_block(19)), 0);
  EXPECT_EQ(read_value(volume_, get_block(20)), 'a');
  expect_no_uncredited_write(1);
}

TEST_P(FullDiskCreditTest, TrimmedRowsThatSnapshotsSeeAreFreed) {
  write_chunks(0, 40, 'a');
  start_trim(volume_, {0, 20 * kChunkSize});
  world.run_for(4s);
  create_snapshot(1);
  create_snapshot(2);
  fill_disk(GetParam());
  write_chunks(100, 20 + *get_credit(GetParam()) / kChunkSize, 'b');
  expect_no_uncredited_write(1);
}

TEST_P(FullDiskCreditTest, TrimmedRowsThatOnlyASnapshotSeesAreFreed) {
  write_chunks(0, 20, 'a');
  start_trim(volume_, {0, 20 * kChunkSize});
  world.run_for(1s);
  create_snapshot(1);
  write_chunks(0, 20, 'b');
  ASSERT_EQ(get_store(GetParam()).get_pinned_bytes(), 20 * kChunkSize);
  fill_disk(GetParam());
  world.run_for(4s);
  EXPECT_EQ(get_store(GetParam()).get_pinned_bytes(), 0);
}

TEST_F(CreditTest, WriteToAFreedSharedRowWaitsUntilThePrimaryHasFlushedThat) {
  write_chunks(0, 40, 'a');
  start_trim(volume_, {0, 20 * kChunkSize});
  world.run_for(4s);
  create_snapshot(1);
  fill_disk(0);
  ASSERT_TRUE(world.run_until(
      [&] { return get_store(0).get_head_row_bytes(kVolumeId) == 20 * kChunkSize; }, 4s));
  servers[0].medium->get_options().is_hung = true;
  const Sequence sequence = find_replica(1)->get_stored().last_sequence;
  const PendingWrite write = start_write(volume_, get_block(0), 'b');
  world.run_for(100ms);
  EXPECT_EQ(find_replica(1)->get_stored().last_sequence, sequence);
  servers[0].medium->get_options().is_hung = false;
  world.run_for(1s);
  EXPECT_EQ(*write, Status());
}

class CloneCreditTest : public FullDiskCreditTest {
 protected:
  static constexpr PairId kCloneId{9};

  // The clone's origin has data in the first 40 chunks.
  void SetUp() override {
    write_chunks(0, 40, 'a');
    create_snapshot(1);
    const pb::HeldSnapshot* snapshot =
        get_node(0).get_replicas().get_snapshots().find_snapshot({kVolumeId, SnapshotId(1)});
    config.set_volume_id(kCloneId);
    config.mutable_origin()->set_cut_id(snapshot->cut_id());
    publish_config({0, 1});
    world.run_for(4s);
  }
};

TEST_P(CloneCreditTest, TrimNeedsCreditOnlyForTheDataOfTheOrigin) {
  AttachedVolume& clone = open_client();
  fill_disk(GetParam());
  const std::uint64_t first_index = 40 - *get_store(GetParam()).get_credit(kCloneId) / kChunkSize;
  const ByteRange range{first_index * kChunkSize, kThinSize - first_index * kChunkSize};
  for (int i = 0; i < 2; ++i) {
    const PendingWrite trim = start_trim(clone, range);
    world.run_for(4s);
    EXPECT_EQ(*trim, Status()) << "i=" << i;
  }
  const PendingWrite trim = start_trim(clone, {0, kThinSize});
  world.run_for(2s);
  EXPECT_FALSE(trim->has_value());
  get_store(GetParam()).delete_replica(kFillerId);
  world.run_for(2s);
  EXPECT_EQ(*trim, Status());
  EXPECT_EQ(read_value(clone, get_block(0)), 0);
  expect_no_uncredited_write(1);
}

INSTANTIATE_TEST_SUITE_P(EitherMember, CloneCreditTest, testing::Values(0, 1));

TEST_F(CreditTest, StandbyThatMissedATrimWhoseRowsAreFreedLosesItsData) {
  write_chunks(0, 40, 'a');
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(5s);
  servers[0].grants.clear_copies();
  world.run_for(5s);
  volume_.write_zeros({0, 20 * kChunkSize}, [](const Status&) {});
  fill_disk(0);
  world.run_for(4s);
  ASSERT_EQ(get_store(0).get_head_row_bytes(kVolumeId), 20 * kChunkSize);
  ASSERT_EQ(get_store(2).get_stored_bytes(kVolumeId), 40 * kChunkSize);
  promote_copy(/*may_overcommit=*/true);
  ASSERT_TRUE(find_replica(2)->is_paired());
  EXPECT_EQ(get_store(2).get_stored_bytes(kVolumeId), 20 * kChunkSize);
}

TEST_F(CreditTest, FullyWrittenVolumeGrowsThinlyAboveARatioOfOne) {
  write_chunks(0, kThinSize / kChunkSize, 'a');
  for (const std::size_t index : {0, 1}) {
    servers[index].grants.set_overcommit_ratio(2);
    fill_disk(index, 2 * kMiB);
  }
  world.run_for(2s);
  ASSERT_EQ(get_credit(1), std::nullopt);
  config.set_size_bytes(2 * kThinSize);
  config.set_version(config.version() + 1);
  publish_config({0, 1});
  world.run_for(2s);
  EXPECT_EQ(get_store(1).find_replica(kVolumeId)->size, 2 * kThinSize);
  AttachedVolume& volume = open_client();
  const PendingWrite write = start_write(volume, {kThinSize, kMiB}, 'b');
  start_write(volume, {kThinSize + kMiB, kMiB}, 'b');
  const PendingWrite last_write = start_write(volume, {kThinSize + 2 * kMiB, kMiB}, 'b');
  world.run_for(2s);
  EXPECT_EQ(*write, Status());
  EXPECT_FALSE(last_write->has_value());
  EXPECT_TRUE(find_replica(0)->is_paired());
  expect_no_uncredited_write(1);
}

TEST_F(CreditTest, MoveReturnsToAFormerMemberThatOnlyWaitsForAudits) {
  write_chunks(0, 100, 'a');
  grant_copy(0, 2, pb::CopyGrant::STANDBY, kGiB);
  world.run_for(5s);
  promote_copy(/*may_overcommit=*/true);
  write_chunks(0, 1, 'b');
  // The audit of a large volume would last for hours.
  const auto hold_audit = [&] {
    get_node(2).get_replicas().set_audit(*find_replica(2), pb::AUDIT_READING);
    return false;
  };
  start_server(1);
  publish_config({1});
  std::ignore = world.run_until(hold_audit, 8s);
  ASSERT_EQ(find_replica(1)->decide_release(), Disposal::kKeepMissingBlocks);

  proposals.clear();
  const std::uint64_t copied_bytes = servers[0].report.copied_bytes_total();
  grant_copy(0, 1, pb::CopyGrant::MOVE, kGiB);
  ASSERT_TRUE(
      world.run_until([&] { return hold_audit() || has_proposal(pb::Proposal::CUTOVER); }, 5s));
  EXPECT_EQ(list_images(1).size(), 1);
  servers[0].grants.clear_copies();
  commit_epoch(0, 1, {0, 1, 2});
  world.run_for(5s);
  EXPECT_TRUE(find_replica(1)->is_paired());
  EXPECT_TRUE(list_images(1).empty());
  EXPECT_LE(servers[0].report.copied_bytes_total() - copied_bytes, kMiB);
}

}  // namespace
}  // namespace bulkhead
