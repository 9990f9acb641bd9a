#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "io/address.h"
#include "io/frame_codec.h"
#include "io/read_assembler.h"
#include "io/send_queue.h"
#include "io/slot_table.h"
#include "tests/unit/io/loop_test_base.h"

namespace bulkhead {
namespace {

using Frames = std::vector<std::pair<std::string, std::string>>;

std::string encode_header(std::size_t message_size, std::size_t payload_size) {
  std::array<std::uint8_t, kFrameHeaderSize> header{};
  encode_frame_header(message_size, payload_size, header);
  return {header.begin(), header.end()};
}

// Feeds `bytes` in pieces of random sizes.
Result<Frames> decode_frames(std::string_view bytes) {
  ReadAssembler assembler;
  FrameDecoder decoder;
  Frames frames;
  while (!bytes.empty()) {
    Buffer input = Buffer::copy_from(bytes.substr(0, *rc::gen::inRange(1, 300)));
    bytes.remove_prefix(input.size());
    while (!input.empty()) {
      const Buffer unit = assembler.take_unit(input, decoder.get_read_size());
      if (unit.empty()) continue;
      BULKHEAD_ASSIGN_OR_RETURN(frame, decoder.consume_unit(unit));
      if (frame)
        frames.emplace_back(frame->message.as_string_view(), frame->payload.as_string_view());
    }
  }
  return frames;
}

RC_GTEST_PROP(FrameCodecTest, DecodesWholeFramesOfAnyPrefix, (const Frames& frames)) {
  std::string bytes;
  std::vector<std::size_t> ends;
  for (const auto& [message, payload] : frames) {
    bytes.append(encode_header(message.size(), payload.size())).append(message).append(payload);
    ends.push_back(bytes.size());
  }
  RC_ASSERT(decode_frames(bytes).value() == frames);
  const std::size_t size = *rc::gen::inRange<std::size_t>(0, bytes.size() + 1);
  const auto frame_count = std::ranges::upper_bound(ends, size) - ends.begin();
  RC_ASSERT(decode_frames(bytes.substr(0, size)).value() ==
            Frames(frames.begin(), frames.begin() + frame_count));
}

RC_GTEST_PROP(FrameCodecTest, NeverAsksForMoreThanTheLimits,
              (std::uint32_t message_size, std::uint32_t payload_size)) {
  FrameDecoder decoder;
  const auto result =
      decoder.consume_unit(Buffer::copy_from(encode_header(message_size, payload_size)));
  RC_ASSERT(result.ok() == (message_size <= kMaxMessageSize && payload_size <= kMaxPayloadSize));
  RC_ASSERT(decoder.get_read_size() <= kMaxMessageSize);
}

TEST(FrameCodecTest, NegotiatesHighestCommonVersion) {
  const Hello hello{2, 4, true};
  EXPECT_EQ(decode_hello(encode_hello(hello)).value(), hello);
  EXPECT_FALSE(decode_hello(std::array<std::uint8_t, kHelloSize>{'G', 'E', 'T'}).ok());
  EXPECT_EQ(negotiate_version(hello, {1, 3}).value(), 3);
  EXPECT_THAT(get_message(negotiate_version(hello, {5, 6}).status()),
              testing::HasSubstr("versions 5 to 6, and this process 2 to 4"));
}

RC_GTEST_PROP(SendQueueTest, BehavesLikeAString, (const std::vector<std::uint16_t>& sizes)) {
  SendQueue queue;
  std::string expected;
  for (const std::size_t size : sizes) {
    const std::string text = make_random_text(size % 3000, size);
    const int operation = *rc::gen::resize(100, rc::gen::inRange(0, 4));
    if (operation == 0) {
      queue.remove_prefix(std::min(size % 9000, expected.size()));
      expected.erase(0, size % 9000);
    } else {
      const Buffer bytes = Buffer::copy_from(text);
      operation == 1 ? queue.append(bytes) : queue.append_copy(bytes.as_span());
      expected += text;
    }
    std::string actual;
    for (const Buffer& slice : queue.get_slices()) actual += slice.as_string_view();
    RC_ASSERT(actual == expected);
    RC_ASSERT(queue.size() == expected.size());
  }
}

RC_GTEST_PROP(SlotTableTest, BehavesLikeAMap, (const std::vector<int>& values)) {
  SlotTable<int> table;
  std::map<std::uint64_t, std::optional<int>> expected = {{0, std::nullopt}};
  for (const int value : values) {
    RC_ASSERT(expected.emplace(table.insert(value), value).second);
    const std::uint64_t id = (*rc::gen::elementOf(expected)).first;
    RC_ASSERT(table.take(id) == std::exchange(expected[id], std::nullopt));
  }
  table.clear();
  RC_ASSERT(table.empty());
}

RC_GTEST_PROP(BufferTest, PooledBuffersAreAlignedAndDisjoint, ()) {
  std::vector<Buffer> buffers(8);
  for (int round = 0; round < 24; ++round) {
    const std::size_t index = round % buffers.size();
    buffers[index] = Buffer::allocate(*rc::gen::inRange(1, 600) * kBlockSize);
    RC_ASSERT(reinterpret_cast<std::uintptr_t>(buffers[index].data()) % kBlockSize == 0U);
    for (const Buffer& other : buffers) {
      const ByteRange left{reinterpret_cast<std::uintptr_t>(other.data()), other.size()};
      const ByteRange right{reinterpret_cast<std::uintptr_t>(buffers[index].data()),
                            buffers[index].size()};
      RC_ASSERT(&other == &buffers[index] || !left.overlaps(right));
    }
  }
  Buffer::trim_pool();
  RC_ASSERT(Buffer::trim_pool() == 0U);
}

RC_GTEST_PROP(AddressTest, FormattingInvertsParsing, (std::uint16_t port)) {
  const HostPort address{*rc::gen::element<std::string>("localhost", "10.0.0.1", "::1"), port};
  RC_ASSERT(parse_host_port(format_host_port(address)).value() == address);
}

TEST(AddressTest, RefusesMalformedAddresses) {
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1:80",
                           "[]:1", "[:1", "a b:1"}) {
    EXPECT_FALSE(parse_host_port(text).ok()) << text;
  }
}

}  // namespace
}  // namespace bulkhead
