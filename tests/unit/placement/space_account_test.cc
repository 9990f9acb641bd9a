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
  account.set_capacity(100);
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
