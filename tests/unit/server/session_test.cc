// A client that reopens its session must not escape the limits of one session.

#include <gtest/gtest.h>

#include "tests/unit/server/scripted_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class ReopenedSessionTest : public testing::Test, public ScriptedZone {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_value(open_client(), {0, kVolumeSize}, 'a'));
    world.run_for(10s);  // A checkpoint leaves the data only on the disk.
    connection_ = agent_.connect({.address = servers[0].member.address(), .zone = "a"});
    connection_->set_handlers({.on_frame =
                                   [this](const Frame& frame) {
                                     pb::ServerMessage message;
                                     ASSERT_TRUE(frame.parse_into(message));
                                     if (message.has_io()) ++reply_count_;
                                   },
                               .on_closed = [](const Status&) { ADD_FAILURE(); }});
  }

  // Opens a session that claims every write as acknowledged, and sends `count` requests in it.
  void run_session(pb::IoRequest::Kind kind, int count) {
    pb::ClientMessage message;
    message.set_volume_id(kVolumeId);
    message.set_request_id(++last_session_id_);
    message.set_session_id(last_session_id_);
    message.mutable_open()->set_supports_barrier_checks(true);
    message.mutable_open()->set_attachment_number(config.attachment_number());
    message.mutable_open()->set_attachment_secret(config.attachment_secret());
    message.mutable_open()->set_acknowledged_sequence(find_replica(0)->get_stored().last_sequence);
    connection_->send(message);
    send_requests(kind, count);
  }

  void send_requests(pb::IoRequest::Kind kind, int count) {
    pb::ClientMessage message;
    message.set_volume_id(kVolumeId);
    message.set_session_id(last_session_id_);
    message.mutable_io()->set_kind(kind);
    message.mutable_io()->set_length(kMiB);
    for (int index = 0; index < count; ++index) {
      const std::string data(kind == pb::IoRequest::WRITE ? kMiB : 0, 'b');
      connection_->send(message, Buffer::copy_from(data));
    }
    world.run_for(20ms);
  }

  void set_disk_hung(bool is_hung) { servers[0].medium->get_options().is_hung = is_hung; }

  sim::Process agent_{world, {Role::kAgent, "", "agent"}};
  std::unique_ptr<Connection> connection_;
  std::uint64_t last_session_id_ = 0;
  int reply_count_ = 0;
};

TEST_F(ReopenedSessionTest, ReadsOfEndedSessionsCountAgainstTheLimit) {
  const std::uint64_t read_bytes = servers[0].medium->get_counters().read_bytes;
  set_disk_hung(true);
  for (int index = 0; index < 8; ++index) run_session(pb::IoRequest::READ, 32);
  set_disk_hung(false);
  ASSERT_TRUE(world.run_until([&] { return reply_count_ == 32; }, 5s));
  // Those of the first session and of the last, and their checksum pages.
  EXPECT_LT(servers[0].medium->get_counters().read_bytes - read_bytes, 65 * kMiB);
}

TEST_F(ReopenedSessionTest, WritesWaitForThoseOfEndedSessions) {
  // A session's first write needs the disk before it is sequenced.
  run_session(pb::IoRequest::WRITE, 1);
  ASSERT_TRUE(world.run_until([&] { return std::exchange(reply_count_, 0) == 1; }, 5s));
  const Sequence sequence = find_replica(0)->get_stored().last_sequence;
  set_disk_hung(true);
  send_requests(pb::IoRequest::WRITE, 2);
  for (int index = 0; index < 8; ++index) run_session(pb::IoRequest::WRITE, 2);
  EXPECT_EQ(find_replica(0)->get_stored().committed_sequence, sequence);
  EXPECT_EQ(find_replica(0)->get_stored().last_sequence, sequence + 2);
  set_disk_hung(false);
  EXPECT_TRUE(world.run_until([&] { return reply_count_ == 2; }, 5s));
}

TEST_F(ReopenedSessionTest, IoLimitsCarryOver) {
  config.mutable_limits()->set_bytes_per_second(kMiB);
  commit_epoch(0, 1, {0, 1});
  world.run_for(100ms);
  for (int index = 0; index < 20; ++index) run_session(pb::IoRequest::READ, 1);
  EXPECT_EQ(reply_count_, 1);
}

}  // namespace
}  // namespace bulkhead
