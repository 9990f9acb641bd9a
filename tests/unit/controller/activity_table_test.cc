#include "controller/status/activity_table.h"

#include <gtest/gtest.h>

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

using ActivityTableTest = ZoneTest;

TEST_F(ActivityTableTest, LargerZoneReportsLessOftenAndKeepsItsRatesLonger) {
  ActivityTable table(get_node(NodeId(1)).process);
  EXPECT_EQ(table.update_report_interval(140'000), 2s);
  EXPECT_EQ(table.update_report_interval(1'400'000), 14s);
  pb::VolumeRecord pair;
  pair.set_volume_id(7);
  pb::PairActivity report;
  report.mutable_rates()->set_write_iops(1);
  table.apply_report(pair, report);
  world_.run_for(30s);
  EXPECT_NE(table.find_active_pair(VolumeId(7)), nullptr);
  world_.run_for(15s);
  EXPECT_EQ(table.find_active_pair(VolumeId(7)), nullptr);
}

}  // namespace
}  // namespace bulkhead
