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

}  // namespace
}  // namespace bulkhead
