#include <gtest/gtest.h>

#include "client/block_client.h"
#include "protocol/admin.pb.h"
#include "tests/unit/client/fake_node.h"

namespace bulkhead {
namespace {

TEST(SnapshotChannelTest, BusyReaderReadsABadBlockFromTheOtherMemberAfterARoleSwap) {
  sim::World world;
  std::vector<std::uint8_t> content(16 * kMiB);
  FakeNode primary(world, "primary", content);
  FakeNode mirror(world, "mirror", content);
  pb::VolumeConfig config;
  config.set_volume_id(1);
  config.set_version(1);
  config.set_epoch(1);
  *config.mutable_primary() = primary.member;
  *config.mutable_mirror() = mirror.member;
  config.set_size_bytes(content.size());
  config.mutable_limits()->set_bytes_per_second(kMiB / 4);
  config.set_change_count(1);
  primary.config = mirror.config = config;
  primary.bad_offsets = {0};
  mirror.bad_offsets = {kBlockSize};

  pb::VolumeConfig swapped = config;
  swapped.set_version(2);
  swapped.set_epoch(2);
  swapped.mutable_primary()->Swap(swapped.mutable_mirror());
  sim::Process controller(world, {Role::kController, "a", "controller"});
  std::vector<std::unique_ptr<Connection>> peers;
  const auto listener = *controller.listen("controller:1", [&](auto connection) {
    Connection* peer = peers.emplace_back(std::move(connection)).get();
    const auto answer_query = [peer, &swapped](const Frame& frame) {
      pb::ControllerRequest request;
      ASSERT_TRUE(frame.parse_into(request));
      pb::ControllerReply reply;
      reply.set_request_id(request.request_id());
      *reply.mutable_volume()->mutable_config() = swapped;
      peer->send(reply);
    };
    peer->set_handlers({.on_frame = answer_query, .on_closed = [](const Status&) {}});
  });

  sim::Process host(world, {Role::kAgent, "", "host"});
  BlockClient client(host, host);
  int success_count = 0;
  const auto count_success = [&](const Result<Buffer>& data) {
    success_count += data.ok() ? 1 : 0;
  };
  const auto volume = client.open_volume({"a", {"controller:1"}, config, {}, /*snapshot_id=*/1});
  volume->read({kMiB, kBlockSize}, count_success);  // Its reply states the limit.
  ASSERT_TRUE(world.run_until([&] { return success_count == 1; }));
  volume->read({kMiB, 4 * kMiB}, count_success);
  volume->read({0, kBlockSize}, count_success);
  volume->read({kBlockSize, kBlockSize}, count_success);
  volume->read({kMiB, 15 * kMiB}, [](const Result<Buffer>&) {});
  world.run_for(std::chrono::milliseconds(100));
  volume->restore_idle_session();
  EXPECT_TRUE(world.run_until([&] { return success_count == 4; }, std::chrono::seconds(20)));
}

}  // namespace
}  // namespace bulkhead
