#include "ublk/device_server.h"

#include <gmock/gmock.h>

#include "sim/process.h"
#include "tests/unit/front_end/fake_volume.h"
#include "tests/unit/ublk/fake_driver.h"

namespace bulkhead::ublk {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

constexpr std::uint64_t kVolumeSize = 4 * kMiB;
constexpr DeviceIdentity kIdentity{.number = 7, .agent_id = 1, .attachment_id = 2};
// Longer than a device's creation or its recovery.
constexpr Duration kSetupDuration = milliseconds(12);

struct Agent {
  Agent(Runtime& runtime, FakeKernel& kernel, DeviceIdentity identity)
      : pool(runtime),
        server(runtime, pool, std::make_unique<FakeVolume>()),
        driver(new FakeDriver(runtime, kernel)),
        front_end(server, std::unique_ptr<Driver>(driver), identity) {
    volume.content.resize(kVolumeSize);
  }

  MemoryPool pool;
  VolumeServer server;
  FakeVolume& volume = dynamic_cast<FakeVolume&>(server.get_volume());
  FakeDriver* driver;
  DeviceServer front_end;
};

class DeviceServerTest : public testing::Test {
 protected:
  void start_agent(DeviceIdentity identity = kIdentity) {
    agent_.emplace(process_, kernel_, identity);
    ASSERT_EQ(agent_->front_end.create_endpoint(), Status());
    agent_->server.start_connections();
  }

  void start_device() {
    start_agent();
    ASSERT_EQ(wait_for_endpoint(), Status());
  }

  void kill_agent() {
    agent_.reset();
    kernel_.release_process();
  }

  std::optional<Status> wait_for_endpoint() {
    const auto result = std::make_shared<std::optional<Status>>();
    agent_->front_end.wait_for_endpoint([result](const Status& status) { *result = status; });
    world_.run_for(milliseconds(300));
    return *result;
  }

  KernelRequest& send_request(std::uint8_t operation, ByteRange range) {
    KernelRequest& request = requests_.emplace_back();
    request = {operation, range, std::string(range.length, 'x'), std::nullopt};
    kernel_.waiting_requests.push_back(&request);
    world_.run_for(milliseconds(1));
    return request;
  }

  void serve_requests() {
    do {
      agent_->volume.complete_requests();
      world_.run_for(milliseconds(1));
    } while (!agent_->volume.pending.empty());
  }

  void remove_device() {
    bool is_removed = false;
    agent_->server.drain([] {});
    agent_->front_end.remove_endpoint([&] { is_removed = true; });
    world_.run_for(milliseconds(300));
    ASSERT_TRUE(is_removed);
  }

  [[nodiscard]] std::uint64_t get_device_size() const {
    return kernel_.parameters.basic.dev_sectors * kKernelSectorSize;
  }

  sim::World world_;
  sim::Process process_{world_, {Role::kAgent, "", "agent"}};
  FakeKernel kernel_;
  std::list<KernelRequest> requests_;
  std::optional<Agent> agent_;
};

TEST_F(DeviceServerTest, ServesEachOperation) {
  start_device();
  EXPECT_EQ(get_device_size(), kVolumeSize);
  EXPECT_EQ(kernel_.parameters.basic.attrs, 0);
  const auto& write = send_request(UBLK_IO_OP_WRITE, {kMiB - 1024, 2048});
  serve_requests();
  const auto& discard = send_request(UBLK_IO_OP_DISCARD, {kMiB - 1024, 512});
  const auto& zeroing = send_request(UBLK_IO_OP_WRITE_ZEROES, {kMiB + 512, 512});
  serve_requests();
  const auto& read = send_request(UBLK_IO_OP_READ, {kMiB - 1024, 2048});
  serve_requests();
  EXPECT_EQ(write.result, 2048);
  EXPECT_EQ(discard.result, 0);
  EXPECT_EQ(zeroing.result, 0);
  EXPECT_EQ(read.result, 2048);
  EXPECT_EQ(read.data, std::string(512, 0) + std::string(1024, 'x') + std::string(512, 0));
  EXPECT_EQ(send_request(UBLK_IO_OP_FLUSH, {}).result, 0);
  EXPECT_EQ(send_request(UBLK_IO_OP_WRITE_SAME, {0, 512}).result, -EOPNOTSUPP);

  agent_->volume.failure = absl::DataLossError("bad block");
  const auto& failed_read = send_request(UBLK_IO_OP_READ, {0, 512});
  serve_requests();
  EXPECT_EQ(failed_read.result, -EIO);
}

TEST_F(DeviceServerTest, CopiesOnlyAFewLargeWritesAtOnceAndLetsAReadPassTheOthers) {
  start_device();
  for (int count = 0; count < 10; ++count) send_request(UBLK_IO_OP_WRITE, {0, kMiB});
  EXPECT_EQ(agent_->volume.pending.size(), 4);
  send_request(UBLK_IO_OP_READ, {kMiB, 512});
  EXPECT_EQ(agent_->volume.pending.size(), 5);
  serve_requests();
  for (const KernelRequest& request : requests_) EXPECT_EQ(request.result, request.range.length);
}

TEST_F(DeviceServerTest, CreationWaitsForTheCurrentSize) {
  agent_.emplace(process_, kernel_, kIdentity);
  ASSERT_EQ(agent_->front_end.create_endpoint(), Status());
  agent_->volume.raise_size(2 * kVolumeSize);
  agent_->server.detect_resize();
  EXPECT_EQ(wait_for_endpoint(), std::nullopt);
  agent_->volume.raise_size(3 * kVolumeSize);
  agent_->server.start_connections();
  EXPECT_EQ(wait_for_endpoint(), Status());
  EXPECT_EQ(get_device_size(), 3 * kVolumeSize);
}

TEST_F(DeviceServerTest, CrashAtAnyStepOfTheCreationLeadsToOneDevice) {
  for (Duration delay{}; delay < kSetupDuration; delay += FakeDriver::kCommandDuration / 2) {
    kernel_ = {};
    start_agent();
    world_.run_for(delay);
    kill_agent();
    start_device();
    EXPECT_EQ(kernel_.start_count, 1);
    EXPECT_EQ(get_device_size(), kVolumeSize);
    kill_agent();
  }
}

TEST_F(DeviceServerTest, WriteSurvivesACrashAtAnyStepOfTheRecovery) {
  start_device();
  for (Duration delay{}; delay < kSetupDuration; delay += FakeDriver::kCommandDuration / 2) {
    const auto& write = send_request(UBLK_IO_OP_WRITE, {0, 512});
    kill_agent();
    start_agent();
    world_.run_for(delay);
    kill_agent();
    start_device();
    EXPECT_EQ(write.result, std::nullopt);
    serve_requests();
    EXPECT_EQ(write.result, 512);
    EXPECT_EQ(agent_->volume.content[0], 'x');
  }
  EXPECT_EQ(kernel_.start_count, 1);
}

TEST_F(DeviceServerTest, RecoveryWaitsUntilTheKernelHasReleasedThePreviousProcess) {
  start_device();
  agent_.reset();
  start_agent();
  EXPECT_EQ(wait_for_endpoint(), std::nullopt);
  kernel_.release_process();
  EXPECT_EQ(wait_for_endpoint(), Status());
}

TEST_F(DeviceServerTest, UpgradePutsTheBarrierBeforeTheReissuedWrite) {
  start_device();
  const auto& write = send_request(UBLK_IO_OP_WRITE, {0, 512});
  PayloadWriter payloads;
  std::optional<SuspendedExport> suspended;
  agent_->server.suspend({}, payloads,
                         [&](SuspendedExport state) { suspended = std::move(state); });
  const auto& read = send_request(UBLK_IO_OP_READ, {0, 512});
  serve_requests();
  ASSERT_TRUE(suspended.has_value());
  EXPECT_FALSE(write.result || read.result);
  kill_agent();

  agent_.emplace(process_, kernel_, kIdentity);
  agent_->server.resume(std::move(suspended).value_or(SuspendedExport()), agent_->front_end);
  EXPECT_EQ(wait_for_endpoint(), Status());
  EXPECT_THAT(agent_->volume.barrier_indexes, testing::ElementsAre(0));
  serve_requests();
  EXPECT_EQ(write.result, 512);
  EXPECT_EQ(read.result, 512);
}

TEST_F(DeviceServerTest, StoppingAgentAnswersWhatItHasAndFailsNothing) {
  start_device();
  const auto& early_write = send_request(UBLK_IO_OP_WRITE, {0, 512});
  bool is_drained = false;
  agent_->server.drain([&] { is_drained = true; });
  const auto& late_write = send_request(UBLK_IO_OP_WRITE, {512, 512});
  serve_requests();
  EXPECT_TRUE(is_drained);
  EXPECT_EQ(early_write.result, 512);
  EXPECT_EQ(late_write.result, std::nullopt);
  kill_agent();
  start_device();
  serve_requests();
  EXPECT_EQ(late_write.result, 512);
}

TEST_F(DeviceServerTest, RemovalFailsStalledRequestsAndIgnoresTheirLateResults) {
  start_device();
  const auto& write = send_request(UBLK_IO_OP_WRITE, {0, 512});
  const auto& read = send_request(UBLK_IO_OP_READ, {4096, 512});
  remove_device();
  EXPECT_FALSE(kernel_.info || kernel_.is_queue_open);
  serve_requests();
  EXPECT_EQ(write.result, -EIO);
  EXPECT_EQ(read.result, -EIO);
  EXPECT_EQ(read.data[0], 'x');
}

TEST_F(DeviceServerTest, RemovalAtAnyStepLeavesNoDeviceAndNoWaitingRequest) {
  for (const bool is_recovery : {false, true}) {
    for (Duration delay{}; delay < kSetupDuration; delay += FakeDriver::kCommandDuration / 2) {
      if (is_recovery) {
        start_device();
        send_request(UBLK_IO_OP_WRITE, {0, 512});
        kill_agent();
      }
      start_agent();
      world_.run_for(delay);
      remove_device();
      EXPECT_FALSE(kernel_.info || kernel_.is_queue_open);
      kill_agent();
    }
  }
  for (const KernelRequest& request : requests_) EXPECT_EQ(request.result, -EIO);
}

TEST_F(DeviceServerTest, DeviceOfAnotherAttachmentIsNeitherServedNorRemoved) {
  start_device();
  const auto& write = send_request(UBLK_IO_OP_WRITE, {0, 512});
  kill_agent();
  start_agent({.number = 7, .agent_id = 1, .attachment_id = 3});
  EXPECT_THAT(get_message(wait_for_endpoint().value_or(Status())), HasSubstr("belongs to"));
  remove_device();
  EXPECT_TRUE(kernel_.info && agent_->volume.content[0] == 0 && !write.result);
}

TEST_F(DeviceServerTest, DeviceWithoutAnAttachmentIsRemovedOnlyByItsAgent) {
  start_device();
  kill_agent();
  for (const std::uint32_t agent_id : {9, 1}) {
    EXPECT_TRUE(kernel_.info.has_value());
    start_agent({.number = 7, .agent_id = agent_id, .attachment_id = std::nullopt});
    remove_device();
  }
  EXPECT_FALSE(kernel_.info.has_value());
}

TEST_F(DeviceServerTest, FailedStepIsReportedAndRepeated) {
  kernel_.is_loaded = false;
  start_agent();
  EXPECT_THAT(get_message(wait_for_endpoint().value_or(Status())), HasSubstr("no module"));
  for (const Command command : {Command::kGetInfo, Command::kAdd, Command::kSetParameters,
                                Command::kStart, Command::kStartRecovery, Command::kEndRecovery}) {
    kernel_.next_errors[command] = ENOMEM;
  }
  kernel_.is_loaded = true;
  world_.run_for(std::chrono::seconds(2));
  EXPECT_EQ(wait_for_endpoint(), Status());
  kill_agent();
  start_agent();
  world_.run_for(std::chrono::seconds(2));
  EXPECT_EQ(wait_for_endpoint(), Status());
  EXPECT_TRUE(kernel_.next_errors.empty());
}

TEST_F(DeviceServerTest, DeviceThatAnotherProgramStopsIsReleased) {
  start_device();
  agent_->driver->stop_device();
  EXPECT_FALSE(kernel_.is_queue_open);
  EXPECT_THAT(get_message(wait_for_endpoint().value_or(Status())), HasSubstr("has stopped"));
  remove_device();
  EXPECT_FALSE(kernel_.info.has_value());
}

TEST_F(DeviceServerTest, ResizeReachesTheDeviceOnlyIfTheKernelSupportsIt) {
  for (const bool is_supported : {false, true}) {
    kernel_ = {};
    if (is_supported) kernel_.features |= kUpdateSizeFeature;
    start_device();
    for (const std::uint64_t size : {2 * kVolumeSize, 3 * kVolumeSize}) {
      agent_->volume.raise_size(size);
      agent_->server.detect_resize();
      world_.run_for(FakeDriver::kCommandDuration / 2);
    }
    EXPECT_EQ(wait_for_endpoint(), Status());
    EXPECT_EQ(get_device_size(), is_supported ? 3 * kVolumeSize : kVolumeSize);
    kill_agent();
  }

  // The next process has a stored config from before the resize.
  start_device();
  const auto& write = send_request(UBLK_IO_OP_WRITE, {2 * kVolumeSize, 512});
  serve_requests();
  EXPECT_EQ(write.result, 512);
  EXPECT_EQ(get_device_size(), 3 * kVolumeSize);
}

}  // namespace
}  // namespace bulkhead::ublk
