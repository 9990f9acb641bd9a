#include <algorithm>

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::milliseconds;
using std::chrono::seconds;

class StandbyPlannerTest : public ZoneFixture {
 protected:
  Result<PairId> create_volume(std::uint64_t size_bytes, pb::PlacementRules::Standby standby,
                               double writes_per_second = 100) {
    region::FluidVolume volume{.size_bytes = size_bytes, .writes_per_second = writes_per_second};
    volume.rules.set_standby(standby);
    return zone_->create_volume(volume);
  }
  [[nodiscard]] std::vector<std::size_t> list_holders(PairId id) const {
    std::vector<std::size_t> servers;
    for (std::size_t server = 0; server < zone_->get_servers().size(); ++server) {
      if (zone_->get_servers()[server].candidates.contains(id)) servers.push_back(server);
    }
    return servers;
  }
  [[nodiscard]] std::ptrdiff_t count_writers_without_grant() const {
    return std::ranges::count_if(
        zone_->get_scheduler().get_queue().list_ready_tasks(), [](const Task* task) {
          return task->priority == Priority::kWriter &&
                 (!task->assignment || task->assignment->purpose != pb::CopyGrant::REMIRROR);
        });
  }
};

TEST_F(StandbyPlannerTest, ModeOffGetsNoneAndReservedGetsOneEvenIfIdleAndDisabled) {
  auto& zone = create_zone();
  const PairId off_id = create_volume(8 * kGiB, pb::PlacementRules::OFF).value();
  zone.run_for(seconds(60));
  EXPECT_THAT(list_holders(off_id), testing::IsEmpty());
  options_.settings.is_standby_enabled = false;
  apply_settings();
  const PairId reserved_id = create_volume(kMiB, pb::PlacementRules::RESERVED, 0).value();
  zone.run_for(seconds(2));
  ASSERT_EQ(list_holders(reserved_id).size(), 1);
  EXPECT_EQ(get_status(reserved_id).standby_server(),
            FluidZone::get_server_name(list_holders(reserved_id)[0]));
}

TEST_F(StandbyPlannerTest, CreatesCannotTakeTheSpaceOfAReservedStandby) {
  options_.server_count = 3;
  auto& zone = create_zone();
  const PairId id = create_volume(40 * kGiB, pb::PlacementRules::RESERVED).value();
  EXPECT_FALSE(zone.create_volume({.size_bytes = 25 * kGiB}).ok());
  while (zone.create_volume({.size_bytes = kGiB}).ok()) zone.run_for(milliseconds(500));
  zone.run_for(seconds(300));
  EXPECT_EQ(get_status().missing_standby_count(), 0);
  zone.set_server_up(get_primary(id), false);
  zone.run_for(milliseconds(1100));
  EXPECT_EQ(zone.get_volume(id).cutover_count, 1);
  zone.run_for(seconds(5));
  EXPECT_EQ(get_status().missing_standby_count(), 1);
}

TEST_F(StandbyPlannerTest, ReservedStandbysCountOnceDuringABurstOfCreates) {
  auto& zone = create_zone();
  std::uint64_t expected_bytes = 0;
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(create_volume(8 * kGiB, pb::PlacementRules::RESERVED, 0).ok());
    expected_bytes += 3 * (8 * kGiB);
  }
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(zone.create_volume({.size_bytes = kGiB}).ok());
    expected_bytes += 2 * kGiB;
  }
  zone.run_for(seconds(3));
  EXPECT_EQ(get_status().provisioned_bytes(), expected_bytes);
}

TEST_F(StandbyPlannerTest, EveryVolumeThatStoresDataGetsOneHoweverSmallOrIdle) {
  options_.server_count = 3;
  options_.settings.budget = {.is_fraction = true, .value = 1};
  auto& zone = create_zone();
  create_volumes(3, kMiB);
  zone.run_for(seconds(30));
  EXPECT_EQ(get_status().standby_count(), 3);
  create_volumes(87, 100 * kMiB, 100);
  zone.run_for(seconds(60));
  EXPECT_EQ(get_status().standby_count(), 90);
  zone.run_for(std::chrono::minutes(31));
  EXPECT_EQ(get_status().standby_count(), 90);
  zone.set_server_up(0, false);
  const Time failed_at = zone.get_time();
  // The idle volumes wait out their hold-down.
  const auto are_written_volumes_healthy = [&] {
    return std::ranges::none_of(zone.get_volumes(), [](const region::FluidVolume& volume) {
      return volume.writes_per_second > 0 && volume.degraded_at;
    });
  };
  ASSERT_FALSE(are_written_volumes_healthy());
  ASSERT_TRUE(zone.run_until(are_written_volumes_healthy, seconds(10)));
  EXPECT_LE(to_seconds(zone.get_time() - failed_at), 1.5);
}

TEST_F(StandbyPlannerTest, StandbysFillAllPhysicalSpaceAndStay) {
  options_.server_count = 3;
  options_.server_capacity = 100 * kGiB;
  auto& zone = create_zone();
  create_volumes(99, kGiB);
  zone.run_for(seconds(600));
  EXPECT_EQ(get_status().standby_count(), 99);
  EXPECT_LT(get_copied_bytes() * FluidZone::kWireEfficiency, 100.0 * kGiB);
}

TEST_F(StandbyPlannerTest, SlicesBoundEachPassAndShareHalfOfTheBudget) {
  options_.server_count = 60;
  options_.policy.standbys_per_slice = 100;
  options_.settings.standby_threshold_bytes = 1;
  auto& zone = create_zone();
  create_volumes(1000, 512 * kMiB, 10);
  std::size_t max_cost = 0;
  const auto are_all_filled = [&] {
    max_cost = std::max(max_cost, zone.get_scheduler().get_planner().get_pass_cost());
    return get_copied_bytes() * FluidZone::kWireEfficiency >= 1000.0 * 512 * kMiB;
  };
  // Half of the budget copies them in 80 s.
  EXPECT_TRUE(zone.run_until(are_all_filled, seconds(130)));
  EXPECT_LT(max_cost, 200);
  const auto budget = static_cast<double>(zone.get_scheduler().get_budget());
  EXPECT_LE(zone.get_meter().get_peak_bytes_per_second(), budget / 2);
  zone.run_for(seconds(30));
  zone.set_server_up(0, false);
  EXPECT_TRUE(wait_until_healthy(milliseconds(1100)));
}

TEST_F(StandbyPlannerTest, WritersGetTheBandwidthOfAllSlices) {
  options_.server_count = 60;
  options_.policy.standbys_per_slice = 20;
  options_.settings.budget.value = 0.02;
  auto& zone = create_zone();
  create_volumes(200, 4 * kGiB, 100);
  zone.run_for(seconds(20));
  for (const std::size_t server : {0, 1}) zone.set_server_up(server, false);
  zone.run_for(seconds(3));
  std::uint64_t writer_rate = 0;
  for (const FluidZone::Server& server : zone.get_servers()) {
    for (const auto& [id, copy] : server.copies) {
      if (copy.purpose == pb::CopyGrant::REMIRROR) writer_rate += copy.granted_rate;
    }
  }
  EXPECT_GT(writer_rate, zone.get_scheduler().get_budget() * 9 / 10);
}

// A complete pass over these standbys may run only every 80 ms.
TEST_F(StandbyPlannerTest, WriterDoesNotWaitForAPassOverAllStandbys) {
  options_.server_count = 100;
  options_.settings.standby_threshold_bytes = 1;
  auto& zone = create_zone();
  create_volumes(10'000, kMiB, 10);
  ASSERT_TRUE(zone.run_until([&] { return zone.get_scheduler().get_queue().get_size() == 10'000; },
                             seconds(20)));
  zone.run_for(seconds(3));
  for (std::size_t server = 0; server < 3; ++server) {
    zone.set_server_up(server, false);
    zone.run_for(FluidZone::kDetectionTime + milliseconds(10));
    EXPECT_GT(zone.get_degraded_count(), 100);
    EXPECT_EQ(count_writers_without_grant(), 0) << "server " << server;
    zone.set_server_up(server, true);
    zone.run_for(milliseconds(1234));
  }
}

class StreamingStandbyTest : public StandbyPlannerTest {
 protected:
  StreamingStandbyTest() {
    options_.is_thin = true;
    options_.settings.is_rebalancing_enabled = false;
  }

  void create_half_written_volumes(int count, std::uint64_t size_bytes) {
    for (int index = 0; index < count; ++index) {
      const region::FluidVolume volume{
          .size_bytes = size_bytes, .writes_per_second = 20, .stored_bytes = size_bytes / 2};
      ASSERT_TRUE(zone_->create_volume(volume).ok());
    }
    zone_->set_copies_instant(true);
    zone_->run_for(seconds(30));
    zone_->set_copies_instant(false);
  }
  // Each server has about 20 streams, and 10 members that only a long copy can move.
  void create_streams_and_large_volumes() {
    options_.server_count = 30;
    options_.server_capacity = 2 * kTiB;
    create_zone();
    for (int index = 0; index < 150; ++index)
      ASSERT_TRUE(create_volume(100 * kGiB, pb::PlacementRules::OFF).ok());
    create_half_written_volumes(600, 16 * kMiB);
    ASSERT_EQ(get_status().current_standby_count(), 600);
  }
  // The standbys whose pairs have moved are replaced in the first seconds.
  void expect_current_standbys_beside_moves() {
    zone_->run_for(seconds(15));
    const pb::RecoveryStatus status = get_status();
    ASSERT_GT(status.active_count(), 0);
    std::size_t stream_count = 0;
    for (const FluidZone::Server& server : zone_->get_servers()) {
      for (const auto& [id, copy] : server.copies) {
        if (!copy.is_streaming) continue;
        ++stream_count;
        EXPECT_TRUE(copy.is_caught_up) << "pair " << id;
      }
    }
    EXPECT_GT(stream_count, 500);
  }
};

TEST_F(StreamingStandbyTest, EvacuationLeavesTheStreamsPartOfTheBudget) {
  options_.settings.budget.value = 0.03;
  ASSERT_NO_FATAL_FAILURE(create_streams_and_large_volumes());
  zone_->set_server_slow(0, true);
  expect_current_standbys_beside_moves();
}

TEST_F(StreamingStandbyTest, DrainLeavesTheStreamsPartOfEachLink) {
  options_.settings.budget.value = 1;
  ASSERT_NO_FATAL_FAILURE(create_streams_and_large_volumes());
  options_.settings.server_modes[FluidZone::get_server_name(0)] = pb::SetServerMode::DRAINING;
  apply_settings();
  expect_current_standbys_beside_moves();
}

class StandbyHolderTest : public StreamingStandbyTest {
 protected:
  static constexpr std::uint64_t kVolumeCount = 120;

  void SetUp() override {
    options_.domain_count = 3;
    options_.server_capacity = kTiB;
    create_zone();
    create_half_written_volumes(kVolumeCount, 8 * kGiB);
    ASSERT_EQ(get_status().current_standby_count(), kVolumeCount);
  }
  [[nodiscard]] const FluidZone::Server& get_holder() const { return zone_->get_servers()[0]; }
};

TEST_F(StandbyHolderTest, TransientVerdictRebuildsNoStandby) {
  const std::size_t copy_count = get_holder().pair_ids.size() + get_holder().candidates.size();
  zone_->set_server_slow(0, true);
  ASSERT_TRUE(zone_->run_until([&] { return get_holder().pair_ids.empty(); }, seconds(10)));
  zone_->set_server_slow(0, false);
  zone_->run_for(seconds(15));
  EXPECT_EQ(get_status().current_standby_count(), kVolumeCount);
  zone_->run_for(seconds(30));
  EXPECT_EQ(get_holder().candidates.size(), copy_count);
}

TEST_F(StandbyHolderTest, FormerMemberThatReturnsReplacesAStandbyThatHasJustBegun) {
  const std::size_t member_count = get_holder().pair_ids.size();
  const std::size_t standby_count = get_holder().candidates.size();
  zone_->set_server_up(0, false);
  zone_->run_for(seconds(3));
  ASSERT_THAT(get_holder().pair_ids, testing::IsEmpty());
  zone_->set_server_up(0, true);
  zone_->run_for(seconds(10));
  EXPECT_EQ(get_holder().candidates.size(), member_count + standby_count);
  EXPECT_EQ(get_status().current_standby_count(), kVolumeCount);
}

TEST_F(StandbyHolderTest, ServerThatCannotFollowTheWritesLosesItsStandbys) {
  zone_->set_hardware_rate(0, 32 * kKiB);
  zone_->set_server_slow(0, true);
  zone_->run_for(seconds(29));
  EXPECT_THAT(get_holder().candidates, testing::IsEmpty());
}

// The other servers have room for fewer volumes than the slow one holds.
TEST_F(StreamingStandbyTest, EvacuationThatFillsTheOtherServersKeepsTheStandbys) {
  options_.server_capacity = 32 * kGiB;
  auto& zone = create_zone();
  create_half_written_volumes(178, kGiB);
  ASSERT_EQ(get_status().current_standby_count(), 178);
  zone.set_server_slow(0, true);
  zone.run_for(seconds(20));
  // The other 11 servers hold 352 of the 356 members.
  EXPECT_EQ(zone.get_servers()[0].pair_ids.size(), 4);
  EXPECT_EQ(get_status().active_count(), 0);
  // Only the four pairs whose moves have no target may lack a standby.
  EXPECT_GE(get_status().current_standby_count(), 178 - 4);
  for (const FluidZone::Server& server : zone.get_servers())
    EXPECT_GE(server.candidates.size(), 10);
}

// The budget holds about 60 grants of the 2 MiB/s that a lone promotion asks for.
TEST_F(StreamingStandbyTest, PromotionsDoNotQueueForTheBudget) {
  options_.domain_count = 3;
  options_.copy_setup_time = milliseconds(300);
  auto& zone = create_zone();
  for (int index = 0; index < 600; ++index) {
    ASSERT_TRUE(zone.create_volume({.size_bytes = 64 * kMiB, .writes_per_second = 1}).ok());
  }
  zone.set_copies_instant(true);
  zone.run_for(seconds(40));
  zone.set_copies_instant(false);
  options_.settings.budget = {.is_fraction = false, .value = 200 * kMiB};
  apply_settings();
  zone.run_for(seconds(5));
  ASSERT_EQ(get_status().current_standby_count(), 600);
  for (std::size_t server = 0; server < options_.server_count; server += 3)
    zone.set_server_up(server, false);
  zone.run_for(FluidZone::kDetectionTime + milliseconds(100));
  ASSERT_GT(get_status().waiting_writer_count(), 200);
  EXPECT_EQ(count_writers_without_grant(), 0);
}

// The hold-down outlasts the candidates, and the free space ends as fragments below the reserve.
TEST_F(StreamingStandbyTest, IdleVolumesTakeTheirStandbysAfterAStormAtEightPercentSpare) {
  options_.server_count = 24;
  options_.domain_count = 3;
  options_.server_capacity = 25 * kGiB + 3 * kGiB / 8;
  auto& zone = create_zone();
  for (int index = 0; index < 280; ++index)
    ASSERT_TRUE(zone.create_volume({.size_bytes = kGiB, .stored_bytes = kGiB / 3}).ok());
  zone.run_for(seconds(60));
  ASSERT_EQ(get_status().current_standby_count(), 280);
  for (std::size_t server = 0; server < 15; server += 3) zone.set_server_up(server, false);
  zone.run_for(seconds(90));
  EXPECT_EQ(zone.get_degraded_count(), 0);
}

TEST_F(StreamingStandbyTest, StandbyThatItsSourceCannotReachIsNotForecastAndIsReplaced) {
  auto& zone = create_zone();
  create_half_written_volumes(1, 16 * kGiB);
  const PairId id(1);
  const pb::RecoveryStatus initial = get_status(id);
  const auto holder = std::ranges::find_if(
      zone.get_servers(), [&](const auto& server) { return server.candidates.contains(id); });
  zone.set_link_up(holder - zone.get_servers().begin(), false);
  zone.run_for(seconds(50));
  EXPECT_EQ(get_status(id).standby_server(), initial.standby_server());
  EXPECT_GT(get_status(id).expected_stall_seconds(), initial.expected_stall_seconds() + 5);
  zone.run_for(seconds(70));
  EXPECT_NE(get_status(id).standby_server(), initial.standby_server());
  EXPECT_EQ(get_status(id).standby_state(), "current");
}

TEST_F(StreamingStandbyTest, StandbysOfVolumesThatHaveJustBegunToFillSpreadByTheirSizes) {
  options_.server_count = 9;
  options_.domain_count = 3;
  options_.server_capacity = 25 * kGiB;
  auto& zone = create_zone();
  for (int index = 0; index < 103; ++index)
    ASSERT_TRUE(zone.create_volume({.size_bytes = kGiB, .stored_bytes = kMiB}).ok());
  zone.run_for(seconds(30));
  ASSERT_EQ(get_status().current_standby_count(), 103);
  // The mean is 34.3.
  for (const FluidZone::Server& server : zone.get_servers())
    EXPECT_LE(server.pair_ids.size() + server.candidates.size(), 36);
}

TEST_F(StreamingStandbyTest, StandInStartsNoStandbyAndNoMove) {
  options_.policy.is_stand_in = true;
  create_zone();
  create_half_written_volumes(40, kGiB);
  zone_->set_server_slow(0, true);
  zone_->run_for(seconds(10));
  EXPECT_EQ(zone_->get_scheduler().get_queue().get_size(), 0);
}

TEST_F(StreamingStandbyTest, StormEvictsNoStandbyOfAnUntouchedVolume) {
  constexpr std::size_t kFailedCount = 9;
  options_.server_count = 30;
  options_.server_capacity = 40 * kGiB;
  auto& zone = create_zone();
  std::vector<PairId> ids(540);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    ids[index] = zone.create_volume({.size_bytes = kGiB,
                                     .writes_per_second = 1,
                                     .stored_bytes = (6 + index % 11) * kGiB / 16})
                     .value();
  }
  zone.set_copies_instant(true);
  zone.run_for(seconds(60));
  zone.set_copies_instant(false);
  std::erase_if(ids, [&](PairId id) {
    const std::vector<std::size_t> holders = list_holders(id);
    return holders.empty() ||
           std::min({get_primary(id), get_mirror(id), holders[0]}) < kFailedCount;
  });
  ASSERT_GT(ids.size(), 100);
  for (std::size_t server = 0; server < kFailedCount; ++server) zone.set_server_up(server, false);
  zone.run_for(seconds(40));
  EXPECT_EQ(std::ranges::count_if(ids, [&](PairId id) { return list_holders(id).empty(); }), 0);
}

TEST_F(StreamingStandbyTest, ReservedStandbyIsThinInAThinZone) {
  options_.settings.overcommit_ratio = 4;
  auto& zone = create_zone();
  zone.run_for(seconds(2));
  const PairId id = create_volume(8 * kGiB, pb::PlacementRules::RESERVED).value();
  const auto& copies = zone.get_servers()[get_primary(id)].copies;
  ASSERT_TRUE(zone.run_until([&] { return copies.contains(id); }, seconds(10)));
  EXPECT_TRUE(copies.at(id).may_overcommit);
}

TEST_F(StreamingStandbyTest, FullyProvisionedDiskGetsNoStandby) {
  options_.server_capacity = 10 * kGiB;
  auto& zone = create_zone();
  create_half_written_volumes(55, kGiB);
  std::size_t full_count = 0;
  for (const FluidZone::Server& server : zone.get_servers()) {
    if (server.pair_ids.size() < 10) continue;
    ++full_count;
    EXPECT_THAT(server.candidates, testing::IsEmpty());
  }
  EXPECT_GT(full_count, 0);
  EXPECT_EQ(get_status().current_standby_count(), 55);
}

TEST_F(StandbyPlannerTest, ReservedStandbyNeedsAThirdRack) {
  options_.servers_per_rack = 6;
  create_zone();
  EXPECT_THAT(get_message(create_volume(kGiB, pb::PlacementRules::RESERVED).status()),
              testing::HasSubstr("third rack"));
}

TEST_F(StandbyPlannerTest, UsedStandbyIsReplacedWithTheNextInventories) {
  for (const auto standby : {pb::PlacementRules::AUTO, pb::PlacementRules::RESERVED}) {
    auto& zone = create_zone();
    const PairId id = create_volume(8 * kGiB, standby).value();
    for (int failure = 0; failure < 4; ++failure) {
      zone.run_for(seconds(41));
      zone.set_server_up(zone.get_volume(id).members.at(failure % 2), false);
      ASSERT_TRUE(wait_until_healthy(milliseconds(1100)));
      EXPECT_TRUE(zone.run_until([&] { return !list_holders(id).empty(); }, milliseconds(1600)));
    }
  }
}

TEST_F(StandbyPlannerTest, StandbyOutlastsARestartOfItsServerAndMovesAfterALongOutage) {
  auto& zone = create_zone();
  const PairId id = create_volume(8 * kGiB, pb::PlacementRules::RESERVED).value();
  zone.run_for(seconds(60));
  const std::size_t holder = list_holders(id).at(0);
  const double copied_bytes = get_copied_bytes();
  zone.set_server_up(holder, false);
  zone.run_for(seconds(20));
  zone.set_server_up(holder, true);
  zone.run_for(seconds(20));
  EXPECT_THAT(list_holders(id), testing::ElementsAre(holder));
  EXPECT_LT(get_copied_bytes() - copied_bytes, kGiB);

  zone.set_server_up(holder, false);
  zone.run_for(seconds(90));
  zone.set_server_up(holder, true);
  zone.run_for(seconds(20));
  EXPECT_THAT(list_holders(id), testing::ElementsAre(testing::Ne(holder)));
}

TEST_F(StandbyPlannerTest, StandbysUseUnwrittenSpaceAndLeaveWhenItIsWritten) {
  auto& zone = create_zone();
  std::vector<PairId> ids(80);
  for (PairId& id : ids) {
    id = zone.create_volume(
                 {.size_bytes = 4 * kGiB, .writes_per_second = 1, .stored_bytes = 3 * kGiB})
             .value();
  }
  zone.run_for(seconds(600));
  // 128 GiB is not provisioned, and 288 GiB is not written.
  EXPECT_GT(get_status().standby_count(), 70);
  for (const PairId id : ids) zone.set_stored_bytes(id, 4 * kGiB);
  zone.run_for(seconds(60));
  for (const FluidZone::Server& server : zone.get_servers()) {
    EXPECT_LE((server.pair_ids.size() + server.candidates.size()) * 4 * kGiB, 64 * kGiB);
  }
  EXPECT_GT(get_status().standby_count(), 15);
}

}  // namespace
}  // namespace bulkhead::placement
