#include "sim/system/durability_checker.h"

#include <gtest/gtest.h>

#include "controller/state/etcd_keys.h"
#include "tests/unit/simulator/workload_fixture.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

TEST(DurabilityCheckerTest, AllowsLaterWritesOnlyOnTheRemovedNodeOfAServer) {
  WorkloadFixture fixture(1, {.shard_count = 2},
                          {.max_created_size = kChunkSize, .max_size = kChunkSize});
  Tenant tenant(fixture.workload, "tenant");
  tenant.begin_drain();
  ASSERT_TRUE(fixture.world.run_until([&] { return tenant.is_drained(); }, 1min));
  pb::VolumeRecord record = fixture.get_record(tenant.get_volume_id());
  const auto [primary, mirror] = fixture.zone.get_members(record);
  const NodeId removed_id(record.mirror_node_id());
  const NodeId sibling_id = mirror->list_shards()[1 - fixture.zone.get_shard_index(removed_id)]
                                ->get_store()
                                ->get_node_id();
  pb::ReplicaRecord copy;
  copy.mutable_config()->set_volume_id(record.volume_id());

  // A source that has restarted has no proof.
  fixture.world.run_for(1s);
  primary->power_off();
  primary->start();
  EXPECT_FALSE(fixture.durability.may_keep_copy(removed_id, copy, /*has_later_writes=*/true));
  record.set_mirror_node_id(sibling_id);
  record.set_version(record.version() + 1);
  record.set_epoch(record.epoch() + 1);
  const Etcd::Operation cutover{get_volume_key(tenant.get_volume_id()), record.SerializeAsString()};
  ASSERT_TRUE(fixture.zone.get_etcd().commit({.operations = {cutover}}).ok());

  EXPECT_TRUE(fixture.durability.may_keep_copy(removed_id, copy, /*has_later_writes=*/true));
  EXPECT_FALSE(fixture.durability.may_keep_copy(sibling_id, copy, /*has_later_writes=*/true));
}

}  // namespace
}  // namespace bulkhead::sim
