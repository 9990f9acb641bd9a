#include "placement/scheduler.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "placement/stall_forecast.h"
#include "placement/status_reporter.h"

namespace bulkhead::placement {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Scripted reports, for what the fluid model leaves out. Node 0 reports a degraded volume whose
// peer is node 1, and node 2 is the only possible target.
class SchedulerTest : public testing::Test {
 protected:
  static constexpr PairId kVolumeId{7};
  static constexpr std::uint64_t kBandwidth = 100 * kMiB;

  void SetUp() override {
    for (NodeIndex index = 0; index < 3; ++index) {
      pb::NodeDescription& description = descriptions_.emplace_back();
      description.mutable_member()->set_node_id(index + 1);
      description.mutable_member()->set_server_name(fmt::format("server-{}", index));
      description.set_rack(fmt::format("rack-{}", index));
      description.set_capacity_bytes(kTiB);
      description.set_bandwidth_bytes_per_second(kBandwidth);
      scheduler_.add_node(description);
      reports_[index];
    }
    scheduler_.set_registered_nodes(descriptions_);
    run_for(seconds(2));
  }

  pb::ReplicaReport& degrade_volume(bool has_waiting_writer) {
    pb::ReplicaReport& replica = *reports_[0].add_degraded_replicas();
    replica.set_volume_id(kVolumeId);
    replica.set_epoch(1);
    replica.set_size_bytes(kGiB);
    replica.set_stored_bytes(kGiB);
    replica.set_peer_node_id(2);
    replica.set_has_waiting_writer(has_waiting_writer);
    return replica;
  }

  void stop_node(NodeIndex index) {
    reports_.erase(index);
    scheduler_.handle_disconnect(index, now_);
  }

  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += milliseconds(100)) {
      for (auto& [index, report] : reports_) scheduler_.handle_report(index, report, now_);
      scheduler_.advance(now_, receive_delay_);
    }
  }

  std::uint64_t get_granted_rate() {
    const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
    return grants.copies().empty() ? 0 : grants.copies(0).bytes_per_second();
  }

  static constexpr Time kStartTime{seconds(1000)};
  Time now_ = kStartTime;
  Duration receive_delay_{};
  Scheduler scheduler_{Policy(), 1, now_};
  std::vector<pb::NodeDescription> descriptions_;
  std::map<NodeIndex, pb::NodeReport> reports_;
};

// Node 1 exceeds its capacity by 20 GiB, with two volumes of 4 GiB whose snapshots pin 12 GiB each.
class UnloadingTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    for (auto& [index, report] : reports_) {
      report.set_thin_room_bytes(kTiB / 2);
      report.mutable_inventory();
    }
    reports_[1].set_provisioned_bytes(kTiB + 20 * kGiB);
    for (const NodeIndex index : {0, 1}) {
      for (const std::uint64_t id : {8, 9}) {
        pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->add_replicas();
        replica.set_volume_id(id);
        replica.set_size_bytes(4 * kGiB);
        replica.set_pinned_bytes(12 * kGiB);
        replica.set_peer_node_id(2 - index);
      }
    }
  }

  [[nodiscard]] int count_assigned_moves() const {
    int count = 0;
    for (const std::uint64_t id : {8, 9}) {
      const Task* task = scheduler_.get_queue().find_task(PairId(id));
      count += task != nullptr && task->assignment && !task->is_standby() ? 1 : 0;
    }
    return count;
  }
};

TEST_F(UnloadingTest, MovesReserveTheSpaceOfTheirSnapshots) {
  reports_[2].set_provisioned_bytes(kTiB - 20 * kGiB);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 1);
  EXPECT_EQ(scheduler_.get_zone().get_node(2).space.get_free_bytes(), 4 * kGiB);
}

TEST_F(UnloadingTest, MoveEntersThePeersDomainOnlyIfTheDiskIsAboutToFillUp) {
  for (NodeIndex index = 0; index < 3; ++index) {
    descriptions_[index].set_domain(index == 1 ? "room-1" : "room-2");
    scheduler_.add_node(descriptions_[index]);
  }
  scheduler_.set_registered_nodes(descriptions_);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 0);
  reports_[1].set_thin_room_bytes(kTiB / 25);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 2);
}

TEST_F(UnloadingTest, MoveExceedsItsTargetsLimitOnlyOffAFullDiskAndLeavesASafeRoom) {
  for (const NodeIndex index : {0, 1}) {
    for (pb::ReplicaReport& replica : *reports_[index].mutable_inventory()->mutable_replicas()) {
      replica.set_stored_bytes(4 * kGiB);
      replica.clear_pinned_bytes();
    }
  }
  reports_[2].set_provisioned_bytes(kTiB + kGiB);
  reports_[1].set_thin_room_bytes(kTiB / 100 * 6);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 0);
  reports_[1].set_thin_room_bytes(kTiB / 100 * 4);
  reports_[2].set_thin_room_bytes(kTiB / 10 + 3 * kGiB);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 0);
  reports_[2].set_thin_room_bytes(kTiB / 10 + 5 * kGiB);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 1);
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_TRUE(grants.copies(0).may_overcommit());
}

// Node 1 has deleted its partial snapshots, and so pins nothing.
class BlockedFetchTest : public UnloadingTest {
 protected:
  void SetUp() override {
    UnloadingTest::SetUp();
    reports_[1].set_provisioned_bytes(kTiB);
    reports_[1].set_is_snapshot_space_low(true);
    for (pb::ReplicaReport& replica : *reports_[1].mutable_inventory()->mutable_replicas())
      replica.clear_pinned_bytes();
  }

  int count_moves_with_free_bytes(std::uint64_t free_bytes) {
    reports_[2].set_provisioned_bytes(kTiB - free_bytes);
    run_for(seconds(5));
    return count_assigned_moves();
  }
};

TEST_F(BlockedFetchTest, MemberThatCannotFetchASnapshotMovesToAServerWithRoomForIt) {
  reports_[1].add_blocked_fetch_ids(9);
  // The move would leave less than the 2% below which the target's writes wait.
  EXPECT_EQ(count_moves_with_free_bytes(36 * kGiB), 0);
  EXPECT_EQ(count_moves_with_free_bytes(37 * kGiB), 1);
  EXPECT_NE(scheduler_.get_queue().find_task(PairId(9)), nullptr);
}

TEST_F(BlockedFetchTest, OtherMemberMovesOnlyToAServerThatDoesNotBecomeLow) {
  EXPECT_EQ(count_moves_with_free_bytes(50 * kGiB), 0);
  EXPECT_EQ(count_moves_with_free_bytes(70 * kGiB), 1);
}

TEST_F(UnloadingTest, MoveLeavesTheSpaceThatARefusedRevertNeeds) {
  reports_[2].set_provisioned_bytes(kTiB - 20 * kGiB);
  reports_[2].set_awaited_revert_bytes(5 * kGiB);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 0);
  reports_[2].set_awaited_revert_bytes(4 * kGiB);
  run_for(seconds(15));
  EXPECT_EQ(count_assigned_moves(), 1);
}

TEST_F(UnloadingTest, MoveIgnoresARevertThatDoesNotFitAnyway) {
  reports_[2].set_provisioned_bytes(kTiB - 20 * kGiB);
  reports_[2].set_awaited_revert_bytes(21 * kGiB);
  run_for(seconds(5));
  EXPECT_EQ(count_assigned_moves(), 1);
}

TEST_F(SchedulerTest, RoomIsNotMadeWithAVolumeWhoseSnapshotsFitNowhere) {
  pb::NodeDescription& description = descriptions_.emplace_back(descriptions_[2]);
  description.mutable_member()->set_node_id(4);
  description.mutable_member()->set_server_name("server-3");
  description.set_rack("rack-3");
  scheduler_.add_node(description);
  scheduler_.set_registered_nodes(descriptions_);
  for (const NodeIndex index : {0, 2, 3}) {
    reports_[index].set_provisioned_bytes(kTiB - 6 * kGiB);
    reports_[index].mutable_inventory();
  }
  constexpr std::uint64_t kTrimmedId = 8;
  constexpr std::uint64_t kWrittenId = 9;
  for (const NodeIndex index : {0, 2}) {
    for (const std::uint64_t id : {kTrimmedId, kWrittenId}) {
      pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->add_replicas();
      replica.set_volume_id(id);
      replica.set_size_bytes(4 * kGiB);
      id == kTrimmedId ? replica.set_pinned_bytes(12 * kGiB) : replica.set_stored_bytes(4 * kGiB);
      replica.set_peer_node_id(3 - index);
    }
  }
  stop_node(1);
  degrade_volume(/*has_waiting_writer=*/true).set_size_bytes(8 * kGiB);
  run_for(seconds(5));
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_EQ(grants.copies(0).volume_id(), kWrittenId);
}

TEST_F(SchedulerTest, FullTargetThatKeepsBlocksGivesTheReasonKeptCopy) {
  pb::KeptCopyReport& kept_copy = *reports_[2].mutable_inventory()->add_kept_copies();
  kept_copy.set_volume_id(kVolumeId);
  kept_copy.set_size_bytes(kGiB);
  kept_copy.set_content(pb::KeptCopyReport::BLOCKS);
  stop_node(1);
  degrade_volume(/*has_waiting_writer=*/true);
  run_for(seconds(5));
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  reports_[0].set_applied_grants_number(grants.number());
  pb::CopyReport& copy = *reports_[0].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(3);
  copy.set_state(pb::CopyReport::TARGET_FULL);
  run_for(milliseconds(200));
  pb::GetRecoveryStatus request;
  request.set_entry_limit(1);
  const pb::RecoveryStatus status = StatusReporter(scheduler_).get_status(request, now_);
  ASSERT_EQ(status.entries_size(), 1);
  EXPECT_EQ(status.entries(0).reason(), "kept_copy");
}

TEST_F(SchedulerTest, FullyProvisionedHolderOfLaterWritesIsATargetOnlyForAWaitingWriter) {
  pb::KeptCopyReport& kept_copy = *reports_[2].mutable_inventory()->add_kept_copies();
  kept_copy.set_volume_id(kVolumeId);
  kept_copy.set_size_bytes(kGiB);
  kept_copy.set_stored_bytes(kGiB);
  kept_copy.set_content(pb::KeptCopyReport::WRITES);
  reports_[2].set_provisioned_bytes(kTiB);
  reports_[2].set_thin_room_bytes(2 * kGiB);
  stop_node(1);
  pb::ReplicaReport& replica = degrade_volume(/*has_waiting_writer=*/false);
  run_for(seconds(10));
  ASSERT_EQ(get_granted_rate(), 0);
  replica.set_has_waiting_writer(true);
  reports_[2].set_thin_room_bytes(kGiB / 2);
  run_for(seconds(5));
  ASSERT_EQ(get_granted_rate(), 0);
  reports_[2].set_thin_room_bytes(2 * kGiB);
  run_for(seconds(5));
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_TRUE(grants.copies(0).may_overcommit());
}

TEST_F(SchedulerTest, StandbysDoNotUseWhatAnotherShardsMembersHaveReserved) {
  descriptions_[2].add_pool_node_ids(3);
  descriptions_[2].add_pool_node_ids(4);
  descriptions_.push_back(descriptions_[2]);
  descriptions_[3].mutable_member()->set_node_id(4);
  for (const NodeIndex index : {2, 3}) {
    scheduler_.add_node(descriptions_[index]);
    reports_[index].mutable_inventory();
    reports_[index].set_provisioned_bytes(kTiB - 8 * kGiB);
    reports_[index].set_unwritten_bytes(index == 2 ? 500 * kGiB : 0);
  }
  scheduler_.set_registered_nodes(descriptions_);
  constexpr std::uint64_t kVolumeCount = 6;
  for (const NodeIndex index : {0, 1}) {
    reports_[index].set_unwritten_bytes(0);
    for (std::uint64_t id = 1; id <= kVolumeCount; ++id) {
      pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->add_replicas();
      replica.set_volume_id(id);
      replica.set_size_bytes(10 * kGiB);
      replica.set_stored_bytes(10 * kGiB);
      replica.set_write_count(10);
      replica.set_is_primary(index == 0);
      replica.set_peer_node_id(2 - index);
    }
  }
  run_for(seconds(30));
  std::map<NodeIndex, std::uint64_t> counts;
  for (PairId id(1); id <= kVolumeCount; ++id) {
    const Task* task = scheduler_.get_queue().find_task(id);
    if (task != nullptr && task->is_standby()) ++counts[task->move->target.value_or(0)];
  }
  EXPECT_LE(counts[3], 1);
  EXPECT_EQ(counts[2] + counts[3], kVolumeCount);
}

TEST_F(SchedulerTest, PollsForPurgesListEveryPairWithoutSpaceAndWritersEachTime) {
  constexpr std::uint64_t kPairCount = 700;
  constexpr std::uint64_t kWriterId = 500;
  reports_[2].set_provisioned_bytes(kTiB);
  stop_node(1);
  for (std::uint64_t id = 1; id <= kPairCount; ++id)
    degrade_volume(/*has_waiting_writer=*/id == kWriterId).set_volume_id(id);
  run_for(seconds(6));
  pb::GetRecoveryStatus request;
  request.set_entry_limit(256);
  request.set_includes_free_space(true);
  StatusReporter reporter(scheduler_);
  std::map<std::uint64_t, int> listing_counts;
  for (int poll_index = 0; poll_index < 3; ++poll_index) {
    const pb::RecoveryStatus status = reporter.get_status(request, now_);
    for (const pb::RecoveryEntry& entry : status.entries()) ++listing_counts[entry.volume_id()];
    run_for(milliseconds(500));
  }
  EXPECT_EQ(listing_counts.size(), kPairCount);
  EXPECT_EQ(listing_counts[kWriterId], 3);
}

TEST_F(SchedulerTest, UndeliveredReportsAreNotSilence) {
  reports_.erase(2);
  receive_delay_ = seconds(3);
  run_for(seconds(3));
  EXPECT_TRUE(scheduler_.get_zone().get_node(2).is_reporting);
  receive_delay_ = {};
  run_for(milliseconds(100));
  EXPECT_FALSE(scheduler_.get_zone().get_node(2).is_reporting);
}

TEST_F(SchedulerTest, WriterWaitsTenSecondsForFirstRejoinWithReportingPeer) {
  degrade_volume(true).set_is_unpaired_since_start(true);
  run_for(seconds(9));
  EXPECT_EQ(get_granted_rate(), 0);
  run_for(seconds(2));
  EXPECT_GT(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, WriterWaitsFiveSecondsForFirstRejoinWithSilentPeer) {
  stop_node(1);
  degrade_volume(true).set_is_unpaired_since_start(true);
  run_for(seconds(4));
  EXPECT_EQ(get_granted_rate(), 0);
  run_for(seconds(2));
  EXPECT_GT(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, IdleVolumeStopsWaitingForPeerInMaintenanceOnceItIsReplaced) {
  scheduler_.set_settings({.server_modes = {{"server-1", pb::SetServerMode::MAINTENANCE}}}, now_);
  stop_node(1);
  degrade_volume(false);
  run_for(seconds(10));
  EXPECT_EQ(get_granted_rate(), 0);
  descriptions_.erase(descriptions_.begin() + 1);
  scheduler_.set_registered_nodes(descriptions_);
  run_for(seconds(1));
  EXPECT_GT(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, CopyResumesAsSoonAsItsFlappingLinkIsUp) {
  stop_node(1);
  degrade_volume(true);
  run_for(seconds(1));
  for (int outage_count = 0; outage_count < 10; ++outage_count) {
    ASSERT_GT(get_granted_rate(), 0) << "after " << outage_count << " outages";
    reports_[0].set_applied_grants_number(scheduler_.issue_grants(0, 1, now_).number());
    reports_[0].add_unreachable_node_ids(3);
    pb::CopyReport& copy = *reports_[0].add_copies();
    copy.set_volume_id(kVolumeId);
    copy.set_target_node_id(3);
    copy.set_state(pb::CopyReport::TARGET_UNREACHABLE);
    run_for(milliseconds(100));
    reports_[0].set_applied_grants_number(scheduler_.issue_grants(0, 1, now_).number());
    reports_[0].clear_copies();
    run_for(milliseconds(100));
    reports_[0].clear_unreachable_node_ids();
    run_for(milliseconds(400));
  }
}

TEST_F(SchedulerTest, ProbingCopyGetsFullRateOnceItsTargetAnswers) {
  // Most of the target's links have failed.
  reports_[2].add_unreachable_node_ids(2);
  reports_[0].add_unreachable_node_ids(3);
  reports_[1].add_unreachable_node_ids(3);
  degrade_volume(true);
  run_for(seconds(1));
  EXPECT_LT(get_granted_rate(), kBandwidth / 100);

  reports_[0].set_applied_grants_number(scheduler_.issue_grants(0, 1, now_).number());
  pb::CopyReport& copy = *reports_[0].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(3);
  copy.set_remaining_bytes(kGiB);
  copy.set_is_listed(true);
  run_for(milliseconds(100));
  EXPECT_EQ(get_granted_rate(),
            std::min(kBandwidth, get_rate_within(scheduler_.get_limits().zone_peak_rate)));
}

TEST_F(SchedulerTest, OmittedListKeepsTheTasksAlsoAfterADisconnection) {
  degrade_volume(true);
  run_for(milliseconds(100));
  EXPECT_TRUE(scheduler_.issue_grants(0, 1, now_).has_degraded_list());
  reports_[0].clear_degraded_replicas();
  reports_[0].set_is_degraded_list_omitted(true);
  run_for(seconds(1));
  EXPECT_GT(get_granted_rate(), 0);
  scheduler_.handle_disconnect(0, now_);
  run_for(seconds(1));
  EXPECT_GT(get_granted_rate(), 0);
  reports_[0].set_is_degraded_list_omitted(false);
  run_for(seconds(1));
  EXPECT_EQ(get_granted_rate(), 0);
}

TEST_F(SchedulerTest, RefusesResizeThatFitsOnlyWithoutTheUnreportedOne) {
  const auto grow_volume = [&](std::uint64_t size_bytes) {
    pb::ReserveGrowth request;
    request.set_volume_id(7);
    request.set_primary_node_id(1);
    request.set_mirror_node_id(2);
    request.set_added_bytes(600 * kGiB);
    request.set_size_bytes(size_bytes);
    return scheduler_.reserve_growth(request, now_).code();
  };
  EXPECT_EQ(grow_volume(601 * kGiB), StatusCode::kOk);
  EXPECT_EQ(grow_volume(601 * kGiB), StatusCode::kOk);
  EXPECT_EQ(grow_volume(1201 * kGiB), StatusCode::kResourceExhausted);
}

TEST_F(SchedulerTest, OldRecordDoesNotReplaceDescriptionOfNodeThatHasJustConnected) {
  stop_node(0);
  scheduler_.add_node(descriptions_[0]);
  descriptions_[0].clear_bandwidth_bytes_per_second();
  scheduler_.set_registered_nodes(descriptions_);
  degrade_volume(true);
  run_for(seconds(1));
  EXPECT_GT(get_granted_rate(), 0);
}

// The nodes apply and confirm their grants.
class BudgetTest : public SchedulerTest {
 protected:
  // Two thirds of what the three nodes' rejoin shares add up to.
  static constexpr std::uint64_t kBudget = kMiB;
  static constexpr std::uint64_t kWholeShare = kBandwidth / 200;

  struct PeakRates {
    std::uint64_t rejoin = 0;
    std::uint64_t copy = 0;
  };

  void set_budget(double budget, std::optional<Budget> copy_limit = {}) {
    scheduler_.set_settings({.budget = {false, budget}, .copy_limit = copy_limit}, now_);
  }

  PeakRates exchange_grants(std::uint64_t total_limit = kBudget) {
    PeakRates rates;
    for (int round = 0; round < 5; ++round) {
      run_for(milliseconds(100));
      rates = {};
      for (auto& [index, report] : reports_) {
        const pb::Grants grants = scheduler_.issue_grants(index, 1, now_);
        report.set_applied_grants_number(grants.number());
        report.set_standing_rejoin_rate(grants.standing_rejoin_rate());
        rates.rejoin += get_peak_rate(grants.standing_rejoin_rate() + grants.granted_rejoin_rate());
        report.clear_copies();
        for (const pb::CopyGrant& grant : grants.copies()) {
          rates.copy += get_peak_rate(grant.bytes_per_second());
          pb::CopyReport& copy = *report.add_copies();
          copy.set_volume_id(grant.volume_id());
          copy.set_target_node_id(grant.target().node_id());
          copy.set_remaining_bytes(kGiB);
        }
      }
      EXPECT_LE(rates.rejoin + rates.copy, total_limit);
    }
    return rates;
  }
};

TEST_F(BudgetTest, DefaultBudgetLeavesEveryNodeItsWholeShare) {
  EXPECT_EQ(exchange_grants(60 * kMiB).rejoin, 3 * get_peak_rate(kWholeShare));
}

TEST_F(BudgetTest, CopiesGetNinetyPercentOfBudgetBelowTheRejoinShares) {
  set_budget(kBudget);
  degrade_volume(true);
  exchange_grants();
  EXPECT_EQ(scheduler_.get_budget(), kBudget);
  EXPECT_GE(get_granted_rate(), 0.9 * kBudget);
}

TEST_F(BudgetTest, WaitingRejoinTakesBandwidthFromCopiesAndReturnsIt) {
  set_budget(kBudget);
  degrade_volume(true);
  const PeakRates idle_rates = exchange_grants();
  reports_[1].set_is_rejoin_waiting(true);
  EXPECT_GE(exchange_grants().rejoin, kWholeShare);
  for (auto& [index, report] : reports_) report.set_is_rejoin_waiting(true);
  const PeakRates busy_rates = exchange_grants();
  EXPECT_GE(busy_rates.rejoin, 0.7 * kBudget);
  EXPECT_GE(busy_rates.copy, 0.2 * kBudget);
  for (auto& [index, report] : reports_) report.set_is_rejoin_waiting(false);
  EXPECT_EQ(exchange_grants().copy, idle_rates.copy);
}

TEST_F(BudgetTest, RelaysComeBeforeCopiesAndShareWhatOneDoesNotNeed) {
  set_budget(kBudget);
  degrade_volume(true);
  const PeakRates idle_rates = exchange_grants();
  reports_[1].set_needed_relay_rate(kBudget / 10);
  EXPECT_GE(exchange_grants().rejoin, idle_rates.rejoin + kBudget / 10);
  reports_[0].set_needed_relay_rate(kBudget);
  const PeakRates busy_rates = exchange_grants();
  EXPECT_GE(busy_rates.rejoin, 0.7 * kBudget);
  EXPECT_LE(busy_rates.copy, 0.25 * kBudget);
  for (auto& [index, report] : reports_) report.set_needed_relay_rate(0);
  EXPECT_EQ(exchange_grants().copy, idle_rates.copy);
}

TEST_F(BudgetTest, StandingRateCountsUntilTheNodeConfirmsTheLowerOne) {
  set_budget(kBudget);
  degrade_volume(true);
  run_for(seconds(3));
  EXPECT_EQ(get_granted_rate(), 0);
}

TEST_F(BudgetTest, CopyLimitBoundsCopiesAlone) {
  set_budget(4 * kBudget, Budget{false, kBudget});
  degrade_volume(true);
  const PeakRates rates = exchange_grants(4 * kBudget);
  EXPECT_LE(rates.copy, kBudget);
  EXPECT_GE(rates.copy, 0.99 * kBudget);
  EXPECT_EQ(rates.rejoin, 3 * get_peak_rate(kWholeShare));
}

TEST_F(BudgetTest, ZeroBudgetStopsCopiesAndLeavesRejoinItsWholeShare) {
  set_budget(0);
  degrade_volume(true);
  const PeakRates rates = exchange_grants(2 * kBudget);
  EXPECT_EQ(rates.copy, 0);
  EXPECT_EQ(rates.rejoin, 3 * get_peak_rate(kWholeShare));
}

TEST_F(BudgetTest, BudgetTooSmallForStandingRatesIsStillABound) {
  set_budget(16 * kKiB);
  for (auto& [index, report] : reports_) report.set_is_rejoin_waiting(true);
  EXPECT_GT(exchange_grants(16 * kKiB).rejoin, 0);
}

// Node 0 is the source of 200 standbys, and its budget has the smallest grant for 30 of them.
class ManyStreamsTest : public SchedulerTest {
 protected:
  static constexpr int kStandbyCount = 200;

  void SetUp() override {
    SchedulerTest::SetUp();
    scheduler_.set_settings({.budget = {.is_fraction = false, .value = 4.0 * kMiB}}, now_);
    for (const NodeIndex index : {0, 1}) {
      for (int id = 1; id <= kStandbyCount; ++id) {
        pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->add_replicas();
        replica.set_volume_id(id);
        replica.set_size_bytes(kMiB);
        replica.set_stored_bytes(kMiB);
        replica.set_is_primary(index == 0);
        replica.set_peer_node_id(2 - index);
      }
    }
    run_streams(seconds(60));
  }

  // Each granted standby is current at once, except that of `lagging_id_`.
  void run_streams(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; run_for(milliseconds(100))) {
      grants_ = scheduler_.issue_grants(0, 1, now_);
      reports_[0].set_applied_grants_number(grants_.number());
      reports_[0].clear_copies();
      for (const pb::CopyGrant& grant : grants_.copies()) {
        const bool is_lagging = grant.volume_id() == lagging_id_;
        pb::CopyReport& copy = *reports_[0].add_copies();
        copy.set_volume_id(grant.volume_id());
        copy.set_target_node_id(grant.target().node_id());
        copy.set_is_listed(true);
        copy.set_state(pb::CopyReport::CAUGHT_UP);
        copy.set_stream_state(is_lagging ? pb::CopyReport::LAGGING : pb::CopyReport::CURRENT);
        copy.set_written_bytes_per_second(is_lagging ? 512 * kKiB
                                                     : write_rates_[grant.volume_id()]);
      }
    }
  }

  [[nodiscard]] std::uint64_t sum_rates() const {
    std::uint64_t rate = 0;
    for (const pb::CopyGrant& grant : grants_.copies()) rate += grant.bytes_per_second();
    return rate;
  }

  pb::Grants grants_;
  std::uint64_t lagging_id_ = 0;
  std::map<std::uint64_t, std::uint64_t> write_rates_;  // By volume id.
};

TEST_F(ManyStreamsTest, CurrentStreamsShareTheGrantsOfTheirSource) {
  EXPECT_EQ(grants_.copies_size(), kStandbyCount);
  EXPECT_EQ(scheduler_.get_queue().get_demand().current_standby_count, kStandbyCount);
  EXPECT_GT(sum_rates(), 0);
  EXPECT_LT(sum_rates(), 256 * kKiB);
}

TEST_F(ManyStreamsTest, StreamWithoutAGrantOfItsOwnGetsOneWhenItLags) {
  lagging_id_ =
      std::ranges::find(grants_.copies(), 0, &pb::CopyGrant::bytes_per_second)->volume_id();
  run_streams(milliseconds(500));
  EXPECT_GE(sum_rates(), kMiB);
  EXPECT_EQ(scheduler_.get_queue().get_demand().current_standby_count, kStandbyCount - 1);
}

// Standbys may use a quarter of the source's link, which is 25 MiB/s.
class BusyStreamsTest : public ManyStreamsTest {
 protected:
  static constexpr std::uint64_t kWriteRate = 3 * kMiB;

  // Returns the rates that the busy streams are granted.
  std::vector<std::uint64_t> run_busy_streams(std::uint64_t stream_count) {
    scheduler_.set_settings({.budget = {.is_fraction = false, .value = 64.0 * kMiB}}, now_);
    for (std::uint64_t id = 1; id <= stream_count; ++id) write_rates_[id] = kWriteRate;
    run_streams(seconds(10));
    std::vector<std::uint64_t> rates(stream_count);
    for (const pb::CopyGrant& grant : grants_.copies()) {
      if (grant.volume_id() <= stream_count)
        rates[grant.volume_id() - 1] = grant.bytes_per_second();
    }
    return rates;
  }
};

TEST_F(BusyStreamsTest, EachGetsItsWriteRateBeforeAnyGetsASpareRate) {
  EXPECT_THAT(run_busy_streams(6), testing::Each(testing::Ge(kWriteRate)));
}

TEST_F(BusyStreamsTest, TheyGetASpareRateIfTheLinkHasRoom) {
  EXPECT_THAT(run_busy_streams(2), testing::Each(8 * kMiB));
}

class SharedRackTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    for (const NodeIndex index : {0, 1}) {
      pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->add_replicas();
      replica.set_volume_id(7);
      replica.set_size_bytes(kGiB);
      replica.set_stored_bytes(kGiB);
      replica.set_is_primary(index == 0);
      replica.set_peer_node_id(2 - index);
    }
  }

  pb::RecoveryStatus restart_mirror_in_rack(const std::string& rack) {
    descriptions_[1].set_rack(rack);
    scheduler_.add_node(descriptions_[1]);
    run_for(seconds(1));
    pb::GetRecoveryStatus request;
    request.set_entry_limit(1);
    return StatusReporter(scheduler_).get_status(request, now_);
  }
};

TEST_F(SharedRackTest, ReportsPairAndMovesItsMirror) {
  const pb::RecoveryStatus status = restart_mirror_in_rack("RACK-0");
  EXPECT_EQ(status.shared_rack_count(), 1);
  ASSERT_EQ(status.entries_size(), 1);
  EXPECT_EQ(status.entries(0).purpose(), "shared_rack");
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_EQ(grants.copies(0).purpose(), pb::CopyGrant::MOVE);
  EXPECT_EQ(grants.copies(0).replaced_node_id(), 2);
  EXPECT_EQ(grants.copies(0).target().node_id(), 3);
}

TEST_F(SharedRackTest, RefusedMoveOfALostMemberIsRepeatedAsARemirror) {
  restart_mirror_in_rack("rack-0");
  const pb::Grants move_grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(move_grants.copies(0).purpose(), pb::CopyGrant::MOVE);
  stop_node(1);
  degrade_volume(/*has_waiting_writer=*/true);
  reports_[0].set_applied_grants_number(move_grants.number());
  pb::CopyReport& copy = *reports_[0].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(3);
  copy.set_state(pb::CopyReport::TARGET_REFUSED);
  run_for(seconds(1));
  reports_[0].clear_copies();
  pb::Grants grants;
  for (int second = 0; second < 60 && grants.copies().empty(); ++second) {
    run_for(seconds(1));
    grants = scheduler_.issue_grants(0, 1, now_);
    reports_[0].set_applied_grants_number(grants.number());
  }
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_EQ(grants.copies(0).purpose(), pb::CopyGrant::REMIRROR);
}

TEST_F(SharedRackTest, MemberThatCannotServeAloneIsNoSurvivor) {
  const auto count_unavailable = [&] {
    run_for(seconds(1));
    pb::ForecastStop request;
    request.set_server_name("server-0");
    return forecast_stop(scheduler_, request, 1, now_).value().unavailable_count();
  };
  reports_[2].mutable_inventory();
  const pb::ReplicaReport& primary = degrade_volume(/*has_waiting_writer=*/false);
  EXPECT_EQ(count_unavailable(), 1);
  pb::ReplicaReport& mirror = *reports_[1].add_degraded_replicas() = primary;
  mirror.set_peer_node_id(1);
  EXPECT_EQ(count_unavailable(), 0);
}

TEST_F(SharedRackTest, MoveOfVolumeThatOutgrowsItsTargetWaitsForSpace) {
  restart_mirror_in_rack("rack-0");
  pb::CandidateReport& candidate = *reports_[2].add_candidates();
  candidate.set_volume_id(kVolumeId);
  candidate.set_size_bytes(kGiB);
  reports_[2].set_provisioned_bytes(kTiB);
  for (const NodeIndex index : {0, 1}) {
    reports_[index].mutable_inventory()->mutable_replicas(0)->set_size_bytes(2 * kGiB);
  }
  reports_[0].set_applied_grants_number(scheduler_.issue_grants(0, 1, now_).number());
  pb::CopyReport& copy = *reports_[0].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(3);
  copy.set_state(pb::CopyReport::TARGET_FULL);
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(restart_mirror_in_rack("rack-0").entries(0).reason(), "no_space");
  }
}

TEST_F(SharedRackTest, ResizeMovesTheFullMemberOnlyIfAnotherServerHasRoom) {
  reports_[1].set_provisioned_bytes(kTiB);
  run_for(seconds(1));
  pb::ReserveGrowth request;
  request.set_volume_id(kVolumeId);
  request.set_primary_node_id(1);
  request.set_mirror_node_id(2);
  request.set_added_bytes(599 * kGiB);
  request.set_size_bytes(600 * kGiB);
  reports_[2].set_provisioned_bytes(500 * kGiB);
  run_for(seconds(1));
  EXPECT_EQ(scheduler_.reserve_growth(request, now_).code(), StatusCode::kResourceExhausted);

  reports_[2].set_provisioned_bytes(0);
  run_for(seconds(1));
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(scheduler_.reserve_growth(request, now_).code(), StatusCode::kUnavailable);
    run_for(milliseconds(100));
  }
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_EQ(grants.copies(0).replaced_node_id(), 2);
}

TEST_F(SharedRackTest, RelayedPairMovesOnlyAfterTheLongHoldDown) {
  for (const NodeIndex index : {0, 1}) {
    reports_[index].mutable_inventory()->mutable_replicas(0)->set_is_relayed(true);
    reports_[index].add_unreachable_node_ids(2 - index);
  }
  scheduler_.set_settings({.is_standby_enabled = false}, now_);
  run_for(Policy().long_hold_down - seconds(1));
  EXPECT_EQ(get_granted_rate(), 0);
  run_for(seconds(10));
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_EQ(grants.copies(0).replaced_node_id(), 2);
}

TEST_F(SharedRackTest, PairWithTwoReportedPrimariesGetsOneStandby) {
  for (const NodeIndex index : {0, 1}) {
    pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->mutable_replicas(0);
    replica.set_is_primary(true);
    replica.set_write_count(1);
  }
  run_for(seconds(4));
  EXPECT_GT(get_granted_rate(), 0);
  EXPECT_EQ(scheduler_.issue_grants(1, 1, now_).copies_size(), 0);
}

TEST_F(SharedRackTest, MirrorThatHasTakenOverIsTheSourceOfThePromotion) {
  run_for(seconds(8));
  ASSERT_TRUE(scheduler_.get_queue().find_task(kVolumeId)->is_assigned_to(0, 2));
  pb::CandidateReport& standby = *reports_[2].add_candidates();
  standby.set_volume_id(kVolumeId);
  standby.set_is_standby(true);
  pb::ReplicaReport& new_primary = *reports_[1].add_degraded_replicas();
  new_primary = degrade_volume(/*has_waiting_writer=*/false);
  new_primary.set_peer_node_id(1);
  new_primary.set_is_primary(true);
  new_primary.set_has_waiting_writer(true);
  run_for(seconds(1));
  EXPECT_TRUE(scheduler_.get_queue().find_task(kVolumeId)->is_assigned_to(1, 2));
}

TEST_F(SharedRackTest, MemberThatHasLostOnlyTheControllerIsReplacedAfterAHoldDown) {
  reports_[1].set_has_no_lease(true);
  run_for(seconds(25));
  EXPECT_TRUE(scheduler_.get_queue().find_task(kVolumeId)->is_standby());
  run_for(seconds(10));
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  EXPECT_EQ(grants.copies(0).purpose(), pb::CopyGrant::MOVE);
  EXPECT_EQ(grants.copies(0).replaced_node_id(), 2);

  reports_[1].set_has_no_lease(false);
  run_for(seconds(15));
  EXPECT_TRUE(scheduler_.get_queue().find_task(kVolumeId)->is_standby());
}

TEST_F(SharedRackTest, CancelsMoveOnceTheRacksDifferAgain) {
  restart_mirror_in_rack("rack-0");
  const pb::RecoveryStatus status = restart_mirror_in_rack("rack-1");
  EXPECT_EQ(status.shared_rack_count(), 0);
  EXPECT_EQ(status.entries_size(), 0);
}

TEST_F(SchedulerTest, ResignedSourceLosesItsCutoverToTheOtherMember) {
  reports_[0].set_is_resigning(true);
  degrade_volume(true);
  run_for(seconds(1));
  const pb::Grants grants = scheduler_.issue_grants(0, 1, now_);
  ASSERT_EQ(grants.copies_size(), 1);
  reports_[0].set_applied_grants_number(grants.number());
  pb::CopyReport& copy = *reports_[0].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(3);
  copy.set_state(pb::CopyReport::CUTTING_OVER);
  run_for(seconds(1));
  ASSERT_GT(get_granted_rate(), 0);

  pb::ReplicaReport& replica = *reports_[1].add_degraded_replicas();
  replica = reports_[0].degraded_replicas(0);
  replica.set_peer_node_id(1);
  run_for(seconds(1));
  EXPECT_EQ(get_granted_rate(), 0);
  run_for(seconds(2));
  EXPECT_EQ(scheduler_.issue_grants(1, 1, now_).copies_size(), 1);
}

// Nodes 2 and 3 are the possible targets.
class NodeHealthTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    pb::NodeDescription& description = descriptions_.emplace_back(descriptions_[2]);
    description.mutable_member()->set_node_id(4);
    description.mutable_member()->set_server_name("server-3");
    description.set_rack("rack-3");
    scheduler_.add_node(description);
    scheduler_.set_registered_nodes(descriptions_);
    reports_[3];
  }

  void set_health(std::initializer_list<NodeIndex> indexes, NodeHealth health) {
    for (const NodeIndex index : indexes) encode_health(health, reports_.at(index));
  }
  void report_degraded_peer() {
    pb::ReplicaReport& replica = *reports_[1].add_degraded_replicas();
    replica = reports_[0].degraded_replicas(0);
    replica.set_peer_node_id(1);
  }
  // Runs until the grants have settled.
  std::optional<NodeIndex> find_target(NodeIndex source = 0) {
    run_for(seconds(3));
    const pb::Grants grants = scheduler_.issue_grants(source, 1, now_);
    if (grants.copies().empty() || grants.copies(0).bytes_per_second() == 0) return std::nullopt;
    return grants.copies(0).target().node_id() - 1;
  }
  std::set<std::uint64_t> place_volumes() {
    run_for(seconds(1));
    std::set<std::uint64_t> node_ids;
    pb::PlaceVolume request;
    request.set_size_bytes(50 * kGiB);
    for (int count = 0; count < 4; ++count) {
      request.set_volume_id(++last_volume_id_);
      const pb::Placed placed = scheduler_.place_volume(request, now_).value();
      node_ids.insert({placed.primary_node_id(), placed.mirror_node_id()});
    }
    return node_ids;
  }

  std::uint64_t last_volume_id_ = 100;
};

TEST_F(NodeHealthTest, SlowNodeIsTheLastChoiceOfTargetAndAHungOneIsNone) {
  reports_[3].set_provisioned_bytes(kTiB / 2);
  set_health({2, 3}, NodeHealth::kHung);
  stop_node(1);
  degrade_volume(/*has_waiting_writer=*/true);
  EXPECT_EQ(find_target(), std::nullopt);
  set_health({2}, NodeHealth::kHealthy);
  EXPECT_EQ(find_target(), 2);
  set_health({2}, NodeHealth::kSlow);
  set_health({3}, NodeHealth::kHealthy);
  EXPECT_EQ(find_target(), 3);
  set_health({3}, NodeHealth::kHung);
  EXPECT_EQ(find_target(), 2);
}

TEST_F(NodeHealthTest, SlowTargetThatHoldsACopyIsPreferredToAnotherSlowOne) {
  set_health({2, 3}, NodeHealth::kSlow);
  reports_[3].set_provisioned_bytes(kTiB);
  pb::CandidateReport& candidate = *reports_[3].add_candidates();
  candidate.set_volume_id(kVolumeId);
  candidate.set_size_bytes(kGiB);
  stop_node(1);
  degrade_volume(/*has_waiting_writer=*/true);
  EXPECT_EQ(find_target(), 3);
}

TEST_F(NodeHealthTest, ImpairedHolderThatTheSourceReachesIsUsedIfNoNodeHasSpace) {
  for (const NodeIndex index : {2, 3}) reports_[index].set_provisioned_bytes(kTiB);
  pb::CandidateReport& candidate = *reports_[3].add_candidates();
  candidate.set_volume_id(kVolumeId);
  candidate.set_size_bytes(kGiB);
  for (const NodeIndex index : {1, 2}) {
    reports_[3].add_unreachable_node_ids(index + 1);
    reports_[index].add_unreachable_node_ids(4);
  }
  degrade_volume(/*has_waiting_writer=*/true);
  EXPECT_EQ(find_target(), 3);
  EXPECT_TRUE(scheduler_.get_zone().get_node(3).is_impaired);
}

// Node 2 has a complete cached copy, and is in the domain of the survivor.
class CachedCopyInSharedDomainTest : public NodeHealthTest {
 protected:
  void SetUp() override {
    NodeHealthTest::SetUp();
    for (NodeIndex index = 0; index < 4; ++index) {
      descriptions_[index].set_domain(index % 2 == 0 ? "room-1" : "room-2");
      scheduler_.add_node(descriptions_[index]);
    }
    pb::CachedCopyReport& copy = *reports_[2].mutable_inventory()->add_cached_copies();
    copy.set_volume_id(kVolumeId);
    copy.set_stored_bytes(kGiB);
    copy.set_watermark(1);
    stop_node(1);
  }
};

TEST_F(CachedCopyInSharedDomainTest, IdleVolumeGoesToAnotherDomainUntilAWriterWaits) {
  pb::ReplicaReport& replica = degrade_volume(/*has_waiting_writer=*/false);
  run_for(seconds(4));
  EXPECT_EQ(find_target(), 3);
  replica.set_has_waiting_writer(true);
  EXPECT_EQ(find_target(), 2);
}

TEST_F(CachedCopyInSharedDomainTest, IdleVolumeTakesItIfTheOtherSpaceIsReserved) {
  for (auto& [index, report] : reports_) report.set_provisioned_bytes(kTiB - 2 * kGiB);
  degrade_volume(/*has_waiting_writer=*/false);
  run_for(seconds(4));
  EXPECT_EQ(find_target(), 2);
}

TEST_F(NodeHealthTest, SlowMemberIsTheSourceRatherThanAHungOne) {
  set_health({0}, NodeHealth::kHung);
  set_health({1}, NodeHealth::kSlow);
  degrade_volume(/*has_waiting_writer=*/true).set_is_primary(true);
  report_degraded_peer();
  reports_[1].mutable_degraded_replicas(0)->set_is_primary(false);
  EXPECT_NE(find_target(1), std::nullopt);
}

TEST_F(NodeHealthTest, SlowMemberStaysTheSourceIfOnlyItHasATarget) {
  for (const NodeIndex index : {2, 3}) {
    descriptions_[index].set_rack("rack-0");
    scheduler_.add_node(descriptions_[index]);
  }
  set_health({1}, NodeHealth::kSlow);
  degrade_volume(/*has_waiting_writer=*/true);
  report_degraded_peer();
  const std::optional<NodeIndex> target = find_target(1);
  ASSERT_NE(target, std::nullopt);
  reports_[1].set_applied_grants_number(scheduler_.issue_grants(1, 1, now_).number());
  pb::CopyReport& copy = *reports_[1].add_copies();
  copy.set_volume_id(kVolumeId);
  copy.set_target_node_id(*target + 1);
  scheduler_.handle_report(1, reports_[1], now_);
  EXPECT_TRUE(scheduler_.get_queue().find_task(kVolumeId)->is_assigned_to(1, *target));
}

TEST_F(NodeHealthTest, NewVolumesGoToSlowNodesOnlyIfThereAreNoOthers) {
  set_health({0, 1}, NodeHealth::kSlow);
  EXPECT_EQ(place_volumes(), (std::set<std::uint64_t>{3, 4}));
  set_health({2, 3}, NodeHealth::kHung);
  EXPECT_EQ(place_volumes(), (std::set<std::uint64_t>{1, 2}));
}

TEST_F(NodeHealthTest, NodeWithoutALeaseIsAvoidedUnlessTheControllerIsDown) {
  reports_[0].set_has_no_lease(true);
  EXPECT_FALSE(place_volumes().contains(1));
  for (auto& [index, report] : reports_) report.set_has_no_lease(true);
  EXPECT_TRUE(place_volumes().contains(1));
  EXPECT_TRUE(scheduler_.get_zone().get_node(0).is_healthy());
}

}  // namespace
}  // namespace bulkhead::placement
