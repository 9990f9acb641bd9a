#include "front_end/volume_server.h"

#include <gtest/gtest.h>

#include "client/io_queue.h"
#include "protocol/segment_layout.h"
#include "tests/unit/nbd/fakes.h"

namespace bulkhead::nbd {
namespace {

std::string encode_write(const std::string& data) {
  return encode_request(Command::kWrite, 0, data.size()) + data;
}

PayloadReader map_payloads(PayloadWriter& payloads) {
  EXPECT_TRUE(payloads.write_payloads().ok());
  return PayloadReader::map_file(FileDescriptor(::dup(payloads.get_file().get()))).value();
}

class VolumeServerTest : public testing::Test, protected FakeServer {
 protected:
  FakeStream* negotiate() {
    FakeStream* client = connect();
    client->deliver(encode_handshake(false));
    client->take_output();
    return client;
  }
};

TEST_F(VolumeServerTest, UnreadWriteOfADeadClientDoesNotFollowALaterWrite) {
  FakeStream* dead_client = negotiate();
  FakeStream* successor = negotiate();
  dead_client->deliver(encode_write("one"));
  dead_client->is_peer_closed = true;
  successor->deliver(encode_write("new"));
  dead_client->deliver(encode_request(Command::kRead, 0, 1) + encode_write("old"));
  volume.complete_requests();
  EXPECT_EQ(volume.content.substr(0, 3), "new");
}

TEST_F(VolumeServerTest, UnreadWriteOfADeadClientDoesNotFollowALaterRead) {
  FakeStream* dead_client = negotiate();
  dead_client->deliver(encode_write("one"));
  volume.complete_requests();
  dead_client->is_peer_closed = true;
  negotiate()->deliver(encode_request(Command::kRead, 0, 3));
  dead_client->deliver(encode_write("two"));
  volume.complete_requests();
  EXPECT_EQ(volume.content.substr(0, 3), "one");
}

TEST_F(VolumeServerTest, BarrierPrecedesTheFirstReadAfterAWritersExit) {
  FakeStream* writer = negotiate();
  FakeStream* reader = negotiate();
  writer->deliver(encode_write("new"));
  reader->deliver(encode_request(Command::kRead, 0, 3));
  EXPECT_TRUE(volume.barrier_indexes.empty());
  writer->is_peer_closed = true;
  reader->deliver(encode_request(Command::kRead, 0, 3));
  EXPECT_EQ(volume.barrier_indexes, std::vector<std::size_t>{2});
  EXPECT_EQ(volume.pending.size(), 4);
}

TEST_F(VolumeServerTest, OnlyALiveClientThatHasNotDisconnectedIsCounted) {
  negotiate()->is_peer_closed = true;
  negotiate()->deliver(encode_write("new") + encode_request(Command::kDisconnect, 0, 0));
  EXPECT_EQ(server.count_clients(), 1);
}

TEST_F(VolumeServerTest, ConnectionThatWasAddedAfterARefreshBeganWaitsForTheNext) {
  const std::uint64_t count = server.get_added_count();
  const FakeStream& later = *FakeFrontEnd(server).add_stream();
  server.start_connections(count);
  EXPECT_TRUE(later.output.empty());
  server.start_connections(count + 1);
  EXPECT_FALSE(later.output.empty());
}

// Otherwise the volume would keep one segment's data while the other segment is unavailable.
TEST_F(VolumeServerTest, NoPieceOfAReadCrossesAPossibleSegmentBoundary) {
  negotiate()->deliver(encode_request(Command::kRead, kMiB - kBlockSize, 2 * kBlockSize));
  EXPECT_EQ(volume.pending.size(), 2);
}

TEST_F(VolumeServerTest, TrimReservesMemoryForEachSegmentThatItMayTouch) {
  FakeStream* client = negotiate();
  for (int index = 0; index < 1000; ++index)
    client->deliver(encode_request(Command::kTrim, 0, kGiB));
  EXPECT_EQ(volume.pending.size(), MemoryAccount::kMaxSize / kMiB);
}

TEST_F(VolumeServerTest, WriteThatIsWithdrawnDuringASuspensionIsSubmittedAgain) {
  FakeStream* client = negotiate();
  const Status withdrawal = mark_repeatable(absl::AbortedError("withdrawn"), true);
  client->deliver(encode_write("new"));
  volume.failure = withdrawal;
  volume.complete_requests();
  ASSERT_TRUE(client->output.empty());
  ASSERT_EQ(volume.pending.size(), 1);

  PayloadWriter payloads;
  server.suspend({}, payloads, [](SuspendedExport) {});
  volume.failure = withdrawal;
  volume.pending.pop_back();  // The suspension has yet to take effect.
  volume.complete_requests();
  EXPECT_TRUE(client->output.empty());
  EXPECT_EQ(volume.pending.size(), 1);
}

// The client library at a live migration's destination, whose writes wait because it reaches no
// controller. The parameter says whether the volume has segments.
class HeldWriteUpgradeTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr ByteRange kLiveRange{kMiB - kBlockSize, 2 * kBlockSize};  // In two segments.
  static constexpr ByteRange kAbandonedRange{3 * kMiB, kBlockSize};

  struct Agent {
    explicit Agent(sim::World& world) : process(world, {Role::kAgent, "", "agent"}) {}

    sim::Process process;
    BlockClient client{process, process};
    MemoryPool pool{process};
    VolumeServer server{process, pool, client.open_volume(make_attachment())};
  };

  static VolumeAttachment make_attachment() {
    pb::VolumeConfig config;
    config.set_volume_id(kMaxSegmentCount);
    config.set_attachment_number(1);
    config.set_size_bytes(GetParam() ? kMiB : 8 * kMiB);
    config.mutable_attachment()->set_is_read_only(true);
    config.mutable_attachment()->mutable_peer();
    if (GetParam()) {
      config.mutable_layout()->set_segment_size_bytes(kMiB);
      config.mutable_layout()->set_volume_size_bytes(8 * kMiB);
    }
    return {"a", {}, config};
  }

  FakeStream* connect_client() {
    FakeStream* client = FakeFrontEnd(first_.server).add_stream();
    first_.server.start_connections();
    client->deliver(encode_handshake(false));
    client->take_output();
    return client;
  }

  FakeStream* start_write(ByteRange range) {
    FakeStream* client = connect_client();
    client->deliver(encode_request(Command::kWrite, range.offset, range.length) +
                    std::string(range.length, 'x'));
    return client;
  }

  void start_suspension() {
    first_.server.suspend({}, payloads_,
                          [this](SuspendedExport state) { saved_ = std::move(state); });
  }

  // Returns the successor's stream for the last of `clients`, which are the open connections.
  FakeStream* finish_upgrade(const std::vector<FakeStream*>& clients) {
    world_.run_for(std::chrono::milliseconds(1));
    FakeFrontEnd front_end(second_.server);
    for (std::size_t index = 0; index < clients.size(); ++index) {
      clients[index]->finish_release();
      if (clients[index]->is_peer_closed) front_end.exited_indexes.insert(index);
    }
    saved_.payloads = map_payloads(payloads_);
    second_.server.resume(std::move(saved_), front_end);
    world_.run_for(std::chrono::seconds(1));
    return front_end.streams.back();
  }

  void expect_only_live_write_waits(const FakeStream& live_client) const {
    EXPECT_EQ(live_client.output, "");
    const ResumableVolume& volume = second_.server.get_volume();
    EXPECT_TRUE(volume.overlaps_pending_write({kLiveRange.offset, kBlockSize}));
    EXPECT_TRUE(volume.overlaps_pending_write({kMiB, kBlockSize}));
    EXPECT_FALSE(volume.overlaps_pending_write(kAbandonedRange));
  }

  sim::World world_;
  PayloadWriter payloads_;
  SuspendedExport saved_;
  Agent first_{world_};
  Agent second_{world_};
};

INSTANTIATE_TEST_SUITE_P(Layouts, HeldWriteUpgradeTest, testing::Bool());

TEST_P(HeldWriteUpgradeTest, ExitJustBeforeTheSuspensionFailsNoOtherWrite) {
  FakeStream* live_client = start_write(kLiveRange);
  start_write(kAbandonedRange)->handlers.on_closed({});
  start_suspension();
  expect_only_live_write_waits(*finish_upgrade({live_client}));
}

TEST_P(HeldWriteUpgradeTest, ExitDuringTheSuspensionFailsNoOtherWrite) {
  FakeStream* live_client = start_write(kLiveRange);
  FakeStream* exiting_client = start_write(kAbandonedRange);
  start_suspension();
  exiting_client->handlers.on_closed({});
  expect_only_live_write_waits(*finish_upgrade({live_client}));
}

TEST_P(HeldWriteUpgradeTest, ExitThatARestoredRequestDetectsFailsNoWriteOfALaterConnection) {
  FakeStream* exiting_client = start_write(kAbandonedRange);
  FakeStream* reader = connect_client();
  FakeStream* live_client = start_write(kLiveRange);
  MemoryAccount stalled_account(first_.pool);
  const MemoryReservation stalled_memory =
      stalled_account.grant(MemoryPool::kCapacity + MemoryAccount::kGuaranteedSize);
  reader->deliver(encode_request(Command::kRead, 0, 6 * kMiB));  // It waits for memory.
  start_suspension();
  exiting_client->is_peer_closed = true;
  expect_only_live_write_waits(*finish_upgrade({exiting_client, reader, live_client}));
}

// Suspends `server`, and returns the stream of its only connection in `successor`.
FakeStream* pass_on_connection(FakeServer& server, VolumeServer& successor) {
  SuspendedExport saved;
  PayloadWriter payloads;
  server.server.suspend({}, payloads, [&](SuspendedExport state) { saved = std::move(state); });
  server.volume.failure = absl::CancelledError("suspended");
  while (!server.stream->finish_release) server.volume.complete_requests();
  server.stream->finish_release();
  saved.payloads = map_payloads(payloads);
  FakeFrontEnd front_end(successor);
  successor.resume(std::move(saved), front_end);
  return front_end.streams.at(0);
}

TEST(VolumeServerUpgradeTest, ClientReceivesTheSameBytesAfterAnUpgradeAtAnyByte) {
  const std::string input = encode_handshake(true) + encode_request(Command::kRead, 8, 2, 0, 1) +
                            encode_request(Command::kWrite, 0, 3, 0, 2) + "new" +
                            encode_request(Command::kBlockStatus, 8, 4, 0, 3) +
                            encode_request(Command::kTrim, 16, 4, 0, 4) +
                            encode_request(Command::kDisconnect, 0, 0);
  FakeServer reference;
  reference.stream->deliver(input);
  reference.volume.complete_requests();
  for (std::size_t index = 0; index <= input.size(); ++index) {
    FakeServer first;
    first.stream->deliver(input.substr(0, index));
    VolumeServer successor(first.process, first.pool, std::make_unique<FakeVolume>());
    FakeStream* stream = pass_on_connection(first, successor);
    stream->deliver(input.substr(index));
    dynamic_cast<FakeVolume&>(successor.get_volume()).complete_requests();
    ASSERT_EQ(stream->output, reference.stream->output) << "index=" << index;
    ASSERT_TRUE(stream->is_closing);
  }
}

TEST_F(VolumeServerTest, RequestForOneExtentListsLittleMoreThanTheLastExtent) {
  volume.content.resize(32 * kMiB);
  volume.content[kBlockSize] = 1;
  stream->deliver(encode_handshake(true));
  const auto get_first_length = [&](std::uint64_t offset) {
    stream->take_output();
    volume.listed_length = 0;
    stream->deliver(
        encode_request(Command::kBlockStatus, offset, 32 * kMiB - offset, kCommandOneExtent));
    volume.complete_requests();
    return FieldReader(std::string_view(stream->output).substr(24)).read<std::uint32_t>();
  };
  EXPECT_EQ(get_first_length(0), kBlockSize);
  EXPECT_EQ(get_first_length(kBlockSize), 1);
  EXPECT_LE(volume.listed_length, kMiB);
  int request_count = 0;
  for (std::uint64_t offset = kBlockSize + 1; offset < 32 * kMiB; ++request_count) {
    offset += get_first_length(offset);
  }
  EXPECT_LE(request_count, 3);
}

// Other volumes hold the whole pool.
class FullPoolTest : public VolumeServerTest {
 protected:
  static constexpr std::uint32_t kLength = 6 * kMiB;
  static constexpr std::uint64_t kOffset = 100;

  FullPoolTest() { volume.content.resize(8 * kMiB); }

  void serve_requests(FakeStream& client, FakeVolume& target, int turn_count = 10) {
    for (int turn = 0; turn < turn_count; ++turn) {
      run_timers();
      client.deliver();
      target.complete_requests();
      output_ += client.take_output();
    }
  }

  void start_write() {
    stream->deliver(encode_handshake(false));
    stream->take_output();
    stream->deliver(encode_request(Command::kWrite, kOffset, kLength) + std::string(kLength, 'x'));
  }

  void start_read(bool is_structured = false) {
    for (std::size_t offset = 0; offset < volume.content.size(); offset += 997)
      volume.content[offset] = static_cast<char>(offset % 251);
    stream->deliver(encode_handshake(is_structured));
    stream->take_output();
    stream->deliver(
        encode_request(Command::kRead, kOffset, kLength, is_structured ? kCommandDontFragment : 0));
  }

  static std::string encode_reply(ErrorCode code) {
    return encode_integers(kSimpleReplyMagic, code, std::uint64_t{7});
  }

  // Returns the volume's request.
  std::deque<Callback> stall_write(bool is_structured) {
    stream->deliver(encode_handshake(is_structured));
    stream->take_output();
    stream->deliver(encode_request(Command::kWrite, 0, 3, 0, /*cookie=*/1) + "old");
    return std::exchange(volume.pending, {});
  }

  static std::string encode_stalled_reply() {
    return encode_integers(kSimpleReplyMagic, ErrorCode::kNone, std::uint64_t{1});
  }

  static std::string encode_data_header() {
    return encode_integers(kStructuredReplyMagic, std::uint16_t{0}, ChunkType::kData,
                           std::uint64_t{7}, kLength + 8, kOffset);
  }

  static std::string encode_last_chunk(ChunkType type, const std::string& data = "") {
    return encode_integers(kStructuredReplyMagic, kChunkDone, type, std::uint64_t{7},
                           static_cast<std::uint32_t>(data.size())) +
           data;
  }

  MemoryAccount stalled_account_{pool};
  MemoryReservation stalled_memory_ =
      stalled_account_.grant(MemoryPool::kCapacity + MemoryAccount::kGuaranteedSize);
  std::string output_;
};

TEST_F(FullPoolTest, LargeWriteIsAnsweredOnceAfterItsLastPiece) {
  start_write();
  serve_requests(*stream, volume, 6);
  EXPECT_EQ(output_, "");
  serve_requests(*stream, volume);
  EXPECT_EQ(output_, encode_reply(ErrorCode::kNone));
  EXPECT_EQ(volume.content.find('x'), kOffset);
  EXPECT_EQ(volume.content.find('\0', kOffset), kOffset + kLength);
}

TEST_F(FullPoolTest, StalledWriteOfAnotherConnectionHoldsUpNoLargeWrite) {
  negotiate()->deliver(encode_write("old"));
  const auto stalled_requests = std::exchange(volume.pending, {});
  start_write();
  serve_requests(*stream, volume, 20);
  EXPECT_EQ(output_, encode_reply(ErrorCode::kNone));
}

TEST_F(FullPoolTest, ErrorOfOnePieceFailsTheWriteAndNoLaterRequest) {
  start_write();
  volume.failure = absl::DataLossError("bad block");
  serve_requests(*stream, volume, 1);
  volume.failure = {};
  stream->deliver(encode_write("new"));
  serve_requests(*stream, volume);
  EXPECT_EQ(output_, encode_reply(ErrorCode::kIo) + encode_reply(ErrorCode::kNone));
}

TEST_F(FullPoolTest, LargeSimpleReadHasOneHeaderAndTakesNoMemoryFromThePool) {
  start_read();
  stream->deliver(encode_request(Command::kFlush, 0, 0) + encode_request(Command::kRead, 0, 1));
  for (int turn = 0; turn < 20; ++turn) {
    serve_requests(*stream, volume, 1);
    ASSERT_EQ(pool.get_used_size(), MemoryPool::kCapacity);
  }
  EXPECT_TRUE(output_ == encode_reply(ErrorCode::kNone) + volume.content.substr(kOffset, kLength) +
                             encode_reply(ErrorCode::kNone) + encode_reply(ErrorCode::kNone) +
                             volume.content[0]);
}

TEST_F(FullPoolTest, LargeUnfragmentedReadHasOneDataChunk) {
  start_read(/*is_structured=*/true);
  serve_requests(*stream, volume, 20);
  EXPECT_TRUE(output_ == encode_data_header() + volume.content.substr(kOffset, kLength) +
                             encode_last_chunk(ChunkType::kNone));
}

TEST_F(FullPoolTest, UnfragmentedReadThatFailsMidwayIsPaddedAndKeepsTheConnection) {
  start_read(/*is_structured=*/true);
  stream->deliver(encode_write("new"));
  while (output_.size() < kMiB / 2) serve_requests(*stream, volume, 1);
  volume.failure = absl::DataLossError("bad");
  serve_requests(*stream, volume, 1);
  volume.failure = {};
  serve_requests(*stream, volume);
  EXPECT_FALSE(stream->is_closing);
  std::string data = volume.content.substr(kOffset, kMiB - kOffset);
  data.resize(kLength);
  EXPECT_TRUE(output_ ==
              encode_data_header() + data +
                  encode_last_chunk(ChunkType::kError,
                                    encode_integers(ErrorCode::kIo, std::uint16_t{3}) + "bad") +
                  encode_reply(ErrorCode::kNone));
}

TEST_F(FullPoolTest, StalledWriteHoldsUpNoLargeWriteOfItsConnection) {
  auto stalled_requests = stall_write(/*is_structured=*/false);
  stream->deliver(encode_request(Command::kWrite, kOffset, kLength) + std::string(kLength, 'x'));
  serve_requests(*stream, volume, 3);
  EXPECT_EQ(volume.content.find('x'), kOffset);
  stalled_requests.front()();
  serve_requests(*stream, volume, 20);
  EXPECT_EQ(output_, encode_stalled_reply() + encode_reply(ErrorCode::kNone));
  EXPECT_EQ(volume.content.find('\0', kOffset), kOffset + kLength);
}

TEST_F(FullPoolTest, ReplyToAStalledWriteFollowsTheSingleReplyThatHasBegun) {
  auto stalled_requests = stall_write(/*is_structured=*/false);
  stream->deliver(encode_request(Command::kRead, kOffset, kLength));
  serve_requests(*stream, volume, 9);
  ASSERT_GT(output_.size(), kMiB);
  stalled_requests.front()();
  VolumeServer successor(process, pool, std::make_unique<FakeVolume>());
  auto& next_volume = dynamic_cast<FakeVolume&>(successor.get_volume());
  next_volume.content = volume.content;
  serve_requests(*pass_on_connection(*this, successor), next_volume, 20);
  EXPECT_TRUE(output_ ==
              encode_reply(ErrorCode::kNone) + std::string(kLength, '\0') + encode_stalled_reply());
}

TEST_F(FullPoolTest, SuccessorTellsAPieceFromAStalledWrite) {
  auto stalled_requests = stall_write(/*is_structured=*/true);
  stream->deliver(encode_request(Command::kRead, kOffset, kLength, kCommandDontFragment));
  serve_requests(*stream, volume, 3);
  volume.pending.push_front(std::move(stalled_requests.front()));
  VolumeServer successor(process, pool, std::make_unique<FakeVolume>());
  auto& next_volume = dynamic_cast<FakeVolume&>(successor.get_volume());
  next_volume.content = volume.content;
  serve_requests(*pass_on_connection(*this, successor), next_volume, 20);
  EXPECT_TRUE(output_ == encode_data_header() + std::string(kLength, '\0') +
                             encode_last_chunk(ChunkType::kNone) + encode_stalled_reply());
}

TEST_F(FullPoolTest, ErrorInTheFirstPassOfASimpleReadFailsOnlyThatRead) {
  start_read();
  serve_requests(*stream, volume, 6);
  volume.failure = absl::DataLossError("bad block");
  serve_requests(*stream, volume, 1);
  volume.failure = {};
  stream->deliver(encode_write("new"));
  serve_requests(*stream, volume);
  EXPECT_EQ(output_, encode_reply(ErrorCode::kIo) + encode_reply(ErrorCode::kNone));
}

TEST_F(FullPoolTest, ErrorInTheSecondPassOfASimpleReadClosesTheConnection) {
  start_read();
  stream->deliver(encode_write("new"));
  serve_requests(*stream, volume, 8);
  volume.failure = absl::DataLossError("bad block");
  serve_requests(*stream, volume);
  EXPECT_TRUE(stream->is_closing);
  EXPECT_TRUE(output_ ==
              encode_reply(ErrorCode::kNone) + volume.content.substr(kOffset, kMiB - kOffset));
}

class FullPoolUpgradeTest : public FullPoolTest, public testing::WithParamInterface<int> {};

TEST_P(FullPoolUpgradeTest, SuccessorContinuesASimpleReadAtAnyPiece) {
  start_read();
  serve_requests(*stream, volume, GetParam());
  VolumeServer successor(process, pool, std::make_unique<FakeVolume>());
  auto& next_volume = dynamic_cast<FakeVolume&>(successor.get_volume());
  next_volume.content = volume.content;
  FakeStream* client = pass_on_connection(*this, successor);
  client->deliver(encode_request(Command::kFlush, 0, 0));
  serve_requests(*client, next_volume, 20);
  const std::string reply =
      encode_reply(ErrorCode::kNone) + next_volume.content.substr(kOffset, kLength);
  EXPECT_TRUE(output_ == reply + encode_reply(ErrorCode::kNone));
}

INSTANTIATE_TEST_SUITE_P(PieceCounts, FullPoolUpgradeTest, testing::Range(0, 15));

TEST_F(FullPoolTest, SuccessorReportsTheErrorOfAPendingPiece) {
  start_write();
  run_timers();
  stream->deliver();
  ASSERT_EQ(volume.pending.size(), 1);
  VolumeServer successor(process, pool, std::make_unique<FakeVolume>());
  auto& next_volume = dynamic_cast<FakeVolume&>(successor.get_volume());
  next_volume.content.resize(8 * kMiB);
  FakeStream* client = pass_on_connection(*this, successor);
  next_volume.failure = absl::DataLossError("bad block");
  next_volume.complete_requests();
  next_volume.failure = {};
  serve_requests(*client, next_volume);
  EXPECT_EQ(output_, encode_reply(ErrorCode::kIo));
}

TEST_F(VolumeServerTest, ClosedConnectionFreesItsStreamWhileItsWriteWaits) {
  for (const bool is_paused : {false, true}) {
    FakeStream* client = negotiate();
    const auto is_destroyed = client->is_destroyed;
    client->deliver(encode_write("new"));
    if (is_paused) client->deliver(encode_request(Command::kDisconnect, 0, 0));
    run_timers();
    ASSERT_FALSE(*is_destroyed);
    client->is_peer_closed = true;
    if (!is_paused) client->handlers.on_end_of_input();
    run_timers();
    EXPECT_TRUE(*is_destroyed);
  }
  volume.complete_requests();
}

TEST_F(VolumeServerTest, WritesOfClosedConnectionsStayBoundedAndLeaveRoomForReads) {
  const std::string write = encode_write(std::string(8 * kMiB, 'x'));
  for (int index = 0; index < 30; ++index) {
    FakeStream* client = negotiate();
    client->deliver(write);
    client->handlers.on_closed(absl::UnavailableError("reset"));
    run_timers();
  }
  const std::size_t write_count = volume.pending.size() - volume.barrier_indexes.size();
  EXPECT_EQ(write_count, MemoryAccount::kMaxSize / (8 * kMiB) - 1);
  FakeStream* client = negotiate();
  const std::size_t pending_count = volume.pending.size();
  client->deliver(encode_request(Command::kRead, 0, 32 * kMiB) + write);
  EXPECT_EQ(volume.pending.size(), pending_count + 32);
  volume.complete_requests();
  run_timers();
  client->deliver();
  EXPECT_EQ(volume.pending.size(), 1);
}

TEST_F(VolumeServerTest, WaitingReadsOfClosedConnectionsLeaveRoomForOthers) {
  for (std::size_t count = 1; count <= 10; ++count) {
    FakeStream* client = negotiate();
    client->deliver(encode_request(Command::kRead, 0, 64 * kMiB));
    ASSERT_EQ(volume.pending.size(), 64 * count);
    client->handlers.on_closed(absl::UnavailableError("reset"));
    run_timers();
  }
}

TEST_F(VolumeServerTest, UnsentRepliesOfAllConnectionsShareOneBound) {
  volume.content.resize(32 * kMiB);
  std::vector<FakeStream*> clients;
  for (int index = 0; index < 8; ++index) {
    clients.push_back(negotiate());
    clients.back()->deliver(encode_request(Command::kRead, 0, 32 * kMiB));
    volume.complete_requests();
  }
  const auto has_reply = [](const FakeStream* client) { return !client->output.empty(); };
  EXPECT_EQ(std::ranges::count_if(clients, has_reply), 4);
  clients[0]->take_output();
  run_timers();
  volume.complete_requests();
  EXPECT_TRUE(has_reply(clients[4]));
  EXPECT_FALSE(has_reply(clients[5]));
}

TEST_F(VolumeServerTest, DrainSettlesTheVolumeAfterTheLastConnection) {
  bool is_drained = false;
  server.drain([&] { is_drained = true; });
  run_timers();
  EXPECT_TRUE(stream->is_closing && volume.pending.empty());
  stream->handlers.on_closed({});
  run_timers();
  EXPECT_FALSE(is_drained);
  volume.complete_requests();
  EXPECT_TRUE(is_drained);
}

}  // namespace
}  // namespace bulkhead::nbd
