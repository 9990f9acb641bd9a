#include "sim/system/zone_operator.h"

#include <gtest/gtest.h>

#include "tests/unit/simulator/workload_fixture.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

// The zone loses power, and an operator promotes the primary before `mirror` returns.
void promote_primary(WorkloadFixture& fixture, PairId id, ServerHost& primary, ServerHost& mirror) {
  primary.power_off();
  mirror.power_off();
  for (const auto& restart_agent : fixture.workload.agent_restarters) restart_agent();
  primary.start();
  fixture.world.run_for(5s);
  pb::ControllerRequest request;
  request.set_is_operator(true);
  request.mutable_volume()->set_volume_id(id);
  request.mutable_promote_copy()->set_server_name(primary.get_name());
  request.mutable_promote_copy()->set_last_sequence(
      primary.list_shards().front()->get_store()->find_replica(id)->last_sequence);
  fixture.zone.call_until_answered(request);
  fixture.world.run_for(30s);
  mirror.start();
  fixture.world.run_for(30s);
}

TEST(ZoneOperatorTest, EndsAWaitForKeptCopiesWithoutAddingSpace) {
  // A server has the space for the volume, but not beside an image of it.
  WorkloadFixture fixture(1, {.server_count = 3, .rack_count = 3, .server_capacity = 3 * kMiB},
                          kIdleProfile);
  Tenant tenant(fixture.workload, "tenant");
  ASSERT_TRUE(fixture.world.run_until([&] { return tenant.is_drained(); }, 1min));
  tenant.write_every_chunk();
  fixture.world.run_for(5s);
  const VolumeId id = tenant.get_volume_id();
  const auto [primary, holder] = fixture.zone.get_members(fixture.get_record(id));
  const auto is_member = [&](const ServerHost* server) {
    return std::ranges::count(fixture.zone.get_members(fixture.get_record(id)), server) > 0;
  };
  // Each damager draws its victim, which must be the server that replaces `holder`.
  std::optional<DiskDamager> damager;
  while (!damager || is_member(&damager->get_victim()))
    damager.emplace(fixture.world, fixture.zone);
  promote_primary(fixture, PairId(id), *primary, *holder);
  ASSERT_TRUE(is_member(&damager->get_victim()));
  ASSERT_FALSE(is_member(holder));

  ZoneOperator zone_operator(fixture.workload, *damager);
  zone_operator.lose_victim();
  zone_operator.begin_cleanup();
  fixture.world.run_for(110s);
  ASSERT_TRUE(is_member(&damager->get_victim()));
  fixture.world.run_for(3min);
  EXPECT_TRUE(is_member(holder));
  EXPECT_EQ(fixture.zone.get_servers().size(), 3);
  EXPECT_EQ(fixture.verdict.get_violation().value_or(Violation()).details, "");
}

}  // namespace
}  // namespace bulkhead::sim
