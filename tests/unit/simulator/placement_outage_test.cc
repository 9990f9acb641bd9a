// Production daemons on simulated time, during a long outage of both placement services.
#include <gtest/gtest.h>

#include "tests/unit/simulator/workload_fixture.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

class PlacementOutageTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(fixture_.world.run_until([&] { return tenant_.is_drained(); }, 1min));
    tenant_.write_every_chunk();
    fixture_.world.run_for(30s);
    for (const auto& server : fixture_.zone.get_servers()) {
      if (get_store(*server).find_replica(get_id()) != nullptr && !is_member(*server))
        standby_ = server.get();
    }
    ASSERT_NE(standby_, nullptr);
    for (const auto& host : fixture_.zone.get_control_hosts()) {
      if (host->get_name().starts_with("placement")) host->kill();
    }
    fixture_.world.run_for(60s);
  }

  [[nodiscard]] PairId get_id() const { return PairId(tenant_.get_volume_id()); }
  static Store& get_store(const ServerHost& server) {
    return *server.list_shards().front()->get_store();
  }
  [[nodiscard]] std::array<ServerHost*, 2> get_members() const {
    return fixture_.zone.get_members(fixture_.get_record(tenant_.get_volume_id()));
  }
  [[nodiscard]] bool is_member(const ServerHost& server) const {
    return std::ranges::count(get_members(), &server) > 0;
  }

  WorkloadFixture fixture_{1, {.server_count = 16, .rack_count = 16}, kIdleProfile};
  Tenant tenant_{fixture_.workload, "tenant"};
  ServerHost* standby_ = nullptr;
};

TEST_P(PlacementOutageTest, IdleVolumesStandbyReplacesALostMember) {
  get_members().at(GetParam())->kill();
  tenant_.write_every_chunk();
  fixture_.world.run_for(2s);
  EXPECT_TRUE(is_member(*standby_));
  EXPECT_EQ(fixture_.verdict.get_violation().value_or(Violation()).details, "");
}

TEST_P(PlacementOutageTest, StandbyFollowsTheWritesAndReplacesALostMember) {
  tenant_.write_every_chunk();
  fixture_.world.run_for(15s);
  tenant_.write_every_chunk();
  fixture_.world.run_for(2s);
  EXPECT_EQ(get_store(*standby_).get_chunk_version(get_id(), 0),
            get_store(*get_members()[0]).get_chunk_version(get_id(), 0));

  get_members().at(GetParam())->kill();
  tenant_.write_every_chunk();
  fixture_.world.run_for(2s);
  EXPECT_TRUE(is_member(*standby_));
  EXPECT_EQ(fixture_.verdict.get_violation().value_or(Violation()).details, "");
}

INSTANTIATE_TEST_SUITE_P(EitherMember, PlacementOutageTest, testing::Values(0, 1));

}  // namespace
}  // namespace bulkhead::sim
