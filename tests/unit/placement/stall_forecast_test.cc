#include "placement/stall_forecast.h"

#include <gtest/gtest-spi.h>

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::seconds;

class StallForecastTest : public ZoneFixture {
 protected:
  StallForecastTest() { options_.settings.is_standby_enabled = false; }

  [[nodiscard]] Result<pb::StopForecast> forecast(const std::string& server_name,
                                                  const std::string& rack = "") const {
    pb::ForecastStop request;
    request.set_server_name(server_name);
    request.set_rack(rack);
    return forecast_stop(zone_->get_scheduler(), request, 1000, zone_->get_time());
  }
  [[nodiscard]] double find_longest_stall() const {
    Duration stall{};
    for (const auto& volume : zone_->get_volumes()) {
      stall = std::max(stall, volume.longest_stall.value_or(Duration()));
    }
    return to_seconds(stall);
  }
};

TEST_F(StallForecastTest, RackForecastMatchesTheLongestStall) {
  options_.servers_per_rack = 2;
  options_.server_capacity = 256 * kGiB;
  auto& zone = create_zone();
  create_volumes(60, 4 * kGiB, 100);
  create_volumes(30, 4 * kGiB);
  zone.run_for(seconds(6));
  const pb::StopForecast expected = forecast("", "RACK-1").value();
  EXPECT_THAT(expected.server_names(), testing::ElementsAre("server-2", "server-3"));
  EXPECT_EQ(expected.pair_count(),
            zone.get_servers()[2].pair_ids.size() + zone.get_servers()[3].pair_ids.size());
  EXPECT_EQ(expected.unavailable_count(), 0);
  zone.set_server_up(2, false);
  zone.set_server_up(3, false);
  ASSERT_TRUE(wait_until_healthy(seconds(120)));
  EXPECT_GT(find_longest_stall(), 20);
  EXPECT_NEAR(expected.expected_stall_seconds(), find_longest_stall(), find_longest_stall() / 4);
}

TEST_F(StallForecastTest, ServerInMaintenanceCountsAsStopped) {
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kGiB);
  const std::string mirror_name = FluidZone::get_server_name(get_mirror(id));
  const std::string primary_name = FluidZone::get_server_name(get_primary(id));
  options_.settings.server_modes[mirror_name] = pb::SetServerMode::MAINTENANCE;
  apply_settings();
  zone.run_for(seconds(6));
  const pb::StopForecast result = forecast(primary_name).value();
  EXPECT_THAT(result.absent_server_names(), testing::ElementsAre(mirror_name));
  EXPECT_THAT(result.unavailable_volume_ids(), testing::ElementsAre(id));
  EXPECT_EQ(forecast(mirror_name)->unavailable_count(), 0);
}

TEST_F(StallForecastTest, CopiesOfAServerThatIsDownDelayThoseOfTheNextOne) {
  options_.settings.budget = {.is_fraction = false, .value = 10 * kMiB};
  auto& zone = create_zone();
  const PairId small_id = create_volumes(1, kGiB, 100);
  const PairId large_id = create_volumes(1, 2 * kGiB, 100);
  zone.run_for(seconds(6));
  const std::string name = FluidZone::get_server_name(get_mirror(large_id));
  const double alone_seconds = forecast(name)->expected_stall_seconds();
  zone.set_server_up(get_mirror(small_id), false);
  zone.run_for(seconds(3));
  const pb::StopForecast result = forecast(name).value();
  EXPECT_EQ(result.pair_count(), 1);
  EXPECT_NEAR(result.expected_stall_seconds(), 1.5 * alone_seconds, 0.1 * alone_seconds);
}

TEST_F(StallForecastTest, VolumeForecastCountsTheSmallerVolumesOfItsSource) {
  options_.server_count = 3;
  options_.server_capacity = 256 * kGiB;
  options_.settings.budget = {.is_fraction = true, .value = 1};
  auto& zone = create_zone();
  create_volumes(30, 2 * kGiB, 100);
  const PairId id = create_volumes(1, 4 * kGiB, 100);
  zone.run_for(seconds(6));
  const double expected_seconds = get_status(id).expected_stall_seconds();
  zone.set_server_up(get_primary(id), false);
  ASSERT_TRUE(wait_until_healthy(seconds(120)));
  const double actual_seconds = to_seconds(*zone.get_volume(id).longest_stall);
  EXPECT_NEAR(expected_seconds, actual_seconds, actual_seconds / 4);
}

TEST_F(StallForecastTest, LastLiveCopyAndMissingTargetAreReported) {
  options_.server_count = 2;
  auto& zone = create_zone();
  const PairId id = create_volumes(1, kGiB, 100);
  zone.run_for(seconds(6));
  EXPECT_EQ(forecast("server-0")->no_target_count(), 1);
  zone.set_server_up(1, false);
  zone.run_for(seconds(3));
  EXPECT_THAT(forecast("server-0")->unavailable_volume_ids(), testing::ElementsAre(id));
  EXPECT_EQ(forecast("server-1")->unavailable_count(), 0);
}

TEST_F(StallForecastTest, VolumeInOnlyOneInventoryDelaysTheAnswer) {
  auto& zone = create_zone();
  const PairId id = zone.create_volume({.size_bytes = kGiB}).value();
  int delayed_count = 0;
  for (int step = 0; step < 200; ++step) {
    zone.run_for(std::chrono::milliseconds(10));
    for (const std::size_t server : zone.get_volume(id).members) {
      const Result<pb::StopForecast> result = forecast(FluidZone::get_server_name(server));
      delayed_count += absl::IsUnavailable(result.status()) ? 1 : 0;
      EXPECT_EQ(result.value_or(pb::StopForecast()).unavailable_count(), 0);
    }
  }
  EXPECT_GT(delayed_count, 0);
  EXPECT_EQ(forecast(FluidZone::get_server_name(get_primary(id)))->pair_count(), 1);
}

TEST_F(StallForecastTest, UnknownNameAndNewLeaderGetNoAnswer) {
  auto& zone = create_zone();
  EXPECT_EQ(forecast("server-99").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(forecast("", "rack-99").status().code(), StatusCode::kNotFound);
  zone.replace_leader();
  EXPECT_EQ(forecast("server-0").status().code(), StatusCode::kUnavailable);
}

TEST_F(StallForecastTest, LargestSizeCanBeCreatedAndNoLargerOne) {
  auto& zone = create_zone();
  for (int index = 0; index < 8 && get_status().largest_pair_bytes() > 0; ++index) {
    const std::uint64_t size_bytes = get_status().largest_pair_bytes();
    EXPECT_FALSE(zone.create_volume({.size_bytes = size_bytes + kMiB}).ok());
    EXPECT_TRUE(zone.create_volume({.size_bytes = size_bytes}).ok());
    zone.run_for(seconds(2));
  }
  EXPECT_EQ(get_status().largest_pair_bytes(), 0);
}

// The pairs are on node 0 and, by default, node 1. The other nodes are possible targets.
class StopTargetTest : public testing::Test {
 protected:
  StopTargetTest() {
    add_server({0}, 500 * kGiB);
    add_server({1}, 500 * kGiB);
  }

  // The nodes share one disk.
  void add_server(const std::vector<NodeIndex>& indexes, std::uint64_t free_bytes) {
    for (const NodeIndex index : indexes) {
      pb::NodeDescription& description = descriptions_.emplace_back();
      description.mutable_member()->set_node_id(index + 1);
      description.mutable_member()->set_server_name(fmt::format("server-{}", indexes[0]));
      description.set_rack(fmt::format("rack-{}", indexes[0]));
      description.set_capacity_bytes(kTiB);
      description.set_bandwidth_bytes_per_second(kGiB);
      for (const NodeIndex other : indexes) description.add_pool_node_ids(other + 1);
      scheduler_.add_node(description);
      reports_[index].mutable_inventory();
      reports_[index].set_provisioned_bytes(kTiB - free_bytes / indexes.size());
    }
    scheduler_.set_registered_nodes(descriptions_);
  }

  void add_written_pair(std::uint64_t id, std::uint64_t size_bytes, NodeIndex source = 1) {
    for (const NodeIndex index : {NodeIndex{0}, source}) {
      pb::ReplicaReport& replica = *reports_[index].mutable_inventory()->add_replicas();
      replica.set_volume_id(id);
      replica.set_size_bytes(size_bytes);
      replica.set_stored_bytes(kMiB);
      replica.set_write_count(10);
      replica.set_is_primary(index == 0);
      replica.set_peer_node_id(index == 0 ? source + 1 : 1);
    }
  }

  std::uint64_t count_pairs_without_target() {
    for (const Time end = now_ + seconds(3); now_ < end; now_ += std::chrono::milliseconds(100)) {
      for (auto& [index, report] : reports_) scheduler_.handle_report(index, report, now_);
      scheduler_.advance(now_, {});
    }
    pb::ForecastStop request;
    request.set_server_name("server-0");
    return forecast_stop(scheduler_, request, 1, now_).value().no_target_count();
  }

  Time now_{seconds(1000)};
  Scheduler scheduler_{Policy(), 1, now_};
  std::vector<pb::NodeDescription> descriptions_;
  std::map<NodeIndex, pb::NodeReport> reports_;
};

TEST_F(StopTargetTest, FreeSpaceOfTheSourceIsNoRoom) {
  add_server({2}, 100 * kGiB);
  add_written_pair(1, 64 * kGiB);
  add_written_pair(2, 36 * kGiB);
  EXPECT_EQ(count_pairs_without_target(), 0);
  add_written_pair(3, kGiB);
  EXPECT_EQ(count_pairs_without_target(), 1);
}

TEST_F(StopTargetTest, RemaindersOfSeveralTargetsAreNoRoom) {
  add_server({2}, 100 * kGiB);
  add_server({3}, 100 * kGiB);
  for (const std::uint64_t id : {1, 2, 3}) add_written_pair(id, 64 * kGiB);
  EXPECT_EQ(count_pairs_without_target(), 1);
}

TEST_F(StopTargetTest, FreeSpaceOfAPoolCountsOnce) {
  add_server({2, 3}, 100 * kGiB);
  for (const std::uint64_t id : {1, 2}) add_written_pair(id, 64 * kGiB);
  EXPECT_EQ(count_pairs_without_target(), 1);
}

TEST_F(StopTargetTest, SmallPairLeavesTheLargestTargetToALargePair) {
  add_server({2}, 100 * kGiB);
  add_server({3}, 40 * kGiB);
  add_written_pair(1, 30 * kGiB);
  add_written_pair(2, 90 * kGiB);
  EXPECT_EQ(count_pairs_without_target(), 0);
}

TEST_F(StopTargetTest, CandidateNeedsNoFurtherRoom) {
  add_server({2}, 64 * kGiB);
  for (const std::uint64_t id : {1, 2}) add_written_pair(id, 64 * kGiB);
  pb::CandidateReport& candidate = *reports_[2].add_candidates();
  candidate.set_volume_id(1);
  candidate.set_size_bytes(64 * kGiB);
  candidate.set_is_reserved_standby(true);
  EXPECT_EQ(count_pairs_without_target(), 0);
}

// A known issue: pair 2 is copied after 4 s, so that a later write to pair 1 finds no room.
TEST_F(StopTargetTest, RoomForAnIdlePairIsExpectedToBeIgnored) {
  add_server({2}, 96 * kGiB);
  add_written_pair(1, 64 * kGiB);
  add_written_pair(2, 60 * kGiB);
  for (const NodeIndex index : {0, 1})
    reports_[index].mutable_inventory()->mutable_replicas(1)->set_write_count(0);
  const std::uint64_t no_target_count = count_pairs_without_target();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(no_target_count, 1), "no_target_count");
}

// A known issue: the queue can give node 4, the only target of pair 2, to a smaller pair.
TEST_F(StopTargetTest, OrderOfTheQueueIsExpectedToBeIgnored) {
  reports_[1].set_provisioned_bytes(kTiB - 40 * kGiB);
  add_server({2}, 30 * kGiB);
  add_server({3}, 44 * kGiB);
  add_server({4}, 47 * kGiB);
  add_written_pair(1, 24 * kGiB, 1);
  add_written_pair(2, 44 * kGiB, 3);
  add_written_pair(3, 27 * kGiB, 2);
  add_written_pair(4, 34 * kGiB, 1);
  const std::uint64_t no_target_count = count_pairs_without_target();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(no_target_count, 0), "no_target_count");
}

// A known issue: pair 1 fits on node 2 too, but gets node 1, the only target of pair 2.
TEST_F(StopTargetTest, LargerPairIsExpectedToTakeTheOnlyTargetOfASmallerPair) {
  reports_[1].set_provisioned_bytes(kTiB - 96 * kGiB);
  add_server({2}, 86 * kGiB);
  add_server({3}, 36 * kGiB);
  add_written_pair(1, 60 * kGiB, 3);
  add_written_pair(2, 50 * kGiB, 2);
  const std::uint64_t no_target_count = count_pairs_without_target();
  ASSERT_LE(no_target_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(no_target_count, 0), "no_target_count");
}

TEST_F(StallForecastTest, EveryServerOfAZoneThatIs92PercentFullHasTargets) {
  constexpr int kVolumeCount = 4000;
  const auto get_size = [](int index) { return (index % 50 == 0 ? 16 : 1 + index % 4) * kGiB; };
  std::uint64_t total_bytes = 0;
  for (int index = 0; index < kVolumeCount; ++index) total_bytes += 2 * get_size(index);
  options_.server_count = 30;
  options_.servers_per_rack = 3;
  options_.server_capacity = total_bytes * 100 / 92 / options_.server_count;
  options_.settings.is_standby_enabled = true;
  auto& zone = create_zone();
  zone.set_copies_instant(true);
  for (int index = 0; index < kVolumeCount; ++index) {
    ASSERT_TRUE(zone.create_volume({.size_bytes = get_size(index), .writes_per_second = 10}).ok());
    if (index % 200 == 0) zone.run_for(std::chrono::milliseconds(100));
  }
  zone.run_for(seconds(20));
  for (std::size_t server = 0; server < options_.server_count; ++server) {
    const pb::StopForecast result = forecast(FluidZone::get_server_name(server)).value();
    EXPECT_GT(result.written_count(), 200);
    EXPECT_EQ(result.no_target_count(), 0) << "server " << server;
  }
}

}  // namespace
}  // namespace bulkhead::placement
