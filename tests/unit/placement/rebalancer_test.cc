// Background moves end, in a state that no further move would improve, in random zones.

#include <cmath>
#include <map>

#include "tests/unit/placement/zone_fixture.h"

namespace bulkhead::placement {
namespace {

using std::chrono::seconds;

constexpr double kMaxTargetUtilization = 0.95;

class RandomZoneTest : public ZoneFixture, public testing::WithParamInterface<int> {
 protected:
  // Fills a zone, and then adds servers and labels.
  void build_zone() {
    options_.seed = GetParam();
    options_.server_count = 0;
    options_.servers_per_rack = draw_integer(1, 2);
    options_.has_snapshots = draw_chance(0.5);
    options_.policy.rebalance_delay = seconds(10);
    options_.settings.budget.value = 1;
    create_zone();
    const bool has_equal_disks = draw_chance(0.3);
    const auto add_servers = [&](std::size_t count) {
      for (std::size_t index = 0; index < count; ++index) {
        zone_->add_server(has_equal_disks ? 4 * kGiB : (512 * kMiB) << draw_integer(0, 4));
      }
      zone_->run_for(seconds(1));
    };
    add_servers(draw_integer(4, 10));
    create_random_volumes();
    add_servers(draw_integer(1, 3));
    const std::size_t domain_count = draw_integer(0, 4);
    std::string domain;
    for (std::size_t server = 0; server < get_server_count() && domain_count > 0; ++server) {
      if (server % options_.servers_per_rack == 0) {
        domain = draw_chance(0.1) ? "" : std::to_string(draw_integer(1, domain_count));
      }
      zone_->set_domain(server, domain);
    }
  }

  void create_random_volumes() {
    const ZoneMap& zone = zone_->get_scheduler().get_zone();
    const double free_fraction = std::uniform_real_distribution(0.07, 0.7)(random_);
    const double max_exponent = std::uniform_real_distribution(0.0, 6.0)(random_);
    for (int refusal_count = 0; refusal_count < 20 && zone.has_room(0, free_fraction);) {
      const double exponent = std::uniform_real_distribution(0.0, max_exponent)(random_);
      region::FluidVolume volume{
          .size_bytes = static_cast<std::uint64_t>(32 * std::exp2(exponent)) * kMiB,
          .writes_per_second = draw_chance(0.3) ? 1.0 : 0.0,
          .is_clone = draw_chance(0.5)};
      if (options_.has_snapshots && draw_chance(0.3)) volume.pinned_bytes = volume.size_bytes / 4;
      refusal_count += zone_->create_volume(volume).ok() ? 0 : 1;
    }
  }

  // Returns whether the zone has become quiet. Checks each move as it ends.
  bool run_moves() {
    std::vector<region::FluidVolume> previous = zone_->get_volumes();
    std::map<PairId, MoveReason> reasons;
    const Time deadline = zone_->get_time() + seconds(1200);
    for (Time quiet_at = zone_->get_time() + seconds(40); zone_->get_time() < quiet_at;) {
      if (zone_->get_time() > deadline) return false;
      zone_->run_for(std::chrono::milliseconds(10));
      const RecoveryQueue& queue = zone_->get_scheduler().get_queue();
      if (queue.get_update_count() == std::exchange(update_count_, queue.get_update_count()))
        continue;
      for (PairId id(1); id <= previous.size(); id = PairId(id + 1)) {
        const Task* task = queue.find_task(id);
        if (task != nullptr && task->move && !task->is_standby()) {
          reasons[id] = task->move->reason;
          if (task->assignment && reasons[id] != MoveReason::kRebalance) {
            filled_at_[task->assignment->target] = zone_->get_time();
          }
        }
        if (zone_->get_volume(id).cutover_count == previous[id - 1].cutover_count) continue;
        check_move(id, previous[id - 1].members, reasons.at(id));
        previous[id - 1] = zone_->get_volume(id);
        quiet_at = zone_->get_time() + seconds(40);
      }
    }
    return true;
  }

  void check_move(PairId id, std::array<std::size_t, 2> old_members, MoveReason reason) {
    auto [peer, target] = zone_->get_volume(id).members;
    if (std::ranges::count(old_members, target) > 0) std::swap(peer, target);
    const std::size_t source = old_members[old_members[0] == peer ? 1 : 0];
    SCOPED_TRACE(fmt::format("pair {} from {} to {} for reason {}", id, source, target,
                             fmt::underlying(reason)));
    // The other rules may fill a disk that has never been low on space for snapshots.
    if (reason == MoveReason::kRebalance &&
        !is_recent(filled_at_[get_node(target).index], seconds(10), zone_->get_time())) {
      EXPECT_LE(get_utilization(target), kMaxTargetUtilization);
    }
    // Moves onto standbys are so short that their snapshots, which no reservation counts, may
    // arrive together and overcommit a disk.
    const bool ends_overcommitment =
        reason == MoveReason::kOvercommit && options_.settings.is_standby_enabled;
    if (reason != MoveReason::kSnapshotSpace && reason != MoveReason::kMakeRoom &&
        !ends_overcommitment) {
      EXPECT_GE(get_distance(target, peer), get_distance(source, peer));
    }
    EXPECT_LE(++arrival_counts_[std::pair(id, target)], 2);
  }

  // Tries every replica on every server.
  void check_no_move_remains() const {
    for (const region::FluidVolume& volume : zone_->get_volumes()) {
      const auto bytes = static_cast<double>(volume.size_bytes + volume.pinned_bytes);
      for (const std::size_t role : {0, 1}) {
        const std::size_t source = volume.members.at(role);
        const std::size_t peer = volume.members.at(1 - role);
        for (std::size_t target = 0; target < get_server_count(); ++target) {
          const double new_utilization = get_utilization(target) + bytes / get_capacity(target);
          const auto kept_bytes = static_cast<double>(get_node(target).kept_free_bytes);
          if (get_distance(target, peer) < get_distance(source, peer) ||
              new_utilization >=
                  std::min(kMaxTargetUtilization, 1 - kept_bytes / get_capacity(target))) {
            continue;
          }
          ASSERT_EQ(get_distance(target, peer), get_distance(source, peer))
              << "a pair on " << source << " and " << peer << " could spread to " << target;
          const double gap = get_utilization(source) - get_utilization(target);
          const double new_gap =
              get_utilization(source) - bytes / get_capacity(source) - new_utilization;
          ASSERT_FALSE(gap > options_.policy.rebalance_gap + 1e-9 &&
                       new_utilization < get_utilization(source) - 1e-9 &&
                       std::abs(new_gap) < gap - 1e-9)
              << bytes << " bytes could move from " << source << " to " << target;
        }
      }
    }
  }

 private:
  std::size_t draw_integer(std::size_t minimum, std::size_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }
  bool draw_chance(double probability) { return std::bernoulli_distribution(probability)(random_); }
  [[nodiscard]] std::size_t get_server_count() const { return zone_->get_servers().size(); }
  [[nodiscard]] const Node& get_node(std::size_t server) const {
    return zone_->get_scheduler().get_zone().get_node(zone_->get_servers()[server].index);
  }
  [[nodiscard]] Distance get_distance(std::size_t first, std::size_t second) const {
    return get_node(first).get_distance(get_node(second));
  }
  [[nodiscard]] double get_capacity(std::size_t server) const {
    return static_cast<double>(zone_->get_description(server).capacity_bytes());
  }
  [[nodiscard]] double get_utilization(std::size_t server) const {
    return static_cast<double>(zone_->get_servers()[server].provisioned_bytes) /
           get_capacity(server);
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::map<std::pair<PairId, std::size_t>, int> arrival_counts_;
  std::map<NodeIndex, std::optional<Time>> filled_at_;  // By a move of another rule.
  std::uint64_t update_count_ = 0;
};

TEST_P(RandomZoneTest, BackgroundMovesConverge) {
  options_.settings.is_standby_enabled = false;
  build_zone();
  ASSERT_TRUE(run_moves());
  check_no_move_remains();
}

TEST_P(RandomZoneTest, BackgroundMovesConvergeBesideStandbys) {
  build_zone();
  ASSERT_TRUE(run_moves());
  check_no_move_remains();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomZoneTest, testing::Range(0, 200));

using RebalancerTest = ZoneFixture;

TEST_F(RebalancerTest, QueuesNoMoveThatLacksATarget) {
  options_.server_count = 4;
  options_.server_capacity = 2 * kGiB;
  auto& zone = create_zone();
  create_volumes(8, 300 * kMiB);
  zone.add_server(256 * kMiB);
  EXPECT_FALSE(zone.run_until([&] { return get_status().queued_count() > 0; }, seconds(100)));
}

}  // namespace
}  // namespace bulkhead::placement
