#include <gtest/gtest.h>

#include "replication/replica_record.h"
#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

TEST(RecordLimitTest, OversizedConfigIsIgnored) {
  ScriptedZone zone;
  AttachedVolume& volume = zone.open_client();
  zone.config.set_name(std::string(3 * kMaxConfigSize, 'x'));
  zone.commit_epoch(0, 1, {0, 1});
  zone.world.run_for(std::chrono::seconds(1));
  EXPECT_LT(zone.find_replica(0)->get_epoch(), zone.config.epoch());
  EXPECT_TRUE(zone.write_value(volume, {0, kBlockSize}, 'a'));
}

TEST(RecordLimitTest, SummaryIsStoredBesideTheLongestNames) {
  ScriptedZone zone;
  zone.config.set_name(std::string(kMaxConfigSize - zone.config.ByteSizeLong() - 100, 'x'));
  pb::SnapshotSummary& summary = *zone.config.mutable_snapshot_summary();
  for (std::size_t index = 0; index < kMaxSnapshotCount; ++index) {
    summary.add_live_ids((100U << 20U) + index);
    summary.add_deleted_ids((99U << 20U) + index);
  }
  zone.publish_config({0, 1});
  zone.world.run_for(std::chrono::seconds(1));
  pb::ReplicaRecord record;
  ASSERT_TRUE(record.ParseFromString(zone.find_replica(0)->get_stored().metadata));
  ASSERT_EQ(record.config().name(), zone.config.name());
  EXPECT_TRUE(record.config().has_snapshot_summary());
}

}  // namespace
}  // namespace bulkhead
