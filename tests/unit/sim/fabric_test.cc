#include <gmock/gmock.h>

#include <optional>

#include "protocol/volume.pb.h"
#include "sim/process.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class FabricTest : public testing::Test {
 protected:
  FabricTest() {
    listener_ = *server_.listen("server:1", [this](std::unique_ptr<Connection> connection) {
      accepted_ = std::move(connection);
      accepted_->set_handlers({[this](const Frame& frame) {
                                 pb::Error message;
                                 ASSERT_TRUE(frame.parse_into(message));
                                 received_codes_.push_back(message.code());
                               },
                               [](const Status&) {}});
    });
  }

  void connect(const std::string& zone = "a") {
    connection_ = client_.connect({"server:1", Role::kServer, zone});
    connection_->set_handlers(
        {[](const Frame&) {}, [this](const Status& status) { close_code_ = status.code(); }});
    world_.run_for(10ms);
  }

  void send(int code, std::size_t payload_size = 0) {
    pb::Error message;
    message.set_code(code);
    connection_->send(message, Buffer::allocate_zeroed(payload_size));
    world_.run_for(10ms);
  }

  World world_;
  Fabric& fabric_ = world_.get_fabric();
  Process server_{world_, {Role::kServer, "a", "server"}};
  Process client_{world_, {Role::kAgent, "", "client"}};
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> accepted_;
  std::unique_ptr<Connection> connection_;
  std::vector<int> received_codes_;
  std::optional<StatusCode> close_code_;
};

TEST_F(FabricTest, BlockedLinkStallsFramesThenDeliversThemInOrder) {
  connect();
  fabric_.block_link("client", "server");
  for (const int code : {1, 2, 3}) send(code, kMiB);
  EXPECT_THAT(received_codes_, IsEmpty());
  EXPECT_GT(connection_->get_unsent_bytes(), 2 * kMiB);
  fabric_.heal();
  world_.run_for(1s);
  EXPECT_THAT(received_codes_, ElementsAre(1, 2, 3));
  EXPECT_GT(fabric_.get_byte_count("server:1"), 3 * kMiB);
  EXPECT_EQ(accepted_->get_peer().name, "client");
}

TEST_F(FabricTest, SizeLimitedLinkStallsAtTheFirstLargeFrame) {
  fabric_.block_link("client", "server", /*max_frame_size=*/1400);
  connect();
  send(1);
  send(2, kBlockSize);
  send(3);
  world_.run_for(1s);
  EXPECT_THAT(received_codes_, ElementsAre(1));
  fabric_.unblock_link("client", "server");
  world_.run_for(1s);
  EXPECT_THAT(received_codes_, ElementsAre(1, 2, 3));
}

TEST_F(FabricTest, PausedProcessReceivesAfterResuming) {
  connect();
  server_.pause();
  send(1);
  send(2);
  EXPECT_THAT(received_codes_, IsEmpty());
  server_.resume();
  world_.run_for(1ms);
  EXPECT_THAT(received_codes_, ElementsAre(1, 2));
}

TEST_F(FabricTest, ConnectTimesOutAcrossAOneWayPartition) {
  fabric_.block_link("server", "client");
  connect();
  world_.run_for(1s);
  EXPECT_EQ(close_code_, StatusCode::kDeadlineExceeded);
}

TEST_F(FabricTest, ConnectRejectsTheWrongZone) {
  connect("b");
  EXPECT_EQ(close_code_, StatusCode::kPermissionDenied);
}

TEST_F(FabricTest, CrashClosesConnections) {
  connect();
  server_.crash();
  world_.run_for(10ms);
  EXPECT_EQ(close_code_, StatusCode::kUnavailable);
}

TEST_F(FabricTest, PowerLossIsSilentUntilAFrameReachesTheRestartedHost) {
  connect();
  server_.power_off();
  send(1);
  world_.run_for(10s);
  EXPECT_EQ(close_code_, std::nullopt);
  const Process restarted_server(world_, server_.get_identity());
  world_.run_for(1s);
  EXPECT_EQ(close_code_, StatusCode::kUnavailable);
  EXPECT_THAT(received_codes_, IsEmpty());
}

}  // namespace
}  // namespace bulkhead::sim
