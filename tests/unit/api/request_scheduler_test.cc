#include "api/request_scheduler.h"

#include <gtest/gtest.h>

#include "common/volume_id.h"
#include "sim/process.h"

namespace bulkhead {
namespace {

TEST(RequestSchedulerTest, FloodForOneZoneDelaysOthersByOneRequest) {
  sim::World world;
  sim::Process process(world, {Role::kApi, "", "api"});
  ZoneClients zones;
  for (const std::string name : {"a", "c"}) {
    zones.try_emplace(name, process, process, ZoneAddresses{name, {"host:1"}, {"host:2"}}, nullptr);
  }
  const auto loop = *EventLoop::create();
  std::string order;
  RequestScheduler scheduler(*loop, zones, [&](const HttpRequest& request, const HttpResponder&) {
    order += request.body;
    if (order.size() == 102) loop->stop();
  });

  for (int index = 0; index < 50; ++index) {
    scheduler.submit_request({.target = "/v1/zones/c/volumes", .body = "c"}, nullptr);
    scheduler.submit_request(
        {.target = "/v1/volumes/" + format_volume_id("c", VolumeId(1)) + "/attach", .body = "c"},
        nullptr);
  }
  scheduler.submit_request({.target = "/v1/zones/a/volumes/v", .body = "a"}, nullptr);
  scheduler.submit_request({.target = "/healthz", .body = "r"}, nullptr);
  loop->run();
  EXPECT_EQ(order, "car" + std::string(99, 'c'));
}

}  // namespace
}  // namespace bulkhead
