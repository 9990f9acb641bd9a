#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::milliseconds;
using std::chrono::seconds;

class RecoveryTest : public ZoneFixture {
 protected:
  // 30% of the servers fail under thousands of writers, whose copies take half a minute.
  void start_storm(void (FluidZone::*set_up)(std::size_t, bool) = &FluidZone::set_server_up) {
    options_.server_count = 100;
    options_.server_bandwidth = 10 * kMiB;
    create_zone();
    create_volumes(8000, 2 * kMiB, kBusyRate);
    for (std::size_t server = 0; server < 30; ++server) (*zone_.*set_up)(server, false);
    zone_->run_for(seconds(4));
  }
  [[nodiscard]] double get_budget() const {
    return static_cast<double>(zone_->get_scheduler().get_budget());
  }
  [[nodiscard]] double get_peak_budget_use(Time start = {}) const {
    return (zone_->get_meter().get_peak_bytes_per_second(start) +
            static_cast<double>(zone_->get_scheduler().get_rejoin_share())) /
           get_budget();
  }
  void replace_leader_repeatedly() {
    for (int i = 0; i < 4; ++i) {
      zone_->replace_leader();
      zone_->run_for(milliseconds(2300));
    }
  }
};

TEST_F(RecoveryTest, WaitingWriterIsCopiedAtOnceAtNearlyTheLinkRate) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kGiB, kBusyRate);
  zone.set_server_up(get_primary(id), false);
  zone.run_for(FluidZone::kDetectionTime + milliseconds(2));
  const pb::RecoveryEntry entry = get_status(id).entries(0);
  EXPECT_EQ(entry.bytes_per_second(), options_.server_bandwidth * 95 / 100);
  EXPECT_NEAR(entry.estimated_seconds(), 0.90, 0.01);
  EXPECT_TRUE(wait_until_healthy(milliseconds(980)));
}

TEST_F(RecoveryTest, NodesOfOneServerShareItsWholeLink) {
  options_.server_count = 96;
  options_.nodes_per_server = options_.servers_per_rack = 8;
  options_.server_bandwidth = kGiB / 8;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kGiB, kBusyRate);
  zone.set_server_up(get_mirror(id), false);
  EXPECT_TRUE(wait_until_healthy(FluidZone::kDetectionTime + milliseconds(1170)));

  options_.server_count = 16;
  options_.settings.budget.value = 1;
  create_zone();
  create_volumes(16, kGiB, kBusyRate);
  for (int node = 0; node < 8; ++node) zone.add_server();
  for (std::size_t node = 0; node < 8; ++node) zone.set_server_up(node, false);
  EXPECT_TRUE(wait_until_healthy(seconds(25)));
  EXPECT_LE(zone.get_meter().get_peak_bytes_per_second(), 0.951 * kGiB);
}

TEST_F(RecoveryTest, FormerMemberWithTheSmallestDeltaIsTheTarget) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 8 * kGiB, 10);
  std::size_t former_member = 0;
  for (int round = 0; round < 2; ++round) {
    const std::size_t earlier_member = std::exchange(former_member, get_mirror(id));
    zone.set_server_up(former_member, false);
    zone.run_for(seconds(30));
    if (round == 1) zone.set_server_up(earlier_member, true);
  }
  zone.set_server_up(former_member, true);
  zone.run_for(seconds(5));
  const double copied_bytes = get_copied_bytes();
  zone.set_server_up(get_mirror(id), false);
  EXPECT_TRUE(wait_until_healthy(FluidZone::kDetectionTime + milliseconds(100)));
  EXPECT_EQ(get_mirror(id), former_member);
  EXPECT_LT(get_copied_bytes() - copied_bytes, 32 * kMiB);
}

TEST_F(RecoveryTest, IdleVolumeWaitsOutTheHoldDown) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB);
  zone.set_server_up(get_mirror(id), false);
  zone.run_for(options_.policy.isolated_hold_down - milliseconds(100));
  EXPECT_EQ(get_wait_reason(id), "hold_down");
  EXPECT_EQ(get_copied_bytes(), 0);
  EXPECT_TRUE(wait_until_healthy(milliseconds(200)));
}

TEST_F(RecoveryTest, CorrelatedFailureThatHealsCopiesNoIdleVolume) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(200, kMiB);
  for (std::size_t server = 0; server < 4; ++server) zone.set_link_up(server, false);
  zone.run_for(seconds(30));
  EXPECT_TRUE(get_status().is_failure_correlated());
  for (std::size_t server = 0; server < 4; ++server) zone.set_link_up(server, true);
  zone.run_for(seconds(1));
  EXPECT_EQ(get_status().queued_count(), 0);
  EXPECT_EQ(get_copied_bytes(), 0);
}

TEST_F(RecoveryTest, PrioritizedVolumeSkipsTheHoldDown) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB);
  zone.set_server_up(get_mirror(id), false);
  zone.run_for(seconds(2));
  options_.settings.prioritized_volume_ids = {id};
  apply_settings();
  EXPECT_TRUE(wait_until_healthy(milliseconds(100)));
}

TEST_F(RecoveryTest, CutOffServerIsReplacedAndNeverTheSource) {
  auto& zone = create_zone();
  create_volumes(100, 16 * kMiB, kBusyRate);
  zone.set_link_up(0, false);
  EXPECT_TRUE(wait_until_healthy(milliseconds(1400)));
  EXPECT_TRUE(zone.get_servers()[0].pair_ids.empty());
}

TEST_F(RecoveryTest, ZeroBudgetAndPauseStopAllCopyingWithoutLosingProgress) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 2 * kGiB, kBusyRate);
  zone.set_server_up(get_mirror(id), false);
  zone.run_for(seconds(2));
  options_.settings.budget = {.is_fraction = false, .value = 0};
  apply_settings();
  zone.run_for(milliseconds(5));
  const double copied_bytes = get_copied_bytes();
  zone.run_for(seconds(30));
  EXPECT_EQ(get_wait_reason(id), "zero_budget");
  EXPECT_EQ(get_status().budget_bytes_per_second(), 0);
  EXPECT_GT(get_status().rejoin_bytes_per_second(), 0);

  options_.settings = {.is_paused = true};
  apply_settings();
  zone.run_for(seconds(30));
  EXPECT_EQ(get_wait_reason(id), "paused");
  EXPECT_EQ(get_copied_bytes(), copied_bytes);

  options_.settings = {};
  apply_settings();
  EXPECT_TRUE(wait_until_healthy(seconds(5)));
  EXPECT_NEAR(get_copied_bytes() * FluidZone::kWireEfficiency / kGiB, 2, 0.01);
}

TEST_F(RecoveryTest, SmallVolumeOfOneSourceDoesNotWaitForLargeOne) {
  options_.server_count = 2;
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  const PairId large_id = create_volumes(1, 20 * kGiB, kBusyRate);
  const PairId small_id = create_volumes(1, 256 * kMiB, kBusyRate);
  zone.add_server();
  zone.run_for(seconds(1));
  zone.set_server_up(0, false);
  EXPECT_TRUE(zone.run_until([&] { return zone.get_volume(small_id).cutover_count == 1; },
                             milliseconds(1500)));
  EXPECT_TRUE(zone.get_volume(large_id).degraded_at);
}

TEST_F(RecoveryTest, HundredsOfTinyCopiesPerSourceTakeUnderOneSecond) {
  options_.server_count = 4;
  auto& zone = create_zone();
  create_volumes(1000, 256 * kKiB, kBusyRate);
  zone.set_server_up(0, false);
  EXPECT_TRUE(wait_until_healthy(FluidZone::kDetectionTime + seconds(1)));
}

TEST_F(RecoveryTest, QueueWaitsWithReasonAndDrainsWhenSpaceAppears) {
  options_.server_count = 3;
  auto& zone = create_zone();
  create_volumes(90, kGiB, kBusyRate);
  zone.set_server_up(0, false);
  zone.run_for(seconds(30));
  const pb::RecoveryStatus status = get_status();
  EXPECT_GT(status.queued_count(), 40);
  EXPECT_EQ(status.queued_count_by_reason().at("no_space"), status.queued_count());
  zone.add_server();
  EXPECT_TRUE(wait_until_healthy(seconds(150)));
}

TEST_F(RecoveryTest, IdleVolumesLeaveSpaceForWriters) {
  options_.server_count = 3;
  auto& zone = create_zone();
  create_volumes(360, 256 * kMiB);
  zone.set_server_up(0, false);
  zone.run_for(seconds(60));
  const pb::RecoveryStatus status = get_status();
  EXPECT_EQ(status.queued_count_by_reason().at("space_reserved"), status.queued_count());
  EXPECT_NEAR(static_cast<double>(status.provisioned_bytes()) /
                  static_cast<double>(status.capacity_bytes()),
              1 - options_.policy.writer_reserve, 0.003);
}

TEST_F(RecoveryTest, StormOfSmallCopiesUsesNinetyPercentOfTheBudgetAndNoMore) {
  start_storm();
  const double copied_bytes = get_copied_bytes();
  zone_->run_for(seconds(15));
  ASSERT_GT(get_status().queued_count_by_reason().at("budget"), 0);
  EXPECT_GE((get_copied_bytes() - copied_bytes) / 15 / get_budget(), 0.9);
  EXPECT_LE(get_peak_budget_use(), 1);
}

// Each copy ends before it could report a usable rate.
TEST_F(RecoveryTest, ShortCopiesOnServersBelowTheirBandwidthStillUseTheBudget) {
  options_.hardware_rate = 5 * kMiB;
  options_.copy_setup_time = milliseconds(100);
  start_storm();
  zone_->run_for(seconds(4));
  const double copied_bytes = get_copied_bytes();
  zone_->run_for(seconds(10));
  ASSERT_GT(get_status().waiting_writer_count(), 500);
  EXPECT_GE((get_copied_bytes() - copied_bytes) / 10 / get_budget(), 0.88);
  EXPECT_LE(get_peak_budget_use(), 1);
}

TEST_F(RecoveryTest, SlowCopyLeavesItsUnusedRateToAnotherWriter) {
  options_.settings.budget = {false, 100 * kMiB};
  options_.settings.is_standby_enabled = false;
  create_zone();
  const PairId slow_id = create_volumes(1, kGiB, kBusyRate);
  const PairId other_id = create_volumes(1, 2 * kGiB, kBusyRate);
  const std::size_t slow_source = get_primary(slow_id);
  ASSERT_EQ(
      std::set({slow_source, get_mirror(slow_id), get_primary(other_id), get_mirror(other_id)})
          .size(),
      4);
  zone_->set_hardware_rate(slow_source, kMiB);
  zone_->set_server_up(get_mirror(slow_id), false);
  zone_->set_server_up(get_mirror(other_id), false);
  zone_->run_for(seconds(8));
  const double copied_bytes = get_copied_bytes();
  zone_->run_for(seconds(10));
  EXPECT_GE((get_copied_bytes() - copied_bytes) / 10 / get_budget(), 0.9);
  EXPECT_TRUE(
      zone_->run_until([&] { return !zone_->get_volume(other_id).degraded_at; }, seconds(12)));
  EXPECT_LE(get_peak_budget_use(), 1);

  // Alone, it may again use whatever it can.
  zone_->set_hardware_rate(slow_source, kGiB);
  EXPECT_TRUE(wait_until_healthy(seconds(14)));
}

TEST_F(RecoveryTest, VolumesWithBothMembersCutOffDoNotHoldTheBudget) {
  start_storm(&FluidZone::set_link_up);
  const double copied_bytes = get_copied_bytes();
  zone_->run_for(seconds(15));
  EXPECT_GE((get_copied_bytes() - copied_bytes) / 15 / get_budget(), 0.9);
}

TEST_F(RecoveryTest, LoweredBudgetHoldsWithinMilliseconds) {
  start_storm();
  options_.settings.budget.value = 0.05;
  apply_settings();
  const Time lowered_at = zone_->get_time();
  zone_->run_for(seconds(5));
  EXPECT_LE(get_peak_budget_use(lowered_at + milliseconds(30)), 1);
}

TEST_F(RecoveryTest, BudgetHoldsAcrossLeaderChanges) {
  start_storm();
  const double copied_bytes = get_copied_bytes();
  replace_leader_repeatedly();
  EXPECT_LE(get_peak_budget_use(), 1);
  EXPECT_GT(get_copied_bytes() - copied_bytes, 2 * get_budget());
}

TEST_F(RecoveryTest, NaivePolicyExceedsTheBudget) {
  set_injected_bugs("naive_recovery");
  start_storm();
  EXPECT_GT(get_peak_budget_use(), 2);
}

TEST_F(RecoveryTest, IdlePairWithBothMembersUpIsCopiedOnlyAfterTheLongHoldDown) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB);
  zone.set_link_up(get_mirror(id), false);
  zone.run_for(options_.policy.long_hold_down - seconds(1));
  EXPECT_EQ(get_wait_reason(id), "hold_down");
  EXPECT_EQ(get_copied_bytes(), 0);
  EXPECT_TRUE(wait_until_healthy(seconds(10)));
}

TEST_F(RecoveryTest, LongHoldDownEndsWhenThePeerGoesDown) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB);
  zone.set_link_up(get_mirror(id), false);
  zone.run_for(seconds(30));
  zone.set_server_up(get_mirror(id), false);
  EXPECT_TRUE(wait_until_healthy(seconds(2)));
}

TEST_F(RecoveryTest, WriterIsCopiedOnlyOnceItsRelayHasHadItsTime) {
  options_.settings.is_standby_enabled = false;
  options_.is_relay_possible = true;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB, kBusyRate);
  create_volumes(100, kMiB);
  zone.set_link_up(get_mirror(id), false);
  zone.run_for(options_.policy.reconnect_timeout - milliseconds(100));
  EXPECT_EQ(get_copied_bytes(), 0);
  zone.run_for(milliseconds(200));
  EXPECT_EQ(zone.get_volume(id).cutover_count, 1);
}

TEST_F(RecoveryTest, WriterDoesNotWaitForRelayToSilentPeer) {
  options_.is_relay_possible = true;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB, kBusyRate);
  zone.set_server_up(get_mirror(id), false);
  EXPECT_TRUE(wait_until_healthy(FluidZone::kDetectionTime + milliseconds(50)));
}

TEST_F(RecoveryTest, IdleVolumesDoNotStarveBehindALargeCopy) {
  for (const double budget : {0.01, 1.0}) {
    options_.server_count = 2;
    options_.settings = {.budget = {.value = budget}, .is_standby_enabled = false};
    auto& zone = create_zone();
    create_volumes(1, 20 * kGiB, kBusyRate);
    create_volumes(6, 256 * kKiB);
    zone.add_server();
    zone.run_for(seconds(1));
    zone.set_server_up(0, false);
    zone.run_for(options_.policy.isolated_hold_down + seconds(1));
    EXPECT_EQ(zone.get_degraded_count(), 1) << budget;
  }
}

TEST_F(RecoveryTest, WriterKeepsNinetyPercentOfTheBudgetBesideIdleVolumes) {
  options_.settings = {.budget = {.value = 0.02}, .is_standby_enabled = false};
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 20 * kGiB, kBusyRate);
  create_volumes(100, kGiB);
  zone.set_server_up(get_mirror(id), false);
  zone.run_for(seconds(3));
  const auto whole_rate = static_cast<double>(get_status(id).entries(0).bytes_per_second());
  zone.run_for(seconds(3));
  EXPECT_NEAR(static_cast<double>(get_status(id).entries(0).bytes_per_second()) / whole_rate, 0.9,
              0.01);
}

// Every pair loses its link, and no copy can connect.
TEST_F(RecoveryTest, WorkDuringALinkCutDoesNotGrowWithTheNumberOfVolumes) {
  constexpr int kVolumeCount = 20'000;
  options_.server_count = 40;
  auto& zone = create_zone();
  create_volumes(kVolumeCount / 2, kMiB);
  create_volumes(kVolumeCount / 2, kMiB, kBusyRate);
  for (std::size_t server = 0; server < 40; ++server) zone.set_link_up(server, false);
  zone.run_for(seconds(10));
  const Scheduler& scheduler = zone.get_scheduler();
  const std::uint64_t update_count = scheduler.get_queue().get_update_count();
  zone.run_for(seconds(20));
  EXPECT_GE(get_status().queued_count_by_reason().at("unreachable"), kVolumeCount / 2 - 40);
  // A few for each server's probe of each second.
  EXPECT_LT(scheduler.get_queue().get_update_count() - update_count, 20 * 40 * 5);
  EXPECT_LT(scheduler.get_planner().get_pass_cost(), 40 * 40);
}

// The budget and the links would allow all copies at once, and the controller is slower still.
TEST_F(RecoveryTest, CopyCountBoundsEachPassAndTheCutoversInFlight) {
  constexpr std::size_t kCopyLimit = 50;
  options_.server_count = 30;
  options_.commits_per_second = 500;
  options_.policy.copies_per_class = kCopyLimit;
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(6000, 256 * kKiB, kBusyRate);
  for (std::size_t server = 0; server < 3; ++server) zone.set_server_up(server, false);
  zone.run_for(seconds(2));
  EXPECT_GT(get_status().queued_count_by_reason().at("copy_count"), 500);
  std::size_t max_copy_count = 0;
  std::size_t max_cost = 0;
  const auto are_copies_finished = [&] {
    std::size_t copy_count = 0;
    for (const FluidZone::Server& server : zone.get_servers()) copy_count += server.copies.size();
    max_copy_count = std::max(max_copy_count, copy_count);
    max_cost = std::max(max_cost, zone.get_scheduler().get_planner().get_pass_cost());
    return zone.get_scheduler().get_queue().get_demand().degraded_count == 0;
  };
  EXPECT_TRUE(zone.run_until(are_copies_finished, seconds(10)));
  EXPECT_LE(max_copy_count, 3 * kCopyLimit);
  EXPECT_LE(max_cost, 10 * kCopyLimit);
}

TEST_F(RecoveryTest, VolumeThatLeavesCrashedServersBehindIsCopiedSlowly) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kMiB, kBusyRate);
  const std::size_t first_server = get_mirror(id);
  for (int i = 0; i < 5; ++i) {
    zone.set_server_up(get_mirror(id), false);
    zone.run_for(seconds(3));
  }
  EXPECT_EQ(zone.get_volume(id).cutover_count, 4);
  EXPECT_EQ(get_wait_reason(id), "migration_limit");
  zone.set_server_up(first_server, true);
  EXPECT_TRUE(wait_until_healthy(seconds(2)));
}

TEST_F(RecoveryTest, TargetThatReturnsWithMostOfTheVolumeFinishesTheCopy) {
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 32 * kGiB, 10);
  const std::size_t source = get_primary(id);
  zone.set_server_up(get_mirror(id), false);
  ASSERT_TRUE(zone.run_until([&] { return get_copied_bytes() > 28 * kGiB; }, seconds(600)));
  const std::size_t target = zone.get_servers()[source].copies.at(id).target;
  zone.set_server_up(target, false);
  zone.run_for(seconds(3));
  ASSERT_NE(zone.get_servers()[source].copies.at(id).target, target);
  zone.set_server_up(target, true);
  ASSERT_TRUE(wait_until_healthy(seconds(600)));
  EXPECT_EQ(get_mirror(id), target);
  EXPECT_LT(get_copied_bytes(), 42 * kGiB);
}

// Without a grant a copy sends no report, so no later event would correct its rank.
TEST_F(RecoveryTest, CopyThatChangesItsTargetRanksByItsNewRemainingBytes) {
  options_.settings.is_standby_enabled = false;
  options_.server_count = 4;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, 32 * kGiB, 10);
  const std::size_t source = get_primary(id);
  zone.set_server_up(get_mirror(id), false);
  ASSERT_TRUE(zone.run_until([&] { return get_copied_bytes() > 28 * kGiB; }, seconds(600)));
  const std::size_t target = zone.get_servers()[source].copies.at(id).target;
  zone.set_server_up(target, false);
  zone.run_for(seconds(3));
  const Task& task = *zone.get_scheduler().get_queue().find_task(id);
  const double whole_copy_rank = task.links.rank.value();
  zone.set_server_up(target, true);
  const Time deadline = zone.get_time() + seconds(10);
  while (!task.is_assigned_to(zone.get_servers()[source].index, zone.get_servers()[target].index)) {
    ASSERT_LT(zone.get_time(), deadline);
    zone.run_for(std::chrono::microseconds(100));
  }
  // A rank is the binary logarithm of the remaining bytes.
  EXPECT_LT(task.links.rank.value(), whole_copy_rank - 1);
}

}  // namespace
}  // namespace bulkhead::placement
