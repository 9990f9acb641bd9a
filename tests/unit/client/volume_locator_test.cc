#include "client/volume_locator.h"

#include <gtest/gtest.h>

#include "sim/process.h"

namespace bulkhead {
namespace {

// Returns how many of 1,000 queries are answered within a second.
int count_replies(const VolumeLocator::Query& model, bool is_granted = false) {
  sim::World world;
  sim::Process controller(world, {Role::kController, "a", "controller"});
  sim::Process host(world, {Role::kAgent, "", "host"});
  std::unique_ptr<Connection> peer;
  const auto send_reply = [&](const Frame& frame) {
    pb::ControllerRequest request;
    ASSERT_TRUE(frame.parse_into(request));
    pb::ControllerReply reply;
    reply.set_request_id(request.request_id());
    pb::VolumeConfig& config = *reply.mutable_volume()->mutable_config();
    config.set_version(2);
    config.mutable_attachment()->set_is_read_only(!is_granted);
    peer->send(reply);
  };
  const auto listener = controller.listen("controller:1", [&](auto connection) {
    peer = std::move(connection);
    peer->set_handlers({.on_frame = send_reply, .on_closed = [](const Status&) {}});
  });

  VolumeLocator locator(host, host, "a", {"controller:1"});
  std::vector<std::shared_ptr<VolumeLocator::Query>> queries(1000);
  int reply_count = 0;
  for (auto& query : queries) {
    query = std::make_shared<VolumeLocator::Query>();
    query->known_version = model.known_version;
    query->credentials = model.credentials;
    query->is_end_of_stall = model.is_end_of_stall;
    query->on_done = [&](const Result<pb::VolumeConfig>& config) {
      reply_count += config.ok() ? 1 : 0;
    };
    locator.locate(query, VolumeLocator::Priority::kUrgent);
  }
  world.run_for(std::chrono::seconds(1));
  return reply_count;
}

TEST(VolumeLocatorTest, OnlyRefusedRequestsForTheWriteAccessArePaced) {
  VolumeLocator::Query query{.known_version = 2};
  query.credentials.set_requests_write_access(true);
  EXPECT_EQ(count_replies(query, /*is_granted=*/true), 1000);
  query.known_version = 1;
  EXPECT_LT(count_replies(query, /*is_granted=*/false), 100);
}

// The controller shows each of these volumes as degraded until it has the report.
TEST(VolumeLocatorTest, EndsOfStallsAreNotPaced) {
  EXPECT_EQ(count_replies({.known_version = 2, .is_end_of_stall = true}), 1000);
  EXPECT_LT(count_replies({.known_version = 2}), 100);
}

}  // namespace
}  // namespace bulkhead
