#include <algorithm>

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::milliseconds;
using std::chrono::seconds;

class MovesTest : public ZoneFixture {
 protected:
  void set_mode(std::size_t server, ServerMode mode) {
    options_.settings.server_modes[FluidZone::get_server_name(server)] = mode;
    apply_settings();
  }
  [[nodiscard]] std::size_t get_replica_count(std::size_t server) const {
    return zone_->get_servers()[server].pair_ids.size();
  }
  [[nodiscard]] std::ptrdiff_t get_primary_count(std::size_t server) const {
    return std::ranges::count(zone_->get_volumes(), server,
                              [](const auto& volume) { return volume.members[0]; });
  }
  [[nodiscard]] std::size_t get_candidate_count() const {
    std::size_t count = 0;
    for (const auto& server : zone_->get_servers()) count += server.candidates.size();
    return count;
  }
  PairId create_volume_with_standby() {
    const PairId id = create_volumes(1, 8 * kGiB, 100);
    zone_->run_for(seconds(60));
    EXPECT_EQ(get_status().standby_count(), 1);
    return id;
  }
};

TEST_F(MovesTest, DrainEmptiesServerAndShowsProgress) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(120, kGiB, 10);
  set_mode(0, pb::SetServerMode::DRAINING);
  zone.run_for(milliseconds(100));
  EXPECT_EQ(get_status().servers(0).replica_count(), 20);
  EXPECT_EQ(get_status().entries(0).purpose(), "drain");
  zone.run_for(seconds(20));
  EXPECT_EQ(get_replica_count(0), 0);
  EXPECT_EQ(get_status().servers(0).replica_count(), 0);
  EXPECT_LT(get_copied_bytes(), 22.0 * kGiB);
  EXPECT_EQ(zone.get_exposure_seconds(), 0);
}

TEST_F(MovesTest, EarlierMovesDoNotDelayRecovery) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB, kBusyRate);
  for (int i = 0; i < 2; ++i) {
    set_mode(get_mirror(id), pb::SetServerMode::DRAINING);
    zone.run_for(seconds(10));
  }
  ASSERT_EQ(zone.get_volume(id).cutover_count, 2);
  zone.set_link_up(get_mirror(id), false);
  EXPECT_TRUE(wait_until_healthy(seconds(3)));
}

TEST_F(MovesTest, CancelledDrainLeavesNoCandidate) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(120, 2 * kGiB);
  set_mode(0, pb::SetServerMode::DRAINING);
  zone.run_for(seconds(1));
  set_mode(0, pb::SetServerMode::IN_SERVICE);
  zone.run_for(seconds(1));
  EXPECT_EQ(get_replica_count(0), 20);
  EXPECT_EQ(get_candidate_count(), 0);
}

TEST_F(MovesTest, MaintenanceHandsOverPrimariesAndDelaysIdleCopies) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(120, kGiB);
  set_mode(0, pb::SetServerMode::MAINTENANCE);
  zone.run_for(milliseconds(100));
  EXPECT_EQ(get_primary_count(0), 0);
  zone.set_server_up(0, false);
  zone.run_for(seconds(300));
  zone.set_server_up(0, true);
  zone.run_for(seconds(1));
  set_mode(0, pb::SetServerMode::IN_SERVICE);
  zone.run_for(seconds(120));
  EXPECT_EQ(get_copied_bytes(), 0);
  EXPECT_GE(get_primary_count(0), 7);
}

TEST_F(MovesTest, RebootMovesOnlyWrittenVolumesAndTheyReturnByDelta) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(60, kGiB, 1);
  const auto written_ids = zone.get_servers()[0].pair_ids;
  create_volumes(120, kGiB);
  const auto all_ids = zone.get_servers()[0].pair_ids;
  options_.settings.rebooting_servers = {FluidZone::get_server_name(0)};
  set_mode(0, pb::SetServerMode::MAINTENANCE);
  ASSERT_TRUE(zone.run_until([&] { return get_status().servers(0).is_prepared(); }, seconds(60)));
  EXPECT_EQ(get_replica_count(0), all_ids.size() - written_ids.size());
  const double copied_bytes = get_copied_bytes();

  zone.set_server_up(0, false);
  zone.run_for(seconds(120));
  zone.set_server_up(0, true);
  options_.settings.rebooting_servers.clear();
  set_mode(0, pb::SetServerMode::IN_SERVICE);
  zone.run_for(seconds(30));
  EXPECT_EQ(zone.get_servers()[0].pair_ids, all_ids);
  EXPECT_LT(get_copied_bytes() - copied_bytes, copied_bytes / 50);
  for (const auto& volume : zone.get_volumes()) EXPECT_FALSE(zone.get_longest_stall(volume));
}

// With three servers, the former member's copy is the only possible standby.
TEST_F(MovesTest, RebootMovesToTheStandbysAndBackByDelta) {
  options_.server_count = 3;
  auto& zone = create_zone();
  create_volumes(9, kGiB, 1);
  zone.run_for(seconds(60));
  const auto pair_ids = zone.get_servers()[0].pair_ids;
  const double copied_bytes = get_copied_bytes();
  options_.settings.rebooting_servers = {FluidZone::get_server_name(0)};
  set_mode(0, pb::SetServerMode::MAINTENANCE);
  ASSERT_TRUE(zone.run_until([&] { return get_status().servers(0).is_prepared(); }, seconds(60)));
  EXPECT_EQ(get_replica_count(0), 0);

  zone.set_server_up(0, false);
  zone.run_for(seconds(120));
  zone.set_server_up(0, true);
  options_.settings.rebooting_servers.clear();
  set_mode(0, pb::SetServerMode::IN_SERVICE);
  zone.run_for(seconds(30));
  EXPECT_EQ(zone.get_servers()[0].pair_ids, pair_ids);
  // The standbys that server 0 held are rebuilt.
  EXPECT_LT(get_copied_bytes() - copied_bytes, (9.5 - pair_ids.size()) * 1.06 * kGiB);
  for (const auto& volume : zone.get_volumes()) EXPECT_FALSE(zone.get_longest_stall(volume));
}

TEST_F(MovesTest, OnlyTheSlowServerIsEvacuated) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(120, 64 * kMiB, 10);
  const auto replica_count = static_cast<double>(get_replica_count(0));
  zone.set_server_slow(0, true);
  zone.run_for(seconds(3));
  EXPECT_EQ(get_replica_count(0), 0);
  ASSERT_EQ(get_status().servers_size(), 1);
  EXPECT_TRUE(get_status().servers(0).is_slow());
  EXPECT_LT(get_copied_bytes(), 1.06 * replica_count * 64 * kMiB);
}

TEST_F(MovesTest, EvacuationContinuesWhileTheSlowServerKeepsFallingSilent) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(60, kMiB);  // Their peers report the server.
  const PairId id = create_volumes(1, 24 * kGiB, kBusyRate);
  const std::size_t server = get_mirror(id);
  zone.set_server_slow(server, true);
  int round_count = 0;
  for (; round_count < 100 && get_mirror(id) == server; ++round_count) {
    zone.set_server_up(server, true);
    zone.run_for(seconds(3));
    zone.set_server_up(server, false);
    zone.run_for(seconds(2));
  }
  EXPECT_LE(round_count, 7);  // What the copy takes at the server cap.
}

TEST_F(MovesTest, IdleVolumesOfASlowServerLeaveTheWriterReserveOnTheOthers) {
  options_.server_capacity = 100 * 64 * kMiB;
  auto& zone = create_zone();
  create_volumes(552, 64 * kMiB);
  zone.set_server_slow(0, true);
  zone.run_for(seconds(60));
  // The other 11 servers had 88 free slots, and 2% of the zone is 24.
  EXPECT_NEAR(static_cast<double>(get_replica_count(0)), 92 - (88 - 24), 3);
}

TEST_F(MovesTest, RebalancingFillsNewServerAndThenStops) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(300, kGiB);
  zone.add_server();
  zone.run_for(seconds(300));
  const double copied_bytes = get_copied_bytes();
  for (std::size_t server = 0; server < 12; ++server) {
    EXPECT_LE(get_replica_count(server), get_replica_count(12) + 10);
  }
  EXPECT_LT(copied_bytes, 1.1 * static_cast<double>(get_replica_count(12) * kGiB));
  zone.run_for(seconds(400));
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
}

TEST_F(MovesTest, SmallVolumesMoveToMakeRoomForLargeOne) {
  options_.server_count = 24;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 30 * kGiB, kBusyRate);
  options_.settings.is_standby_enabled = false;
  apply_settings();
  create_volumes(1200, 512 * kMiB);
  zone.set_server_up(get_mirror(id), false);
  zone.run_for(seconds(3));
  EXPECT_EQ(get_wait_reason(id), "making_room");
  EXPECT_TRUE(wait_until_healthy(seconds(120)));
}

TEST_F(MovesTest, VolumeAboveTheAverageFreeSpaceMovesToMakeRoom) {
  options_.server_count = 20;
  options_.server_capacity = 8 * kGiB;
  options_.settings.is_standby_enabled = false;
  options_.settings.is_rebalancing_enabled = false;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 2 * kGiB, kBusyRate);
  create_volumes(71, kGiB);
  zone.set_server_up(get_mirror(id), false);
  EXPECT_TRUE(zone.run_until([&] { return zone.get_volume(id).cutover_count == 1; }, seconds(120)));
}

TEST_F(MovesTest, SpareIsGatheredFromVolumesAboveTheAverageFreeSpace) {
  options_.server_count = 20;
  options_.server_capacity = 8 * kGiB;
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(1, 2 * kGiB, kBusyRate);
  create_volumes(71, kGiB);
  EXPECT_EQ(get_status().no_target_count(), 1);
  zone.run_for(seconds(200));
  const double copied_bytes = get_copied_bytes();
  EXPECT_EQ(get_status().no_target_count(), 0);
  zone.run_for(seconds(200));
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
}

TEST_F(MovesTest, GatheringAndSnapshotSpaceDoNotUndoEachOther) {
  constexpr std::uint64_t kUnit = 64 * kMiB;
  options_.server_capacity = 124 * kUnit;
  options_.has_snapshots = true;
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(1, 40 * kUnit);
  create_volumes(28, 20 * kUnit);
  zone.run_for(seconds(400));
  const double copied_bytes = get_copied_bytes();
  zone.run_for(seconds(400));
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
}

TEST(SnapshotRoomTest, MarginIsAPartOfTheWholeDisk) {
  Node node;
  node.space.set_capacity(16 * kGiB, /*overcommit_ratio=*/1);
  node.space.set_pool(/*node_count=*/4, 16 * kGiB, 16 * kGiB);
  EXPECT_TRUE(node.keeps_snapshot_room(PairId(1), 44 * kGiB));
  EXPECT_FALSE(node.keeps_snapshot_room(PairId(1), 46 * kGiB));
}

TEST_F(MovesTest, SpareIsGatheredSoThatALargeVolumeIsCopiedAtOnce) {
  options_.server_count = 24;
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 30 * kGiB, kBusyRate);
  create_volumes(1160, 512 * kMiB);
  EXPECT_EQ(get_status().no_target_count(), 1);
  zone.run_for(seconds(200));
  create_volumes(20, 512 * kMiB);
  const double copied_bytes = get_copied_bytes();
  zone.run_for(seconds(200));
  EXPECT_EQ(get_copied_bytes(), copied_bytes);
  EXPECT_EQ(get_status().no_target_count(), 0);

  const auto replica_count = static_cast<double>(get_replica_count(get_mirror(id)));
  zone.set_server_up(get_mirror(id), false);
  const double floor_seconds =
      30.0 * kGiB / (0.85 * static_cast<double>(options_.server_bandwidth));
  EXPECT_TRUE(zone.run_until([&] { return zone.get_volume(id).cutover_count == 1; },
                             from_seconds(1.5 + 1.25 * floor_seconds)));
  // Placement misses the time until detection.
  EXPECT_NEAR(get_status().exposure_seconds_total(),
              zone.get_exposure_seconds() - replica_count * to_seconds(FluidZone::kDetectionTime),
              1);
}

TEST_F(MovesTest, StandbyCutsTheStallWhicheverMemberFails) {
  for (const int member : {0, 1}) {
    auto& zone = create_zone();
    const PairId id = create_volume_with_standby();
    zone.set_server_up(zone.get_volume(id).members.at(member), false);
    EXPECT_TRUE(wait_until_healthy(milliseconds(1100)));
  }
}

TEST_F(MovesTest, StandbyIsNotPromotedWhileARelayMayServeTheWriter) {
  options_.is_relay_possible = true;
  auto& zone = create_zone();
  const PairId id = create_volume_with_standby();
  zone.set_link_up(get_mirror(id), false);
  zone.run_for(seconds(4));
  zone.set_link_up(get_mirror(id), true);
  zone.run_for(seconds(10));
  EXPECT_EQ(zone.get_volume(id).cutover_count, 0);
  EXPECT_EQ(get_status().standby_count(), 1);
}

TEST_F(MovesTest, LargerVolumeDisplacesTheStandbysOfBusierSmallOnes) {
  options_.server_capacity = 128 * kGiB;
  auto& zone = create_zone();
  const PairId large_id = create_volumes(1, 24 * kGiB, 1);
  zone.set_stored_bytes(large_id, kMiB);
  create_volumes(138, 4 * kGiB, 20);
  zone.run_for(seconds(600));
  ASSERT_GT(get_status().standby_count(), 50);
  zone.set_stored_bytes(large_id, 24 * kGiB);
  zone.run_for(seconds(300));
  zone.set_server_up(get_mirror(large_id), false);
  zone.run_for(seconds(3));
  EXPECT_EQ(zone.get_volume(large_id).cutover_count, 1);
}

TEST_F(MovesTest, ForecastMatchesTheStallWithAndWithoutAStandby) {
  options_.server_capacity = 256 * kGiB;
  for (const bool has_standby : {false, true}) {
    options_.settings.is_standby_enabled = has_standby;
    auto& zone = create_zone();
    const PairId id = create_volumes(1, 40 * kGiB, 100);
    zone.run_for(seconds(300));
    const pb::RecoveryStatus status = get_status(id);
    EXPECT_EQ(status.long_stall_count(), has_standby ? 0 : 1);
    zone.set_server_up(get_primary(id), false);
    ASSERT_TRUE(wait_until_healthy(seconds(60)));
    const double seconds = to_seconds(*zone.get_volume(id).longest_stall);
    EXPECT_NEAR(status.expected_stall_seconds(), seconds, seconds / 10);
  }
}

TEST_F(MovesTest, VolumeThatFitsOnNoOtherServerIsCounted) {
  create_zone();
  const PairId id = create_volumes(1, 40 * kGiB);
  EXPECT_EQ(get_status().no_target_count(), 0);
  create_volumes(150, 2 * kGiB);
  EXPECT_EQ(get_status().no_target_count(), 1);
  EXPECT_FALSE(get_status(id).has_expected_stall_seconds());
}

TEST_F(MovesTest, StandbysLeaveBandwidthToABackgroundMoveThatHasStarted) {
  options_.settings.standby_threshold_bytes = 2 * kGiB;
  options_.server_capacity = 256 * kGiB;
  auto& zone = create_zone();
  create_volumes(12, 8 * kGiB, 1);
  create_volumes(300, kGiB);
  zone.run_for(seconds(300));
  ASSERT_EQ(get_status().standby_count(), 12);
  zone.add_server();
  const auto& new_server = zone.get_servers().back();
  ASSERT_TRUE(zone.run_until([&] { return !new_server.candidates.empty(); }, seconds(120)));
  // The standbys ask for 3 MiB/s, and background copies get 2 MiB/s.
  options_.settings.copy_limit = {.is_fraction = false, .value = 4.0 * kMiB};
  apply_settings();
  zone.run_for(seconds(5));
  const std::size_t replica_count = get_replica_count(12);
  EXPECT_TRUE(zone.run_until([&] { return get_replica_count(12) > replica_count; }, seconds(2000)));
}

TEST_F(MovesTest, StandbySurvivesLeaderChange) {
  auto& zone = create_zone();
  create_volume_with_standby();
  const double copied_bytes = get_copied_bytes();
  zone.replace_leader();
  zone.run_for(seconds(40));
  EXPECT_EQ(get_status().standby_count(), 1);
  EXPECT_LT(get_copied_bytes() - copied_bytes, kGiB);
}

TEST_F(MovesTest, CreateEvictsStandby) {
  options_.server_count = 4;
  auto& zone = create_zone();
  create_volume_with_standby();
  ASSERT_TRUE(zone.create_volume({.size_bytes = 60 * kGiB}).ok());
  zone.run_for(milliseconds(1));
  EXPECT_EQ(get_candidate_count(), 0);
}

}  // namespace
}  // namespace bulkhead::placement
