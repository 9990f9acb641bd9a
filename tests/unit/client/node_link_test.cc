#include "client/node_link.h"

#include <gtest/gtest.h>

#include "tests/unit/client/fake_node.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class NodeLinkTest : public testing::Test {
 protected:
  NodeLinkTest() { world_.run_for(10ms); }

  std::shared_ptr<NodeLink> open_link(const FakeNode& node) {
    auto link = std::make_shared<NodeLink>(host_, host_, congested_at_, host_window_, "a",
                                           node.member.address(), "");
    link->add_waiter();
    return link;
  }

  sim::World world_;
  std::vector<std::uint8_t> content_;
  FakeNode busy_node_{world_, "busy", content_};
  FakeNode silent_node_{world_, "silent", content_};
  sim::Process host_{world_, {Role::kAgent, "", "host"}};
  Time congested_at_ = Time::min();
  HostLinkWindow host_window_;
  std::shared_ptr<NodeLink> busy_link_ = open_link(busy_node_);
  std::shared_ptr<NodeLink> silent_link_ = open_link(silent_node_);
};

TEST_F(NodeLinkTest, SilentConnectionIsReplacedAfterASecond) {
  world_.get_fabric().block_link("host", "silent");
  world_.run_for(1200ms);
  EXPECT_FALSE(silent_link_->is_ready());
  EXPECT_LT(silent_link_->get_congestion_deadline(), host_.get_time());
}

TEST_F(NodeLinkTest, CongestionOfAnotherConnectionExplainsASilenceForABoundedTime) {
  world_.get_fabric().get_options().bytes_per_second = 0.1 * kMiB;
  pb::ClientMessage message;
  message.mutable_ping();
  busy_link_->send(message, Buffer::allocate_zeroed(kMiB));
  world_.get_fabric().block_link("host", "silent");
  world_.run_for(4s);
  EXPECT_FALSE(busy_link_->is_suspect());
  EXPECT_TRUE(silent_link_->is_suspect() && silent_link_->is_ready());
  EXPECT_GT(silent_link_->get_congestion_deadline(), host_.get_time());
  world_.run_for(2s);
  EXPECT_FALSE(silent_link_->is_ready());
  EXPECT_LT(silent_link_->get_congestion_deadline(), host_.get_time());
}

TEST_F(NodeLinkTest, OneSlowMeasurementDoesNotDelayTheNextForLong) {
  auto& options = world_.get_fabric().get_options();
  const double normal_rate = std::exchange(options.bytes_per_second, 0.1 * kMiB);
  options.socket_buffer_size = 2 * kMiB;
  for (int count = 0; count < 256; ++count) busy_link_->send({}, Buffer::allocate_zeroed(4 * kKiB));
  world_.run_for(3s);
  EXPECT_FALSE(busy_link_->is_much_slower_than(*silent_link_));
  world_.run_for(1s);
  EXPECT_FALSE(busy_link_->is_much_slower_than(*silent_link_));

  // The data that the busy link has queued keeps its rate.
  options.bytes_per_second = normal_rate;
  world_.run_for(2s);
  std::ignore = busy_link_->is_much_slower_than(*silent_link_);
  world_.run_for(100ms);
  EXPECT_TRUE(busy_link_->is_much_slower_than(*silent_link_));
}

}  // namespace
}  // namespace bulkhead
