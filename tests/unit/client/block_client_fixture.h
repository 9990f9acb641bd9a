#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <optional>
#include <random>

#include "client/block_client.h"
#include "client/request_completion.h"
#include "client/volume_locator.h"
#include "protocol/admin.pb.h"
#include "protocol/error.h"
#include "protocol/payload_file.h"
#include "protocol/segment_layout.h"
#include "tests/unit/client/fake_node.h"
#include "tests/unit/client/filled_buffer.h"

namespace bulkhead {

using namespace std::chrono_literals;

// A client with one open volume, two scripted members and a scripted controller.
class BlockClientTest : public testing::Test {
 protected:
  using Body = pb::ClientMessage;
  static constexpr std::uint64_t kVolumeSize = 8 * kMiB;

  BlockClientTest() {
    first_.config = second_.config = make_config(Epoch(1), first_, second_);
    volume_ = open_volume(VolumeId(1));
    controller_listener_ = *controller_.listen("controller:1", [this](auto connection) {
      Connection* peer = controller_peers_.emplace_back(std::move(connection)).get();
      peer->set_handlers({.on_frame = [this, peer](const Frame& frame) { locate(*peer, frame); },
                          .on_closed = [](const Status&) {}});
    });
  }

  static pb::VolumeConfig make_config(Epoch epoch, const FakeNode& primary,
                                      const FakeNode& mirror) {
    pb::VolumeConfig config;
    config.set_version(epoch);
    config.set_epoch(epoch);
    *config.mutable_primary() = primary.member;
    *config.mutable_mirror() = mirror.member;
    config.set_size_bytes(kVolumeSize);
    config.set_attachment_number(1);
    return config;
  }

  std::unique_ptr<ResumableVolume> open_volume(VolumeId id) {
    VolumeAttachment attachment{"a", {"controller:1"}, make_config(Epoch(1), first_, second_)};
    attachment.config.set_volume_id(id);
    return client_.open_volume(attachment, {.on_ended = [this](const Status&) { ++ended_count_; }});
  }

  static pb::VolumeConfig add_layout(pb::VolumeConfig config, std::uint64_t volume_id,
                                     std::uint64_t segment_count) {
    config.set_volume_id(volume_id);
    config.set_size_bytes(kMiB);
    config.mutable_layout()->set_segment_size_bytes(kMiB);
    config.mutable_layout()->set_volume_size_bytes(segment_count * kMiB);
    return config;
  }

  // The controller knows only the two crashed members for any of them.
  std::vector<std::unique_ptr<ResumableVolume>> stall_volumes(std::uint64_t count) {
    spdlog::set_level(spdlog::level::err);
    located_ = first_.config;
    first_.process.crash();
    second_.process.crash();
    std::vector<std::unique_ptr<ResumableVolume>> volumes;
    while (volumes.size() < count) {
      volumes.push_back(open_volume(VolumeId(2 + volumes.size())));
      volumes.back()->read({0, kBlockSize}, [](const Result<Buffer>&) {});
    }
    world_.run_for(120s);
    return volumes;
  }

  void open_snapshot(const std::string& controller) {
    volume_ = client_.open_volume({"a", {controller}, first_.config, {}, /*snapshot_id=*/1});
  }

  bool is_readable_within(Duration timeout) {
    const auto is_read = std::make_shared<bool>();
    volume_->read({0, kBlockSize}, [is_read](const Result<Buffer>& data) { *is_read = data.ok(); });
    return world_.run_until([&] { return *is_read; }, timeout);
  }

  void locate(Connection& peer, const Frame& frame) {
    pb::ControllerRequest request;
    ASSERT_TRUE(frame.parse_into(request));
    ++locate_count_;
    located_ids_.insert(request.volume().volume_id());
    pb::ControllerReply reply;
    reply.set_request_id(request.request_id());
    if (located_.ok()) {
      const auto found = located_pairs_.find(request.volume().volume_id());
      *reply.mutable_volume()->mutable_config() =
          found != located_pairs_.end() ? found->second : *located_;
      reply.mutable_volume()->mutable_config()->set_volume_id(request.volume().volume_id());
    } else {
      *reply.mutable_error() = to_wire_error(located_.status());
    }
    peer.send(reply);
  }

  void start_write(std::uint64_t offset, std::size_t size = kBlockSize, std::uint8_t value = 1) {
    volume_->write(offset, make_data(size, value), record_write());
  }

  AttachedVolume::WriteCallback record_write() {
    ++pending_count_;
    return [this](const Status& status) {
      --pending_count_;
      write_status_.Update(status);
    };
  }

  bool wait_for_writes(Duration timeout) {
    return world_.run_until([this] { return pending_count_ == 0; }, timeout);
  }

  void open_session() {
    start_write(0);
    ASSERT_TRUE(wait_for_writes(10ms));
  }

  Result<Buffer> read(ByteRange range) {
    std::optional<Result<Buffer>> result;
    volume_->read(range, [&](Result<Buffer> data) { result = std::move(data); });
    EXPECT_FALSE(result.has_value());
    EXPECT_TRUE(world_.run_until([&] { return result.has_value(); }));
    return result.value_or(absl::DeadlineExceededError("no reply"));
  }

  sim::World world_;
  std::vector<std::uint8_t> content_ = std::vector<std::uint8_t>(2 * kVolumeSize);
  FakeNode first_{world_, "first", content_};
  FakeNode second_{world_, "second", content_};
  FakeNode third_{world_, "third", content_};
  sim::Process controller_{world_, {Role::kController, "a", "controller"}};
  std::unique_ptr<Listener> controller_listener_;
  std::vector<std::unique_ptr<Connection>> controller_peers_;
  Result<pb::VolumeConfig> located_ = absl::UnavailableError("no leader");
  std::map<std::uint64_t, pb::VolumeConfig> located_pairs_;  // Exceptions to `located_`.
  std::size_t locate_count_ = 0;
  std::set<std::uint64_t> located_ids_;
  sim::Process host_{world_, {Role::kAgent, "", "host"}};
  BlockClient client_{host_, host_};
  std::unique_ptr<ResumableVolume> volume_;
  std::size_t pending_count_ = 0;
  std::size_t ended_count_ = 0;
  Status write_status_;
};

}  // namespace bulkhead
