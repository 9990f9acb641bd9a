#include "placement/space_account.h"

#include <gtest/gtest.h>

namespace bulkhead::placement {
namespace {

pb::NodeReport make_report(std::uint64_t provisioned_bytes) {
  pb::NodeReport report;
  report.set_provisioned_bytes(provisioned_bytes);
  return report;
}

TEST(SpaceAccountTest, CountsReservedVolumeOnceAfterItIsReported) {
  SpaceAccount account;
  account.reserve(PairId(1), 10, {});
  account.reserve(PairId(1), 10, {});
  account.reserve(PairId(2), 20, {});
  EXPECT_EQ(account.get_used_bytes(), 30);
  account.apply_report(make_report(10), {});
  EXPECT_EQ(account.get_used_bytes(), 30);
  account.apply_report(make_report(30), {});
  EXPECT_EQ(account.get_used_bytes(), 30);
  account.apply_report(make_report(0), {});
  EXPECT_EQ(account.get_used_bytes(), 0);
}

TEST(SpaceAccountTest, ReleasesReservationThatNeverMaterializes) {
  SpaceAccount account;
  account.reserve(PairId(1), 10, {});
  account.apply_report(make_report(0), Time(kInventoryTimeout));
  EXPECT_EQ(account.get_used_bytes(), 0);
}

TEST(SpaceAccountTest, CountsStandbyAsFree) {
  SpaceAccount account;
  account.set_capacity(100, /*overcommit_ratio=*/1);
  account.reserve(PairId(1), 5, {});
  account.reserve(PairId(2), 40, {});
  pb::NodeReport report = make_report(40);
  pb::CandidateReport& candidate = *report.add_candidates();
  candidate.set_volume_id(2);
  candidate.set_size_bytes(40);
  candidate.set_is_standby(true);
  account.apply_report(report, {});
  account.add_standby(40, 0);
  EXPECT_EQ(account.get_free_bytes(), 95);
  EXPECT_EQ(account.get_standby_bytes(), 40);
}

class ThinAccountTest : public testing::Test {
 protected:
  ThinAccountTest() { account_.set_capacity(100 * kGiB, /*overcommit_ratio=*/2); }

  void report_space(std::uint64_t provisioned_gib, std::uint64_t room_gib, Duration time = {}) {
    pb::NodeReport report = make_report(provisioned_gib * kGiB);
    report.set_thin_room_bytes(room_gib * kGiB);
    account_.apply_report(report, Time(time));
  }

  SpaceAccount account_;
};

TEST_F(ThinAccountTest, TakesSizesInProportionToItsRoomAndNoneLargerThanTheDisk) {
  report_space(0, 100);
  EXPECT_EQ(account_.get_free_bytes(), 100 * kGiB);
  EXPECT_FALSE(account_.can_grow({.added_bytes = 2 * kGiB, .size_bytes = 101 * kGiB}));
  report_space(150, 90);
  EXPECT_EQ(account_.get_free_bytes(), 50 * kGiB);
  report_space(150, 20);
  EXPECT_EQ(account_.get_free_bytes(), 20 * kGiB);
  report_space(150, 9);
  EXPECT_EQ(account_.get_free_bytes(), 0);
  // No ratio admits less than a ratio of 1.
  report_space(92, 8);
  EXPECT_EQ(account_.get_free_bytes(), 8 * kGiB);
}

TEST_F(ThinAccountTest, OnlyACopyThatCannotWaitTakesTheLastRoom) {
  report_space(120, 25);
  EXPECT_TRUE(account_.can_store(20 * kGiB, 15 * kGiB, /*can_wait=*/true));
  EXPECT_FALSE(account_.can_store(20 * kGiB, 16 * kGiB, /*can_wait=*/true));
  EXPECT_TRUE(account_.can_store(30 * kGiB, 25 * kGiB, /*can_wait=*/false));
  EXPECT_FALSE(account_.can_store(30 * kGiB, 26 * kGiB, /*can_wait=*/false));
}

TEST_F(ThinAccountTest, EstimatesTheTimeUntilFullFromTheLastMinutes) {
  using std::chrono::minutes;
  report_space(150, 90);
  EXPECT_EQ(account_.estimate_seconds_until_full(), std::nullopt);
  report_space(150, 80, minutes(1));
  EXPECT_EQ(account_.estimate_seconds_until_full(), 480);
  for (int minute = 2; minute < 12; ++minute) report_space(150, 80, minutes(minute));
  EXPECT_EQ(account_.estimate_seconds_until_full(), std::nullopt);
  report_space(99, 70, minutes(12));
  EXPECT_EQ(account_.estimate_seconds_until_full(), std::nullopt);
}

TEST(SpaceAccountTest, GrowthAddsToEarlierReservationsOfTheVolume) {
  SpaceAccount account;
  account.reserve(PairId(1), 10, {});
  account.reserve_growth({.pair_id = PairId(1), .added_bytes = 20, .size_bytes = 30}, {});
  account.reserve_growth({.pair_id = PairId(1), .added_bytes = 40, .size_bytes = 70}, {});
  EXPECT_EQ(account.get_used_bytes(), 70);
  account.apply_report(make_report(30), {});
  EXPECT_EQ(account.get_used_bytes(), 70);
}

TEST(SpaceAccountTest, RepeatedOrConcurrentGrowthCountsOnce) {
  SpaceAccount account;
  for (const std::uint64_t size_bytes : {30, 30, 50, 40}) {
    account.reserve_growth({PairId(1), size_bytes - 10, size_bytes}, {});
  }
  EXPECT_EQ(account.get_used_bytes(), 40);
}

}  // namespace
}  // namespace bulkhead::placement
