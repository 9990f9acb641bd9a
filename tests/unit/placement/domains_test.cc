#include <set>

#include "common/check.h"
#include "placement/stall_forecast.h"
#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using region::FluidZone;
using std::chrono::seconds;

class DomainsTest : public ZoneFixture {
 protected:
  DomainsTest() {
    options_.server_count = 18;
    options_.servers_per_rack = 2;
    options_.domain_count = 3;
  }

  [[nodiscard]] const std::string& get_domain(std::size_t server) const {
    return zone_->get_description(server).domain();
  }
  [[nodiscard]] std::ptrdiff_t count_shared_pairs() const {
    return std::ranges::count_if(zone_->get_volumes(), [&](const region::FluidVolume& volume) {
      const std::string& domain = get_domain(volume.members[0]);
      return !domain.empty() && domain == get_domain(volume.members[1]);
    });
  }
  // (volume, server), of the complete ones on servers that are up.
  [[nodiscard]] std::set<std::pair<PairId, std::size_t>> list_current_standbys() const {
    std::set<std::pair<PairId, std::size_t>> standbys;
    for (std::size_t server = 0; server < zone_->get_servers().size(); ++server) {
      if (!zone_->get_servers()[server].is_up) continue;
      for (const auto& [id, copy] : zone_->get_servers()[server].candidates) {
        if (copy.is_standby && !copy.abandoned_at && copy.missing_bytes < kMiB)
          standbys.emplace(id, server);
      }
    }
    return standbys;
  }
  [[nodiscard]] std::size_t count_current_standbys() const {
    return list_current_standbys().size();
  }
  // Those outside the domains of their members.
  [[nodiscard]] std::size_t count_spread_standbys() const {
    return std::ranges::count_if(list_current_standbys(), [&](const auto& standby) {
      const std::string& domain = get_domain(standby.second);
      return domain != get_domain(get_primary(standby.first)) &&
             domain != get_domain(get_mirror(standby.first));
    });
  }
  [[nodiscard]] std::uint32_t count_cutovers() const {
    std::uint32_t count = 0;
    for (const auto& volume : zone_->get_volumes()) count += volume.cutover_count;
    return count;
  }
  [[nodiscard]] std::vector<std::size_t> list_servers(const std::string& domain) const {
    std::vector<std::size_t> servers;
    for (std::size_t server = 0; server < zone_->get_servers().size(); ++server) {
      if (get_domain(server) == domain) servers.push_back(server);
    }
    return servers;
  }
  void set_domain_up(const std::string& domain, bool is_up) {
    for (const std::size_t server : list_servers(domain)) zone_->set_server_up(server, is_up);
  }
  void label_racks(const std::vector<std::string>& domains) {
    for (std::size_t server = 0; server < options_.server_count; ++server) {
      zone_->set_domain(server, domains[server / options_.servers_per_rack % domains.size()]);
    }
  }
};

TEST_F(DomainsTest, NewVolumesSpreadUpToTheRecoveryReserve) {
  for (const std::size_t server_count : {6, 18, 240}) {
    options_.server_count = server_count;
    auto& zone = create_zone();
    while (zone.create_volume({.size_bytes = kGiB}).ok()) continue;
    EXPECT_GE(zone.get_volumes().size(), server_count * 30);
    EXPECT_EQ(count_shared_pairs(), 0) << server_count << " servers";
  }
}

TEST_F(DomainsTest, SmallDomainIsFoundAmongManyServers) {
  options_.server_count = 400;
  options_.domain_count = 1;
  create_zone().set_domain(0, "small");
  create_volumes(60, kGiB);
  EXPECT_EQ(count_shared_pairs(), 0);
}

TEST_F(DomainsTest, SegmentsAndStandbysSpread) {
  auto& zone = create_zone();
  for (int index = 0; index < 40; ++index) {
    region::FluidVolume volume{.size_bytes = 2 * kGiB, .writes_per_second = 1};
    if (index < 20) volume.rules.set_segmented_volume_id(1000);
    if (index % 2 == 0) volume.rules.set_standby(pb::PlacementRules::RESERVED);
    ASSERT_TRUE(zone.create_volume(volume).ok());
  }
  zone.run_for(seconds(200));
  EXPECT_EQ(count_shared_pairs(), 0);
  EXPECT_EQ(count_spread_standbys(), 40);
}

TEST_F(DomainsTest, CloneTakesHoldersInTwoDomains) {
  Scheduler scheduler({}, 1, Time());
  std::vector<pb::NodeDescription> descriptions;
  pb::PlaceVolume request;
  request.set_volume_id(1);
  request.set_size_bytes(kGiB);
  // Servers 0 and 6 are in different racks of one domain.
  for (const std::size_t server : {0, 6, 2}) {
    descriptions.push_back(create_zone().get_description(server));
    scheduler.handle_report(scheduler.add_node(descriptions.back()), {}, Time());
    request.add_allowed_node_ids(server + 1);
  }
  scheduler.set_registered_nodes(descriptions);
  const pb::Placed placed = scheduler.place_volume(request, Time()).value();
  EXPECT_THAT((std::array{placed.primary_node_id(), placed.mirror_node_id()}),
              testing::UnorderedElementsAre(1, 3));
}

TEST_F(DomainsTest, RecoveryAndDrainsKeepTheSpread) {
  options_.settings.is_rebalancing_enabled = false;
  auto& zone = create_zone();
  create_volumes(100, kGiB, 10);
  create_volumes(100, kGiB);
  zone.set_server_up(0, false);
  ASSERT_TRUE(wait_until_healthy(seconds(120)));
  for (const std::size_t server : list_servers("domain-1")) {
    options_.settings.server_modes[FluidZone::get_server_name(server)] =
        pb::SetServerMode::DRAINING;
  }
  apply_settings();
  zone.run_for(seconds(300));
  for (const std::size_t server : list_servers("domain-1")) {
    EXPECT_THAT(zone.get_servers()[server].pair_ids, testing::IsEmpty());
  }
  EXPECT_EQ(count_shared_pairs(), 0);
}

TEST_F(DomainsTest, RoomIsMadeOutsideTheSurvivorsDomain) {
  options_.settings.is_standby_enabled = options_.settings.is_rebalancing_enabled = false;
  for (options_.seed = 1; options_.seed <= 8; ++options_.seed) {
    auto& zone = create_zone();
    const PairId id = create_volumes(1, 30 * kGiB, kBusyRate);
    create_volumes(800, 512 * kMiB);
    zone.set_server_up(get_mirror(id), false);
    ASSERT_TRUE(wait_until_healthy(seconds(200)));
    EXPECT_NE(get_domain(get_primary(id)), get_domain(get_mirror(id)));
  }
}

TEST_F(DomainsTest, WritersRecoverWithinTheLastDomainAndSpreadAgainByDeltas) {
  options_.domain_count = 2;
  options_.settings.is_standby_enabled = false;
  auto& zone = create_zone();
  create_volumes(30, kGiB, 1);
  set_domain_up("domain-0", false);
  ASSERT_TRUE(wait_until_healthy(seconds(60)));
  zone.run_for(seconds(6));
  EXPECT_EQ(get_status().shared_domain_count(), 30);
  const double copied_bytes = get_copied_bytes();
  set_domain_up("domain-0", true);
  zone.run_for(seconds(200));
  EXPECT_EQ(count_shared_pairs(), 0);
  EXPECT_EQ(count_cutovers(), 60);
  EXPECT_LT(get_copied_bytes() - copied_bytes, kGiB);
}

TEST_F(DomainsTest, FullZoneSpreadsOnceItIsLabeledWithOneMoveForEachPair) {
  options_.domain_count = 0;
  options_.policy.rebalance_gap = 1;  // Moves for the balance of space would count too.
  auto& zone = create_zone();
  create_volumes(530, kGiB);
  EXPECT_EQ(get_status().domain_count(), 0);
  label_racks({"room-1", "room-2", "room-3"});
  const std::ptrdiff_t shared_count = count_shared_pairs();
  ASSERT_GT(shared_count, 100);
  EXPECT_EQ(get_status().shared_domain_count(), shared_count);
  zone.run_for(seconds(900));
  EXPECT_EQ(count_shared_pairs(), 0);
  EXPECT_EQ(get_status().shared_domain_count(), 0);
  EXPECT_EQ(count_cutovers(), shared_count);
}

TEST_F(DomainsTest, PairsSpreadWhileTheStreamsWantMoreThanTheirPartOfTheBudget) {
  options_.is_thin = true;
  options_.domain_count = 0;
  auto& zone = create_zone();
  create_volumes(150, 4 * kMiB, /*writes_per_second=*/10);
  zone.run_for(seconds(20));
  options_.settings.budget = {.is_fraction = false, .value = 16 * kMiB};
  apply_settings();
  for (std::size_t server = 0; server < options_.server_count; ++server)
    zone.set_domain(server, "room-" + std::to_string(server / 2 % 3));
  ASSERT_GT(count_shared_pairs(), 10);
  EXPECT_TRUE(zone.run_until([&] { return count_shared_pairs() == 0; }, seconds(240)))
      << count_shared_pairs();
}

TEST_F(DomainsTest, StandbysSpreadAFewAtATimeOnceTheZoneIsLabeled) {
  options_.domain_count = 0;
  options_.settings.standby_threshold_bytes = 1;
  auto& zone = create_zone();
  create_volumes(600, 256 * kMiB, 1);
  zone.run_for(seconds(200));
  label_racks({"room-1", "room-2", "room-3"});
  EXPECT_GT(get_status().shared_domain_standby_count(), 200);
  const auto is_spread = [&] {
    EXPECT_GT(count_current_standbys(), 400);
    return count_shared_pairs() == 0 && count_spread_standbys() == 600;
  };
  const double copied_bytes = get_copied_bytes();
  for (int second = 0; second < 600 && !is_spread(); ++second) zone.run_for(seconds(1));
  EXPECT_TRUE(is_spread());
  EXPECT_EQ(get_status().shared_domain_standby_count(), 0);
  EXPECT_LT(get_copied_bytes() - copied_bytes, 1.1 * 600 * 256 * kMiB);
}

class DomainLossTest : public DomainsTest {
 protected:
  // Returns the bytes copied until then.
  double lose_domain() {
    create_zone();
    create_volumes(90, kGiB, 0.1);
    zone_->run_for(seconds(200));
    EXPECT_EQ(count_spread_standbys(), 90);
    set_domain_up("domain-0", false);
    return get_copied_bytes();
  }
};

TEST_F(DomainLossTest, StandbysReturnWithTheirDomainByDeltas) {
  options_.settings.is_rebalancing_enabled = false;
  const double copied_bytes = lose_domain();
  ASSERT_TRUE(wait_until_healthy(seconds(100)));
  zone_->run_for(seconds(200));
  zone_->replace_leader();
  zone_->run_for(seconds(200));
  set_domain_up("domain-0", true);
  zone_->run_for(seconds(60));
  EXPECT_EQ(count_spread_standbys(), 90);
  EXPECT_LT(get_copied_bytes() - copied_bytes, kGiB);
}

TEST_F(DomainLossTest, StandbysAreRebuiltAfterTheHoldDown) {
  lose_domain();
  zone_->run_for(seconds(880));
  EXPECT_EQ(count_current_standbys(), 0);
  EXPECT_TRUE(get_status().are_standbys_held_down());
  zone_->run_for(seconds(200));
  EXPECT_EQ(count_current_standbys(), 90);
}

TEST_F(DomainLossTest, StandbysAreNotRebuiltWhileAWriterWaits) {
  options_.policy.standby_hold_down = seconds(60);
  lose_domain();
  ASSERT_TRUE(wait_until_healthy(seconds(100)));
  set_domain_up("domain-0", true);
  zone_->run_for(seconds(60));
  // It has no standby yet, and its copy takes minutes.
  const PairId id = create_volumes(1, 48 * kGiB, 100);
  options_.settings.server_cap = 0.1;
  apply_settings();
  set_domain_up(get_domain(get_mirror(id)), false);
  zone_->run_for(seconds(200));
  ASSERT_EQ(zone_->get_degraded_count(), 1);
  EXPECT_TRUE(get_status().are_standbys_held_down());
  ASSERT_TRUE(wait_until_healthy(seconds(600)));
  zone_->run_for(seconds(1));
  EXPECT_FALSE(get_status().are_standbys_held_down());
}

TEST_F(DomainsTest, ZoneWithOneDomainReportsAndMovesNothing) {
  options_.domain_count = 1;
  auto& zone = create_zone();
  create_volumes(50, kGiB, 1);
  zone.run_for(seconds(200));
  EXPECT_EQ(get_status().shared_domain_count(), 0);
  EXPECT_EQ(get_status().shared_domain_standby_count(), 0);
  EXPECT_EQ(count_cutovers(), 0);
}

TEST_F(DomainsTest, LargeDomainTakesBothMembersOnlyOnceTheOthersAreFull) {
  auto& zone = create_zone();
  label_racks({"large", "large", "small"});
  create_volumes(6 * 64, kGiB);
  EXPECT_EQ(count_shared_pairs(), 0);
  create_volumes(100, kGiB);
  zone.run_for(seconds(300));
  EXPECT_EQ(get_status().shared_domain_count(), 100);
  EXPECT_EQ(count_cutovers(), 0);
}

TEST_F(DomainsTest, UnlabeledRacksCountAsDomainsOfTheirOwn) {
  options_.domain_count = 0;
  auto& zone = create_zone();
  create_volumes(200, kGiB);
  label_racks({"room", "ROOM", ""});
  EXPECT_EQ(get_status().domain_count(), 1);
  EXPECT_EQ(get_status().unlabeled_server_count(), 6);
  ASSERT_GT(get_status().shared_domain_count(), 0);
  zone.run_for(seconds(400));
  EXPECT_EQ(get_status().shared_domain_count(), 0);
}

TEST_F(DomainsTest, ForecastOfADomainTellsWhetherTheStandbysCanBePromoted) {
  options_.is_thin = true;
  options_.server_capacity = 16 * kGiB;
  options_.settings.standby_threshold_bytes = 1;
  for (const std::uint64_t written_percentage : {50, 90}) {
    auto& zone = create_zone();
    while (zone.get_scheduler().get_zone().has_room(0, 0.08)) {
      ASSERT_TRUE(zone.create_volume({.size_bytes = 256 * kMiB,
                                      .writes_per_second = 10,
                                      .stored_bytes = 256 * kMiB * written_percentage / 100})
                      .ok());
    }
    zone.run_for(seconds(100));
    pb::ForecastStop request;
    request.set_domain("domain-0");
    const pb::StopForecast forecast =
        forecast_stop(zone.get_scheduler(), request, 0, zone.get_time()).value();
    set_domain_up("domain-0", false);
    EXPECT_EQ(wait_until_healthy(seconds(30)), written_percentage == 50);
    EXPECT_EQ(forecast.no_target_count() == 0, written_percentage == 50);
    EXPECT_NEAR(forecast.remaining_fill(),
                1.5 * 0.92 * static_cast<double>(written_percentage) / 100, 0.01);
    if (written_percentage == 50) {
      EXPECT_EQ(forecast.full_copy_count(), 0);
    }
  }
}

class OvercommitmentTest : public DomainsTest {
 protected:
  // Provisions 92% of the zone, and loses a domain.
  region::FluidZone& lose_domain(std::uint64_t written_percentage) {
    options_.is_thin = true;
    options_.server_capacity = 16 * kGiB;
    options_.settings.standby_threshold_bytes = 1;
    auto& zone = create_zone();
    while (zone.get_scheduler().get_zone().has_room(0, 0.08)) {
      BULKHEAD_CHECK(zone.create_volume({.size_bytes = 64 * kMiB,
                                         .writes_per_second = 10,
                                         .stored_bytes = 64 * kMiB * written_percentage / 100})
                         .ok());
    }
    zone.run_for(seconds(100));
    set_domain_up("domain-0", false);
    return zone;
  }
  [[nodiscard]] std::ptrdiff_t count_moves() const {
    return std::ranges::count(get_status().entries(), "overcommit", &pb::RecoveryEntry::purpose);
  }
};

TEST_F(OvercommitmentTest, NeedlessMovesEndWhileRecoveryIsPaused) {
  auto& zone = lose_domain(50);
  ASSERT_TRUE(wait_until_healthy(seconds(30)));
  set_domain_up("domain-0", true);
  ASSERT_TRUE(zone.run_until([&] { return count_moves() > 0; }, seconds(60)));
  options_.settings.is_paused = true;
  apply_settings();
  zone.run_for(seconds(10));
  ASSERT_GT(count_moves(), 0);
  options_.settings.overcommit_ratio = 2;
  apply_settings();
  zone.run_for(seconds(10));
  EXPECT_EQ(count_moves(), 0);
}

TEST_F(OvercommitmentTest, NewVolumesLeaveTheSpaceOfTheReturningMembers) {
  auto& zone = lose_domain(50);
  ASSERT_TRUE(wait_until_healthy(seconds(30)));
  options_.settings.is_paused = true;
  apply_settings();
  set_domain_up("domain-0", true);
  zone.run_for(seconds(30));
  const ZoneMap& map = zone.get_scheduler().get_zone();
  ASSERT_GT(map.get_free_bytes(), map.get_capacity() / 5);
  for (int count = 0; count < 1000 && zone.create_volume({.size_bytes = 64 * kMiB}).ok(); ++count) {
  }
  EXPECT_GE(map.get_free_bytes(), map.get_overcommitted_bytes());
}

TEST_F(DomainsTest, ForecastOfADomainCountsThePairsInsideIt) {
  options_.domain_count = 0;
  auto& zone = create_zone();
  create_volumes(100, kGiB);
  label_racks({"room-1", "room-2"});
  pb::ForecastStop request;
  std::uint64_t unavailable_count = 0;
  for (const char* domain : {"ROOM-1", "room-2"}) {
    request.set_domain(domain);
    unavailable_count +=
        forecast_stop(zone.get_scheduler(), request, 10, zone.get_time())->unavailable_count();
  }
  EXPECT_EQ(unavailable_count, count_shared_pairs());
  request.set_domain("room-3");
  EXPECT_THAT(
      get_message(forecast_stop(zone.get_scheduler(), request, 10, zone.get_time()).status()),
      testing::HasSubstr("no domain named"));
}

TEST_F(DomainsTest, NewVolumesSpanDomainsWhileAllButOneAreFlapping) {
  create_zone();
  for (const bool is_up : {false, true, false, true}) {
    for (std::size_t server = 0; server < options_.server_count; ++server) {
      if (get_domain(server) != get_domain(0)) zone_->set_server_up(server, is_up);
    }
    zone_->run_for(seconds(4));
  }
  ASSERT_EQ(
      std::ranges::count(zone_->get_scheduler().get_zone().get_nodes(), true, &Node::is_flapping),
      12);
  create_volumes(40, kGiB);
  EXPECT_EQ(count_shared_pairs(), 0);
}

}  // namespace
}  // namespace bulkhead::placement
