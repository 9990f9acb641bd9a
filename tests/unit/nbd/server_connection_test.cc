#include "nbd/server_connection.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "tests/unit/nbd/fakes.h"

namespace bulkhead::nbd {
namespace {

constexpr std::uint64_t kCookie = 7;

std::string encode_simple_reply(ErrorCode code) {
  return encode_integers(kSimpleReplyMagic, code, kCookie);
}

std::string encode_chunk(ChunkType type, const std::string& data) {
  return encode_integers(kStructuredReplyMagic, kChunkDone, type, kCookie,
                         static_cast<std::uint32_t>(data.size())) +
         data;
}

class ServerConnectionTest : public testing::Test, protected FakeServer {
 protected:
  std::string exchange(std::string_view input) {
    stream->take_output();
    stream->deliver(input);
    volume.complete_requests();
    return stream->output;
  }

  std::vector<OptionReply> send_option(OptionCode code, std::string_view data = {}) {
    const std::string output = exchange(encode_option(code, data));
    std::vector<OptionReply> replies;
    for (FieldReader fields(output); !fields.is_complete() && !fields.has_overrun();) {
      EXPECT_EQ(fields.read<std::uint64_t>(), kOptionReplyMagic);
      EXPECT_EQ(fields.read<OptionCode>(), code);
      replies.push_back(fields.read<OptionReply>());
      fields.read_string();
    }
    return replies;
  }
};

TEST_F(ServerConnectionTest, RefusedOptionsLeaveTheHandshakeUsable) {
  using enum OptionReply;
  const auto encode_name = [](const std::string& name) {
    return encode_integers(static_cast<std::uint32_t>(name.size())) + name + std::string(2, '\0');
  };
  exchange(encode_integers(1U));
  EXPECT_EQ(send_option(OptionCode{5}), std::vector{kErrorUnsupported});
  EXPECT_EQ(send_option(OptionCode::kList, "x"), std::vector{kErrorInvalid});
  EXPECT_EQ(send_option(OptionCode::kGo, encode_integers(~0U)), std::vector{kErrorInvalid});
  EXPECT_EQ(send_option(OptionCode::kGo, encode_name("other")), std::vector{kErrorUnknownExport});
  EXPECT_EQ(send_option(OptionCode::kGo, std::string(kMiB, 'x')), std::vector{kErrorTooBig});
  EXPECT_EQ(send_option(OptionCode::kSetMetaContext, encode_integers(0U, 0U)),
            std::vector{kErrorInvalid});
  EXPECT_EQ(send_option(OptionCode::kListMetaContext, encode_integers(0U, ~0U)),
            std::vector{kErrorInvalid});
  EXPECT_EQ(send_option(OptionCode::kList), (std::vector{kServer, kAck}));
  EXPECT_EQ(send_option(OptionCode::kGo, encode_name("data")), (std::vector{kInfo, kInfo, kAck}));
  EXPECT_EQ(exchange(encode_request(Command::kFlush, 0, 0)), encode_simple_reply(ErrorCode::kNone));
}

TEST_F(ServerConnectionTest, ExportNameIsAnsweredWithSizeFlagsAndPadding) {
  const std::string output = exchange(encode_integers(1U) + encode_option(OptionCode::kExportName));
  EXPECT_EQ(output.size(), 8 + 2 + 124);
  EXPECT_EQ(FieldReader(output).read<std::uint64_t>(), volume.get_size());
}

TEST_F(ServerConnectionTest, BadRequestsGetTheirErrorCodesAndChangeNothing) {
  exchange(encode_handshake(false));
  const std::string invalid = encode_simple_reply(ErrorCode::kInvalid);
  const std::string no_space = encode_simple_reply(ErrorCode::kNoSpace);
  const std::uint64_t size = volume.get_size();
  EXPECT_EQ(exchange(encode_request(Command::kRead, size, 1)), invalid);
  EXPECT_EQ(exchange(encode_request(Command::kRead, 0, ~0U)), invalid);
  EXPECT_EQ(exchange(encode_request(Command::kTrim, size, 1)), invalid);
  EXPECT_EQ(exchange(encode_request(Command::kWrite, size - 1, 2) + "ab"), no_space);
  EXPECT_EQ(exchange(encode_request(Command::kWriteZeroes, ~0ULL, 2)), no_space);
  EXPECT_EQ(exchange(encode_request(Command::kWrite, 0, 2, 0x8000) + "ab"), invalid);
  EXPECT_EQ(exchange(encode_request(Command::kBlockStatus, 0, 1)), invalid);
  EXPECT_EQ(exchange(encode_request(Command{99}, 0, 1)), invalid);
  EXPECT_EQ(exchange(encode_request(Command::kWrite, 0, kMaxPayloadSize + 1) +
                     std::string(kMaxPayloadSize + 1, 'x')),
            invalid);
  EXPECT_EQ(exchange(encode_request(Command::kRead, 0, 2)),
            encode_simple_reply(ErrorCode::kNone) + std::string(2, '\0'));
}

TEST_F(ServerConnectionTest, StructuredRepliesCarryDataExtentsAndErrors) {
  exchange(encode_handshake(true));
  exchange(encode_request(Command::kWrite, 10, 2, kCommandFua) + "ab");
  EXPECT_EQ(exchange(encode_request(Command::kRead, 10, 2)),
            encode_chunk(ChunkType::kData, encode_integers(std::uint64_t{10}) + "ab"));
  EXPECT_EQ(exchange(encode_request(Command::kBlockStatus, 4, 16)),
            encode_chunk(ChunkType::kBlockStatus, encode_integers(1U, 6U, 3U, 2U, 0U, 8U, 3U)));
  EXPECT_EQ(exchange(encode_request(Command::kBlockStatus, 10, 16, kCommandOneExtent)),
            encode_chunk(ChunkType::kBlockStatus, encode_integers(1U, 2U, 0U)));
  volume.failure = absl::DataLossError("bad");
  EXPECT_EQ(
      exchange(encode_request(Command::kRead, 0, 1)),
      encode_chunk(ChunkType::kError, encode_integers(ErrorCode::kIo, std::uint16_t{3}) + "bad"));
}

TEST(FullPoolConnectionTest, LargeWriteIsAnsweredBeforeAStalledWrite) {
  FakeServer fake;
  MemoryAccount stalled_account(fake.pool);
  const MemoryReservation stalled_memory =
      stalled_account.grant(MemoryPool::kCapacity + MemoryAccount::kGuaranteedSize);
  fake.volume.content.resize(8 * kMiB);
  fake.stream->deliver(encode_handshake(false));
  fake.stream->take_output();
  fake.stream->deliver(encode_request(Command::kWrite, 0, 3) + "old");
  const auto stalled_requests = std::exchange(fake.volume.pending, {});
  ASSERT_EQ(stalled_requests.size(), 1);
  fake.stream->deliver(encode_request(Command::kWrite, kMiB, 6 * kMiB) +
                       std::string(6 * kMiB, 'x'));
  std::string output;
  for (int turn = 0; turn < 20; ++turn) {
    fake.run_timers();
    fake.stream->deliver();
    fake.volume.complete_requests();
    output += fake.stream->take_output();
  }
  EXPECT_EQ(output, encode_simple_reply(ErrorCode::kNone));
}

TEST_F(ServerConnectionTest, LargeReadHasOneReplyWithAllItsPiecesOrAnError) {
  exchange(encode_handshake(false));
  volume.content.resize(3 * kMiB);
  for (std::size_t index = 0; index < volume.content.size(); ++index) {
    volume.content[index] = static_cast<char>(index % 251);
  }
  EXPECT_EQ(exchange(encode_request(Command::kRead, 5, 2 * kMiB)),
            encode_simple_reply(ErrorCode::kNone) + volume.content.substr(5, 2 * kMiB));
  for (const std::uint64_t offset : {2 * kMiB, std::uint64_t{0} - kMiB}) {
    EXPECT_EQ(exchange(encode_request(Command::kRead, offset, 2 * kMiB)),
              encode_simple_reply(ErrorCode::kInvalid));
  }
}

TEST_F(ServerConnectionTest, FramingErrorAnswersEarlierRequestsAndCloses) {
  exchange(encode_handshake(false));
  EXPECT_EQ(exchange(encode_request(Command::kTrim, 0, 1) + std::string(28, 'x')),
            encode_simple_reply(ErrorCode::kNone));
  EXPECT_TRUE(stream->is_closing);
}

TEST_F(ServerConnectionTest, PausesReadingAtTheRequestAndMemoryLimits) {
  exchange(encode_handshake(false));
  for (std::size_t index = 0; index <= ServerConnection::kMaxRequestCount; ++index) {
    stream->deliver(encode_request(Command::kTrim, 0, 1));
  }
  EXPECT_EQ(volume.pending.size(), ServerConnection::kMaxRequestCount);
  volume.complete_requests();
  EXPECT_TRUE(stream->is_paused) << "the replies are unsent";
  EXPECT_EQ(exchange(""), encode_simple_reply(ErrorCode::kNone));
  stream->take_output();

  volume.content.resize(kMaxPayloadSize);
  const std::string large_read = encode_request(Command::kRead, 0, kMaxPayloadSize);
  stream->deliver(large_read + large_read);
  EXPECT_EQ(volume.pending.size(), kMaxPayloadSize / kMaxIoSize);
  volume.complete_requests();
  EXPECT_TRUE(stream->is_paused) << "the reply is unsent";
  stream->output.resize(1);
  stream->handlers.on_drained();
  EXPECT_TRUE(volume.pending.empty()) << "its last byte keeps the whole buffer";
  stream->take_output();
  EXPECT_EQ(volume.pending.size(), kMaxPayloadSize / kMaxIoSize);
  EXPECT_FALSE(stream->is_paused);
}

RC_GTEST_PROP(
    ServerConnectionProperty, EveryFramedRequestGetsExactlyOneReply,
    (const std::vector<std::tuple<std::uint8_t, std::uint8_t, std::uint16_t, std::uint16_t>>&
         requests)) {
  FakeServer server;
  server.stream->deliver(encode_handshake(true));
  server.stream->output.clear();
  std::multiset<std::uint64_t> expected_cookies;
  for (const auto& [code, flags, offset, length] : requests) {
    const auto command = static_cast<Command>(code % 9);
    if (command == Command::kDisconnect) continue;
    const std::uint64_t cookie = *expected_cookies.insert(expected_cookies.size());
    server.stream->deliver(encode_request(command, offset, length, flags % 32 / 8, cookie));
    if (command == Command::kWrite) server.stream->deliver(std::string(length, 'x'));
  }
  server.volume.complete_requests();
  std::multiset<std::uint64_t> cookies;
  for (FieldReader fields(server.stream->output); !fields.is_complete();) {
    const auto magic = fields.read<std::uint32_t>();
    RC_ASSERT(magic == kSimpleReplyMagic || magic == kStructuredReplyMagic);
    fields.read<std::uint32_t>();
    cookies.insert(fields.read<std::uint64_t>());
    if (magic == kStructuredReplyMagic) fields.read_string();
  }
  RC_ASSERT(cookies == expected_cookies);
}

}  // namespace
}  // namespace bulkhead::nbd
