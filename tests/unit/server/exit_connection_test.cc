#include "server/exit_connection.h"

#include <gtest/gtest.h>

#include "sim/process.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

TEST(ExitConnectionTest, WaitsUntilTheLeaderRenewsItsLeaseInTime) {
  sim::World world;
  sim::Process leader(world, {Role::kController, "a", "controller"});
  sim::Process server(world, {Role::kServer, "a", "server"});
  std::vector<std::unique_ptr<Connection>> accepted;
  const auto listener = leader.listen("controller:1", [&](std::unique_ptr<Connection> connection) {
    connection->set_handlers({.on_frame = [](const Frame&) {}, .on_closed = [](const Status&) {}});
    accepted.push_back(std::move(connection));
  });
  bool has_lease = false;
  ExitConnection connection(server, server, [&] { return has_lease; });
  connection.bind_session({.address = "controller:1", .role = Role::kController, .zone = "a"},
                          NodeId(1), 1, 1s);
  world.run_for(10s);
  EXPECT_TRUE(accepted.empty());
  has_lease = true;
  world.run_for(2s);
  EXPECT_EQ(accepted.size(), 1);
}

}  // namespace
}  // namespace bulkhead
