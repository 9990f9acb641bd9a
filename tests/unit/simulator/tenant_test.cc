#include "sim/system/tenant.h"

#include <gtest/gtest.h>

#include "protocol/segment_layout.h"
#include "sim/system/etcd_restorer.h"
#include "tests/unit/simulator/workload_fixture.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

struct LostPurgeResult {
  bool was_undeleted = false;
  bool is_drained = false;
  std::optional<Violation> violation;
};

// Purges a tenant's restorable volume, and loses etcd before any server has heard of that.
LostPurgeResult run_lost_purge(std::uint64_t seed) {
  // The tenant expects purges for space in a prefilled zone.
  WorkloadFixture fixture(
      seed, {.is_prefilled = true},
      {.max_created_size = kChunkSize, .max_size = kChunkSize, .delete_weight = 1000});
  World& world = fixture.world;
  Zone& zone = fixture.zone;
  EtcdRestorer restorer(fixture.workload, *zone.get_servers().front());
  Tenant tenant(fixture.workload, "tenant");

  const auto is_restorable = [&] {
    return tenant.get_volume_id() != 0 &&
           is_soft_deleted(fixture.get_record(tenant.get_volume_id()));
  };
  EXPECT_TRUE(world.run_until(is_restorable, 10min));
  const VolumeId id = tenant.get_volume_id();
  tenant.begin_drain();
  world.run_for(50ms);
  pb::ControllerRequest purge;
  purge.set_tenant("tenant");
  purge.mutable_volume()->set_volume_id(id);
  purge.mutable_delete_volume();
  if (!is_restorable()) return {.is_drained = true};
  zone.get_controller_client().call(purge, 100ms, [](const auto&) {});
  EXPECT_TRUE(world.run_until([&] { return fixture.get_record(id).is_deleted(); }, 1s));
  EXPECT_TRUE(restorer.erase_etcd());
  zone.start();

  LostPurgeResult result;
  zone.add_frame_observer([&](const SentFrame& frame) {
    pb::ControllerReply reply;
    result.was_undeleted |= frame.sender.role == Role::kController &&
                            frame.receiver.role == Role::kApi && frame.frame.parse_into(reply) &&
                            reply.volume().name().starts_with("tenant-restored");
  });
  world.run_for(1min);
  result.is_drained = tenant.is_drained();
  result.violation = fixture.verdict.get_violation();
  return result;
}

TEST(TenantTest, AbandonsAnUndeletedVolumeWhosePurgeWasLostWithEtcd) {
  std::size_t undelete_count = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const LostPurgeResult result = run_lost_purge(seed);
    EXPECT_FALSE(result.violation)
        << "seed " << seed << ": " << result.violation.value_or(Violation()).details;
    EXPECT_TRUE(result.is_drained) << "seed " << seed;
    undelete_count += result.was_undeleted ? 1 : 0;
  }
  EXPECT_GT(undelete_count, 0);
}

}  // namespace
}  // namespace bulkhead::sim
