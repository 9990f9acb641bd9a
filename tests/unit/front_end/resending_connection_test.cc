#include "front_end/resending_connection.h"

#include <gtest/gtest.h>

#include "front_end/volume_server.h"
#include "sim/process.h"
#include "tests/unit/front_end/fake_volume.h"

namespace bulkhead {
namespace {

using Kind = BlockRequest::Kind;

struct ClientRequest {
  std::string data;
  Status copy_status;
  std::optional<Status> answer;
};

class MemoryRequest final : public BlockRequest {
 public:
  explicit MemoryRequest(ClientRequest& client) : client_(client) {}

  Status copy_from_client(std::uint64_t offset, std::span<std::uint8_t> data) override {
    std::copy_n(&client_.data.at(offset), data.size(), data.begin());
    return client_.copy_status;
  }
  Status copy_to_client(std::uint64_t offset, std::span<const std::uint8_t> data) override {
    std::ranges::copy(data, &client_.data.at(offset));
    return client_.copy_status;
  }
  void complete(const Status& status) override {
    EXPECT_FALSE(client_.answer.has_value());
    client_.answer = status;
  }

 private:
  ClientRequest& client_;
};

class MemoryConnection final : public ResendingConnection {
 public:
  using ResendingConnection::add_request;
  using ResendingConnection::ResendingConnection;

  void start() override {}
  void drain() override {}
  void handle_resize() override { ++resize_count; }
  [[nodiscard]] bool has_client() const override { return !is_closed(); }
  void save_state(PayloadWriter&, SaveCallback on_saved) override { on_saved({}, {}); }

  bool has_exited = false;
  int resize_count = 0;

 private:
  [[nodiscard]] bool has_peer_closed() const override { return has_exited; }
  void handle_suspension() override {}
  void handle_close() override {}
  void handle_resumption() override {}
};

class ResendingConnectionTest : public testing::Test {
 protected:
  ResendingConnectionTest() { volume_.content.resize(16 * kMiB); }

  ClientRequest& send_request(Kind kind, ByteRange range, MemoryConnection* sender = nullptr) {
    ClientRequest& client = requests_.emplace_back();
    client.data.assign(range.length, 'x');
    auto request = std::make_unique<MemoryRequest>(client);
    request->kind = kind;
    request->range = range;
    (sender != nullptr ? *sender : connection_).add_request(std::move(request));
    run_timers();
    return client;
  }

  void run_timers() { world_.run_for(std::chrono::milliseconds(1)); }

  void serve_requests() {
    while (!volume_.pending.empty()) {
      volume_.complete_requests();
      run_timers();
    }
  }

  sim::World world_;
  sim::Process process_{world_, {Role::kAgent, "", "agent"}};
  MemoryPool pool_{process_};
  std::list<ClientRequest> requests_;
  VolumeServer server_{process_, pool_, std::make_unique<FakeVolume>()};
  FakeVolume& volume_ = dynamic_cast<FakeVolume&>(server_.get_volume());
  MemoryConnection& connection_ = server_.add_connection<MemoryConnection>();
};

TEST_F(ResendingConnectionTest, WriteKeepsItsDataWhenTheClientChangesItsMemory) {
  ClientRequest& write = send_request(Kind::kWrite, {512, 3});
  write.data = "bad";
  serve_requests();
  EXPECT_EQ(write.answer, Status());
  EXPECT_EQ(volume_.content.substr(512, 3), "xxx");
}

TEST_F(ResendingConnectionTest, LargeRequestsCompleteWhileOtherVolumesHoldThePool) {
  MemoryAccount stalled_account(pool_);
  const MemoryReservation stalled_memory =
      stalled_account.grant(MemoryPool::kCapacity + MemoryAccount::kGuaranteedSize);
  const ClientRequest& write = send_request(Kind::kWrite, {512, 10 * kMiB});
  const ClientRequest& read = send_request(Kind::kRead, {12 * kMiB, 1});
  EXPECT_EQ(pool_.get_used_size(), MemoryPool::kCapacity);
  volume_.complete_requests();
  EXPECT_EQ(read.answer, Status());
  EXPECT_FALSE(write.answer.has_value());
  run_timers();
  serve_requests();
  EXPECT_EQ(write.answer, Status());
  const ClientRequest& large_read = send_request(Kind::kRead, {0, 11 * kMiB});
  serve_requests();
  EXPECT_EQ(large_read.data.find('x'), 512);
  EXPECT_EQ(large_read.data.find('\0', 512), 512 + 10 * kMiB);
}

TEST_F(ResendingConnectionTest, WriteThatIsOutOfRangeOrCannotBeCopiedChangesNothing) {
  const ClientRequest& write = send_request(Kind::kWrite, {15 * kMiB, 2 * kMiB});
  serve_requests();
  EXPECT_TRUE(absl::IsOutOfRange(write.answer.value()));
  EXPECT_EQ(volume_.content.find('x'), std::string::npos);
  ClientRequest client{.data = "x", .copy_status = absl::InvalidArgumentError("bad address")};
  auto request = std::make_unique<MemoryRequest>(client);
  request->kind = Kind::kWrite;
  request->range = {0, 1};
  connection_.add_request(std::move(request));
  run_timers();
  EXPECT_EQ(client.answer, client.copy_status);
  EXPECT_TRUE(volume_.pending.empty());
}

TEST_F(ResendingConnectionTest, RequestPastTheKnownSizeWaitsForTheCurrentOne) {
  const ClientRequest& write = send_request(Kind::kWrite, {20 * kMiB, 3});
  volume_.raise_size(32 * kMiB);
  serve_requests();
  EXPECT_EQ(write.answer, Status());
}

TEST_F(ResendingConnectionTest, BarrierPrecedesTheFirstReadAfterAReconnection) {
  const ClientRequest& write = send_request(Kind::kWrite, {0, 3});
  connection_.has_exited = true;
  send_request(Kind::kRead, {0, 3}, &server_.add_connection<MemoryConnection>());
  EXPECT_EQ(volume_.barrier_indexes, std::vector<std::size_t>{1});
  serve_requests();
  EXPECT_FALSE(write.answer.has_value());
  EXPECT_EQ(server_.get_connection_count(), 1);
}

TEST_F(ResendingConnectionTest, SuspensionAnswersNoCancelledRequestAndResumptionAddsABarrier) {
  const ClientRequest& write = send_request(Kind::kWriteZeros, {0, 3});
  const ClientRequest& read = send_request(Kind::kRead, {0, 3});
  PayloadWriter payloads;
  int saved_count = 0;
  server_.suspend({}, payloads, [&](const SuspendedExport& saved) {
    saved_count = saved.state.connections_size();
  });
  serve_requests();
  EXPECT_EQ(saved_count, 1);
  EXPECT_FALSE(write.answer.has_value() || read.answer.has_value());

  VolumeServer successor(process_, pool_, std::make_unique<FakeVolume>());
  successor.add_connection<MemoryConnection>().resume_requests();
  EXPECT_EQ(dynamic_cast<FakeVolume&>(successor.get_volume()).barrier_indexes.size(), 1);
}

TEST_F(ResendingConnectionTest, EachResizeIsReportedOnce) {
  volume_.content.resize(32 * kMiB);
  server_.detect_resize();
  server_.detect_resize();
  EXPECT_EQ(connection_.resize_count, 1);
}

}  // namespace
}  // namespace bulkhead
