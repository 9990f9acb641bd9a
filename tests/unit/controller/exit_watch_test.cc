// What the end of a node's second connection proves. See pb::ExitWatch.

#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ExitWatchTest : public ZoneTest {
 protected:
  void open_watch(bool is_behind_proxy = false) {
    connection_ =
        primary_.process.connect({.address = get_leader().process.get_identity().name + ":1",
                                  .role = Role::kController,
                                  .zone = "a"});
    pb::NodeToController message;
    pb::ExitWatch& watch = *message.mutable_exit_watch();
    watch.set_node_id(1);
    watch.set_incarnation(primary_.mark.incarnation());
    connection_->set_handlers(
        {.on_frame = [this](const Frame&) { ++reply_count_; }, .on_closed = [](const Status&) {}});
    connection_->send(message);
    wait_until([&] { return reply_count_ > 0; });
    watch.set_client_address(is_behind_proxy ? "proxy" : connection_->get_client_address());
    connection_->send(message);
    world_.run_for(1s);
    EXPECT_EQ(reply_count_, 1);
  }

  // The heartbeat's lease stays unread, so the session's connection ends with a reset.
  void crash_with_unread_bytes() {
    primary_.send_heartbeat();
    world_.run_for(10us);
    primary_.process.pause();
    wait_until([&] { return mirror_.is_primary(id_); });
    primary_.process.crash();
  }

  bool is_exit_announced() {
    world_.run_for(3s);
    return mirror_.absent_peers.contains(NodeId(1));
  }

  VolumeId id_ = create_volume("v");
  FakeNode& primary_ = get_node(NodeId(1));
  FakeNode& mirror_ = get_node(NodeId(2));
  std::unique_ptr<Connection> connection_;
  int reply_count_ = 0;
};

TEST_F(ExitWatchTest, ShowsAnExitThatResetsTheSession) {
  EXPECT_NE(primary_.last_registered.exit_watch_delay_ms(), 0);
  open_watch();
  crash_with_unread_bytes();
  EXPECT_TRUE(is_exit_announced());
}

TEST_F(ExitWatchTest, EndOfAProxiedConnectionIsNoExit) {
  open_watch(/*is_behind_proxy=*/true);
  crash_with_unread_bytes();
  EXPECT_FALSE(is_exit_announced());
}

TEST_F(ExitWatchTest, ResetIsNoExit) {
  open_watch();
  primary_.process.pause();
  world_.get_fabric().reset_connections("server-1");
  EXPECT_FALSE(is_exit_announced());
}

TEST_F(ExitWatchTest, ProvesNothingAboutALaterIncarnation) {
  open_watch();
  const std::uint64_t incarnation = primary_.mark.incarnation();
  primary_.reconnect();
  world_.run_for(2s);
  ASSERT_GT(primary_.mark.incarnation(), incarnation);
  crash_with_unread_bytes();
  EXPECT_FALSE(is_exit_announced());
}

TEST_F(ExitWatchTest, LargeZoneInvitesItsNodesAtABoundedRate) {
  for (std::uint64_t id = nodes_.size() + 1; id <= 2000; ++id)
    nodes_.emplace_back(world_, NodeId(id), fmt::format("server-{}", id));
  world_.run_for(3s);
  const std::uint64_t incarnation = primary_.mark.incarnation();
  primary_.reconnect();
  wait_until([&] { return primary_.mark.incarnation() > incarnation; });
  EXPECT_EQ(primary_.last_registered.exit_watch_delay_ms(), 20'000);
  open_watch();
  crash_with_unread_bytes();
  EXPECT_TRUE(is_exit_announced());
}

}  // namespace
}  // namespace bulkhead
